//! Replay: each datagram meets the fates that the schedule lists for its id.

use super::{Move, Strategy};
use crate::world::{Flight, World};
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Decision, Fate};
use seedbed_format::{EventId, Schedule};

pub(super) struct Recorded(FxHashMap<EventId, Vec<Fate>>);

impl Recorded {
    pub fn new(schedule: &Schedule) -> Self {
        let mut fates = FxHashMap::<_, Vec<_>>::default();
        for decision in &schedule.decisions {
            if let Decision::Datagram { id, fate, .. } = decision {
                fates.entry(*id).or_default().push(*fate);
            }
        }
        Self(fates)
    }
}

impl Strategy for Recorded {
    fn on_send(&mut self, _: &World, flight: &Flight, _: EventId, moves: &mut Vec<Move>) {
        moves.extend(self.0.remove(&flight.id).into_iter().flatten().map(Move::Fate));
    }
}
