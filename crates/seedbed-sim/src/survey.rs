//! Describes the conversation among a few nodes, for the shrinker.

use crate::dice::{Branch, follow};
use crate::flights::Flight;
use crate::record::{LogRecord, NO_NODE, RecordKind};
use crate::stand_in::StandIn;
use crate::strategy::view::copy_id;
use crate::world::state::World;
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::log::Datagram;
use seedbed_format::schedule::{Action, Arrival, Decision, Decisions, Fate, Prompt, Step, Trigger};
use seedbed_format::{EventId, NodeId, Sending, Survey, VirtualTime};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Surveyor {
    nodes: Vec<NodeId>,
    survey: Survey,
    last_heard: BTreeMap<NodeId, VirtualTime>,
    /// When each step was taken, and how long each datagram took.
    moments: FxHashMap<EventId, VirtualTime>,
    flights: FxHashMap<EventId, Duration>,
}

impl Surveyor {
    pub fn new(mut nodes: Vec<NodeId>) -> Self {
        nodes.sort_unstable();
        let (survey, last_heard, moments, flights) = Default::default();
        Self { nodes, survey, last_heard, moments, flights }
    }

    pub fn covers(&self, node: NodeId) -> bool {
        node == NO_NODE || self.nodes.binary_search(&node).is_ok()
    }

    /// Takes in a record that happened at one of the nodes.
    pub fn observe(&mut self, record: &LogRecord, world: &World) {
        match record.kind {
            RecordKind::Send(slot) => {
                let flight = world.network.flight(slot);
                let Some(to) = flight.datagram.to.filter(|&to| self.covers(to)) else { return };
                let label = flight.datagram.label;
                self.survey.sends.push(Sending {
                    id: record.id,
                    from: record.node,
                    to,
                    label,
                    at: world.now(),
                });
                if let Some(arrival) = flight.base_arrival {
                    let fate = Fate::Arrive(Arrival::After(arrival - world.now()));
                    self.survey.latencies.push(Decision::Datagram {
                        id: record.id,
                        from: record.node,
                        to,
                        fate,
                    });
                }
            }
            RecordKind::Deliver(slot) => {
                let Flight { datagram: Datagram { from, sent, .. }, arrival, .. } =
                    *world.network.flight(slot);
                if self.covers(from) {
                    self.flights.insert(record.id, arrival - sent);
                } else {
                    self.last_heard.insert(from, world.now());
                }
            }
            RecordKind::Machine(_)
            | RecordKind::Command(_)
            | RecordKind::Crash
            | RecordKind::DiskFault(..)
            | RecordKind::Pause
            | RecordKind::Partition(..)
                if record.decided =>
            {
                self.moments.insert(record.id, world.now());
            }
            _ => {}
        }
    }

    pub fn add(&mut self, stand_in: StandIn, record: &LogRecord, now: VirtualTime) {
        let (prompt, when) = match stand_in {
            StandIn::Request(prompt) => (prompt, Trigger::InPlaceOf { event: record.id, at: now }),
            StandIn::Setup(prompt) => (prompt, Trigger::At(now - Duration::from_nanos(1))),
        };
        if prompt.peer.is_none_or(|peer| self.covers(peer)) {
            let id = follow(record.id, Branch::Declared, self.survey.stand_ins.len() as u64);
            self.survey.stand_ins.push(Step { id, when, action: Action::Prompt(prompt) });
        }
    }

    /// The decision with a plain time or latency, if it concerns these nodes.
    /// `latest` is the time given to the step before.
    fn timed(&self, decision: &Decision, latest: &mut VirtualTime) -> Option<Decision> {
        let mut decision = decision.clone();
        match &mut decision {
            Decision::Kept { .. }
            | Decision::Stall { .. }
            | Decision::Killed { .. }
            | Decision::Order { .. }
            | Decision::Choice { .. }
            | Decision::Moment { .. }
            | Decision::First(_) => return None,
            Decision::Datagram { from, to, .. } if !self.covers(*from) || !self.covers(*to) => return None,
            Decision::Datagram {
                fate:
                    Fate::Drop
                    | Fate::Damage(_)
                    | Fate::Forge(..)
                    | Fate::Stream(_)
                    | Fate::Arrive(Arrival::After(_))
                    | Fate::Duplicate(Arrival::After(_)),
                ..
            } => {}
            Decision::Datagram { id, fate: fate @ Fate::Arrive(_), .. } => match self.flights.get(id) {
                Some(&latency) => *fate = Fate::Arrive(Arrival::After(latency)),
                None => *fate = Fate::Drop,
            },
            Decision::Datagram { id, fate, .. } => {
                *fate = Fate::Duplicate(Arrival::After(*self.flights.get(&copy_id(*id))?));
            }
            Decision::Step(Step { when: Trigger::InPlaceOf { .. }, .. }) => {}
            Decision::Step(Step { id, when, .. }) => {
                let moment = *self.moments.get(id)?;
                // Steps that followed an event at once must still come after it, and in their order.
                *latest = match when {
                    Trigger::After { delay: Duration::ZERO, .. } => {
                        moment.max(*latest) + Duration::from_nanos(1)
                    }
                    _ => moment,
                };
                *when = Trigger::At(*latest);
            }
        }
        Some(decision)
    }

    pub fn finish(mut self, applied: &Decisions) -> Survey {
        let mut latest = VirtualTime::ZERO;
        self.survey.timed =
            applied.stream().filter_map(|decision| self.timed(&decision, &mut latest)).collect();
        // A request that was prompted needs nothing to stand in for it.
        let prompted: FxHashSet<_> = applied.stream().filter_map(|decision| request_of(&decision)).collect();
        let stand_ins = &mut self.survey.stand_ins;
        stand_ins.retain(|step| match (step.when, &step.action) {
            (Trigger::InPlaceOf { event, .. }, Action::Prompt(prompt)) => {
                !prompted.contains(&(event, prompt.peer))
            }
            _ => true,
        });
        self.survey.contacts = self.last_heard.keys().copied().collect();
        self.survey.contacts.sort_by_key(|node| Reverse(self.last_heard[node]));
        self.survey
    }
}

/// The id that a prompt gives its effects, and its peer.
fn request_of(decision: &Decision) -> Option<(EventId, Option<NodeId>)> {
    let Decision::Step(Step { id, when, action: Action::Prompt(Prompt { peer, .. }) }) = decision else {
        return None;
    };
    Some((if let Trigger::InPlaceOf { event, .. } = when { *event } else { *id }, *peer))
}
