//! Adds the faults that only TCP has to a built-in strategy, where the scenario allows them.
//!
//! They have dice of their own, which only a flight of TCP advances. Each run draws how frequent each of them is.

use super::interface::{Move, Strategy};
use super::stalls::Aiming;
use super::view::{HandledEvent, Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use rustc_hash::FxHashMap;
use seedbed_format::schedule::Fate;
use seedbed_format::streams::{StreamFault, tcp};

/// The rates that a run may have for each fault, per thousand flights that can meet it.
const SPLITS: [u64; 3] = [10, 60, 300];
const RESETS: [u64; 3] = [1, 8, 40];
const SMALL_BUFFERS: [u64; 3] = [50, 250, 800];
/// An aimed fault strikes the `n`th flight of some length at least once in `n` plus this many times.
const SPLIT_RARITY: u64 = 1;
const RESET_RARITY: u64 = 20;

pub(super) struct WithStreamFaults<S> {
    inner: S,
    dice: Dice,
    /// Chooses each fault's rate. It never advances.
    rates: Dice,
    aiming: Aiming,
    /// How many flights of each length there have been. A rare length is probably a rare message.
    seen: FxHashMap<u32, u64>,
}

impl<S> WithStreamFaults<S> {
    pub fn new(inner: S, dice: &Dice, aiming: Aiming) -> Self {
        let dice = Dice::new(dice.fork(u64::MAX).bits(), "streams");
        Self { inner, rates: dice.fork(0), dice, aiming, seen: FxHashMap::default() }
    }

    fn strikes(&mut self, fault: Faults, rates: [u64; 3], one_in: Option<u64>, view: &dyn RunView) -> bool {
        let rate = *self.rates.fork(fault.bits()).pick(&rates).expect("there are rates");
        let one_in = one_in.filter(|_| matches!(self.aiming, Aiming::Aimed));
        view.allowed().contains(fault)
            && (self.dice.chance(rate, 1000) || one_in.is_some_and(|one_in| self.dice.chance(1, one_in)))
    }

    /// Where to split so many bytes. Parsers mostly go wrong in a header, or just before a message's end.
    fn place(&mut self, length: u32) -> u32 {
        let places = u64::from(length) - 1;
        let place = match self.dice.below(8) {
            0..3 => self.dice.below(places.min(8)),
            3 => places - 1 - self.dice.below(places.min(2)),
            _ => self.dice.below(places),
        };
        1 + place as u32
    }

    fn on_segment(&mut self, flight: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        let nth = *self.seen.entry(flight.length).and_modify(|count| *count += 1).or_insert(1);
        let mut give = |fault| moves.push(Move::Fate(Fate::Stream(fault)));
        if flight.label.kind == tcp::Syn && self.strikes(Faults::SMALL_BUFFERS, SMALL_BUFFERS, None, view) {
            give(StreamFault::SmallBuffers);
        }
        if flight.length > 1 && self.strikes(Faults::SPLIT, SPLITS, Some(nth + SPLIT_RARITY), view) {
            give(StreamFault::Split(self.place(flight.length)));
        }
        if self.strikes(Faults::RESET, RESETS, Some(nth + RESET_RARITY), view) {
            give(StreamFault::Reset);
        }
    }
}

impl<S: Strategy> Strategy for WithStreamFaults<S> {
    #[inline]
    fn on_send(&mut self, flight: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.inner.on_send(flight, view, moves);
        if flight.is_tcp {
            self.on_segment(flight, view, moves);
        }
    }

    #[inline]
    fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.inner.after_event(event, view, moves);
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.inner.on_wake(view, moves);
    }
}
