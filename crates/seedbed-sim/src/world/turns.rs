//! Giving a node its turn, and applying the effects one at a time as events with causal ids.

use super::World;
use crate::dice::{Branch, follow};
use crate::fact::Deed;
use crate::queue::Task;
use crate::timers::Timer;
use crate::turn::{Boot, Effect, Turn};
use crate::{Datagram, Input, address};
use seedbed_format::{EventId, NodeId};
use std::net::SocketAddr;

/// Why a node is called.
#[derive(Clone, Copy)]
pub(crate) enum Cue<'a> {
    Boot,
    /// The flight in this slot.
    Datagram(u32),
    /// A timer's token, and the peer that it waited for.
    Timer(u64, Option<NodeId>),
    Synced(u64),
    Command(&'a [u8]),
}

/// An event that a node has just handled.
pub(crate) struct Handled<'a> {
    pub id: EventId,
    pub node: NodeId,
    pub cue: Cue<'a>,
}

/// Numbers the effects of one cause separately for each peer, so that what a node sends to one peer
/// keeps its ids when what it sends to another changes.
#[derive(Default)]
pub(super) struct Siblings {
    cause: Option<EventId>,
    counts: Vec<(Branch, u32, u32)>,
}

impl Siblings {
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

    /// Lets a node handle event `id`. Its effects descend from `cause`, which differs from `id`
    /// only for a stand-in.
    #[inline]
    pub(super) fn activate(&mut self, node: NodeId, id: EventId, cause: EventId, cue: Cue<'_>) {
        self.standing_in = id != cause;
        let input = match cue {
            Cue::Boot => Input::Boot,
            Cue::Datagram(slot) => {
                let flight = &self.flights[slot];
                let Datagram { source, destination, .. } = flight.datagram;
                Input::Datagram { from: source, to: destination, payload: &flight.payload }
            }
            Cue::Timer(token, _) => Input::Timer(token),
            Cue::Synced(token) => Input::Synced(token),
            Cue::Command(bytes) => Input::Command(bytes),
        };
        let state = &self.nodes[node.index()];
        let boot = Boot { number: state.boots, id: state.boot_id, address: state.address };
        let turn = Turn { node, boot, id, now: self.now, durable_writes: state.disk.durable_writes, input };
        self.processes.post(turn, &mut *self.host);
        self.processes.collect(&mut self.effects);
        for index in 0..self.effects.list.len() {
            self.apply(node, cause, self.effects.list[index]);
        }
        match self.effects.failure.take() {
            None => self.follow_up(&Handled { id: cause, node, cue }),
            Some(failure) => self.fail(*failure),
        }
    }

    #[inline]
    fn apply(&mut self, node: NodeId, cause: EventId, effect: Effect) {
        let bytes = &self.effects.bytes;
        match effect {
            Effect::Send { source, destination, label, payload } => {
                let (to, payload) = (self.node_at(destination), bytes.get(payload));
                let (length, sent) = (payload.len() as u32, self.now);
                let datagram = Datagram { from: node, to, source, destination, label, length, sent };
                let slot = self.flights.add(self.siblings.next(cause, Branch::Send, to), datagram, payload);
                self.send(slot, cause);
            }
            Effect::SetTimer { number, deadline, token, peer } => {
                let peer = peer.filter(|peer| peer.index() < self.nodes.len());
                let (id, deadline) = (self.siblings.next(cause, Branch::Timer, peer), deadline.max(self.now));
                self.timers.set(node, number, Timer { id, cause, peer, deadline, token });
                self.schedule(deadline, id, Task::Timer(node, number));
            }
            Effect::CancelTimer(number) => self.timers.remove(node, number),
            Effect::Write { .. } => self.nodes[node.index()].disk.writes += 1,
            Effect::Sync(token) => {
                let id = self.siblings.next(cause, Branch::Sync, None);
                self.nodes[node.index()].disk.start_sync(id, token);
                self.schedule(self.now + self.links.sync, id, Task::Sync(node));
            }
            Effect::Emit(event) => {
                let event = self.outbox.store(bytes.get(event));
                self.record(cause, Some(cause), node, false, Deed::Event(event));
            }
            Effect::Publish { name, value } => {
                self.nodes[node.index()].published.insert(bytes.text(name).into(), bytes.get(value).into());
                let (name, value) = (self.outbox.store(bytes.get(name)), self.outbox.store(bytes.get(value)));
                self.record(cause, Some(cause), node, false, Deed::Publish(name, value));
            }
        }
    }
}
