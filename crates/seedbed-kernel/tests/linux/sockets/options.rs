//! The steps that set and get socket options.

use std::net::Ipv4Addr;

use libc::*;
use seedbed_kernel::Sysno;

use super::Choices;
use super::names::{GROUPS, GROUPS_V6, Place};
use crate::differential::Side;
use crate::hosts::{HOSTS, NOBODY};
use crate::machine::call;

/// The options that matter to a subject.
#[derive(Clone, Copy, PartialEq)]
pub enum Group {
    Datagrams,
    Groups,
    Binding,
    All,
}
use Group::*;

/// What an option is set to.
#[derive(Clone, Copy, Debug)]
enum Value {
    /// Usually on.
    Switch,
    Number,
    /// The model refuses any other value.
    Only(i32),
    /// These are within the least `rmem_max` and `wmem_max` that Linux has had.
    BufferSize,
    /// Whole seconds, since Linux rounds to its ticks.
    Timeout,
    Linger,
    /// An interface, in any of the three forms that IPv4 takes.
    Interface,
    ReadOnly,
    WriteOnly,
}
use Value::*;

/// An option's name, level and number, its values, and the groups that it is in besides `All`.
type Entry = (&'static str, i32, i32, Value, &'static [Group]);

macro_rules! options {
    ($($level:ident $($name:ident)|+: $value:expr, $groups:expr;)*) => {
        &[$($((stringify!($name), $level, $name, $value, &$groups),)+)*]
    };
}

const OPTIONS: &[Entry] = options! {
    SOL_SOCKET SO_REUSEADDR: Switch, [Datagrams, Groups, Binding];
    SOL_SOCKET SO_REUSEPORT: Switch, [Binding];
    SOL_SOCKET SO_BROADCAST: Switch, [Groups];
    SOL_SOCKET SO_TIMESTAMP | SO_TIMESTAMPNS | SO_RXQ_OVFL | SO_NO_CHECK: Switch, [Datagrams];
    SOL_SOCKET SO_KEEPALIVE | SO_OOBINLINE: Switch, [];
    SOL_SOCKET SO_PRIORITY | SO_BUSY_POLL | SO_MARK: Number, [];
    SOL_SOCKET SO_RCVBUFFORCE | SO_SNDBUFFORCE: WriteOnly, [];
    SOL_SOCKET SO_INCOMING_CPU | SO_MAX_PACING_RATE: Only(-1), [];
    SOL_SOCKET SO_RCVBUF | SO_SNDBUF: BufferSize, [];
    SOL_SOCKET SO_RCVTIMEO | SO_SNDTIMEO: Timeout, [];
    SOL_SOCKET SO_LINGER: Linger, [];
    SOL_SOCKET SO_ERROR: ReadOnly, [Datagrams, Binding];
    SOL_SOCKET SO_ACCEPTCONN: ReadOnly, [Binding];
    SOL_SOCKET SO_TYPE | SO_DOMAIN | SO_PROTOCOL: ReadOnly, [];
    SOL_IP IP_PKTINFO | IP_RECVTTL | IP_RECVERR: Switch, [Datagrams, Groups];
    SOL_IP IP_RECVTOS: Switch, [Datagrams];
    SOL_IP IP_BIND_ADDRESS_NO_PORT: Switch, [Datagrams, Binding];
    SOL_IP IP_TOS | IP_TTL | IP_MTU_DISCOVER: Number, [Datagrams];
    SOL_IP IP_TRANSPARENT: Number, [];
    SOL_IP IP_UNICAST_IF: Only(0), [];
    SOL_IP IP_MULTICAST_LOOP | IP_MULTICAST_TTL: Number, [Groups];
    SOL_IP IP_MULTICAST_IF: Interface, [Groups];
    SOL_IPV6 IPV6_V6ONLY: Switch, [Datagrams, Binding];
    SOL_IPV6 IPV6_RECVPKTINFO | IPV6_RECVHOPLIMIT: Switch, [Datagrams, Groups];
    SOL_IPV6 IPV6_RECVTCLASS | IPV6_RECVERR | IPV6_DONTFRAG: Switch, [Datagrams];
    SOL_IPV6 IPV6_TCLASS | IPV6_UNICAST_HOPS | IPV6_MTU_DISCOVER: Number, [Datagrams];
    SOL_IPV6 IPV6_UNICAST_IF: Only(0), [];
    SOL_IPV6 IPV6_MULTICAST_LOOP: Number, [Groups];
    SOL_IPV6 IPV6_MULTICAST_HOPS | IPV6_MULTICAST_IF: Number, [Groups];
    SOL_UDP UDP_GRO: Switch, [Datagrams];
    SOL_UDP UDP_SEGMENT: Number, [];
    SOL_TCP TCP_NODELAY | TCP_QUICKACK: Switch, [];
    SOL_TCP TCP_KEEPIDLE | TCP_KEEPINTVL | TCP_KEEPCNT | TCP_USER_TIMEOUT: Number, [];
    SOL_TCP TCP_CORK | TCP_DEFER_ACCEPT | TCP_FASTOPEN | TCP_FASTOPEN_CONNECT | TCP_NOTSENT_LOWAT: Only(0), [];
    SOL_NETLINK NETLINK_EXT_ACK | NETLINK_CAP_ACK | NETLINK_GET_STRICT_CHK | NETLINK_NO_ENOBUFS: Switch, [];
    SOL_NETLINK NETLINK_ADD_MEMBERSHIP | NETLINK_DROP_MEMBERSHIP: WriteOnly, [];
};

/// Draws a socket, and one of the subject's options whose values are suitable.
fn pick_option(side: &mut Side, choices: &Choices, is_suitable: fn(Value) -> bool) -> (usize, Entry) {
    let is_wanted = |entry: &&Entry| choices.options.iter().any(|it| *it == All || entry.4.contains(it));
    let entries = Vec::from_iter(OPTIONS.iter().filter(is_wanted).filter(|entry| is_suitable(entry.3)));
    let (socket, entry) = (side.descriptor(), *entries[side.random.usize(..entries.len())]);
    side.pick(&[entry.0]);
    (socket, entry)
}

fn word(ip: Ipv4Addr) -> i32 {
    i32::from_ne_bytes(ip.octets())
}

/// Draws the end of a `struct ip_mreqn`: an interface's address and its index.
fn pick_interface(side: &mut Side) -> [i32; 2] {
    let (any, own) = (Ipv4Addr::UNSPECIFIED, HOSTS[side.host].ip);
    let (address, index) =
        (side.pick(&[any, any, own, Ipv4Addr::LOCALHOST, NOBODY]), side.pick(&[0, 0, 1, 2, 9]));
    // Linux lets a socket leave by a foreign address if it joined with that and an index. The model does not keep it.
    [word(address), if address == NOBODY { 0 } else { index }]
}

fn set(side: &mut Side, socket: usize, (level, name): (i32, i32), words: &[i32]) -> String {
    let is_odd = side.random.u8(..8) == 0 && words != [-1];
    let length = if is_odd { side.pick(&[0, 1, 3]) } else { size_of_val(words) };
    format!("setsockopt {:?}", call!(side.machine, setsockopt, socket, level, name, words.as_ptr(), length))
}

/// Whether Linux may go on using what it has concluded from this option, where the model only doubts its own answer.
fn is_remembered(side: &mut Side, socket: usize, option: (i32, i32)) -> bool {
    match option {
        // It may still let others share a TCP port whose holder clears this.
        (SOL_SOCKET, SO_REUSEPORT) => {
            side.machine.option(socket, option) == Ok(1)
                && side.machine.option(socket, (SOL_SOCKET, SO_PROTOCOL)) == Ok(IPPROTO_TCP)
                && side.machine.name(Sysno::getsockname, socket).unwrap().unwrap().port() != 0
        }
        // It checks this when it finds the route to a socket's peer, which it keeps for a while.
        (SOL_SOCKET, SO_BROADCAST) => side.machine.name(Sysno::getpeername, socket).is_ok(),
        _ => false,
    }
}

pub fn set_option(side: &mut Side, choices: &Choices) -> String {
    let (socket, (_, level, name, value, _)) = pick_option(side, choices, |value| !matches!(value, ReadOnly));
    if is_remembered(side, socket, (level, name)) {
        return "skipped".into();
    }
    let words = match value {
        Switch => vec![side.pick(&[0, 1, 1, 1, 256])],
        Number | WriteOnly => vec![side.pick(&[-2, -1, 0, 0, 1, 2, 2, 3, 4, 5, 6, 7, 16, 200, 256, 70_000])],
        Only(value) => vec![value],
        BufferSize => vec![side.pick(&[0, 3000, 200_000])],
        Timeout => vec![side.pick(&[0, 3]), 0, side.pick(&[0, 0, 1_000_000]), 0],
        Linger => side.pick(&[[0, 0], [0, 5], [1, 0], [2, 0]]).into(),
        Interface => {
            let [address, index] = pick_interface(side);
            side.pick(&[&[address][..], &[0, address], &[0, address, index]]).into()
        }
        ReadOnly => unreachable!(),
    };
    set(side, socket, (level, name), &words)
}

/// Joins or leaves a group, or joins more than a socket may.
pub fn join(side: &mut Side, choices: &Choices) -> String {
    let (socket, [address, index]) = (side.descriptor(), pick_interface(side));
    let (joins, is_v4) = (side.pick(&["join", "join", "leave"]) == "join", side.random.u8(..4) > 0);
    if !is_v4 || choices.reached.contains(&Place::MulticastV6) {
        let group = side.pick(&[&GROUPS_V6[..], &[HOSTS[0].ipv6()]].concat());
        let group: [i32; 4] = bytemuck::cast(group.octets());
        let name = if joins { IPV6_ADD_MEMBERSHIP } else { IPV6_DROP_MEMBERSHIP };
        return set(side, socket, (SOL_IPV6, name), &[&group[..], &[index]].concat());
    }
    let groups = match side.random.u8(..40) {
        0 => Vec::from_iter((0..21).map(|last| Ipv4Addr::new(239, 2, 0, last))),
        _ => vec![side.pick(&[GROUPS[0], GROUPS[0], GROUPS[1], GROUPS[1], GROUPS[2], NOBODY])],
    };
    let (name, count) = (if joins { IP_ADD_MEMBERSHIP } else { IP_DROP_MEMBERSHIP }, side.pick(&[2, 3]));
    let set_one = |group| set(side, socket, (SOL_IP, name), &[word(group), address, index][..count]);
    Vec::from_iter(groups.into_iter().map(set_one)).join(", ")
}

pub fn get_option(side: &mut Side, choices: &Choices) -> String {
    let (socket, (_, level, name, ..)) = pick_option(side, choices, |value| !matches!(value, WriteOnly));
    let (mut value, mut length) = ([0xaau8; 16], side.pick(&[4u32, 4, 4, 16, 16, 1, 0]));
    let outcome = call!(side.machine, getsockopt, socket, level, name, &raw mut value, &raw mut length);
    format!("getsockopt {:x?}", outcome.map(|_| (length, value)))
}
