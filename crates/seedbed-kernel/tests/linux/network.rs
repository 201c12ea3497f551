//! What a node's sockets see of other nodes.

use libc::*;
use seedbed_format::VirtualTime;
use seedbed_kernel::{Answer, Errno, Setup, Sysno, Traffic};
use seedbed_machine::process::Input;

use crate::machine::{Machine, OWN, address, call, usual_setup};

const PEER: &str = "10.0.1.1:9000";

/// Offers the node a datagram from its peer, and says whether a socket took it.
fn arrive(node: &mut Machine, to: &str, payload: &[u8]) -> bool {
    node.kernel()
        .begin(VirtualTime::ZERO, &Input::Datagram { from: address(PEER), to: address(to), payload })
        .is_none()
}

/// The source and the length of each datagram that the node has sent to the network.
fn sent(node: &mut Machine) -> Vec<(String, usize)> {
    let describe = |traffic| match traffic {
        Traffic::Sent { source, payload, .. } => Some((source.to_string(), payload.len())),
        _ => None,
    };
    node.kernel().take_traffic().into_iter().filter_map(describe).collect()
}

/// What the node has tried to send and could not.
fn strays(node: &mut Machine) -> Vec<std::net::SocketAddr> {
    let kind = |traffic| if let Traffic::Stray(kind) = traffic { Some(kind) } else { None };
    node.kernel().take_traffic().into_iter().filter_map(kind).collect()
}

#[test]
fn most_of_loopback_leads_to_other_nodes_only_if_the_node_is_there_itself() {
    for (own, expected) in [("127.1.0.0:9000", vec![("127.1.0.0:9000".into(), 1)]), (OWN, vec![])] {
        let mut node = Machine::booted(Setup { address: address(own), ..usual_setup() });
        let socket = node.bound("0.0.0.0:9000");
        node.send_to(socket, b"x", address("127.1.0.1:9000")).unwrap();
        assert_eq!(sent(&mut node), expected);
    }
}

#[test]
fn a_node_binds_only_its_own_addresses() {
    let mut node = Machine::model(0);
    let socket = node.udp(AF_INET);
    for foreign in [PEER, "10.0.0.2:9000", "192.0.2.1:9000"] {
        assert_eq!(node.with_name(Sysno::bind, socket, address(foreign)), Err(Errno::EADDRNOTAVAIL));
    }
    assert_eq!(node.with_name(Sysno::bind, socket, address(OWN)), Ok(0));
}

#[test]
fn a_socket_on_localhost_is_cut_off_from_other_nodes() {
    let mut node = Machine::model(0);
    let socket = node.bound("127.0.0.1:9000");
    assert!(!arrive(&mut node, OWN, b"hello"));
    assert_eq!(node.send_to(socket, b"hello", address(PEER)), Err(Errno::EINVAL));
}

#[test]
fn connecting_shows_the_nodes_own_address() {
    let mut node = Machine::model(0);
    let socket = node.udp(AF_INET);
    node.with_name(Sysno::connect, socket, address("192.0.2.1:53")).unwrap();
    assert_eq!(node.name(Sysno::getsockname, socket).unwrap().unwrap().ip(), address(OWN).ip());
}

#[test]
fn ephemeral_ports_follow_from_the_seed_and_are_not_reused_at_once() {
    let ports = |seed| {
        let mut node = Machine::model(seed);
        [(); 2].map(|()| {
            let socket = node.bound("0.0.0.0:0");
            let port = node.name(Sysno::getsockname, socket).unwrap().unwrap().port();
            call!(node, close, socket).unwrap();
            port
        })
    };
    assert_eq!(ports(1), ports(1));
    assert_ne!(ports(1), ports(2));
    assert_ne!(ports(1)[0], ports(1)[1]);
}

#[test]
fn a_segmented_send_leaves_as_separate_datagrams() {
    let mut node = Machine::model(0);
    let socket = node.bound("0.0.0.0:9000");
    node.set_option(socket, (SOL_UDP, UDP_SEGMENT), 1200).unwrap();
    assert_eq!(node.send_to(socket, &[0; 2500], address(PEER)), Ok(2500));
    assert_eq!(sent(&mut node), [1200, 1200, 100].map(|length| (OWN.into(), length)));
}

#[test]
fn the_receive_buffer_is_counted_in_bytes() {
    let kept = |length, buffer: Option<i32>| {
        let mut node = Machine::model(0);
        let socket = node.bound(OWN);
        buffer.map(|bytes| node.set_option(socket, (SOL_SOCKET, SO_RCVBUF), bytes).unwrap());
        let taken = (0..1000).filter(|_| arrive(&mut node, OWN, &vec![0; length])).count();
        assert_eq!(std::iter::from_fn(|| node.read(socket, 1).ok()).count(), taken);
        taken
    };
    assert_eq!([kept(1, None), kept(1200, None), kept(1200, Some(1 << 20))], [256, 92, 910]);
}

#[test]
fn a_socket_for_ipv6_only_gets_what_is_sent_to_the_mapped_address_on_loopback_alone() {
    let mut node = Machine::model(0);
    let six = node.udp(AF_INET6);
    node.set_option(six, (SOL_IPV6, IPV6_V6ONLY), 1).unwrap();
    node.with_name(Sysno::bind, six, address("[::]:9000")).unwrap();
    assert!(!arrive(&mut node, "[::ffff:10.0.0.1]:9000", b"six"));

    let mut node = Machine::booted(Setup { address: address("127.1.0.0:9000"), ..usual_setup() });
    let (four, six) = (node.bound("0.0.0.0:9000"), node.udp(AF_INET6));
    node.set_option(six, (SOL_IPV6, IPV6_V6ONLY), 1).unwrap();
    node.with_name(Sysno::bind, six, address("[::]:9000")).unwrap();
    assert!(
        arrive(&mut node, "127.1.0.0:9000", b"four") && arrive(&mut node, "[::ffff:127.1.0.0]:9000", b"six")
    );
    assert_eq!([four, six].map(|socket| node.read(socket, 8).unwrap()), [&b"four"[..], b"six"]);
    assert_eq!(node.send_to(six, b"", address("[2001:db8::1]:1")), Err(Errno::ENETUNREACH));
}

#[test]
fn sockets_that_share_a_port_divide_the_senders() {
    let mut node = Machine::model(0);
    let sharers = [(); 2].map(|()| {
        let socket = node.udp(AF_INET);
        node.set_option(socket, (SOL_SOCKET, SO_REUSEPORT), 1).unwrap();
        node.with_name(Sysno::bind, socket, address(OWN)).unwrap();
        socket
    });
    for _ in 0..20 {
        let sender = node.udp(AF_INET);
        (0..2).for_each(|_| _ = node.send_to(sender, b"x", address(OWN)));
    }
    let counts = sharers.map(|socket| std::iter::from_fn(|| node.read(socket, 1).ok()).count());
    assert!(
        counts[0] + counts[1] == 40 && counts.iter().all(|count| *count > 0 && count % 2 == 0),
        "{counts:?}"
    );
}

#[test]
fn broadcasts_and_multicasts_reach_the_nodes_own_sockets_and_leave() {
    let mut node = Machine::model(0);
    let (sender, listener) = (node.udp(AF_INET), node.bound("0.0.0.0:5353"));
    let (everyone, group) = (address("255.255.255.255:5353"), address("224.0.0.251:5353"));
    assert_eq!(node.send_to(sender, b"all", everyone), Err(Errno::EACCES));
    node.set_option(sender, (SOL_SOCKET, SO_BROADCAST), 1).unwrap();
    node.send_to(sender, b"all", everyone).unwrap();
    node.send_to(sender, b"early", group).unwrap();
    node.set_option(listener, (SOL_IP, IP_ADD_MEMBERSHIP), [224u8, 0, 0, 251, 0, 0, 0, 0]).unwrap();
    node.send_to(sender, b"group", group).unwrap();
    assert_eq!(
        [(); 3].map(|()| node.read(listener, 8)),
        [Ok(b"all".into()), Ok(b"group".into()), Err(Errno::EAGAIN)]
    );
    assert_eq!(Vec::from_iter(sent(&mut node).into_iter().map(|(_, length)| length)), [3, 5, 5]);
}

#[test]
fn a_connected_socket_needs_so_broadcast_only_when_it_looks_for_a_route() {
    let mut node = Machine::model(0);
    let (socket, name) = (node.udp(AF_INET), socket2::SockAddr::from(address("10.255.255.255:9")));
    let connect = |node: &mut Machine| call!(node, connect, socket, name.as_ptr(), name.len());
    let write = |node: &mut Machine| call!(node, write, socket, b"x".as_ptr(), 1);
    node.set_option(socket, (SOL_SOCKET, SO_BROADCAST), 1).unwrap();
    connect(&mut node).unwrap();
    node.set_option(socket, (SOL_SOCKET, SO_BROADCAST), 0).unwrap();
    assert_eq!(write(&mut node), Ok(1));
    assert_eq!([connect(&mut node), write(&mut node)], [Err(Errno::EACCES); 2]);
}

#[test]
fn a_group_reaches_a_socket_on_its_port_once_the_machine_has_joined() {
    let mut node = Machine::model(0);
    let would_receive = |node: &mut Machine| {
        ["10.255.255.255:5353", "224.0.0.251:5353", "[ff02::fb]:5353", "224.0.0.251:5354"]
            .map(|to| arrive(node, to, b""))
    };
    node.bound("10.0.0.1:5354");
    assert_eq!(would_receive(&mut node), [false; 4]);
    let listener = node.bound("[::]:5353");
    assert_eq!(would_receive(&mut node), [true, false, false, false]);
    node.set_option(listener, (SOL_IP, IP_ADD_MEMBERSHIP), [224u8, 0, 0, 251, 0, 0, 0, 0]).unwrap();
    assert_eq!(would_receive(&mut node), [true, true, false, false]);
    let group = [0xff02u32 << 16, 0, 0, 0xfb, 0].map(u32::to_be);
    node.set_option(listener, (SOL_IPV6, IPV6_ADD_MEMBERSHIP), group).unwrap();
    assert_eq!(would_receive(&mut node), [true, true, true, false]);
    call!(node, close, listener).unwrap();
    assert_eq!(would_receive(&mut node), [false; 4]);
}

#[test]
fn what_is_sent_over_a_family_that_the_node_lacks_is_reported() {
    let (mut node, far) = (Machine::model(0), address("[2001:db8::1]:9000"));
    let (datagrams, stream) = (node.udp(AF_INET6), call!(node, socket, AF_INET6, SOCK_STREAM).unwrap());
    assert_eq!(node.send_to(datagrams, b"", far), Err(Errno::ENETUNREACH));
    for socket in [datagrams, stream] {
        assert_eq!(node.with_name(Sysno::connect, socket, far), Err(Errno::ENETUNREACH));
    }
    assert_eq!(strays(&mut node), [far; 2]);
}

fn refusal(answer: Answer) -> String {
    let Answer::Refused(refusal) = answer else { panic!("it was answered with {answer:?}") };
    refusal.detail
}

#[test]
fn an_option_that_is_not_modelled_is_refused_by_name() {
    let (mut node, value) = (Machine::model(0), [1, 1]);
    let (udp, tcp) = (node.udp(AF_INET), call!(node, socket, AF_INET, SOCK_STREAM).unwrap());
    for (socket, level, name, expected) in [
        (udp, SOL_UDP, UDP_CORK, "UDP_CORK"),
        (udp, SOL_IP, IP_UNICAST_IF, "IP_UNICAST_IF"),
        (udp, SOL_IP, 250, "level 0, option 250"),
        (tcp, SOL_TCP, TCP_CORK, "TCP_CORK"),
        (tcp, SOL_SOCKET, SO_LINGER, "SO_LINGER, with a time"),
    ] {
        let arguments = [socket, level as usize, name as usize, &raw const value as usize, 8];
        assert_eq!(refusal(node.answer(Sysno::setsockopt, &arguments)), expected);
    }
}

#[test]
fn a_routing_request_that_is_not_modelled_is_refused_in_words() {
    let mut node = Machine::model(0);
    let socket = call!(node, socket, AF_NETLINK, SOCK_RAW, NETLINK_ROUTE).unwrap();
    node.set_option(socket, (SOL_NETLINK, NETLINK_GET_STRICT_CHK), 1).unwrap();
    for (kind, index, expected) in [
        (RTM_GETQDISC, 0, "a list of the queueing disciplines: RTM_GETQDISC"),
        (RTM_GETADDR, 2, "a filtered list of the addresses: RTM_GETADDR"),
    ] {
        let request = [24, u32::from(kind) | ((NLM_F_REQUEST | NLM_F_DUMP) as u32) << 16, 1, 0, 0, index];
        assert_eq!(refusal(node.answer(Sysno::write, &[socket, &raw const request as usize, 24])), expected);
    }
}

#[test]
fn a_connect_by_an_unknown_interface_cuts_the_socket_off() {
    let mut node = Machine::model(0);
    let (socket, name) = (node.bound("[::]:9000"), socket2::SockAddr::from(address("[fe80::1%9]:1")));
    assert_eq!(call!(node, connect, socket, name.as_ptr(), name.len()), Err(Errno::ENETUNREACH));
    assert_eq!(node.send_to(socket, b"x", address("[::ffff:10.0.1.1]:1")), Err(Errno::ENODEV));
    assert!(!arrive(&mut node, OWN, b"x"));
}

#[test]
fn a_stream_that_is_tied_to_loopback_is_refused_a_dial_and_a_listen() {
    let mut node = Machine::model(0);
    let socket = call!(node, socket, AF_INET6, SOCK_STREAM).unwrap();
    let [scoped, own] = ["[fe80::1%1]:1", "[::1]:1"].map(|text| socket2::SockAddr::from(address(text)));
    assert_eq!(call!(node, connect, socket, scoped.as_ptr(), scoped.len()), Err(Errno::ENETUNREACH));
    let dial = node.answer(Sysno::connect, &[socket, own.as_ptr() as usize, own.len() as usize]);
    for answer in [dial, node.answer(Sysno::listen, &[socket, 1])] {
        assert!(
            matches!(&answer, Answer::Refused(it) if it.action.contains("another interface")),
            "{answer:?}"
        );
    }
}

/// So a loop that dials the port which a closed listener was given never connects to itself.
#[test]
fn a_dial_takes_an_even_port_and_a_bind_an_odd_one() {
    for mut machine in [Machine::Real, Machine::model(0)] {
        let _lock = crate::machine::DESCRIPTORS.lock();
        let mut parities = |_| {
            let sockets =
                [(); 2].map(|()| call!(machine, socket, AF_INET, SOCK_STREAM | SOCK_NONBLOCK).unwrap());
            machine.with_name(Sysno::bind, sockets[0], address("127.0.0.1:0")).unwrap();
            call!(machine, listen, sockets[0], 1).unwrap();
            let listener = machine.name(Sysno::getsockname, sockets[0]).unwrap().unwrap();
            _ = machine.with_name(Sysno::connect, sockets[1], listener);
            let dialler = machine.name(Sysno::getsockname, sockets[1]).unwrap().unwrap();
            sockets.into_iter().for_each(|socket| _ = call!(machine, close, socket));
            [listener, dialler].map(|it| it.port() % 2)
        };
        assert_eq!([(); 20].map(&mut parities), [[1, 0]; 20]);
    }
}
