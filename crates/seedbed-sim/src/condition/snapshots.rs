//! Conditions on several nodes at one instant.

use super::flaw::Flaw;
use super::interface::Condition;
use super::scope::Scope;
use crate::clock_readers::StateTest;
use crate::interest::Interest;
use crate::monitor::{Happening, Seen};
use crate::view::View;
use seedbed_format::NodeId;
use seedbed_node::Message;
use std::marker::PhantomData;
use std::ops::Range;
use std::panic::Location;
use std::rc::Rc;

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
/// and healing. While it reads [the clock](View::now), it is also tested at every millisecond in between.
pub fn state(name: &str, test: impl Fn(View<'_>) -> bool + 'static) -> Snapshot {
    Snapshot { name: name.into(), test: Rc::new(test) }
}

/// A condition on the state of the whole run; see [`state`].
pub struct Snapshot {
    name: String,
    test: StateTest,
}

impl<E> Condition<E> for Snapshot {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        (changes_state(seen) && view.0.clock_readers.passes(&self.test, view)).then_some(())
    }

    fn stands(&self, view: View<'_>) -> bool {
        (self.test)(view)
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
