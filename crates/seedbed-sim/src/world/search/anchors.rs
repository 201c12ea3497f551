//! What a time was counted from.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use seedbed_format::search::Pending;
use seedbed_format::{EventId, NodeId, VirtualTime};

/// A runtime that counts in milliseconds can show one deadline as two that differ by this much.
pub(super) const ROUNDING: Duration = Duration::from_millis(2);

/// Events whose times the search sets, or the start of the run.
pub(super) type Roots = BTreeSet<EventId>;

/// Whether what counts from one of these can come at another time in another attempt.
pub(super) fn can_move(roots: &Roots) -> bool {
    roots.iter().any(|&root| root != Pending::START.id)
}

/// The start of a transition, from which the times of pending events count.
#[derive(Clone)]
pub(super) struct Anchor {
    pub input: EventId,
    pub time: VirtualTime,
    /// It keeps a fixed distance from one of these.
    pub roots: Rc<Roots>,
}

impl Anchor {
    pub fn start() -> Self {
        Self { input: Pending::START.id, time: VirtualTime::ZERO, roots: Rc::new([Pending::START.id].into()) }
    }

    /// An event of the queue, at no one node, that is due at `time` and moves only with this anchor.
    pub fn fixed(&self, id: EventId, time: VirtualTime) -> Described {
        let after = time - self.time;
        let event =
            Pending { id, anchor: self.input, earliest: after, latest: Some(after), ..Pending::START };
        Described { event, roots: self.roots.clone() }
    }

    /// Whether the distance between the two is the same in every attempt.
    pub fn moves_with(&self, other: &Self) -> bool {
        self.input == other.input || self.roots.len() == 1 && self.roots == other.roots
    }
}

/// A pending event, and the roots that it will have as an anchor.
#[derive(Clone)]
pub(super) struct Described {
    pub event: Pending,
    pub roots: Rc<Roots>,
}

impl Described {
    /// An event whose time is its own, since it has a range of times or can be held up.
    pub fn root(event: Pending) -> Self {
        Self { roots: Rc::new([event.id].into()), event }
    }

    pub fn at(mut self, node: Option<NodeId>) -> Self {
        self.event.node = node;
        self
    }

    /// The same, if it may instead count from any of these.
    pub fn or_from(mut self, others: &Roots) -> Self {
        let all: Roots = self.roots.union(others).copied().collect();
        if !others.is_empty() && all.len() > 1 {
            self.event.other_anchors = all.iter().copied().collect();
            self.roots = Rc::new(all);
        }
        self
    }
}

/// What the recorder remembers of one boot of a node.
#[derive(Default)]
pub(super) struct Boot {
    /// The transition in which its code last ran. A pause can put off the effects of that turn.
    pub(super) turn: Option<Anchor>,
    /// The roots of its earlier turns, oldest first. A timer from those turns could have stayed hidden until now if it is
    /// due no sooner than the time that comes with them.
    pub(super) earlier_turns: Vec<(VirtualTime, Roots)>,
    /// The turn that first set a timer for each deadline that has not passed.
    pub(super) first_set: BTreeMap<VirtualTime, Anchor>,
    /// The time and transition of its first turn, from which a runtime counts its milliseconds.
    pub(super) first_turn: Option<(VirtualTime, Anchor)>,
    /// Whether any turn can lie elsewhere between two of those in another attempt, and whether any has lain between two.
    pub(super) has_moved: bool,
    pub(super) has_been_off_the_beat: bool,
}

impl Boot {
    /// Makes all that has happened so far part of the run's first transition.
    pub fn count_from_the_start(&mut self) {
        self.turn.iter_mut().chain(self.first_set.values_mut()).for_each(|anchor| *anchor = Anchor::start());
        self.first_turn.iter_mut().for_each(|(_, turn)| *turn = Anchor::start());
        self.has_moved = false;
        self.earlier_turns.iter_mut().for_each(|(_, roots)| *roots = [Pending::START.id].into());
    }
}
