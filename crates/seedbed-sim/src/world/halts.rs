//! Turns whose nodes have [halted](Halts) where the scenario may act.

use super::state::{LateOutput, World};
use super::turns::Handled;
use seedbed_format::NodeId;
use seedbed_machine::halts::Halts;
use seedbed_machine::port::Conditions;
use seedbed_machine::turn::Turn;

impl World {
    /// Runs the node of the open turn on to its next halt.
    pub(super) fn carry_on(&mut self, handled: Handled) {
        self.run_on(handled, Halts { at_input: false, ..self.awaited.halts(handled.node) });
    }

    /// Runs the node's code to the end of its turn, if it has halted in the open one, so that a crash there hides no panic.
    /// It is not run into a fault that comes with the crash, which it would never have seen. Says whether the run goes on.
    pub(super) fn run_out_before_crash(&mut self, node: NodeId) -> bool {
        let is_due = |it: &Handled| it.node == node && !self.turns.is_disturbed();
        let Some(handled) = self.turns.halted().filter(is_due) else { return true };
        self.run_on(handled, Halts::default());
        self.conclusion.is_none()
    }

    /// The same for whichever node has halted, since a failure is about to end the scenario. That node lives on, so it
    /// does meet whatever the scenario has done.
    pub fn run_out_before_failure(&mut self) {
        if let Some(handled) = self.turns.halted().filter(|_| self.conclusion.is_none()) {
            self.run_on(handled, Halts::default());
        }
    }

    fn run_on(&mut self, handled: Handled, halts: Halts) {
        let node = handled.node;
        let turn = self.describe_turn(node, handled.id);
        let turn = Turn { conditions: Conditions { halts, carries_on: true, ..turn.conditions }, ..turn };
        let (earlier_effects, failure) = self.turns.carry_on(turn, &mut *self.host);
        self.nodes.forget_resumption(node);
        self.note_backlog(node, turn.conditions.has_backlog);
        self.take_reports(node, earlier_effects);
        let printed = self.host.take_printed(node);
        if !printed.is_empty() {
            let (position, time, boot) = (self.log().end(), turn.now, turn.boot.number);
            let output = LateOutput { position, time, turn: handled.id, node, boot, printed };
            self.late_output.get_mut().push_back(output);
        }
        self.judge_turn(handled, failure);
    }
}
