//! The state that a coordinator's ledger keeps from one incarnation to the next, and how a write is proposed to Raft.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore, watch};
use tokio_util::sync::CancellationToken;

use super::command::{Command, CommandResult, Refusal, WRITE_BYTES_MAX};
use super::config::LedgerConfig;
use super::disk_space::DiskSpace;
use super::fit::LatestCopy;
use super::incarnation::Incarnation;
use super::inventory::Comparisons;
use super::peers::Peers;
use super::raft::Raft;
use super::ranks::Place;
use super::record::Position;
use super::status::{Leadership, LedgerPhase};
use super::store::Store;
use super::stored::commands_size;
use super::stored::storable::Storable;
use super::survey::{Attendance, Withheld};
use super::uploads::Uploads;
use super::writes::Writer;
use crate::wire::Endpoint;

/// One coordinator's copy of the ledger.
pub struct Replica {
    pub config: LedgerConfig,
    pub peers: Arc<Peers>,
    pub phase: watch::Sender<LedgerPhase>,
    pub leadership: watch::Sender<Leadership>,
    pub changes: watch::Sender<Position>,
    /// Wakes garbage collection, when a write may have left something to free.
    pub garbage_due: Notify,
    pub uploads: Uploads,
    pub latest_copy: LatestCopy,
    pub comparisons: Comparisons,
    /// Bounds the bytes proposed and not yet applied, so that no sync is long enough to cause an election.
    pub bytes_in_flight: Semaphore,
    pub shut_down: CancellationToken,
    pub incarnation: Mutex<Option<Arc<Incarnation>>>,
}

impl Replica {
    pub fn new(config: LedgerConfig, endpoint: Endpoint) -> Replica {
        Replica {
            peers: Arc::new(Peers::new(config.id, Place::of(config.id, &config.data), endpoint)),
            config,
            phase: watch::Sender::new(LedgerPhase::Opening),
            leadership: watch::Sender::new(LedgerPhase::Opening.leadership()),
            changes: watch::Sender::default(),
            garbage_due: Notify::new(),
            uploads: Uploads::default(),
            latest_copy: LatestCopy::default(),
            comparisons: Comparisons::default(),
            bytes_in_flight: Semaphore::new(WRITE_BYTES_MAX),
            shut_down: CancellationToken::new(),
            incarnation: Mutex::new(None),
        }
    }

    /// This coordinator's answer to a roll call.
    pub async fn attendance(&self) -> Attendance {
        let has_room = match self.incarnation() {
            Some(it) => it.store.ask_for_space().await.is_none_or(|space| space.has_room_for_sweeps()),
            None => false,
        };
        let withheld = self.withheld().await;
        let is_following = matches!(*self.phase.borrow(), LedgerPhase::Following { .. });
        Attendance {
            unreached: self.peers.unreached(),
            is_copying: matches!(*self.phase.borrow(), LedgerPhase::Copying { .. }),
            withheld,
            revoked: self.peers.endpoint.revoked(),
            revocations: self.peers.endpoint.revocations(),
            could_lead: is_following && has_room,
        }
    }

    async fn withheld(&self) -> Option<Withheld> {
        let from = Some(self.peers.withheld()).filter(|from| !from.is_empty())?;
        let measure = |store: &Store| {
            let state = store.state();
            Ok(Withheld { from, state_bytes: state.stored_bytes(), state: state.size() })
        };
        self.incarnation()?.store.run(measure).await.ok()
    }

    /// The fullest disk that a write must fit: that of this coordinator's `store`, or one that a majority needs.
    pub async fn space_for_writes(&self, store: &Arc<Store>) -> Option<DiskSpace> {
        store
            .ask_for_space()
            .await
            .into_iter()
            .chain(self.peers.followers_space())
            .min_by_key(DiskSpace::roominess)
    }

    /// The current incarnation, if the store is open.
    pub fn incarnation(&self) -> Option<Arc<Incarnation>> {
        self.incarnation.lock().unwrap().clone().filter(|it| !it.ended.is_cancelled())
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
    /// The write is refused until there is more room.
    #[error("{}", Refusal::NoRoom { free_bytes: *free_bytes })]
    DiskFull {
        /// What is left.
        free_bytes: u64,
    },
}

/// Appends `commands` to the replicated log as one entry, and returns their results once it has been applied.
pub(super) async fn propose(
    replica: &Replica,
    incarnation: &Incarnation,
    commands: Vec<Command>,
) -> Result<(Vec<CommandResult>, Position), LedgerError> {
    let commands = commands.encode();
    let bytes = commands_size(&commands);
    if bytes > WRITE_BYTES_MAX {
        return Err(Refusal::TooLarge { what: "one write".into(), limit: WRITE_BYTES_MAX as u64 }.into());
    }
    let write = async |raft: &Raft| {
        let _room = replica.bytes_in_flight.acquire_many(bytes as u32).await;
        let writer = Writer::new(raft, incarnation.id);
        writer.save(&commands, &incarnation.marker, &replica.peers).await
    };
    while_leading(replica, incarnation, write).await
}

/// Does `work`, unless this coordinator does not lead or stops leading first: without a quorum, Raft would
/// wait for ever.
pub(super) async fn while_leading<T>(
    replica: &Replica,
    incarnation: &Incarnation,
    work: impl AsyncFnOnce(&Raft) -> Option<T>,
) -> Result<T, LedgerError> {
    let raft = incarnation.raft.get().ok_or(LedgerError::NotLeader)?;
    let mut leadership = replica.leadership.subscribe();
    let deposed = async { leadership.wait_for(|now| matches!(now, Leadership::Waiting(_))).await.map(drop) };
    tokio::select! {
        biased;
        _ = deposed => Err(LedgerError::NotLeader),
        () = incarnation.ended.cancelled() => Err(LedgerError::NotLeader),
        done = work(raft) => done.ok_or(LedgerError::NotLeader),
    }
}
