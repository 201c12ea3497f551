//! Steps that wait for their moment, whether declared, chosen by the strategy or replayed.

use super::{Handled, World};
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
pub(crate) enum Origin {
    /// By the scenario, which may do as it likes.
    Declared,
    /// By a strategy, which may do only what is allowed at that moment.
    Chosen,
    /// Likewise, for a prompt whose request the prompter is still to invent from these bits.
    Invented(u64),
}

#[derive(Default)]
pub(super) struct Steps {
    /// Steps that come before everything in the queue.
    pub urgent: VecDeque<u32>,
    waiting: Vec<Option<(Step, Origin)>>,
    by_event: FxHashMap<EventId, Vec<u32>>,
}

impl Steps {
    #[inline]
    pub fn prefetch(&self, index: u32) {
        seedbed_node::prefetch(&self.waiting[index as usize]);
    }
}

impl World {
    pub fn add_step(&mut self, mut step: Step, origin: Origin) {
        let index = self.steps.waiting.len() as u32;
        match step.when {
            Trigger::At(time) => {
                // A replay queues the step from the start, so it must not fall among events already handled.
                let time = time.max(VirtualTime(self.now.0 + 1));
                step.when = Trigger::At(time);
                self.schedule(time, step.id, Task::Step(index));
            }
            Trigger::InPlaceOf { event, at } => self.schedule(at, event, Task::Step(index)),
            Trigger::After { event, .. } => self.steps.by_event.entry(event).or_default().push(index),
        }
        self.steps.waiting.push(Some((step, origin)));
    }

    /// Lets the strategy and the waiting decisions react to an event that a node has handled.
    #[inline(always)]
    pub(super) fn follow_up(&mut self, handled: &Handled<'_>) {
        if self.strategy_is_active
            && self.consult(|strategy, world, moves| strategy.after(world, handled, moves))
        {
            self.make_moves(handled.id);
        }
        self.release_behind(handled.id);
        if !self.steps.by_event.is_empty() {
            self.start_followers(handled.id);
        }
    }

    fn start_followers(&mut self, event: EventId) {
        for index in self.steps.by_event.remove(&event).unwrap_or_default() {
            match self.steps.waiting[index as usize] {
                Some((Step { id, when: Trigger::After { delay, .. }, .. }, _)) if !delay.is_zero() => {
                    self.schedule(self.now + delay, id, Task::Step(index));
                }
                _ => self.steps.urgent.push_back(index),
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
            Move::Step(step) => self.add_step(step, Origin::Chosen),
            Move::Prompt { id, when, node, peer, draw } => {
                let action = Action::Prompt(Prompt { node, peer, request: Vec::new() });
                self.add_step(Step { id, when, action }, Origin::Invented(draw));
            }
            Move::Wake(time) => self.wake_strategy_at(time),
        }
    }

    /// Carries out a step and records it, unless it would do nothing.
    pub(super) fn take_step(&mut self, index: u32, prompts: &dyn Prompts) {
        let (mut step, origin) = self.steps.waiting[index as usize].take().expect("a step is taken once");
        if origin != Origin::Declared && !self.allowance.admit(&mut step.action) {
            return;
        }
        if let (Origin::Invented(draw), Action::Prompt(prompt)) = (origin, &mut step.action) {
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
                self.applied.push(Decision::Step(step));
                return self.give_command(node, id, cause, &command, true);
            }
            Action::Restart { node, downtime, wiped, moved }
                if self.nodes.get(node.index()).is_some_and(|n| n.up) =>
            {
                self.crash(node, id, true);
                if wiped {
                    self.wipe(node, id, true);
                }
                if moved {
                    self.relocate(node);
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
        self.excesses.extend(self.allowance.excess(&step.action).map(|excess| (id, excess)));
        self.applied.push(Decision::Step(step));
    }
}
