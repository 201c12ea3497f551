//! Calling a node, and turning what it did into events with causal ids.

use super::World;
use crate::dice::{Branch, follow, mix};
use crate::fact::Deed;
use crate::port::{Output, Port};
use crate::queue::Task;
use crate::timers::Timer;
use crate::{Activation, Input, address};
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
    #[inline(always)]
    pub(super) fn activate(&mut self, node: NodeId, id: EventId, cause: EventId, cue: Cue<'_>) {
        self.standing_in = id != cause;
        let order = self.keeps_order().then_some(&self.network.order);
        let state = &mut self.nodes[node.index()];
        // The node may send while it reads, so the table of flights lends the payload out.
        let payload = match cue {
            Cue::Datagram(slot) => std::mem::take(&mut self.flights[slot].payload),
            _ => Vec::new(),
        };
        let input = match cue {
            Cue::Boot => Input::Boot,
            Cue::Datagram(slot) => {
                let datagram = &self.flights[slot].datagram;
                Input::Datagram { from: datagram.source, to: datagram.destination, payload: &payload }
            }
            Cue::Timer(token, _) => Input::Timer(token),
            Cue::Synced(token) => Input::Synced(token),
            Cue::Command(bytes) => Input::Command(bytes),
        };
        let mut port = Port {
            node,
            now: self.now,
            address: &state.address,
            boot: state.boot_id,
            event: id,
            drawn: 0,
            outbox: &mut self.outbox,
            flights: &mut self.flights,
            order,
            timers: &mut self.timers,
            disk: &state.disk,
            memo: &self.memo,
            prefetchers: &self.prefetchers,
        };
        let activation =
            Activation { node, boot: state.boots, now: self.now, entropy: mix(!state.boot_id.0, id.0) };
        let process = state.process.as_mut().expect("an absent node never boots");
        let result = self.host.activate(activation, &mut || process.handle(input, &mut port));
        if let Cue::Datagram(slot) = cue {
            self.flights[slot].payload = payload;
        }
        if !self.outbox.outputs.is_empty() {
            self.carry_out_all(node, cause);
        }
        match result {
            Ok(()) => self.follow_up(&Handled { id: cause, node, cue }),
            Err(failure) => self.fail(*failure),
        }
    }

    #[inline(never)]
    fn carry_out_all(&mut self, node: NodeId, cause: EventId) {
        for index in 0..self.outbox.outputs.len() {
            self.carry_out(node, cause, index);
        }
        self.outbox.outputs.clear();
    }

    #[inline(always)]
    fn carry_out(&mut self, node: NodeId, cause: EventId, index: usize) {
        match self.outbox.outputs[index] {
            Output::Send(slot, stored) => {
                let to = self.node_at(self.flights[slot].datagram.destination);
                let flight = &mut self.flights[slot];
                (flight.id, flight.datagram.to) = (self.siblings.next(cause, Branch::Send, to), to);
                if let Some(payload) = stored {
                    flight.payload.extend_from_slice(self.outbox.get(payload));
                }
                self.send(slot, cause);
            }
            Output::SetTimer { reserved, deadline, token, peer } => {
                let peer = peer.filter(|peer| peer.index() < self.nodes.len());
                let id = self.siblings.next(cause, Branch::Timer, peer);
                let slot = self.timers.set(reserved, Timer { id, cause, node, peer, deadline, token });
                self.schedule(deadline, id, Task::Timer(slot));
            }
            Output::CancelTimer(timer) => self.timers.cancel(node, timer),
            Output::Write { name, value } => {
                self.nodes[node.index()].disk.write(self.outbox.text(name), self.outbox.get(value));
            }
            Output::Sync(token) => {
                let id = self.siblings.next(cause, Branch::Sync, None);
                self.nodes[node.index()].disk.start_sync(id, token);
                self.schedule(self.now + self.links.sync, id, Task::Sync(node));
            }
            Output::Emit(event) => self.record(cause, Some(cause), node, false, Deed::Event(event)),
            Output::Publish { name, value } => {
                let published = &mut self.nodes[node.index()].published;
                published.insert(self.outbox.text(name).into(), self.outbox.get(value).into());
                self.record(cause, Some(cause), node, false, Deed::Publish(name, value));
            }
            Output::Supply { function, inputs, result } => {
                self.memo.insert(
                    self.outbox.text(function),
                    self.outbox.get(inputs),
                    self.outbox.get(result),
                );
            }
        }
    }
}
