//! Approximate replay, which the shrinker uses after an edit that changes the ids of events.
//!
//! A [`Sketch`] is a schedule together with the datagrams that were sent under it. Each new datagram is matched with
//! the most similar of those. It gets that one's fates, and triggers the steps that followed that one.

use super::interface::{Move, Strategy};
use super::recorded::Recorded;
use super::view::{Outgoing, RunView, copy_id};
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{EventId, Kind, NodeId, Sending, Sketch, VirtualTime};
use std::time::Duration;

pub(super) struct Sketched {
    fates: Recorded,
    /// The datagrams that are still expected, by sender, receiver, kind and part.
    expected: FxHashMap<(NodeId, NodeId, Kind, u8), Vec<Sending>>,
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
            expected.entry((send.from, send.to, send.label.kind, send.label.part)).or_default().push(*send);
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
    fn recognise(&mut self, datagram: &Outgoing, now: VirtualTime) -> Option<Sending> {
        let alike =
            self.expected.get_mut(&(datagram.from, datagram.to, datagram.label.kind, datagram.label.part))?;
        let distances =
            alike.iter().map(|send| if send.id == datagram.id { 0 } else { send.at.0.abs_diff(now.0) });
        let (distance, index) = distances.zip(0..).min()?;
        (Duration::from_nanos(distance) <= self.slack).then(|| alike.remove(index))
    }
}

impl Strategy for Sketched {
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        let Some(expected) = self.recognise(datagram, view.now()) else {
            return moves.extend(self.drop_others.then_some(Move::Fate(Fate::Drop)));
        };
        if expected.id != datagram.id {
            for (old, new) in [(expected.id, datagram.id), (copy_id(expected.id), datagram.copy_id())] {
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
                let wanted = if self.keep_arrivals { expected.at + *latency - view.now() } else { *latency };
                // An edit must not make the link faster than the scenario says that it is.
                *latency = wanted.max(view.links().latency.start);
            }
            moves.push(Move::Fate(fate));
        }
    }
}
