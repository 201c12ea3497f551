//! Finding the UDP socket that a datagram is for, queueing it there, and receiving it.

use std::collections::VecDeque;
use std::net::SocketAddr;

use libc::{EPOLLERR, EPOLLIN};
use seedbed_format::log::Loss;
use seedbed_machine::dice::SplitMix64;
use seedbed_machine::effects::SendOptions;
use seedbed_machine::place::Place;
use seedbed_machine::prefetch::take_first;
use seedbed_machine::process::ClosedPort;
use syscalls::Errno;

use super::address::{Endpoint, Name, Protocol};
use super::datagram::{Datagram, Returned, Traffic, memory_for};
use super::envelope::Envelope;
use super::forwarder::FORWARDER;
use super::inet_socket::InetSocket;
use super::options::HOPS;
use super::{control, multicast};
use crate::abi::Buffer;
use crate::calls::{Call, Outcome};
use crate::kernel::Kernel;
use crate::network::{Device, Ip, Route};
use crate::setup::Role;
use crate::state::object_id::ObjectId;

/// How much of a datagram fits in the ICMP message about it, for IPv4 and for IPv6.
const RETURNED_MAX: (usize, usize) = (520, 1184);

impl Kernel {
    /// Sends a datagram on its way.
    pub(super) fn transmit(&mut self, sender: ObjectId, datagram: Datagram) {
        let (socket, &Datagram { from, to, .. }) = (self.inet(sender), &datagram);
        let (is_v6, wants_errors) = (socket.is_v6, socket.peer.is_some() || socket.keeps_errors(to.ip));
        if self.network.is_local(to.ip) {
            return self.transmit_locally(datagram);
        }
        // Linux sends this, and no machine takes it.
        if from.ip == Ip::LOCALHOST_V6 {
            return self.report_stray(to);
        }
        if self.network.is_group(to.ip) && !self.loop_back(sender, &datagram) {
            return;
        }
        let (source, destination) = (from.to_socket_address(is_v6), to.to_socket_address(is_v6));
        let options = SendOptions { wants_errors, hops: Some(datagram.hops).filter(|&hops| hops != HOPS) };
        datagram.split(|Datagram { payload, .. }| {
            self.traffic.push_back(Traffic::Sent { source, destination, payload, options });
        });
    }

    fn report_stray(&mut self, to: Endpoint) {
        self.traffic.push_back(Traffic::Stray(to.unmapped()));
    }

    /// Whether an address leads only to this machine, although it would be some node's at [`Place::Loopback`].
    fn is_misplaced(&self, ip: Ip) -> bool {
        self.network.is_loopback(ip) && Place::likely_owner(ip.unmapped()).is_some()
    }

    pub(super) fn report_if_misplaced(&mut self, address: Endpoint) {
        if self.is_misplaced(address.ip) {
            self.traffic.push_back(Traffic::Misplaced(address.unmapped()));
        }
    }

    /// Reports traffic for which Linux would use the source 0.0.0.0, as for a DHCP client.
    pub(super) fn doubt_missing_source(&mut self, bound: Ip, to: Ip, device: Option<Device>) {
        let lacks_source = to.is_v4() && bound.is_wildcard() && !self.network.has_version_of(to);
        if lacks_source
            && self.network.is_group(to)
            && device == Some(Device::Ethernet)
            && self.setup.role == Role::Main
        {
            self.traffic.push_back(Traffic::Doubt(
                "sent from 0.0.0.0, having no IPv4 address, which is not simulated",
            ));
        }
    }

    /// Finds a socket's route, and reports traffic that has none because the machine lacks that version of IP.
    pub(super) fn route_or_report(
        &mut self,
        bound: Ip,
        to: Endpoint,
        device: Option<Device>,
    ) -> Result<Route, Errno> {
        self.doubt_missing_source(bound, to.ip, device);
        let route = self.network.route(bound, to.ip, device);
        if self.setup.role != Role::Main && !route.is_ok_and(|it| self.network.is_local(it.destination)) {
            return Err(Errno::ENETUNREACH);
        }
        if matches!(route, Err(Errno::ENETUNREACH)) && !self.network.has_version_of(to.ip) {
            self.report_stray(to);
        }
        route
    }

    fn transmit_locally(&mut self, datagram: Datagram) {
        let (receiver, to) = (self.socket_for(datagram.from, datagram.to, false), datagram.to);
        // It was meant for a node at `Place::Loopback`, unless a socket here has asked for that very address.
        if self.is_misplaced(to.ip) && receiver.is_none_or(|id| self.inet(id).local.ip != to.ip) {
            self.report_stray(to);
        }
        match receiver {
            Some(receiver) => _ = self.deliver(receiver, datagram),
            None => self.refuse_locally(datagram),
        }
    }

    /// Gives the machine's own sockets their copies of a broadcast or a multicast, and says whether it also leaves.
    fn loop_back(&mut self, sender: ObjectId, datagram: &Datagram) -> bool {
        let Datagram { to, device, hops, .. } = *datagram;
        let (is_multicast, leaves) = (to.ip.is_multicast(), device == Device::Ethernet);
        let is_member = !is_multicast || self.has_joined(to.ip, device);
        let loops = is_member && (multicast::loops(&self.inet(sender).options) || !is_multicast || !leaves);
        if loops {
            _ = self.deliver_to_all(datagram);
        }
        // Linux looks at a multicast's time to live only if the machine is a member, and for IPv6 only if it loops.
        let has_expired = hops == 0 && is_multicast && if to.ip.is_v4() { is_member } else { loops };
        leaves && !has_expired && to.ip.group_scope().is_none_or(|scope| scope > 1)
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

    /// Takes a datagram from the network, or says why no socket has.
    pub(crate) fn arrive(&mut self, from: &SocketAddr, to: &SocketAddr, payload: &[u8]) -> Result<(), Loss> {
        let mut datagram = Datagram::new(from.into(), to.into(), payload.into());
        // One for a former address had arrived before that went, and has waited through a pause.
        let is_former = || self.has_roamed && !self.network.is_group(datagram.to.ip);
        if !self.network.is_local(datagram.to.ip) && !is_former() {
            return self.arrive_for_group(&datagram);
        }
        if from.port() == FORWARDER.port {
            self.restore_answer(&mut datagram);
        }
        let in_v6_form = to.is_ipv6() && self.network.can_stand_for_v6(datagram.to.ip);
        let receiver = self.socket_for(datagram.from, datagram.to, in_v6_form).ok_or(Loss::Unreachable)?;
        self.ports.latest_receiver = Some(receiver);
        self.deliver(receiver, datagram)
    }

    #[cold]
    fn arrive_for_group(&mut self, datagram: &Datagram) -> Result<(), Loss> {
        let group = datagram.to.ip;
        if !self.network.is_broadcast(group) && !self.has_joined(group, Device::Ethernet) {
            return Err(Loss::Unreachable);
        }
        self.deliver_to_all(datagram)
    }

    /// Takes the news that a datagram, which started with `payload`, found nothing to receive it on another node.
    pub(crate) fn port_was_closed(&mut self, closed: ClosedPort, payload: &[u8]) {
        let (source, to) = (Endpoint::from(&closed.source), Endpoint::from(&closed.destination));
        let from = Endpoint { ip: if to.ip.is_v4() { self.network.own() } else { source.ip }, ..source };
        self.return_to_sender(Datagram::new(from, to, payload.into()));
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
            let rank = (socket.peer == Some(from)).then_some(socket.peer_rank);
            (
                rank,
                !socket.local.ip.is_wildcard(),
                is_connected,
                socket.device.is_some(),
                socket.is_v6 == in_v6_form,
                draw,
            )
        };
        let candidates =
            self.sockets_on(Protocol::Udp, to.port).filter(|(_, socket)| takes(socket) && socket.hears(from));
        candidates.max_by(|one, other| fit(one.0, one.1).cmp(&fit(other.0, other.1))).map(|(id, _)| id)
    }

    /// Gives a copy of a broadcast or a multicast to every socket that could receive it. It is lost only if none takes one.
    fn deliver_to_all(&mut self, datagram: &Datagram) -> Result<(), Loss> {
        let Datagram { from, to, device, .. } = *datagram;
        let sockets = self.sockets_on(Protocol::Udp, to.port);
        let receivers =
            sockets.filter(|(_, socket)| socket.takes_for_group(to.ip, device) && socket.hears(from));
        let receivers = Vec::from_iter(receivers.map(|(id, _)| id));
        let outcomes = receivers.into_iter().map(|receiver| self.deliver(receiver, datagram.clone()));
        outcomes.reduce(Result::or).unwrap_or(Err(Loss::Unreachable))
    }

    /// Queues a datagram, if the socket's buffer has room. Segments stay together for a socket with `UDP_GRO`.
    fn deliver(&mut self, id: ObjectId, datagram: Datagram) -> Result<(), Loss> {
        let (arrival, arrived_at) = (self.calendar().saturating_sub(self.input_waited), self.now);
        let socket = self.inet_mut(id);
        let (before, keeps_segments) = (
            socket.unread.len(),
            datagram.segment == 0 || socket.options.is_on(libc::SOL_UDP, libc::UDP_GRO),
        );
        let has_route = socket.wants_route(datagram.to.ip);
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
        if socket.unread.len() == before {
            return Err(Loss::Overflow);
        }
        self.notify(id, EPOLLIN);
        Ok(())
    }

    /// Answers a datagram from the machine itself that no socket takes.
    fn refuse_locally(&mut self, datagram: Datagram) {
        // The answer has the precedence of network control, and keeps the bits that ask for a kind of service.
        let class = if datagram.to.ip.is_v4() { 0xc0 | datagram.class & 0x1e } else { 0 };
        let device = self.network.device_of(datagram.from.ip).filter(|_| !datagram.to.ip.is_v4());
        self.return_to_sender(Datagram {
            class,
            hops: HOPS,
            device: device.unwrap_or(Device::Loopback),
            ..datagram
        });
    }

    /// Does what an ICMP message about a closed port would. Only a socket that is connected, or has asked for errors,
    /// hears of it.
    fn return_to_sender(&mut self, mut datagram: Datagram) {
        let Some(id) = self.socket_for(datagram.to, datagram.from, false) else { return };
        datagram.arrival = self.calendar();
        let socket = self.inet_mut(id);
        if socket.keeps_errors(datagram.to.ip) {
            datagram.payload.truncate(if datagram.to.ip.is_v4() { RETURNED_MAX.0 } else { RETURNED_MAX.1 });
            socket.keep_error(Returned::PortClosed(datagram));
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
        return receive_error(kernel, call, id, buffers, envelope);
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
        if kernel.slowness.is_some() && !kernel.network.is_local(from.ip) {
            kernel.charge_for_input();
        }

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

/// Takes the oldest entry of the queue of errors.
fn receive_error(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    id: ObjectId,
    buffers: &[Buffer],
    envelope: &mut Envelope,
) -> Outcome<usize> {
    let (network, socket) = (kernel.network, kernel.inet_mut(id));
    let returned = socket.returned.pop_front().ok_or(Errno::EAGAIN)?;
    match (&returned, socket.returned.front()) {
        (_, Some(Returned::PortClosed(_))) => socket.error = Some(Errno::ECONNREFUSED),
        (Returned::PortClosed(_), _) => socket.error = None,
        _ => {}
    }
    let (scope, to, payload) = match &returned {
        Returned::PortClosed(datagram) => (Some(datagram.device), datagram.to, &datagram.payload[..]),
        Returned::TooLong { to, .. } => (None, *to, &[][..]),
    };
    (envelope.name, envelope.is_error) = (Some(Name::on(scope, to, socket.is_v6)), true);
    control::describe_error(socket, &returned, &network, &mut envelope.control);
    if !socket.returned.is_empty() {
        kernel.notify(id, EPOLLERR);
    }
    call.memory.scatter(buffers, payload)?;
    Ok(payload.len())
}
