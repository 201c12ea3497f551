//! Which workers' leases a tick inspects.
//!
//! Some things come about with no event to say so: a run turns out long or late, or an estimate changes under a queue.
//! Finding those takes a look at the leases. A small fleet's are all inspected at each tick, and a large fleet's in turn, so
//! a tick costs the same at any size. With 32,000 slots each worker's turn comes every 0.8 s.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::holder::LeaseHolder;
use super::location::WorkerKey;

const SLOTS_PER_TICK: usize = 4096;

#[derive(Default)]
pub(super) struct Patrol {
    /// The worker that was inspected last.
    last: Option<WorkerKey>,
    visits_all: bool,
}

impl Patrol {
    /// Has the next tick inspect every worker, as a new sweep needs in order to find the spare slots at once.
    pub(super) fn visit_all(&mut self) {
        self.visits_all = true;
    }

    /// The workers whose turn it is.
    pub(super) fn next(&mut self, holders: &BTreeMap<WorkerKey, LeaseHolder>) -> Vec<WorkerKey> {
        if std::mem::take(&mut self.visits_all) {
            return holders.keys().copied().collect();
        }
        let rest = holders.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        let (mut inspected, mut slots) = (Vec::new(), 0);
        for (&worker, holder) in rest.chain(holders).take(holders.len()) {
            if slots >= SLOTS_PER_TICK {
                break;
            }
            inspected.push(worker);
            slots += holder.slots;
        }
        self.last = inspected.last().copied();
        inspected
    }
}
