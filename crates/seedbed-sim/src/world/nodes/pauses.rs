//! Pauses, and the inputs that wait until a node resumes.

use super::table::NodeTable;
use super::timers::Timer;
use super::waiting::Waiting;
use crate::dice::{Branch, follow};
use crate::queue::{Due, Task};
use crate::record::RecordKind;
use crate::world::timeline::Timeline;
use crate::world::turns::InterruptedTurn;
use seedbed_format::{EventId, NodeId, Signal, VirtualTime};
use seedbed_machine::port::Resumption;
use std::collections::VecDeque;

impl NodeTable {
    /// How a node resumes from the fault with this id. An id is a hash, so half of all faults have each order. In a split
    /// backlog, the inputs give the order.
    pub fn resumption_after(&self, pause: EventId) -> Resumption {
        let has_timers_first = follow(pause, Branch::End, 0).0.is_multiple_of(2) && !self.splits_backlogs;
        if has_timers_first { Resumption::TimersFirst } else { Resumption::EventsFirst }
    }

    /// Pauses a running node until `end`, as a fault.
    pub fn pause(&mut self, node: NodeId, id: EventId, end: VirtualTime, timeline: &mut Timeline) {
        self.interrupt_work(node, timeline);
        let resumption = follow(id, Branch::End, 0);
        self.states[node.index()].keep_status(&timeline.log);
        self.states[node.index()].pause = Some(resumption);
        self.states[node.index()].resumption = Some((self.resumption_after(id), end));
        timeline.record(id, None, node, true, RecordKind::Pause);
        timeline.schedule(end, resumption, Task::Resume(node));
    }

    /// What waits for the node.
    pub fn waiting(&self, node: NodeId) -> impl Iterator<Item = &Waiting> {
        self.states[node.index()].waiting.iter().map(|(_, waiting)| waiting)
    }

    /// The slots of the datagrams among that.
    pub fn waiting_datagrams(&self, node: NodeId) -> impl Iterator<Item = u32> {
        self.waiting(node).filter_map(|it| if let Waiting::Datagram(slot) = *it { Some(slot) } else { None })
    }

    /// Stops a node until the scenario resumes or crashes it, even if it is down or a fault has paused it already.
    /// `turn` is the rest of its turn, if it was in one.
    pub fn pause_by_script(
        &mut self,
        node: NodeId,
        id: EventId,
        turn: Option<Box<InterruptedTurn>>,
        timeline: &mut Timeline,
    ) {
        if self.is_running(node) {
            self.interrupt_work(node, timeline);
        }
        let state = &mut self.states[node.index()];
        if let Some(turn) = turn {
            state.waiting.push_front((VirtualTime::ZERO, Waiting::RestOfTurn(turn)));
        }
        state.keep_status(&timeline.log);
        state.paused_by_script = true;
        state.resumption = Some((Resumption::EventsFirst, VirtualTime::NEVER));
        // Replacing the resumption's id cancels the one that a fault has queued.
        if state.up && state.pause.replace(follow(id, Branch::End, 0)).is_none() {
            timeline.record(id, None, node, false, RecordKind::Pause);
        }
    }

    /// Ends any pause of the node. Says whether the scenario had paused it while it was down, which puts off its boot.
    pub fn resume_by_script(&mut self, node: NodeId, timeline: &mut Timeline) -> bool {
        let state = &mut self.states[node.index()];
        let was_paused_by_script = std::mem::take(&mut state.paused_by_script);
        let Some(resumption) = state.pause else { return was_paused_by_script };
        self.end_pause(node, resumption, timeline);
        false
    }

    /// Resumes the node, if `id` is the event that its present pause waits for.
    pub fn end_pause(&mut self, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        if state.pause == Some(id) {
            state.keep_status(&timeline.log);
            state.pause = None;
            state.halted += timeline.now() - state.paused_at;
            state.resumption = state.resumption.map(|(order, _)| (order, timeline.now()));
            if state.hears_resumptions {
                state.waiting.retain(|(_, waiting)| !matches!(waiting, Waiting::Resumption(_)));
                add(&mut state.waiting, timeline.now(), Waiting::Resumption(id));
            }
            self.resumed = Some(node);
            timeline.record(id, None, node, false, RecordKind::Resume);
            self.continue_work(node, timeline);
        }
    }

    /// What the node's turn must be told of a pause since its last.
    #[inline]
    pub fn resumption(&self, node: NodeId) -> Option<(Resumption, VirtualTime)> {
        self.states[node.index()].resumption
    }

    /// Notes that a turn has been told.
    #[inline]
    pub fn forget_resumption(&mut self, node: NodeId) {
        self.states[node.index()].resumption = None;
    }

    /// Whether the node is up, and has threads that a change to its machine could wake.
    pub fn has_threads(&self, node: NodeId) -> bool {
        self[node.index()].up && self[node.index()].hears_resumptions
    }

    pub fn set_hears_resumptions(&mut self, node: NodeId, hears: bool) {
        self.states[node.index()].hears_resumptions = hears;
    }

    /// Keeps the input for later if the node is paused or busy, and says whether it did.
    #[inline]
    pub fn keep_if_held(&mut self, node: NodeId, now: VirtualTime, input: impl FnOnce() -> Waiting) -> bool {
        let state = &mut self.states[node.index()];
        if state.is_held() {
            add(&mut state.waiting, now, input());
        }
        state.is_held()
    }

    /// Sets a timer that fell due during the pause which split its turn. It takes its place among the inputs that waited.
    /// Says whether it is such a timer.
    pub fn set_overdue_timer(&mut self, node: NodeId, number: u64, timer: Timer, now: VirtualTime) -> bool {
        let is_overdue = timer.deadline < now && self.resumed == Some(node);
        if is_overdue {
            self.timers.set(node, number, timer);
            let due = Due { time: timer.deadline, id: timer.id, task: Task::Timer(node, number) };
            let waiting = &mut self.states[node.index()].waiting;
            waiting.insert(
                waiting.partition_point(|&(came, _)| came <= due.time),
                (due.time, Waiting::Timer(due, number)),
            );
        }
        is_overdue
    }

    /// Whether the node must wait for more datagrams or signals that came during its pause.
    #[inline]
    pub fn has_backlog(&self, node: NodeId) -> bool {
        self.states[node.index()].waiting.iter().any(|(_, waiting)| {
            matches!(waiting, Waiting::Signal(..))
                || !self.splits_backlogs && matches!(waiting, Waiting::Datagram(_) | Waiting::StreamNews(..))
        })
    }

    /// What a pause has kept of the node's turn.
    pub fn rest_of_turn(&self, node: NodeId) -> Option<&InterruptedTurn> {
        let (_, first) = self.states[node.index()].waiting.front()?;
        if let Waiting::RestOfTurn(turn) = first { Some(turn) } else { None }
    }

    /// A node for which one of the scenario's commands or signals waits, and which will or will not resume.
    pub fn paused_with_an_order(&self, will_resume: bool) -> Option<NodeId> {
        let is_order =
            |(_, waiting): &(_, Waiting)| matches!(waiting, Waiting::Command { .. } | Waiting::Signal(..));
        let index = self.iter().position(|state| {
            let is_for_good = state.resumption.is_some_and(|(_, end)| end == VirtualTime::NEVER);
            is_for_good != will_resume && state.waiting.iter().any(is_order)
        })?;
        Some(NodeId(index as u32))
    }

    /// The node that has just resumed, if anything still waits for it.
    pub fn next_to_catch_up(&self) -> Option<NodeId> {
        self.resumed.filter(|&node| self.is_free(node) && !self[node.index()].waiting.is_empty())
    }

    /// Takes the first thing that waited for the node that has just resumed, and when it came. A signal that `is_fatal` comes even before the
    /// rest of its turn. Only signals reach a busy node. A plain node that `is_slow` reads a datagram only when nothing else
    /// waits, since its real driver serves timers, syncs and commands between any two.
    #[inline]
    pub fn pop_waiting(
        &mut self,
        is_fatal: impl Fn(NodeId, Signal) -> bool,
        is_slow: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, VirtualTime, Waiting)> {
        let node = self.resumed.take().filter(|node| self.states[node.index()].pause.is_none())?;
        let is_busy = self.states[node.index()].work.is_some();
        let reads_last = is_slow(node) && !self.has_threads(node);
        let waiting = &mut self.states[node.index()].waiting;
        let is_end =
            |place: &usize| matches!(waiting[*place].1, Waiting::Signal(_, it) if is_fatal(node, it));
        let signals = waiting.partition_point(|&(came, _)| came < VirtualTime::NEVER)..waiting.len();
        let goes_ahead = |place: &usize| !(reads_last && matches!(waiting[*place].1, Waiting::Datagram(_)));
        let oldest = if is_busy { signals.start } else { (0..signals.start).find(goes_ahead).unwrap_or(0) };
        let (came, first) = waiting.remove(signals.into_iter().find(is_end).unwrap_or(oldest))?;
        self.resumed = Some(node);
        Some((node, came, first))
    }
}

/// Signals stay behind the other inputs. No thread runs until the last has been given, so a handler is the first code to run, and
/// all that came during the pause is in the node's queues by then.
fn add(waiting: &mut VecDeque<(VirtualTime, Waiting)>, now: VirtualTime, input: Waiting) {
    let time = if matches!(input, Waiting::Signal(..)) { VirtualTime::NEVER } else { now };
    waiting.insert(waiting.partition_point(|&(came, _)| came <= time), (time, input));
}
