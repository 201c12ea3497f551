//! How much a scenario had tested when it failed, so that a shortened or gutted one is not taken for a fix.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::VirtualTime;
use crate::encoding::compact;

/// What a scenario had done under a schedule, up to some moment, and how one of its checks was judged then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// The moment.
    pub until: VirtualTime,
    /// The scenario's legs, of which the last ends at that moment. There are none if its build does not report them.
    #[serde(with = "compact")]
    pub legs: Vec<Leg>,
    /// When the check last opened a window.
    pub opened_at: Option<VirtualTime>,
    /// Whether a condition opens that window.
    pub is_opened_by_condition: bool,
    /// How often the check had held.
    pub holds: u64,
    /// Whether the check is among those that [`Coverage::exercised`](crate::Coverage::exercised) counts.
    pub is_counted: bool,
    /// Whether it failed for a missed deadline.
    pub is_overdue: bool,
    /// Whether that was the deadline of the last wait.
    pub is_of_wait: bool,
    /// How many monitors the scenario had added, if one of them may be the only sign of the check.
    #[serde(default)]
    pub monitors: u64,
    /// How many gates it had added.
    #[serde(default)]
    pub gates: u64,
    /// How many of the schedule's faults it had refused.
    #[serde(default)]
    pub refused: u64,
    /// How long ago its own code had last acted, if the check is a wait.
    #[serde(default)]
    pub since_action: Option<Duration>,
    /// How often a whole run without faults judges the check, if that has been measured and is always more than once.
    #[serde(default)]
    pub judgements: u64,
    /// How many nodes had booted.
    pub nodes: u32,
    /// How often the scenario's own code had acted in each way.
    pub actions: BTreeMap<String, u64>,
    /// The kinds of fault that it allowed, and that had occurred.
    pub faults: BTreeSet<String>,
    /// The values of the parameters that its run did not set.
    pub defaults: BTreeMap<String, String>,
}

/// Which of a run's time its scenario chose, and which its nodes did. The log does not show that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The legs that a wait has ended.
    #[serde(with = "compact")]
    pub legs: Vec<Leg>,
    /// The time that has passed in pauses since those.
    pub paused: Duration,
    /// When the scenario returned.
    pub returned_at: Option<VirtualTime>,
    /// The latest end that the scenario fixed for a window.
    pub windows_end: VirtualTime,
    /// The checks whose windows a condition opens.
    pub opened_by_condition: BTreeSet<String>,
    /// How many monitors it has added.
    #[serde(default)]
    pub monitors: u64,
    /// How many gates it has added.
    #[serde(default)]
    pub gates: u64,
    /// How many faults of a replayed schedule met their moment, but were neither allowed nor declared.
    #[serde(default)]
    pub refused: u64,
}

/// A part of a scenario: some pauses, which are calls of `run_for` and `run_until`, and then a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// The time that passed in its pauses.
    pub paused: Duration,
    /// When its wait ended.
    pub ended_at: VirtualTime,
    /// Whether the wait was met.
    pub is_met: bool,
}

impl Pace {
    /// A run with more legs reports no pace.
    pub const LEGS_MAX: usize = 2000;

    /// The end of the scenario and its fixed windows, if it has returned. Only the nodes make the run last longer.
    pub fn given(&self) -> Option<VirtualTime> {
        self.returned_at.map(|at| at.max(self.windows_end))
    }
}
