//! Group commit: commands from many workers share one entry of the replicated log.
//!
//! Nothing waits for a timer. A command goes out at once if fewer than [`WRITES_IN_FLIGHT`] writes are
//! under way, and otherwise with all that arrived in the meantime, so batches grow with load.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use metrics::histogram;
use tokio::sync::mpsc;

use super::leader::Ticket;
use crate::ledger::{Command, CommandResult, Ledger, LedgerError};
use crate::wire::encoded_size;

/// One for each stage of a write: syncing here, sending, syncing at the followers, and applying.
const WRITES_IN_FLIGHT: usize = 4;
const BATCH_BYTES: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(200);

type Queued = (Ticket, Command);

/// Commits each queued command, and passes on the ledger's answer once a quorum has synced it.
pub(super) async fn commit_all(
    ledger: &Ledger,
    mut queued: mpsc::UnboundedReceiver<Queued>,
    on_answer: impl Fn(Ticket, CommandResult),
) {
    let mut writes = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(first) = queued.recv(), if writes.len() < WRITES_IN_FLIGHT => {
                writes.push(write(ledger, batch(first, &mut queued)));
            }
            Some(answers) = writes.next() => answers.for_each(|(ticket, answer)| on_answer(ticket, answer)),
            else => return,
        }
    }
}

fn batch(first: Queued, queued: &mut mpsc::UnboundedReceiver<Queued>) -> Vec<Queued> {
    let mut bytes = encoded_size(&first.1);
    let mut batch = vec![first];
    while bytes < BATCH_BYTES
        && let Ok(next) = queued.try_recv()
    {
        bytes += encoded_size(&next.1);
        batch.push(next);
    }
    batch
}

/// Commands are idempotent, so a write of unknown outcome is repeated until the term ends.
async fn write(ledger: &Ledger, batch: Vec<Queued>) -> impl Iterator<Item = (Ticket, CommandResult)> {
    let (tickets, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let started = Instant::now();
    let answers = loop {
        match ledger.write(commands.clone()).await {
            Ok((answers, _)) => break answers,
            Err(LedgerError::Refused(refusal)) => break vec![Err(refusal); commands.len()],
            Err(error) => tracing::debug!("results wait to be saved: {error}"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    };
    histogram!("seedbed_commit_seconds").record(started.elapsed());
    histogram!("seedbed_commit_commands").record(commands.len() as f64);
    tickets.into_iter().zip(answers)
}
