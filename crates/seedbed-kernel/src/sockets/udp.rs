//! UDP: sending, finding the socket that a datagram is for, and receiving.
//!
//! A datagram for the node's own address, or for a loopback address, is delivered during the call that sends it. Any
//! other leaves the kernel as [`Traffic`]. The network carries no broadcast or multicast, so those reach only the node's
//! own sockets, and are reported as [`Uncarried`].

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT};
use seedbed_format::VirtualTime;
use seedbed_sim::{ClosedPort, SendError, SplitMix64, Uncarried};
use syscalls::Errno;

use super::address::{Endpoint, Name, Protocol};
use super::control::{self, Settings};
use super::inet::InetSocket;
use super::messages::Envelope;
use crate::Kernel;
use crate::abi::Buffer;
use crate::calls::{Call, Outcome, Stop};
use crate::descriptors::{Object, ObjectId};
use crate::memory::total_length;
use crate::network::{Device, Ip, Network, Route};

const PAYLOAD_MAX_V4: usize = 65_507;
const PAYLOAD_MAX_V6: usize = 65_527;
/// How many datagrams one send can be split into.
const SEGMENTS_MAX: usize = 128;
/// The time to live of a datagram from another node.
pub(super) const HOPS: u8 = 64;

/// A datagram that passed between a node's code and the network. Its addresses have the form of its socket's family.
#[derive(Debug)]
pub enum Traffic {
    /// The node sent it, and the host must pass it on.
    Sent {
        /// The sender's address.
        source: SocketAddr,
        /// The receiver's address.
        destination: SocketAddr,
        /// Its bytes.
        payload: Vec<u8>,
        /// Whether the sender wants to hear of a closed port.
        wants_errors: bool,
    },
    /// The node read it. This is reported only [on request](Kernel::report_reads).
    Received {
        /// The sender's address.
        source: SocketAddr,
        /// Its bytes.
        payload: Vec<u8>,
    },
    /// Linux would have sent it, but the network does not carry its kind. The host must report that.
    Uncarried(Uncarried),
}

/// A datagram inside the kernel.
#[derive(Clone)]
pub(super) struct Datagram {
    pub from: Endpoint,
    pub to: Endpoint,
    pub payload: Vec<u8>,
    /// The interface that it counts as having come in by.
    pub device: Device,
    /// The type of service or traffic class, whose low bits notify of congestion.
    pub class: u8,
    pub hops: u8,
    /// If the payload is several datagrams end to end, the length of each but the last. Otherwise zero.
    pub segment: u16,
    /// When it arrived, by the calendar.
    pub arrival: Duration,
    /// The same, by the run's clock.
    pub arrived_at: VirtualTime,
    /// How many datagrams its socket had dropped by then.
    pub overflows: u32,
    /// Whether its socket wanted packet information by then. Otherwise Linux forgets how a datagram of IPv4 came.
    pub has_route: bool,
}

impl Datagram {
    fn new(from: Endpoint, to: Endpoint, payload: Vec<u8>) -> Self {
        let (arrival, arrived_at) = (Duration::ZERO, VirtualTime::ZERO);
        Self {
            from,
            to,
            payload,
            device: Device::Ethernet,
            class: 0,
            hops: HOPS,
            segment: 0,
            arrival,
            arrived_at,
            overflows: 0,
            has_route: true,
        }
    }

    /// Passes on each of the datagrams that this one stands for.
    fn split(self, mut take: impl FnMut(Self)) {
        if self.segment == 0 {
            return take(self);
        }
        for payload in self.payload.chunks(self.segment.into()) {
            take(Self { payload: payload.into(), segment: 0, ..self });
        }
    }
}

/// Takes from a queue, and frees it if that leaves it empty. Among hundreds of nodes, a buffer that is kept has left the
/// processor's cache by the node's next turn, while the allocator hands out one that has just been used.
fn take_first<T>(queue: &mut VecDeque<T>) -> Option<T> {
    let first = queue.pop_front();
    if queue.is_empty() {
        *queue = VecDeque::new();
    }
    first
}

/// About how much of a socket's buffer Linux charges for a message: an allocation that is rounded up, and a header.
pub(crate) fn memory_for(length: usize) -> usize {
    const OVERHEAD: usize = 380;
    const HEADER: usize = 256;
    const ALLOCATION_MIN: usize = 576;
    HEADER
        + match length + OVERHEAD {
            ..=ALLOCATION_MIN => ALLOCATION_MIN,
            size @ ..16_384 => size.next_power_of_two(),
            // Long payloads are kept in whole pages.
            _ => ALLOCATION_MIN + length,
        }
}

impl InetSocket {
    /// Decodes the name of a peer. An IPv6 socket also takes a name of IPv4, unless it is for IPv6 only.
    ///
    /// Nodes have no other IPv6 addresses than mapped ones. Those count as IPv6 only if the socket is bound to one, or the
    /// node's own address has that form. Both are impossible on Linux.
    fn destination(&self, name: &Name, network: &Network) -> Result<Endpoint, Errno> {
        let is_v6 = self.is_v6 && name.family() != libc::AF_INET;
        let to = name.endpoint(is_v6)?;
        let stands_for_v6 = is_v6
            && network.can_stand_for_v6(to.ip)
            && (network.is_mapped || network.can_stand_for_v6(self.asked.ip));
        if self.options.only_v6 && to.ip.is_v4() && !stands_for_v6 {
            return Err(Errno::ENETUNREACH);
        }
        Ok(to)
    }

    /// The address that it is bound to, as far as a datagram for `to` is concerned. An IPv6 address that `connect` chose
    /// does not keep it from using IPv4.
    fn bound_for(&self, to: Ip) -> Ip {
        if to.is_v4() && !self.local.ip.is_v4() {
            self.source_v4.unwrap_or(self.asked.ip)
        } else {
            self.local.ip
        }
    }

    fn check_broadcast(&self, to: Ip, network: &Network) -> Result<(), Errno> {
        let is_forbidden =
            network.is_broadcast(to) && !self.options.is_on(libc::SOL_SOCKET, libc::SO_BROADCAST);
        if is_forbidden { Err(Errno::EACCES) } else { Ok(()) }
    }

    fn hears(&self, from: Endpoint) -> bool {
        self.peer.is_none_or(|peer| peer.ip == from.ip && (peer.port == from.port || peer.port == 0))
            && (from.ip.is_v4() || self.latest_peer.is_none_or(|peer| peer == from.ip))
    }

    /// Whether it keeps what it sent to a closed port, for `MSG_ERRQUEUE`.
    fn keeps_errors(&self, to: Ip) -> bool {
        if to.is_v4() {
            self.options.is_on(libc::SOL_IP, libc::IP_RECVERR)
        } else {
            self.options.is_on(libc::SOL_IPV6, libc::IPV6_RECVERR)
        }
    }
}

pub(super) fn connect(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    if name.family() == libc::AF_UNSPEC {
        disconnect(kernel, id);
        return Ok(());
    }
    kernel.bind_if_unbound(id)?;
    let socket = kernel.inet(id);
    if socket.options.only_v6 && name.family() == libc::AF_INET {
        return Err(Errno::EAFNOSUPPORT);
    }
    let peer = socket.destination(name, &kernel.network)?;
    let Route { source, destination: ip, .. } =
        kernel.network.route(socket.bound_for(peer.ip), peer.ip, None)?;
    socket.check_broadcast(ip, &kernel.network)?;
    let socket = kernel.inet_mut(id);
    (socket.peer, socket.latest_peer) = (Some(Endpoint { ip, ..peer }), Some(ip));
    if socket.local.ip.is_wildcard() {
        socket.local.ip = source;
    } else if socket.bound_for(ip).is_wildcard() {
        socket.source_v4 = Some(source);
    }
    Ok(())
}

/// Dissolves the connection, and gives up whatever part of the socket's name the kernel chose.
fn disconnect(kernel: &mut Kernel, id: ObjectId) {
    let socket = kernel.inet_mut(id);
    // Linux takes the mapped form of IPv4's wildcard for an address that was asked for, and keeps what has replaced it.
    let ip = if socket.is_v6 && socket.asked.ip == Ip::ANY_V4 { socket.local.ip } else { socket.asked.ip };
    (socket.peer, socket.source_v4, socket.local) = (None, None, Endpoint { ip, ..socket.asked });
    if socket.local.port == 0 {
        kernel.ports.release(id);
    }
}

/// It takes effect even on a socket that is not connected, though that is an error.
pub(super) fn shutdown(kernel: &mut Kernel, id: ObjectId, reading: bool, writing: bool) -> Result<(), Errno> {
    let socket = kernel.inet_mut(id);
    socket.reading_shut |= reading;
    socket.writing_shut |= writing;
    let outcome = socket.peer.map(drop).ok_or(Errno::ENOTCONN);
    kernel.notify(id, EPOLLIN | EPOLLOUT | EPOLLHUP);
    outcome
}

pub(super) fn send(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    envelope: &Envelope,
) -> Outcome<usize> {
    kernel.bind_if_unbound(id)?;
    let (socket, length) = (kernel.inet(id), total_length(buffers));
    if !socket.is_v6 && length > u16::MAX.into() {
        return Err(Errno::EMSGSIZE.into());
    }
    let to = match &envelope.name {
        Some(name) => {
            Some(socket.destination(name, &kernel.network)?).filter(|to| to.port != 0).ok_or(Errno::EINVAL)?
        }
        None => socket.peer.ok_or(Errno::EDESTADDRREQ)?,
    };
    let bound = socket.bound_for(to.ip);
    let route = kernel.route_or_report(bound, to, None, Uncarried::Datagram)?;
    let (socket, ip) = (kernel.inet(id), route.destination);
    let settings = Settings::new(socket, ip, &envelope.control)?;
    let Route { source, device, .. } = match settings.source {
        Some(chosen) if kernel.network.is_local(chosen) => kernel.network.route(chosen, ip, None)?,
        Some(_) => return Err(if ip.is_v4() { Errno::ENETUNREACH } else { Errno::EINVAL }.into()),
        None => route,
    };
    socket.check_broadcast(ip, &kernel.network)?;
    let (from, to) = (Endpoint { ip: source, ..socket.local }, Endpoint { ip, ..to });
    if length > if ip.is_v4() { PAYLOAD_MAX_V4 } else { PAYLOAD_MAX_V6 } {
        return Err(Errno::EMSGSIZE.into());
    }
    let socket = kernel.inet_mut(id);
    if let Some(error) = socket.error.take().or(socket.writing_shut.then_some(Errno::EPIPE)) {
        return Err(error.into());
    }
    let segment = if length > settings.segment.into() { settings.segment } else { 0 };
    if segment != 0 && length > usize::from(segment) * SEGMENTS_MAX {
        return Err(Errno::EINVAL.into());
    }

    if !kernel.network.is_local(ip)
        && let Some(error) = call.host.port().and_then(|port| port.conditions().send_error)
    {
        return Err(Stop::Failed(match error {
            SendError::NoRoute => Errno::ENETUNREACH,
            SendError::NoBuffers => Errno::ENOBUFS,
            SendError::Forbidden => Errno::EPERM,
        }));
    }

    let mut payload = Vec::new();
    call.memory.gather(buffers, length, &mut payload)?;
    let datagram = Datagram {
        device,
        class: settings.class,
        hops: settings.hops,
        segment,
        ..Datagram::new(from, to, payload)
    };
    kernel.transmit(id, datagram);
    Ok(length)
}

impl Kernel {
    fn transmit(&mut self, sender: ObjectId, datagram: Datagram) {
        let (socket, Datagram { from, to, .. }) = (self.inet(sender), &datagram);
        if self.network.is_local(to.ip) {
            match self.socket_for(*from, *to, false) {
                Some(receiver) => self.deliver(receiver, datagram),
                None => self.return_to_sender(datagram),
            }
        } else if self.network.is_group(to.ip) {
            if !to.ip.is_multicast()
                || socket.options.changed(libc::SOL_IP, libc::IP_MULTICAST_LOOP) != Some(0)
            {
                self.deliver_to_all(&datagram);
            }
            if datagram.device == Device::Ethernet && datagram.hops > 0 {
                self.traffic.push_back(Traffic::Uncarried(Uncarried::Datagram(to.unmapped())));
            }
        } else {
            let (is_v6, wants_errors) = (socket.is_v6, socket.peer.is_some() || socket.keeps_errors(to.ip));
            let (source, destination) = (from.to_socket_address(is_v6), to.to_socket_address(is_v6));
            datagram.split(|Datagram { payload, .. }| {
                self.traffic.push_back(Traffic::Sent { source, destination, payload, wants_errors });
            });
        }
    }

    /// Takes the datagrams that the node has sent or read, oldest first. The host must do so after each call.
    pub fn take_traffic(&mut self) -> VecDeque<Traffic> {
        std::mem::take(&mut self.traffic)
    }

    /// Makes the traffic include what the node reads, from now on.
    pub fn report_reads(&mut self) {
        self.reports_reads = true;
    }

    /// Whether there is any to take.
    pub fn has_traffic(&self) -> bool {
        !self.traffic.is_empty()
    }

    /// Takes a datagram from the network, and says whether a socket is there for it.
    pub(crate) fn arrive(&mut self, from: &SocketAddr, to: &SocketAddr, payload: &[u8]) -> bool {
        let Some(receiver) = self.socket_for(from.into(), to.into(), to.is_ipv6()) else { return false };
        self.ports.latest_receiver = Some(receiver);
        self.deliver(receiver, Datagram::new(from.into(), to.into(), payload.into()));
        true
    }

    /// Takes the news that a datagram found nothing to receive it on another node.
    pub(crate) fn port_was_closed(&mut self, ClosedPort { source_port, destination }: ClosedPort) {
        let from = Endpoint { ip: self.network.own(), port: source_port };
        self.return_to_sender(Datagram::new(from, (&SocketAddr::V4(destination)).into(), Vec::new()));
    }

    /// The socket that fits a datagram most closely. One that came from another node `in_v6_form` can also reach a
    /// socket for IPv6 only.
    fn socket_for(&self, from: Endpoint, to: Endpoint, in_v6_form: bool) -> Option<ObjectId> {
        let takes = |socket: &InetSocket| socket.covers(to.ip) || in_v6_form && socket.local.ip == Ip::ANY_V6;
        let fit = |id: ObjectId, socket: &InetSocket| {
            // Sockets that share a port by `SO_REUSEPORT` divide the senders among them. Otherwise the newest wins.
            let shares = socket.options.is_on(libc::SOL_SOCKET, libc::SO_REUSEPORT);
            let flow = u64::from(from.ip.to_v4().to_bits()) << 16 | u64::from(from.port);
            let draw = shares.then(|| SplitMix64::scramble(SplitMix64::scramble(flow) ^ id.index() as u64));
            let is_connected = (socket.peer.is_some(), !from.ip.is_v4() && socket.latest_peer.is_some());
            (!socket.local.ip.is_wildcard(), is_connected, socket.is_v6 == in_v6_form, draw)
        };
        let candidates =
            self.sockets_on(Protocol::Udp, to.port).filter(|(_, socket)| takes(socket) && socket.hears(from));
        candidates.max_by(|one, other| fit(one.0, one.1).cmp(&fit(other.0, other.1))).map(|(id, _)| id)
    }

    /// Gives a copy of a broadcast or a multicast to every socket that could receive it.
    fn deliver_to_all(&mut self, datagram: &Datagram) {
        let Datagram { from, to, .. } = *datagram;
        if to.ip.is_multicast() && !self.has_joined(to.ip) {
            return;
        }
        let sockets = self.sockets_on(Protocol::Udp, to.port);
        let receivers = sockets.filter(|(_, socket)| socket.covers(to.ip) && socket.hears(from));
        for receiver in receivers.map(|(id, _)| id).collect::<Vec<_>>() {
            self.deliver(receiver, datagram.clone());
        }
    }

    pub(super) fn has_joined(&self, group: Ip) -> bool {
        let mut objects = self.descriptors.objects();
        group.is_all_hosts()
            || objects
                .any(|(_, object)| matches!(object, Object::Inet(socket) if socket.groups.contains(&group)))
    }

    /// Queues a datagram, if the socket's buffer has room. Segments stay together for a socket with `UDP_GRO`.
    fn deliver(&mut self, id: ObjectId, datagram: Datagram) {
        let (arrival, arrived_at) = (self.calendar(), self.now);
        let socket = self.inet_mut(id);
        let (before, keeps_segments) = (
            socket.unread.len(),
            datagram.segment == 0 || socket.options.is_on(libc::SOL_UDP, libc::UDP_GRO),
        );
        let has_route = !datagram.to.ip.is_v4()
            || socket.options.is_on(libc::SOL_IP, libc::IP_PKTINFO)
            || socket.options.is_on(libc::SOL_IPV6, libc::IPV6_RECVPKTINFO);
        let mut queue = |datagram: Datagram| {
            let memory = socket.unread_memory + memory_for(datagram.payload.len());
            if memory > socket.options.receive_buffer && !socket.unread.is_empty() {
                socket.overflows += 1;
            } else {
                socket.unread_memory = memory;
                socket.unread.push_back(Datagram {
                    arrival,
                    arrived_at,
                    overflows: socket.overflows,
                    has_route,
                    ..datagram
                });
            }
        };
        if keeps_segments {
            queue(datagram)
        } else {
            datagram.split(queue)
        }
        if socket.unread.len() > before {
            self.notify(id, EPOLLIN);
        }
    }

    /// Does what an ICMP message about a closed port would. Only a socket that is connected, or has asked for errors,
    /// hears of it.
    fn return_to_sender(&mut self, datagram: Datagram) {
        let Some(id) = self.socket_for(datagram.to, datagram.from, false) else { return };
        let socket = self.inet_mut(id);
        if socket.keeps_errors(datagram.to.ip) {
            if (socket.returned.len() + 1) * memory_for(0) < socket.options.receive_buffer {
                socket.returned.push_back(datagram);
            }
        } else if socket.peer.is_none() {
            return;
        }
        socket.error = Some(Errno::ECONNREFUSED);
        self.notify(id, EPOLLERR);
    }
}

/// Returns the datagram's whole length, even if the buffers had less room.
pub(super) fn receive(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    envelope: &mut Envelope,
) -> Outcome<usize> {
    let (network, may_wait) = (kernel.network, kernel.may_wait(id, envelope.flags));
    let socket = kernel.inet_mut(id);
    if envelope.flags & libc::MSG_ERRQUEUE != 0 {
        let datagram = socket.returned.pop_front().ok_or(Errno::EAGAIN)?;
        socket.error = socket.returned.front().map(|_| Errno::ECONNREFUSED);
        envelope.name = Some(Name::of(datagram.to, socket.is_v6));
        control::describe_error(socket, &datagram, &mut envelope.control);
        call.memory.scatter(buffers, &datagram.payload)?;
        return Ok(datagram.payload.len());
    }
    if let Some(error) = socket.error.take() {
        return Err(error.into());
    }
    let Some(datagram) = socket.unread.front() else {
        if socket.reading_shut && may_wait {
            return Ok(0);
        }
        let timeout = socket.options.receive_timeout;
        return Err(kernel.wait_for(id, envelope.flags, timeout));
    };
    call.memory.scatter(buffers, &datagram.payload)?;
    envelope.name = Some(Name::of(datagram.from, socket.is_v6));
    if envelope.wants_control {
        control::describe(socket, datagram, &network, &mut envelope.control);
    }
    let length = datagram.payload.len();
    if envelope.flags & libc::MSG_PEEK == 0
        && let Some(Datagram { from, payload, arrived_at, .. }) = take_first(&mut socket.unread)
    {
        socket.unread_memory -= memory_for(length);

        if arrived_at < kernel.now
            && !kernel.network.is_local(from.ip)
            && let Some(port) = call.host.port()
        {
            port.report_late_read(arrived_at);
        }
        if kernel.reports_reads && !kernel.network.is_local(from.ip) {
            let source = from.to_socket_address(kernel.inet(id).is_v6);
            kernel.traffic.push_back(Traffic::Received { source, payload });
        }
    }
    Ok(length)
}
