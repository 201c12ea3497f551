//! What a coordinator tells a rejoining peer about its disk.

use serde::{Deserialize, Serialize};

use super::history::HistorySummary;
use super::raft_types::{Ballot, LogId};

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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskSurvey {
    /// The id of its incarnation, which changes whenever it opens its disk.
    #[serde(rename = "life")]
    pub incarnation: u64,
    pub report: DiskReport,
    #[serde(rename = "lineage")]
    pub history: HistorySummary,
}
