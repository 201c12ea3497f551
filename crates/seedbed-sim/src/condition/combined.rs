//! Conditions made of others.

use seedbed_format::{NodeId, VirtualTime};
use std::collections::BTreeSet;
use std::ops::Range;

use super::flaw::Flaw;
use super::interface::Condition;
use crate::interest::Interest;
use crate::monitor::Seen;
use crate::view::View;

pub(super) struct Both<E, A: Condition<E>, B: Condition<E>> {
    first: (A, Option<A::Output>),
    second: (B, Option<B::Output>),
    /// For each, the position that it was shown when it last held, and where the log then ended.
    held_at: [(usize, usize); 2],
    /// For each, the alternatives that held then.
    alternatives: [Vec<u64>; 2],
    /// Every pair of those that has ever held. A pair's number is its place here, from 1.
    pairs: Vec<(u64, u64)>,
}

impl<E, A: Condition<E>, B: Condition<E>> Both<E, A, B> {
    pub fn new(first: A, second: B) -> Self {
        Self {
            first: (first, None),
            second: (second, None),
            held_at: [(0, 0); 2],
            alternatives: Default::default(),
            pairs: vec![(1, 1)],
        }
    }

    fn have_held(&self, (first, second): (u64, u64)) -> bool {
        self.alternatives[0].contains(&first) && self.alternatives[1].contains(&second)
    }
}

impl<E: 'static, A: Condition<E>, B: Condition<E>> Condition<E> for Both<E, A, B> {
    type Output = (A::Output, B::Output);

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<Self::Output> {
        let Self { first, second, held_at, alternatives, pairs } = self;
        let mut note = |half: usize, held: Vec<(u64, Vec<NodeId>)>| {
            held_at[half] = (view.position(), view.0.log().end());
            alternatives[half] = held.into_iter().map(|(number, _)| number).collect();
        };
        first.1 = first
            .1
            .take()
            .or_else(|| first.0.check(seen, view).inspect(|_| note(0, first.0.held_alternatives())));
        second.1 = second
            .1
            .take()
            .or_else(|| second.0.check(seen, view).inspect(|_| note(1, second.0.held_alternatives())));
        first.1.as_ref().and(second.1.as_ref())?;
        for pair in
            alternatives[0].iter().flat_map(|&one| alternatives[1].iter().map(move |&other| (one, other)))
        {
            if !pairs.contains(&pair) {
                pairs.push(pair);
            }
        }
        first.1.take().zip(second.1.take())
    }

    fn held_alternatives(&self) -> Vec<(u64, Vec<NodeId>)> {
        (1..)
            .zip(&self.pairs)
            .filter(|(_, pair)| self.have_held(**pair))
            .map(|(number, _)| (number, Vec::new()))
            .collect()
    }

    /// Which half the present event met is chance, so its names are left out.
    fn sort_held(&self, alternative: u64, _: &[&str]) -> Vec<String> {
        let (first, second) = self.pairs[alternative as usize - 1];
        [self.first.0.sort_held(first, &[]), self.second.0.sort_held(second, &[])].concat()
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let [first, second] = self.held_at;
        let _rewind = view.rewind(first.0);
        let since = self.first.0.held_since(view, positions.start..first.1);
        let _rewind = view.rewind(second.0);
        since.max(self.second.0.held_since(view, positions.start..second.1))
    }

    fn earliest_time(&self, previous_wait: VirtualTime) -> VirtualTime {
        self.first.0.earliest_time(previous_wait).max(self.second.0.earliest_time(previous_wait))
    }

    fn begin_witnessing(&mut self, view: View<'_>) {
        self.first.0.begin_witnessing(view);
        self.second.0.begin_witnessing(view);
    }

    fn describe(&self) -> String {
        format!("{} and {}", self.first.0.describe(), self.second.0.describe())
    }

    fn in_full(&self) -> String {
        format!("{} and {}", self.first.0.in_full(), self.second.0.in_full())
    }

    fn outline(&self) -> String {
        format!("{} and {}", self.first.0.outline(), self.second.0.outline())
    }

    fn needs_traffic(&self) -> bool {
        self.first.0.needs_traffic() || self.second.0.needs_traffic()
    }

    fn interests(&self) -> Vec<Interest> {
        [self.first.0.interests(), self.second.0.interests()].concat()
    }

    fn deadline(&self) -> Option<VirtualTime> {
        let first = self.first.0.deadline().filter(|_| self.first.1.is_none());
        first.into_iter().chain(self.second.0.deadline().filter(|_| self.second.1.is_none())).min()
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        self.first.0.note_miss(seen);
        self.second.0.note_miss(seen);
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        match self.first.1 {
            None => format!("missing {}: {}", self.first.0.describe(), self.first.0.nearest_miss(view)),
            Some(_) => format!("missing {}: {}", self.second.0.describe(), self.second.0.nearest_miss(view)),
        }
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        // A half that has held is sound, unless its `lasting` rule fired only as the window ended.
        let counts = |flaw: &Flaw, has_held: bool| !has_held || matches!(flaw, Flaw::TooEarly(_));
        let first = self.first.0.flaw(view).filter(|flaw| counts(flaw, self.first.1.is_some()));
        let second = self.second.0.flaw(view).filter(|flaw| counts(flaw, self.second.1.is_some()));
        first.into_iter().chain(second).min()
    }

    fn vacuity(&self) -> Option<String> {
        self.first.0.vacuity().or_else(|| self.second.0.vacuity())
    }
}

/// A condition that holds at particular nodes, so that a group can ask for it at [each](crate::Group::each).
///
/// Those are its [culprits](Condition::culprits), or else the node of the event. A watch or a pair of
/// conditions is not one: it stays met whichever node's event comes next.
pub trait PerNode {
    /// Called before the first check, to say that only these nodes matter.
    fn narrow_to(&mut self, _nodes: &[NodeId]) {}

    /// Called when the group has counted this node. The condition need not report the node again.
    fn note_counted(&mut self, _node: NodeId) {}

    /// False if the condition does not look at the node, or has found nothing there to look at.
    fn can_hold_at(&self, _node: NodeId, _is_up: bool) -> bool {
        true
    }
}

/// Holds once a condition has held at every node of a [`Group`](crate::Group).
pub struct Each<C> {
    size: usize,
    missing: BTreeSet<NodeId>,
    condition: C,
}

impl<C: PerNode> Each<C> {
    pub(crate) fn new(nodes: &[NodeId], mut condition: C) -> Self {
        condition.narrow_to(nodes);
        Self { size: nodes.len(), missing: nodes.iter().copied().collect(), condition }
    }
}

impl<E, C: Condition<E> + PerNode> Condition<E> for Each<C> {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        if self.condition.check(seen, view).is_some() {
            let culprits = self.condition.culprits();
            let of_event = seen.filter(|_| culprits.is_empty()).map(|seen| seen.node);
            for node in culprits.into_iter().chain(of_event) {
                self.missing.remove(&node);
                self.condition.note_counted(node);
            }
        }
        self.missing.is_empty().then_some(())
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        self.condition.held_since(view, positions)
    }

    fn describe(&self) -> String {
        format!("{} at each node", self.condition.describe())
    }

    fn in_full(&self) -> String {
        format!("{} at each of {:?}", self.condition.in_full(), self.missing)
    }

    fn outline(&self) -> String {
        format!("{} at each node", self.condition.outline())
    }

    fn deadline(&self) -> Option<VirtualTime> {
        self.condition.deadline()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        if self.size == 0 {
            return Some(Flaw::Empty("its group has no node".into()));
        }
        let idle_node = |&node: &NodeId| {
            let reason = if !view.has_booted(node) {
                "never booted"
            } else if !self.condition.can_hold_at(node, view.should_be_up(node)) {
                "is outside the condition's scope, or never had its value"
            } else {
                return None;
            };
            Some(Flaw::Idle(format!("{}, which is in the group, {reason}", view.name(node))))
        };
        self.condition.flaw(view).into_iter().chain(self.missing.iter().find_map(idle_node)).min()
    }

    fn vacuity(&self) -> Option<String> {
        self.condition.vacuity()
    }

    fn needs_traffic(&self) -> bool {
        self.condition.needs_traffic()
    }

    fn interests(&self) -> Vec<Interest> {
        let (wide, narrow): (Vec<_>, Vec<_>) =
            self.condition.interests().into_iter().partition(|interest| interest.can_be_narrowed());
        let narrowed = wide.iter().flat_map(|interest| self.missing.iter().map(|&node| interest.at(node)));
        narrowed.chain(narrow).collect()
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let names: Vec<_> = self.missing.iter().take(8).map(|&node| view.name(node)).collect();
        format!("{} nodes are missing, among them {}", self.missing.len(), names.join(", "))
    }
}

/// A condition without its output, as windows keep it.
pub(crate) struct Unit<C>(pub C);

impl<E, C: Condition<E>> Condition<E> for Unit<C> {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        self.0.check(seen, view).map(drop)
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        self.0.held_since(view, positions)
    }

    fn earliest_time(&self, previous_wait: VirtualTime) -> VirtualTime {
        self.0.earliest_time(previous_wait)
    }

    fn begin_witnessing(&mut self, view: View<'_>) {
        self.0.begin_witnessing(view);
    }

    fn stands(&self, view: View<'_>) -> bool {
        self.0.stands(view)
    }

    fn describe(&self) -> String {
        self.0.describe()
    }

    fn deadline(&self) -> Option<VirtualTime> {
        self.0.deadline()
    }

    fn culprits(&self) -> Vec<NodeId> {
        self.0.culprits()
    }

    fn held_alternatives(&self) -> Vec<(u64, Vec<NodeId>)> {
        self.0.held_alternatives()
    }

    fn sort_held(&self, alternative: u64, names: &[&str]) -> Vec<String> {
        self.0.sort_held(alternative, names)
    }

    fn interests(&self) -> Vec<Interest> {
        self.0.interests()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.0.flaw(view)
    }

    fn vacuity(&self) -> Option<String> {
        self.0.vacuity()
    }
}
