//! The packets between hosts, which are described alike for Linux and for the model.

use std::net::SocketAddr;
use std::rc::Rc;

use seedbed_format::VirtualTime;
use seedbed_kernel::Traffic;
use seedbed_machine::process::{ClosedPort, Input};

use super::namespaces::Namespace;
use super::segments::Segments;
use super::{HOSTS, frames, host_at};
use crate::differential::Side;
use crate::machine::Machine;

/// Linux gives out no port below this of its own accord.
pub const EPHEMERAL_MIN: u16 = 32_768;
/// How much of a datagram comes back with the news of a closed port, over IPv4 and over IPv6.
const RETURNED_MAX: (usize, usize) = (520, 1184);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Datagram,
    /// It goes from the closed port to the sender, with the start of the datagram.
    PortClosed,
    /// Its payload starts with the header of TCP.
    Segment,
}

#[derive(Clone)]
pub struct Packet {
    pub kind: Kind,
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub payload: Vec<u8>,
    /// Its fragments, if Linux sent it.
    pub frames: Vec<Vec<u8>>,
    /// The host that this copy of a multicast or a broadcast is for.
    pub neighbour: Option<usize>,
}

impl Packet {
    pub fn new(kind: Kind, from: SocketAddr, to: SocketAddr, payload: Vec<u8>) -> Self {
        Self { kind, from, to, payload, frames: Vec::new(), neighbour: None }
    }

    pub fn receiver(&self) -> Option<usize> {
        self.neighbour.or_else(|| host_at(self.to.ip()))
    }

    fn stays_in_flight(&self) -> bool {
        matches!(self.kind, Kind::Datagram | Kind::PortClosed) && self.receiver().is_some()
    }

    fn describe(&self) -> String {
        let (Self { kind, payload, .. }, [from, to]) = (self, [self.from, self.to].map(show));
        let digest = payload.iter().fold(0u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
        format!("{kind:?} {from} > {to}, {} bytes {digest:x}", payload.len())
    }
}

/// The two sides pick different ephemeral ports, so those are all shown alike.
pub fn show(mut address: SocketAddr) -> SocketAddr {
    address.set_port(address.port().min(EPHEMERAL_MIN));
    address
}

#[derive(Default)]
pub struct Wire {
    /// The real hosts. The model has none.
    namespaces: Option<Rc<[Namespace; 3]>>,
    in_flight: Vec<Packet>,
    /// What has left a host in the present step.
    news: Vec<String>,
    steps: u16,
    pub(super) segments: Segments,
    /// What this run adds to each port that it names, so that it meets no connection of an earlier run.
    pub port_offset: u16,
    /// Who sent the datagram that was delivered last.
    pub latest_sender: Option<SocketAddr>,
}

impl Wire {
    pub fn between_namespaces() -> Self {
        Self { namespaces: Some(Namespace::make_all().into()), ..Self::default() }
    }

    /// A wire between the same hosts, with nothing on it.
    pub fn emptied(&self) -> Self {
        self.hosts().for_each(|host| while host.take_frame().is_some() {});
        Self { namespaces: self.namespaces.clone(), ..Self::default() }
    }

    /// The same for TCP, with ports that no run with another number has used.
    pub fn with_fresh_ports(&self, run: u16, steps_in_a_run: u16) -> Self {
        Self { port_offset: 2 * run, steps: run * steps_in_a_run, ..self.emptied() }
    }

    /// New hosts, whose TCP does not depend on how fast the test runs.
    pub fn between_tamed_namespaces() -> Self {
        Self { namespaces: Some(Namespace::make_all_tamed().into()), ..Self::default() }
    }

    fn hosts(&self) -> impl Iterator<Item = &Namespace> {
        self.namespaces.iter().flat_map(|all| all.iter())
    }

    pub fn enter(&self, host: usize) {
        self.hosts().nth(host).inspect(|host| host.enter());
    }

    pub fn begin_step(&mut self) {
        self.steps += 1;
        self.hosts().for_each(|host| host.offer_ports(self.steps));
    }

    fn send(&mut self, sender: usize, mut packet: Packet) {
        let (ip, link) = (packet.to.ip(), HOSTS[sender].broadcast);
        if ip.is_multicast() || ip == std::net::Ipv4Addr::BROADCAST || ip == link {
            packet.neighbour = (0..HOSTS.len()).find(|&host| host != sender && HOSTS[host].broadcast == link);
        }
        self.news.push(packet.describe());
        self.in_flight.extend(Some(packet).filter(Packet::stays_in_flight));
    }

    /// The next packet that any real host has sent.
    fn take_real(&self) -> Option<Vec<Vec<u8>>> {
        let take =
            |host: &Namespace| std::iter::from_fn(|| host.take_frame()).find(|it| !frames::is_noise(it));
        let (host, first) = self.hosts().find_map(|host| Some((host, take(host)?)))?;
        let next = |frame: &Vec<u8>| frames::has_more_fragments(frame).then(|| take(host).unwrap());
        Some(std::iter::successors(Some(first), next).collect())
    }

    pub(super) fn give_real(&self, packet: &Packet) {
        let Some(receiver) = packet.receiver() else { return };
        for frame in &packet.frames {
            self.hosts().nth(receiver).unwrap().give_frame(&frames::forwarded(frame, HOSTS[receiver]));
        }
    }
}

fn unmapped(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

impl Side {
    /// Takes what the present host has sent off its link.
    pub fn settle(&mut self) {
        while let Some(frames) = self.wire.take_real() {
            let packet = frames::decode(frames);
            match packet.kind {
                Kind::Datagram | Kind::PortClosed => self.wire.send(self.host, packet),
                Kind::Segment => self.wire.segments.send_real(self.host, packet),
            }
        }
        let Machine::Model(kernel, devices) = &mut self.machine else { return };
        let mut stack = devices.1.borrow_mut();
        for traffic in kernel.take_traffic() {
            match traffic {
                Traffic::Sent { source, destination, payload, .. } => {
                    let [from, to] = [source, destination].map(unmapped);
                    self.wire.send(self.host, Packet::new(Kind::Datagram, from, to, payload));
                }
                Traffic::Staged => stack.commit(),
                Traffic::Stray(_) | Traffic::Misplaced(_) | Traffic::Doubt(_) | Traffic::Received { .. } => {}
            }
        }
        while let Some(segment) = stack.take_segment() {
            self.wire.segments.send_model(self.host, segment);
        }
    }

    /// Describes what the present step has sent.
    pub fn collect(&mut self) -> String {
        self.settle();
        // Among equals, Linux prefers a socket that last received on the present processor. That is chance.
        for socket in self.slots.into_iter().filter(|_| self.wire.namespaces.is_some()) {
            _ = self.machine.set_option(socket, (libc::SOL_SOCKET, libc::SO_INCOMING_CPU), -1);
        }
        self.wire.news.drain(..).map(|packet| format!("; sent {packet}")).collect()
    }

    /// Gives a packet to its receiver, which becomes the present host.
    fn deliver(&mut self, packet: Packet) {
        self.visit(packet.receiver().unwrap());
        self.wire.give_real(&packet);
        let Packet { kind, from, to, mut payload, neighbour, .. } = packet;
        self.wire.latest_sender = Some(from);
        let Machine::Model(kernel, _) = &mut self.machine else { return };
        let input = match kind {
            Kind::Datagram => Input::Datagram { from, to, payload: &payload },
            _ => Input::PortClosed(ClosedPort { source: to, destination: from }, &payload),
        };
        if kernel.begin(VirtualTime::ZERO, &input) == Some(seedbed_format::log::Loss::Unreachable)
            && neighbour.is_none()
        {
            payload.truncate(if to.is_ipv4() { RETURNED_MAX.0 } else { RETURNED_MAX.1 });
            self.wire.send(self.host, Packet::new(Kind::PortClosed, to, from, payload));
        }
    }
}

/// A step: delivers, repeats or loses any packet that is in flight.
pub fn carry<Context>(side: &mut Side, _: &Context) -> String {
    if side.wire.in_flight.is_empty() {
        return "nothing is in flight".into();
    }
    let place = side.random.usize(..side.wire.in_flight.len());
    let fate = side.pick(&["deliver", "deliver", "deliver", "deliver", "repeat", "lose"]);
    let packet = side.wire.in_flight.remove(place);
    side.wire.in_flight.extend((fate == "repeat").then(|| packet.clone()));
    let description = packet.describe();
    if fate != "lose" {
        side.deliver(packet);
    }
    description
}
