//! What a coordinator is doing, for programs and for operators.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wire::{CoordinatorId, Disagreement};

/// In log entries. Under load a follower is always a little behind, and two statuses are not of one instant.
const USUAL_LAG: u64 = 100;
/// A status mentions writes that have waited this long.
const STUCK_SECONDS: u64 = 5;

/// Whether this coordinator may answer clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leadership {
    /// It won this term's election, and a quorum has answered it lately.
    Leading {
        /// Later leaders have higher terms.
        term: u64,
    },
    /// It may not, for this reason.
    Waiting(String),
}

/// What a coordinator is doing. Its text says what an operator can do, if anything is needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerPhase {
    /// Checking its disk.
    Opening,
    /// It cannot rejoin until these peers have answered.
    Surveying {
        /// The peers that have not.
        waiting_for: Vec<CoordinatorId>,
    },
    /// Catching up.
    Copying {
        /// The peer that is furthest ahead.
        from: CoordinatorId,
    },
    /// Its disk is blank, and so are other disks: more than the rejoin rule survives.
    TooManyBlank {
        /// The others.
        blank: Vec<CoordinatorId>,
    },
    /// Every disk is blank.
    NoHistory,
    /// Its disk failed. It acknowledges nothing, and keeps trying to reopen it.
    DiskFailed {
        /// The error.
        reason: String,
    },
    /// It has rejoined, and has not lately heard a leader that has a quorum.
    Electing,
    /// It has rejoined, and follows a leader.
    Following {
        /// The leader.
        leader: CoordinatorId,
    },
    /// It leads.
    Leading {
        /// The election that it won.
        term: u64,
    },
    /// It has stopped for good.
    Stopped(StopReason),
    /// Two disks hold different histories, and only an operator can choose between them.
    Forked {
        /// One that has saved a write.
        applied_by: CoordinatorId,
        /// The one that is furthest ahead, and lacks that write.
        missing_from: CoordinatorId,
    },
    /// It cannot rejoin, because a peer's file describes another cluster than its own does.
    Disagreeing {
        /// The peer.
        peer: CoordinatorId,
        /// What each file says.
        disagreement: Disagreement,
    },
    /// An earlier release has retired it, and it cannot catch up until the leader has taken it back.
    Retired,
    /// It has rejoined and votes, but is far behind the leader. Only [`LedgerStatus::compare_with`] can tell.
    Lagging {
        /// How many log entries it has yet to apply.
        behind: u64,
    },
}

pub(super) fn hanging() -> LedgerPhase {
    LedgerPhase::DiskFailed { reason: "a write hangs".into() }
}

impl LedgerPhase {
    /// Whether the coordinator has rejoined, and so votes.
    pub fn has_rejoined(&self) -> bool {
        matches!(
            self,
            LedgerPhase::Electing
                | LedgerPhase::Lagging { .. }
                | LedgerPhase::Following { .. }
                | LedgerPhase::Leading { .. }
        )
    }

    pub(super) fn leadership(&self) -> Leadership {
        match *self {
            LedgerPhase::Leading { term } => Leadership::Leading { term },
            _ => Leadership::Waiting(self.to_string()),
        }
    }
}

impl fmt::Display for LedgerPhase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            LedgerPhase::Opening => write!(f, "checking its disk"),
            LedgerPhase::Surveying { waiting_for } => write!(
                f,
                "waiting for {} before it rejoins; start what is down, on an empty data directory if its disk \
                 is lost, check the addresses and their order in its file, and upgrade what runs an older release",
                name(waiting_for)
            ),
            LedgerPhase::Copying { from } => write!(f, "catching up from coordinator {from}"),
            LedgerPhase::TooManyBlank { blank } => write!(
                f,
                "stalled: it has lost its data and so has {}, so saved verdicts may be gone; restore one of \
                 those disks, or set `accept_loss = true` under [ledger] on each of them to go on with \
                 what remains",
                name(blank)
            ),
            LedgerPhase::NoHistory => write!(
                f,
                "stalled: no coordinator has any data, of those in its file; check that `cluster.coordinators` \
                 lists them all, then restore a disk, or create a new cluster with `seedbed cluster init`"
            ),
            LedgerPhase::Forked { applied_by, missing_from } => write!(
                f,
                "stalled: coordinator {applied_by} has saved writes that are not in coordinator \
                 {missing_from}'s history, so one has a disk from before the cluster lost data; move aside the \
                 data that you do not want, and start its coordinator on an empty directory"
            ),
            LedgerPhase::Disagreeing { peer, disagreement } => {
                write!(f, "stalled: it does not agree with coordinator {peer}: {disagreement}")
            }
            LedgerPhase::Retired => {
                write!(
                    f,
                    "retired by an earlier release; the next leader takes it back, so start any coordinator that is down"
                )
            }
            LedgerPhase::Lagging { behind } => {
                write!(f, "catching up, {behind} log entries behind the leader")
            }
            LedgerPhase::DiskFailed { reason } => {
                write!(f, "its disk failed ({reason}); free some space or replace it; retrying")
            }
            LedgerPhase::Electing => write!(f, "waiting for a majority of coordinators to elect a leader"),
            LedgerPhase::Following { leader } => write!(f, "following coordinator {leader}"),
            LedgerPhase::Leading { term } => write!(f, "leading in term {term}"),
            LedgerPhase::Stopped(why) => write!(f, "stopped: {why}"),
        }
    }
}

fn name(ids: &[CoordinatorId]) -> String {
    ids.iter().map(|id| format!("coordinator {id}")).collect::<Vec<_>>().join(" and ")
}

/// Why a coordinator stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StopReason {
    /// It was asked to.
    #[error("it was shut down")]
    ShutDown,
    /// A replacement has its identity.
    #[error("this process has been replaced: {}{}", replaced(*by), only_copy.as_deref().map_or_else(String::new, rescue))]
    Fenced {
        /// The peer that reaches another process at its address. Without one, its disk has been left behind.
        by: Option<CoordinatorId>,
        /// Its data directory, if that has saved writes which no peer was found to have.
        #[serde(default)]
        only_copy: Option<PathBuf>,
    },
    /// Its data cannot be used, and is left as it was.
    #[error("{0}")]
    UnusableData(String),
}

fn replaced(by: Option<CoordinatorId>) -> String {
    match by {
        Some(by) => format!("coordinator {by} reaches another one at its address"),
        None => "since its data was last used, this coordinator has been started on another machine or directory. Start \
                 that one instead. To move back, keep this data, and start this one on an empty directory. If the other never held \
                 any, as after a mistyped path, or its data is lost for good, set `accept_loss = true` under [ledger] until it follows"
            .into(),
    }
}

fn rescue(data: &Path) -> String {
    format!(
        ". Keep its data: that has saved writes, perhaps verdicts, which no coordinator that it reaches has. `seedbed cluster \
         backup BACKUP --cluster FILE --data {}`, with this coordinator's file, saves them for a restore",
        data.display()
    )
}

/// One coordinator's own account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerStatus {
    /// Which coordinator it is.
    pub id: CoordinatorId,
    /// What it is doing.
    pub phase: LedgerPhase,
    /// The latest term that it knows.
    pub term: u64,
    /// How many log entries it has applied.
    pub applied: u64,
    /// How many of them it has purged from its log.
    pub purged: u64,
    /// The space that its data directory takes.
    pub disk_bytes: u64,
    /// The coordinator that does not vote, according to this one's log.
    pub retired: Option<CoordinatorId>,
    /// The free bytes of its disk, if they are too few for new sweeps.
    #[serde(default)]
    pub low_disk: Option<u64>,
    /// If it leads, and writes have waited long with none being saved: for how many seconds.
    #[serde(default)]
    pub saved_nothing_for: Option<u64>,
    /// If it leads: the followers that answer heartbeats, and with which large messages get nowhere.
    #[serde(default)]
    pub large_messages_lost: Vec<CoordinatorId>,
}

impl LedgerStatus {
    /// Whether `term`, `applied`, `purged` and `retired` are known. They are not until Raft runs.
    pub fn knows_its_log(&self) -> bool {
        self.term > 0 || self.applied > 0
    }

    /// Whether `disk_bytes` and `low_disk` are known. A disk that hangs is not measured.
    pub fn knows_its_disk(&self) -> bool {
        self.disk_bytes > 0
    }

    /// Whether it leads or hears a leader.
    pub fn takes_part(&self) -> bool {
        matches!(self.phase, LedgerPhase::Leading { .. } | LedgerPhase::Following { .. })
    }

    /// Notes for how long some writes have got nowhere, if that is long.
    pub(crate) fn note_waiting_writes(&mut self, waited: Option<Duration>) {
        let seconds = waited.map(|time| time.as_secs()).filter(|&seconds| seconds >= STUCK_SECONDS);
        self.saved_nothing_for = self.saved_nothing_for.max(seconds);
    }

    /// Corrects the phase with what only the leader knows: that this coordinator is retired, or far behind.
    pub fn compare_with(&mut self, leader: Option<&LedgerStatus>) {
        let Some(leader) = leader.filter(|_| self.phase.has_rejoined()) else { return };
        let behind = leader.applied.saturating_sub(self.applied);
        if leader.retired == Some(self.id) {
            self.phase = LedgerPhase::Retired;
        } else if behind > USUAL_LAG {
            self.phase = LedgerPhase::Lagging { behind };
        }
    }
}

impl fmt::Display for LedgerStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "coordinator {}: {}", self.id, self.phase)?;
        if let Some(seconds) = self.saved_nothing_for {
            write!(
                f,
                "; writes are waiting, and none has been saved for {seconds}s, so check the links and the disks"
            )?;
        }
        if !self.large_messages_lost.is_empty() {
            let peers = name(&self.large_messages_lost);
            write!(f, "; large messages to or from {peers} are lost, so check the links' MTU")?;
        }
        self.low_disk.map_or(Ok(()), |free| write!(f, "; its disk has only {} MiB free", free >> 20))
    }
}

#[test]
fn a_follower_that_lags_or_is_retired_is_not_called_following() {
    let phase = LedgerPhase::Following { leader: 3 };
    let follower = LedgerStatus {
        id: 2,
        phase,
        term: 1,
        applied: 1000,
        purged: 0,
        disk_bytes: 0,
        retired: None,
        low_disk: None,
        saved_nothing_for: None,
        large_messages_lost: Vec::new(),
    };
    let compared = |applied, retired| {
        let mut status = follower.clone();
        status.compare_with(Some(&LedgerStatus { id: 3, applied, retired, ..follower.clone() }));
        status.phase
    };
    assert_eq!(compared(990, None), follower.phase);
    assert_eq!(compared(1000 + USUAL_LAG, Some(1)), follower.phase);
    assert_eq!(compared(8000, None), LedgerPhase::Lagging { behind: 7000 });
    assert_eq!(compared(1000, Some(2)), LedgerPhase::Retired);
}
