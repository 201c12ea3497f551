//! What the scenario leaves to the schedule: declared steps, and the faults that a strategy may add.

use super::Sim;
use crate::dice::{Branch, follow};
use crate::world::Origin;
use crate::{Faults, Launch, Links, Prompter};
use seedbed_format::schedule::{Action, Step, Trigger};
use seedbed_format::{NodeId, VirtualTime};
use seedbed_node::millis;
use std::ops::Range;
use std::time::Duration;

impl<L: Launch> Sim<L> {
    /// Sets the base latency and how long a sync takes.
    pub fn set_links(&mut self, links: Links) {
        self.world.links = links;
    }

    /// Whether nodes share the results of pure functions. They do by default; the log is the same either way.
    pub fn set_sharing(&mut self, sharing: bool) {
        self.world.processes.set_sharing(sharing);
    }

    /// Lets the strategy use exactly these faults from now on.
    pub fn allow(&mut self, faults: Faults) {
        self.world.allowance.faults = faults.with_prerequisites();
        if !faults.is_empty() {
            self.world.strategy_is_active = true;
            // The faults may be allowed for less time than the strategy would have slept.
            self.world.wake_strategy_at(self.now());
        }
    }

    /// Allows no new faults. Those under way end within the [longest fault](Self::set_longest_fault).
    pub fn calm(&mut self) {
        self.allow(Faults::empty());
    }

    /// Limits every hold, delay, pause, partition and downtime that a strategy causes. The default is 2 s.
    pub fn set_longest_fault(&mut self, longest: Duration) {
        self.world.allowance.longest = longest;
    }

    /// Says what prompts mean. Without a prompter they do nothing.
    pub fn prompter(&mut self, prompter: impl Prompter<L>) {
        self.world.has_prompter = true;
        self.prompting.prompter = Some(Box::new(prompter));
    }

    /// False in a replay, which takes its workload from the schedule and ignores [`declare`](Self::declare).
    pub fn wants_workload(&self) -> bool {
        self.recorded.is_none()
    }

    /// Adds a prompt or a fault to the schedule, from which shrinking may remove it.
    pub fn declare(&mut self, at: VirtualTime, action: Action) {
        if self.wants_workload() {
            self.declarations += 1;
            let id = follow(self.world.root, Branch::Declared, self.declarations);
            self.world.add_step(Step { id, when: Trigger::At(at), action }, Origin::Declared);
        }
    }

    /// Declares restarts for the next `duration`: each node stays up for a time drawn from `uptime`,
    /// then is down for up to half a second.
    pub fn keep_restarting(&mut self, nodes: &[NodeId], uptime: Range<Duration>, duration: Duration) {
        let (dice, end) = (self.dice("keep_restarting").fork(self.now().0), self.now() + duration);
        for &node in nodes {
            let mut dice = dice.fork(node.0.into());
            let mut at = self.now() + dice.duration(uptime.clone());
            while at < end {
                let downtime = dice.spread(millis(1)..millis(500));
                self.declare(
                    at,
                    Action::Restart { node, downtime: Some(downtime), wiped: false, moved: false },
                );
                at = at + downtime + dice.duration(uptime.clone());
            }
        }
    }
}
