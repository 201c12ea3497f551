//! The nodes that a condition looks at.

use seedbed_format::NodeId;
use std::collections::BTreeSet;

/// Every node by default, and otherwise those that have been added.
#[derive(Clone, Debug, Default)]
pub(super) struct Scope(pub(super) Option<BTreeSet<NodeId>>);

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
}
