//! The ledger as the rest of a coordinator sees it.

use std::io;
use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, ReadPolicy};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::raft::{Proposal, Raft};
use super::replica::{Life, Replica};
use super::store::{self, Store};
use super::stored::Stored;
use super::{
    Answer, Command, Leadership, Phase, Position, ReadError, Refusal, Status, Stopped, View, WRITE_BYTES_MAX,
    serve,
};
use crate::wire::{ClusterIdentity, Connection, CoordinatorId, Endpoint};

/// Sweeps are refused when less than this much of the disk, or a twentieth of a small one, is free, and files
/// at a quarter of that. What is left lets running sweeps end, and deletions, which are writes too, be made.
const RESERVE_BYTES: u64 = 1 << 30;

/// Which coordinator this is, and where its copy lives.
#[derive(Clone, Debug)]
pub struct LedgerConfig {
    /// The cluster's identity.
    pub cluster: String,
    /// This coordinator.
    pub id: CoordinatorId,
    /// Its data directory.
    pub data: PathBuf,
    /// What the operator chose.
    pub settings: LedgerSettings,
}

/// The `[ledger]` table of a coordinator's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerSettings {
    /// How many ended sweeps to keep.
    pub keep_sweeps: NonZeroUsize,
    /// How long to keep an ended sweep, counting only time in which the cluster was up.
    pub keep_days: u32,
    /// The most log to keep. A coordinator that is further behind is sent the whole state instead.
    pub log_kib: u64,
    /// Lets a blank disk catch up although another is blank too. Saved verdicts may then be lost.
    pub accept_loss: bool,
}

impl Default for LedgerSettings {
    fn default() -> LedgerSettings {
        let keep_sweeps = NonZeroUsize::new(1000).expect("it is not zero");
        LedgerSettings { keep_sweeps, keep_days: 30, log_kib: 128 << 10, accept_loss: false }
    }
}

/// Why a read or write gave no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LedgerError {
    /// Ask the leader. A write may or may not have been applied, and can safely be sent again.
    #[error("this coordinator does not lead")]
    NotLeader,
    /// The request cannot be met.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The caller has seen a write that the ledger does not have.
    #[error("the cluster has lost history that it had confirmed: more than one disk was rolled back")]
    HistoryLost,
    /// Sweeps and files are refused until there is more room.
    #[error("the leader's disk has only {} MiB free; delete some sweeps", free_bytes >> 20)]
    DiskFull {
        /// What is left.
        free_bytes: u64,
    },
}

/// One coordinator's handle on the replicated ledger. Clones are cheap.
#[derive(Clone)]
pub struct Ledger(Arc<Replica>);

impl Ledger {
    /// Prepares one coordinator's data directory for a new cluster. This is the only way to begin a history:
    /// a directory that is merely empty waits to copy one.
    pub fn init(data: &Path, cluster: &ClusterIdentity) -> io::Result<()> {
        store::found(data, cluster)
    }

    /// Starts opening the disk and rejoining, in the background. It runs until it is shut down or stops.
    pub fn start(config: LedgerConfig, endpoint: Endpoint) -> Ledger {
        let ledger = Ledger(Arc::new(Replica::new(config, endpoint)));
        let replica = ledger.0.clone();
        tokio::spawn(async move { replica.run().await });
        ledger
    }

    /// Answers coordinator `from` on `connection`. Peers must be served from the start, or none can rejoin.
    pub async fn serve_peer(&self, from: CoordinatorId, connection: Connection) {
        let served = self.0.shut_down.run_until_cancelled(serve::serve(&self.0, from, connection)).await;
        if let Some(Err(error)) = served {
            tracing::debug!("a connection from coordinator {from} ended: {error}");
        }
    }

    /// Waits until the ledger has stopped for good and closed its files.
    pub async fn stopped(&self) -> Stopped {
        let mut phase = self.phase();
        loop {
            if let Phase::Stopped(why) = &*phase.borrow_and_update() {
                return why.clone();
            }
            phase.changed().await.expect("`self` holds the sender");
        }
    }

    /// Stops the ledger and waits for that.
    pub async fn shut_down(&self) {
        self.0.shut_down.cancel();
        self.stopped().await;
    }

    /// Applies `commands` in order, as one log entry, and returns once a quorum has synced it. Concurrent
    /// writes share syncs, and wait their turn when too many bytes are under way.
    pub async fn write(&self, commands: Vec<Command>) -> Result<(Vec<Answer>, Position), LedgerError> {
        let any = |test: fn(&Command) -> bool| commands.iter().any(test);
        let life = self.life()?;
        if any(|command| matches!(command, Command::Submit { .. })) {
            require_room(&self.0.config.data, 1)?;
        } else if any(|command| matches!(command, Command::PutChunk { .. })) {
            require_room(&self.0.config.data, 4)?;
        }
        let needs_tidying = any(|command| matches!(command, Command::Submit { .. } | Command::Delete(_)));
        let written = propose(&self.0, &life, commands).await?;
        if needs_tidying {
            self.0.untidy.notify_one();
        }
        Ok(written)
    }

    /// Answers `question` from a view that includes every write confirmed before this call, by any leader.
    /// `seen` is the highest position that the caller has ever been given.
    pub async fn read<T: Send + 'static>(
        &self,
        seen: Position,
        question: impl FnOnce(&View) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<(T, Position), LedgerError> {
        let life = self.life()?;
        while_leading(&self.0, &life, async |raft| {
            raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()
        })
        .await?;
        let answer = ask(&life.store, move |view| {
            if view.includes(seen)? { Ok(Some((question(view)?, view.position()?))) } else { Ok(None) }
        });
        answer.await?.ok_or(LedgerError::HistoryLost).inspect_err(|error| tracing::error!("{error}"))
    }

    /// Answers `question` from this coordinator's own copy, however far behind that is. It is meant for
    /// files, which are named by their contents and so cannot be stale.
    pub async fn read_local<T: Send + 'static>(
        &self,
        question: impl FnOnce(&View) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, LedgerError> {
        ask(&self.life()?.store, question).await
    }

    /// Follows whether this coordinator leads.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    /// Follows what this coordinator is doing.
    pub fn phase(&self) -> watch::Receiver<Phase> {
        self.0.phase.subscribe()
    }

    /// Follows the latest write that this coordinator has applied.
    pub fn changes(&self) -> watch::Receiver<Position> {
        self.0.changes.subscribe()
    }

    /// This coordinator's account of itself.
    pub fn status(&self) -> Status {
        let (phase, disk_bytes) = (self.0.phase.borrow().clone(), space_taken_by(&self.0.config.data));
        let mut status = Status { id: self.0.config.id, phase, term: 0, applied: 0, purged: 0, disk_bytes };
        let Some(life) = self.0.life() else { return status };
        if let Some(metrics) = life.raft.get().map(Raft::metrics) {
            let metrics = metrics.borrow_watched();
            status.term = metrics.current_term;
            (status.applied, status.purged) =
                (metrics.last_applied.next_index(), metrics.purged.next_index());
        }
        status
    }

    fn life(&self) -> Result<Arc<Life>, LedgerError> {
        self.0.life().ok_or(LedgerError::NotLeader)
    }
}

pub(super) async fn propose(
    replica: &Replica,
    life: &Life,
    commands: Vec<Command>,
) -> Result<(Vec<Answer>, Position), LedgerError> {
    let commands = commands.encode();
    if commands.len() > WRITE_BYTES_MAX {
        return Err(Refusal::TooLarge { what: "one write".into(), limit: WRITE_BYTES_MAX as u64 }.into());
    }
    let written = while_leading(replica, life, async |raft| {
        let _room = replica.under_way.acquire_many(commands.len() as u32).await;
        raft.client_write(Proposal { tenure: life.tenure, commands }).await.ok()
    });
    let written = written.await?;
    Ok((written.data, Position { index: written.log_id.index, tenure: life.tenure }))
}

/// Does `work`, unless this coordinator does not lead or stops leading first: without a quorum, Raft would
/// wait for ever.
async fn while_leading<T>(
    replica: &Replica,
    life: &Life,
    work: impl AsyncFnOnce(&Raft) -> Option<T>,
) -> Result<T, LedgerError> {
    let raft = life.raft.get().ok_or(LedgerError::NotLeader)?;
    let mut leadership = replica.leadership.subscribe();
    let deposed = async { leadership.wait_for(|now| matches!(now, Leadership::Waiting(_))).await.map(drop) };
    tokio::select! {
        biased;
        _ = deposed => Err(LedgerError::NotLeader),
        () = life.ended.cancelled() => Err(LedgerError::NotLeader),
        done = work(raft) => done.ok_or(LedgerError::NotLeader),
    }
}

/// A failure of the store ends this life, so the caller is sent to whoever leads next.
async fn ask<T: Send + 'static>(
    store: &Arc<Store>,
    question: impl FnOnce(&View) -> Result<T, ReadError> + Send + 'static,
) -> Result<T, LedgerError> {
    let answer = store.run(|store| match question(&View::new(store.state().view().rows())) {
        Ok(answer) => Ok(Ok(answer)),
        Err(ReadError::Refused(refusal)) => Ok(Err(refusal)),
        Err(ReadError::Store(error)) => Err(error),
    });
    Ok(answer.await.map_err(|_| LedgerError::NotLeader)??)
}

/// Fails unless the reserve, divided by `divisor`, is free.
fn require_room(data: &Path, divisor: u64) -> Result<(), LedgerError> {
    // If the disk cannot even be asked, the write will find out why.
    let Ok(disk) = rustix::fs::statvfs(data) else { return Ok(()) };
    let (free_bytes, total_bytes) = (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
    if free_bytes < RESERVE_BYTES.min(total_bytes / 20) / divisor {
        return Err(LedgerError::DiskFull { free_bytes });
    }
    Ok(())
}

/// Counts blocks, because a journal has its full length before anything is written to it. Files come and go
/// meanwhile, and those that cannot be read count for nothing.
fn space_taken_by(directory: &Path) -> u64 {
    let files = walkdir::WalkDir::new(directory).into_iter().filter_map(|file| file.ok()?.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}
