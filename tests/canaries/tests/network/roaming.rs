//! A node whose address changes while it runs, in every place.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Impairment, Link, Nat, NatKind};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Noticed {
    Ready,
    /// A routing socket has told of a new address, and this is the node's.
    Address(SocketAddr),
    /// Whether there is an echo on a free socket, a connected one, an old connection and a new one.
    Echoes([bool; 4]),
}

/// Echoes on UDP and TCP. If it has a server, each command has it try that in four ways.
struct Laptop;

fn await_new_address() {
    // SAFETY: the pointers are valid, and zeroes are a `sockaddr_nl`.
    unsafe {
        let socket = libc::socket(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_ROUTE);
        let mut name: libc::sockaddr_nl = std::mem::zeroed();
        (name.nl_family, name.nl_groups) = (libc::AF_NETLINK as u16, libc::RTMGRP_IPV4_IFADDR as u32);
        assert_eq!(libc::bind(socket, (&raw const name).cast(), size_of_val(&name) as u32), 0);
        for kind in [libc::RTM_DELADDR, libc::RTM_NEWADDR] {
            let mut message = [0u16; 100];
            assert!(libc::read(socket, message.as_mut_ptr().cast(), size_of_val(&message)) > 0);
            assert_eq!(message[2], kind);
        }
    }
}

fn serve() {
    let (socket, listener) =
        (UdpSocket::bind("0.0.0.0:9000").unwrap(), TcpListener::bind("0.0.0.0:9000").unwrap());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
        }
    });
    while let Ok((_, from)) = socket.recv_from(&mut [0]) {
        socket.send_to(&[0], from).unwrap();
    }
}

impl BlockingNode for Laptop {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = Noticed;

    fn main(server: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let Some(server) = server else { return serve() };
        thread::spawn(move || {
            await_new_address();
            link.emit(&Noticed::Address(link.address()));
        });
        let [free, pinned] = [(); 2].map(|()| UdpSocket::bind("0.0.0.0:0").unwrap());
        pinned.connect(server).unwrap();
        let old = TcpStream::connect(server).unwrap();
        link.emit(&Noticed::Ready);
        let ask = |socket: &UdpSocket| match socket.send_to(&[0], server) {
            Ok(_) => socket.recv(&mut [0]).is_ok(),
            Err(error) => error.kind() != ErrorKind::NetworkUnreachable,
        };
        let echoes = |mut stream: &TcpStream| {
            stream.set_read_timeout(Some(secs(2))).unwrap();
            stream.write_all(&[0]).unwrap();
            stream.read(&mut [0]).is_ok()
        };
        loop {
            link.blocking_command();
            let new = TcpStream::connect(server).unwrap();
            link.emit(&Noticed::Echoes([ask(&free), ask(&pinned), echoes(&old), echoes(&new)]));
        }
    }
}

#[seedbed::test(seeds = 10)]
fn only_what_is_tied_to_the_former_address_stops_working(sim: &mut Sim<Blocking<Laptop>>) -> Outcome {
    let place = [Place::Lan, Place::Internet, Place::Subnet(0), Place::Home(0), Place::Loopback]
        [sim.seed() as usize % 5];
    sim.set_place(if place == Place::Loopback { place } else { Place::Internet });
    let server = sim.start("server", None);
    sim.set_place(place);
    let laptop = sim.start("laptop", Some(sim.view().address(server)));
    sim.wait(event!(Noticed::Ready)).within(secs(2))?;
    sim.command(laptop, ());
    sim.wait(event!(Noticed::Echoes([true, true, true, true]))).within(secs(1))?;
    sim.run_for(secs(1))?;

    let former = sim.view().address(laptop);
    sim.roam(laptop);
    let address = sim.view().address(laptop);
    sim.check("it has another address", address.ip() != former.ip())?;
    sim.wait(event!(Noticed::Address(it) if *it == address)).within(millis(1))?;
    sim.command(laptop, ());
    sim.wait(event!(Noticed::Echoes([true, false, false, true]))).within(secs(3)).map(drop)
}

/// Reports the port of each datagram. It has 9000 on its own address and 9001 on any, and sends from those at a command.
struct Listener;

impl BlockingNode for Listener {
    type Config = ();
    type Command = [SocketAddr; 2];
    type Event = u16;

    fn main((): (), link: Link<Blocking<Self>>) {
        let sockets = [link.address(), ([0; 4], 9001).into()].map(|at| UdpSocket::bind(at).unwrap());
        let sockets = &*Box::leak(Box::new(sockets));
        for socket in sockets {
            thread::spawn(move || {
                while let Ok((_, from)) = socket.recv_from(&mut [0]) {
                    link.publish("peer", &from);
                    link.emit(&socket.local_addr().unwrap().port());
                }
            });
        }
        loop {
            for (socket, to) in sockets.iter().zip(link.blocking_command()) {
                _ = socket.send_to(&[0], to);
            }
        }
    }
}

#[seedbed::test(seeds = 8)]
fn what_has_reached_a_paused_node_stays_in_its_sockets(sim: &mut Sim<Blocking<Listener>>) -> Outcome {
    let place = [Place::Internet, Place::Home(0)][sim.seed() as usize % 2];
    if sim.seed() % 4 > 1 {
        sim.split_backlogs();
    }
    sim.set_place(Place::Internet);
    let ada = sim.start("ada", ());
    sim.set_place(place);
    let bob = sim.start("bob", ());
    let ports = |address: SocketAddr| [9000, 9001].map(|port| SocketAddr::new(address.ip(), port));
    sim.command(bob, ports(sim.view().address(ada)));
    sim.run_for(secs(1))?;
    let first = ports(sim.view().published(ada, "peer").unwrap());

    sim.pause(bob);
    sim.command(ada, first);
    for _ in 0..=sim.seed() / 4 {
        sim.run_for(secs(1))?;
        sim.roam(bob);
    }
    sim.resume(bob);
    sim.wait(event!(9000).and(event!(9001))).within(millis(1))?;
    sim.command(ada, first);
    sim.never("the former address works", event!(_)).during(secs(1))
}

#[seedbed::test(seeds = 4)]
fn peers_see_a_roam_behind_a_nat_that_keeps_ports(sim: &mut Sim<Blocking<Listener>>) -> Outcome {
    let is_at_home = sim.seed().is_multiple_of(2);
    sim.set_place(Place::Internet);
    let ada = sim.start("ada", ());
    sim.set_place(if is_at_home { Place::Home(0) } else { Place::Internet });
    let bob = sim.start("bob", ());
    if !is_at_home {
        sim.impair(bob, Impairment::Nat(Nat { kind: NatKind::PortPreserving, timeout: secs(120) }));
    }
    // Only the socket on the wildcard address sends to a peer.
    let targets = [([127, 0, 0, 1], 9).into(), sim.view().address(ada)];
    sim.command(bob, targets);
    sim.run_for(secs(1))?;
    let former: SocketAddr = sim.view().published(ada, "peer").unwrap();
    sim.roam(bob);
    sim.command(bob, targets);
    sim.wait(published("peer", move |it: &SocketAddr| *it != former).on(ada)).within(secs(1))?;
    let present = sim.view().published(ada, "peer").unwrap();
    sim.command(ada, [former; 2]);
    sim.never("the former mapping works", event!(9001)).during(secs(1))?;
    sim.command(ada, [present; 2]);
    sim.wait(event!(9001)).within(secs(1)).map(drop)
}

/// Reports a zero for each byte that reaches its listener. It dials its peer, writes at each command, and reports the error that ends that.
struct Writer;

impl BlockingNode for Writer {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = i32;

    fn main(peer: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let listener = TcpListener::bind("[::]:9000").unwrap();
        thread::spawn(move || {
            let (stream, _) = listener.accept().unwrap();
            while (&stream).read(&mut [0]).is_ok_and(|count| count > 0) {
                link.emit(&0);
            }
        });
        if let Some(peer) = peer {
            let stream = &*Box::leak(Box::new(TcpStream::connect(peer).unwrap()));
            socket2::SockRef::from(stream).set_tcp_user_timeout(Some(secs(5))).unwrap();
            thread::spawn(move || link.emit(&(&*stream).read(&mut [0]).unwrap_err().raw_os_error().unwrap()));
            link.blocking_command();
            (&*stream).write_all(&[0]).unwrap();
        }
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 6)]
fn a_connection_from_the_former_address_ends_as_on_linux(sim: &mut Sim<Blocking<Writer>>) -> Outcome {
    let ada = sim.start("ada", None);
    let (view, bob) = (sim.view(), sim.next_node());
    // The peer, whether a segment is lost before the roam, and the first report.
    let (peer, is_under_way, expected) = [
        (view.address(ada), false, libc::ETIMEDOUT),
        (view.address(ada), true, libc::ENETUNREACH),
        (view.address_v6(ada), false, 0),
        (view.address(bob), false, libc::ETIMEDOUT),
        (view.address_v6(bob), false, libc::ETIMEDOUT),
        (([127, 0, 0, 1], 9000).into(), false, 0),
    ][sim.seed() as usize % 6];
    sim.start("bob", Some(peer));
    sim.run_for(secs(1))?;
    if is_under_way {
        sim.partition(&[ada], &[bob]);
        sim.command(bob, ());
        sim.run_for(millis(500))?;
    }
    sim.roam(bob);
    if !is_under_way {
        sim.command(bob, ());
    }
    sim.wait(event!(report if *report == expected)).within(secs(6)).map(drop)
}
