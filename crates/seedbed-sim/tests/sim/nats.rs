//! Moves, faults, patterns and links, where they meet NATs and subnets.

use crate::fixture::{Answer, Ask, Command, Puppet, ask, passes};
use crate::places::{at, reached, seen_as, start_at};
use seedbed_node::{millis, secs};
use seedbed_sim::{Impairment, LinkQuality, Nat, NatKind, NodeId, Outcome, Place, Sim, delivered, packet};
use std::collections::BTreeSet;

const OPEN_NAT: Impairment = Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(60) });

fn outsider_and_home(sim: &mut Sim<Puppet>) -> [NodeId; 3] {
    [Place::Internet, Place::Home(0), Place::Home(0)].map(|place| start_at(sim, place))
}

#[test]
fn no_mapping_of_a_nodes_own_nat_follows_it_to_another_address() {
    passes(|sim| {
        let [ada, bob] = [(); 2].map(|()| start_at(sim, Place::Internet));
        sim.impair(bob, OPEN_NAT);
        let public = seen_as(sim, bob, ada)?;
        assert_eq!(reached(sim, ada, public)?, Some(bob));
        sim.relocate(bob);
        sim.restart(bob);
        assert_eq!(reached(sim, ada, public)?, None);
        Ok(())
    });
}

#[test]
fn a_homes_nat_forgets_all_its_members_at_once() {
    passes(|sim| {
        let [ada, bob, cy] = outsider_and_home(sim);
        let other = start_at(sim, Place::Home(1));
        let (of_bob, of_other) = (seen_as(sim, bob, ada)?, seen_as(sim, other, ada)?);
        sim.rebind(cy);
        assert_eq!([reached(sim, ada, of_bob)?, reached(sim, ada, of_other)?], [None, Some(other)]);
        Ok(())
    });
}

#[test]
fn a_pattern_knows_a_nodes_own_port_behind_its_nat() {
    passes(|sim| {
        sim.set_address(sim.next_node(), at("203.0.113.9:30303"));
        let [ada, bob] = [(); 2].map(|()| start_at(sim, Place::Internet));
        sim.impair(bob, OPEN_NAT);
        let gates = [packet!(Ask), packet!(Answer)].map(|packets| sim.hold(packets.on_port(9000)));
        ask(sim, bob, ada);
        for (gate, count) in gates.into_iter().zip([1, 3]) {
            assert_eq!(sim.held(gate).len(), count);
            sim.release(gate);
        }
        sim.wait(packet!(Answer).on_port(9000).delivered()).within(secs(1)).map(drop)
    });
}

/// Gives the link to one member this quality, and sends to the second member just before its mapping is made.
fn send_before_mapping(sim: &mut Sim<Puppet>, member: usize, quality: LinkQuality) -> Outcome {
    let [ada, members @ ..] = outsider_and_home(sim);
    sim.set_link_one_way(&[ada], &[members[member]], quality);
    sim.command(ada, Command::Send(at("38.141.223.251:9000"), 1));
    sim.run_for(millis(1))?;
    sim.command(members[1], Command::Send(sim.view().address(ada), 1));
    Ok(())
}

#[test]
fn a_datagram_that_leaves_before_its_mapping_meets_its_receivers_link() {
    passes(|sim| {
        send_before_mapping(sim, 1, LinkQuality { loss: 1.0, ..LinkQuality::default() })?;
        sim.never("it arrives", delivered!(Answer).to(NodeId(2))).during(secs(1))
    });
    passes(|sim| {
        send_before_mapping(sim, 0, LinkQuality { loss: 1.0, ..LinkQuality::default() })?;
        sim.wait(delivered!(Answer).to(NodeId(2))).within(secs(1)).map(drop)
    });
    passes(|sim| {
        send_before_mapping(sim, 1, LinkQuality { latency: secs(2)..secs(2), loss: 0.0 })?;
        sim.wait(delivered!(Answer).to(NodeId(2))).within(secs(3))?;
        sim.check_eq("it takes that link's time", sim.now().elapsed(), secs(2))
    });
}

#[test]
fn a_member_moves_within_its_subnet_while_that_has_an_unused_address() {
    passes(|sim| {
        let nodes = [(); 2].map(|()| start_at(sim, Place::Subnet(0)));
        let network =
            |address: std::net::SocketAddr| address.to_string().rsplit_once('.').unwrap().0.to_owned();
        let mut used = BTreeSet::from(nodes.map(|node| sim.view().address(node)));
        for node in nodes.into_iter().cycle().take(260) {
            sim.relocate(node);
            assert!(used.insert(sim.view().address(node)) && sim.view().address(node).port() == 9000);
            assert_eq!(BTreeSet::from_iter(used.iter().copied().map(network)).len() == 1, used.len() <= 250);
        }
        Ok(())
    });
}
