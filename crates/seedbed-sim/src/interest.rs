//! Which events a monitor or a condition needs, and the index that finds the monitors for an event.
//!
//! Thanks to the index, an event costs nothing for the windows and watches that it does not touch.

use rustc_hash::{FxBuildHasher, FxHashMap};
use seedbed_format::{Kind, NodeId};
use std::collections::BTreeSet;
use std::hash::BuildHasher;

use crate::halts::{Awaited, Halts};
use crate::monitor::{Happening, Seen};

/// A class of events that a [`Monitor`](crate::Monitor) or a [`Condition`](crate::Condition) must be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Interest {
    topic: Topic,
    node: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Topic {
    Everything,
    AllButTraffic,
    Events,
    Crashes,
    State,
    /// Holds the hash of the value's name. A collision only shows a monitor more than it needs.
    Value(u64),
    Datagrams(Option<Kind>),
}

impl Interest {
    /// The events that nodes emit.
    pub const EVENTS: Self = Self { topic: Topic::Events, node: None };
    /// The crashes of nodes.
    pub const CRASHES: Self = Self { topic: Topic::Crashes, node: None };
    /// Changes that no event tells of. See [`Monitor::look_again`](crate::Monitor::look_again).
    pub(crate) const STATE: Self = Self { topic: Topic::State, node: None };

    /// The publications of the value with this name.
    pub fn value(name: &str) -> Self {
        Self { topic: Topic::Value(FxBuildHasher.hash_one(name)), node: None }
    }

    /// All that happens to datagrams of this kind, or of every kind.
    pub fn datagrams(kind: Option<Kind>) -> Self {
        Self { topic: Topic::Datagrams(kind), node: None }
    }

    /// Narrows it to one node, unless it is narrowed already. A datagram concerns both of its ends.
    #[must_use]
    pub fn at(self, node: NodeId) -> Self {
        if self.can_be_narrowed() { Self { node: Some(node), ..self } } else { self }
    }

    /// The node that it is narrowed to, if any.
    pub(crate) fn node(self) -> Option<NodeId> {
        self.node
    }

    pub(crate) fn can_be_narrowed(self) -> bool {
        self.node.is_none() && !matches!(self.topic, Topic::Everything | Topic::AllButTraffic | Topic::State)
    }

    /// Every event, with or without sends and deliveries.
    pub(crate) fn everything(with_traffic: bool) -> Self {
        Self { topic: if with_traffic { Topic::Everything } else { Topic::AllButTraffic }, node: None }
    }

    pub(crate) fn includes_traffic(self) -> bool {
        matches!(self.topic, Topic::Everything | Topic::Datagrams(_))
    }
}

impl Awaited {
    /// What a wait with these interests needs, since it can end at no other entry of the log.
    pub fn new(mut interests: Vec<Interest>) -> Self {
        let mut awaited = Self::default();
        // An interest in datagrams may name their other end.
        let node_of = |interest: &Interest| interest.node.filter(|_| !interest.includes_traffic());
        interests.sort_by_key(node_of);
        for interest in interests {
            let halts = match node_of(&interest) {
                Some(node) => awaited.of_one.entry(node).or_insert(awaited.of_all),
                None => &mut awaited.of_all,
            };
            halts.at_sends |= interest.includes_traffic();
            match interest.topic {
                Topic::Everything | Topic::AllButTraffic => {
                    *halts =
                        Halts { at_input: true, at_events: true, at_values: true, at_stalls: true, ..*halts }
                }
                Topic::Events => halts.at_events = true,
                Topic::Value(_) => halts.at_values = true,
                Topic::Crashes | Topic::State | Topic::Datagrams(_) => {}
            }
        }
        awaited
    }
}

/// The numbers of the monitors that have each interest.
#[derive(Default)]
pub(crate) struct Subscribers {
    /// It is sorted, and is read for every event.
    to_everything: Vec<usize>,
    to_some: FxHashMap<Interest, BTreeSet<usize>>,
    /// How many of the keys of `to_some` are about datagrams.
    datagram_interests: usize,
}

impl Subscribers {
    pub fn add(&mut self, monitor: usize, interest: Interest) {
        if interest.topic == Topic::Everything {
            if let Err(place) = self.to_everything.binary_search(&monitor) {
                self.to_everything.insert(place, monitor);
            }
        } else {
            let monitors = self.to_some.entry(interest).or_default();
            self.datagram_interests += usize::from(monitors.is_empty() && interest.includes_traffic());
            monitors.insert(monitor);
        }
    }

    pub fn remove(&mut self, monitor: usize, interest: Interest) {
        if interest.topic == Topic::Everything {
            self.to_everything.retain(|&other| other != monitor);
        } else if let Some(monitors) = self.to_some.get_mut(&interest)
            && monitors.remove(&monitor)
            && monitors.is_empty()
        {
            self.to_some.remove(&interest);
            self.datagram_interests -= usize::from(interest.includes_traffic());
        }
    }

    /// Replaces a monitor's interests, here and in its own list of them.
    pub fn replace(&mut self, monitor: usize, interests: &mut Vec<Interest>, new: Vec<Interest>) {
        std::mem::replace(interests, new).into_iter().for_each(|interest| self.remove(monitor, interest));
        interests.iter().for_each(|&interest| self.add(monitor, interest));
    }

    /// The monitors that have [`Interest::STATE`], if any has.
    #[inline]
    pub fn to_state(&self) -> Option<&BTreeSet<usize>> {
        self.to_some.get(&Interest::STATE)
    }

    /// Whether any monitor needs sends and deliveries.
    pub fn need_traffic(&self) -> bool {
        !self.to_everything.is_empty() || self.datagram_interests > 0
    }

    /// Fills `found` with the monitors that must be shown the event, in the order of their numbers.
    pub fn find<E>(&self, seen: &Seen<'_, E>, found: &mut Vec<usize>) {
        found.clear();
        found.extend(&self.to_everything);
        if self.to_some.is_empty() {
            return;
        }
        let mut look_up = |topic, nodes: &[NodeId]| {
            for node in nodes.iter().copied().map(Some).chain([None]) {
                found.extend(self.to_some.get(&Interest { topic, node }).into_iter().flatten());
            }
        };
        if !matches!(seen.what, Happening::Sent(..) | Happening::Delivered(..)) {
            look_up(Topic::AllButTraffic, &[]);
        }
        match seen.what {
            Happening::Event(_) => look_up(Topic::Events, &[seen.node]),
            Happening::Crashed | Happening::Returned => look_up(Topic::Crashes, &[seen.node]),
            Happening::Published(name, _) => look_up(Interest::value(name).topic, &[seen.node]),
            _ => {}
        }
        if let Some(datagram) = seen.what.datagram().filter(|_| self.datagram_interests > 0) {
            let receiver = datagram.to.or(seen.receiver);
            let whole = datagram.label.kind;
            let parts = whole.parts().filter(|&part| part != whole);
            for kind in [None, Some(whole)].into_iter().chain(parts.map(Some)) {
                look_up(Topic::Datagrams(kind), &[datagram.from, receiver.unwrap_or(datagram.from)]);
            }
        }
        found.sort_unstable();
        found.dedup();
    }
}
