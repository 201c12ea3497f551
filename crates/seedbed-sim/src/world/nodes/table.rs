//! The state of each node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use seedbed_format::{EventId, Exit, NodeId, VirtualTime};

use super::past;
use super::past::Status;
use super::stalled_thread::StalledThread;
use super::timers::{Timer, Timers};
use super::waiting::Waiting;
use super::work::Work;
use crate::dice::{Branch, follow};
use crate::log::Log;
use crate::queue::{Due, Task};
use crate::record::{COMMAND_TAG, RecordKind};
use crate::world::timeline::Timeline;
use seedbed_machine::address::NODES_MAX;
use seedbed_machine::disk::DiskLog;
use seedbed_machine::port::PowerOn;

/// No node boots sooner than this after its crash, so even a clock that counts milliseconds has moved on.
const RESTART_TIME: Duration = Duration::from_millis(1);

pub(crate) struct NodeState {
    pub name: String,
    /// False for a node that the schedule leaves out.
    pub present: bool,
    /// Whether shrinking may leave it out.
    pub removable: bool,
    pub up: bool,
    pub boots: u32,
    /// The id of its latest boot, or of its first if it has not booted yet.
    pub boot_id: EventId,
    /// When its machine last started, unless that was before the run.
    pub power_on: Option<PowerOn>,
    /// Whether its machine has lost power, and starts again with its next boot.
    is_off: bool,
    /// Whether its address has ever changed with no restart.
    pub has_roamed: bool,
    /// For each datagram that waited for it when it roamed, the address that it had reached.
    reached: BTreeMap<EventId, IpAddr>,
    /// When its machine was suspended, and by which event, until it wakes.
    pub asleep: Option<(VirtualTime, EventId)>,
    /// For how long its machine has been suspended since it last started.
    pub slept: Duration,
    /// For how long this boot has been paused or asleep.
    pub halted: Duration,
    /// While it is paused, the id of the event that will resume it.
    pub pause: Option<EventId>,
    /// When its latest pause began.
    pub(super) paused_at: VirtualTime,
    pub(super) work: Option<Work>,
    /// What its next turn is told, if it has been paused since its last.
    pub(super) resumption: Option<(seedbed_machine::port::Resumption, VirtualTime)>,
    /// Whether this boot gets a turn at the end of each pause.
    pub(super) hears_resumptions: bool,
    /// The position at which the log ended when the scenario declared it.
    pub declared_at: usize,
    /// Whether time had passed by then, or a command had been given.
    pub is_newcomer: bool,
    /// Whether the scenario has paused it. It may be down, and then does not boot.
    pub paused_by_script: bool,
    /// Whether the scenario has taken it down, and it has not booted since.
    pub down_by_script: bool,
    /// Whether a step that the scenario declared has taken it down for good, and it has not booted since.
    pub is_declared_gone: bool,
    /// Whether a strategy's step has taken it down, and it has not booted since.
    pub down_by_strategy: bool,
    /// Whether the scenario has sent its latest boot a signal.
    pub is_signalled: bool,
    /// How its latest boot ended, if that was not by a crash.
    pub exit: Option<Exit>,
    pub disk: DiskLog,
    pub published: BTreeMap<String, Published>,
    /// The log's position after the input of its latest turn, or after its crash if that came later.
    pub latest_turn: usize,
    /// When it last read datagrams that had waited in its sockets, from the arrival of the first.
    pub late_read: Option<Range<VirtualTime>>,
    /// Until when one of its UDP sockets is not writable, or last was not.
    pub full_until: VirtualTime,
    /// It cannot boot before this time.
    pub earliest_boot: VirtualTime,
    /// The time and id of its next boot. A queued boot with another id has been cancelled.
    next_boot: Option<(VirtualTime, EventId)>,
    /// What it has still to do because of a pause or its work, oldest first, each with the time at which it came.
    pub(super) waiting: VecDeque<(VirtualTime, Waiting)>,
    /// Its threads whose stalls have not ended.
    pub stalled: Vec<StalledThread>,
    pub past: past::Past,
}

impl NodeState {
    #[inline]
    pub fn status(&self) -> Status {
        Status { is_up: self.up, is_paused: self.pause.is_some(), boots: self.boots, exit: self.exit }
    }

    /// Whether its inputs wait, since it is paused or is a busy plain node.
    #[inline]
    pub fn is_held(&self) -> bool {
        self.pause.is_some() || self.work.is_some()
    }

    /// Whether the scenario has taken it down, by an action or by a declared step with no end.
    pub fn is_taken_down(&self) -> bool {
        self.down_by_script || self.is_declared_gone
    }

    /// Whether it takes part in the run, and has never booted.
    pub fn has_yet_to_boot(&self) -> bool {
        self.present && self.boots == 0
    }

    /// Whether it is running, or is only waiting for a fault to end or for its boot.
    pub fn will_run(&self) -> bool {
        !self.paused_by_script
            && (self.up || self.next_boot.is_some_and(|(time, _)| time != VirtualTime::NEVER))
    }

    /// Call this before the status changes, and before that is logged.
    pub(super) fn keep_status(&mut self, log: &Log) {
        self.past.keep_status(self.status(), log);
    }
}

/// The value that a node last published under some name.
pub(crate) struct Published {
    pub bytes: Vec<u8>,
    pub value_type: Vec<u8>,
    /// The log's position after the publication.
    pub position: usize,
}

/// Every declared node. It reads as a slice indexed by node, and changes only through its methods.
#[derive(Default)]
pub(crate) struct NodeTable {
    pub(crate) unfinished_lines: super::unfinished_lines::UnfinishedLines,
    pub code_points: crate::code_points::Passes,
    /// Whether a resumed node runs after each datagram that waited, and not only after the last.
    pub splits_backlogs: bool,
    /// The nodes that are not under test. They need not have been declared yet.
    pub not_ours: BTreeSet<NodeId>,
    pub(super) states: Vec<NodeState>,
    pub(super) timers: Timers,
    /// The node that has just resumed, until it has handled what waited.
    pub(super) resumed: Option<NodeId>,
}

impl std::ops::Deref for NodeTable {
    type Target = [NodeState];

    #[inline]
    fn deref(&self) -> &[NodeState] {
        &self.states
    }
}

impl NodeTable {
    #[inline]
    pub fn is_ours(&self, node: NodeId) -> bool {
        !self.not_ours.contains(&node)
    }

    pub(crate) fn add(
        &mut self,
        name: String,
        present: bool,
        removable: bool,
        timeline: &Timeline,
    ) -> NodeId {
        assert!(self.len() < NODES_MAX, "a run has room for {NODES_MAX} nodes");
        let node = NodeId(self.len() as u32);
        self.timers.add_node();
        self.states.push(NodeState {
            name,
            present,
            removable,
            declared_at: timeline.log.end(),
            is_newcomer: timeline.now() > VirtualTime::ZERO || timeline.log.counts[COMMAND_TAG] > 0,
            up: false,
            boots: 0,
            boot_id: follow(timeline.root(), Branch::FirstBoot, node.0.into()),
            power_on: None,
            is_off: false,
            asleep: None,
            slept: Duration::ZERO,
            halted: Duration::ZERO,
            has_roamed: false,
            reached: BTreeMap::new(),
            pause: None,
            paused_at: VirtualTime::ZERO,
            work: None,
            resumption: None,
            hears_resumptions: false,
            paused_by_script: false,
            down_by_script: false,
            is_declared_gone: false,
            down_by_strategy: false,
            is_signalled: false,
            exit: None,
            disk: DiskLog::default(),
            published: BTreeMap::new(),
            latest_turn: 0,
            late_read: None,
            full_until: VirtualTime::ZERO,
            earliest_boot: VirtualTime::ZERO,
            next_boot: None,
            waiting: VecDeque::new(),
            stalled: Vec::new(),
            past: past::Past::default(),
        });
        node
    }

    /// Whether the node exists, is up and is not paused.
    #[inline]
    pub fn is_running(&self, node: NodeId) -> bool {
        self.get(node.index()).is_some_and(|node| node.up && node.pause.is_none())
    }

    /// Whether it would also take an input at once.
    #[inline]
    pub fn is_free(&self, node: NodeId) -> bool {
        self.get(node.index()).is_some_and(|node| node.up && !node.is_held())
    }

    pub fn note_down_by_script(&mut self, node: NodeId) {
        let state = &mut self.states[node.index()];
        state.down_by_script = state.present;
    }

    pub fn note_power_cut(&mut self, node: NodeId) {
        self.states[node.index()].is_off = true;
    }

    /// Notes that the node has left the address `former`, while the datagrams with these ids wait for it.
    pub fn note_roam(&mut self, node: NodeId, former: IpAddr, waiting: Vec<EventId>) {
        let state = &mut self.states[node.index()];
        state.has_roamed = true;
        let reached = |id| (id, state.reached.get(&id).copied().unwrap_or(former));
        state.reached = waiting.into_iter().map(reached).collect();
    }

    /// The address that a datagram had reached, if the node has roamed since.
    pub fn former_address(&self, node: NodeId, datagram: EventId) -> Option<IpAddr> {
        self[node.index()].reached.get(&datagram).copied()
    }

    pub fn note_declared_gone(&mut self, node: NodeId) {
        self.states[node.index()].is_declared_gone = true;
    }

    pub fn note_down_by_strategy(&mut self, node: NodeId) {
        self.states[node.index()].down_by_strategy = true;
    }

    pub fn note_signal(&mut self, node: NodeId) {
        self.states[node.index()].is_signalled = true;
    }

    pub fn note_exit(&mut self, node: NodeId, exit: Exit, log: &Log) {
        self.states[node.index()].keep_status(log);
        self.states[node.index()].exit = Some(exit);
    }

    /// Shows the scenario that the node's process has ended. The node stays up, so that the return excuses nothing, and
    /// so that whatever it has left running can still give itself away.
    pub(crate) fn note_return(&mut self, node: NodeId, cause: EventId, timeline: &mut Timeline) {
        self.note_exit(node, Exit::Status(0), &timeline.log);
        timeline.record(cause, Some(cause), node, false, RecordKind::Return);
    }

    /// Has the node boot at `time`, or as soon after it as it can.
    pub fn boot_at(&mut self, time: VirtualTime, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        let time = time.max(state.earliest_boot).max(timeline.now());
        state.next_boot = Some((time, id));
        timeline.schedule(time, id, Task::Boot(node));
    }

    /// The id of the node's next boot, if that is due and the scenario has not put it off.
    pub fn due_boot(&self, node: NodeId, now: VirtualTime) -> Option<EventId> {
        let state = &self[node.index()];
        let (time, id) = state.next_boot?;
        (time <= now && !state.paused_by_script).then_some(id)
    }

    pub(crate) fn boot(&mut self, node: NodeId, id: EventId, address: SocketAddr, timeline: &mut Timeline) {
        let state = &mut self.states[node.index()];
        state.keep_status(&timeline.log);
        (state.up, state.down_by_script, state.is_declared_gone) = (true, false, false);
        state.down_by_strategy = false;
        (state.boots, state.halted) = (state.boots + 1, Duration::ZERO);
        if std::mem::take(&mut state.is_off) {
            state.slept = Duration::ZERO;
            state.power_on = Some(PowerOn { boot: state.boots, time: timeline.now() });
        }
        (state.is_signalled, state.exit) = (false, None);
        state.boot_id = id;
        state.next_boot = None;
        timeline.record(id, None, node, false, RecordKind::Boot(address));
    }

    /// Cancels the node's pause and its next boot, and crashes it if it is up. Then it returns what the node had still
    /// to do.
    pub(crate) fn crash(
        &mut self,
        node: NodeId,
        id: EventId,
        decided: bool,
        timeline: &mut Timeline,
    ) -> Option<VecDeque<Waiting>> {
        let state = &mut self.states[node.index()];
        state.keep_status(&timeline.log);
        state.next_boot = None;
        (state.pause, state.work) = (None, None);
        state.paused_by_script = false;
        // A step that takes the place of a strategy's outage keeps its node down as long as any other.
        if std::mem::take(&mut state.down_by_strategy) && decided {
            state.earliest_boot = timeline.now() + RESTART_TIME;
        }
        if !std::mem::take(&mut state.up) {
            return None;
        }
        timeline.record(id, None, node, decided, RecordKind::Crash);
        for (name, value) in std::mem::take(&mut state.published) {
            state.past.keep_value(name, Some(value), &timeline.log);
        }
        state.stalled.clear();
        state.earliest_boot = timeline.now() + RESTART_TIME;
        state.latest_turn = timeline.log.end();
        self.timers.clear(node);
        Some(state.waiting.drain(..).map(|(_, waiting)| waiting).collect())
    }

    /// Notes that the entry before this position of the log is the input of the node's latest turn.
    #[inline]
    pub(crate) fn note_turn(&mut self, node: NodeId, position: usize) {
        self.states[node.index()].latest_turn = position;
    }

    pub(crate) fn note_late_read(&mut self, node: NodeId, wait: Range<VirtualTime>) {
        self.states[node.index()].late_read = Some(wait);
    }

    pub(crate) fn note_full_socket(&mut self, node: NodeId, until: VirtualTime) {
        let state = &mut self.states[node.index()];
        state.full_until = state.full_until.max(until);
    }

    pub(crate) fn disk(&mut self, node: NodeId) -> &mut DiskLog {
        &mut self.states[node.index()].disk
    }

    #[inline]
    pub(crate) fn stalled(&mut self, node: NodeId) -> &mut Vec<StalledThread> {
        &mut self.states[node.index()].stalled
    }

    /// Keeps and logs a value that the node has published while it handled `cause`.
    pub(crate) fn publish(
        &mut self,
        node: NodeId,
        cause: EventId,
        name: &str,
        value: &[u8],
        value_type: &[u8],
        timeline: &mut Timeline,
    ) {
        let spans = [name.as_bytes(), value, value_type].map(|bytes| timeline.log.bytes.store(bytes));
        timeline.record(cause, Some(cause), node, false, RecordKind::Publish(spans[0], spans[1], spans[2]));
        let published =
            Published { bytes: value.into(), value_type: value_type.into(), position: timeline.log.end() };
        let state = &mut self.states[node.index()];
        let replaced = state.published.insert(name.into(), published);
        state.past.keep_value(name.into(), replaced, &timeline.log);
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        &self.timers
    }

    #[inline]
    pub(crate) fn set_timer(&mut self, node: NodeId, number: u64, timer: Timer, timeline: &mut Timeline) {
        self.timers.set(node, number, timer);
        timeline.schedule(timer.deadline, timer.id, Task::Timer(node, number));
    }

    #[inline]
    pub(crate) fn remove_timer(&mut self, node: NodeId, number: u64) {
        self.timers.remove(node, number);
    }

    /// Whether this is the expiry of a timer that is no longer set.
    pub(crate) fn is_cancelled_timer(&self, due: Due) -> bool {
        matches!(due.task, Task::Timer(node, number) if self.timers.due(due, node, number).is_none())
    }
}
