//! What a scenario can declare about nodes that run without waiting.

use std::time::Duration;

use super::handle::Sim;
use crate::Launch;
use seedbed_machine::busy::BusyTime;

impl<L: Launch> Sim<L> {
    /// Says whether the nodes that are declared from here on may never be idle, as one is that polls a socket without
    /// sleeping. Otherwise a node that is busy for 10 s on end fails `no-runaway`, and [a bound](Self::set_busy_bound) applies.
    ///
    /// Such a node still fails for a deadlock. Its endless loops cannot be told from its work, so wait for its progress.
    pub fn allow_busy_nodes(&mut self, are_allowed: bool) {
        note!(self, "allow_busy_nodes({are_allowed})");
        self.world.turns.stuck.next_may_stay_busy = are_allowed;
    }

    /// Sets for how long a node's threads may yield or spin in one second, if it is to count as calm. The default is 20 ms.
    ///
    /// A node that stops must be calm within 10 s, and one that exits must have been so in its last second. Otherwise the run is
    /// inconclusive. A second with over 500 ms of busy time of any kind is not calm either, unless `waiting` is longer.
    pub fn set_busy_bound(&mut self, waiting: Duration) {
        note!(self, "set_busy_bound({waiting:?})");
        self.world.turns.stuck.bound = BusyTime { waiting, total: waiting.max(BusyTime::BOUND.total) };
    }
}
