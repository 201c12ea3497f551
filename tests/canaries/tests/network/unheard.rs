//! Traffic that goes nowhere is counted.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::RunOutcome;
use seedbed_runner::JudgedRun;

use crate::fixture::{run, runner};

const PORT: u16 = 7000;
const GROUP: Ipv4Addr = Ipv4Addr::new(239, 255, 70, 1);
const GROUP_V6: Ipv6Addr = Ipv6Addr::new(0xff12, 0, 0, 0, 0, 0, 0, 0x7000);
const INTERFACE_GROUP: Ipv6Addr = Ipv6Addr::new(0xff11, 0, 0, 0, 0, 0, 0, 0x7000);

/// Does what the words of each command say, and keeps the sockets that it opens.
struct Talker;

fn obey(word: &str, kept: &mut Vec<Box<dyn Send>>) -> io::Result<()> {
    let (v4, v6) = (|port| UdpSocket::bind(("0.0.0.0", port)), |port| UdpSocket::bind(("::", port)));
    match word {
        "bind" => kept.push(Box::new(v4(PORT)?)),
        "join" => {
            let socket = v4(PORT)?;
            socket.join_multicast_v4(&GROUP, &Ipv4Addr::UNSPECIFIED)?;
            kept.push(Box::new(socket));
        }
        "join-v6" => {
            let socket = v6(PORT)?;
            socket.join_multicast_v6(&GROUP_V6, 0)?;
            kept.push(Box::new(socket));
        }
        "multicast" => _ = v4(0)?.send_to(b"x", (GROUP, PORT))?,
        "multicast-v6" => _ = v6(0)?.send_to(b"x", (GROUP_V6, PORT))?,
        "multicast-v6-by-lo" => {
            _ = v6(0)?.send_to(b"x", std::net::SocketAddrV6::new(GROUP_V6, PORT, 0, 1))?
        }
        "bind-loopback" => kept.push(Box::new(UdpSocket::bind(("127.1.0.1", PORT))?)),
        "send-to-loopback" => _ = v4(0)?.send_to(b"x", ("127.1.0.1", PORT))?,
        "connect-to-loopback" => v4(0)?.connect(("127.1.0.1", PORT))?,
        "dial-loopback" => _ = std::net::TcpStream::connect(("127.1.0.1", PORT))?,
        "connect-v6" => v6(0)?.connect((GROUP_V6, PORT))?,
        "multicast-v6-to-others" => {
            let socket = v6(0)?;
            socket.set_multicast_loop_v6(false)?;
            socket.send_to(b"x", (GROUP_V6, PORT))?;
        }
        "join-interface" => {
            let socket = v6(PORT)?;
            socket.join_multicast_v6(&INTERFACE_GROUP, 0)?;
            kept.push(Box::new(socket));
        }
        "multicast-interface" => _ = v6(0)?.send_to(b"x", (INTERFACE_GROUP, PORT))?,
        "broadcast" => {
            let socket = v4(0)?;
            socket.set_broadcast(true)?;
            socket.send_to(b"x", (Ipv4Addr::BROADCAST, PORT))?;
        }
        "send-v6" => _ = v6(0)?.send_to(b"x", ("2001:db8::1", PORT))?,
        "send-astray" => _ = v4(0)?.send_to(b"x", ("192.0.2.1", PORT))?,
        "send-next-door" => _ = v4(0)?.send_to(b"x", ("10.0.1.2", PORT))?,
        "look-up" => _ = ("seed.example", PORT).to_socket_addrs()?,
        _ => panic!("as told"),
    }
    Ok(())
}

impl BlockingNode for Talker {
    type Config = ();
    type Command = String;
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        let mut kept = Vec::new();
        loop {
            link.blocking_command().split('+').for_each(|word| _ = obey(word, &mut kept));
        }
    }
}

/// Each step of the script is a node's name and its command, or else an action of the scenario.
#[seedbed::scenario(params(script = "", homes = ""))]
fn talk(sim: &mut Sim<Blocking<Talker>>) -> Outcome {
    let homes: String = sim.param("homes")?;
    let [ada, bob] = [(0, "ada"), (1, "bob")].map(|(index, name)| {
        homes.as_bytes().get(index).into_iter().for_each(|digit| sim.set_place(Place::Home(digit - b'0')));
        sim.start(name, ())
    });
    for step in sim.param::<String>("script")?.split(' ') {
        match step.split_once(':') {
            Some(("ada", words)) => sim.command(ada, words.into()),
            Some((_, words)) => sim.command(bob, words.into()),
            None => sim.run_for(secs(1))?,
        }
    }
    sim.run_for(secs(1))
}

/// Joins or leaves the group as told, and reports how many datagrams it has had since the last command.
struct Member;

impl BlockingNode for Member {
    type Config = ();
    type Command = bool;
    type Event = usize;

    fn main((): (), link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(("0.0.0.0", PORT)).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket.send_to(b"x", (GROUP, PORT)).unwrap();
        loop {
            let change = if link.blocking_command() {
                UdpSocket::join_multicast_v4
            } else {
                UdpSocket::leave_multicast_v4
            };
            change(&socket, &GROUP, &Ipv4Addr::UNSPECIFIED).unwrap();
            link.emit(&std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count());
        }
    }
}

#[seedbed::test(seeds = 1)]
fn a_held_multicast_is_heard_by_whoever_is_a_member_at_its_release(
    sim: &mut Sim<Blocking<Member>>,
) -> Outcome {
    let ada = sim.start("ada", ());
    let set_membership = |sim: &mut Sim<Blocking<Member>>, is_member| -> Outcome<usize> {
        sim.command(ada, is_member);
        Ok(sim.wait(event!(_).on(ada)).within(secs(1))?.event)
    };
    for (name, was_member) in [("bob", true), ("cy", false)] {
        set_membership(sim, was_member)?;
        let gate = sim.hold(seedbed::Packets::any().to(ada));
        sim.start(name, ());
        sim.wait(gate.caught(1)).within(secs(1))?;
        set_membership(sim, !was_member)?;
        sim.release(gate);
        let heard = set_membership(sim, was_member)?;
        sim.check_eq("only a member hears", heard, usize::from(!was_member))?;
    }
    Ok(())
}

fn play(script: &str) -> JudgedRun {
    runner().run(&run("talk", &[("script", script), ("default_place", "lan")])).unwrap()
}

#[test]
fn a_use_of_a_nodes_loopback_address_is_rejected_unless_a_place_is_named() {
    for script in [
        "ada:send-to-loopback",
        "ada:bind+send-to-loopback",
        "bob:bind-loopback",
        "ada:connect-to-loopback",
        "ada:dial-loopback",
    ] {
        let error = runner().run(&run("talk", &[("script", script)])).err().unwrap().to_string();
        assert!(error.contains("127.1.0.1:7000") && error.contains("default_place=loopback"), "{error}");
    }
}

#[test]
fn traffic_that_would_reach_nobody_is_counted_and_passes() {
    for (script, counts) in [
        ("bob:join-v6", &[][..]),
        ("bob:join ada:multicast", &[]),
        ("ada:multicast bob:join", &[]),
        ("bob:bind ada:broadcast", &[]),
        ("bob:join-v6 ada:multicast-v6", &[]),
        ("bob:join-v6 ada:multicast-v6-to-others", &[]),
        ("bob:join-v6 ada:multicast-v6-by-lo", &[]),
        ("ada:send-to-loopback+bind+send-to-loopback", &[("sends to unowned addresses", 2)]),
        ("ada:bind-loopback+send-to-loopback", &[]),
        ("bob:bind ada:join+multicast", &[("multicast sends", 1)]),
        ("ada:bind+broadcast", &[("broadcast sends", 1)]),
        (
            "bob:join ada:multicast-v6+send-v6+send-v6",
            &[("multicast sends", 1), ("sends to unowned addresses", 2)],
        ),
        ("ada:join-v6+multicast-v6-to-others", &[("multicast sends", 1)]),
        ("bob:join-interface ada:multicast-interface", &[]),
        ("ada:connect-v6", &[]),
        (
            "ada:send-astray+send-next-door+look-up",
            &[("sends to unowned addresses", 2), ("unknown names", 1)],
        ),
    ] {
        let verdict = play(script).verdict;
        let counts = counts.iter().map(|&(kind, count)| (kind.into(), count)).collect();
        assert_eq!((verdict.outcome, verdict.coverage.unheard), (RunOutcome::Pass, counts), "{script}");
    }
}

#[test]
fn only_nodes_that_it_could_get_to_hear_traffic() {
    let mut runner = runner();
    for script in ["bob:join ada:multicast", "bob:bind ada:broadcast", "bob:join-v6 ada:multicast-v6"] {
        let outcomes = [("homes", "11"), ("homes", "12"), ("default_place", "internet")].map(|setting| {
            let verdict = runner.run(&run("talk", &[("script", script), setting])).unwrap().verdict;
            verdict.coverage.unheard.is_empty()
        });
        assert_eq!(outcomes, [true, false, false], "{script}");
    }
}

#[test]
fn a_send_over_a_family_that_the_node_lacks_is_counted() {
    let run = run("talk", &[("script", "ada:multicast-v6+send-v6"), ("default_place", "loopback")]);
    assert_eq!(runner().run(&run).unwrap().verdict.coverage.unheard, [("ipv6 sends".into(), 2)].into());
}

#[test]
fn an_artifact_tells_what_went_nowhere() {
    let JudgedRun { verdict, trace, .. } = play("ada:multicast-v6+look-up wait ada:panic");

    assert_eq!(verdict.failure().unwrap().check, "no-panic");
    let [sends, names] = &trace.artifact().unwrap().shrunk.unheard[..] else { panic!("{trace:?}") };
    assert_eq!((sends.from, sends.to.as_str()), (NodeId(0), "[ff12::7000]:7000"));
    assert_eq!(names.to, "seed.example");
}
