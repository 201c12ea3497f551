//! The state of a UDP or TCP socket.

use std::collections::VecDeque;

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
use syscalls::Errno;

use super::Options;
use super::address::{Endpoint, Name, Protocol};
use super::udp::Datagram;
use crate::Kernel;
use crate::descriptors::{Object, ObjectId};
use crate::network::Ip;
use crate::poll::when;

pub(crate) struct InetSocket {
    pub(super) protocol: Protocol,
    pub(super) is_v6: bool,
    /// Its port is zero until the socket is bound.
    pub(super) local: Endpoint,
    /// What `bind` was asked for. Dissolving a connection goes back to it.
    pub(super) asked: Endpoint,
    /// The source for IPv4, if `connect` chose one after it had chosen an IPv6 address. That stays the socket's name.
    pub(super) source_v4: Option<Ip>,
    pub(super) peer: Option<Endpoint>,
    /// Linux goes on filtering datagrams of IPv6 by this after the connection has been dissolved.
    pub(super) latest_peer: Option<Ip>,
    pub(super) options: Options,
    /// The error that the next call will report.
    pub(super) error: Option<Errno>,
    pub(super) reading_shut: bool,
    pub(super) writing_shut: bool,
    pub(super) unread: VecDeque<Datagram>,
    /// The memory that the unread datagrams take up, which `SO_RCVBUF` limits.
    pub(super) unread_memory: usize,
    /// How many datagrams found no room.
    pub(super) overflows: u32,
    /// Datagrams that were sent to a closed port, for a socket with `IP_RECVERR`.
    pub(super) returned: VecDeque<Datagram>,
    /// The multicast groups that it has joined.
    pub(super) groups: Vec<Ip>,
}

impl InetSocket {
    pub(super) fn new(domain: i32, protocol: Protocol) -> Self {
        let is_v6 = domain == libc::AF_INET6;
        let unbound = Endpoint { ip: if is_v6 { Ip::ANY_V6 } else { Ip::ANY_V4 }, port: 0 };
        let kind = if protocol == Protocol::Udp { libc::SOCK_DGRAM } else { libc::SOCK_STREAM };
        Self {
            protocol,
            is_v6,
            local: unbound,
            asked: unbound,
            source_v4: None,
            peer: None,
            latest_peer: None,
            options: Options::new(domain, kind),
            error: None,
            reading_shut: false,
            writing_shut: false,
            unread: VecDeque::new(),
            unread_memory: 0,
            overflows: 0,
            returned: VecDeque::new(),
            groups: Vec::new(),
        }
    }

    pub(super) fn name(&self) -> Name {
        Name::of(self.local, self.is_v6)
    }

    pub(super) fn peer_name(&self) -> Option<Name> {
        self.peer.filter(|peer| peer.port != 0).map(|peer| Name::of(peer, self.is_v6))
    }

    /// Whether the address that it is bound to includes `ip`.
    pub(super) fn covers(&self, ip: Ip) -> bool {
        match self.local.ip {
            Ip::ANY_V4 => ip.is_v4(),
            Ip::ANY_V6 => !ip.is_v4() || !self.options.only_v6,
            bound => bound == ip,
        }
    }

    /// The length of the next datagram.
    pub fn readable_bytes(&self) -> usize {
        self.unread.front().map_or(0, |datagram| datagram.payload.len())
    }

    /// The events that `poll` would report.
    pub fn readiness(&self) -> i32 {
        let errors = when(self.error.is_some() || !self.returned.is_empty(), EPOLLERR);
        errors
            | when(self.reading_shut, EPOLLIN | EPOLLRDHUP)
            | match self.protocol {
                Protocol::Tcp => when(!self.options.listening, EPOLLOUT | EPOLLHUP),
                Protocol::Udp => {
                    EPOLLOUT
                        | when(!self.unread.is_empty(), EPOLLIN)
                        | when(self.reading_shut && self.writing_shut, EPOLLHUP)
                }
            }
    }
}

impl Kernel {
    pub(super) fn inet(&self, id: ObjectId) -> &InetSocket {
        let Object::Inet(socket) = &self.descriptors[id].object else { unreachable!("it is an IP socket") };
        socket
    }

    pub(super) fn inet_mut(&mut self, id: ObjectId) -> &mut InetSocket {
        let Object::Inet(socket) = &mut self.descriptors[id].object else {
            unreachable!("it is an IP socket")
        };
        socket
    }
}
