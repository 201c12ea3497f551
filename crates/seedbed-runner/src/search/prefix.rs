//! The beginning of a run, as a partial order of transitions.
//!
//! A transition is named by its input, its choices and the names of the transitions that it depends on. Two orders that
//! differ only in independent transitions therefore have the same name. No node's state is ever looked at.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use seedbed_format::search::{Choice, Footprint, Pending, Transition};
use seedbed_format::{EventId, NodeId};

/// A hash that stands for a history.
pub(super) type Name = u64;

pub(super) fn name_of(parts: impl Hash) -> Name {
    let mut hasher = DefaultHasher::new();
    parts.hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone)]
pub(super) struct Prefix {
    /// One of its orders, with the name of each transition.
    pub transitions: Vec<(Rc<Transition>, Name)>,
    /// Each pending event, with the name of the transition that created it.
    pending: Vec<(Rc<Pending>, Name)>,
    /// The latest transition that touched the whole world.
    world: Name,
    /// The latest that was observed.
    observed: Name,
    /// The sum of the names of those that a monitor could read.
    readable: Name,
    /// The latest at each node.
    nodes: BTreeMap<NodeId, Name>,
    /// The sum of its transitions' names, which is the same for all its orders.
    pub name: Name,
    pub faults: u32,
    /// If only an attempt at other times has shown it, the inputs of that attempt, each with its time in nanoseconds.
    pub seen_at: Rc<[(EventId, i64)]>,
    /// Whether no attempt that follows it could tell any more about its deadlines.
    pub is_settled: Cell<bool>,
    /// Whether its last transition is known to show no timer that could have been due before it.
    pub hides_no_race: Cell<bool>,
}

impl Prefix {
    /// The prefix in which nothing has happened.
    pub fn empty() -> Self {
        let pending = vec![(Rc::new(Pending::START), 0)];
        Self {
            transitions: Vec::new(),
            pending,
            world: 0,
            observed: 0,
            readable: 0,
            nodes: BTreeMap::new(),
            name: 0,
            faults: 0,
            seen_at: Rc::default(),
            is_settled: Cell::new(false),
            hides_no_race: Cell::new(false),
        }
    }

    pub fn pending(&self) -> impl Iterator<Item = &Pending> {
        self.pending.iter().map(|(event, _)| &**event)
    }

    /// About how many bytes it takes for each of its pending events, whose branches share it.
    pub fn bytes_per_branch(&self) -> usize {
        let lists = 2 * (self.transitions.len() + self.pending.len() + self.nodes.len());
        (size_of::<Self>() + lists * size_of::<(Rc<Transition>, Name)>()).div_ceil(self.pending.len().max(1))
    }

    fn find(&self, input: EventId) -> &(Rc<Pending>, Name) {
        self.pending.iter().find(|(event, _)| event.id == input).expect("an input is a pending event")
    }

    /// The pending event with this id.
    pub fn event(&self, input: EventId) -> &Pending {
        &self.find(input).0
    }

    /// A name for all that can affect a transition with this input and footprint, if it comes next.
    pub fn context(&self, input: EventId, footprint: Footprint) -> Name {
        let (event, creator) = self.find(input);
        let own = (input.0, creator, self.world, event.node.and_then(|node| self.nodes.get(&node)));
        let shared = match footprint {
            Footprint::Node => 0,
            Footprint::Readable => self.observed,
            Footprint::Observed => name_of((self.observed, self.readable)),
            Footprint::World => self.name,
        };
        name_of((own, footprint, shared))
    }

    fn name_of_next(&self, transition: &Transition) -> Name {
        name_of((self.context(transition.input, transition.footprint), outcome(transition)))
    }

    /// The name that it would have with this transition added.
    pub fn name_after(&self, transition: &Transition) -> Name {
        self.name.wrapping_add(self.name_of_next(transition))
    }

    /// Adds the transition that comes next, and returns its name.
    pub fn push(&mut self, transition: Rc<Transition>) -> Name {
        let Transition { input, footprint, .. } = *transition;
        let name = self.name_of_next(&transition);
        self.faults += u32::from(self.event(input).is_fault()) + faults_among(&transition.choices);
        if let Some(node) = self.event(input).node {
            self.nodes.insert(node, name);
        }
        match footprint {
            Footprint::Node => {}
            Footprint::Readable => self.readable = self.readable.wrapping_add(name),
            Footprint::Observed => self.observed = name,
            Footprint::World => self.world = name,
        }
        self.name = self.name.wrapping_add(name);
        self.pending.retain(|(event, _)| event.id != input && !transition.cancelled.contains(&event.id));
        self.pending.extend(transition.created.iter().map(|event| (Rc::new(event.clone()), name)));
        if transition.is_last {
            self.pending.clear();
        }
        self.transitions.push((transition, name));
        (self.is_settled, self.hides_no_race) = Default::default();
        name
    }
}

/// A name for what a transition chose and did. It differs between two with one context only if the clock made a difference.
pub(super) fn outcome(transition: &Transition) -> Name {
    let Transition { footprint, choices, created, cancelled, is_last, .. } = transition;
    let taken: Vec<_> = choices.iter().map(|choice| choice.taken).collect();
    let created: Vec<_> = created.iter().map(|event| event.id.0).collect();
    // The order of this list can depend on the order of independent transitions.
    let cancelled = cancelled.iter().fold(0, |sum: u64, id| sum.wrapping_add(id.0));
    name_of((footprint, taken, created, cancelled, is_last))
}

pub(super) fn faults_among(choices: &[Choice]) -> u32 {
    choices.iter().filter(|choice| choice.is_fault && choice.taken > 0).count() as u32
}
