//! Every datagram on its way, in one table of reusable slots.

use seedbed_format::log::Datagram;
use seedbed_format::schedule::Fate;
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::cell::Cell;
use std::ops::{Index, IndexMut};

use crate::condition::pattern::Packets;

/// A datagram and its payload, from its send until it is handled or lost.
pub(crate) struct Flight {
    pub id: EventId,
    pub datagram: Datagram,
    /// A copy of `datagram` from before `to` changed. There is one only if the receiver was started, or got the
    /// address, after the datagram was sent.
    before_arrival: Option<Box<Datagram>>,
    pub payload: Vec<u8>,
    /// The node that the destination address belongs to. Unlike `datagram.to`, it is known before that node is started.
    pub receiver: Option<NodeId>,
    /// When it has left its sender, which is later than its send if that has a narrow uplink.
    pub leaves: VirtualTime,
    /// The MTU of its sender's interface when it left, unless that was the usual one.
    pub sender_mtu: Option<u16>,
    /// Whether it has joined the queue of its receiver's downlink.
    pub is_in_downlink: bool,
    /// While it is held, the time before which it may not arrive.
    pub earliest: VirtualTime,
    /// The same, were no other datagram ahead of it on its link.
    pub ready: VirtualTime,
    /// When it will arrive, if it travels with the base latency.
    pub base_arrival: Option<VirtualTime>,
    /// When it did arrive, once it has. A paused receiver gets it later.
    pub arrival: VirtualTime,
    /// The slot and id of a copy that must not arrive unless it does.
    pub copy: Option<(u32, EventId)>,
    /// Whether it is such a copy, and its original has been lost.
    pub is_orphan: bool,
    /// If its sender wants to hear of a closed port, the port that it sent from, before any NAT.
    pub errors_to: Option<u16>,
    /// The port that it reaches, if its receiver's NAT has let it in.
    pub local_port: Option<u16>,
    /// The ports of its sender and its receiver, as they themselves know them.
    pub inner_ports: [u16; 2],
    /// When it is to arrive, once that has been queued.
    pub due: Cell<Option<VirtualTime>>,
    /// Whether its receiver is open, so that no link has had the chance to lose it.
    pub awaits_link: bool,
    /// How many flights started before it.
    pub serial: u64,
    /// Whether another slot has taken its datagram over, so that its arrival means nothing.
    pub is_recalled: bool,
    /// Whether it is a duplicate or a forgery, which no gate copies again.
    pub is_copy: bool,
    /// How many numbers of copies are taken.
    pub gate_copies: u32,
    /// Whether its receiver is open, and a gate would catch it if some member of the home took its port.
    pub awaits_gate: bool,
    pub handovers: Option<Box<Handovers>>,
    has_ended: bool,
}

/// What a datagram for a shared NAT keeps for the moments at which a member takes its port.
#[derive(Default)]
pub(crate) struct Handovers {
    /// What the strategy does to it unless a gate then catches it.
    pub harms: Vec<Fate>,
    /// The gates that it has been shown to.
    pub gates: Vec<usize>,
}

impl Flight {
    /// The datagram as the entries at its sender show it, however late they are read.
    pub fn as_sent(&self) -> &Datagram {
        self.before_arrival.as_deref().unwrap_or(&self.datagram)
    }

    /// Whether a pattern matches the datagram as it is now.
    pub fn matches(&self, packets: &Packets) -> bool {
        packets.matches(&self.datagram, self.receiver, self.inner_ports)
    }

    pub fn name_receiver(&mut self, receiver: NodeId) {
        if self.datagram.to != Some(receiver) {
            self.before_arrival.get_or_insert_with(|| Box::new(self.datagram));
            self.datagram.to = Some(receiver);
        }
    }

    pub fn arrive(&mut self, receiver: NodeId, now: VirtualTime) {
        self.name_receiver(receiver);
        self.arrival = now;
    }
}

#[derive(Default)]
pub(crate) struct Flights {
    slots: Vec<Flight>,
    started: u64,
    /// Unused slots, by whether their last payload was long, so that a short one does not take a long buffer.
    free: [Vec<u32>; 2],
    /// The flights that have ended since the latest recycling. The log may still refer to them.
    ended: Vec<u32>,
    /// Those that ended before it, which the next recycling frees.
    ended_earlier: Vec<u32>,
}

fn size_class(payload: &[u8]) -> usize {
    usize::from(payload.len() > 256)
}

impl Flights {
    /// Starts a flight, and returns its slot.
    #[inline]
    pub fn add(&mut self, id: EventId, datagram: Datagram, receiver: Option<NodeId>, payload: &[u8]) -> u32 {
        let flight = Flight {
            id,
            datagram,
            before_arrival: None,
            payload: Vec::new(),
            receiver,
            leaves: datagram.sent,
            sender_mtu: None,
            is_in_downlink: false,
            earliest: datagram.sent,
            ready: datagram.sent,
            base_arrival: None,
            arrival: VirtualTime::NEVER,
            copy: None,
            is_orphan: false,
            errors_to: None,
            local_port: None,
            inner_ports: [datagram.source.port(), datagram.destination.port()],
            due: Cell::new(None),
            awaits_link: false,
            serial: self.started,
            is_recalled: false,
            is_copy: false,
            gate_copies: 0,
            awaits_gate: false,
            handovers: None,
            has_ended: false,
        };
        self.started += 1;
        let slot = if let Some(slot) = self.free[size_class(payload)].pop() {
            self[slot] = Flight { payload: std::mem::take(&mut self[slot].payload), ..flight };
            slot
        } else {
            self.slots.push(flight);
            self.slots.len() as u32 - 1
        };
        payload.clone_into(&mut self[slot].payload);
        slot
    }

    /// Has a new flight leave its sender as another did.
    pub fn leave_like(&mut self, new: u32, original: u32) {
        (self[new].leaves, self[new].sender_mtu) = (self[original].leaves, self[original].sender_mtu);
    }

    /// Ends a flight. It can be read until the second [`recycle`](Self::recycle) from now.
    #[inline]
    pub fn end(&mut self, slot: u32) {
        self[slot].has_ended = true;
        self.ended.push(slot);
    }

    /// The slots of the datagrams that have yet to arrive or be lost.
    pub fn under_way(&self) -> impl Iterator<Item = u32> {
        let is_under_way = |it: &Flight| !it.has_ended && !it.is_recalled && it.arrival == VirtualTime::NEVER;
        (0..).zip(&self.slots).filter_map(move |(slot, flight)| is_under_way(flight).then_some(slot))
    }

    /// Frees the slots of the flights that ended before the previous call.
    pub fn recycle(&mut self) {
        for slot in self.ended_earlier.drain(..) {
            self.free[size_class(&self.slots[slot as usize].payload)].push(slot);
        }
        std::mem::swap(&mut self.ended, &mut self.ended_earlier);
    }
}

impl Index<u32> for Flights {
    type Output = Flight;

    #[inline]
    fn index(&self, slot: u32) -> &Flight {
        &self.slots[slot as usize]
    }
}

impl IndexMut<u32> for Flights {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut Flight {
        &mut self.slots[slot as usize]
    }
}
