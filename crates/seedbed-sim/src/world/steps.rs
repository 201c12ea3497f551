//! Steps that wait for their moment, whether declared, chosen by the strategy or replayed.

use super::{Handled, World};
use crate::Faults;
use crate::dice::{Branch, follow};
use crate::queue::Task;
use crate::strategy::Move;
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Action, Decision, Prompt, Step, Trigger};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::collections::VecDeque;

/// The scenario's prompter, without its types.
pub(crate) trait Prompts {
    fn invent(&self, world: &World, prompt: &Prompt, draw: u64) -> Option<Vec<u8>>;
    /// The encoded command, or `None` if the prompt makes no sense now.
    fn command(&self, world: &World, prompt: &Prompt) -> Option<Vec<u8>>;
    /// Whether `event` happened after all, and led to a request to `peer`.
    fn happened(&self, event: EventId, peer: Option<NodeId>) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StepSource {
    /// By the scenario, which may do as it likes.
    Declared,
    /// Likewise, in a replay whose schedule does not have it.
    Unlisted,
    /// By a strategy, which may do only what is allowed at that moment.
    Chosen,
    /// Likewise, for a prompt whose request the prompter is still to invent from these bits.
    Invented(u64),
    /// By the schedule that is being replayed. Unless the scenario declares it too, it is limited like a strategy's.
    Replayed,
}

#[derive(Default)]
pub(super) struct Steps {
    /// Steps that come before everything in the queue.
    pub urgent: VecDeque<u32>,
    /// By number. Numbers are never reused, because they order the steps that share a time and an id.
    waiting: FxHashMap<u32, Box<(Step, StepSource)>>,
    added: u32,
    by_event: FxHashMap<EventId, Vec<u32>>,
}

impl World {
    pub fn add_step(&mut self, mut step: Step, source: StepSource) {
        let number = self.steps.added;
        self.steps.added = number.checked_add(1).expect("a run has room for 2^32 steps");
        match step.when {
            Trigger::At(time) => {
                // A replay queues the step from the start, so it must not fall among events already handled.
                let time = time.max(VirtualTime(self.now.0 + 1));
                step.when = Trigger::At(time);
                self.schedule(time, step.id, Task::Step(number));
            }
            Trigger::InPlaceOf { event, at } => self.schedule(at, event, Task::Step(number)),
            Trigger::After { event, .. } => self.steps.by_event.entry(event).or_default().push(number),
        }
        self.steps.waiting.insert(number, Box::new((step, source)));
    }

    /// Lets the strategy and the waiting decisions react to an event that a node has handled.
    #[inline]
    pub(super) fn follow_up(&mut self, handled: &Handled) {
        if self.strategy_is_active
            && self.consult(|strategy, world, moves| {
                strategy.after_event(&world.describe_event(handled), world, moves)
            })
        {
            self.make_moves(handled.id);
        }
        self.release_behind(handled.id);
        if !self.steps.by_event.is_empty() {
            self.start_followers(handled.id);
        }
    }

    fn start_followers(&mut self, event: EventId) {
        for number in self.steps.by_event.remove(&event).unwrap_or_default() {
            match self.steps.waiting[&number].0 {
                Step { id, when: Trigger::After { delay, .. }, .. } if !delay.is_zero() => {
                    self.schedule(self.now + delay, id, Task::Step(number));
                }
                _ => self.steps.urgent.push_back(number),
            }
        }
    }

    pub fn wake_strategy_at(&mut self, time: VirtualTime) {
        self.schedule(time.max(self.now), self.root, Task::Wake);
    }

    pub(super) fn wake_strategy(&mut self) {
        self.consult(|strategy, world, moves| strategy.on_wake(world, moves));
        self.make_moves(self.root);
    }

    fn make_moves(&mut self, during: EventId) {
        let mut moves = self.moves.take();
        for chosen in moves.drain(..) {
            self.make_move(chosen, during);
        }
        *self.moves.get_mut() = moves;
    }

    pub(super) fn make_move(&mut self, chosen: Move, during: EventId) {
        match chosen {
            Move::Fate(_) => unreachable!("a strategy gives fates only when a datagram is sent"),
            Move::Release(id) => self.release_held(id, Some(during)),
            Move::Step(step) => self.add_step(step, StepSource::Chosen),
            Move::Prompt { id, when, node, peer, draw } => {
                let action = Action::Prompt(Prompt { node, peer, request: Vec::new() });
                self.add_step(Step { id, when, action }, StepSource::Invented(draw));
            }
            Move::Wake(time) => self.wake_strategy_at(time),
        }
    }

    /// Trims a step to what its source may do now, and says whether any of it is left.
    fn admit(&mut self, step: &mut Step, source: StepSource) -> bool {
        match source {
            StepSource::Declared | StepSource::Unlisted => true,
            StepSource::Replayed
                if self.replay.as_ref().is_some_and(|replay| replay.declared.contains(&step.id)) =>
            {
                false
            }
            StepSource::Replayed
                if self.declarations.any_workload && matches!(step.action, Action::Prompt(_)) =>
            {
                true
            }
            StepSource::Chosen | StepSource::Invented(_) | StepSource::Replayed => {
                self.allowance.admit(&mut step.action)
            }
        }
    }

    /// Records a step that takes effect. `wanted` is its action as it was before it was admitted.
    fn record_step(&mut self, step: Step, source: StepSource, wanted: &Action) {
        if matches!(source, StepSource::Declared | StepSource::Unlisted) && !self.declarations.any_workload {
            self.declarations.taken.insert(step.id);
        }
        if let Some(replay) = &mut self.replay {
            replay.undeclared.remove(&step.id);
            self.applied.unlisted += usize::from(source == StepSource::Unlisted || step.action != *wanted);
        }
        self.applied.push(Decision::Step(step));
    }

    /// Carries out a step and records it, unless it would do nothing.
    pub(super) fn take_step(&mut self, number: u32, prompts: &dyn Prompts) {
        let (mut step, source) = *self.steps.waiting.remove(&number).expect("a step is taken once");
        let wanted = step.action.clone();
        if !self.admit(&mut step, source) {
            return;
        }
        // A strategy can hear of a peer from a datagram that was sent before the peer was declared.
        if matches!(step.action, Action::Prompt(Prompt { peer: Some(peer), .. }) if peer.index() >= self.nodes.len())
        {
            return;
        }
        if let (StepSource::Invented(draw), Action::Prompt(prompt)) = (source, &mut step.action) {
            let Some(request) = prompts.invent(self, prompt, draw) else { return };
            prompt.request = request;
        }
        let id = step.id;
        match step.action {
            Action::Prompt(ref prompt) if self.is_running(prompt.node) => {
                let cause = match step.when {
                    Trigger::InPlaceOf { event, .. } if prompts.happened(event, prompt.peer) => return,
                    Trigger::InPlaceOf { event, .. } => event,
                    _ => id,
                };
                let Some(command) = prompts.command(self, prompt) else { return };
                let node = prompt.node;
                // Recorded first, since the node's sends may add decisions of their own.
                self.record_step(step, source, &wanted);
                return self.give_command(node, id, cause, &command, true);
            }
            Action::Restart { node, downtime, wiped, moved }
                if self.nodes.get(node.index()).is_some_and(|node| node.up && !node.paused_by_script) =>
            {
                self.crash(node, id, true);
                if wiped {
                    self.wipe(node, id, true);
                }
                if moved {
                    self.relocate(node);
                    self.occurrences.awaited -= Faults::MOVE;
                }
                if let Some(downtime) = downtime {
                    self.boot_at(self.now + downtime, node, follow(id, Branch::End, 0));
                }
            }
            Action::Pause { node, duration } if self.is_running(node) => {
                self.pause(node, id, self.now + duration, true)
            }
            Action::Partition { ref from, ref to, one_way, duration } => {
                self.partition(id, [from, to], one_way, self.now + duration, true);
            }
            _ => return,
        }
        self.record_step(step, source, &wanted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Unsealed, strategy};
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
        let strategy = strategy::idle();
        let mut world = World::new(EventId(0), Faults::empty(), strategy, Box::new(Unsealed(drop)));
        let mut added = Vec::new();
        for round in 1..1000 {
            let at = VirtualTime::ZERO + millis(round);
            for node in (0..3).map(NodeId) {
                let action =
                    Action::Partition { from: vec![node], to: vec![], one_way: false, duration: millis(0) };
                let step = Step { id: EventId(1), when: Trigger::At(at), action };
                added.push(Decision::Step(step.clone()));
                world.add_step(step, StepSource::Declared);
            }
            while world.step(at + millis(1), &Silent) {}
        }
        assert!(world.steps.waiting.capacity() < 100);
        assert_eq!(*world.applied.into_decisions(), added);
    }
}
