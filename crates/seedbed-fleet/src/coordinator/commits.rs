//! Group commit: commands from many workers share one entry of the replicated log.
//!
//! Nothing waits for a timer. A command goes out at once if fewer than [`WRITES_IN_FLIGHT`] writes are
//! under way, and otherwise with all that arrived in the meantime, so batches grow with load.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use metrics::histogram;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use tokio_util::task::TaskTracker;

use super::leader::Ticket;
use crate::ledger::{Command, CommandResult, Ledger, LedgerError, Refusal};
use crate::wire::encoded_size;

/// One for each stage of a write: syncing here, sending, syncing at the followers, and applying.
const WRITES_IN_FLIGHT: usize = 4;
/// Between distant coordinators, one more for each such part of the round trip.
const TRAVEL_PER_WRITE: Duration = Duration::from_millis(20);
const BATCH_BYTES: usize = 1 << 20;
/// What a `Save` takes besides its verdict, worker and trace, and what a job takes in a `Running`.
const SAVE_FIELDS_BYTES: usize = 200;
const JOB_BYTES: usize = 40;
const RETRY_DELAY: Duration = Duration::from_millis(200);

type Queued = (Ticket, Command);

/// When each write began that is being repeated, by its first ticket. Those that wait for room never reach the log, so the
/// ledger does not know of them.
#[derive(Clone, Default)]
pub(super) struct Retries(Arc<Mutex<BTreeMap<Ticket, Instant>>>);

impl Retries {
    pub(super) fn longest_wait(&self) -> Option<Duration> {
        self.0.lock().unwrap().values().map(Instant::elapsed).max()
    }
}

/// Commits each queued command, and passes on the ledger's answer once a quorum has synced it.
pub(super) async fn commit_all(
    ledger: &Ledger,
    tracker: &TaskTracker,
    retries: &Retries,
    mut queued: mpsc::UnboundedReceiver<Queued>,
    on_answer: impl Fn(Ticket, CommandResult),
) {
    // Each is a task of its own, so that the leader does not wait while one is encoded.
    let mut writes = JoinSet::new();
    let writes_max = WRITES_IN_FLIGHT + ledger.round_trip().div_duration_f64(TRAVEL_PER_WRITE) as usize;
    loop {
        tokio::select! {
            Some(first) = queued.recv(), if writes.len() < writes_max => {
                let batch = batch(first, &mut queued);
                writes.spawn(tracker.track_future(write(ledger.clone(), retries.clone(), batch)));
            }
            Some(written) = writes.join_next() => match written.map_err(JoinError::try_into_panic) {
                Ok(answers) => answers.for_each(|(ticket, answer)| on_answer(ticket, answer)),
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                Err(Err(_the_runtime_is_stopping)) => return,
            },
            else => return,
        }
    }
}

fn batch(first: Queued, queued: &mut mpsc::UnboundedReceiver<Queued>) -> Vec<Queued> {
    let mut bytes = rough_size(&first.1);
    let mut batch = vec![first];
    while bytes < BATCH_BYTES
        && let Ok(next) = queued.try_recv()
    {
        bytes += rough_size(&next.1);
        batch.push(next);
    }
    batch
}

/// About how much of an entry a command takes. The commonest are not encoded just to find that out.
fn rough_size(command: &Command) -> usize {
    match command {
        Command::Save { verdict, worker, trace, .. } => {
            SAVE_FIELDS_BYTES + verdict.size() + worker.len() + trace.as_ref().map_or(0, |it| it.len())
        }
        Command::Running(running) => running.worker.len() + (running.jobs.len() + 1) * JOB_BYTES,
        other => encoded_size(other),
    }
}

/// Commands are idempotent, so a write of unknown outcome is repeated until the term ends.
async fn write(
    ledger: Ledger,
    retries: Retries,
    batch: Vec<Queued>,
) -> impl Iterator<Item = (Ticket, CommandResult)> {
    let (tickets, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let started = Instant::now();
    let (mut refusals, mut has_warned) = (vec![None; commands.len()], false);
    let answers = loop {
        let taken = commands.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_none());
        match ledger.write(taken.map(|(command, _)| command.clone()).collect()).await {
            Ok((answers, _)) => break answers,
            Err(LedgerError::Refused(refusal)) => break vec![Err(refusal); commands.len()],
            Err(error @ LedgerError::DiskFull { free_bytes }) => {
                // If files waited for room, so would every result behind them.
                let mut chunks = (commands.iter().zip(&mut refusals))
                    .filter(|(command, refusal)| {
                        matches!(command, Command::PutChunk { .. }) && refusal.is_none()
                    })
                    .peekable();
                if chunks.peek().is_some() {
                    chunks.for_each(|(_, refusal)| *refusal = Some(Refusal::NoRoom { free_bytes }));
                    continue;
                }
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("verdicts wait to be saved: {error}");
                }
            }
            Err(error) => tracing::debug!("results wait to be saved: {error}"),
        }
        retries.0.lock().unwrap().insert(tickets[0], started);
        tokio::time::sleep(RETRY_DELAY).await;
    };
    retries.0.lock().unwrap().remove(&tickets[0]);
    histogram!("seedbed_commit_seconds").record(started.elapsed());
    histogram!("seedbed_commit_commands").record(commands.len() as f64);
    let mut answers = answers.into_iter();
    tickets
        .into_iter()
        .zip(refusals.into_iter().filter_map(move |refusal| refusal.map(Err).or_else(|| answers.next())))
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_low_disk_files_are_refused_and_hold_up_no_other_result() {
    use crate::ledger::CommandEffect;
    use crate::ledger::tests::cluster::{Cluster, soon};
    use crate::ledger::tests::{LOW_DISKS, noise, pass};

    let cluster = Cluster::new(1).await;
    LOW_DISKS.lock().unwrap().insert(cluster.data(1), 100 << 20);
    let chunk = || Command::upload(noise(1, 10)).next().unwrap();
    let batch = [pass(0), chunk(), pass(1), chunk()].map(|command| (Ticket::default(), command));

    let answers = soon("the answers", write(cluster.ledger(1), Retries::default(), batch.into()))
        .await
        .map(|(_, answer)| answer)
        .collect::<Vec<_>>();

    let (saved, refused) = (Ok(CommandEffect::New), Err(Refusal::NoRoom { free_bytes: 100 << 20 }));
    assert_eq!(answers, [saved.clone(), refused.clone(), saved, refused]);
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_full_disk_the_verdict_of_a_sweep_that_has_ended_does_not_wait() {
    use crate::ledger::tests::cluster::{Cluster, soon};
    use crate::ledger::tests::{LOW_DISKS, SWEEP, pass};

    let cluster = Cluster::new(1).await;
    LOW_DISKS.lock().unwrap().insert(cluster.data(1), 1 << 20);
    for ending in [Command::Cancel(SWEEP), Command::Delete(SWEEP)] {
        cluster.ledger(1).write(vec![ending]).await.unwrap();

        let written = write(cluster.ledger(1), Retries::default(), vec![(Ticket::default(), pass(0))]);

        let (_, answer) = soon("the answer", written).await.next().unwrap();
        assert!(matches!(answer, Err(Refusal::Ended(_) | Refusal::Deleted(_))), "{answer:?}");
    }
}
