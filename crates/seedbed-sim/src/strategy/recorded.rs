//! Replay: each datagram meets the fates that the schedule lists for its id.

use super::interface::{Move, Strategy};
use super::view::{Outgoing, RunView};
use seedbed_format::schedule::{Decision, Fate};
use seedbed_format::{EventId, Schedule};

/// The fates that have not been given out, sorted by id. A long run has millions, and a map of lists would need
/// several times as much memory.
pub(super) struct Recorded(Vec<(EventId, Option<Fate>)>);

impl Recorded {
    pub fn new(schedule: &Schedule) -> Self {
        let mut fates = Vec::with_capacity(schedule.decisions.len());
        for decision in schedule.decisions.stream() {
            if let Decision::Datagram { id, fate, .. } = decision {
                fates.push((id, Some(fate)));
            }
        }
        // The sort is stable, so the fates of one datagram keep their order.
        fates.sort_by_key(|(id, _)| *id);
        Self(fates)
    }

    /// The fates of a datagram, which are given out once.
    pub fn take(&mut self, id: EventId) -> impl Iterator<Item = Fate> {
        let first = self.0.partition_point(|(listed, _)| *listed < id);
        self.0[first..]
            .iter_mut()
            .take_while(move |(listed, _)| *listed == id)
            .filter_map(|(_, fate)| fate.take())
    }
}

impl Strategy for Recorded {
    fn on_send(&mut self, datagram: &Outgoing, _: &dyn RunView, moves: &mut Vec<Move>) {
        moves.extend(self.take(datagram.id).map(Move::Fate));
    }
}
