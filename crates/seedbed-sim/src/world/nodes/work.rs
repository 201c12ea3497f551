//! Work that takes time on a slow processor. A busy node is running, so any fault can strike it. Its work stands still for as long
//! as it is paused or asleep.

use super::table::NodeTable;
use super::waiting::Waiting;
use crate::dice::{Branch, follow};
use crate::queue::Task;
use crate::record::RecordKind;
use crate::world::timeline::Timeline;
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

/// What keeps a plain node from its next input.
#[derive(Clone, Copy)]
pub(super) struct Work {
    input: EventId,
    /// The event that ends it, and when that is due unless a pause comes first.
    end: EventId,
    ends_at: VirtualTime,
}

impl NodeTable {
    /// Keeps a running plain node busy for the time that the input with this id takes.
    pub fn keep_busy(&mut self, node: NodeId, input: EventId, time: Duration, timeline: &mut Timeline) {
        self.work_for(node, input, follow(input, Branch::Stall, 0), time, timeline);
    }

    fn work_for(
        &mut self,
        node: NodeId,
        input: EventId,
        id: EventId,
        time: Duration,
        timeline: &mut Timeline,
    ) {
        let (end, ends_at) = (follow(id, Branch::End, 0), timeline.now() + time);
        self.states[node.index()].work = Some(Work { input, end, ends_at });
        timeline.record(id, Some(input), node, false, RecordKind::Busy(time, None));
        timeline.schedule(ends_at, end, Task::Resume(node));
    }

    /// Lets a plain node take what has waited, if `id` is the end of its work.
    pub fn end_work(&mut self, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        if state.pause.is_none() && state.work.take_if(|work| work.end == id).is_some() {
            self.resumed = Some(node);
            timeline.record(id, None, node, false, RecordKind::Resume);
        }
    }

    /// Call this before a running node is paused. In the log, a plain node's busy time ends here.
    pub(super) fn interrupt_work(&mut self, node: NodeId, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        state.paused_at = timeline.now();
        if let Some(work) = state.work {
            timeline.record(work.end, None, node, false, RecordKind::Resume);
        }
    }

    /// Has a node that has just resumed go on with what was left of its work.
    pub(super) fn continue_work(&mut self, node: NodeId, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        for ends_at in state.stalled.iter_mut().filter_map(|thread| thread.works_until.as_mut()) {
            *ends_at = *ends_at + (timeline.now() - state.paused_at);
        }
        if let Some(Work { input, end, ends_at }) = state.work {
            let left = ends_at - state.paused_at;
            self.work_for(node, input, follow(end, Branch::Stall, 0), left, timeline);
        }
    }

    /// Gives an overdue command a place among the inputs of a busy plain node, unless it has one.
    pub fn queue_command(&mut self, node: NodeId, id: EventId, now: VirtualTime) {
        let is_it = |waiting: &Waiting| matches!(waiting, Waiting::OverdueCommand(it) if *it == id);
        if self[node.index()].work.is_some() && !self.waiting(node).any(is_it) {
            self.keep_if_held(node, now, || Waiting::OverdueCommand(id));
        }
    }
}
