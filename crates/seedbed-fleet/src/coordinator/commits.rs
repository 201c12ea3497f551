//! Group commit: commands from many workers share one entry of the replicated log.
//!
//! Nothing waits for a timer. A command goes out at once if fewer than [`WRITES_IN_FLIGHT`] writes are
//! under way, and otherwise with all that arrived in the meantime, so batches grow with load.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use metrics::histogram;
use tokio::sync::{mpsc, oneshot};

use crate::ledger::{Command, CommandResult, Ledger, LedgerError};
use crate::wire::encoded_size;

/// One for each stage of a write: syncing here, sending, syncing at the followers, and applying.
const WRITES_IN_FLIGHT: usize = 4;
const BATCH_BYTES: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(200);

type Queued = (Command, oneshot::Sender<CommandResult>);

pub(super) struct Commits(mpsc::UnboundedSender<Queued>);

impl Commits {
    /// The queue, and the task that serves it for as long as it is polled.
    pub(super) fn new(ledger: Ledger) -> (Commits, impl Future<Output = ()>) {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let task = async move {
            let mut writes = FuturesUnordered::new();
            loop {
                tokio::select! {
                    Some(first) = queued.recv(), if writes.len() < WRITES_IN_FLIGHT => {
                        writes.push(write(&ledger, batch(first, &mut queued)));
                    }
                    Some(()) = writes.next() => {}
                    else => return,
                }
            }
        };
        (Commits(queue), task)
    }

    /// Completes once a quorum has synced the command. If the term ends first, it never does.
    pub(super) async fn commit(&self, command: Command) -> CommandResult {
        let (reply, answer) = oneshot::channel();
        if self.0.send((command, reply)).is_ok()
            && let Ok(answer) = answer.await
        {
            return answer;
        }
        std::future::pending().await
    }
}

fn batch(first: Queued, queued: &mut mpsc::UnboundedReceiver<Queued>) -> Vec<Queued> {
    let mut bytes = encoded_size(&first.0);
    let mut batch = vec![first];
    while bytes < BATCH_BYTES
        && let Ok(next) = queued.try_recv()
    {
        bytes += encoded_size(&next.0);
        batch.push(next);
    }
    batch
}

/// Commands are idempotent, so a write of unknown outcome is repeated until the term ends.
async fn write(ledger: &Ledger, batch: Vec<Queued>) {
    let (commands, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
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
    for (reply, answer) in replies.into_iter().zip(answers) {
        let _caller_may_be_gone = reply.send(answer);
    }
}
