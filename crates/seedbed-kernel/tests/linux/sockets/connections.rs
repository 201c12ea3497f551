//! TCP connections, compared with the real kernel.
//!
//! Most steps are those of any socket. The ones here make connections likely, and carry their segments.

use libc::*;
use seedbed_kernel::{Errno, Sysno};

use super::messages::{receive, send};
use super::names::Place::*;
use super::names::{bind, connect, describe_name, disconnect, listen, names, pick_name, shutdown};
use super::options::{Group, get_option, set_option};
use super::{Choices, Subject, TCP, visit};
use crate::differential::{CLOSED, Side, Step, compare_connections, compare_connections_in, look};
use crate::hosts::{HOSTS, isolated};
use crate::machine::call;
use crate::streams::{control_epoll, open_epoll, wait_on_epoll};

/// How many runs each subject has by default.
const SEEDS: u64 = 60;

/// Draws a slot, which is an empty one if there is any.
fn free_slot(side: &mut Side) -> usize {
    let empty = side.slots.iter().position(|&descriptor| descriptor == CLOSED);
    if let Some(slot) = empty { side.pick(&[slot]) } else { side.slot() }
}

/// Opens a socket that may share its port. The model has no Nagle's algorithm, so that is turned off.
fn open_stream(side: &mut Side, choices: &Choices) -> usize {
    let (slot, (domain, kind)) = (free_slot(side), side.pick(choices.kinds));
    let socket = call!(side.machine, socket, domain, kind | SOCK_NONBLOCK).unwrap();
    side.machine.set_option(socket, (SOL_TCP, TCP_NODELAY), 1).unwrap();
    for name in [SO_REUSEADDR, SO_REUSEPORT] {
        let value = side.pick(&[1, 1, 0]);
        side.machine.set_option(socket, (SOL_SOCKET, name), value).unwrap();
    }
    side.replace(slot, Ok(socket));
    socket
}

fn open(side: &mut Side, choices: &Choices) -> String {
    open_stream(side, choices);
    "open".into()
}

fn bound_stream(side: &mut Side, choices: &Choices) -> (usize, bool) {
    let socket = open_stream(side, choices);
    let name = pick_name(side, socket, choices.bound);
    (socket, call!(side.machine, bind, socket, name.as_ptr(), name.len()).is_ok())
}

fn serve(side: &mut Side, choices: &Choices) -> String {
    serve_with(side, choices, &[100, -1])
}

fn serve_with(side: &mut Side, choices: &Choices, backlogs: &[i32]) -> String {
    let ((socket, is_bound), backlog) = (bound_stream(side, choices), side.pick(backlogs));
    format!("serve {:?}", is_bound.then(|| super::names::listen_alone(side, socket, backlog)))
}

fn dial(side: &mut Side, choices: &Choices) -> String {
    let (socket, is_bound) = if side.pick(&[true, false]) {
        bound_stream(side, choices)
    } else {
        (open_stream(side, choices), false)
    };
    let name = pick_name(side, socket, choices.reached);
    side.let_sequence_numbers_advance(socket, &name);
    let outcome = call!(side.machine, connect, socket, name.as_ptr(), name.len());
    side.finish_dial_within_host(socket, &name, outcome);
    format!("dial {is_bound} {outcome:?}")
}

/// Accepts from every socket, and keeps the first connection.
fn accept(side: &mut Side, _: &Choices) -> String {
    let (flags, mut said) = (SOCK_NONBLOCK | side.pick(&[0, SOCK_CLOEXEC]), String::from("accept"));
    for listener in side.slots {
        let (mut name, mut length) = ([0u8; 128], 128u32);
        let accepted = call!(side.machine, accept4, listener, &raw mut name, &raw mut length, flags);
        said += &format!(" {:?}", accepted.map(|_| describe_name(&name[..length as usize])));
        let Ok(socket) = accepted else { continue };
        let inherited = [(SOL_TCP, TCP_NODELAY), (SOL_SOCKET, SO_REUSEADDR), (SOL_SOCKET, SO_ACCEPTCONN)]
            .map(|option| side.machine.option(socket, option));
        let flags = [F_GETFD, F_GETFL].map(|command| call!(side.machine, fcntl, socket, command));
        let slot = free_slot(side);
        return format!("{said} {inherited:?} {flags:?} {}", side.replace(slot, accepted));
    }
    said
}

fn write(side: &mut Side, _: &Choices) -> String {
    let (socket, length, first) = (side.descriptor(), side.pick(&[1, 5, 30, 900]), side.random.u8(..));
    let bytes = Vec::from_iter((0..length).map(|index| first.wrapping_add(index as u8)));
    format!("write {:?}", call!(side.machine, sendto, socket, bytes.as_ptr(), length, MSG_NOSIGNAL))
}

fn read(side: &mut Side, _: &Choices) -> String {
    let (socket, room) = (side.descriptor(), side.pick(&[3, 40, 5000]));
    format!("read {:x?}", side.machine.read(socket, room).map(|bytes| (bytes.len(), bytes.last().copied())))
}

fn take_error(side: &mut Side, _: &Choices) -> String {
    let socket = side.descriptor();
    format!("error {:?}", side.machine.option(socket, (SOL_SOCKET, SO_ERROR)).map(Errno::new))
}

fn count_unacknowledged(side: &mut Side, _: &Choices) -> String {
    let (socket, mut count) = (side.descriptor(), 0i32);
    side.carry_everything();
    // Linux goes on counting what a connection had to throw away at its end. A socket that is its own peer may
    // put off its acknowledgement.
    let [own, peer] =
        [Sysno::getsockname, Sysno::getpeername].map(|number| side.machine.name(number, socket));
    let is_connected = peer.is_ok() && peer != own;
    format!(
        "queued {:?} {count}",
        is_connected.then(|| call!(side.machine, ioctl, socket, TIOCOUTQ, &raw mut count))
    )
}

/// Closes a socket in the usual way, with a reset, or as if its machine had lost power.
fn close(side: &mut Side, _: &Choices) -> String {
    let (slot, how) = (side.slot(), side.pick(&["close", "close", "close", "reset", "vanish"]));
    if how != "close" {
        _ = side.machine.set_option(side.slots[slot], (SOL_SOCKET, SO_LINGER), [1, 0]);
    }
    let close = |side: &mut Side| side.replace(slot, Ok(CLOSED));
    if how == "vanish" { side.silently(close) } else { close(side) }
}

/// Fills a new connection, and drains it. How much fits varies on Linux, so only what must hold is compared.
fn flood(side: &mut Side, _: &Choices) -> String {
    let (writing_host, reading_host) = (side.host, side.pick(&[0, 1, 2]));
    let open = |side: &mut Side, name| {
        let socket = call!(side.machine, socket, AF_INET, SOCK_STREAM | SOCK_NONBLOCK).unwrap();
        side.pick(&[None, Some(100_000)])
            .map(|size| side.machine.set_option(socket, (SOL_SOCKET, name), size));
        socket
    };
    let (writer, epoll) = (open(side, SO_SNDBUF), call!(side.machine, epoll_create1).unwrap());
    side.visit(reading_host);
    let listener = open(side, SO_RCVBUF);
    let address = listen_anywhere(side, listener, 1);
    side.visit(writing_host);
    assert_eq!(side.machine.with_name(Sysno::connect, writer, address), Err(Errno::EINPROGRESS));
    side.carry_everything();

    let mut event = epoll_event { events: (EPOLLOUT | EPOLLET) as u32, u64: 0 };
    call!(side.machine, epoll_ctl, epoll, EPOLL_CTL_ADD, writer, &raw const event).unwrap();
    let mut edges = |side: &mut Side| call!(side.machine, epoll_wait, epoll, &raw mut event, 1, 0);
    let (bytes, mut written) = (Vec::from_iter((0..300_000).map(|index| (index % 251) as u8)), Vec::new());
    let error = loop {
        match call!(side.machine, write, writer, bytes.as_ptr(), bytes.len()) {
            Ok(count) => written.extend_from_slice(&bytes[..count]),
            Err(error) => break error,
        }
    };
    let when_full = (error, side.machine.readiness(writer), edges(side));
    side.settle();

    side.visit(reading_host);
    let (reader, mut read) =
        (call!(side.machine, accept4, listener, 0, 0, SOCK_NONBLOCK).unwrap(), Vec::new());
    side.carry_everything();
    while let Ok(more) = side.machine.read(reader, 1 << 20) {
        read.extend(more);
        side.carry_everything();
    }
    [reader, listener].into_iter().for_each(|socket| _ = call!(side.machine, close, socket));
    side.settle();
    side.visit(writing_host);
    let when_drained = (read == written, edges(side));
    [writer, epoll].into_iter().for_each(|socket| _ = call!(side.machine, close, socket));
    side.carry_everything();
    assert_eq!((when_full, when_drained), ((Errno::EAGAIN, 0, Ok(0)), (true, Ok(1))));
    "flood".into()
}

/// Dials a listener of another host more often than its backlog allows, in turn or all at once.
fn crowd(side: &mut Side, _: &Choices) -> String {
    let (server, backlog, is_at_once) = (side.host, side.pick(&[0, 1, 2]), side.pick(&[true, false]));
    let open = |side: &mut Side| call!(side.machine, socket, AF_INET, SOCK_STREAM | SOCK_NONBLOCK).unwrap();
    let listener = open(side);
    let address = listen_anywhere(side, listener, backlog);
    side.visit((server + 1) % HOSTS.len());
    let diallers = [(); 4].map(|()| {
        let socket = open(side);
        side.wire.begin_step();
        _ = side.machine.with_name(Sysno::connect, socket, address);
        if !is_at_once {
            side.carry_everything();
        }
        socket
    });
    side.carry_everything();
    let (readiness, client) = (diallers.map(|socket| side.machine.readiness(socket)), side.host);
    side.visit(server);
    let accepted = Vec::from_iter(std::iter::from_fn(|| call!(side.machine, accept, listener).ok()));
    for (host, sockets) in [(server, &accepted[..]), (server, &[listener]), (client, &diallers)] {
        side.visit(host);
        sockets.iter().for_each(|&socket| _ = call!(side.machine, close, socket));
        side.carry_everything();
    }
    format!("crowd {readiness:x?}, {} accepted", accepted.len())
}

fn listen_anywhere(side: &mut Side, listener: usize, backlog: i32) -> std::net::SocketAddr {
    side.machine.with_name(Sysno::bind, listener, (HOSTS[side.host].ip, 0).into()).unwrap();
    call!(side.machine, listen, listener, backlog).unwrap();
    side.settle();
    side.machine.name(Sysno::getsockname, listener).unwrap().unwrap()
}

fn carry_link(side: &mut Side, _: &Choices) -> String {
    let (from, to) = side.pick(&[(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)]);
    side.carry_link(from, to);
    "carry".into()
}

fn carry_everything(side: &mut Side, _: &Choices) -> String {
    side.carry_everything();
    "carry everything".into()
}

/// The steps of a subject in which connections start so often, and segments are carried so often.
macro_rules! steps {
    ($starts:literal, $carries:literal) => {
        &[
            (1, serve),
            ($starts, serve),
            (3 * $starts, dial),
            (3 * $starts, accept),
            (2 * $carries, visit),
            (2 * $carries, carry_link),
            ($carries, carry_everything),
            (8, write),
            (8, read),
            (2, send),
            (4, receive),
            (3, shutdown),
            (2, close),
            (2, connect),
            (1, disconnect),
            (2, take_error),
            (1, count_unacknowledged),
            (2, names),
            (8, look),
            (1, open_epoll),
            (4, control_epoll),
            (4, wait_on_epoll),
        ]
    };
}

pub const WITHIN_A_HOST: Subject = (
    Choices {
        kinds: TCP,
        bound: &[Any, Any, Any, AnyV6, AnyV6, Own, Localhost, LocalhostV6],
        reached: &[Localhost, Localhost, Own, Any, AnyV6, OtherLoopback, LocalhostV6],
        options: &[],
    },
    steps!(2, 0),
);

/// Dials cross, and meet what earlier connections have left behind.
pub const HANDSHAKES: Subject =
    (Choices { kinds: &[TCP[0]], bound: &[Any], ..BETWEEN_HOSTS.0 }, steps!(12, 12));

pub const BETWEEN_HOSTS: Subject =
    (Choices { kinds: TCP, bound: &[Any, Any, AnyV6, Own], reached: &[Peer], options: &[] }, steps!(1, 4));

const OVER_IPV6: Subject = (
    Choices {
        kinds: &[TCP[1]],
        bound: &[AnyV6, AnyV6, AnyV6, OwnV6, OwnLinkLocal],
        reached: &[PeerV6, PeerV6, Peer, PeerLinkLocal],
        options: &[],
    },
    BETWEEN_HOSTS.1,
);

/// Odd addresses, and calls in odd orders.
pub const DIALS: Subject = (
    Choices {
        kinds: TCP,
        bound: &[Any, Any, AnyV6, Own, Localhost, LocalhostV6, Peer],
        reached: &[
            Peer,
            Peer,
            Own,
            Any,
            AnyV6,
            Localhost,
            LocalhostV6,
            Nobody,
            FarV6,
            Multicast,
            Broadcast,
            Malformed,
        ],
        options: &[Group::Binding],
    },
    &[
        (6, open),
        (2, visit),
        (8, bind),
        (4, listen),
        (2, accept),
        (8, connect),
        (4, carry_everything),
        (1, disconnect),
        (2, shutdown),
        (4, names),
        (4, set_option),
        (2, get_option),
        (2, send),
        (2, receive),
        (4, look),
        (1, open_epoll),
        (3, control_epoll),
        (3, wait_on_epoll),
    ],
);

#[test]
fn tcp_fills_buffers_and_backlogs_as_linux_does() {
    let steps: &[Step<Choices>] = &[(40, visit), (1, flood), (2, crowd)];
    isolated(|| compare_connections(1, &BETWEEN_HOSTS.0, steps));
}

#[test]
fn tcp_with_small_backlogs_answers_as_linux_does() {
    let serve: Step<Choices> = (1, |side, choices| serve_with(side, choices, &[0, 0, 1, 2]));
    isolated(|| {
        for (choices, steps) in [BETWEEN_HOSTS, HANDSHAKES] {
            let steps = [&[serve, (steps[1].0, serve.1)], &steps[2..]].concat();
            compare_connections(SEEDS / 2, &choices, &steps);
        }
    });
}

#[test]
fn tcp_within_a_host_answers_as_linux_does() {
    isolated(|| compare_connections(SEEDS, &WITHIN_A_HOST.0, WITHIN_A_HOST.1));
}

#[test]
fn tcp_handshakes_end_as_on_linux() {
    isolated(|| compare_connections(SEEDS, &HANDSHAKES.0, HANDSHAKES.1));
}

#[test]
fn tcp_between_hosts_answers_as_linux_does() {
    isolated(|| compare_connections(SEEDS, &BETWEEN_HOSTS.0, BETWEEN_HOSTS.1));
}

#[test]
fn tcp_over_ipv6_answers_as_linux_does() {
    isolated(|| compare_connections(SEEDS, &OVER_IPV6.0, OVER_IPV6.1));
}

#[test]
fn tcp_dials_fail_as_on_linux() {
    isolated(|| compare_connections(SEEDS, &DIALS.0, DIALS.1));
}

fn by_the_wrong_interface() -> [Subject; 2] {
    const STEPS: &[Step<Choices>] = &[
        (2, serve),
        (4, open),
        (2, visit),
        (4, bind),
        (4, dial),
        (8, connect),
        (2, accept),
        (4, carry_everything),
        (1, disconnect),
        (4, names),
        (4, look),
    ];
    let of_ipv6 = Choices {
        bound: &[AnyV6, AnyV6, AnyV6, OwnV6, OwnLinkLocal, OwnOn(1), OwnOn(9)],
        reached: &[PeerV6, PeerLinkLocal, OwnV6, OwnLinkLocal, PeerOn(1), PeerOn(9), OwnOn(1)],
        ..OVER_IPV6.0
    };
    let of_both = Choices {
        bound: &[AnyV6, AnyV6, Own, OwnLinkLocal, LocalhostV6, OwnOn(9)],
        reached: &[Peer, PeerV6, PeerLinkLocal, PeerOn(9)],
        ..OVER_IPV6.0
    };
    [(of_ipv6, STEPS), (of_both, STEPS)]
}

#[test]
fn tcp_by_the_wrong_interface_fails_as_on_linux() {
    isolated(|| by_the_wrong_interface().iter().for_each(|it| compare_connections(SEEDS / 2, &it.0, it.1)));
}

#[test]
fn sequences_that_once_differed_answer_as_linux_does() {
    let [of_ipv6, of_both] = by_the_wrong_interface();
    isolated(|| {
        for (seed, subject) in [(100_165, &of_ipv6), (100_165, &of_both), (100_350, &WITHIN_A_HOST)] {
            compare_connections_in(seed..seed + 1, &subject.0, subject.1);
        }
    });
}
