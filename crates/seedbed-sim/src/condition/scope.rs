//! The nodes that a condition looks at.

use crate::{Flaw, Interest, View};
use seedbed_format::NodeId;
use std::collections::BTreeSet;

/// Every node by default, and otherwise those that have been added.
#[derive(Clone, Debug, Default)]
pub(super) struct Scope(Option<BTreeSet<NodeId>>);

impl Scope {
    pub fn add(&mut self, nodes: &[NodeId]) {
        self.0.get_or_insert_default().extend(nodes);
    }

    /// Keeps only those of its nodes that are among `nodes`.
    pub fn narrow(&mut self, nodes: &[NodeId]) {
        self.0 = Some(nodes.iter().copied().filter(|&node| self.contains(node)).collect());
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.as_ref().is_none_or(|nodes| nodes.contains(&node))
    }

    /// The nodes that were added, or `None` if it is every node.
    pub fn listed(&self) -> Option<&BTreeSet<NodeId>> {
        self.0.as_ref()
    }

    /// Those of its nodes that take part in the run so far.
    pub fn nodes<'a>(&'a self, view: View<'a>) -> Box<dyn Iterator<Item = NodeId> + 'a> {
        match &self.0 {
            Some(nodes) => Box::new(nodes.iter().copied().filter(move |&node| view.is_present(node))),
            None => Box::new(view.nodes()),
        }
    }

    /// The interest, narrowed to these nodes.
    pub fn interests(&self, interest: Interest) -> Vec<Interest> {
        match &self.0 {
            Some(nodes) => nodes.iter().map(|&node| interest.at(node)).collect(),
            None => vec![interest],
        }
    }

    /// Why nothing can have happened at these nodes so far.
    pub fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        if self.0.as_ref().is_some_and(BTreeSet::is_empty) {
            return Some(Flaw::Empty("its scope has no node".into()));
        }
        let is_idle = !self.nodes(view).any(|node| view.has_booted(node));
        is_idle.then(|| Flaw::Idle("no node in its scope ever booted".into()))
    }
}
