//! UDP on loopback, compared with the real kernel. Every datagram goes to a port that the test has found free.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use libc::*;
use seedbed_kernel::Sysno;
use socket2::{SockAddr, SockAddrStorage};

use crate::differential::{Side, Step, compare, look};
use crate::machine::{call, decode};

/// Linux gives out no port below this of its own accord.
const EPHEMERAL_MIN: u16 = 32_768;

const SWITCHES: &[(i32, i32)] = &[
    (SOL_SOCKET, SO_REUSEADDR),
    (SOL_IP, IP_PKTINFO),
    (SOL_IP, IP_RECVTOS),
    (SOL_IP, IP_RECVTTL),
    (SOL_IPV6, IPV6_V6ONLY),
    (SOL_IPV6, IPV6_RECVPKTINFO),
    (SOL_IPV6, IPV6_RECVTCLASS),
    (SOL_IPV6, IPV6_RECVHOPLIMIT),
    (SOL_UDP, UDP_GRO),
];
const NUMBERS: &[(i32, i32)] = &[
    (SOL_IP, IP_TOS),
    (SOL_IP, IP_TTL),
    (SOL_IP, IP_MTU_DISCOVER),
    (SOL_IPV6, IPV6_TCLASS),
    (SOL_IPV6, IPV6_UNICAST_HOPS),
    (SOL_TCP, TCP_NODELAY),
];
const FACTS: &[(i32, i32)] = &[(SOL_SOCKET, SO_ERROR), (SOL_SOCKET, SO_TYPE), (SOL_SOCKET, SO_PROTOCOL)];

/// The families, addresses and ports that the steps draw from.
struct Places {
    domains: Vec<i32>,
    ips: Vec<IpAddr>,
    ports: [u16; 2],
}

impl Places {
    fn find() -> Self {
        let has_v6 = UdpSocket::bind("[::1]:0").is_ok();
        let ips = ["127.0.0.1", "127.0.0.2", "0.0.0.0", "::1", "::", "::ffff:127.0.0.1", "::ffff:0.0.0.0"]
            .map(|ip| ip.parse().unwrap());
        let first = 20_000 + (std::process::id() % 5000) as u16 * 2;
        let mut free = (first..EPHEMERAL_MIN)
            .filter(|&port| UdpSocket::bind((ips[if has_v6 { 4 } else { 2 }], port)).is_ok());
        Self {
            domains: if has_v6 { vec![AF_INET, AF_INET6] } else { vec![AF_INET] },
            ips: ips.into_iter().filter(|ip: &IpAddr| has_v6 || ip.is_ipv4()).collect(),
            ports: [free.next().unwrap(), free.next().unwrap()],
        }
    }

    fn pick(&self, side: &mut Side) -> SocketAddr {
        (side.pick(&self.ips), side.pick(&self.ports)).into()
    }
}

/// The two machines pick different ephemeral ports, so those are all shown alike.
fn show(address: Option<SocketAddr>) -> Option<SocketAddr> {
    address.map(|address| (address.ip(), address.port().min(EPHEMERAL_MIN)).into())
}

fn open(side: &mut Side, places: &Places) -> String {
    let (slot, domain) = (side.slot(), side.pick(&places.domains));
    let socket = side.machine.udp(domain);
    side.replace(slot, Ok(socket))
}

fn bind(side: &mut Side, places: &Places) -> String {
    let socket = side.descriptor();
    let address = places.pick(side);
    format!("bind {:?}", side.machine.with_name(Sysno::bind, socket, address))
}

fn connect(side: &mut Side, places: &Places) -> String {
    let socket = side.descriptor();
    let address = places.pick(side);
    format!("connect {:?}", side.machine.with_name(Sysno::connect, socket, address))
}

fn disconnect(side: &mut Side, _: &Places) -> String {
    let (socket, name) = (side.descriptor(), SockAddrStorage::zeroed());
    format!("disconnect {:?}", call!(side.machine, connect, socket, &raw const name, size_of::<sockaddr>()))
}

fn names(side: &mut Side, _: &Places) -> String {
    let socket = side.descriptor();
    format!(
        "names {:?}",
        [Sysno::getsockname, Sysno::getpeername].map(|call| side.machine.name(call, socket).map(show))
    )
}

fn set_option(side: &mut Side, _: &Places) -> String {
    let (socket, option) = (side.descriptor(), side.pick(&[SWITCHES, SWITCHES, NUMBERS].concat()));
    let value: i32 = side.pick(&[0, 1, 2, 200]);
    format!("setsockopt {:?}", side.machine.set_option(socket, option, value))
}

fn get_option(side: &mut Side, _: &Places) -> String {
    let (socket, option) = (side.descriptor(), side.pick(&[SWITCHES, NUMBERS, FACTS, FACTS].concat()));
    format!("getsockopt {:?}", side.machine.option(socket, option))
}

/// A control buffer with one message, whose value has `length` bytes.
fn control_message((level, kind, length): (i32, i32, u64), value: u64) -> [u64; 3] {
    [size_of::<cmsghdr>() as u64 + length, level as u64 | (kind as u64) << 32, value]
}

fn send(side: &mut Side, places: &Places) -> String {
    let (socket, length) = (side.descriptor(), side.pick(&[0, 1, 7, 30, 30, 1200, 70_000]));
    let name = side.pick(&[true, true, false]).then(|| SockAddr::from(places.pick(side)));
    let kinds = [(SOL_IP, IP_TOS, 4), (SOL_IPV6, IPV6_TCLASS, 4), (SOL_UDP, UDP_SEGMENT, 2)];
    let kind = side.pick(&[true, false]).then(|| side.pick(&kinds));
    let mut control = kind.map(|kind| control_message(kind, if length == 1200 { 250 } else { 12 }));
    let payload: Vec<u8> = (0..length).map(|index| index as u8).collect();
    let mut parts = <[_; 2]>::from(payload.split_at(length / 3)).map(IoSlice::new);

    let mut header = empty_header();
    (header.msg_iov, header.msg_iovlen) = (parts.as_mut_ptr().cast(), parts.len());
    if let Some(name) = &name {
        (header.msg_name, header.msg_namelen) = (name.as_ptr().cast_mut().cast(), name.len());
    }
    if let Some(control) = &mut control {
        (header.msg_control, header.msg_controllen) = (control.as_mut_ptr().cast(), size_of_val(control));
    }
    format!("sendmsg {:?}", call!(side.machine, sendmsg, socket, &raw const header, MSG_NOSIGNAL))
}

/// Room for one message.
struct Room {
    name: SockAddrStorage,
    bytes: Vec<u8>,
    control: [u64; 32],
}

fn receive(side: &mut Side, _: &Places) -> String {
    let (socket, flags, count) =
        (side.descriptor(), side.pick(&[0, 0, MSG_PEEK, MSG_TRUNC]), side.pick(&[1, 3]));
    let (length, control_length) = (side.pick(&[0, 5, 40]), side.pick(&[0, 18, 30, 256]));
    let room = |_| Room { name: SockAddrStorage::zeroed(), bytes: vec![0; length], control: [0; 32] };
    let mut rooms: Vec<Room> = (0..count).map(room).collect();
    let mut parts: Vec<_> = rooms
        .iter_mut()
        .map(|room| iovec { iov_base: room.bytes.as_mut_ptr().cast(), iov_len: length })
        .collect();
    let header = |(room, part): (&mut Room, &mut iovec)| {
        let mut header = empty_header();
        (header.msg_name, header.msg_namelen) =
            ((&raw mut room.name).cast(), size_of::<SockAddrStorage>() as u32);
        (header.msg_iov, header.msg_iovlen) = (part, 1);
        (header.msg_control, header.msg_controllen) = (room.control.as_mut_ptr().cast(), control_length);
        mmsghdr { msg_hdr: header, msg_len: 0 }
    };
    let mut headers: Vec<_> = rooms.iter_mut().zip(&mut parts).map(header).collect();
    let received = call!(side.machine, recvmmsg, socket, headers.as_mut_ptr(), count, flags);
    let describe = |(Room { name, bytes, control }, mmsghdr { msg_hdr, msg_len }): (Room, mmsghdr)| {
        let control = &control[..msg_hdr.msg_controllen.div_ceil(8)];
        let from = show(decode(name, msg_hdr.msg_namelen));
        format!("{msg_len} {bytes:?} from {from:?}, flags {:#x}, control {control:x?}", msg_hdr.msg_flags)
    };
    let messages =
        received.map(|count| rooms.into_iter().zip(headers).take(count).map(describe).collect::<Vec<_>>());
    format!("recvmmsg {messages:?}")
}

fn empty_header() -> msghdr {
    // SAFETY: zeros are a message with nothing in it.
    unsafe { std::mem::zeroed() }
}

#[test]
fn udp_answers_as_linux_does() {
    let steps: &[Step<Places>] = &[
        (3, open),
        (8, bind),
        (2, connect),
        (1, disconnect),
        (2, names),
        (6, set_option),
        (2, get_option),
        (12, send),
        (8, receive),
        (2, look),
    ];
    compare(300, Places::find, steps);
}

/// Linux lets a connected socket change between IPv4 and IPv6, and leaves it half in each. The mix above seldom gets there.
#[test]
fn udp_sockets_that_often_change_peers_answer_as_linux_does() {
    let steps: &[Step<Places>] = &[
        (2, open),
        (4, bind),
        (10, connect),
        (1, disconnect),
        (4, names),
        (1, set_option),
        (10, send),
        (6, receive),
        (2, look),
    ];
    compare(300, Places::find, steps);
}
