//! A strategy's regular wakes.

use super::interface::Move;
use super::view::RunView;
use crate::faults::Faults;
use seedbed_format::VirtualTime;
use std::time::Duration;

/// The faults that strike only when a node does something, and so need no wake.
const PROVOKED: Faults = Faults::DROP
    .union(Faults::DUPLICATE)
    .union(Faults::REORDER)
    .union(Faults::DELAY)
    .union(Faults::DAMAGE)
    .union(Faults::SPOOF)
    .union(Faults::MISDELIVER)
    .union(Faults::PREEMPT);

pub(super) struct Ticks {
    period: Duration,
    /// The latest wake that has been asked for.
    asked: VirtualTime,
}

impl Ticks {
    pub fn every(period: Duration) -> Self {
        Self { period, asked: VirtualTime::ZERO }
    }

    /// The time of the next tick. It asks for a wake then only if an allowed fault needs one, so an idle run costs
    /// nothing. The simulator wakes a strategy when the scenario allows new faults.
    pub fn next(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) -> VirtualTime {
        let next = VirtualTime((view.now().0 + 1).next_multiple_of(self.period.as_nanos() as u64));
        if next > self.asked && !PROVOKED.contains(view.allowed()) {
            self.asked = next;
            moves.push(Move::Wake(next));
        }
        next
    }
}
