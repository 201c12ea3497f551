//! Giving a node its turn, and applying the effects one at a time as events with causal ids.

use super::World;
use super::lives::Published;
use crate::bytes::Span;
use crate::dice::{Branch, follow};
use crate::disk::Write;
use crate::queue::Task;
use crate::record::RecordKind;
use crate::timers::Timer;
use crate::turn::{Boot, Effect, Effects, Turn};
use crate::{Datagram, Input, address};
use seedbed_format::{EventId, NodeId};
use std::net::SocketAddr;

/// Why a node is called.
#[derive(Clone, Copy)]
pub(crate) enum InputKind {
    Boot,
    /// The flight in this slot.
    Datagram(u32),
    /// A timer's token, and the peer that it waited for.
    Timer(u64, Option<NodeId>),
    Synced(u64),
    /// The command, among the log's bytes.
    Command(Span),
}

/// An event that a node handles.
#[derive(Clone, Copy)]
pub(crate) struct Handled {
    pub id: EventId,
    pub node: NodeId,
    pub input: InputKind,
}

/// A turn whose input has been logged, and whose effects the world is applying.
#[derive(Clone, Copy)]
pub(super) struct OpenTurn {
    /// Its id is the one that the effects descend from.
    input: Handled,
    /// Whether the input is a prompt that stands in for the event with that id.
    is_stand_in: bool,
    /// How many of the effects have been applied.
    applied: usize,
}

/// A turn that a pause has put aside.
pub(super) struct InterruptedTurn {
    turn: OpenTurn,
    effects: Effects,
    effect_ids: EffectIds,
}

/// Numbers the effects of one cause separately for each peer, so that what a node sends to one peer
/// keeps its ids when what it sends to another changes.
#[derive(Default)]
pub(super) struct EffectIds {
    cause: Option<EventId>,
    counts: Vec<(Branch, u32, u32)>,
}

impl EffectIds {
    #[inline]
    fn next(&mut self, cause: EventId, branch: Branch, peer: Option<NodeId>) -> EventId {
        // Stand-ins for one event follow each other, and so carry on from each other's counts.
        if self.cause.replace(cause) != Some(cause) {
            self.counts.clear();
        }
        let peer = peer.map_or(0, |peer| peer.0 + 1);
        let index = match self.counts.iter_mut().rfind(|count| (count.0, count.1) == (branch, peer)) {
            Some((.., count)) => {
                *count += 1;
                *count
            }
            None => {
                self.counts.push((branch, peer, 0));
                0
            }
        };
        follow(cause, branch, u64::from(peer) << 32 | u64::from(index))
    }
}

impl World {
    /// The node that an address belongs to, whether or not it is there now.
    #[inline]
    pub fn node_at(&self, address: SocketAddr) -> Option<NodeId> {
        address::owner(address).filter(|node| node.index() < self.nodes.len())
    }

    /// Lets a node handle an input that has just been logged. Its effects descend from `cause`, which differs from
    /// `id` only for a stand-in.
    #[inline]
    pub(super) fn start_turn(&mut self, node: NodeId, id: EventId, cause: EventId, input: InputKind) {
        self.run_node(node, id, input);
        self.open_turn(Handled { id: cause, node, input }, id != cause);
    }

    /// Runs the node's code for one input, which leaves its effects in `self.effects`.
    #[inline]
    pub(super) fn run_node(&mut self, node: NodeId, id: EventId, input: InputKind) {
        debug_assert!(self.turn.is_none(), "a turn starts only once the previous one is over");
        let input = match input {
            InputKind::Boot => Input::Boot,
            InputKind::Datagram(slot) => {
                let flight = &self.flights[slot];
                let Datagram { source, destination, .. } = flight.datagram;
                Input::Datagram { from: source, to: destination, payload: &flight.payload }
            }
            InputKind::Timer(token, _) => Input::Timer(token),
            InputKind::Synced(token) => Input::Synced(token),
            InputKind::Command(bytes) => Input::Command(self.log.bytes.get(bytes)),
        };
        let state = &self.nodes[node.index()];
        let boot = Boot { number: state.boots, id: state.boot_id, address: state.address };
        let turn = Turn { node, boot, id, now: self.now, durable_writes: state.disk.durable_writes, input };
        self.processes.post(turn, &mut *self.host);
        self.processes.collect(&mut self.effects);
    }

    /// Makes the collected effects the next things to happen. The input must be the latest entry of the log.
    #[inline]
    pub(super) fn open_turn(&mut self, input: Handled, is_stand_in: bool) {
        self.nodes[input.node.index()].latest_turn = self.log.end();
        self.turn = Some(OpenTurn { input, is_stand_in, applied: 0 });
        // The scenario must have no chance to hide a panic by crashing the node first.
        if let Some(failure) = self.effects.failure.take() {
            while self.apply_next_effect() {}
            self.fail(*failure);
        }
    }

    /// Applies the turn's effects up to the next one that is logged, and says whether there was one.
    /// If there was not, the turn is over.
    #[inline]
    pub fn continue_turn(&mut self) -> bool {
        let Some(OpenTurn { input, .. }) = self.turn else { return false };
        let position = self.log.end();
        while self.apply_next_effect() {
            if self.log.end() > position {
                return true;
            }
        }
        self.turn = None;
        self.follow_up(&input);
        self.forget_input(input);
        false
    }

    /// Whether the node whose turn it is was prompted in place of another event.
    pub fn is_stand_in_turn(&self) -> bool {
        self.turn.is_some_and(|turn| turn.is_stand_in)
    }

    /// Takes the rest of the turn away, if it is this node's.
    pub(super) fn interrupt_turn(&mut self, node: NodeId) -> Option<Box<InterruptedTurn>> {
        let turn = self.turn.take_if(|turn| turn.input.node == node)?;
        let (effects, effect_ids) = (std::mem::take(&mut self.effects), std::mem::take(&mut self.effect_ids));
        Some(Box::new(InterruptedTurn { turn, effects, effect_ids }))
    }

    /// Carries on with a turn that was interrupted.
    pub(super) fn restore_turn(&mut self, InterruptedTurn { turn, effects, effect_ids }: InterruptedTurn) {
        (self.turn, self.effects, self.effect_ids) = (Some(turn), effects, effect_ids);
    }

    /// Drops the rest of a turn that was interrupted.
    pub(super) fn cut_off_turn(&mut self, interrupted: &InterruptedTurn) {
        self.forget_input(interrupted.turn.input);
    }

    #[inline]
    fn forget_input(&mut self, input: Handled) {
        if let InputKind::Datagram(slot) = input.input {
            self.flights.land(slot);
        }
    }

    /// Applies one effect of the open turn, and says whether any was left.
    #[inline]
    fn apply_next_effect(&mut self) -> bool {
        let Some(turn) = &mut self.turn else { return false };
        let Some(&effect) = self.effects.list.get(turn.applied) else { return false };
        turn.applied += 1;
        let Handled { node, id, .. } = turn.input;
        self.apply(node, id, effect);
        true
    }

    #[inline]
    fn apply(&mut self, node: NodeId, cause: EventId, effect: Effect) {
        let bytes = &self.effects.bytes;
        match effect {
            Effect::Send { source, destination, label, payload } => {
                let (to, payload) = (self.node_at(destination), bytes.get(payload));
                let (length, sent) = (payload.len() as u32, self.now);
                let datagram = Datagram { from: node, to, source, destination, label, length, sent };
                let id = self.effect_ids.next(cause, Branch::Send, address::owner(destination));
                let slot = self.flights.add(id, datagram, payload);
                self.send(slot, cause);
            }
            Effect::SetTimer { number, deadline, token, peer } => {
                let peer = peer.filter(|peer| peer.index() < self.nodes.len());
                let (id, deadline) =
                    (self.effect_ids.next(cause, Branch::Timer, peer), deadline.max(self.now));
                self.timers.set(node, number, Timer { id, cause, peer, deadline, token });
                self.schedule(deadline, id, Task::Timer(node, number));
            }
            Effect::CancelTimer(number) => self.timers.remove(node, number),
            Effect::Write { name, value } => {
                let id = self.effect_ids.next(cause, Branch::Write, None);
                let write =
                    Write { id, name: bytes.text(name).into(), length: bytes.get(value).len() as u64 };
                self.nodes[node.index()].disk.unsynced.push(write);
            }
            Effect::Sync(token) => {
                let id = self.effect_ids.next(cause, Branch::Sync, None);
                self.nodes[node.index()].disk.start_sync(id, token);
                self.schedule(self.now + self.links.sync, id, Task::Sync(node));
            }
            Effect::Emit(event) => {
                let event = self.log.bytes.store(bytes.get(event));
                self.record(cause, Some(cause), node, false, RecordKind::Event(event));
            }
            Effect::Publish { name, value, value_type } => {
                let published = Published {
                    bytes: bytes.get(value).into(),
                    value_type: bytes.get(value_type).into(),
                    position: self.log.end() + 1,
                };
                self.nodes[node.index()].published.insert(bytes.text(name).into(), published);
                let [name, value, value_type] =
                    [name, value, value_type].map(|span| self.log.bytes.store(bytes.get(span)));
                self.record(cause, Some(cause), node, false, RecordKind::Publish(name, value, value_type));
            }
        }
    }
}
