//! Pauses, and the inputs that wait until a node resumes.

use super::World;
use super::turns::InterruptedTurn;
use crate::dice::{Branch, follow};
use crate::queue::{Due, Task};
use crate::record::RecordKind;
use seedbed_format::{EventId, NodeId, VirtualTime};

/// Something that a node has still to do because it was paused.
pub(super) enum Waiting {
    RestOfTurn(Box<InterruptedTurn>),
    Datagram(u32),
    Timer(Due, u64),
    Synced { id: EventId, token: u64 },
    Command { id: EventId, bytes: Vec<u8> },
}

impl World {
    /// Pauses a running node until `end`.
    pub fn pause(&mut self, node: NodeId, id: EventId, end: VirtualTime, decided: bool) {
        let resumption = follow(id, Branch::End, 0);
        self.nodes[node.index()].pause = Some(resumption);
        self.record(id, None, node, decided, RecordKind::Pause);
        self.schedule(end, resumption, Task::Resume(node));
    }

    /// Stops a node until the scenario resumes or crashes it, even if it is down or a fault has paused it already.
    pub fn pause_by_script(&mut self, node: NodeId, id: EventId) {
        if let Some(turn) = self.interrupt_turn(node) {
            self.nodes[node.index()].waiting.push_front(Waiting::RestOfTurn(turn));
        }
        let state = &mut self.nodes[node.index()];
        state.paused_by_script = true;
        // Replacing the resumption's id cancels the one that a fault has queued.
        if state.up && state.pause.replace(follow(id, Branch::End, 0)).is_none() {
            self.record(id, None, node, false, RecordKind::Pause);
        }
    }

    /// Ends any pause of the node. If the pause put off its boot, it boots.
    pub fn resume_by_script(&mut self, node: NodeId) {
        let state = &mut self.nodes[node.index()];
        let was_paused_by_script = std::mem::take(&mut state.paused_by_script);
        if let Some(resumption) = state.pause {
            self.resume_if_awaited(node, resumption);
        } else if was_paused_by_script {
            self.boot_if_due(node);
        }
    }

    pub(super) fn resume_if_awaited(&mut self, node: NodeId, id: EventId) {
        if self.nodes[node.index()].pause.take_if(|awaited| *awaited == id).is_some() {
            self.resumed = Some(node);
            self.record(id, None, node, false, RecordKind::Resume);
        }
    }

    /// Keeps the input for later if the node is paused, and says whether it did.
    #[inline]
    pub(super) fn keep_if_paused(&mut self, node: NodeId, input: impl FnOnce() -> Waiting) -> bool {
        let state = &mut self.nodes[node.index()];
        if state.pause.is_some() {
            state.waiting.push_back(input());
        }
        state.pause.is_some()
    }

    /// Gives the node that has just resumed the oldest thing that waited, and says whether there was one.
    #[inline]
    pub fn take_waiting_input(&mut self) -> bool {
        let Some(node) = self.resumed else { return false };
        let state = &mut self.nodes[node.index()];
        let Some(waiting) = state.waiting.pop_front_if(|_| state.pause.is_none()) else {
            self.resumed = None;
            return false;
        };
        match waiting {
            Waiting::RestOfTurn(turn) => self.restore_turn(*turn),
            Waiting::Datagram(slot) => self.deliver(slot, node),
            Waiting::Timer(due, number) => self.fire_timer(due, node, number),
            Waiting::Synced { id, token } => self.report_sync(node, id, token),
            Waiting::Command { id, bytes } => self.command(node, id, &bytes),
        }
        true
    }
}
