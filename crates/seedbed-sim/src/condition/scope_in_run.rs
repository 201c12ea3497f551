//! What a scope means among the nodes that a run has.

use std::collections::BTreeSet;

use seedbed_format::NodeId;

use super::scope::Scope;
use crate::{Flaw, Interest, View};

impl Scope {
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
