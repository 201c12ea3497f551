//! Nodes' lives: boots, pauses and crashes, and the inputs that wait while a node is paused.

use super::{Cue, World};
use crate::dice::{Branch, follow};
use crate::disk::Syncs;
use crate::fact::Deed;
use crate::queue::{Due, Task};
use crate::{Loss, Process, address};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

pub(crate) struct NodeState {
    /// False for a node that the schedule leaves out.
    pub present: bool,
    pub up: bool,
    pub boots: u32,
    pub boot_id: EventId,
    pub address: SocketAddr,
    /// The id of the resumption that will end its pause.
    pub pause: Option<EventId>,
    pub disk: Syncs,
    pub name: String,
    pub removable: bool,
    pub published: BTreeMap<String, Vec<u8>>,
    moves: u32,
    /// The queued boot that may still start it.
    awaited_boot: Option<(VirtualTime, EventId)>,
    backlog: Vec<Deferred>,
}

/// An input that fell due during a pause.
pub(crate) enum Deferred {
    Datagram(u32),
    Timer(Due, NodeId, u64),
    Synced { node: NodeId, boot: u32, id: EventId, token: u64 },
    Command { node: NodeId, id: EventId, bytes: Vec<u8> },
}

impl World {
    pub fn add_node(&mut self, name: String, removable: bool, process: Option<Box<dyn Process>>) -> NodeId {
        assert!(self.nodes.len() < address::NODES_MAX, "a run has room for {} nodes", address::NODES_MAX);
        let node = NodeId(self.nodes.len() as u32);
        self.timers.add_node();
        let present = process.is_some();
        self.processes.add(process);
        self.nodes.push(NodeState {
            present,
            up: false,
            boots: 0,
            boot_id: follow(self.root, Branch::FirstBoot, node.0.into()),
            address: address::of(node, 0),
            pause: None,
            disk: Syncs::default(),
            name,
            removable,
            published: BTreeMap::new(),
            moves: 0,
            awaited_boot: None,
            backlog: Vec::new(),
        });
        node
    }

    /// Whether the node exists, is up and is not paused.
    #[inline]
    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|node| node.up && node.pause.is_none())
    }

    pub fn boot_at(&mut self, time: VirtualTime, node: NodeId, id: EventId) {
        self.nodes[node.index()].awaited_boot = Some((time, id));
        self.schedule(time.max(self.now), id, Task::Boot(node));
    }

    pub(super) fn boot_if_awaited(&mut self, node: NodeId, id: EventId) {
        if self.nodes[node.index()].awaited_boot.is_some_and(|(_, awaited)| awaited == id) {
            self.boot(node, id);
        }
    }

    /// Boots the node if it would boot at this instant anyway, so that the scenario can act on it.
    pub fn boot_if_due(&mut self, node: NodeId) {
        if let Some((_, id)) = self.nodes[node.index()].awaited_boot.filter(|&(time, _)| time <= self.now) {
            self.boot(node, id);
        }
    }

    pub fn boot(&mut self, node: NodeId, id: EventId) {
        let state = &mut self.nodes[node.index()];
        (state.up, state.boot_id, state.awaited_boot) = (true, id, None);
        state.boots += 1;
        let address = state.address;
        self.record(id, None, node, false, Deed::Boot(address));
        self.activate(node, id, id, Cue::Boot);
    }

    /// Takes the node's memory, timers, waiting inputs and unsynced writes, and any boot it awaits.
    pub fn crash(&mut self, node: NodeId, id: EventId, decided: bool) {
        let state = &mut self.nodes[node.index()];
        state.awaited_boot = None;
        if !std::mem::take(&mut state.up) {
            return;
        }
        self.processes.crash(node, std::mem::take(&mut state.disk).durable_writes);
        state.published.clear();
        state.pause = None;
        let backlog = std::mem::take(&mut state.backlog);
        self.timers.clear(node);
        self.record(id, None, node, decided, Deed::Crash);
        for deferred in backlog {
            if let Deferred::Datagram(slot) = deferred {
                self.lose(slot, Loss::Down, false);
            }
        }
    }

    pub fn wipe(&mut self, node: NodeId, id: EventId, decided: bool) {
        self.processes.wipe(node);
        self.record(id, None, node, decided, Deed::Wipe);
    }

    pub fn relocate(&mut self, node: NodeId) {
        let state = &mut self.nodes[node.index()];
        state.moves += 1;
        state.address = address::of(node, state.moves);
    }

    /// Pauses a running node until `end`.
    pub fn pause(&mut self, node: NodeId, id: EventId, end: VirtualTime, decided: bool) {
        let resumption = follow(id, Branch::End, 0);
        self.nodes[node.index()].pause = Some(resumption);
        self.record(id, None, node, decided, Deed::Pause);
        self.schedule(end, resumption, Task::Resume(node));
    }

    /// Pauses a node until the scenario resumes it, even if a fault has paused it already.
    pub fn pause_for_good(&mut self, node: NodeId, id: EventId) {
        if self.is_running(node) {
            self.take_back_inputs(node);
            self.pause(node, id, VirtualTime::NEVER, false);
        } else if let Some(resumption) = &mut self.nodes[node.index()].pause {
            *resumption = follow(id, Branch::End, 0);
        }
    }

    /// Returns to the node's backlog what it has not handled since it resumed.
    pub fn take_back_inputs(&mut self, node: NodeId) {
        let (own, others): (VecDeque<_>, _) =
            std::mem::take(&mut self.resumed).into_iter().partition(|&(owner, _)| owner == node);
        self.resumed = others;
        self.nodes[node.index()].backlog.splice(..0, own.into_iter().map(|(_, input)| input));
    }

    pub fn resume_if_awaited(&mut self, node: NodeId, id: EventId) {
        let state = &mut self.nodes[node.index()];
        if state.pause.take_if(|awaited| *awaited == id).is_some() {
            self.resumed.extend(state.backlog.drain(..).map(|input| (node, input)));
            self.record(id, None, node, false, Deed::Resume);
        }
    }

    /// Keeps the input for later if the node is paused, and says whether it did.
    #[inline]
    pub(super) fn defer(&mut self, node: NodeId, input: impl FnOnce() -> Deferred) -> bool {
        let state = &mut self.nodes[node.index()];
        if state.pause.is_some() {
            state.backlog.push(input());
        }
        state.pause.is_some()
    }

    pub(super) fn handle_deferred(&mut self, deferred: Deferred) {
        match deferred {
            Deferred::Datagram(slot) => self.deliver(slot),
            Deferred::Timer(due, node, number) => self.fire_timer(due, node, number),
            Deferred::Synced { node, boot, id, token } => self.report_sync(node, boot, id, token),
            Deferred::Command { node, id, bytes } => self.offer_command(node, id, &bytes),
        }
    }

    #[inline]
    pub(super) fn fire_timer(&mut self, due: Due, node: NodeId, number: u64) {
        let Some(&timer) = self.timers.due(due, node, number) else { return };
        if !self.defer(node, || Deferred::Timer(due, node, number)) {
            self.timers.remove(node, number);
            self.record(timer.id, Some(timer.cause), node, false, Deed::Timer(timer.token, timer.peer));
            self.activate(node, timer.id, timer.id, Cue::Timer(timer.token, timer.peer));
        }
    }

    /// The disk finishes on time even while its node is paused.
    pub(super) fn finish_sync(&mut self, node: NodeId, id: EventId) {
        let state = &mut self.nodes[node.index()];
        let boot = state.boots;
        if let Some(token) = state.disk.finish_sync(id) {
            self.report_sync(node, boot, id, token);
        }
    }

    fn report_sync(&mut self, node: NodeId, boot: u32, id: EventId, token: u64) {
        let state = &self.nodes[node.index()];
        if state.up && state.boots == boot && !self.defer(node, || Deferred::Synced { node, boot, id, token })
        {
            self.record(id, None, node, false, Deed::Synced(token));
            self.activate(node, id, id, Cue::Synced(token));
        }
    }

    /// Gives a node the scenario's command: at once, after the inputs that waited through a pause,
    /// or never if it is down.
    pub fn command(&mut self, node: NodeId, id: EventId, bytes: &[u8]) {
        if self.resumed.iter().any(|&(owner, _)| owner == node) {
            self.resumed.push_back((node, Deferred::Command { node, id, bytes: bytes.into() }));
        } else {
            self.offer_command(node, id, bytes);
        }
    }

    fn offer_command(&mut self, node: NodeId, id: EventId, bytes: &[u8]) {
        if self.nodes[node.index()].up
            && !self.defer(node, || Deferred::Command { node, id, bytes: bytes.into() })
        {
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
        let stored = self.outbox.store(bytes);
        self.record(cause, None, node, decided, Deed::Command(stored));
        self.activate(node, id, cause, Cue::Command(bytes));
    }
}
