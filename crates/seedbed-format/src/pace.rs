//! How a scenario spent its time, which its log does not show.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::VirtualTime;

/// Which of a run's time its scenario chose, and which its nodes did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The legs that a wait has ended.
    pub legs: Vec<Leg>,
    /// The leg after those.
    pub last_leg: Leg,
    /// Whether the run ended in a pause.
    pub is_pausing: bool,
    /// When the scenario returned.
    pub returned_at: Option<VirtualTime>,
    /// The latest end that the scenario fixed for a window.
    pub windows_end: VirtualTime,
    /// The checks whose windows a condition opens.
    pub opened_by_condition: BTreeSet<String>,
}

/// A part of a scenario: some pauses, which are calls of `run_for` and `run_until`, and then a wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// How many pauses it began.
    pub pauses: u64,
    /// The time that passed in them.
    pub paused: Duration,
    /// Whether the scenario read its view between two of them.
    #[serde(default)]
    pub may_poll: bool,
    /// When its wait was met, if that took time.
    pub met_at: Option<VirtualTime>,
}

/// What an artifact keeps of the pace of its failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The number of legs that had ended.
    pub legs: usize,
    /// When a wait was last met.
    pub met_at: VirtualTime,
    /// The unfinished leg, if the failure came in a pause.
    pub pausing: Option<Leg>,
    /// The unfinished leg in any case.
    #[serde(default)]
    pub last_leg: Option<Leg>,
    /// The end of the scenario and its fixed windows, if it had returned. Only the nodes made the run last longer.
    pub given: Option<VirtualTime>,
}

impl Pace {
    /// A run with more legs reports no pace.
    pub const LEGS_MAX: usize = 10_000;

    /// Where the scenario was at the end of the run.
    pub fn position(&self) -> Position {
        Position {
            legs: self.legs.len(),
            met_at: self.legs.iter().rev().find_map(|leg| leg.met_at).unwrap_or_default(),
            pausing: self.is_pausing.then_some(self.last_leg),
            last_leg: Some(self.last_leg),
            given: self.returned_at.map(|at| at.max(self.windows_end)),
        }
    }
}
