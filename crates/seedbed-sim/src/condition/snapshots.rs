//! Conditions on several nodes at one instant.

use super::flaw::Flaw;
use super::interface::Condition;
use super::scope::Scope;
use crate::interest::Interest;
use crate::monitor::{Happening, Seen};
use crate::view::View;
use seedbed_format::{NodeId, VirtualTime};
use seedbed_node::Message;
use std::marker::PhantomData;
use std::ops::Range;
use std::panic::Location;

/// How many nodes a missed agreement names.
const LISTED_MAX: usize = 8;

/// Whether a condition on the present state must look again in the middle of a turn. It always does without an event.
fn changes_state<E>(seen: Option<&Seen<'_, E>>) -> bool {
    use Happening::*;
    seen.is_none_or(|seen| {
        matches!(
            seen.what,
            Published(..) | Booted(_) | Crashed | Returned | Paused | Resumed | Partition { .. }
        )
    })
}

/// A condition: the state of the whole run passes `test`.
///
/// It is tested on entry, after every turn and action, and at each publication, boot, crash, pause, resumption, partition
/// and healing. It depends on the time only through [`View::has_reached`], and is tested at each time that it asks about.
///
/// # Panics
/// When `test` reads [`View::now`] or any other clock, since nothing would tell at which times to test it.
#[track_caller]
pub fn state(name: &str, test: impl Fn(View<'_>) -> bool + 'static) -> Snapshot {
    Snapshot {
        location: Location::caller(),
        name: name.into(),
        test: Box::new(test),
        next_time: None,
        passed_at: VirtualTime::ZERO,
        turned_at: VirtualTime::ZERO,
    }
}

/// A condition on the state of the whole run; see [`state`].
pub struct Snapshot {
    location: &'static Location<'static>,
    name: String,
    test: Box<dyn Fn(View<'_>) -> bool>,
    /// The first time after its latest check at which time alone can change its answer.
    next_time: Option<VirtualTime>,
    /// When a check last found it to hold.
    passed_at: VirtualTime,
    /// When time alone last made it hold, as far as [`held_since`](Condition::held_since) has looked.
    turned_at: VirtualTime,
}

impl Snapshot {
    /// Whether it holds, and the first time at which that can change while nothing happens.
    fn evaluate(&self, view: View<'_>) -> (bool, Option<VirtualTime>) {
        let questions = &view.0.questions;
        let asked_before = questions.next_time.take();
        let passes = view.ask_timeless(self.location, ("state", &self.name), || (self.test)(view));
        let next_time = questions.next_time.get();
        // An old watch asks for the earliest among all the states of its condition.
        questions.next_time.set(asked_before.into_iter().chain(next_time).min());
        (passes, next_time)
    }

    /// When time alone last made it hold, while the log stood at this position.
    fn last_turn(&self, view: View<'_>, position: usize) -> Option<VirtualTime> {
        let (log, rewind) = (view.0.log(), view.rewind(position));
        let time_of = |entry: usize| {
            (log.start()..log.end()).contains(&entry).then(|| log.between(entry..entry + 1)[0].time)
        };
        let mut time = position.checked_sub(1).and_then(time_of).unwrap_or_default();
        let (end, mut turn) = (time_of(position).unwrap_or(VirtualTime::NEVER).min(self.passed_at), None);
        while time < end {
            rewind.show_past(time);
            let (passes, next) = self.evaluate(view);
            let Some(next) = next.filter(|&next| next <= end) else { break };
            (time, turn) = (next, if passes { turn } else { Some(next) });
        }
        turn
    }
}

impl<E> Condition<E> for Snapshot {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        if !changes_state(seen) {
            return None;
        }
        let passes;
        (passes, self.next_time) = self.evaluate(view);
        passes.then(|| self.passed_at = view.now())
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let stands = |view: View<'_>| self.evaluate(view).0;
        let since = match positions.is_empty() || !view.passes_at(positions.end, stands) {
            true => view.position(),
            false => view.unbroken_since(positions.clone(), stands),
        };
        let turn = (since..=positions.end).rev().find_map(|position| self.last_turn(view, position));
        self.turned_at = turn.unwrap_or_default();
        since
    }

    fn earliest_time(&self, previous_wait: VirtualTime) -> VirtualTime {
        previous_wait.max(self.turned_at)
    }

    fn stands(&self, view: View<'_>) -> bool {
        self.evaluate(view).0
    }

    fn deadline(&self) -> Option<VirtualTime> {
        self.next_time
    }

    fn describe(&self) -> String {
        self.name.clone()
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    fn interests(&self) -> Vec<Interest> {
        vec![Interest::everything(false), Interest::STATE]
    }

    fn nearest_miss(&self, _: View<'_>) -> String {
        "its test never passed".into()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        Scope::default().flaw(view)
    }
}

/// A condition: at one instant, every node that is up has the same published value called `name`. It gives that value.
///
/// It does not hold while no node is up, while one that is up has no such value, or while one has yet to boot for the
/// first time.
#[track_caller]
pub fn agreed<T: Message + PartialEq>(name: &str) -> Agreed<T> {
    Agreed {
        location: Location::caller(),
        name: name.into(),
        scope: Scope::default(),
        had_value: false,
        value_type: PhantomData,
    }
}

/// A condition that nodes agree; see [`agreed`].
pub struct Agreed<T> {
    location: &'static Location<'static>,
    name: String,
    scope: Scope,
    had_value: bool,
    value_type: PhantomData<T>,
}

impl<T: Message + PartialEq> Agreed<T> {
    /// Only these nodes, and any that were named before, must agree.
    #[must_use]
    pub fn among(mut self, nodes: &[NodeId]) -> Self {
        self.scope.add(nodes);
        self
    }

    fn common_value(&self, view: View<'_>) -> Option<T> {
        only_value(self.values(view))
    }

    /// Whether the nodes agree, apart from newcomers that have joined unnamed and have no value yet.
    fn stands_despite_newcomers(&self, view: View<'_>) -> bool {
        let is_joining = |(node, value): &(NodeId, Option<T>)| {
            value.is_none() && self.scope.listed().is_none() && view.is_newcomer(*node)
        };
        only_value(self.values(view).filter(|each| !is_joining(each))).is_some()
    }

    /// The nodes that must agree now, each with its value.
    fn values<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = (NodeId, Option<T>)> + 'a {
        let counted =
            self.scope.nodes(view).filter(move |&node| view.should_be_up(node) || !view.has_booted(node));
        let undeclared =
            self.scope.listed().into_iter().flat_map(move |all| all.range(NodeId(view.declared() as u32)..));
        counted
            .chain(undeclared.copied())
            .map(move |node| (node, view.published_for(self.location, node, &self.name)))
    }
}

fn only_value<T: PartialEq>(mut values: impl Iterator<Item = (NodeId, Option<T>)>) -> Option<T> {
    let first = values.next()?.1?;
    values.all(|(_, value)| value.as_ref() == Some(&first)).then_some(first)
}

impl<E, T: Message + PartialEq> Condition<E> for Agreed<T> {
    type Output = T;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<T> {
        if !changes_state(seen) {
            return None;
        }
        self.had_value = self.had_value || self.values(view).any(|(_, value)| value.is_some());
        self.common_value(view)
    }

    /// A node that joins and then agrees is no break, or a window would miss all that came before it.
    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let agrees_at =
            |&position: &usize| view.passes_at(position, |view| self.common_value(view).is_some());
        if positions.is_empty() || !agrees_at(&positions.end) {
            return view.position();
        }
        let since = view.unbroken_since(positions.clone(), |view| self.stands_despite_newcomers(view));
        (since..positions.end).find(agrees_at).unwrap_or(positions.end)
    }

    fn stands(&self, view: View<'_>) -> bool {
        self.common_value(view).is_some()
    }

    fn describe(&self) -> String {
        format!("agreement on `{}`", self.name)
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    fn interests(&self) -> Vec<Interest> {
        [Interest::value(&self.name), Interest::CRASHES]
            .map(|interest| self.scope.interests(interest))
            .concat()
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let mut camps: Vec<(Option<T>, Vec<&str>)> = Vec::new();
        for (node, value) in self.values(view) {
            match camps.iter_mut().find(|(other, _)| *other == value) {
                Some((_, names)) => names.push(view.name(node)),
                None => camps.push((value, vec![view.name(node)])),
            }
        }
        let describe = |(value, names): &(Option<T>, Vec<&str>)| {
            let value = value.as_ref().map_or("no value".into(), |value| format!("{value:?}"));
            match names.len() {
                1 => format!("{} has {value}", names[0]),
                count => format!("{} and {} more have {value}", names[0], count - 1),
            }
        };
        let listed: Vec<_> = camps.iter().take(LISTED_MAX).map(describe).collect();
        if listed.is_empty() { "no node is up".into() } else { listed.join("; ") }
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.scope.flaw(view)
    }

    fn vacuity(&self) -> Option<String> {
        (!self.had_value).then(|| format!("no node in scope had a value called `{}`", self.name))
    }
}
