//! `plain` and `dense`: independent faults at fixed rates, blind to what the nodes are doing.
//!
//! `dense` loses 7% of datagrams, duplicates 64% and delays 95% by 28 ms to 2 s. Each node restarts every 3.6 s, pauses
//! every 7 s and is cut off every 54 s. `plain` never delays, pauses or partitions.

use super::interface::{Move, Strategy};
use super::outages::{Gaps, Outages};
use super::ticks::Ticks;
use super::view::{Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use seedbed_format::schedule::{Arrival, Fate};
use seedbed_node::{millis, secs};
use std::ops::Range;
use std::time::Duration;

/// How often the strategy draws faults for nodes.
const TICK: Duration = millis(100);

pub(super) struct Rates {
    /// These three are per thousand datagrams.
    pub drop: u64,
    pub duplicate: u64,
    pub delay: u64,
    /// The latency of a delayed datagram or a copy.
    pub lateness: Range<Duration>,
    pub gaps: Gaps,
}

pub(super) const PLAIN: Rates = Rates {
    drop: 10,
    duplicate: 10,
    delay: 0,
    lateness: millis(10)..millis(60),
    gaps: Gaps { restart: secs(30), pause: None, partition: None, length: millis(100)..secs(2) },
};

/// These rates were tuned by the same search as the odds of `guided`, and on the same defects.
pub(super) const DENSE: Rates = Rates {
    drop: 74,
    duplicate: 640,
    delay: 950,
    lateness: millis(28)..secs(2),
    gaps: Gaps {
        restart: millis(3600),
        pause: Some(secs(7)),
        partition: Some(secs(54)),
        length: millis(1)..millis(1200),
    },
};

pub(super) struct Random {
    rates: Rates,
    dice: Dice,
    ticks: Ticks,
    outages: Outages,
}

impl Random {
    pub fn new(rates: Rates, dice: Dice) -> Self {
        Self { rates, ticks: Ticks::every(TICK), outages: Outages::new(dice.fork(0)), dice }
    }

    fn lateness(&mut self) -> Arrival {
        Arrival::After(self.dice.spread(self.rates.lateness.clone()))
    }
}

impl Strategy for Random {
    fn on_send(&mut self, _: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        let allowed = view.allowed();
        if allowed.contains(Faults::DROP) && self.dice.chance(self.rates.drop, 1000) {
            return moves.push(Move::Fate(Fate::Drop));
        }
        if allowed.contains(Faults::DUPLICATE) && self.dice.chance(self.rates.duplicate, 1000) {
            moves.push(Move::Fate(Fate::Duplicate(self.lateness())));
        }
        if allowed.contains(Faults::DELAY) && self.dice.chance(self.rates.delay, 1000) {
            moves.push(Move::Fate(Fate::Arrive(self.lateness())));
        }
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        let until = self.ticks.next(view, moves);
        self.outages.draw(view, until, |_| &self.rates.gaps, moves);
    }
}
