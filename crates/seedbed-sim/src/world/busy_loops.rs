//! Nodes in a busy loop that has lasted so long that it may be endless.

use std::collections::BTreeSet;

use seedbed_format::NodeId;

use super::World;
use crate::Host;
use crate::turn::Nodes;

#[derive(Default)]
pub(crate) struct BusyLoops {
    /// The nodes whose latest turn ended in one.
    pub spinning: BTreeSet<NodeId>,
    /// Those that have ever been in one, and those that have ever left one by themselves.
    entered: BTreeSet<NodeId>,
    left: BTreeSet<NodeId>,
}

impl BusyLoops {
    #[inline]
    pub(super) fn note_turn(&mut self, node: NodeId, is_spinning: bool) {
        if is_spinning {
            self.spinning.insert(node);
            self.entered.insert(node);
        } else if !self.spinning.is_empty() && self.spinning.remove(&node) {
            self.left.insert(node);
        }
    }

    /// The nodes that have been in such a loop, and have never shown that they can leave one.
    pub fn never_left(&self) -> BTreeSet<NodeId> {
        &self.entered - &self.left
    }

    /// Finds out whether a node that will not run again would have left its loop, if it is in one and has never left one.
    pub(super) fn run_out(&mut self, node: NodeId, processes: &mut dyn Nodes, host: &mut dyn Host) {
        if self.spinning.remove(&node) && !self.left.contains(&node) && processes.leaves_its_loop(node, host)
        {
            self.left.insert(node);
        }
    }
}

impl World {
    /// See [`BusyLoops::run_out`].
    pub fn let_loop_run_out(&mut self, node: NodeId) {
        self.turns.busy_loops.run_out(node, &mut *self.turns.processes, &mut *self.host);
    }
}
