//! What is known of the nodes' busy loops.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::NodeId;

use crate::effects::Loop;
use crate::host::Host;
use crate::turn::{LoopEnd, Nodes};

#[derive(Default)]
pub(crate) struct BusyLoops {
    /// The nodes whose latest turn ended in one.
    pub looping: BTreeMap<NodeId, Loop>,
    /// Those that are to answer for one, and those that have ever stopped spinning by themselves.
    entered: BTreeSet<NodeId>,
    left: BTreeSet<NodeId>,
    /// Those that have been stopped in one that an input might have ended, and in one that nothing would have.
    listening: BTreeSet<NodeId>,
    endless: BTreeSet<NodeId>,
    /// Those of `listening` that were stopped in a long loop which did not itself listen.
    doubtful: BTreeSet<NodeId>,
    /// A node of which the run therefore cannot tell whether its loop was endless.
    pub undecided: Option<NodeId>,
}

impl BusyLoops {
    #[inline]
    pub(super) fn note_turn(&mut self, node: NodeId, busy_loop: Option<Loop>) {
        let former = match busy_loop {
            Some(busy_loop) => self.looping.insert(node, busy_loop),
            None if self.looping.is_empty() => return,
            None => self.looping.remove(&node),
        };
        if busy_loop == Some(Loop::Spinning) {
            self.entered.insert(node);
        } else if former == Some(Loop::Spinning) {
            self.left.insert(node);
        }
    }

    pub fn is_spinning(&self, node: NodeId) -> bool {
        self.looping.get(&node) == Some(&Loop::Spinning)
    }

    /// The nodes that have been in an endless or a doubtful loop, or have spun and never shown that they can stop.
    pub fn unexcused(&self) -> BTreeSet<NodeId> {
        &(&self.entered - &self.left) | &(&self.endless | &self.doubtful)
    }

    /// Finds out whether a node that will not run again would have left its loop, if it is in one.
    pub(super) fn run_out(&mut self, node: NodeId, processes: &mut dyn Nodes, host: &mut dyn Host) {
        let Some(busy_loop) = self.looping.remove(&node) else {
            return;
        };
        match (processes.leaves_its_loop(node, host), busy_loop) {
            (LoopEnd::Ends | LoopEnd::Listens, Loop::Long) => {}
            (LoopEnd::AnotherListens, Loop::Long) => {
                self.listening.insert(node);
                self.doubtful.insert(node);
            }
            (LoopEnd::Ends, Loop::Spinning) => _ = self.left.insert(node),
            (LoopEnd::Listens | LoopEnd::AnotherListens, Loop::Spinning) => _ = self.listening.insert(node),
            (LoopEnd::Never, _) => _ = self.endless.insert(node),
        }
    }

    /// The first of the `suspects` whose loop was endless. Notes any of which that is unknown.
    pub fn convict(&mut self, suspects: &BTreeSet<NodeId>) -> Option<NodeId> {
        let (undecided, endless): (Vec<_>, Vec<_>) = self
            .unexcused()
            .intersection(suspects)
            .partition(|node| self.listening.contains(node) && !self.endless.contains(node));
        self.undecided = undecided.first().copied();
        endless.first().copied()
    }
}
