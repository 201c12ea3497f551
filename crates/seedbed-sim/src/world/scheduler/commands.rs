//! Commands that are given exactly once, at a moment within a span that the schedule decides.

use super::pending_commands::Commands;
use super::state::Scheduler;
use crate::Dice;
use crate::queue::Task;
use crate::record::{NO_NODE, RecordKind};
use crate::strategy::PendingCommand;
use crate::world::network::TICK;
use crate::world::state::World;
use crate::world::timeline::Timeline;
use seedbed_format::schedule::Decision;
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::ops::Range;
use std::time::Duration;

/// The seed's choice of how far into its span a command comes. The two ends are likely, and so is a short delay.
fn draw_delay(mut dice: Dice, longest: Duration) -> Duration {
    match dice.below(8) {
        0 => Duration::ZERO,
        1 | 2 => longest,
        3 | 4 => dice.spread(TICK.max(longest / 1024)..longest),
        _ => dice.duration(Duration::ZERO..longest),
    }
}

impl Scheduler {
    /// Queues a command for its moment. A replay that does not list that moment takes the start of the span.
    pub fn add_command(
        &mut self,
        node: NodeId,
        id: EventId,
        bytes: Vec<u8>,
        span: Range<VirtualTime>,
        timeline: &mut Timeline,
    ) {
        let longest = (span.end.max(span.start) - span.start).saturating_sub(TICK);
        let delay = match &self.replay {
            Some(replay) => replay.moments.get(&id).copied().unwrap_or_default(),
            None => draw_delay(self.vary(Dice::new(id.0, "moment")), longest),
        };
        let (earliest, latest) = (span.start, span.start + longest);
        let due = latest.min(earliest + delay);
        let Commands { pending, bytes: encodings, end, .. } = &mut self.commands;
        pending.resize_with(pending.len().max(node.index() + 1), Vec::new);
        pending[node.index()].push(PendingCommand { id, earliest, latest, due });
        encodings.insert(id, bytes);
        *end = (latest + TICK).max(*end);
        timeline.schedule(due, id, Task::Command(node));
        self.is_strategy_active = true;
    }

    /// Gives each pending command a fresh moment in what is left of its span.
    pub(super) fn redraw_moments(&mut self, timeline: &mut Timeline) {
        for (node, commands) in (0..).map(NodeId).zip(self.commands.pending.clone()) {
            for PendingCommand { id, earliest, latest, .. } in commands {
                let first = earliest.max(timeline.now() + TICK).min(latest);
                let delay = draw_delay(self.vary(Dice::new(id.0, "moment")), latest - first);
                self.commands.move_to(latest.min(first + delay), node, id, timeline);
            }
        }
    }

    /// Records the moments that the attempt did not reach. Without them, a replay would give those commands early.
    pub fn record_unreached_moments(&mut self) {
        for (node, commands) in (0..).map(NodeId).zip(std::mem::take(&mut self.commands.pending)) {
            commands.into_iter().for_each(|command| _ = self.record_moment(node, command));
        }
    }

    /// Records a command's moment as a decision and returns its delay, unless it is the start of the span.
    fn record_moment(&mut self, node: NodeId, command: PendingCommand) -> Option<Duration> {
        let (id, delay) =
            (command.id, Some(command.due - command.earliest).filter(|delay| !delay.is_zero())?);
        self.applied.push(Decision::Moment { node, id, delay });
        let is_changed = self.replay.as_ref().is_some_and(|replay| replay.moments[&id] != delay);
        self.applied.unlisted += usize::from(is_changed);
        Some(delay)
    }
}

impl World {
    /// Records the moment of a command as a decision, and gives the command if its node is running.
    pub(in crate::world) fn reach_command(&mut self, node: NodeId, id: EventId) {
        let Self { scheduler, timeline, .. } = self;
        let Some(command) = scheduler.commands.due_at(timeline.now(), node, id) else { return };
        scheduler.commands.pending[node.index()].retain(|other| other.id != id);
        scheduler.commands.overdue.push((node, id));
        if let Some(delay) = scheduler.record_moment(node, command) {
            let text = format!(
                "this moment, {delay:?} into its span, for a command to {}",
                self.nodes[node.index()].name
            );
            let text = timeline.log.bytes.store(text.as_bytes());
            timeline.record(id, None, NO_NODE, true, RecordKind::Choice(text));
        }
        self.queue_overdue_commands(node);
        self.give_overdue_command();
    }

    /// Whether an overdue command's node is running, or will run again without the scenario's doing.
    pub fn owes_a_command(&self) -> bool {
        self.scheduler.commands.overdue.iter().any(|&(node, _)| self.nodes[node.index()].will_run())
            || self.nodes.paused_with_an_order(true).is_some()
    }

    /// A node that is owed a command, and that the scenario has left down or paused.
    pub fn node_kept_from_its_command(&self) -> Option<NodeId> {
        let mut nodes = self.scheduler.commands.overdue.iter().map(|&(node, _)| node);
        nodes.find(|node| {
            let state = &self.nodes[node.index()];
            state.is_taken_down() || state.paused_by_script || state.has_yet_to_boot()
        })
    }

    /// Logs as lost the commands that still wait for their nodes, because the run is ending.
    pub fn lose_ungiven_commands(&mut self) {
        for &(node, id) in &self.scheduler.commands.overdue {
            self.timeline.record(id, None, node, false, RecordKind::CommandLost);
        }
    }

    /// The place and node of the oldest command whose moment has come and whose node is free.
    #[inline]
    pub(in crate::world) fn next_overdue_command(&self) -> Option<(usize, NodeId)> {
        let nodes = self.scheduler.commands.overdue.iter().map(|&(node, _)| node);
        nodes.enumerate().find(|&(_, node)| self.nodes.is_free(node))
    }

    /// Gives that command, and says whether there was one.
    #[inline]
    pub(in crate::world) fn give_overdue_command(&mut self) -> bool {
        self.next_overdue_command().map(|(place, _)| self.give_command_at(place)).is_some()
    }

    /// Has the node's overdue commands wait their turn, if it is busy. With a backlog it may never be free.
    pub(in crate::world) fn queue_overdue_commands(&mut self, node: NodeId) {
        for &(_, id) in self.scheduler.commands.overdue.iter().filter(|(owner, _)| *owner == node) {
            self.nodes.queue_command(node, id, self.timeline.now());
        }
    }

    /// Gives one whose turn has come.
    pub(in crate::world) fn give_queued_command(&mut self, node: NodeId, id: EventId) {
        if let Some(place) = self.scheduler.commands.overdue.iter().position(|&it| it == (node, id)) {
            self.give_command_at(place);
        }
    }

    fn give_command_at(&mut self, place: usize) {
        let Commands { overdue, bytes, .. } = &mut self.scheduler.commands;
        let (node, id) = overdue.remove(place);
        let bytes = bytes.remove(&id).expect("a command is given once");
        self.give_command(node, id, id, &bytes, false);
    }
}
