//! Changes to nodes that need several parts of the world, whether the scenario or a step of the schedule makes them.

use super::impairments::Lasts;
use super::nodes::waiting::Waiting;
use super::scheduler::admitted::StepSource;
use super::state::{Prompts, World};
use crate::dice::{Branch, follow};
use crate::faults::Faults;
use crate::record::RecordKind;
use seedbed_format::log::Loss;
use seedbed_format::schedule::{Action, Impairment, Redeployment, Trigger};
use seedbed_format::{Conclusion, EventId, NodeId, VirtualTime};
use seedbed_machine::messages::Order;
use seedbed_machine::process::Program;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

impl World {
    /// Declares a node. One that the schedule leaves out has no program.
    pub fn add_node(&mut self, name: String, removable: bool, program: Option<Program>) -> NodeId {
        let node = self.nodes.add(name, program.is_some(), removable, &self.timeline);
        self.routes.add_node();
        if let (Some(recorder), Some(program)) = (&mut self.recorder, &program) {
            recorder.note_program(node, program);
        }
        let program = program.map(|program| self.turns.processes.load(program));
        self.turns.processes.tell(node, Order::Add(program));
        let stuck = &mut self.turns.stuck;
        stuck.may_stay_busy.extend(stuck.next_may_stay_busy.then_some(node));
        node
    }

    /// Cuts the node's power, which takes its process and its unsynced writes, and cancels its next boot.
    pub fn crash(&mut self, node: NodeId, id: EventId, decided: bool) {
        if !self.run_out_before_crash(node) {
            return;
        }
        self.wake(node);
        if self.has_power(node) {
            self.timeline.log.occurrences.note(Faults::RESTART, decided);
        }
        self.network.closed_ports.set_powered(node, false);
        self.nodes.note_power_cut(node);
        self.end_unfinished_lines(|writer| writer == node);
        if let Some(waiting) = self.nodes.crash(node, id, decided, &mut self.timeline) {
            self.examine_stopped_node(node);
            self.cut_disk_power(node, id);
            self.end_process(node, waiting);
        } else {
            // Its process may have ended with the power on.
            if self.nodes[node.index()].disk.has_something_to_lose() {
                self.timeline.record(id, None, node, decided, RecordKind::Crash);
            }
            self.cut_disk_power(node, id);
        }
        self.cut_stream_power(node);
    }

    /// Ends only the node's process, and cancels its next boot.
    pub fn kill(&mut self, node: NodeId, id: EventId, decided: bool) {
        if !self.run_out_before_crash(node) {
            return;
        }
        self.wake(node);
        self.end_unfinished_lines(|writer| writer == node);
        if let Some(waiting) = self.nodes.crash(node, id, decided, &mut self.timeline) {
            self.network.closed_ports.set_powered(node, true);
            self.examine_stopped_node(node);
            self.keep_disk_powered(node, id, decided);
            self.close_streams(node, id);
            self.end_process(node, waiting);
        }
    }

    /// Takes away the node's memory, the rest of its turn and the inputs that wait for it.
    fn end_process(&mut self, node: NodeId, waiting: VecDeque<Waiting>) {
        self.turns.processes.tell(node, Order::Crash);
        self.record_crash(node);
        let mut commands = Vec::new();
        for unfinished in self
            .turns
            .interrupt(node, self.timeline.now())
            .map(Waiting::RestOfTurn)
            .into_iter()
            .chain(waiting)
        {
            match unfinished {
                Waiting::RestOfTurn(turn) => self.free_input(turn.input()),
                Waiting::Datagram(slot) => self.network.lose(slot, Loss::Down, false, &mut self.timeline),
                Waiting::Command { id, .. } => commands.push(id),
                Waiting::PortClosed(id) => _ = self.network.closed_ports.take_returned(id),
                Waiting::Timer(..)
                | Waiting::OverdueCommand(_)
                | Waiting::EndOfStall(_)
                | Waiting::StreamNews(..)
                | Waiting::Resumption(_)
                | Waiting::Synced { .. }
                | Waiting::Signal(..) => {}
            }
        }
        commands
            .into_iter()
            .for_each(|id| self.timeline.record(id, None, node, false, RecordKind::CommandLost));
    }

    /// Stops a node, even in the middle of its turn, until the scenario resumes or crashes it.
    pub fn pause_by_script(&mut self, node: NodeId, id: EventId) {
        self.wake(node);
        self.nodes.pause_by_script(
            node,
            id,
            self.turns.interrupt(node, self.timeline.now()),
            &mut self.timeline,
        );
    }

    /// Puts off the boot of a node that is down. If only its process has ended, its machine sleeps meanwhile.
    pub fn suspend_while_down(&mut self, node: NodeId, id: EventId) {
        self.pause_by_script(node, id);
        if self.has_power(node) {
            self.nodes.note_sleep(node, id, self.now());
        }
    }

    /// Ends any pause of the node. If the pause put off its boot, it boots.
    pub fn resume_by_script(&mut self, node: NodeId) {
        self.wake(node);
        if self.nodes.resume_by_script(node, &mut self.timeline) {
            self.record_look_at_boot(node);
            self.boot_if_due(node);
        }
    }

    /// Ends the pause, the suspension or the work that waits for this event, if any does.
    pub(super) fn end_pause(&mut self, node: NodeId, id: EventId) {
        if self.nodes[node.index()].pause == Some(id) {
            self.wake(node);
            self.nodes.end_pause(node, id, &mut self.timeline);
        } else {
            self.nodes.end_work(node, id, &mut self.timeline);
        }
    }

    /// Starts the clocks of the node's machine again, if it is asleep. Its process stays paused.
    fn wake(&mut self, node: NodeId) {
        if let Some(slept) = self.nodes.wake(node, &mut self.timeline) {
            self.wake_streams(node, slept);
        }
    }

    /// Whether a step can restart the node now. One that the scenario relies on also replaces a strategy's outage.
    pub(super) fn can_restart(&self, node: NodeId, is_relied_on: bool) -> bool {
        self.nodes
            .get(node.index())
            .is_some_and(|node| (node.up || is_relied_on && node.down_by_strategy) && !node.paused_by_script)
    }

    /// Begins an impairment, or rejects the run if it is a fault point that the node cannot have.
    pub(crate) fn impair(&mut self, node: NodeId, id: EventId, impairment: Impairment, lasts: Lasts) {
        if let Impairment::FaultPoint(point) = impairment
            && !self.impairments.can_switch_on(node, point)
        {
            self.conclusion.get_or_insert(Conclusion::Rejected(crate::code_points::refusal_of(point)));
        } else {
            if lasts.is_fault() {
                self.impairments.longest_fault = self.scheduler.allowance.longest;
            }
            self.impairments.begin(node, id, impairment, lasts, &mut self.timeline);
        }
    }

    /// Whether a strategy's impairment is one that the node can have, and would make a difference.
    fn may_impair(&self, node: NodeId, impairment: Impairment) -> bool {
        let is_for_others = matches!(impairment, Impairment::Misconduct(_));
        !(is_for_others && self.nodes.is_ours(node)) && self.impairments.would_add(node, impairment)
    }

    /// Carries out the step with this number and records it as a decision, unless it would do nothing.
    pub(super) fn take_step(&mut self, number: u32, prompts: &dyn Prompts) {
        let Some(mut admitted) = self.scheduler.admit_step(number, &self.timeline) else { return };
        let step = &mut admitted.step;
        if !self.names.permit(&mut step.action) {
            if admitted.has_tied {
                self.scheduler.record_step(admitted);
            }
            return;
        }
        if let Action::Prompt(prompt) = &mut step.action {
            // A strategy can hear of a peer from a datagram that was sent before the peer was declared.
            if prompt.peer.is_some_and(|peer| peer.index() >= self.nodes.len()) {
                return;
            }
            if let StepSource::Invented(draw) = admitted.source {
                let Some(request) = prompts.invent(self, prompt, draw) else { return };
                prompt.request = request;
            }
        }
        let (id, now) = (step.id, self.now());
        let is_declared = matches!(admitted.source, StepSource::Declared | StepSource::Unlisted);
        let is_relied_on = is_declared && !self.scheduler.any_workload;
        match step.action {
            Action::Prompt(ref mut prompt) if self.nodes.is_free(prompt.node) => {
                let cause = match step.when {
                    Trigger::InPlaceOf { event, .. } if prompts.happened(event, prompt.peer) => return,
                    Trigger::InPlaceOf { event, .. } => event,
                    _ => id,
                };
                let command = match catch_unwind(AssertUnwindSafe(|| prompts.command(self, prompt))) {
                    Ok(command) => command,
                    Err(panic) => {
                        // A replay must make this call too.
                        self.scheduler.record_step(admitted);
                        resume_unwind(panic)
                    }
                };
                let Some(command) = command else {
                    if prompts.keeps_skipped(prompt, matches!(admitted.source, StepSource::Invented(_))) {
                        self.scheduler.record_step(admitted);
                    }
                    return;
                };
                let node = prompt.node;
                // Recorded first, since the node's sends may add decisions of their own.
                self.scheduler.record_step(admitted);
                return self.give_command(node, id, cause, &command, true);
            }
            Action::Restart { node, downtime, wiped, ref mut moved }
                if self.can_restart(node, is_relied_on) =>
            {
                if !wiped && self.scheduler.choose_kill(node, id) {
                    self.kill(node, id, true);
                } else {
                    self.crash(node, id, true);
                }
                if wiped {
                    self.wipe(node, id, true);
                }
                *moved = *moved && self.relocate(node, true, is_relied_on);
                if let Some(downtime) = downtime {
                    self.nodes.boot_at(now + downtime, node, follow(id, Branch::End, 0), &mut self.timeline);
                } else if is_declared {
                    self.nodes.note_declared_gone(node);
                }
                if !is_declared {
                    self.nodes.note_down_by_strategy(node);
                }
            }
            Action::Pause { node, duration } if self.nodes.is_running(node) => {
                self.nodes.pause(node, id, now + duration, &mut self.timeline);
            }
            Action::Suspend { node, duration } if self.nodes.is_running(node) => {
                self.nodes.suspend(node, id, Some(now + duration), &mut self.timeline);
            }
            Action::Partition { ref from, ref to, one_way, duration } => {
                self.network.partition(id, [from, to], one_way, now + duration, true, &mut self.timeline);
            }
            Action::Disk { node, fault, duration }
                if self
                    .nodes
                    .get(node.index())
                    .is_some_and(|node| node.up || is_declared && node.present) =>
            {
                self.disturb_disk(node, id, fault, duration, true);
            }
            Action::Impair { node, impairment, duration }
                if self.nodes.get(node.index()).is_some_and(|node| node.present)
                    && (is_declared || self.may_impair(node, impairment)) =>
            {
                let lasts = match duration {
                    _ if is_declared => {
                        Lasts::Declared(duration.map_or(VirtualTime::NEVER, |length| now + length))
                    }
                    Some(duration) => Lasts::Until(now + duration),
                    None if matches!(impairment, Impairment::Misconduct(_)) => {
                        Lasts::Until(VirtualTime::NEVER)
                    }
                    None => Lasts::WhileAllowed,
                };
                self.impair(node, id, impairment, lasts);
            }
            Action::Rebind(node) if self.impairments.is_behind_nat(node) => {
                self.impairments.rebind(node, id, true, &self.routes, &mut self.timeline);
            }
            Action::Roam(node) if self.nodes.get(node.index()).is_some_and(|node| node.up) => {
                if !self.roam(node, id, true, is_relied_on) && !admitted.has_tied {
                    return;
                }
            }
            Action::Redeploy { node, downtime, how } if self.can_redeploy(node, how, is_relied_on) => {
                self.redeploy(node, id, how, Some(downtime));
                if !is_declared {
                    self.nodes.note_down_by_strategy(node);
                    if let Redeployment::SwapAddresses(other) = how {
                        self.nodes.note_down_by_strategy(other);
                    }
                }
            }
            // A replay must have the same ties, so it needs even a step that does nothing.
            _ if admitted.has_tied => {}
            _ => return,
        }
        self.scheduler.record_step(admitted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Unsealed;
    use crate::faults::Faults;
    use crate::strategy::selection::idle;
    use seedbed_format::schedule::Prompt;
    use seedbed_format::schedule::{Decision, Step};
    use seedbed_node::millis;

    struct Silent;

    impl Prompts for Silent {
        fn invent(&self, _: &World, _: &Prompt, _: u64) -> Option<Vec<u8>> {
            None
        }
        fn command(&self, _: &World, _: &Prompt) -> Option<Vec<u8>> {
            None
        }
        fn happened(&self, _: EventId, _: Option<NodeId>) -> bool {
            false
        }
    }

    #[test]
    fn taken_steps_leave_no_room_behind_and_tied_ones_keep_their_order() {
        let strategy = idle();
        let mut world = World::new(EventId(0), Faults::empty(), strategy, Box::new(Unsealed(drop)));
        let mut added = Vec::new();
        for round in 1..1000 {
            let at = VirtualTime::ZERO + millis(round);
            for node in (0..3).map(NodeId) {
                let action =
                    Action::Partition { from: vec![node], to: vec![], one_way: false, duration: millis(0) };
                let step = Step { id: EventId(1), when: Trigger::At(at), action };
                added.push(Decision::Step(step.clone()));
                world.scheduler.steps.add(step, StepSource::Declared, &mut world.timeline);
            }
            while world.step(at + millis(1), &Silent) {}
        }
        assert!(world.scheduler.steps.capacity() < 100);
        assert_eq!(*world.scheduler.take_applied().into_decisions(), added);
    }
}
