//! Counting how often something happens.

use seedbed_format::NodeId;
use std::collections::BTreeMap;

use super::combined::PerNode;
use super::events::Events;
use super::flaw::Flaw;
use super::interface::Condition;
use super::packets::Traffic;
use crate::interest::Interest;
use crate::monitor::Seen;
use crate::view::View;

/// A condition that holds only at an event, so that its occurrences can be counted or each be answered.
///
/// A published value is not one, because it goes on holding.
pub trait Momentary {}

impl<E> Momentary for Events<E> {}

impl Momentary for Traffic {}

impl<E> Events<E> {
    /// Holds at the event that makes this many. Within [`each`](crate::Group::each), every node has its own count.
    pub fn times(self, count: u64) -> Times<Self> {
        Times::new(self, count)
    }
}

impl Traffic {
    /// Holds at the datagram that makes this many. Within [`each`](crate::Group::each), every node has its own count.
    pub fn times(self, count: u64) -> Times<Self> {
        Times::new(self, count)
    }
}

/// Holds once something has happened a number of times, and gives the last of them. See [`Events::times`].
pub struct Times<C> {
    condition: C,
    wanted: u64,
    is_per_node: bool,
    /// How often it has happened at each node, or under `None` at all of them together.
    counts: BTreeMap<Option<NodeId>, u64>,
}

impl<C: Momentary> Times<C> {
    fn new(condition: C, wanted: u64) -> Self {
        Self { condition, wanted, is_per_node: false, counts: BTreeMap::new() }
    }
}

impl<C: PerNode> PerNode for Times<C> {
    fn narrow_to(&mut self, nodes: &[NodeId]) {
        self.is_per_node = true;
        self.condition.narrow_to(nodes);
    }

    fn can_hold_at(&self, node: NodeId, is_up: bool) -> bool {
        self.condition.can_hold_at(node, is_up)
    }
}

impl<E, C: Condition<E>> Condition<E> for Times<C> {
    type Output = C::Output;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<C::Output> {
        let output = self.condition.check(seen, view)?;
        let count = self.counts.entry(self.is_per_node.then_some(seen?.node)).or_default();
        *count += 1;
        (*count >= self.wanted).then_some(output)
    }

    fn describe(&self) -> String {
        format!("{} {} times", self.condition.describe(), self.wanted)
    }

    fn in_full(&self) -> String {
        let place = if self.is_per_node { " on one node" } else { "" };
        format!("{} {} times{place}", self.condition.in_full(), self.wanted)
    }

    fn outline(&self) -> String {
        format!("{} enough times", self.condition.outline())
    }

    fn needs_traffic(&self) -> bool {
        self.condition.needs_traffic()
    }

    fn interests(&self) -> Vec<Interest> {
        self.condition.interests()
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        self.condition.note_miss(seen);
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        match self.counts.get(&None) {
            Some(count) => format!("only {count} of {} happened", self.wanted),
            None => self.condition.nearest_miss(view),
        }
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        if self.wanted == 0 {
            Some(Flaw::Empty("its count is zero".into()))
        } else {
            self.condition.flaw(view)
        }
    }
}
