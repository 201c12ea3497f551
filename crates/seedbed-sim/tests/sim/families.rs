//! Nodes that have IPv4, IPv6 or both.

use crate::fixture::{Command, Puppet, pair, passes, play};
use crate::places::{at, is_rejected, reached, start_at};
use seedbed_node::secs;
use seedbed_sim::{Families, Impairment, NodeId, Outcome, Place, Sim};

fn reaches(sim: &mut Sim<Puppet>, from: NodeId, to: NodeId) -> Outcome<bool> {
    Ok(reached(sim, from, sim.view().address_v6(to))? == Some(to))
}

#[test]
fn neighbours_share_a_prefix_of_ipv6() {
    passes(|sim| {
        let nodes =
            [Place::Lan, Place::Lan, Place::Internet, Place::Home(1)].map(|place| start_at(sim, place));
        assert_eq!(
            nodes.map(|node| sim.view().address_v6(node).ip().to_string()),
            [
                "fd5e:edbe:d000::a00:1",
                "fd5e:edbe:d000::a00:101",
                "3000:56a9:9d00::56a9:9d01",
                "3000:ac11::ac11:1"
            ]
        );
        assert!(nodes.iter().all(|&node| sim.view().node_at(sim.view().address_v6(node)) == Some(node)));
        Ok(())
    });
}

#[test]
fn two_nodes_meet_in_the_families_that_both_have() {
    let ending = play(|sim| {
        let nodes = [Families::V4, Families::V6, Families::Both].map(|families| {
            sim.set_families(families);
            (start_at(sim, Place::Lan), families)
        });
        for ((from, one), (to, other)) in nodes.into_iter().flat_map(|from| nodes.map(|to| (from, to))) {
            let over_v4 = reached(sim, from, Place::Lan.first_address(to).unwrap())? == Some(to);
            let expected = [Families::V6, Families::V4].map(|alone| one != alone && other != alone);
            let over_v6 = reaches(sim, from, to)?;
            sim.check_eq("they meet", [over_v4, over_v6], expected)?;
        }
        sim.check_eq(
            "its address is the one that it has",
            sim.view().address(NodeId(1)),
            sim.view().address_v6(NodeId(1)),
        )
    });
    assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
    let unheard = Vec::from_iter(ending.unheard.iter().map(|it| (it.kind.as_str(), it.count)));
    assert_eq!(unheard, [("ipv4 sends", 3), ("ipv6 sends", 3), ("sends to unowned addresses", 4)]);
}

#[test]
fn an_address_of_ipv6_moves_and_changes_hands_with_the_other() {
    passes(|sim| {
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        let old = sim.view().address_v6(bob);
        sim.swap_addresses(bob, cy);
        [bob, cy].into_iter().for_each(|node| sim.restart(node));
        assert_eq!(reached(sim, ada, old)?, Some(cy));
        sim.relocate(cy);
        sim.restart(cy);
        assert_eq!((reached(sim, ada, old)?, reaches(sim, ada, cy)?), (None, true));
        Ok(())
    });
}

#[test]
fn a_home_filters_ipv6_and_does_not_translate_it() {
    passes(|sim| {
        let [ada, bob, server, stranger] = [Place::Home(0), Place::Home(0), Place::Internet, Place::Internet]
            .map(|place| start_at(sim, place));
        assert!(reaches(sim, bob, ada)? && !reaches(sim, server, ada)?);
        assert!(reaches(sim, ada, server)? && reaches(sim, server, ada)?);
        assert!(!reaches(sim, stranger, ada)? && !reaches(sim, server, bob)?);
        sim.run_for(secs(120))?;
        assert!(!reaches(sim, server, ada)?);
        Ok(())
    });
}

#[test]
fn a_link_local_address_is_reached_only_by_neighbours() {
    passes(|sim| {
        let [ada, bob, far] = [Place::Lan, Place::Lan, Place::Internet].map(|place| start_at(sim, place));
        let address = at("[fe80::a00:1]:9000");
        assert_eq!((reached(sim, bob, address)?, reached(sim, far, address)?), (Some(ada), None));
        Ok(())
    });
}

#[test]
fn an_mtu_counts_the_longer_header_of_ipv6() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.impair(bob, Impairment::Mtu(1280));
        for length in [1233, 1232] {
            sim.run_for(secs(1))?;
            sim.command(ada, Command::Send(sim.view().address_v6(bob), length));
            let arrival = seedbed_sim::event!(crate::fixture::Event::Got(_));
            match length {
                1232 => _ = sim.wait(arrival).within(secs(1))?,
                _ => sim.never("it is too large", arrival).during(secs(1))?,
            }
        }
        Ok(())
    });
}

#[test]
fn loopback_has_no_ipv6() {
    let script = |sim: &mut Sim<Puppet>| {
        sim.set_families(Families::V6);
        start_at(sim, Place::Loopback);
        Ok(())
    };
    is_rejected(script, "has no IPv6");
}

#[test]
fn a_chosen_address_of_ipv6_is_the_nodes_only_one_until_it_moves() {
    passes(|sim| {
        let (chosen, ada) = (at("[2001:db8::1]:30303"), sim.start("ada", ()));
        sim.set_address(sim.next_node(), chosen);
        assert_eq!(sim.view().address(sim.next_node()), chosen);
        let (bob, cy) = (sim.start("bob", ()), sim.start("cy", ()));
        assert_eq!((sim.view().address(bob), reached(sim, ada, chosen)?), (chosen, Some(bob)));
        for usual in ["10.0.1.1:30303", "[fd5e:edbe:d000::a00:101]:30303"] {
            assert_eq!(reached(sim, ada, at(usual))?, None);
        }
        sim.swap_addresses(bob, cy);
        sim.restart(cy);
        assert_eq!((sim.view().address_v6(cy), reached(sim, ada, chosen)?), (chosen, Some(cy)));
        sim.relocate(cy);
        sim.restart(cy);
        assert_eq!(reached(sim, ada, chosen)?, None);
        sim.set_address(bob, chosen);
        sim.restart(bob);
        assert_eq!(reached(sim, ada, chosen)?, Some(bob));
        Ok(())
    });
    let twice = |sim: &mut Sim<Puppet>| {
        (0..2).for_each(|node| sim.set_address(NodeId(node), at("[2001:db8::1]:1")));
        Ok(())
    };
    is_rejected(twice, "node 0 has that IP address");
}

#[test]
fn a_node_that_is_given_ipv6_keeps_its_neighbours_and_can_get_ipv4_back() {
    passes(|sim| {
        let [ada, bob] = [Place::Subnet(0); 2].map(|place| start_at(sim, place));
        for (chosen, tried) in
            [("[2001:db8::1]:9000", "[fe80::346c:df02]:9000"), ("203.0.113.9:1", "203.0.113.9:1")]
        {
            sim.set_address(bob, at(chosen));
            sim.restart(bob);
            assert_eq!(reached(sim, ada, at(tried))?, Some(bob), "{chosen}");
        }
        Ok(())
    });
}
