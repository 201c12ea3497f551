//! Keeping the scenario's addresses the same in every attempt of a run.
//!
//! What the simulator allocates differs between a run, its replay and a search, and with the log that is wanted. So the
//! scenario's own lines have a heap of their own, and every method that reaches the scheduler, the recorder or the nodes
//! does so [`inside`](Sim::inside). From there, what watches every attempt alike runs on [a third](crate::Host::on_checks_heap).

use super::handle::Sim;
use crate::Launch;

impl<L: Launch> Sim<L> {
    pub(crate) fn use_scenarios_heap(&mut self, is_used: bool) {
        self.uses_scenarios_heap = is_used;
        self.world.host.use_scenarios_heap(is_used);
    }

    /// Runs `code` on the simulator's heap.
    #[inline]
    pub(super) fn inside<R>(&mut self, code: impl FnOnce(&mut Self) -> R) -> R {
        let is_outermost = self.uses_scenarios_heap;
        if is_outermost {
            self.use_scenarios_heap(false);
        }
        let result = code(self);
        if is_outermost {
            self.use_scenarios_heap(true);
        }
        result
    }
}
