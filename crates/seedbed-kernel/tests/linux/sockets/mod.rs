//! Sockets, compared with the real kernel across three hosts.
//!
//! A subject is a mix of steps, and the [`Choices`] that they draw from. The steps know no protocol, so a new protocol or
//! kind of address needs only further choices. [`coverage`] fails if the model accepts anything that no step tries.

mod connections;
pub mod coverage;
mod interfaces;
mod messages;
mod names;
mod options;

use libc::*;

use crate::differential::{Side, Step, compare_across_hosts, look};
use crate::hosts::{HOSTS, carry, isolated};
use crate::streams::{control_epoll, open_epoll, wait_on_epoll};
use interfaces::{ask_interface, ask_routing_socket};
use messages::{receive, send};
use names::Place::*;
use names::{Place, accept, bind, connect, disconnect, listen, names, open, open_oddly, open_pair, shutdown};
use options::{Group, get_option, join, set_option};

/// How many runs each subject has by default.
const SEEDS: u64 = 150;

/// What the steps of a subject draw from.
pub struct Choices {
    /// Domains and types of sockets.
    kinds: &'static [(i32, i32)],
    bound: &'static [Place],
    reached: &'static [Place],
    options: &'static [Group],
}

type Subject = (Choices, &'static [Step<Choices>]);

const UDP: &[(i32, i32)] = &[(AF_INET, SOCK_DGRAM), (AF_INET6, SOCK_DGRAM)];
const TCP: &[(i32, i32)] = &[(AF_INET, SOCK_STREAM), (AF_INET6, SOCK_STREAM)];
const LOCAL: &[Place] = &[Any, Any, AnyV6, Localhost, OtherLoopback, LocalhostV6, Own];

fn visit(side: &mut Side, _: &Choices) -> String {
    let host = side.random.usize(..HOSTS.len());
    side.visit(host);
    "visit".into()
}

const UDP_ON_ONE_HOST: Subject = (
    Choices {
        kinds: UDP,
        bound: LOCAL,
        reached: &[Any, Any, AnyV6, Localhost, OtherLoopback, LocalhostV6, Own, Malformed],
        options: &[Group::Datagrams],
    },
    &[
        (3, open),
        (8, bind),
        (2, connect),
        (1, disconnect),
        (2, names),
        (6, set_option),
        (2, get_option),
        (12, send),
        (10, receive),
        (2, look),
    ],
);

/// Linux lets a connected socket change between IPv4 and IPv6, and leaves it half in each.
const CHANGING_PEERS: Subject = (
    Choices { reached: &[Any, AnyV6, Localhost, OtherLoopback, LocalhostV6, Own, Peer], ..UDP_ON_ONE_HOST.0 },
    &[
        (2, open),
        (4, bind),
        (10, connect),
        (1, disconnect),
        (4, names),
        (1, set_option),
        (1, get_option),
        (10, send),
        (6, receive),
        (2, look),
    ],
);

const UDP_BETWEEN_HOSTS: Subject = (
    Choices {
        bound: &[Any, Any, AnyV6, Own, Own, Localhost, Peer],
        reached: &[Peer, Peer, Peer, Peer, LatestSender, LatestSender, Own, Nobody, FarV6],
        ..UDP_ON_ONE_HOST.0
    },
    &[
        (4, open),
        (3, visit),
        (12, bind),
        (4, connect),
        (1, disconnect),
        (1, shutdown),
        (2, names),
        (12, set_option),
        (3, get_option),
        (24, send),
        (16, carry),
        (20, receive),
        (4, look),
        (1, open_epoll),
        (4, control_epoll),
        (4, wait_on_epoll),
    ],
);

const UDP_OF_BOTH_FAMILIES: Subject = (
    Choices {
        kinds: &[UDP[0], UDP[1], UDP[1]],
        bound: &[Any, AnyV6, AnyV6, AnyV6, Own, OwnV6, OwnV6, LocalhostV6, PeerV6],
        reached: &[
            PeerV6,
            PeerV6,
            PeerV6,
            PeerV6,
            Peer,
            LatestSender,
            LatestSender,
            OwnV6,
            LocalhostV6,
            FarV6,
        ],
        ..UDP_ON_ONE_HOST.0
    },
    UDP_BETWEEN_HOSTS.1,
);

const LINK_LOCAL: Subject = (
    Choices {
        kinds: &[UDP[1]],
        bound: &[AnyV6, AnyV6, OwnV6, OwnLinkLocal, OwnLinkLocal, PeerLinkLocal],
        reached: &[PeerLinkLocal, PeerLinkLocal, PeerLinkLocal, PeerV6, LatestSender, OwnLinkLocal, OwnV6],
        ..UDP_ON_ONE_HOST.0
    },
    UDP_BETWEEN_HOSTS.1,
);

const GROUPS_OF_IPV6: Subject = (
    Choices {
        kinds: &[UDP[1]],
        bound: &[AnyV6, AnyV6, AnyV6, OwnV6, OwnLinkLocal, MulticastV6],
        reached: &[MulticastV6, MulticastV6, MulticastV6, MulticastV6, OwnV6, PeerV6, LatestSender],
        ..GROUPS.0
    },
    GROUPS.1,
);

const GROUPS: Subject = (
    Choices {
        kinds: UDP,
        bound: &[Any, Any, Any, AnyV6, Own, Localhost, Multicast, Broadcast],
        reached: &[Multicast, Multicast, Multicast, Broadcast, Broadcast, Own, Localhost],
        options: &[Group::Groups],
    },
    &[
        (6, open),
        (1, visit),
        (12, bind),
        (2, connect),
        (1, disconnect),
        (2, names),
        (16, set_option),
        (10, join),
        (4, get_option),
        (24, send),
        (12, carry),
        (20, receive),
        (2, look),
    ],
);

/// It sends nothing, so it can have `SO_REUSEPORT`, under which Linux picks a receiver at random.
const BINDING: Subject = (
    Choices {
        kinds: &[UDP[0], UDP[1], TCP[0], TCP[1]],
        bound: &[Any, Any, AnyV6, AnyV6, Own, Localhost, LocalhostV6, Peer, Multicast, Broadcast, Malformed],
        reached: &[],
        options: &[Group::Binding],
    },
    &[
        (8, open),
        (1, visit),
        (16, bind),
        (4, listen),
        (1, accept),
        (1, shutdown),
        (4, names),
        (12, set_option),
    ],
);

const UNIX: Subject = (
    Choices {
        kinds: &[(AF_UNIX, SOCK_STREAM), (AF_UNIX, SOCK_DGRAM), (AF_UNIX, SOCK_SEQPACKET)],
        bound: &[Abstract, Abstract, Nameless, Own],
        reached: &[],
        options: &[],
    },
    &[
        (4, open),
        (2, open_pair),
        (6, bind),
        (3, listen),
        (2, accept),
        (1, shutdown),
        (6, names),
        (3, look),
        (6, send),
        (6, receive),
    ],
);

const NETLINK: Subject = (
    Choices {
        kinds: &[(AF_NETLINK, SOCK_RAW), (AF_NETLINK, SOCK_DGRAM)],
        bound: &[Netlink, Netlink, Own],
        ..UNIX.0
    },
    &[
        (3, open),
        (3, bind),
        (1, disconnect),
        (1, listen),
        (1, accept),
        (1, shutdown),
        (3, names),
        (1, receive),
        (1, look),
    ],
);

const OPTIONS: Subject = (
    Choices {
        kinds: &[UDP[0], UDP[1], TCP[0], TCP[1], (AF_UNIX, SOCK_STREAM), (AF_NETLINK, SOCK_RAW)],
        bound: &[],
        reached: &[],
        options: &[Group::All],
    },
    &[(1, open), (12, set_option), (2, join), (12, get_option), (2, open_oddly)],
);

const INTERFACES: Subject = (
    Choices { kinds: UDP, ..OPTIONS.0 },
    &[(1, open), (2, visit), (4, ask_interface), (2, ask_routing_socket)],
);

/// Makes a test of each subject, and lists them all.
macro_rules! subjects {
    ($($test:ident $(with $families:ident)?: $subject:expr,)*) => {
        const SUBJECTS: &[Subject] = &[$($subject,)* connections::BETWEEN_HOSTS];
        $(
            #[test]
            fn $test() {
                $(crate::hosts::FAMILIES.set(seedbed_machine::place::Families::$families);)?
                isolated(|| compare_across_hosts(SEEDS, &$subject.0, $subject.1));
            }
        )*
    };
}

subjects! {
    udp_on_one_host_answers_as_linux_does: UDP_ON_ONE_HOST,
    udp_sockets_that_often_change_peers_answer_as_linux_does: CHANGING_PEERS,
    udp_between_hosts_answers_as_linux_does: UDP_BETWEEN_HOSTS,
    udp_of_both_families_answers_as_linux_does: UDP_OF_BOTH_FAMILIES,
    udp_without_ipv6_answers_as_linux_does with V4: UDP_OF_BOTH_FAMILIES,
    udp_without_ipv4_answers_as_linux_does with V6: UDP_OF_BOTH_FAMILIES,
    link_local_addresses_answer_as_linux_does: LINK_LOCAL,
    multicast_of_ipv6_answers_as_linux_does: GROUPS_OF_IPV6,
    multicast_and_broadcast_answer_as_linux_does: GROUPS,
    ports_are_shared_as_on_linux: BINDING,
    unix_sockets_are_named_as_on_linux: UNIX,
    routing_sockets_are_named_as_on_linux: NETLINK,
    options_answer_as_linux_does: OPTIONS,
    interfaces_and_routes_are_described_as_on_linux: INTERFACES,
    interfaces_without_ipv6_are_described_as_on_linux with V4: INTERFACES,
    interfaces_without_ipv4_are_described_as_on_linux with V6: INTERFACES,
}
