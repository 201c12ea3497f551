//! Sets of nodes that stay meaningful when the shrinker removes some of them.

use seedbed_format::NodeId;
use std::rc::Rc;

use crate::condition::combined::{Each, PerNode};

/// Some nodes. It dereferences to those that the schedule has not left out.
#[derive(Clone, Debug)]
pub struct Group {
    /// In the order of declaration, with a gap for each node that is left out.
    declared: Rc<[Option<NodeId>]>,
    present: Rc<[NodeId]>,
}

impl Group {
    /// The first `count` declared nodes and the rest. A node stays on its side whichever others are left out.
    pub fn split_at(&self, count: usize) -> (Self, Self) {
        let (first, rest) = self.declared.split_at(count);
        (first.iter().copied().collect(), rest.iter().copied().collect())
    }

    /// A condition that holds once `condition` has held at every node of the group.
    pub fn each<C: PerNode>(&self, condition: C) -> Each<C> {
        Each::new(&self.present, condition)
    }
}

impl FromIterator<Option<NodeId>> for Group {
    fn from_iter<I: IntoIterator<Item = Option<NodeId>>>(nodes: I) -> Self {
        let declared: Rc<[_]> = nodes.into_iter().collect();
        Self { present: declared.iter().flatten().copied().collect(), declared }
    }
}

impl std::ops::Deref for Group {
    type Target = [NodeId];
    fn deref(&self) -> &[NodeId] {
        &self.present
    }
}
