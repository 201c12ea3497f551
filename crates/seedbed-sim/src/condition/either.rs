//! The condition that one of two others holds.

use seedbed_format::{NodeId, VirtualTime};
use std::ops::Range;

use super::flaw::Flaw;
use super::interface::Condition;
use crate::interest::Interest;
use crate::monitor::Seen;
use crate::view::View;

/// Which of the two conditions of an [`or`](Condition::or) held, with what it gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Either<A, B> {
    /// The one on which `or` was called. It wins if both hold at once.
    First(A),
    /// The one that was passed to `or`.
    Second(B),
}

pub(super) struct Or<A, B> {
    first: A,
    second: B,
    has_first_held: bool,
    has_second_held: bool,
}

impl<A, B> Or<A, B> {
    pub fn new(first: A, second: B) -> Self {
        Self { first, second, has_first_held: false, has_second_held: false }
    }
}

impl<E, A: Condition<E>, B: Condition<E>> Condition<E> for Or<A, B> {
    type Output = Either<A::Output, B::Output>;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<Self::Output> {
        let (first, second) = (self.first.check(seen, view), self.second.check(seen, view));
        (self.has_first_held, self.has_second_held) = (first.is_some(), second.is_some());
        first.map(Either::First).or(second.map(Either::Second))
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let first = self.has_first_held.then(|| self.first.held_since(view, positions.clone()));
        let second = self.has_second_held.then(|| self.second.held_since(view, positions.clone()));
        let since = first.into_iter().chain(second).min().unwrap_or(view.position());
        // One half may have taken over from the other.
        if since < positions.start || !view.passes_at(since, |view| self.stands(view)) {
            return since;
        }
        view.unbroken_since(positions.start..since, |view| self.stands(view))
    }

    fn earliest_time(&self, previous_wait: VirtualTime) -> VirtualTime {
        let first = self.has_first_held.then(|| self.first.earliest_time(previous_wait));
        let second = self.has_second_held.then(|| self.second.earliest_time(previous_wait));
        first.into_iter().chain(second).min().unwrap_or(previous_wait)
    }

    fn begin_witnessing(&mut self, view: View<'_>) {
        self.first.begin_witnessing(view);
        self.second.begin_witnessing(view);
    }

    fn stands(&self, view: View<'_>) -> bool {
        self.first.stands(view) || self.second.stands(view)
    }

    fn describe(&self) -> String {
        format!("{} or {}", self.first.describe(), self.second.describe())
    }

    fn in_full(&self) -> String {
        format!("{} or {}", self.first.in_full(), self.second.in_full())
    }

    fn outline(&self) -> String {
        format!("{} or {}", self.first.outline(), self.second.outline())
    }

    fn needs_traffic(&self) -> bool {
        self.first.needs_traffic() || self.second.needs_traffic()
    }

    fn interests(&self) -> Vec<Interest> {
        [self.first.interests(), self.second.interests()].concat()
    }

    fn deadline(&self) -> Option<VirtualTime> {
        self.first.deadline().into_iter().chain(self.second.deadline()).min()
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        self.first.note_miss(seen);
        self.second.note_miss(seen);
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let (first, second) = (self.first.nearest_miss(view), self.second.nearest_miss(view));
        format!("for the first, {first}; for the second, {second}")
    }

    fn culprits(&self) -> Vec<NodeId> {
        if self.has_first_held { self.first.culprits() } else { self.second.culprits() }
    }

    fn held_alternatives(&self) -> Vec<(u64, Vec<NodeId>)> {
        let first = self.has_first_held.then(|| self.first.held_alternatives()).into_iter().flatten();
        let second = self.has_second_held.then(|| self.second.held_alternatives()).into_iter().flatten();
        let on_side = |side: u64| move |(number, nodes): (u64, _)| (number << 1 | side, nodes);
        first.map(on_side(0)).chain(second.map(on_side(1))).collect()
    }

    fn sort_held(&self, alternative: u64, names: &[&str]) -> Vec<String> {
        let inner = alternative >> 1;
        let (outline, sort) = match alternative & 1 {
            0 => (self.first.outline(), self.first.sort_held(inner, names)),
            _ => (self.second.outline(), self.second.sort_held(inner, names)),
        };
        (inner == 1).then_some(outline).into_iter().chain(sort).collect()
    }

    /// A mistake in either half counts, since the other half would hide it.
    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.first.flaw(view).into_iter().chain(self.second.flaw(view)).min()
    }

    fn vacuity(&self) -> Option<String> {
        self.first.vacuity().or_else(|| self.second.vacuity())
    }
}
