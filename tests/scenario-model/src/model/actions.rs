//! What each line of a script does: the section "Actions" of `docs/internals/order.md`.

use seedbed_format::log::What;

use super::links::Quality;
use super::log::Predicted;
use super::nodes::{BOOT_GAP, Pauser};
use super::time::Due;
use super::turns::Input;
use super::{Failure, Model, Outcome, Stop};
use crate::notes::{Look, NodeLook, marker, note};
use crate::script::{Line, Node, Script, check_name};

impl Model<'_> {
    pub(super) fn play(&mut self, script: &Script) -> Outcome {
        match self.play_lines(script) {
            Err(Stop::Failed) if self.record.goes_on => self.outlast_scenario(),
            played => played,
        }
    }

    fn play_lines(&mut self, script: &Script) -> Outcome {
        self.queue_timed_steps();
        for (index, line) in script.lines.iter().enumerate() {
            self.line = index;
            self.log_held(Some(marker(index)))?;
            self.checks.unused_watches.retain(|name, _| !line.uses(*name));
            self.play_line(line)?;
        }
        self.log_held(Some(marker(script.lines.len())))?;
        self.end_run()
    }

    fn play_line(&mut self, line: &Line) -> Outcome {
        match line {
            Line::SetLinks(links) => self.links = *links,
            Line::SetLink { cut, least, greatest, loss_percent } => {
                self.link_rules
                    .set(cut, Quality { least: *least, greatest: *greatest, loss_percent: *loss_percent });
            }
            Line::Spare(pattern, faults) => self.link_rules.spared.push((pattern.clone(), faults.clone())),
            Line::SetLongestFault(longest) => self.faults.longest = *longest,
            Line::Allow(faults) => self.faults.allowed.clone_from(faults),
            Line::Calm => self.faults.allowed.clear(),
            Line::Declare { after, action } => self.declare(*after, action),

            Line::Start(puppet) => {
                let node = self.add_node(puppet, false)?;
                self.catch_up()?;
                self.boot(node)?;
                self.finish_turn()?;
            }
            Line::Background { puppet, after } => {
                let node = self.add_node(puppet, true)?;
                if self.node(node).present {
                    self.queue.add_at(self.now + after, Due::Input(node, Input::Boot));
                }
            }
            Line::Command(node, acts) => {
                self.order(*node, Input::Command { acts: acts.clone(), prompt: None })?
            }
            Line::Signal(node) => self.order(*node, Input::Signal)?,
            Line::AllowExits(downtime) => self.downtime_after_exit = *downtime,
            Line::CommandWithin { node, acts, span } => self.command_within(*node, acts, *span)?,
            Line::Crash(node) => self.crash(*node, None)?,
            Line::Kill(node) => self.kill(*node)?,
            Line::Restart(node) => self.restart(*node)?,
            Line::Wipe(node) => {
                self.crash(*node, None)?;
                self.wipe(*node, false)?;
            }
            Line::Relocate(node) => {
                self.crash(*node, None)?;
                self.relocate(*node);
            }
            Line::SwapAddresses(one, other) => self.swap_addresses(*one, *other)?,
            Line::Impair(node, impairment) => self.impair(*node, *impairment).and_then(|()| self.review())?,
            Line::Restore(node) => self.restore(*node).and_then(|()| self.review())?,
            Line::Pause(node) => {
                self.boot_if_due(*node)?;
                self.pause(*node, Pauser::Scenario)?;
            }
            Line::Resume(node) => {
                self.catch_up()?;
                if self.node(*node).paused.is_some() {
                    self.resume(*node)?;
                    self.catch_up()?;
                    self.boot_if_due(*node)?;
                }
            }
            Line::Partition(cut) => _ = self.partition(cut, None)?,
            Line::Heal => self.heal_all()?,

            Line::Gate { name, treatment, pattern } => self.add_gate(*name, *treatment, pattern),
            Line::Release(gate) => self.release(*gate)?,
            Line::ReleaseInAnyOrder(gate) => self.release_in_any_order(*gate)?,
            Line::ReleaseOnly(gate, pattern) => self.release_only(*gate, pattern)?,
            Line::Discard(gate) => self.discard(*gate)?,

            Line::RunFor(length) => self.run_for(*length)?,
            Line::Wait { condition, within } => {
                let sight = self.wait(None, condition, *within)?;
                self.log_held(Some(note(&sight)))?;
            }
            Line::NamedWait { name, condition, within, may_time_out } => {
                let name = Some(check_name(*name));
                let sight = match may_time_out {
                    true => self.wait_until(name, condition, self.now + within)?,
                    false => Some(self.wait(name, condition, *within)?),
                };
                self.log_held(Some(note(&sight)))?;
            }
            Line::AfterEach(rule) => self.add_after_each(*rule)?,
            Line::Watch { name, condition } => self.add_watch(*name, condition)?,
            Line::Window(window) => self.add_window(window)?,
            Line::Monitor(monitor) => self.add_monitor(monitor)?,
            Line::Look => self.log_held(Some(note(&self.look())))?,
        }
        Ok(())
    }

    /// Gives a node a command or a signal.
    fn order(&mut self, node: Node, input: Input) -> Outcome {
        if self.is_down_by_script(node) {
            return self.fail(self.incomplete(self.line));
        }
        self.node_mut(node).latest_command = self.line;
        self.boot_if_due(node)?;
        if self.node(node).present && self.node(node).boots == 0 {
            return self.fail(self.incomplete(self.line));
        }
        self.catch_up()?;
        if self.node(node).is_up() {
            self.give(node, input)?;
            self.finish_turn()?;
        } else if self.node(node).present && matches!(input, Input::Command { .. }) {
            self.log(Predicted::at(node, What::CommandLost))?;
        }
        Ok(())
    }

    pub(super) fn is_down_by_script(&self, node: Node) -> bool {
        let node = self.node(node);
        node.present && !node.is_up() && node.was_crashed_by_script
    }

    /// The failure for something that this line left undone.
    pub(super) fn incomplete(&self, line: usize) -> Failure {
        Failure { line, check: Some("checks-complete".into()), cause: None }
    }

    fn restart(&mut self, node: Node) -> Outcome {
        if self.node(node).is_up() {
            self.crash(node, None)?
        } else {
            self.kill(node)?
        }
        if self.node(node).present {
            self.catch_up()?;
            let time = self.node(node).crashed_at.map_or(0, |crash| crash + BOOT_GAP);
            if time > self.now {
                self.run_until(time)?;
            }
            self.boot(node)?;
            self.finish_turn()?;
        }
        Ok(())
    }

    /// Boots a node at once if its boot is due now, and has not been put off by a pause.
    fn boot_if_due(&mut self, node: Node) -> Outcome {
        if self.node(node).paused.is_none() && self.queue.take_boot_due(node, self.now) {
            self.catch_up()?;
            self.boot(node)?;
            self.finish_turn()?;
        }
        Ok(())
    }

    fn look(&self) -> Look {
        let node_look = |number| {
            let node = self.node(number);
            NodeLook {
                address: self.address(number).socket_address(),
                is_up: node.is_up(),
                is_paused: node.is_up() && node.paused.is_some(),
                boots: node.boots,
                published: std::array::from_fn(|name| self.published(number, name, self.checks.facts.len())),
                cut_from: self.present_nodes().filter(|other| self.network.is_cut(number, *other)).collect(),
            }
        };
        let held = self.gates.iter().filter(|(_, gate)| !gate.held.is_empty()).map(|(name, gate)| {
            (*name, gate.held.iter().map(|flight| self.network.flights[*flight].datagram).collect())
        });
        Look {
            nodes: self.present_nodes().map(node_look).collect(),
            held: held.collect(),
            shown: self.shown_to_monitors(),
        }
    }
}
