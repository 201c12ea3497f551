//! UDP: connecting and sending. [`delivery`](super::delivery) takes a datagram from there.
//!
//! A datagram for the node's own address, or for a loopback address, is delivered during the call that sends it. Any
//! other leaves the kernel as [`Traffic`](super::Traffic). A broadcast or a multicast may do both.

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT};
use seedbed_format::schedule::SendError;
use syscalls::Errno;

use super::address::{Endpoint, Name, Protocol};
use super::control::Settings;
use super::datagram::{Datagram, Returned, Traffic};
use super::envelope::Envelope;
use super::forwarder::FORWARDER;
use super::inet_socket::InetSocket;
use crate::abi::Buffer;
use crate::calls::{Call, Outcome, Stop, refuse};
use crate::kernel::Kernel;
use crate::memory::total_length;
use crate::network::{Device, Ip, Network, Route};
use crate::state::object_id::ObjectId;

/// The headers of IP and UDP together, and the longest packet, for IPv4 and for IPv6.
const SIZES_V4: (usize, usize) = (28, 65_535);
const SIZES_V6: (usize, usize) = (48, 65_575);
/// How many datagrams one send can be split into.
const SEGMENTS_MAX: usize = 128;

impl InetSocket {
    /// Decodes the name of a peer. An IPv6 socket also takes a name of IPv4, unless it is for IPv6 only.
    fn destination(&self, name: &Name, network: &Network) -> Result<Endpoint, Errno> {
        match self.is_v6 && name.family() != libc::AF_INET {
            false if self.options.only_v6 => Err(Errno::ENETUNREACH),
            is_v6 => self.aim_at(name.endpoint(is_v6)?, network),
        }
    }

    /// The address that it sends from, which one datagram can override. For multicasts it may have chosen a default.
    fn source_for(&self, wanted: Option<Ip>, to: Ip, network: &Network) -> Ip {
        let source = wanted.unwrap_or_else(|| self.bound_for(to, network));
        if source.is_wildcard() && to.is_v4() && to.is_multicast() {
            Ip::v4(self.multicast.source)
        } else if to.is_v4() && !source.is_v4() && !source.is_wildcard() {
            Ip::BESIDE_V6
        } else {
            source
        }
    }

    /// The interface that it has chosen for datagrams to this address.
    fn device_for(&self, to: Ip) -> Option<Device> {
        let for_groups = || match to.is_v4() {
            true => self.multicast.device,
            false => Device::with_index(self.options.changed(libc::SOL_IPV6, libc::IPV6_MULTICAST_IF)?),
        };
        self.device.or_else(|| to.is_multicast().then(for_groups)?)
    }

    fn check_broadcast(&self, to: Ip, network: &Network) -> Result<(), Errno> {
        let is_forbidden =
            network.is_broadcast(to) && !self.options.is_on(libc::SOL_SOCKET, libc::SO_BROADCAST);
        if is_forbidden { Err(Errno::EACCES) } else { Ok(()) }
    }
}

pub(super) fn connect(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    let &InetSocket { local, peer, .. } = kernel.inet(id);
    match name.family() {
        libc::AF_UNSPEC => disconnect(kernel, id),
        _ => choose_peer(kernel, id, name)?,
    }
    if kernel.inet(id).local.ip != local.ip {
        kernel.ports.renew(id);
    }
    if kernel.inet(id).peer != peer {
        let rivals = kernel.sockets_on(Protocol::Udp, kernel.inet(id).local.port);
        let latest = rivals.map(|(_, socket)| socket.peer_rank).max();
        kernel.inet_mut(id).peer_rank = latest.unwrap_or(0) + 1;
    }
    Ok(())
}

fn choose_peer(kernel: &mut Kernel, id: ObjectId, name: &Name) -> Result<(), Errno> {
    kernel.bind_if_unbound(id)?;
    let network = &{ kernel.network };
    let socket = kernel.inet_mut(id);
    if socket.options.only_v6 && name.family() == libc::AF_INET {
        return Err(Errno::EAFNOSUPPORT);
    }
    let peer = socket.destination(name, network)?;
    socket.check_device(peer.ip, name.scope_for(peer.ip))?;
    socket.take_scope(name, peer.ip, socket.device_for(peer.ip), Errno::ENETUNREACH)?;
    let (bound, device) = (socket.source_for(None, peer.ip, network), socket.device_for(peer.ip));
    socket.has_route &= !peer.ip.is_v4();
    kernel.doubt_missing_source(bound, peer.ip, device);
    let (route, socket) = (network.route(bound, peer.ip, device)?, kernel.inet_mut(id));
    let Route { source, destination: ip, .. } = route;
    socket.check_broadcast(ip, network)?;
    (socket.peer, socket.latest_peer) = (Some(Endpoint { ip, ..peer }), Some(ip));
    (socket.path_mtu, socket.has_route) = (Some(network.mtu(&route) as i32), true);
    socket.take_source(source);
    kernel.report_if_misplaced(peer);
    Ok(())
}

/// Dissolves the connection, and gives up whatever part of the socket's name the kernel chose.
fn disconnect(kernel: &mut Kernel, id: ObjectId) {
    let socket = kernel.inet_mut(id);
    socket.forget_chosen_address();
    (socket.peer, socket.path_mtu, socket.device) = (None, None, None);
    socket.missing_device = None;
    kernel.release_chosen_port(id);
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
    if socket.is_v6 && envelope.name.as_ref().is_some_and(|name| name.bytes().starts_with(&[0, 0])) {
        return Err(refuse("sent on an IPv6 socket to a name without a family, which is not simulated", ""));
    }
    let to = recipient(socket, envelope, length, &kernel.network)?;
    let settings = Settings::new(socket, to.ip, &envelope.control)?;
    let scope = envelope.name.as_ref().map_or(0, |name| name.scope_for(to.ip));
    if scope == 0 {
        socket.check_device(to.ip, 0)?;
    }
    let route = find_route(kernel, id, to, scope, &settings)?;
    let (to, mtu) = (Endpoint { ip: route.destination, ..to }, kernel.network.mtu(&route));
    // Linux asks for the permission only when it looks for a route, and a socket keeps the one to its peer.
    let is_plain = envelope.name.is_none() && envelope.control.is_empty();
    if !is_plain || !kernel.inet(id).has_route {
        kernel.inet(id).check_broadcast(to.ip, &kernel.network)?;
        kernel.inet_mut(id).has_route |= is_plain;
    } else if kernel.inet(id).check_broadcast(to.ip, &kernel.network).is_err() {
        kernel.traffic.push_back(Traffic::Doubt(
            "broadcast on a connected socket after it had cleared `SO_BROADCAST`, which Linux allows for a time that is not known",
        ));
    }
    check_sendable(kernel, id, to, length, mtu, &settings)?;

    if !kernel.network.is_local(to.ip)
        && let Some(error) = call.host.port().and_then(|port| port.send_error())
    {
        return Err(Stop::Failed(match error {
            SendError::NoRoute => Errno::ENETUNREACH,
            SendError::NoBuffers => Errno::ENOBUFS,
            SendError::Forbidden => Errno::EPERM,
        }));
    }

    kernel.await_send_buffer(id, envelope.flags)?;
    let mut payload = Vec::new();
    call.memory.gather(buffers, length, &mut payload)?;
    let (from, Settings { class, hops, segment, .. }) =
        (Endpoint { ip: route.source, ..kernel.inet(id).local }, settings);
    let segment = if length > segment.into() { segment } else { 0 };
    let datagram =
        Datagram { device: route.device, class, hops, segment, ..Datagram::new(from, to, payload) };
    if let Some(uplink) = kernel.uplink
        && route.device == Device::Ethernet
        && !kernel.network.is_local(to.ip)
    {
        kernel.enqueue(id, &datagram, uplink)?;
        if let Some((until, port)) = kernel.writable_at(id).zip(call.host.port()) {
            port.report_full_socket(until);
        }
    }
    if to.port != FORWARDER.port
        || !call.host.port().is_some_and(|port| kernel.forward_query(id, &datagram, port))
    {
        kernel.transmit(id, datagram);
    }
    // Linux says so whenever a datagram has left the socket's buffer.
    kernel.notify(id, EPOLLOUT);
    Ok(length)
}

/// Whom a datagram of this length is for.
fn recipient(
    socket: &InetSocket,
    envelope: &Envelope,
    length: usize,
    network: &Network,
) -> Result<Endpoint, Errno> {
    let is_too_long_for_v4 = length > u16::MAX.into();
    let name = envelope.name.as_ref();
    let is_named_for_v4 = name.is_some_and(|name| name.family() == libc::AF_INET) && !socket.options.only_v6;
    if is_too_long_for_v4 && (!socket.is_v6 || is_named_for_v4) {
        return Err(Errno::EMSGSIZE);
    }
    let to = match name.map(|name| (name, name.family())) {
        // IPv4 takes a name without a family for one of its own.
        Some((name, libc::AF_UNSPEC)) if !socket.is_v6 => name.with_family(libc::AF_INET).endpoint(false)?,
        Some((name, libc::AF_INET | libc::AF_INET6)) => socket.destination(name, network)?,
        Some(_) if socket.is_v6 => return Err(Errno::EINVAL),
        Some((name, _)) => name.endpoint(false)?,
        None => socket.peer.ok_or(Errno::EDESTADDRREQ)?,
    };
    match to.port {
        _ if is_too_long_for_v4 && to.ip.is_v4() => Err(Errno::EMSGSIZE),
        0 if name.is_some() || socket.is_v6 && to.ip.is_v4() => Err(Errno::EINVAL),
        _ => Ok(to),
    }
}

/// The route of one datagram, whose sender may have chosen its source and its interface, also by the `scope` of its name.
fn find_route(
    kernel: &mut Kernel,
    id: ObjectId,
    to: Endpoint,
    scope: i32,
    settings: &Settings,
) -> Outcome<Route> {
    let (socket, network) = (kernel.inet(id), &kernel.network);
    let scope = if scope == 0 { socket.device.map_or(0, Device::index) } else { scope };
    if !to.ip.is_v4() && scope != 0 && ![0, scope].contains(&settings.interface) {
        return Err(Errno::EINVAL.into());
    }
    let chosen = match settings.interface {
        0 if scope != 0 => {
            let error = if settings.has_packet_info { Errno::ENODEV } else { Errno::ENETUNREACH };
            Some(Device::with_index(scope).ok_or(error))
        }
        0 => None,
        index => Some(Device::with_index(index).ok_or(Errno::ENODEV)),
    };
    let bound = match settings.source {
        Some(source) if !to.ip.is_v4() => {
            let (chosen, own) = (chosen.transpose()?, network.device_of(source));
            let is_far = chosen != own && (source.needs_scope() || chosen == Some(Device::Ethernet));
            Some(source).filter(|it| !it.is_v4() && own.is_some() && !is_far).ok_or(Errno::EINVAL)?
        }
        source => socket.source_for(source, to.ip, network),
    };
    // The source is looked at before the interface.
    if to.ip.is_v4() && !bound.is_wildcard() && !network.is_local(bound) {
        network.route(bound, to.ip, None)?;
    }
    let chosen = chosen.transpose()?;
    let route = kernel.route_or_report(bound, to, chosen.or(socket.device_for(to.ip)))?;
    if chosen.is_some_and(|device| device != route.device) {
        return Err(refuse(
            "sent a datagram by an interface that its route does not use, which is not simulated",
            "",
        ));
    }
    Ok(route)
}

/// Checks a datagram's length against its route, and that its socket is fit to send.
fn check_sendable(
    kernel: &mut Kernel,
    id: ObjectId,
    to: Endpoint,
    length: usize,
    mtu: usize,
    settings: &Settings,
) -> Result<(), Errno> {
    let (at, segment) = (kernel.calendar(), usize::from(settings.segment));
    let socket = kernel.inet_mut(id);
    let (headers, packet_max) = if to.ip.is_v4() { SIZES_V4 } else { SIZES_V6 };
    let whole_max = if segment == 0 { mtu } else { packet_max };
    if headers + length > if settings.may_fragment { packet_max } else { whole_max } {
        if socket.keeps_errors(to.ip) {
            // IPv4 names the port that the socket is connected to.
            let port = if to.ip.is_v4() { socket.peer.map_or(0, |peer| peer.port) } else { to.port };
            socket.keep_error(Returned::TooLong { to: Endpoint { port, ..to }, mtu: whole_max, at });
            kernel.notify(id, EPOLLERR);
        }
        return Err(Errno::EMSGSIZE);
    }
    match socket.error.take() {
        Some(error) => Err(error),
        None if socket.writing_shut => Err(Errno::EPIPE),
        None if segment == 0 => Ok(()),
        None if headers + length.min(segment) > mtu => Err(Errno::EMSGSIZE),
        None if length > segment * SEGMENTS_MAX => Err(Errno::EINVAL),
        None if to.ip.is_v4() && socket.options.is_on(libc::SOL_SOCKET, libc::SO_NO_CHECK) => {
            Err(Errno::EINVAL)
        }
        None => Ok(()),
    }
}
