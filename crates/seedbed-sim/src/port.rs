//! The simulated driver. It notes what a node does as [`Effects`], which the world applies after the turn.
//!
//! That keeps the simulator's work off the node's stack and heap, so a node sees the same
//! addresses whether a strategy, a recorded schedule or a log reader is at work. Nothing here may
//! allocate, except by growing a buffer that exists.

use crate::address;
use crate::bytes::Span;
use crate::dice::mix;
use crate::memo::Memo;
use crate::turn::{Boot, Effect, Effects};
use seedbed_format::{EventId, Label, VirtualTime};
use seedbed_node::{Clock, Disk, Entropy, Observer, TimerId, Transport};
use std::net::SocketAddr;

/// A result that the memo takes in after the turn. Its spans lie in [`Effects::bytes`].
pub(crate) struct Supplied {
    pub function: Span,
    pub inputs: Span,
    pub result: Span,
}

/// The [`Driver`](seedbed_node::Driver) that a [`Process`](crate::Process) gets for one input.
pub struct Port<'a> {
    pub(crate) now: VirtualTime,
    /// Entropy is keyed by boot and event, so what one event draws never shifts another's.
    pub(crate) boot: Boot,
    pub(crate) event: EventId,
    pub(crate) drawn: u64,
    /// How many timers this boot has set.
    pub(crate) timers: &'a mut u64,
    pub(crate) effects: &'a mut Effects,
    /// The disk and the memo as they were before this turn.
    pub(crate) disk: &'a crate::disk::Disk,
    pub(crate) memo: &'a Memo,
    pub(crate) supplied: &'a mut Vec<Supplied>,
}

impl Port<'_> {
    /// Sends from another port of the node's address, or from its mapped IPv6 form.
    #[inline]
    pub fn send_from(&mut self, source: SocketAddr, destination: SocketAddr, payload: &[u8], label: Label) {
        let payload = self.effects.bytes.store(payload);
        self.effects.list.push(Effect::Send { source, destination, label, payload });
    }

    /// Says that nothing in the node receives the datagram that it was given, so that the log shows it as lost.
    /// The process must do nothing else in this turn.
    pub fn refuse_datagram(&mut self) {
        self.effects.refused = true;
    }
}

impl Transport for Port<'_> {
    fn address(&self) -> SocketAddr {
        self.boot.address
    }

    fn send(&mut self, to: SocketAddr, payload: &[u8], label: Label) {
        self.send_from(self.boot.address, to, payload, label);
    }
}

impl Clock for Port<'_> {
    fn now(&self) -> VirtualTime {
        self.now
    }

    fn set_timer(&mut self, deadline: VirtualTime, token: u64, peer: Option<SocketAddr>) -> TimerId {
        *self.timers += 1;
        let (number, peer) = (*self.timers, peer.and_then(address::owner));
        self.effects.list.push(Effect::SetTimer { number, deadline, token, peer });
        TimerId(number)
    }

    fn cancel_timer(&mut self, timer: TimerId) {
        self.effects.list.push(Effect::CancelTimer(timer.0));
    }
}

impl Entropy for Port<'_> {
    fn fill_random(&mut self, bytes: &mut [u8]) {
        for chunk in bytes.chunks_mut(8) {
            let bits = mix(mix(self.boot.id.0, self.drawn), self.event.0);
            chunk.copy_from_slice(&bits.to_le_bytes()[..chunk.len()]);
            self.drawn += 1;
        }
    }
}

impl Disk for Port<'_> {
    fn read(&mut self, wanted: &str) -> Option<&[u8]> {
        let Effects { list, bytes, .. } = &*self.effects;
        let just_written = list.iter().rev().find_map(|effect| match *effect {
            Effect::Write { name, value } if bytes.text(name) == wanted => Some(bytes.get(value)),
            _ => None,
        });
        just_written.or_else(|| self.disk.read(wanted))
    }

    fn write(&mut self, name: &str, value: &[u8]) {
        let Effects { list, bytes, .. } = self.effects;
        list.push(Effect::Write { name: bytes.store(name.as_bytes()), value: bytes.store(value) });
    }

    fn sync(&mut self, token: u64) {
        self.effects.list.push(Effect::Sync(token));
    }
}

impl Observer for Port<'_> {
    fn emit(&mut self, event: &[u8]) {
        let Effects { list, bytes, .. } = self.effects;
        list.push(Effect::Emit(bytes.store(event)));
    }

    fn publish(&mut self, name: &str, value: &[u8]) {
        let Effects { list, bytes, .. } = self.effects;
        list.push(Effect::Publish { name: bytes.store(name.as_bytes()), value: bytes.store(value) });
    }
}

impl seedbed_node::Memo for Port<'_> {
    fn recall(&mut self, function: &str, inputs: &[&[u8]], result: &mut [u8]) -> bool {
        let known = self.memo.get(function, inputs).filter(|known| known.len() == result.len());
        known.map(|known| result.copy_from_slice(known)).is_some()
    }

    fn supply(&mut self, function: &str, inputs: &[&[u8]], result: &[u8]) {
        let bytes = &mut self.effects.bytes;
        self.supplied.push(Supplied {
            function: bytes.store(function.as_bytes()),
            inputs: bytes.store_with(|stored| Memo::encode(inputs, stored)),
            result: bytes.store(result),
        });
    }
}
