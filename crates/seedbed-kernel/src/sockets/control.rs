//! Control messages: what a sender can say about one datagram, and what a receiver can ask to be told.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use libc::*;
use syscalls::Errno;

use super::address::{Endpoint, Name};
use super::datagram::{Datagram, Returned};
use super::envelope::Message;
use super::inet_socket::InetSocket;
use super::options::HOPS;
use crate::abi::{Timespec, Timeval};
use crate::calls::{Outcome, refuse};
use crate::constants::{Names, name_in, names};
use crate::network::{Ip, Network};

/// Control messages that programs send, so that a refusal can name them.
const UNKNOWN: &[(i32, Names<i32>)] = &[
    (SOL_SOCKET, names![SCM_RIGHTS, SCM_CREDENTIALS, SCM_TXTIME, SO_MARK, SO_PRIORITY, SO_TIMESTAMPING]),
    (SOL_IP, names![IP_RETOPTS]),
    (SOL_IPV6, names![IPV6_FLOWINFO, IPV6_HOPOPTS, IPV6_DSTOPTS, IPV6_RTHDR]),
];

/// `struct in_pktinfo`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct PacketInfo {
    interface: i32,
    local: [u8; 4],
    destination: [u8; 4],
}

/// `struct in6_pktinfo`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct PacketInfoV6 {
    address: [u8; 16],
    interface: i32,
}

/// `struct sock_extended_err`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ExtendedError {
    errno: i32,
    /// Where the error came from, the ICMP type and code, and a byte of padding.
    origin: [u8; 4],
    /// The MTU, for a datagram that was too long.
    info: u32,
    unused: u32,
}

/// How one datagram is to be sent.
pub(super) struct Settings {
    /// What replaces the address that the socket is bound to. The wildcard leaves the choice to the route.
    pub source: Option<Ip>,
    /// The index of the interface that it must leave by, or zero.
    pub interface: i32,
    pub has_packet_info: bool,
    pub class: u8,
    pub hops: u8,
    /// The length of the datagrams that the payload is to be split into, or zero.
    pub segment: u16,
    pub may_fragment: bool,
}

impl Settings {
    /// The socket's options, as the messages override them. Messages for the other version of IP are ignored.
    pub fn new(socket: &InetSocket, to: Ip, messages: &[Message]) -> Outcome<Self> {
        let (level, class, hops, discovery) = match to.is_v4() {
            true => {
                (SOL_IP, IP_TOS, if to.is_multicast() { IP_MULTICAST_TTL } else { IP_TTL }, IP_MTU_DISCOVER)
            }
            false if to.is_multicast() => (SOL_IPV6, IPV6_TCLASS, IPV6_MULTICAST_HOPS, IPV6_MTU_DISCOVER),
            false => (SOL_IPV6, IPV6_TCLASS, IPV6_UNICAST_HOPS, IPV6_MTU_DISCOVER),
        };
        let options = &socket.options;
        let mut settings = Self {
            source: None,
            interface: 0,
            has_packet_info: false,
            class: options.changed(level, class).unwrap_or(0) as u8,
            hops: options
                .changed(level, hops)
                .map_or(if to.is_multicast() { 1 } else { HOPS }, |hops| hops as u8),
            segment: options.changed(SOL_UDP, UDP_SEGMENT).unwrap_or(0) as u16,
            may_fragment: to.is_v4() || !options.is_on(SOL_IPV6, IPV6_DONTFRAG),
        };
        for message in messages {
            settings.apply(message, level, socket.is_v6)?;
        }
        settings.source.take_if(|source| *source == Ip::ANY_V6);
        // The two versions number the ways of discovering the MTU alike.
        let discovery = options.changed(level, discovery);
        settings.may_fragment &= !matches!(discovery, Some(IP_PMTUDISC_DO..=IP_PMTUDISC_INTERFACE));
        Ok(settings)
    }

    /// Takes one message for a datagram of the version of IP whose level this is.
    fn apply(&mut self, message: &Message, level: i32, is_socket_v6: bool) -> Outcome<()> {
        let within = |least: i32, most: i32| {
            message
                .value::<i32>()
                .and_then(|it| (least..=most).contains(&it).then_some(it).ok_or(Errno::EINVAL))
        };
        match (message.level, message.kind) {
            (SOL_UDP, UDP_SEGMENT) => self.segment = message.value()?,
            (SOL_IPV6, IPV6_PKTINFO) if is_socket_v6 => {
                let PacketInfoV6 { address, interface } = message.value()?;
                let source = Ip::v6(address.into());
                if level == SOL_IP && !source.is_v4() {
                    return Err(Errno::EINVAL.into());
                }
                (self.source, self.interface, self.has_packet_info) = (Some(source), interface, true);
            }
            (SOL_IP | SOL_IPV6, _) if message.level != level => {}
            (SOL_IP, IP_PKTINFO) => {
                let PacketInfo { local, interface, .. } = message.value()?;
                (self.source, self.interface) = (Some(Ip::v4(local.into())), interface);
            }
            (SOL_IP, IP_TOS) => {
                self.class = message.value().or_else(|_| within(0, 255).map(|it| it as u8))?
            }
            (SOL_IP, IP_TTL) => self.hops = within(1, 255)? as u8,
            (SOL_IPV6, IPV6_TCLASS) => self.class = within(-1, 255)? as u8,
            (SOL_IPV6, IPV6_HOPLIMIT) => self.hops = within(-1, 255)?.try_into().unwrap_or(self.hops),
            (SOL_IPV6, IPV6_DONTFRAG) => self.may_fragment = within(0, 1)? == 0,
            (level, kind) => {
                let word = UNKNOWN.iter().filter(|it| it.0 == level).find_map(|it| name_in(it.1, kind));
                let detail = word.map_or_else(|| format!("level {level}, type {kind}"), Into::into);
                return Err(refuse("sent a control message that is not simulated", detail));
            }
        }
        Ok(())
    }
}

/// Adds a message if the socket has switched on the option that asks for it.
fn add(socket: &InetSocket, option: i32, message: Message, messages: &mut Vec<Message>) {
    if socket.options.is_on(message.level, option) {
        messages.push(message);
    }
}

/// Adds the messages about a received datagram that the socket's options ask for, in the order that Linux gives them.
pub(super) fn describe(
    socket: &InetSocket,
    datagram: &Datagram,
    network: &Network,
    messages: &mut Vec<Message>,
) {
    let Datagram { from, to, segment, overflows, .. } = *datagram;
    describe_time(socket, datagram.arrival, messages);
    if overflows > 0 {
        add(socket, SO_RXQ_OVFL, Message::new(SOL_SOCKET, SO_RXQ_OVFL, overflows), messages);
    }
    if segment > 0 {
        add(socket, UDP_GRO, Message::new(SOL_UDP, UDP_GRO, i32::from(segment)), messages);
    }
    let local = if network.is_group(to.ip) { network.answering_address(from.ip) } else { to.ip };
    describe_header(socket, datagram, [local, to.ip], messages);
}

fn describe_time(socket: &InetSocket, arrival: Duration, messages: &mut Vec<Message>) {
    add(socket, SO_TIMESTAMP, Message::new(SOL_SOCKET, SCM_TIMESTAMP, Timeval::from(arrival)), messages);
    add(socket, SO_TIMESTAMPNS, Message::new(SOL_SOCKET, SCM_TIMESTAMPNS, Timespec::from(arrival)), messages);
}

/// Adds the messages about a packet's IP header. `local` is the address to answer it from.
fn describe_header(
    socket: &InetSocket,
    datagram: &Datagram,
    [local, destination]: [Ip; 2],
    messages: &mut Vec<Message>,
) {
    let Datagram { device, class, hops, has_route, .. } = *datagram;
    let mut add = |option, message| add(socket, option, message, messages);
    let (interface, local) = if has_route { (device.index(), local) } else { (0, Ip::ANY_V4) };
    let info = PacketInfoV6 { address: destination.to_v6().octets(), interface };
    add(IPV6_RECVPKTINFO, Message::new(SOL_IPV6, IPV6_PKTINFO, info));
    if destination.is_v4() {
        let [local, destination] = [local, destination].map(|ip| ip.to_v4().octets());
        add(IP_PKTINFO, Message::new(SOL_IP, IP_PKTINFO, PacketInfo { interface, local, destination }));
        add(IP_RECVTTL, Message::new(SOL_IP, IP_TTL, i32::from(hops)));
        add(IP_RECVTOS, Message::new(SOL_IP, IP_TOS, class));
    } else {
        add(IPV6_RECVHOPLIMIT, Message::new(SOL_IPV6, IPV6_HOPLIMIT, i32::from(hops)));
        add(IPV6_RECVTCLASS, Message::new(SOL_IPV6, IPV6_TCLASS, i32::from(class)));
    }
}

/// Adds the messages about an entry of the queue of errors. The last says what went wrong, and which machine said so.
pub(super) fn describe_error(
    socket: &InetSocket,
    returned: &Returned,
    network: &Network,
    messages: &mut Vec<Message>,
) {
    let (errno, origin, info, offender) = match returned {
        Returned::PortClosed(datagram @ Datagram { from, to, .. }) => {
            describe_time(socket, datagram.arrival, messages);
            describe_header(socket, datagram, [Ip::ANY_V4, from.ip], messages);
            let origin =
                if to.ip.is_v4() { [SO_EE_ORIGIN_ICMP, 3, 3, 0] } else { [SO_EE_ORIGIN_ICMP6, 1, 4, 0] };
            // A machine answers its own routable address from that, and not from its link-local one.
            let ip = if to.ip.needs_scope() && network.is_local(to.ip) && from.ip != Ip::LOCALHOST_V6 {
                from.ip
            } else {
                to.ip
            };
            (
                ECONNREFUSED,
                origin,
                0,
                Name::on(Some(datagram.device), Endpoint { ip, port: 0 }, socket.is_v6).bytes().to_vec(),
            )
        }
        Returned::TooLong { to, mtu, at } => {
            describe_time(socket, *at, messages);
            let nobody = vec![0; Name::of(*to, socket.is_v6).bytes().len()];
            (EMSGSIZE, [SO_EE_ORIGIN_LOCAL, 0, 0, 0], *mtu as u32, nobody)
        }
    };
    let (level, kind) = if socket.is_v6 { (SOL_IPV6, IPV6_RECVERR) } else { (SOL_IP, IP_RECVERR) };
    let mut message = Message::new(level, kind, ExtendedError { errno, origin, info, unused: 0 });
    message.data.extend(offender);
    messages.push(message);
}
