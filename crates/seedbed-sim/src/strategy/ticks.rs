//! A strategy's regular wakes.

use super::Move;
use seedbed_format::VirtualTime;
use std::time::Duration;

pub(super) struct Ticks {
    period: Duration,
    next: VirtualTime,
}

impl Ticks {
    pub fn every(period: Duration) -> Self {
        Self { period, next: VirtualTime::ZERO }
    }

    /// The time of the next tick. If the last one has come, this asks for another. The simulator also wakes a
    /// strategy between ticks, when the scenario allows new faults.
    pub fn next(&mut self, now: VirtualTime, moves: &mut Vec<Move>) -> VirtualTime {
        if now >= self.next {
            self.next = now + self.period;
            moves.push(Move::Wake(self.next));
        }
        self.next
    }
}
