//! Conditions on the values that nodes publish.

use super::combined::PerNode;
use super::flaw::Flaw;
use super::interface::Condition;
use super::scope::Scope;
use crate::interest::Interest;
use crate::monitor::{Happening, Seen};
use crate::view::View;
use seedbed_format::{NodeId, VirtualTime};
use seedbed_node::Message;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::Location;
use std::time::Duration;

/// A condition: some node's published value called `name` passes `test`. It gives that node.
///
/// It sees the values on entry and then every publication, even one replaced at the same instant.
/// A crash withdraws a node's values. Of what a node published just before a wait or window began,
/// only the effects of its latest turn count.
///
/// # Panics
/// When `test` reads a clock, since nothing would tell at which times to test it.
#[track_caller]
pub fn published<T: Message>(name: &str, test: impl Fn(&T) -> bool + 'static) -> State<T> {
    State {
        location: Location::caller(),
        name: name.into(),
        test: Box::new(test),
        wanted: true,
        scope: Scope::default(),
        lasting: Duration::ZERO,
        entered: None,
        checked: VirtualTime::ZERO,
        standings: BTreeMap::new(),
        candidates: BTreeSet::new(),
        published_at: BTreeMap::new(),
        latest: None,
    }
}

/// A condition on published values; see [`published`].
pub struct State<T> {
    location: &'static Location<'static>,
    name: String,
    test: Box<dyn Fn(&T) -> bool>,
    /// The result of the test at which the condition holds.
    wanted: bool,
    scope: Scope,
    lasting: Duration,
    /// When it was first checked.
    entered: Option<VirtualTime>,
    /// When it was last checked.
    checked: VirtualTime,
    /// Every node in scope that has had the value since entry.
    standings: BTreeMap<NodeId, Standing>,
    /// The nodes that are [`Standing::Due`], in the order of their times.
    candidates: BTreeSet<(VirtualTime, NodeId)>,
    /// For each node, the position of the log after the publication that last made it a candidate.
    published_at: BTreeMap<NodeId, usize>,
    latest: Option<(NodeId, T)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// The node's value does not give the wanted result, or a crash has withdrawn it.
    Unmet,
    /// It gives the wanted result, and will have lasted long enough at this time.
    Due(VirtualTime),
    /// A group has counted the node, so its value no longer matters.
    Counted,
}

impl<T: Message> State<T> {
    /// Only this node's value, and those of any nodes that were named before.
    #[must_use]
    pub fn on(self, node: NodeId) -> Self {
        self.on_any(&[node])
    }

    /// Only these nodes' values, and those of any nodes that were named before.
    #[must_use]
    pub fn on_any(mut self, nodes: &[NodeId]) -> Self {
        self.scope.add(nodes);
        self
    }

    /// Holds only once it has been so at one node for `duration` without a break, counted from
    /// entry at the earliest. It fires at that moment, whether or not anything happens then.
    #[must_use]
    pub fn lasting(self, duration: Duration) -> Self {
        Self { lasting: duration, ..self }
    }

    pub(crate) fn negated(self) -> Self {
        Self { wanted: !self.wanted, ..self }
    }

    fn test_word(&self) -> &str {
        if self.wanted { "passing" } else { "failing" }
    }

    /// Reads the values that stand on entry.
    fn enter(&mut self, view: View<'_>) {
        self.entered = Some(view.now());
        let nodes: Vec<_> = self.scope.nodes(view).collect();
        for node in nodes {
            if !view.has_pending_value(node, &self.name)
                && let Some(value) = view.published_for(self.location, node, &self.name)
            {
                let present = view.0.nodes[node.index()].published.get(&self.name);
                self.update(node, value, present.map_or(view.position(), |value| value.position), view);
            }
        }
    }

    fn is_met_by(&self, value: &T, view: View<'_>) -> bool {
        let what = ("test of the value", self.name.as_str());
        view.ask_timeless(self.location, what, || (self.test)(value)) == self.wanted
    }

    fn update(&mut self, node: NodeId, value: T, position: usize, view: View<'_>) {
        let standing = *self.standings.entry(node).or_insert(Standing::Unmet);
        if !self.is_met_by(&value, view) {
            self.withdraw(node, Standing::Unmet);
        } else if standing == Standing::Unmet {
            let due = self.checked + self.lasting;
            self.standings.insert(node, Standing::Due(due));
            self.candidates.insert((due, node));
            self.published_at.insert(node, position);
        }
        self.latest = Some((node, value));
    }

    fn is_met_at(&self, node: NodeId, view: View<'_>) -> bool {
        view.published_for(self.location, node, &self.name).is_some_and(|value| self.is_met_by(&value, view))
    }

    /// The nodes at which it holds, starting with the one at which it has held longest.
    fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.candidates.iter().take_while(|&&(due, _)| due <= self.checked).map(|&(_, node)| node)
    }
}

impl<T> State<T> {
    /// Gives a node this standing, if it is a candidate.
    fn withdraw(&mut self, node: NodeId, new: Standing) {
        if let Some(standing) = self.standings.get_mut(&node)
            && let Standing::Due(due) = *standing
        {
            self.candidates.remove(&(due, node));
            *standing = new;
        }
    }
}

impl<T> PerNode for State<T> {
    fn narrow_to(&mut self, nodes: &[NodeId]) {
        self.scope.narrow(nodes);
    }

    fn note_counted(&mut self, node: NodeId) {
        self.withdraw(node, Standing::Counted);
    }

    fn can_hold_at(&self, node: NodeId, is_up: bool) -> bool {
        // A node that is down need not have had the value, since a fault may have kept it down throughout.
        self.standings.contains_key(&node) || (!is_up && self.scope.contains(node))
    }
}

impl<E, T: Message> Condition<E> for State<T> {
    type Output = NodeId;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<NodeId> {
        self.checked = view.now();
        if self.entered.is_none() {
            self.enter(view);
        }
        if let Some(seen) = seen.filter(|seen| self.scope.contains(seen.node)) {
            match seen.what {
                Happening::Published(name, value)
                    if name == self.name && !view.has_pending_turn(seen.node) =>
                {
                    self.update(
                        seen.node,
                        view.read(self.location, seen.node, name, value, seen.detail),
                        view.position(),
                        view,
                    );
                }
                Happening::Crashed if !view.has_pending_turn(seen.node) => {
                    self.withdraw(seen.node, Standing::Unmet)
                }
                _ => {}
            }
        }
        // A wait would pass if the value of a node that has returned counted, and a window would if it did not.
        if let Some(node) = self.holders().find(|&node| view.has_returned(node)) {
            view.refuse_if_returned(node, self.location);
        }
        self.holders().next()
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        if !self.lasting.is_zero() {
            return view.position();
        }
        let start = positions.start;
        let since = |node: NodeId| {
            view.unbroken_since(start..self.published_at[&node], |view| self.is_met_at(node, view))
        };
        // A group needs every node that it has counted. Otherwise any will do, and one may have taken over from another.
        let counted = self.standings.iter().filter(|(_, standing)| **standing == Standing::Counted);
        let all = counted.map(|(&node, _)| since(node)).max();
        let any = |since| view.unbroken_since(start..since, |view| Condition::<E>::stands(self, view));
        all.or_else(|| self.holders().map(since).min().map(any)).unwrap_or(view.position())
    }

    fn stands(&self, view: View<'_>) -> bool {
        self.lasting.is_zero() && self.scope.nodes(view).any(|node| self.is_met_at(node, view))
    }

    fn describe(&self) -> String {
        let test = self.test_word();
        let lasting = if self.lasting.is_zero() { String::new() } else { format!(" for {:?}", self.lasting) };
        format!("`{}` {test} its test{lasting}", self.name)
    }

    fn outline(&self) -> String {
        let (test, lasting) =
            (self.test_word(), if self.lasting.is_zero() { "" } else { " for long enough" });
        format!("`{}` {test} its test{lasting}", self.name)
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    fn interests(&self) -> Vec<Interest> {
        [Interest::value(&self.name), Interest::CRASHES]
            .map(|interest| self.scope.interests(interest))
            .concat()
    }

    fn deadline(&self) -> Option<VirtualTime> {
        let after_now = (self.checked + Duration::from_nanos(1), NodeId(0))..;
        self.candidates.range(after_now).next().map(|&(due, _)| due)
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        match &self.latest {
            Some((node, value)) => format!("the latest value was {value:?} on {}", view.name(*node)),
            None => format!("`{}` was never published", self.name),
        }
    }

    fn culprits(&self) -> Vec<NodeId> {
        self.holders().collect()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.scope.flaw(view).or_else(|| {
            let (name, lasting, watched) = (&self.name, self.lasting, view.now() - self.entered?);
            (!lasting.is_zero() && watched <= lasting).then(|| {
                Flaw::TooEarly(format!(
                    "`{name}` must last {lasting:?}, so the window must be longer than {watched:?}"
                ))
            })
        })
    }

    fn vacuity(&self) -> Option<String> {
        self.latest.is_none().then(|| format!("no node in scope had a value called `{}`", self.name))
    }
}
