//! Signals that the scenario sends, and processes that end by themselves.

use super::failure_list::DOWNTIME_AFTER_PANIC;
use super::nodes::Waiting;
use super::state::World;
use super::turns::InputKind;
use crate::dice::{Branch, follow};
use crate::record::RecordKind;
use seedbed_format::{EventId, Exit, Failure, NodeId, Signal};

impl World {
    /// Gives a node a signal: at once even if it is busy, when it resumes, or never if it is down.
    pub fn signal(&mut self, node: NodeId, id: EventId, signal: Signal) {
        if self.nodes.is_running(node) {
            self.nodes.note_signal(node);
            self.timeline.record(id, None, node, false, RecordKind::Signal(signal));
            self.start_turn(node, id, InputKind::Signal(signal));
        } else {
            self.nodes.keep_if_held(node, self.now(), || Waiting::Signal(id, signal));
        }
    }

    /// Fails for one of the scenario's commands that nothing will read.
    #[cold]
    pub(super) fn refuse_command_after_return(&mut self, node: NodeId) {
        self.fail(Failure {
            check: "checks-complete".into(),
            cause: "a command went to a node whose `main` has returned".into(),
            circumstances: Vec::new(),
            subject: None,
            message: format!(
                "the `main` of {} has returned, so it would never get it. Keep it running, or call `sim.allow_exits`",
                self.nodes[node.index()].name
            ),
            nodes: vec![node],
            location: None,
        });
    }

    /// Ends the process of a node that has exited while it handled `cause`.
    pub(super) fn exit(&mut self, node: NodeId, cause: EventId, exit: Exit) {
        let id = follow(cause, Branch::Exit, 0);
        self.timeline.record(id, Some(cause), node, false, RecordKind::Exit(exit));
        self.nodes.note_exit(node, exit, &self.timeline.log);
        let is_supervised = !self.nodes.is_ours(node) && !self.nodes[node.index()].is_signalled;
        self.kill(node, id, false);
        if let Some(downtime) = self.exits.downtime.or(is_supervised.then_some(DOWNTIME_AFTER_PANIC)) {
            self.nodes.boot_at(self.now() + downtime, node, follow(id, Branch::End, 0), &mut self.timeline);
        }
    }
}
