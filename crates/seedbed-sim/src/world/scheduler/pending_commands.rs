//! The commands that are on their way to nodes.

use rustc_hash::FxHashMap;
use seedbed_format::{EventId, NodeId, VirtualTime};

use crate::queue::Task;
use crate::strategy::view::PendingCommand;
use crate::world::timeline::Timeline;

#[derive(Default)]
pub(crate) struct Commands {
    /// For each node, those whose moment has not come, oldest first.
    pub(super) pending: Vec<Vec<PendingCommand>>,
    /// Those whose moment came while their node was down or paused, in that order.
    pub(super) overdue: Vec<(NodeId, EventId)>,
    /// The encoding of each that has not been given.
    pub(super) bytes: FxHashMap<EventId, Vec<u8>>,
    /// When the last span ends.
    pub end: VirtualTime,
}

impl Commands {
    #[inline]
    pub fn of(&self, node: NodeId) -> &[PendingCommand] {
        self.pending.get(node.index()).map_or(&[], Vec::as_slice)
    }

    /// The command with this id, if its moment is `time`.
    pub fn due_at(&self, time: VirtualTime, node: NodeId, id: EventId) -> Option<PendingCommand> {
        self.of(node).iter().find(|command| (command.id, command.due) == (id, time)).copied()
    }

    /// Gives a command another moment in its span. The present will not do, because a replay queues the command from the
    /// start, and could take it before events that this attempt has handled already.
    pub(super) fn move_to(&mut self, at: VirtualTime, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let mut pending = self.pending.get_mut(node.index()).into_iter().flatten();
        if let Some(command) = pending.find(|command| command.id == id)
            && at > timeline.now()
            && (command.earliest..=command.latest).contains(&at)
        {
            command.due = at;
            timeline.schedule(at, id, Task::Command(node));
        }
    }
}
