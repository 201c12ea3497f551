//! The simulated driver. It only notes what a node does; the world acts once the node returns.
//!
//! That keeps the simulator's work off the node's stack and heap, so a node sees the same
//! addresses whether a strategy, a recorded schedule or a log reader is at work. Nothing here may
//! allocate, except by growing a buffer that exists.

use crate::address;
use crate::dice::mix;
use crate::flights::{Flight, Flights};
use crate::memo::Memo;
use crate::order::Order;
use crate::timers::Timers;
use crate::xxh3::Xxh3;
use seedbed_format::{EventId, Label, NodeId, VirtualTime};
use seedbed_node::{Clock, Disk, Entropy, Observer, TimerId, Transport};
use std::net::SocketAddr;

/// A stretch of [`Outbox::bytes`].
#[derive(Clone, Copy)]
pub(crate) struct Span {
    start: usize,
    end: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Output {
    /// The flight in this slot, and its payload if the slot had no buffer for it.
    Send(u32, Option<Span>),
    SetTimer {
        reserved: TimerId,
        deadline: VirtualTime,
        token: u64,
        peer: Option<NodeId>,
    },
    CancelTimer(TimerId),
    Write {
        name: Span,
        value: Span,
    },
    Sync(u64),
    Emit(Span),
    Publish {
        name: Span,
        value: Span,
    },
    Supply {
        function: Span,
        inputs: Span,
        result: Span,
    },
}

pub(crate) struct Outbox {
    pub outputs: Vec<Output>,
    /// Outlives the outputs: facts refer to it until they are cleared.
    pub bytes: Vec<u8>,
    xxh3: Xxh3,
}

impl Outbox {
    pub fn new() -> Self {
        Self { outputs: Vec::with_capacity(64), bytes: Vec::with_capacity(8192), xxh3: Xxh3::new() }
    }

    #[inline]
    pub fn store(&mut self, bytes: &[u8]) -> Span {
        self.store_with(|stored| stored.extend_from_slice(bytes))
    }

    #[inline]
    pub fn get(&self, span: Span) -> &[u8] {
        &self.bytes[span.start..span.end]
    }

    pub fn text(&self, span: Span) -> &str {
        str::from_utf8(self.get(span)).expect("names are stored from strings")
    }

    #[inline]
    fn store_with(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> Span {
        let start = self.bytes.len();
        append(&mut self.bytes);
        Span { start, end: self.bytes.len() }
    }
}

/// See [`Sim::prefetch_for_events`](crate::Sim::prefetch_for_events).
pub(crate) type Prefetcher = Box<dyn Fn(&[u8])>;

/// The [`Driver`](seedbed_node::Driver) that a [`Process`](crate::Process) gets for one input.
pub struct Port<'a> {
    pub(crate) node: NodeId,
    pub(crate) now: VirtualTime,
    pub(crate) address: &'a SocketAddr,
    /// Entropy is keyed by boot and event, so what one event draws never shifts another's.
    pub(crate) boot: EventId,
    pub(crate) event: EventId,
    pub(crate) drawn: u64,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) flights: &'a mut Flights,
    /// If links keep order.
    pub(crate) order: Option<&'a Order>,
    pub(crate) timers: &'a mut Timers,
    pub(crate) disk: &'a crate::disk::Disk,
    pub(crate) memo: &'a Memo,
    pub(crate) prefetchers: &'a [Prefetcher],
}

impl Port<'_> {
    /// Sends from another port of the node's address, or from its mapped IPv6 form.
    #[inline(always)]
    pub fn send_from(&mut self, source: SocketAddr, destination: SocketAddr, payload: &[u8], label: Label) {
        if let Some(order) = self.order
            && let Some(to) = address::owner(destination)
        {
            order.prefetch((self.node, to));
        }
        let (slot, Flight { datagram, payload: buffer, digest, .. }) =
            self.flights.reserve(payload.len() as u32);
        // Field by field, since a whole datagram is built on the stack first. The world finds the receiver.
        datagram.source = source;
        datagram.destination = destination;
        datagram.label = label;
        (datagram.from, datagram.length, datagram.sent) = (self.node, payload.len() as u32, self.now);
        // The node's copy is in the cache, and the flight's may not be.
        *digest = self.outbox.xxh3.hash(payload);
        // A first allocation here would come from the node's heap.
        let stored = if buffer.capacity() == 0 {
            Some(self.outbox.store(payload))
        } else {
            buffer.reserve_exact(payload.len());
            buffer.extend_from_slice(payload);
            None
        };
        self.outbox.outputs.push(Output::Send(slot, stored));
    }

    #[inline]
    fn emit_stored(&mut self, event: Span) {
        self.prefetchers.iter().for_each(|prefetch| prefetch(self.outbox.get(event)));
        self.outbox.outputs.push(Output::Emit(event));
    }
}

impl Transport for Port<'_> {
    fn address(&self) -> SocketAddr {
        *self.address
    }

    fn send(&mut self, to: SocketAddr, payload: &[u8], label: Label) {
        self.send_from(*self.address, to, payload, label);
    }
}

impl Clock for Port<'_> {
    fn now(&self) -> VirtualTime {
        self.now
    }

    fn set_timer(&mut self, deadline: VirtualTime, token: u64, peer: Option<SocketAddr>) -> TimerId {
        let reserved = self.timers.reserve();
        self.outbox.outputs.push(Output::SetTimer {
            reserved,
            deadline: deadline.max(self.now),
            token,
            peer: peer.and_then(address::owner),
        });
        reserved
    }

    fn cancel_timer(&mut self, timer: TimerId) {
        self.timers.prefetch_cancel(self.node, timer);
        self.outbox.outputs.push(Output::CancelTimer(timer));
    }
}

impl Entropy for Port<'_> {
    fn fill_random(&mut self, bytes: &mut [u8]) {
        for chunk in bytes.chunks_mut(8) {
            let bits = mix(mix(self.boot.0, self.drawn), self.event.0);
            chunk.copy_from_slice(&bits.to_le_bytes()[..chunk.len()]);
            self.drawn += 1;
        }
    }
}

impl Disk for Port<'_> {
    fn read(&mut self, wanted: &str) -> Option<&[u8]> {
        let outbox = &*self.outbox;
        let just_written = outbox.outputs.iter().rev().find_map(|output| match *output {
            Output::Write { name, value } if outbox.text(name) == wanted => Some(outbox.get(value)),
            _ => None,
        });
        just_written.or_else(|| self.disk.read(wanted))
    }

    fn write(&mut self, name: &str, value: &[u8]) {
        let (name, value) = (self.outbox.store(name.as_bytes()), self.outbox.store(value));
        self.outbox.outputs.push(Output::Write { name, value });
    }

    fn sync(&mut self, token: u64) {
        self.outbox.outputs.push(Output::Sync(token));
    }
}

impl Observer for Port<'_> {
    fn emit(&mut self, event: &[u8]) {
        let event = self.outbox.store(event);
        self.emit_stored(event);
    }

    fn emit_with(&mut self, _: &mut Vec<u8>, encode: &dyn Fn(&mut Vec<u8>)) {
        let event = self.outbox.store_with(encode);
        self.emit_stored(event);
    }

    fn publish(&mut self, name: &str, value: &[u8]) {
        let (name, value) = (self.outbox.store(name.as_bytes()), self.outbox.store(value));
        self.outbox.outputs.push(Output::Publish { name, value });
    }
}

impl seedbed_node::Memo for Port<'_> {
    fn recall(&mut self, function: &str, inputs: &[&[u8]], result: &mut [u8]) -> bool {
        let known = self.memo.get(function, inputs).filter(|known| known.len() == result.len());
        known.map(|known| result.copy_from_slice(known)).is_some()
    }

    fn supply(&mut self, function: &str, inputs: &[&[u8]], result: &[u8]) {
        let function = self.outbox.store(function.as_bytes());
        let inputs = self.outbox.store_with(|stored| Memo::encode(inputs, stored));
        let result = self.outbox.store(result);
        self.outbox.outputs.push(Output::Supply { function, inputs, result });
    }
}
