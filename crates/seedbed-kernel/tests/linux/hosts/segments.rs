//! TCP between the hosts. Each link keeps its segments in order until a step delivers them all.
//!
//! Linux and the model acknowledge and pack bytes in their own ways, so only what calls see is compared. No time passes
//! for the model, so what Linux repeats after a timeout is left out. The timers have tests of their own.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use seedbed_format::VirtualTime;
use seedbed_kernel::{Errno, Sysno};
use seedbed_machine::process::Input;
use seedbed_machine::streams::Segment;

use super::wire::Packet;
use super::{HOSTS, host_at};
use crate::differential::Side;
use crate::machine::{Machine, Outcome, call};

/// Two of Linux's sockets can question each other's acknowledgements without end, since the test lifts its limit on that.
const ALIKE_MAX: usize = 500;
const SYN: u8 = 2;
const SYN_OR_FIN: u8 = 3;

enum Carried {
    Real(Packet),
    Model(Segment),
}

#[derive(Default)]
pub struct Segments {
    /// By sender and then by receiver.
    links: [[Vec<Carried>; HOSTS.len()]; HOSTS.len()],
    /// The ends, numbers and lengths of the segments that Linux could repeat, and how often each has come.
    seen: BTreeMap<String, usize>,
    /// When each of Linux's hosts last dialled, or answered a dial, from one port to another.
    dials: BTreeMap<(usize, u16, u16), Instant>,
    /// Every segment, to explain a difference.
    history: Vec<String>,
}

impl Drop for Segments {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.history.is_empty() {
            eprintln!("The segments of one side:\n{}", self.history.join("\n"));
        }
    }
}

impl Segments {
    /// Takes a packet whose payload is a whole segment, with its header.
    #[expect(clippy::disallowed_methods, reason = "Linux takes its sequence numbers from the real clock")]
    pub fn send_real(&mut self, sender: usize, packet: Packet) {
        let (header, bytes) = packet.payload.split_at(usize::from(packet.payload[12] >> 4) * 4);
        let (sequence, flags, length) = (&header[4..8], header[13], bytes.len());
        let acknowledged = if flags & SYN_OR_FIN == 0 && length == 0 { &header[8..12] } else { &[] };
        let key = format!(
            "{} {} {sequence:x?} {acknowledged:x?} {} {length}",
            packet.from,
            packet.to,
            flags & 0x13
        );
        let count = *self.seen.entry(key.clone()).and_modify(|count| *count += 1).or_insert(1);
        let is_repetition = count > if flags & SYN_OR_FIN != 0 || length > 0 { 1 } else { ALIKE_MAX };
        self.history.push(format!("{key} flags {flags:x}, repeated: {is_repetition}"));
        if flags & SYN != 0 {
            self.dials.insert((sender, packet.from.port(), packet.to.port()), Instant::now());
        }
        if let Some(receiver) = packet.receiver().filter(|_| !is_repetition) {
            self.links[sender][receiver].push(Carried::Real(packet));
        }
    }

    pub fn send_model(&mut self, sender: usize, segment: Segment) {
        self.history.push(format!(
            "{} {} {:?} {:x}",
            segment.ends.local, segment.ends.remote, segment.kind, segment.sequence
        ));
        if let Some(receiver) = host_at(segment.ends.remote.ip()) {
            self.links[sender][receiver].push(Carried::Model(segment));
        }
    }

    /// The first link on which anything waits.
    fn busy_link(&self) -> Option<(usize, usize)> {
        let mut links = (0..HOSTS.len()).flat_map(|from| (0..HOSTS.len()).map(move |to| (from, to)));
        links.find(|&(from, to)| !self.links[from][to].is_empty())
    }
}

impl Side {
    /// Call this before a socket dials a name. Linux takes a connection's first number from its clock, and mistakes a dial
    /// for part of the previous one between the same ports until that has moved on by a window. A dial out of
    /// `TIME_WAIT` starts a window ahead already.
    pub fn let_sequence_numbers_advance(&mut self, socket: usize, name: &[u8]) {
        const TWO_WINDOWS: Duration = Duration::from_millis(10);
        // Every socket that was disconnected before its first dial starts from 2, so such a dial may look like a repetition.
        self.wire.segments.seen.retain(|key, _| !key.ends_with("[0, 0, 0, 2] [] 2 0"));
        if let (Ok(Some(own)), &[_, _, high, low, ..]) = (self.machine.name(Sysno::getsockname, socket), name)
            && let Some(then) =
                self.wire.segments.dials.get(&(self.host, own.port(), u16::from_be_bytes([high, low])))
        {
            std::thread::sleep(TWO_WINDOWS.saturating_sub(then.elapsed()));
        }
    }

    /// Call this after `connect`. A dial within one host that has met `TIME_WAIT` is repeated after 2 ms, where the test
    /// cannot leave that out.
    pub fn finish_dial_within_host(&mut self, socket: usize, name: &[u8], outcome: Outcome) {
        let is_within = outcome == Err(Errno::EINPROGRESS)
            && match self.machine.name(Sysno::getsockname, socket).unwrap().unwrap().ip().to_canonical() {
                IpAddr::V4(own) => {
                    let dialled = if name[0] == libc::AF_INET as u8 { &name[4..8] } else { &name[20..24] };
                    own.is_loopback() || dialled == own.octets() || dialled == [0; 4]
                }
                IpAddr::V6(own) => name[8..24] == own.octets() || name[8..24] == [0; 16],
            };
        if !is_within || self.machine.readiness(socket) & libc::POLLOUT != 0 {
            return;
        }
        if let Machine::Model(kernel, devices) = &mut self.machine {
            devices.1.borrow_mut().at(VirtualTime::ZERO + Duration::from_millis(2)).ring();
            kernel.begin(VirtualTime::ZERO, &Input::Streams);
        } else {
            let mut entry = libc::pollfd { fd: socket as i32, events: libc::POLLOUT, revents: 0 };
            call!(self.machine, poll, &raw mut entry, 1, 30_000).unwrap();
        }
    }

    /// Delivers what waits on one link.
    pub fn carry_link(&mut self, from: usize, to: usize) {
        let present = self.host;
        for carried in std::mem::take(&mut self.wire.segments.links[from][to]) {
            self.visit(to);
            match (carried, &mut self.machine) {
                (Carried::Model(segment), Machine::Model(kernel, devices)) => {
                    devices.1.borrow_mut().receive(segment.ends.reversed(), &segment);
                    kernel.begin(VirtualTime::ZERO, &Input::Streams);
                }
                (Carried::Real(packet), _) => self.wire.give_real(&packet),
                (Carried::Model(_), Machine::Real) => unreachable!("each side has its own wire"),
            }
            self.settle();
        }
        self.visit(present);
    }

    /// Goes round the links until none has anything to deliver.
    pub fn carry_everything(&mut self) {
        const ROUNDS_MAX: usize = 1000;
        self.settle();
        for _ in 0..ROUNDS_MAX {
            if self.wire.segments.busy_link().is_none() {
                return;
            }
            (0..HOSTS.len().pow(2)).for_each(|link| self.carry_link(link / HOSTS.len(), link % HOSTS.len()));
        }
        panic!("two hosts answer each other without end");
    }

    /// Makes calls whose segments are all lost.
    pub fn silently<R>(&mut self, calls: impl FnOnce(&mut Self) -> R) -> R {
        let earlier = std::mem::take(&mut self.wire.segments.links[self.host]);
        let result = calls(self);
        self.settle();
        self.wire.segments.links[self.host] = earlier;
        result
    }
}
