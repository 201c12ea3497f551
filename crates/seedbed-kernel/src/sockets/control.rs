//! Control messages: what a sender can say about one datagram, and what a receiver can ask to be told.

use bytemuck::{Pod, Zeroable, bytes_of};
use libc::*;
use syscalls::Errno;

use super::address::{Endpoint, Name};
use super::inet::InetSocket;
use super::udp::{Datagram, HOPS};
use crate::abi::{Timespec, Timeval};
use crate::calls::{Outcome, refuse};
use crate::network::{Ip, Network};

const HEADER: usize = size_of::<Header>();
/// Each message starts at a multiple of this.
const ALIGNMENT: usize = 8;

/// `struct cmsghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    /// The length of the header and the data.
    length: u64,
    level: i32,
    kind: i32,
}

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
    unused: [u32; 2],
}

/// One control message.
pub(crate) struct Message {
    level: i32,
    kind: i32,
    data: Vec<u8>,
}

impl Message {
    fn new(level: i32, kind: i32, value: impl Pod) -> Self {
        Self { level, kind, data: bytes_of(&value).into() }
    }

    fn value<T: Pod>(&self) -> Result<T, Errno> {
        bytemuck::try_pod_read_unaligned(&self.data).or(Err(Errno::EINVAL))
    }

    /// A value that must fit in a byte, and is given as one or as an `int`.
    fn byte(&self) -> Result<u8, Errno> {
        self.value().or_else(|_| self.value::<i32>()?.try_into().or(Err(Errno::EINVAL)))
    }
}

/// Splits a sender's control buffer into messages.
pub(super) fn decode(mut bytes: &[u8]) -> Result<Vec<Message>, Errno> {
    let mut messages = Vec::new();
    while let Some(header) = bytes.get(..HEADER) {
        let Header { length, level, kind } = bytemuck::pod_read_unaligned(header);
        let data = bytes.get(HEADER..length as usize).ok_or(Errno::EINVAL)?;
        messages.push(Message { level, kind, data: data.into() });
        bytes = bytes.get((length as usize).next_multiple_of(ALIGNMENT)..).unwrap_or_default();
    }
    Ok(messages)
}

/// Fills a receiver's control buffer of `room` bytes, and says whether anything was cut off.
pub(super) fn encode(messages: &[Message], room: usize) -> (Vec<u8>, bool) {
    let (mut bytes, mut is_cut) = (Vec::new(), false);
    for Message { level, kind, data } in messages {
        let Some(data_room) = room.checked_sub(bytes.len() + HEADER) else { return (bytes, true) };
        is_cut |= data_room < data.len();
        let data = &data[..data.len().min(data_room)];
        bytes.extend(bytes_of(&Header { length: (HEADER + data.len()) as u64, level: *level, kind: *kind }));
        bytes.extend(data);
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT).min(room), 0);
    }
    (bytes, is_cut)
}

/// How one datagram is to be sent.
pub(super) struct Settings {
    pub source: Option<Ip>,
    pub class: u8,
    pub hops: u8,
    /// The length of the datagrams that the payload is to be split into, or zero.
    pub segment: u16,
}

impl Settings {
    /// The socket's options, as the messages override them. Messages for the other version of IP are ignored.
    pub fn new(socket: &InetSocket, to: Ip, messages: &[Message]) -> Outcome<Self> {
        let (level, class, hops) = match to.is_v4() {
            true => (SOL_IP, IP_TOS, if to.is_multicast() { IP_MULTICAST_TTL } else { IP_TTL }),
            false => (SOL_IPV6, IPV6_TCLASS, IPV6_UNICAST_HOPS),
        };
        let mut settings = Self {
            source: None,
            class: socket.options.changed(level, class).unwrap_or(0) as u8,
            hops: socket
                .options
                .changed(level, hops)
                .map_or(if to.is_multicast() { 1 } else { HOPS }, |hops| hops as u8),
            segment: socket.options.changed(SOL_UDP, UDP_SEGMENT).unwrap_or(0) as u16,
        };
        for message in messages {
            match (message.level, message.kind) {
                (SOL_UDP, UDP_SEGMENT) => settings.segment = message.value()?,
                (SOL_IPV6, IPV6_PKTINFO) if socket.is_v6 => {
                    settings.source = Some(Ip::v6(message.value::<PacketInfoV6>()?.address.into()));
                }
                (SOL_IP | SOL_IPV6, _) if message.level != level => {}
                (SOL_IP, IP_PKTINFO) => {
                    settings.source = Some(Ip::v4(message.value::<PacketInfo>()?.local.into()))
                }
                (SOL_IP, IP_TOS) | (SOL_IPV6, IPV6_TCLASS) => settings.class = message.byte()?,
                (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_HOPLIMIT) => settings.hops = message.byte()?,
                // No link has a limit that would make a datagram be fragmented.
                (SOL_IPV6, IPV6_DONTFRAG) => {}
                (level, kind) => {
                    let detail = format!("level {level}, type {kind}");
                    return Err(refuse("sent a control message that is not simulated", detail));
                }
            }
        }
        settings.source.take_if(|source| source.is_wildcard());
        Ok(settings)
    }
}

/// Adds the messages about a received datagram that the socket's options ask for, in the order that Linux gives them.
pub(super) fn describe(
    socket: &InetSocket,
    datagram: &Datagram,
    network: &Network,
    messages: &mut Vec<Message>,
) {
    let Datagram { from, to, device, class, hops, segment, arrival, overflows, has_route, .. } = *datagram;
    let mut add = |option, message: Message| {
        if socket.options.is_on(message.level, option) {
            messages.push(message);
        }
    };
    add(SO_TIMESTAMP, Message::new(SOL_SOCKET, SCM_TIMESTAMP, Timeval::from(arrival)));
    add(SO_TIMESTAMPNS, Message::new(SOL_SOCKET, SCM_TIMESTAMPNS, Timespec::from(arrival)));
    if overflows > 0 {
        add(SO_RXQ_OVFL, Message::new(SOL_SOCKET, SO_RXQ_OVFL, overflows));
    }
    if segment > 0 {
        add(UDP_GRO, Message::new(SOL_UDP, UDP_GRO, i32::from(segment)));
    }
    let interface = if has_route { device.index() } else { 0 };
    let info = PacketInfoV6 { address: to.ip.to_v6().octets(), interface };
    add(IPV6_RECVPKTINFO, Message::new(SOL_IPV6, IPV6_PKTINFO, info));
    if to.ip.is_v4() {
        let local = match has_route {
            false => Ip::ANY_V4,
            true if network.is_group(to.ip) => network.answering_address(from.ip),
            true => to.ip,
        };
        let info =
            PacketInfo { interface, local: local.to_v4().octets(), destination: to.ip.to_v4().octets() };
        add(IP_PKTINFO, Message::new(SOL_IP, IP_PKTINFO, info));
        add(IP_RECVTTL, Message::new(SOL_IP, IP_TTL, i32::from(hops)));
        add(IP_RECVTOS, Message::new(SOL_IP, IP_TOS, class));
    } else {
        add(IPV6_RECVHOPLIMIT, Message::new(SOL_IPV6, IPV6_HOPLIMIT, i32::from(hops)));
        add(IPV6_RECVTCLASS, Message::new(SOL_IPV6, IPV6_TCLASS, i32::from(class)));
    }
}

/// Adds the message that says that a datagram was sent to a closed port, and which machine said so.
pub(super) fn describe_error(socket: &InetSocket, datagram: &Datagram, messages: &mut Vec<Message>) {
    let port_unreachable =
        if datagram.to.ip.is_v4() { [SO_EE_ORIGIN_ICMP, 3, 3, 0] } else { [SO_EE_ORIGIN_ICMP6, 1, 4, 0] };
    let error = ExtendedError { errno: ECONNREFUSED, origin: port_unreachable, unused: [0; 2] };
    let (level, kind) = if socket.is_v6 { (SOL_IPV6, IPV6_RECVERR) } else { (SOL_IP, IP_RECVERR) };
    let mut message = Message::new(level, kind, error);
    message.data.extend(Name::of(Endpoint { port: 0, ..datagram.to }, socket.is_v6).bytes());
    messages.push(message);
}
