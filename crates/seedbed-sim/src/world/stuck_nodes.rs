//! What is known of the nodes that may be stuck in a busy loop or a deadlock.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::{Failure, NodeId};

use crate::effects::Loop;
use crate::host::Host;
use crate::turn::{ENDLESS_LOOP, Fate, Nodes};

#[derive(Default)]
pub(crate) struct StuckNodes {
    /// The nodes that were not idle when their latest turn ended.
    pub busy: BTreeMap<NodeId, Loop>,
    /// Those that the scenario allows never to be idle, and whether the next that it declares is one.
    pub may_stay_busy: BTreeSet<NodeId>,
    pub next_may_stay_busy: bool,
    /// What the boots that have ended were found guilty of. It is reported when the run ends.
    pub failures: Vec<Failure>,
    /// The first node of which that could not be told, and the reason, in words that follow its name.
    pub undecided: Option<(NodeId, String)>,
}

impl StuckNodes {
    #[inline]
    pub(super) fn note_turn(&mut self, node: NodeId, busy_loop: Option<Loop>) {
        match busy_loop {
            Some(busy_loop) => _ = self.busy.insert(node, busy_loop),
            None if self.busy.is_empty() => {}
            None => _ = self.busy.remove(&node),
        }
    }

    /// A node that has halted is not idle, should it never get further.
    pub(super) fn note_halt(&mut self, node: NodeId) {
        self.busy.entry(node).or_insert(Loop::Busy);
    }

    pub fn is_spinning(&self, node: NodeId) -> bool {
        self.busy.get(&node) == Some(&Loop::Spinning)
    }

    /// Finds out whether a boot that will not run again was stuck.
    pub(super) fn examine(&mut self, node: NodeId, processes: &mut dyn Nodes, host: &mut dyn Host) {
        let (is_busy, may_stay_busy) =
            (self.busy.remove(&node).is_some(), self.may_stay_busy.contains(&node));
        // Each loop takes seconds to judge, and a second endless one would add nothing.
        let is_busy = is_busy && !self.failures.iter().any(|failure| failure.cause == ENDLESS_LOOP);
        match processes.examine(node, is_busy, may_stay_busy || self.undecided.is_some(), host) {
            Fate::Idles => {}
            Fate::StaysBusy if may_stay_busy => {}
            Fate::StaysBusy => {
                let why = "was stopped in a busy loop, and did not go idle by itself within 10 s; make the loop sleep or wait \
                           for its input, or call `sim.allow_busy_nodes(true)` before starting a node that is never idle by design";
                self.undecided.get_or_insert((node, why.into()));
            }
            Fate::Unknown(why) => _ = self.undecided.get_or_insert((node, why)),
            Fate::Fails(failure) => self.failures.push(*failure),
        }
    }
}
