//! Nodes in a busy loop that has lasted so long that it may be endless.

use seedbed_format::NodeId;

use super::state::World;

impl World {
    /// See [`BusyLoops::run_out`].
    pub fn let_loop_run_out(&mut self, node: NodeId) {
        self.turns.busy_loops.run_out(node, &mut *self.turns.processes, &mut *self.host);
    }
}
