//! What a coordinator tells its peers about its disk, and about whom it reaches.

use serde::{Deserialize, Serialize};

use super::disk_space::StateSize;
use super::history::HistorySummary;
use super::raft_types::{Ballot, LogId};
use super::ranks::Credentials;
use crate::wire::{CoordinatorId, KeyId, Revocation};

/// What is on one coordinator's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The highest candidate or leader that it has accepted.
    pub vote: Option<Ballot>,
    /// Its last entry, counting purged ones.
    pub last: Option<LogId>,
    /// Whether it is known to have lost its history, and has not yet caught up.
    pub blank: bool,
}

/// One coordinator's answer to a survey.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskSurvey {
    /// From before it read the rest. No request of a lower rank was still changing its disk.
    pub credentials: Credentials,
    pub report: DiskReport,
    pub history: HistorySummary,
    /// Whether it has rejoined in this incarnation, so that its disk is no old copy.
    pub runs: bool,
    /// Whether every peer has answered this incarnation's survey. Until then, one that does not run may have a predecessor that
    /// leads, with entries and acknowledgements that this disk does not show.
    pub has_surveyed_everyone: bool,
}

/// One coordinator's answer to a roll call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attendance {
    /// The peers that have missed its last few roll calls.
    pub unreached: Vec<CoordinatorId>,
    /// Whether it is copying history, and so will soon need the leader's entries from where that copy ends.
    pub is_copying: bool,
    /// Whether it follows a leader, and its disk has room for new sweeps.
    pub could_lead: bool,
    pub withheld: Option<Withheld>,
    /// The keys that it refuses.
    pub revoked: Vec<KeyId>,
    pub revocations: Vec<Revocation>,
}

/// What a leader says while it sends some followers nothing, for lack of room on their disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withheld {
    pub from: Vec<CoordinatorId>,
    /// All that its own state takes, with what has been removed and has yet to go.
    pub state_bytes: u64,
    pub state: StateSize,
}
