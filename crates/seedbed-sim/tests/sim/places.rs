//! Where nodes are: their addresses, their subnets and the NATs that they share.

use crate::fixture::{
    Answer, Ask, Command, Event, Puppet, Script, ask, attempt, pair, passes, play, play_attempt,
};
use seedbed_format::log::What;
use seedbed_format::{Choices, Conclusion, Strategy};
use seedbed_node::{VirtualTime, millis, secs};
use seedbed_sim::{
    Faults, Happening, Impairment, LinkQuality, Monitor, Nat, NatKind, NodeId, Outcome, Place, Review, Seen,
    Sim, delivered, event, packet,
};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;

pub fn at(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

pub fn start_at(sim: &mut Sim<Puppet>, place: Place) -> NodeId {
    sim.set_place(place);
    sim.start(&format!("n{}", sim.next_node().0), ())
}

/// The source that `to` sees, once `from` has also had the whole answer.
pub fn seen_as(sim: &mut Sim<Puppet>, from: NodeId, to: NodeId) -> Outcome<SocketAddr> {
    ask(sim, from, to);
    let source = sim.wait(delivered!(Ask).from(from).to(to)).within(secs(1))?.source;
    sim.wait(event!(Event::Got(3)).on(from)).within(secs(1))?;
    Ok(source)
}

/// Notes who first gets a datagram that was sent from this time on.
struct FirstDelivery(Rc<Cell<Option<NodeId>>>, VirtualTime);

impl Monitor<Event> for FirstDelivery {
    fn observe(&mut self, seen: &Seen<'_, Event>, _: &mut Review<'_>) {
        if matches!(seen.what, Happening::Delivered(datagram, _) if datagram.sent >= self.1) {
            self.0.set(self.0.get().or(Some(seen.node)));
        }
    }
}

/// Which node gets a datagram that `from` sends to this address.
pub fn reached(sim: &mut Sim<Puppet>, from: NodeId, address: SocketAddr) -> Outcome<Option<NodeId>> {
    let receiver = Rc::new(Cell::new(None));
    sim.monitor(FirstDelivery(Rc::clone(&receiver), sim.now()));
    sim.command(from, Command::Send(address, 1));
    sim.run_for(secs(1))?;
    Ok(receiver.get())
}

#[track_caller]
pub fn is_rejected(script: Script, words: &str) {
    let conclusion = play(script).conclusion;
    assert!(matches!(&conclusion, Conclusion::Rejected(why) if why.contains(words)), "{conclusion:?}");
}

#[test]
fn nodes_of_the_open_places_reach_each_other_at_their_own_addresses() {
    passes(|sim| {
        let mut nodes = vec![sim.start("ada", ())];
        nodes.extend(
            [Place::Lan, Place::Internet, Place::Subnet(3), Place::Subnet(3)]
                .map(|place| start_at(sim, place)),
        );
        let addresses = Vec::from_iter(nodes.iter().map(|&node| sim.view().address(node).to_string()));
        assert_eq!(
            addresses,
            ["10.0.0.1:9000", "10.0.1.1:9000", "86.169.157.1:9000", "43.22.124.1:9000", "43.22.124.2:9000"]
        );
        for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            assert_eq!(seen_as(sim, from, to)?, sim.view().address(from));
        }
        Ok(())
    });
}

#[test]
fn a_home_shares_one_nat_that_keeps_ports_and_lets_in_only_answers() {
    passes(|sim| {
        let places = [Place::Home(2), Place::Home(2), Place::Home(5), Place::Internet, Place::Lan];
        let [ada, bob, neighbour, server, stranger] = places.map(|place| start_at(sim, place));
        let (one, other) = (seen_as(sim, ada, server)?, seen_as(sim, bob, server)?);
        assert_eq!((one.ip(), one.port(), other.port()), (other.ip(), 9000, 20_001));
        assert_ne!(seen_as(sim, neighbour, server)?.ip(), one.ip());
        assert_eq!([one, other].map(|address| sim.view().node_at(address)), [Some(ada), Some(bob)]);

        assert_eq!(seen_as(sim, bob, ada)?, at("172.18.1.1:9000"));
        assert_eq!([reached(sim, server, one)?, reached(sim, server, other)?], [Some(ada), Some(bob)]);
        assert_eq!(reached(sim, stranger, one)?, None);
        for outsider in [server, neighbour] {
            assert_eq!(reached(sim, outsider, sim.view().address(ada))?, None);
        }

        sim.impair(bob, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(9) }));
        let open = seen_as(sim, bob, server)?;
        assert_eq!((open.ip(), reached(sim, stranger, open)?), (one.ip(), Some(bob)));
        assert_eq!(reached(sim, server, one)?, Some(ada));
        sim.restore(bob);
        assert_eq!(reached(sim, stranger, sim.view().address(bob))?, None);

        sim.run_for(secs(120))?;
        assert_eq!(reached(sim, server, one)?, None);
        assert_eq!(seen_as(sim, bob, server)?, one);
        Ok(())
    });
}

#[test]
fn a_homes_mapping_does_not_follow_a_member_to_another_address() {
    passes(|sim| {
        let [ada, bob, server] =
            [Place::Home(0), Place::Home(0), Place::Internet].map(|place| start_at(sim, place));
        for change in 0..4 {
            let public = seen_as(sim, ada, server)?;
            match change {
                0 => sim.crash(ada),
                1 => sim.relocate(ada),
                2 => sim.swap_addresses(bob, ada),
                _ => sim.set_address(ada, at("192.168.1.9:9000")),
            }
            sim.restart(ada);
            assert_eq!(reached(sim, server, public)?, (change == 0).then_some(ada), "{change}");
        }
        Ok(())
    });
}

#[test]
fn two_homes_punch_a_hole_with_the_ports_that_they_listen_on() {
    passes(|sim| {
        let [ada, bob, server] =
            [Place::Home(0), Place::Home(1), Place::Internet].map(|place| start_at(sim, place));
        let [of_ada, of_bob] =
            [seen_as(sim, ada, server)?, seen_as(sim, bob, server)?].map(|seen| (seen.ip(), 9000));
        assert_eq!(reached(sim, ada, of_bob.into())?, None);
        assert_eq!(reached(sim, bob, of_ada.into())?, Some(ada));
        assert_eq!(reached(sim, ada, of_bob.into())?, Some(bob));
        Ok(())
    });
}

#[test]
fn a_chosen_address_is_given_to_no_other_node() {
    passes(|sim| {
        let chosen = [at("10.0.2.1:30303"), at("10.0.2.3:1"), at("203.0.113.9:53")];
        let [ada, bob] = [0, 1].map(|index| {
            sim.set_address(sim.next_node(), chosen[index]);
            start_at(sim, Place::Lan)
        });
        let cy = sim.start("cy", ());
        assert_eq!([seen_as(sim, ada, cy)?, seen_as(sim, bob, cy)?], chosen[..2]);
        assert_eq!(seen_as(sim, cy, ada)?, at("10.0.2.2:9000"));
        sim.relocate(cy);
        sim.set_address(ada, chosen[2]);
        [ada, cy].into_iter().for_each(|node| sim.restart(node));
        assert_eq!([seen_as(sim, cy, ada)?, seen_as(sim, ada, cy)?], [at("10.0.2.4:9000"), chosen[2]]);
        assert_eq!(reached(sim, bob, chosen[0])?, None);
        Ok(())
    });
}

#[test]
fn a_gate_catches_a_datagram_for_a_node_that_is_declared_later_at_any_place() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        for place in [Place::Lan, Place::Internet, Place::Subnet(0)] {
            sim.set_place(place);
            let gate = sim.hold(packet!(Ask).to(sim.next_node()));
            ask(sim, ada, sim.next_node());
            start_at(sim, place);
            sim.release(gate);
            sim.wait(event!(Event::Got(3)).on(ada)).within(secs(1))?;
        }
        Ok(())
    });
}

/// A peer, and the two members of a home.
fn peer_and_home(sim: &mut Sim<Puppet>) -> [NodeId; 3] {
    [Place::Internet, Place::Home(0), Place::Home(0)].map(|place| start_at(sim, place))
}

/// The peer sends 1 and 2 bytes to the home's NAT just before the member makes its mapping, and 3 bytes just after.
fn punch(sim: &mut Sim<Puppet>, peer: NodeId, member: NodeId) -> Outcome {
    let (nat, outside) = (at("38.141.223.251:9000"), sim.view().address(peer));
    for (from, to, bytes) in [(peer, nat, 1), (peer, nat, 2), (member, outside, 9), (peer, nat, 3)] {
        sim.command(from, Command::Send(to, bytes));
        sim.run_for(millis(1))?;
    }
    sim.run_for(secs(1))
}

/// The lengths of what the home's second member gets, in order, and the least latency. Each seed must give the same lengths.
fn punched(script: Script) -> (Vec<u32>, std::time::Duration) {
    let (mut orders, mut least) = (BTreeSet::new(), std::time::Duration::MAX);
    for seed in 0..30 {
        let (ending, log) = play_attempt(&attempt(seed, Strategy::Dense, Choices::Strategy), script);
        assert_eq!(ending.conclusion, Conclusion::Passed);
        let mut lengths = Vec::new();
        for entry in log {
            if let What::Deliver(datagram) = entry.what
                && datagram.to == Some(NodeId(2))
            {
                lengths.push(datagram.length);
                least = least.min(entry.time - datagram.sent);
            }
        }
        orders.insert(lengths);
    }
    assert_eq!(orders.len(), 1, "{orders:?}");
    (orders.pop_first().unwrap(), least)
}

#[test]
fn datagrams_that_leave_before_their_mapping_keep_their_order() {
    let scripts: [Script; 3] = [
        |sim| {
            let [peer, _, bob] = peer_and_home(sim);
            punch(sim, peer, bob)
        },
        |sim| {
            let [peer, ada, bob] = peer_and_home(sim);
            punch(sim, peer, ada)?;
            sim.run_for(secs(200))?;
            punch(sim, peer, bob)
        },
        |sim| {
            let [peer, _, bob] = peer_and_home(sim);
            sim.allow(Faults::DROP | Faults::REORDER);
            sim.spare(packet!(Answer).to(bob), Faults::DROP | Faults::REORDER);
            punch(sim, peer, bob)
        },
    ];
    assert_eq!(scripts.map(|script| punched(script).0), [[1, 2, 3]; 3]);
}

#[test]
fn datagrams_that_leave_before_their_mapping_meet_the_gates_of_their_receiver_alone() {
    let dropped = punched(|sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.drop(packet!(Answer).to(bob).first(1));
        punch(sim, peer, bob)
    });
    assert_eq!(dropped.0, [2, 3]);
    let held = punched(|sim| {
        let [peer, ada, bob] = peer_and_home(sim);
        let [for_ada, for_bob] = [ada, bob].map(|member| sim.hold(packet!(Answer).to(member)));
        punch(sim, peer, bob)?;
        assert_eq!([for_ada, for_bob].map(|gate| sim.held(gate).len()), [0, 3]);
        sim.release(for_bob);
        sim.command(bob, Command::Send(sim.view().address(ada), 1));
        sim.run_for(secs(1))
    });
    assert!(held.0 == [1, 2, 3] && held.1 > secs(1), "{held:?}");
    let delayed = punched(|sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.delay(packet!(Answer).to(bob), millis(700));
        punch(sim, peer, bob)
    });
    assert_eq!(delayed, (vec![1, 2, 3], millis(700)));
    let copied = punched(|sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.duplicate(packet!(Answer).to(bob));
        sim.command(peer, Command::Send(at("38.141.223.251:9000"), 1));
        sim.command(bob, Command::Send(sim.view().address(peer), 1));
        sim.run_for(secs(1))
    });
    assert_eq!(copied.0, [1, 1]);
}

#[test]
fn datagrams_that_leave_before_their_mapping_keep_the_longest_delay_of_any_gate() {
    let scripts: [Script; 3] = [
        |sim| {
            let [peer, _, bob] = peer_and_home(sim);
            sim.delay(packet!(Answer).from(peer), millis(700));
            sim.delay(packet!(Answer).to(bob), millis(100));
            punch(sim, peer, bob)
        },
        |sim| {
            let [peer, _, bob] = peer_and_home(sim);
            sim.delay(packet!(Answer).from(peer), secs(2));
            let gate = sim.hold(packet!(Answer).to(bob));
            punch(sim, peer, bob)?;
            sim.release(gate);
            sim.run_for(secs(2))
        },
        |sim| {
            let [peer, _, bob] = peer_and_home(sim);
            sim.delay(packet!(Answer).to(bob), secs(2));
            let gate = sim.hold(packet!(Answer).from(peer));
            punch(sim, peer, bob)?;
            sim.release(gate);
            sim.run_for(secs(2))
        },
    ];
    assert_eq!(scripts.map(punched), [700, 2000, 2000].map(|least| (vec![1, 2, 3], millis(least))));
}

#[test]
fn a_datagram_that_is_held_before_its_mapping_is_copied_into_the_gate() {
    punched(|sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.duplicate(packet!(Answer).to(bob));
        let gate = sim.hold(packet!(Answer).from(peer));
        punch(sim, peer, bob)?;
        assert_eq!(sim.held(gate).len(), 6);
        sim.release(gate);
        sim.run_for(secs(1))
    });
}

#[test]
fn a_port_whose_mapping_has_ended_is_not_its_former_users() {
    let scripts: [Script; 2] = [
        |sim| {
            let [peer, ada, bob] = peer_and_home(sim);
            punch(sim, peer, ada)?;
            sim.run_for(secs(130))?;
            sim.drop(packet!(Answer).to(ada));
            sim.command(bob, Command::Send(sim.view().address(ada), 1));
            punch(sim, peer, bob)
        },
        |sim| {
            let [peer, ada, bob] = peer_and_home(sim);
            punch(sim, peer, ada)?;
            sim.rebind(ada);
            sim.drop(packet!(Answer).to(ada));
            sim.command(bob, Command::Send(sim.view().address(ada), 1));
            punch(sim, peer, bob)
        },
    ];
    assert_eq!(scripts.map(|script| punched(script).0), [[1, 2, 3]; 2]);
}

#[test]
fn the_first_member_and_a_former_user_meet_their_gates_when_they_take_a_port() {
    punched(|sim| {
        let [peer, ada, _] = peer_and_home(sim);
        for _ in 0..2 {
            let gate = sim.hold(packet!(Answer).to(ada));
            punch(sim, peer, ada)?;
            assert_eq!(sim.held(gate).len(), 3);
            sim.release(gate);
            sim.run_for(secs(130))?;
        }
        Ok(())
    });
}

#[test]
fn a_copy_that_leaves_before_its_mapping_is_not_copied_again() {
    let script: Script = |sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.duplicate(packet!(Answer).from(peer));
        sim.duplicate(packet!(Answer).to(bob));
        sim.command(peer, Command::Send(at("38.141.223.251:9000"), 1));
        sim.run_for(millis(1))?;
        sim.command(bob, Command::Send(sim.view().address(peer), 1));
        sim.run_for(secs(1))
    };
    assert_eq!(punched(script).0, [1, 1, 1]);
    let log = play_attempt(&attempt(0, Strategy::Dense, Choices::Strategy), script).1;
    let copies = log.iter().filter(|entry| matches!(entry.what, What::Duplicate(_)));
    assert_eq!(BTreeSet::from_iter(copies.map(|entry| entry.id)).len(), 2);
}

#[test]
fn a_strategy_neither_drops_nor_copies_what_a_members_gate_will_hold() {
    punched(|sim| {
        let [peer, _, bob] = peer_and_home(sim);
        sim.allow(Faults::DROP | Faults::DUPLICATE);
        let gate = sim.hold(packet!(Answer).to(bob));
        punch(sim, peer, bob)?;
        assert_eq!(sim.held(gate).len(), 3);
        sim.discard(gate);
        Ok(())
    });
}

#[test]
fn another_members_gate_saves_no_datagram_from_the_strategy() {
    let script: Script = |sim| {
        let [peer, ada, bob] = peer_and_home(sim);
        sim.drop(packet!(Answer).to(ada));
        sim.command(bob, Command::Send(sim.view().address(ada), 1));
        sim.allow(Faults::DROP | Faults::DUPLICATE);
        punch(sim, peer, bob)
    };
    let arrivals = (0..300).map(|seed| {
        let log = play_attempt(&attempt(seed, Strategy::Dense, Choices::Strategy), script).1;
        log.iter().filter(|entry| matches!(entry.what, What::Deliver(it) if it.length == 1)).count()
    });
    assert_eq!(BTreeSet::from_iter(arrivals), [0, 1, 2].into());
}

#[test]
fn a_gate_does_not_copy_again_when_a_port_returns_to_its_member() {
    let copied = punched(|sim| {
        let [peer, ada, bob] = peer_and_home(sim);
        sim.duplicate(packet!(Answer).to(bob));
        sim.command(peer, Command::Send(at("38.141.223.251:9000"), 1));
        for member in [bob, ada] {
            sim.command(member, Command::Send(sim.view().address(peer), 9));
            sim.rebind(member);
        }
        sim.command(bob, Command::Send(sim.view().address(peer), 9));
        sim.run_for(secs(1))
    });
    assert_eq!(copied.0, [1, 1]);
}

#[test]
fn another_members_gate_saves_no_datagram_from_a_lossy_link() {
    let lost = punched(|sim| {
        let [peer, ada, bob] = peer_and_home(sim);
        for member in [ada, bob] {
            sim.set_link(&[peer], &[member], LinkQuality { loss: 1.0, ..LinkQuality::default() });
        }
        sim.drop(packet!(Answer).to(ada));
        sim.command(bob, Command::Send(sim.view().address(ada), 1));
        punch(sim, peer, bob)
    });
    assert_eq!(lost.0, [0; 0]);
}

#[test]
fn what_no_network_could_have_is_rejected() {
    fn choose(sim: &mut Sim<Puppet>, address: &str) -> Outcome {
        sim.start("ada", ());
        sim.set_address(sim.next_node(), at(address));
        sim.start("bob", ());
        Ok(())
    }
    is_rejected(|sim| choose(sim, "10.0.0.1:1"), "node 0 has that IP address");
    is_rejected(|sim| choose(sim, "[ff02::1]:1"), "not the address of one machine");
    is_rejected(|sim| choose(sim, "127.1.0.1:1"), "not the address of one machine");
    is_rejected(|sim| choose(sim, "224.0.0.251:1"), "not the address of one machine");
    is_rejected(|sim| choose(sim, "192.168.1.255:1"), "its broadcasts");
    is_rejected(|sim| choose(sim, "192.168.1.1:0"), "needs a port");
    is_rejected(|sim| choose(sim, "86.169.157.251:1"), "kept for a NAT");

    fn fill(sim: &mut Sim<Puppet>, places: &[Place]) -> Outcome {
        places.iter().for_each(|&place| _ = start_at(sim, place));
        Ok(())
    }
    is_rejected(|sim| fill(sim, &[Place::Home(16)]), "from 0 to 15");
    is_rejected(|sim| fill(sim, &[Place::Subnet(0); 251]), "room for 250");
    is_rejected(|sim| fill(sim, &[Place::Loopback, Place::Lan]), "or none");
    is_rejected(|sim| fill(sim, &[Place::Lan, Place::Loopback]), "or none");
    is_rejected(
        |sim| {
            sim.view().address(sim.next_node());
            fill(sim, &[Place::Internet])
        },
        "would be at 10.0.0.1:9000",
    );
}

#[test]
fn a_send_to_a_nodes_loopback_address_is_rejected_unless_a_place_is_named() {
    fn send(sim: &mut Sim<Puppet>, to: &str) -> Outcome {
        let (ada, _) = pair(sim);
        sim.command(ada, Command::Send(at(to), 1));
        sim.run_for(secs(1))
    }
    let scripts: [Script; 5] = [
        |sim| send(sim, "127.1.0.1:9000"),
        |sim| send(sim, "[::ffff:127.1.0.1]:7"),
        |sim| {
            sim.set_default_place(Place::Internet);
            send(sim, "127.1.0.1:9000")
        },
        |sim| {
            sim.drop(seedbed_sim::Packets::any());
            send(sim, "127.1.0.1:9000")
        },
        |sim| send(sim, "127.1.0.2:9000").map(|()| _ = sim.start("cyd", ())),
    ];
    scripts.into_iter().for_each(|script| is_rejected(script, "default_place=loopback"));

    passes(|sim| send(sim, "127.0.0.1:9000"));
    passes(|sim| send(sim, "127.1.0.2:9000"));
    passes(|sim| send(sim, "127.2.0.1:9000"));
    passes(|sim| {
        sim.set_place(Place::Lan);
        send(sim, "127.1.0.1:9000")
    });
}

#[test]
fn a_kits_default_yields_to_the_scenario_and_to_the_run() {
    let first_address = |setting: Option<&str>, script: Script| {
        let mut attempt = attempt(1, Strategy::Plain, Choices::Strategy);
        attempt.run.parameters.extend(setting.map(|place| ("default_place".into(), place.into())));
        let boots = play_attempt(&attempt, script).1.into_iter().filter_map(|entry| match entry.what {
            What::Boot(address) => Some(address),
            _ => None,
        });
        boots.into_iter().next()
    };
    fn kit(sim: &mut Sim<Puppet>) -> Outcome {
        sim.set_default_place(Place::Internet);
        pair(sim);
        Ok(())
    }
    let [lan, internet] = [Place::Lan, Place::Internet].map(|place| place.first_address(NodeId(0)));
    assert_eq!(first_address(None, kit), internet);
    assert_eq!(first_address(Some("loopback"), kit), Some(at("127.1.0.0:9000")));
    assert_eq!(first_address(Some("moon"), kit), None);
    let scripts: [Script; 2] = [
        |sim| {
            sim.set_place(Place::Lan);
            kit(sim)
        },
        |sim| {
            sim.view().address(NodeId(1));
            kit(sim)
        },
    ];
    assert_eq!(scripts.map(|script| first_address(None, script)), [lan; 2]);
}

/// Nodes at places and addresses that the seed draws, which faults move, swap and put behind NATs.
fn churn(sim: &mut Sim<Puppet>) -> Outcome {
    let mut dice = sim.dice("places");
    let places = [Place::Lan, Place::Internet, Place::Subnet(1), Place::Home(0), Place::Home(1)];
    let nodes = Vec::from_iter((0..8).map(|index| {
        if dice.chance(1, 4) {
            sim.set_address(sim.next_node(), ([10, 0, 7 - index, 9 + index], 4000));
        }
        start_at(sim, *dice.pick(&places).unwrap())
    }));
    sim.allow(Faults::MOVE | Faults::SWAP_ADDRESSES | Faults::MAP_ADDRESS | Faults::NAT | Faults::REBIND);
    for _ in 0..300 {
        let [from, to] = [(); 2].map(|()| *dice.pick(&nodes).unwrap());
        ask(sim, from, to);
        sim.run_for(secs(1))?;
        let view = sim.view();
        assert_eq!(BTreeSet::from_iter(nodes.iter().map(|&node| view.address(node).ip())).len(), nodes.len());
        nodes.iter().for_each(|&node| assert_eq!(view.node_at(view.address(node)), Some(node)));
    }
    Ok(())
}

#[test]
fn under_faults_each_node_keeps_an_address_of_its_own_and_the_schedule_replays() {
    let mut boots = 0;
    for seed in 0..40 {
        let (ending, log) = play_attempt(&attempt(seed, Strategy::Dense, Choices::Strategy), churn);
        assert_eq!(ending.conclusion, Conclusion::Passed, "seed {seed}");
        boots += log.iter().filter(|entry| matches!(entry.what, What::Boot(_))).count();
        let replay = attempt(seed, Strategy::Dense, Choices::Recorded(ending.schedule.unwrap()));
        assert_eq!(play_attempt(&replay, churn).0.log_hash, ending.log_hash, "seed {seed}");
    }
    assert!(boots > 40 * 16, "{boots}");
}

#[test]
fn a_link_keeps_its_order_when_some_of_its_datagrams_are_handed_over() {
    // A set bit sends that datagram to the port that bob is about to take, and any other goes to his own address.
    fn send<const BY_NAT: u8>(sim: &mut Sim<Puppet>) -> Outcome {
        let outside = start_at(sim, Place::Internet);
        let [ada, bob, cy] = [(); 3].map(|()| start_at(sim, Place::Home(0)));
        for (node, latency) in [(ada, millis(50)), (bob, millis(10))] {
            sim.set_link(&[cy], &[node], LinkQuality { latency: latency..latency, loss: 0.0 });
        }
        sim.impair(bob, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(60) }));
        sim.command(cy, Command::Send(sim.view().address(outside), 9));
        let nat = sim.wait(packet!(Answer).to(outside).delivered()).within(secs(1))?.source;
        for number in 0..4 {
            let to =
                if BY_NAT >> number & 1 == 1 { (nat.ip(), 20_001).into() } else { sim.view().address(bob) };
            sim.command(cy, Command::Send(to, 1 + number));
        }
        sim.command(bob, Command::Send(sim.view().address(outside), 9));
        for number in 0..4 {
            let length = sim.wait(packet!(Answer).to(bob).delivered()).within(secs(1))?.length;
            sim.check_eq("it is the next", length, 1 + number)?;
        }
        Ok(())
    }
    [send::<0b0001>, send::<0b0101>, send::<0b0110>, send::<0b1010>, send::<0b1111>]
        .into_iter()
        .for_each(passes);
}
