//! Threads that are kept off the processor: the fault [`Faults::PREEMPT`].
//!
//! Stalls are planned before a turn, and the node reports those that take effect. The end of each is an input of its
//! own. What the node does in that turn descends from the event that it was handling when the thread stalled, and is
//! numbered on from there. So its effects have the same ids with and without the stall, and shrinking can remove it.

use super::nodes::Waiting;
use super::nodes::stalled_thread::StalledThread;
use super::state::World;
use super::turns::{EffectIds, Handled, InputKind};
use crate::Faults;
use crate::dice::Branch;
use crate::queue::Task;
use crate::record::RecordKind;
use crate::strategy::Move;
use seedbed_format::{EventId, NodeId};
use seedbed_machine::effects::StallReport;
use seedbed_machine::messages::Order;
use std::time::Duration;

impl World {
    /// Tells the nodes where to stall threads during the turn that is about to start.
    #[inline]
    pub(super) fn plan_stalls(&mut self, handled: &Handled) {
        if !self.scheduler.allowance.faults.contains(Faults::PREEMPT) {
            return;
        }
        self.record_preemption();
        let mut stalls = self.scheduler.listed_stalls(handled.id).unwrap_or_else(|| {
            let moves = self.consult(|strategy, view, moves| {
                strategy.before_event(&view.describe_event(handled), view, moves)
            });
            let stall = |chosen| if let Move::Stall(stall) = chosen { Some(stall) } else { None };
            moves.into_iter().filter_map(stall).collect()
        });
        for stall in &mut stalls {
            stall.duration = stall.duration.min(self.scheduler.allowance.longest);
        }
        self.turns.processes.tell(handled.node, Order::PlanStalls(stalls));
    }

    /// Records the stalls of the turn that has just run, after its `earlier` effects. They have changed what the node's code did, even if a crash cuts them off.
    #[inline]
    pub(super) fn record_stalls(&mut self, node: NodeId, earlier: usize) {
        if self.scheduler.allowance.faults.contains(Faults::PREEMPT) {
            self.turns.stalls(earlier).for_each(|it| self.scheduler.record_stall(node, it.event, it.stall));
        }
    }

    /// Logs a stall that took effect while `node` was handling `cause`, and schedules its end.
    pub(super) fn begin_stall(&mut self, node: NodeId, cause: EventId, report: StallReport) {
        let Self { timeline, turns, .. } = self;
        let StallReport { stall, thread: number, name, backtrace, .. } = report;
        let id = turns.next_id(cause, Branch::Stall, None);
        let name = turns.bytes().text(name).to_owned();
        let description = postcard::to_stdvec(&(&name, stall)).expect("it is plain data");
        let [description, backtrace] =
            [&description, turns.bytes().get(backtrace)].map(|bytes| timeline.log.bytes.store(bytes));
        timeline.record(id, Some(cause), node, true, RecordKind::Stall { description, backtrace });
        let thread =
            StalledThread { id, number, name, cause, effect_ids: EffectIds::default(), works_until: None };
        self.keep_stalled(node, thread, stall.duration);
    }

    pub(super) fn keep_stalled(&mut self, node: NodeId, thread: StalledThread, time: Duration) {
        self.timeline.schedule(self.now() + time, thread.id, Task::EndStall(node));
        self.nodes.stalled(node).push(thread);
    }

    /// Keeps the numbering of the turn that has just ended, for the threads that will carry on with its cause.
    #[inline]
    pub(super) fn keep_effect_ids(&mut self, node: NodeId) {
        for thread in self.nodes.stalled(node) {
            self.turns.save_effect_ids(thread.cause, &mut thread.effect_ids);
        }
    }

    /// Lets a stalled thread carry on, unless its node has crashed since.
    pub(super) fn end_stall(&mut self, node: NodeId, id: EventId) {
        let Some(place) = self.nodes.stalled(node).iter().position(|thread| thread.id == id) else { return };
        if self.nodes.keep_if_held(node, self.now(), || Waiting::EndOfStall(id)) {
            return;
        }
        let now = self.now();
        if let Some(end) = self.nodes.stalled(node)[place].works_until.filter(|&end| end > now) {
            // A pause has put it off.
            return self.timeline.schedule(end, id, Task::EndStall(node));
        }
        let StalledThread { number, name, cause, effect_ids, .. } = self.nodes.stalled(node).remove(place);
        let name = self.timeline.log.bytes.store(name.as_bytes());
        self.timeline.record(id, Some(cause), node, false, RecordKind::EndOfStall(name));
        let handled = Handled { id, node, input: InputKind::EndOfStall(number) };
        self.run_node(handled);
        self.turns.continue_numbering(effect_ids);
        self.open_turn(handled, cause, false);
    }
}
