//! Describes the conversation among a few nodes, for the shrinker.

use crate::StandIn;
use crate::dice::{Branch, follow};
use crate::fact::{Deed, Fact};
use crate::world::World;
use seedbed_format::schedule::{Action, Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{NodeId, Survey, VirtualTime};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Surveyor {
    nodes: Vec<NodeId>,
    survey: Survey,
    last_heard: BTreeMap<NodeId, VirtualTime>,
}

impl Surveyor {
    pub fn new(mut nodes: Vec<NodeId>) -> Self {
        nodes.sort_unstable();
        Self { nodes, survey: Survey::default(), last_heard: BTreeMap::new() }
    }

    pub fn covers(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// Takes in a fact that happened at one of the nodes.
    pub fn observe(&mut self, fact: &Fact, world: &World) {
        match fact.deed {
            Deed::Send(slot) => {
                let flight = world.network.flight(slot);
                if let (Some(to), Some(arrival)) = (flight.datagram.to, flight.base_arrival)
                    && self.covers(to)
                {
                    let fate = Fate::Arrive(Arrival::After(arrival - world.now));
                    self.survey.latencies.push(Decision::Datagram { id: fact.id, from: fact.node, to, fate });
                }
            }
            Deed::Deliver(slot) => {
                let from = world.network.flight(slot).datagram.from;
                if !self.covers(from) {
                    self.last_heard.insert(from, world.now);
                }
            }
            _ => {}
        }
    }

    pub fn add(&mut self, stand_in: StandIn, fact: &Fact, now: VirtualTime) {
        let (prompt, when) = match stand_in {
            StandIn::Request(prompt) => (prompt, Trigger::InPlaceOf { event: fact.id, at: now }),
            StandIn::Setup(prompt) => (prompt, Trigger::At(now - Duration::from_nanos(1))),
        };
        if prompt.peer.is_none_or(|peer| self.covers(peer)) {
            let id = follow(fact.id, Branch::Declared, self.survey.stand_ins.len() as u64);
            self.survey.stand_ins.push(Step { id, when, action: Action::Prompt(prompt) });
        }
    }

    pub fn finish(mut self) -> Survey {
        self.survey.contacts = self.last_heard.keys().copied().collect();
        self.survey.contacts.sort_by_key(|node| Reverse(self.last_heard[node]));
        self.survey
    }
}
