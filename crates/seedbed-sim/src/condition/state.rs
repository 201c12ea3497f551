//! Conditions on the values that nodes publish.

use crate::process::decode;
use crate::{Condition, Happening, Seen, View};
use seedbed_format::{NodeId, VirtualTime};
use seedbed_node::Message;
use std::collections::BTreeMap;
use std::time::Duration;

/// A condition: some node's published value called `name` passes `test`. It gives that node.
///
/// It sees the values on entry and then every publication, even one replaced at the same instant.
/// A crash withdraws a node's values. Of what a node published just before a wait or window began,
/// only the effects of its latest boot or command count.
pub fn published<T: Message>(name: &str, test: impl Fn(&T) -> bool + 'static) -> State<T> {
    State {
        name: name.into(),
        test: Box::new(test),
        wanted: true,
        nodes: None,
        least: Duration::ZERO,
        since: None,
        checked: VirtualTime::ZERO,
        latest: None,
    }
}

/// A condition on published values; see [`published`].
pub struct State<T> {
    name: String,
    test: Box<dyn Fn(&T) -> bool>,
    wanted: bool,
    nodes: Option<Vec<NodeId>>,
    least: Duration,
    /// The nodes at which the test gives `wanted`, and since when. `None` before entry.
    since: Option<BTreeMap<NodeId, VirtualTime>>,
    /// When it was last checked.
    checked: VirtualTime,
    latest: Option<(NodeId, T)>,
}

impl<T: Message> State<T> {
    /// Only this node's value.
    #[must_use]
    pub fn on(self, node: NodeId) -> Self {
        self.on_any(&[node])
    }

    /// Only these nodes' values.
    #[must_use]
    pub fn on_any(self, nodes: &[NodeId]) -> Self {
        Self { nodes: Some(nodes.into()), ..self }
    }

    /// Holds only once it has been so at one node for `duration` without a break, counted from
    /// entry at the earliest. It fires at that moment, whether or not anything happens then.
    #[must_use]
    pub fn lasting(self, duration: Duration) -> Self {
        Self { least: duration, ..self }
    }

    pub(crate) fn negated(self) -> Self {
        Self { wanted: !self.wanted, ..self }
    }

    fn update(&mut self, node: NodeId, value: T, now: VirtualTime) {
        if self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node)) {
            let since = self.since.get_or_insert_default();
            if (self.test)(&value) == self.wanted {
                since.entry(node).or_insert(now);
            } else {
                since.remove(&node);
            }
            self.latest = Some((node, value));
        }
    }

    /// The nodes at which the test gives `wanted`, each with the time at which it has lasted long enough.
    fn candidates(&self) -> impl Iterator<Item = (VirtualTime, NodeId)> {
        self.since.iter().flatten().map(|(&node, &since)| (since + self.least, node))
    }

    fn holders(&self) -> impl Iterator<Item = (VirtualTime, NodeId)> {
        self.candidates().filter(|&(due, _)| due <= self.checked)
    }
}

impl<E, T: Message> Condition<E> for State<T> {
    type Output = NodeId;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<NodeId> {
        if self.since.is_none() {
            self.since = Some(BTreeMap::new());
            for node in view.nodes() {
                if !view.has_unseen_value(node, &self.name)
                    && let Some(value) = view.published(node, &self.name)
                {
                    self.update(node, value, view.now());
                }
            }
        }
        self.checked = view.now();
        match seen.filter(|seen| !view.has_unseen_action(seen.node)) {
            Some(&Seen { node, what: Happening::Published(name, value), .. }) if name == self.name => {
                self.update(node, decode(value), view.now());
            }
            Some(Seen { node, what: Happening::Crashed, .. }) => _ = self.since.as_mut()?.remove(node),
            _ => {}
        }
        self.holders().min().map(|(_, node)| node)
    }

    fn describe(&self) -> String {
        let test = if self.wanted { "passing" } else { "failing" };
        let lasting = if self.least.is_zero() { String::new() } else { format!(" for {:?}", self.least) };
        format!("`{}` {test} its test{lasting}", self.name)
    }

    fn deadline(&self) -> Option<VirtualTime> {
        self.candidates().map(|(due, _)| due).filter(|&due| due > self.checked).min()
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        match &self.latest {
            Some((node, value)) => format!("the latest value was {value:?} on {}", view.name(*node)),
            None => format!("`{}` was never published", self.name),
        }
    }

    fn culprits(&self) -> Vec<NodeId> {
        self.holders().map(|(_, node)| node).collect()
    }

    fn vacuity(&self) -> Option<String> {
        self.latest.is_none().then(|| format!("no node in scope had a value called `{}`", self.name))
    }
}
