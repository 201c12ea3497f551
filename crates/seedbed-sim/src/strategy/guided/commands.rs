//! Aims the commands whose moments the scenario has left open.
//!
//! A command races with the other inputs of its node, so it is moved next to one of them: just before or after a datagram
//! arrives, just before a timer fires, or just after any turn.

use crate::dice::Dice;
use crate::strategy::interface::Move;
use crate::strategy::view::{HandledEvent, Outgoing, RunView};
use rustc_hash::FxHashSet;
use seedbed_format::{EventId, NodeId, VirtualTime};

/// Each command takes an opportunity once in so many times. Those with long odds reach the later inputs, or else keep the
/// moment that the seed gave them.
const ODDS: [u64; 4] = [2, 6, 24, 200];

pub(super) struct CommandAimer {
    dice: Dice,
    /// Chooses each command's odds. It never advances.
    odds: Dice,
    aimed: FxHashSet<EventId>,
}

impl CommandAimer {
    pub fn new(dice: Dice) -> Self {
        Self { odds: dice.fork(0), dice, aimed: FxHashSet::default() }
    }

    pub fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        if !view.commands(datagram.to).is_empty() {
            let offset = if self.dice.chance(2, 3) { -1 } else { 1 };
            self.offer(datagram.to, view.now() + datagram.latency, offset, view, moves);
        }
    }

    pub fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        if view.commands(event.node).is_empty() {
            return;
        }
        match view.timers(event.node).map(|timer| timer.deadline).min() {
            Some(deadline) if self.dice.chance(1, 3) => self.offer(event.node, deadline, -1, view, moves),
            _ => self.offer(event.node, view.now(), 1, view, moves),
        }
    }

    /// Offers the moment that lies `offset` nanoseconds from an input to each of the node's commands that has no aim yet.
    fn offer(
        &mut self,
        node: NodeId,
        input: VirtualTime,
        offset: i64,
        view: &dyn RunView,
        moves: &mut Vec<Move>,
    ) {
        let at = VirtualTime(input.0.saturating_add_signed(offset));
        for command in view.commands(node) {
            let odds = *self.odds.fork(command.id.0).pick(&ODDS).expect("there are odds");
            let is_possible = at > view.now() && (command.earliest..=command.latest).contains(&at);
            if is_possible && self.dice.chance(1, odds) && self.aimed.insert(command.id) {
                moves.push(Move::Command { node, id: command.id, at });
            }
        }
    }
}
