//! Replay: each datagram meets the fates that the schedule lists for its id.

use super::{Move, Strategy};
use crate::flights::Flight;
use crate::world::World;
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Decision, Fate};
use seedbed_format::{EventId, Schedule};

pub(super) struct Recorded(FxHashMap<EventId, Vec<Fate>>);

impl Recorded {
    pub fn new(schedule: &Schedule) -> Self {
        let mut fates = FxHashMap::<_, Vec<_>>::default();
        for decision in &schedule.decisions {
            if let Decision::Datagram { id, fate, .. } = decision {
                // Nearly all have one fate, and a long run has millions. A first push would make room for four.
                fates.entry(*id).or_insert_with(|| Vec::with_capacity(1)).push(*fate);
            }
        }
        Self(fates)
    }

    /// The fates of a datagram, which are given out once.
    pub fn take(&mut self, id: EventId) -> impl Iterator<Item = Fate> + use<> {
        self.0.remove(&id).into_iter().flatten()
    }
}

impl Strategy for Recorded {
    fn replays(&self) -> bool {
        true
    }

    fn on_send(&mut self, _: &World, flight: &Flight, _: EventId, moves: &mut Vec<Move>) {
        moves.extend(self.take(flight.id).map(Move::Fate));
    }
}
