//! Binding sockets to ports.

use std::mem::replace;
use std::ops::RangeInclusive;

use seedbed_machine::streams::{Ends, Settings, Stack};
use syscalls::Errno;

use super::address::{Name, Protocol};
use super::datagram::Traffic;
use super::inet_socket::InetSocket;
use super::port_table::PortNote;
use crate::Kernel;
use crate::network::{Device, Ip};
use crate::state::object_id::ObjectId;

/// The default of `net.ipv4.ip_local_port_range`.
const EPHEMERAL: RangeInclusive<u16> = 32_768..=60_999;

/// The ports below the default of `net.ipv4.ip_unprivileged_port_start`.
const LOW: RangeInclusive<u16> = 1..=1023;

/// Whether one socket cannot have the port that another has.
fn clash(one: &InetSocket, other: &InetSocket) -> bool {
    let both =
        |option| one.options.is_on(libc::SOL_SOCKET, option) && other.options.is_on(libc::SOL_SOCKET, option);
    let may_share = both(libc::SO_REUSEPORT) || both(libc::SO_REUSEADDR) && !other.options.listening;
    !may_share && overlap(one, other)
}

/// The same for a connection that has no socket, or no longer.
fn clash_with_connection(socket: &InetSocket, (ends, settings): (Ends, Settings)) -> bool {
    let is_on = |option| socket.options.is_on(libc::SOL_SOCKET, option);
    let may_share = settings.reuses_port && is_on(libc::SO_REUSEPORT)
        || settings.reuses_address && is_on(libc::SO_REUSEADDR);
    let is_tied = settings.is_tied || Ip::from(ends.remote.ip()).needs_scope();
    let is_on_another_device =
        is_tied && socket.device_index().is_some_and(|own| own != Device::Ethernet.index());
    !may_share
        && !is_on_another_device
        && (socket.covers(ends.local.ip().into())
            || !socket.is_v6 && socket.local.ip == Ip::ANY_V4 && !settings.is_only_v6)
}

fn overlap(one: &InetSocket, other: &InetSocket) -> bool {
    let includes = |one: &InetSocket, other: &InetSocket| {
        one.covers(other.local.ip) || !one.is_v6 && one.local.ip == Ip::ANY_V4 && !other.options.only_v6
    };
    (includes(one, other) || includes(other, one))
        && one.device_index().zip(other.device_index()).is_none_or(|(one, other)| one == other)
}

impl Kernel {
    /// Lets the process bind ports below 1024.
    pub fn allow_low_ports(&mut self) {
        self.ports.may_be_low = true;
    }

    /// Whether some UDP socket is bound to a port.
    pub fn has_udp_socket_on(&self, port: u16) -> bool {
        self.sockets_on(Protocol::Udp, port).next().is_some()
    }

    /// The ports on which other machines can reach its UDP sockets, by the order of their objects.
    pub(crate) fn udp_ports(&self) -> Vec<u16> {
        let is_reached = |socket: &InetSocket| !socket.is_tcp() && !self.network.is_loopback(socket.local.ip);
        let mut bound = Vec::from_iter(self.ports.bound.iter().filter(|(_, id)| is_reached(self.inet(*id))));
        bound.sort_by_key(|(_, id)| *id);
        bound.into_iter().map(|(port, _)| *port).collect()
    }

    /// The sockets that are bound to a port, oldest first.
    pub(super) fn sockets_on(
        &self,
        protocol: Protocol,
        port: u16,
    ) -> impl Iterator<Item = (ObjectId, &InetSocket)> {
        let bound = &self.ports.bound;
        let on_port = bound[bound.partition_point(|entry| entry.0 < port)..]
            .iter()
            .take_while(move |entry| entry.0 == port);
        on_port.map(|&(_, id)| (id, self.inet(id))).filter(move |(_, socket)| socket.protocol == protocol)
    }

    pub(super) fn bind(&mut self, id: ObjectId, name: &Name) -> Result<(), Errno> {
        let socket = self.inet(id);
        let asked = name.endpoint_to_bind(socket.is_v6)?;
        let is_ours =
            asked.ip.is_wildcard() || self.network.is_local(asked.ip) || self.network.is_group(asked.ip);
        let is_barred =
            socket.options.only_v6 && asked.ip.is_v4() && !self.network.can_stand_for_v6(asked.ip);
        // The two versions of IP make their checks in different orders.
        match socket.is_v6 {
            false if !is_ours => Err(Errno::EADDRNOTAVAIL),
            true if socket.protocol == Protocol::Tcp && asked.ip.to_v6().is_multicast() => Err(Errno::EINVAL),
            _ if LOW.contains(&asked.port) && !self.ports.may_be_low => Err(Errno::EACCES),
            _ if socket.local.port != 0 || is_barred => Err(Errno::EINVAL),
            _ => Ok(()),
        }?;
        let socket = self.inet_mut(id);
        let earlier = socket.device.take_if(|_| asked.ip.needs_scope());
        socket.take_scope(name, asked.ip, earlier, Errno::ENODEV)?;
        if socket.missing_device.is_some() && asked.ip != Ip::ANY_V6 {
            return Err(Errno::ENODEV);
        }
        let is_on_another_device = match socket.device {
            Some(Device::Loopback) => asked.ip.to_v6().is_unicast_link_local(),
            Some(Device::Ethernet) => asked.ip == Ip::LOCALHOST_V6,
            None => false,
        };
        if !is_ours || is_on_another_device {
            return Err(Errno::EADDRNOTAVAIL);
        }
        let leaves_port =
            asked.port == 0 && socket.options.is_on(libc::SOL_IP, libc::IP_BIND_ADDRESS_NO_PORT);
        let socket = self.inet_mut(id);
        // Only IPv6 can reach an address of its own, and Linux notes that in the option.
        let only_v6 = socket.options.only_v6 || !asked.ip.is_v4() && !asked.ip.is_wildcard();
        let was_only_v6 = replace(&mut socket.options.only_v6, only_v6);
        // Binding to a group of IPv6 leaves any source that the socket had.
        let earlier = socket.other_source.unwrap_or(socket.local.ip);
        let is_left = asked.ip.group_scope().is_some() && !earlier.is_wildcard() && !earlier.is_multicast();
        (socket.local.ip, socket.other_source) = (asked.ip, is_left.then_some(earlier));
        let outcome = if leaves_port { Ok(()) } else { self.take_port(id, asked.port) };
        let socket = self.inet_mut(id);
        match outcome {
            Ok(()) => {
                (socket.asked, socket.former_port) = (asked, 0);
                socket.keeps_address |= asked.ip != Ip::wildcard(socket.is_v6);
            }
            Err(_) => {
                let ip = Ip::wildcard(socket.is_v6);
                (socket.local.ip, socket.asked.ip, socket.options.only_v6) = (ip, ip, was_only_v6);
                socket.other_source = None;
            }
        }
        self.report_if_misplaced(asked);
        outcome
    }

    /// Gives the socket an ephemeral port, unless it has a port.
    pub(super) fn bind_if_unbound(&mut self, id: ObjectId) -> Result<(), Errno> {
        if self.inet(id).local.port == 0 { self.take_port(id, 0) } else { Ok(()) }
    }

    /// Frees the socket's port, unless `bind` asked for that one.
    pub(super) fn release_chosen_port(&mut self, id: ObjectId) {
        let socket = self.inet_mut(id);
        if socket.asked.port == 0 {
            let port = replace(&mut socket.local.port, 0);
            socket.former_port = if socket.protocol == Protocol::Tcp { port } else { 0 };
            self.ports.release(id);
        }
    }

    /// Whether another socket keeps this one from having `port`.
    fn is_taken(&self, id: ObjectId, port: u16) -> bool {
        let socket = self.inet(id);
        self.sockets_on(socket.protocol, port).any(|(holder, other)| holder != id && clash(socket, other))
            || socket.is_tcp()
                && self.stack().holders(port).any(|holder| clash_with_connection(socket, holder))
    }

    /// Checks that the socket may bind to `port`, or listen on it, and notes that it does.
    pub(super) fn claim(&mut self, id: ObjectId, port: u16, listens: bool) -> Result<(), Errno> {
        let socket = self.inet(id);
        if !socket.is_tcp() {
            return if self.is_taken(id, port) { Err(Errno::EADDRINUSE) } else { Ok(()) };
        }
        let is_on = |option| socket.options.is_on(libc::SOL_SOCKET, option);
        let is_held = self.sockets_on(Protocol::Tcp, port).next().is_some()
            || self.stack().holders(port).next().is_some();
        let mut note = match is_held {
            true => self.ports.notes.get(&port).copied().unwrap_or_default(),
            false => PortNote { reuses_address: true, has_stopped_sharing: false },
        };
        note.reuses_address &= is_on(libc::SO_REUSEADDR) && !listens;
        if note.reuses_address || !self.is_taken(id, port) {
            self.ports.notes.insert(port, note);
            return Ok(());
        }
        if note.has_stopped_sharing && is_on(libc::SO_REUSEPORT) {
            self.traffic.push_back(Traffic::Doubt(
                "asked to share a TCP port whose holder had cleared `SO_REUSEPORT`, which Linux sometimes allows",
            ));
        }
        Err(Errno::EADDRINUSE)
    }

    /// Gives the socket the port `asked`, or any if that is zero.
    fn take_port(&mut self, id: ObjectId, asked: u16) -> Result<(), Errno> {
        let port = match asked {
            0 => self.ephemeral_port(self.inet(id).protocol, 1, |stack, port| {
                stack.holders(port).next().is_none()
            }),
            _ => Some(asked),
        };
        let port = port.ok_or(Errno::EADDRINUSE)?;
        self.claim(id, port, false)?;
        self.inet_mut(id).local.port = port;
        self.ports.insert(port, id);
        Ok(())
    }

    /// Gives a dialling socket an ephemeral port, unless it has a port. Closed connections with other ends may have that too.
    pub(super) fn bind_for_dial(&mut self, id: ObjectId, ends: impl Fn(u16) -> Ends) -> Option<u16> {
        if self.inet(id).local.port == 0 {
            let port = self.ephemeral_port(Protocol::Tcp, 0, |stack, port| stack.can_choose(ends(port)))?;
            self.ports.notes.remove(&port);
            self.inet_mut(id).local.port = port;
            self.ports.insert(port, id);
        }
        Some(self.inet(id).local.port)
    }

    /// The first free port from a random start, as Linux picks it. One of TCP must also suit the stack, and has this
    /// parity while there is such a port: dials take even ones, and binds odd ones.
    fn ephemeral_port(
        &mut self,
        protocol: Protocol,
        parity: u16,
        suits: impl Fn(&Stack, u16) -> bool,
    ) -> Option<u16> {
        let skipped = self.ports.generator.next_u64() as usize % EPHEMERAL.len();
        let skipped = if protocol == Protocol::Tcp { skipped & !1 } else { skipped };
        let all = EPHEMERAL.cycle().skip(skipped).take(EPHEMERAL.len());
        let mut ports = all.clone().filter(|port| protocol != Protocol::Tcp || port % 2 == parity).chain(all);
        let is_held = |port| protocol == Protocol::Tcp && !suits(&self.stack(), port);
        ports.find(|&port| self.sockets_on(protocol, port).next().is_none() && !is_held(port))
    }
}
