//! Loose replay: a datagram meets the fates, and sets off the steps, of the expected one that it most resembles.

use super::recorded::Recorded;
use super::{Move, Strategy};
use crate::flights::Flight;
use crate::world::World;
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{EventId, Kind, NodeId, Sending, Sketch};
use std::time::Duration;

pub(super) struct Sketched {
    fates: Recorded,
    /// The datagrams that are still expected, by sender, receiver, kind and part.
    expected: FxHashMap<(NodeId, Option<NodeId>, Kind, u8), Vec<Sending>>,
    /// The steps that follow each event.
    followers: FxHashMap<EventId, Vec<Step>>,
    slack: Duration,
    keep_arrivals: bool,
    drop_others: bool,
}

impl Sketched {
    pub fn new(sketch: &Sketch) -> Self {
        let mut expected = FxHashMap::<_, Vec<_>>::default();
        for send in &sketch.sends {
            expected
                .entry((send.from, Some(send.to), send.label.kind, send.label.part))
                .or_default()
                .push(*send);
        }
        let mut followers = FxHashMap::<_, Vec<_>>::default();
        for decision in &sketch.schedule.decisions {
            if let Decision::Step(step @ Step { when: Trigger::After { event, .. }, .. }) = decision {
                followers.entry(*event).or_default().push(step.clone());
            }
        }
        let Sketch { slack, keep_arrivals, drop_others, .. } = *sketch;
        Self {
            fates: Recorded::new(&sketch.schedule),
            expected,
            followers,
            slack,
            keep_arrivals,
            drop_others,
        }
    }

    /// The expected datagram whose place this one takes.
    fn recognise(&mut self, Flight { id, datagram, receiver, .. }: &Flight) -> Option<Sending> {
        let alike =
            self.expected.get_mut(&(datagram.from, *receiver, datagram.label.kind, datagram.label.part))?;
        let distances =
            alike.iter().map(|send| if send.id == *id { 0 } else { send.at.0.abs_diff(datagram.sent.0) });
        let (distance, index) = distances.zip(0..).min()?;
        (Duration::from_nanos(distance) <= self.slack).then(|| alike.remove(index))
    }
}

impl Strategy for Sketched {
    fn replays(&self) -> bool {
        true
    }

    fn on_send(&mut self, world: &World, flight: &Flight, _: EventId, moves: &mut Vec<Move>) {
        let Some(expected) = self.recognise(flight) else {
            return moves.extend(self.drop_others.then_some(Move::Fate(Fate::Drop)));
        };
        if expected.id != flight.id {
            for (old, new) in
                [(expected.id, flight.id), (World::copy_id(expected.id), World::copy_id(flight.id))]
            {
                for mut step in self.followers.remove(&old).unwrap_or_default() {
                    if let Trigger::After { event, .. } = &mut step.when {
                        *event = new;
                    }
                    moves.push(Move::Step(step));
                }
            }
        }
        for mut fate in self.fates.take(expected.id) {
            if let Fate::Arrive(Arrival::After(latency)) | Fate::Duplicate(Arrival::After(latency)) =
                &mut fate
            {
                let wanted = if self.keep_arrivals { expected.at + *latency - world.now } else { *latency };
                // An edit must not make the link faster than the scenario says that it is.
                *latency = wanted.max(world.links.latency.start);
            }
            moves.push(Move::Fate(fate));
        }
    }
}
