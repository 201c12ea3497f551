//! Nodes' lives: boots and crashes, and the inputs that do not come over the network.

use super::pauses::Waiting;
use super::{InputKind, World};
use crate::dice::{Branch, follow};
use crate::disk::{DiskLog, Survivors};
use crate::queue::{Due, Task};
use crate::record::RecordKind;
use crate::{Loss, Program, address};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// No node boots sooner than this after its crash, so even a clock that counts milliseconds has moved on.
const RESTART_TIME: Duration = Duration::from_millis(1);

pub(crate) struct NodeState {
    /// False for a node that the schedule leaves out.
    pub present: bool,
    pub up: bool,
    pub boots: u32,
    pub boot_id: EventId,
    pub address: SocketAddr,
    /// The id of the resumption that will end its pause.
    pub pause: Option<EventId>,
    /// Whether the scenario has paused it. It may be down, and then does not boot.
    pub paused_by_script: bool,
    pub disk: DiskLog,
    pub name: String,
    pub removable: bool,
    pub published: BTreeMap<String, Published>,
    /// The log's position after the input of its latest turn, or after its crash if that came later.
    pub latest_turn: usize,
    /// It cannot boot before this time.
    pub earliest_boot: VirtualTime,
    moves: u32,
    /// The queued boot that may still start it.
    awaited_boot: Option<(VirtualTime, EventId)>,
    /// What it has still to do because of a pause, oldest first.
    pub(super) waiting: VecDeque<Waiting>,
}

/// The value that a node last published under some name.
pub(crate) struct Published {
    pub bytes: Vec<u8>,
    pub value_type: Vec<u8>,
    /// The log's position after the publication.
    pub position: usize,
}

impl World {
    pub fn add_node(&mut self, name: String, removable: bool, program: Option<Program>) -> NodeId {
        assert!(self.nodes.len() < address::NODES_MAX, "a run has room for {} nodes", address::NODES_MAX);
        let node = NodeId(self.nodes.len() as u32);
        self.timers.add_node();
        let present = program.is_some();
        self.processes.add(program);
        self.nodes.push(NodeState {
            present,
            up: false,
            boots: 0,
            boot_id: follow(self.root, Branch::FirstBoot, node.0.into()),
            address: address::of(node, 0),
            pause: None,
            paused_by_script: false,
            disk: DiskLog::default(),
            name,
            removable,
            published: BTreeMap::new(),
            latest_turn: 0,
            earliest_boot: VirtualTime::ZERO,
            moves: 0,
            awaited_boot: None,
            waiting: VecDeque::new(),
        });
        node
    }

    /// Whether the node exists, is up and is not paused.
    #[inline]
    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|node| node.up && node.pause.is_none())
    }

    /// Has the node boot at `time`, or as soon after it as it can.
    pub fn boot_at(&mut self, time: VirtualTime, node: NodeId, id: EventId) {
        let state = &mut self.nodes[node.index()];
        let time = time.max(state.earliest_boot).max(self.now);
        state.awaited_boot = Some((time, id));
        self.schedule(time, id, Task::Boot(node));
    }

    pub(super) fn boot_if_awaited(&mut self, node: NodeId, id: EventId) {
        if self.due_boot(node) == Some(id) {
            self.boot(node, id);
        }
    }

    /// The id of the node's boot, if that is due and the scenario has not put it off.
    pub fn due_boot(&self, node: NodeId) -> Option<EventId> {
        let state = &self.nodes[node.index()];
        let (time, id) = state.awaited_boot?;
        (time <= self.now && !state.paused_by_script).then_some(id)
    }

    pub fn boot_if_due(&mut self, node: NodeId) {
        if let Some(id) = self.due_boot(node) {
            self.boot(node, id);
        }
    }

    pub fn boot(&mut self, node: NodeId, id: EventId) {
        let state = &mut self.nodes[node.index()];
        (state.up, state.boot_id, state.awaited_boot) = (true, id, None);
        state.boots += 1;
        let address = state.address;
        self.record(id, None, node, false, RecordKind::Boot(address));
        self.start_turn(node, id, id, InputKind::Boot);
    }

    /// Takes the rest of the node's turn, its memory, timers, waiting inputs and unsynced writes, and any boot that
    /// it awaits.
    pub fn crash(&mut self, node: NodeId, id: EventId, decided: bool) {
        let state = &mut self.nodes[node.index()];
        (state.awaited_boot, state.pause, state.paused_by_script) = (None, None, false);
        if !std::mem::take(&mut state.up) {
            return;
        }
        let DiskLog { durable_writes, unsynced, .. } = std::mem::take(&mut state.disk);
        state.published.clear();
        (state.earliest_boot, state.latest_turn) = (self.now + RESTART_TIME, self.log.end() + 1);
        let waiting = std::mem::take(&mut state.waiting);
        self.timers.clear(node);
        self.record(id, None, node, decided, RecordKind::Crash);
        let unsynced = self.keep_writes(node, id, &unsynced);
        self.processes.crash(node, &Survivors { durable_writes, unsynced });
        for unfinished in self.interrupt_turn(node).map(Waiting::RestOfTurn).into_iter().chain(waiting) {
            match unfinished {
                Waiting::RestOfTurn(turn) => self.cut_off_turn(&turn),
                Waiting::Datagram(slot) => self.lose(slot, Loss::Down, false),
                Waiting::Timer(..) | Waiting::Synced { .. } | Waiting::Command { .. } => {}
            }
        }
    }

    pub fn wipe(&mut self, node: NodeId, id: EventId, decided: bool) {
        self.processes.wipe(node);
        self.record(id, None, node, decided, RecordKind::Wipe);
    }

    pub fn relocate(&mut self, node: NodeId) {
        let state = &mut self.nodes[node.index()];
        state.moves += 1;
        state.address = address::of(node, state.moves);
    }

    #[inline]
    pub(super) fn fire_timer(&mut self, due: Due, node: NodeId, number: u64) {
        let Some(&timer) = self.timers.due(due, node, number) else { return };
        if !self.keep_if_paused(node, || Waiting::Timer(due, number)) {
            self.timers.remove(node, number);
            self.record(timer.id, Some(timer.cause), node, false, RecordKind::Timer(timer.token, timer.peer));
            self.start_turn(node, timer.id, timer.id, InputKind::Timer(timer.token, timer.peer));
        }
    }

    /// The disk finishes on time even while its node is paused.
    pub(super) fn finish_sync(&mut self, node: NodeId, id: EventId) {
        if let Some(token) = self.nodes[node.index()].disk.finish_sync(id) {
            self.report_sync(node, id, token);
        }
    }

    pub(super) fn report_sync(&mut self, node: NodeId, id: EventId, token: u64) {
        if !self.keep_if_paused(node, || Waiting::Synced { id, token }) {
            self.record(id, None, node, false, RecordKind::Synced(token));
            self.start_turn(node, id, id, InputKind::Synced(token));
        }
    }

    /// Gives a node the scenario's command: at once, when it resumes, or never if it is down.
    pub fn command(&mut self, node: NodeId, id: EventId, bytes: &[u8]) {
        let waiting = || Waiting::Command { id, bytes: bytes.into() };
        if self.nodes[node.index()].up && !self.keep_if_paused(node, waiting) {
            self.give_command(node, id, id, bytes, false);
        }
    }

    pub(super) fn give_command(
        &mut self,
        node: NodeId,
        id: EventId,
        cause: EventId,
        bytes: &[u8],
        decided: bool,
    ) {
        let stored = self.log.bytes.store(bytes);
        self.record(cause, None, node, decided, RecordKind::Command(stored));
        self.start_turn(node, id, cause, InputKind::Command(stored));
    }
}
