//! When the faults of a failure's schedule must come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How far the faults of a shrunk schedule can be moved before it loses its failure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// Those of the faults that the failure needs.
    pub leeways: Vec<Leeway>,
    /// Whether the schedule has too many faults to measure them all.
    pub is_cut_short: bool,
}

/// Where a declared fault falls among the inputs that its node has without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aim {
    /// The fault's place among the decisions.
    pub place: usize,
    /// For each sort of input, how many come before the fault's time, and how many after it.
    pub inputs: BTreeMap<String, (u64, u64)>,
}

/// The stretch of time in which one fault brings its failure about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leeway {
    /// The fault's place among the decisions.
    pub place: usize,
    /// What was moved.
    pub moved: Moved,
    /// The sorts of input at which the stretch begins.
    pub openers: BTreeSet<String>,
    /// The stretch is at least this long.
    pub width: Duration,
}

/// The part of a fault that is given another time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Moved {
    /// A datagram's arrival, a command's moment, or a step.
    Start,
    /// A step, and all the later ones by as much.
    StartAndRest,
    /// The end of an outage.
    End,
}
