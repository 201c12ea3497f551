//! Which history a disk belongs to.
//!
//! Raft tells entries apart by term and index. Once every copy of some entries is gone, the cluster uses their
//! terms and indexes again, and a backup that still holds them looks like a longer copy of the same history. A
//! write's [`Position`] includes a random incarnation id, and so never repeats.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::record::Position;
use crate::ledger::raft_types::LogId;

/// A summary of the writes on one disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistorySummary {
    /// The latest write that it knows to be committed: it has applied it, or has a later one that [says so](super::writes).
    pub saved: Position,
    /// The start of each unbroken run of one incarnation's writes, in order. A run of other entries has incarnation 0.
    starts: Vec<Position>,
    last_index: u64,
}

impl HistorySummary {
    /// Adds the writes up to `position`. Any that were skipped belong to the incarnation before.
    pub fn extend_to(&mut self, position: Position) {
        if self.starts.last().map_or(0, |start| start.incarnation) != position.incarnation {
            self.starts.push(position);
        }
        self.last_index = position.index;
    }

    /// Adds the next write. Any entries that were skipped are not writes.
    pub fn push(&mut self, write: Position) {
        if write.index > self.last_index + 1 {
            self.extend_to(Position { index: self.last_index + 1, incarnation: 0 });
        }
        self.extend_to(write);
    }

    /// Whether the disk holds the write at `position`, applied or not.
    pub fn includes(&self, position: Position) -> bool {
        let start = self.starts.iter().rfind(|start| start.index <= position.index);
        position.index <= self.last_index
            && position.incarnation == start.map_or(0, |start| start.incarnation)
    }
}

/// The writes of a leader: those that it had at some time in its term, and all that it makes itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lineage {
    pub earlier: HistorySummary,
    pub incarnation: u64,
}

impl Lineage {
    pub fn includes(&self, write: Position) -> bool {
        write.incarnation == self.incarnation || self.earlier.includes(write)
    }
}

/// Whether the entry `theirs`, at or before `applied`, shows that its log cannot have `applied`. Terms only rise
/// along a log, so this can be told even if the entries before `applied` have been purged.
pub fn contradicts(theirs: LogId, applied: LogId) -> bool {
    match theirs.index.cmp(&applied.index) {
        Ordering::Less => theirs.leader_id > applied.leader_id,
        Ordering::Equal => theirs != applied,
        Ordering::Greater => false,
    }
}
