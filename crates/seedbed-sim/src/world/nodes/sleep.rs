//! Suspensions. One is a pause of the whole machine: nothing arrives, and the monotonic clock and its timers stand still.

use super::table::NodeTable;
use super::timers::Timer;
use crate::dice::{Branch, follow};
use crate::queue::Task;
use crate::record::RecordKind;
use crate::world::timeline::Timeline;
use seedbed_format::schedule::MachineChange;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::port::Resumption;
use std::time::Duration;

impl NodeTable {
    /// Suspends a running node until `end`, as a fault. Without one, the scenario ends it.
    pub fn suspend(&mut self, node: NodeId, id: EventId, end: Option<VirtualTime>, timeline: &mut Timeline) {
        self.interrupt_work(node, timeline);
        let (state, waking) = (&mut self.states[node.index()], follow(id, Branch::End, 0));
        timeline.record(id, None, node, end.is_some(), RecordKind::Machine(MachineChange::Suspended));
        state.keep_status(&timeline.log);
        (state.pause, state.paused_by_script) = (Some(waking), end.is_none());
        state.asleep = Some((timeline.now(), id));
        state.resumption = Some((Resumption::AfterSleep, end.unwrap_or(VirtualTime::NEVER)));
        timeline.record(id, None, node, false, RecordKind::Pause);
        if let Some(end) = end {
            timeline.schedule(end, waking, Task::Resume(node));
        }
    }

    /// Notes that the machine of a node with no process has gone to sleep.
    pub fn note_sleep(&mut self, node: NodeId, id: EventId, now: VirtualTime) {
        self.states[node.index()].asleep = Some((now, id));
    }

    #[inline]
    pub fn is_asleep(&self, node: NodeId) -> bool {
        self[node.index()].asleep.is_some()
    }

    /// If the node's machine is asleep, wakes it, and returns for how long it has slept and the event that began that.
    pub fn wake(&mut self, node: NodeId, timeline: &mut Timeline) -> Option<(Duration, EventId)> {
        let (since, id) = self.states[node.index()].asleep.take()?;
        let slept = timeline.now() - since;
        self.states[node.index()].slept += slept;
        // A kernel knows which of its deadlines move, and its one timer may come early.
        if !self.has_threads(node) && !slept.is_zero() {
            // Those that were due before it slept have their places among the inputs that wait.
            for (number, timer) in
                self.timers.numbered(node).into_iter().filter(|(_, it)| it.deadline > since)
            {
                self.set_timer(node, number, Timer { deadline: timer.deadline + slept, ..timer }, timeline);
            }
        }
        Some((slept, id))
    }
}
