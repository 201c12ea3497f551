//! Forged datagrams, impairments and redeployments, by script and by strategy.

use crate::fixture::*;
use seedbed_format::log::{Entry, Loss, What};
use seedbed_format::schedule::{Decision, Fate};
use seedbed_format::{Choices, Conclusion, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{
    Damage, Faults, Forgery, Impairment, MachineChange, Nat, NatKind, NodeId, Outcome, Packets, Sim, event,
    packet,
};
use std::net::SocketAddr;

fn log_of(script: Script) -> Vec<Entry> {
    let (ending, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    assert_eq!(ending.conclusion, Conclusion::Passed);
    log
}

fn losses(script: Script) -> Vec<Loss> {
    let loss = |entry: Entry| if let What::Drop(_, loss) = entry.what { Some(loss) } else { None };
    log_of(script).into_iter().filter_map(loss).collect()
}

#[test]
fn damage_changes_exactly_the_bytes_that_it_names() {
    let damaged = |damage: Damage, mut payload: Vec<u8>| {
        damage.apply(&mut payload);
        payload
    };
    assert_eq!(damaged(Damage::Truncate(1), vec![1, 2, 3]), [1]);
    assert_eq!(damaged(Damage::Truncate(9), vec![1, 2, 3]), [1, 2]);
    assert_eq!(damaged(Damage::Flip { at: 4, bits: 0x80 }, vec![1, 2, 3]), [1, 0x82, 3]);
    assert_eq!(damaged(Damage::Extend(2), vec![1]), [1, 0, 0]);
    assert_eq!(damaged(Damage::Flip { at: 0, bits: 1 }, vec![]), []);
}

#[test]
fn a_damaged_datagram_arrives_in_place_of_the_one_that_was_sent() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.damage(packet!(Answer { part: 1, .. }), Damage::Flip { at: 0, bits: 8 });
        sim.never("the intact part arrives", event!(Event::Got(1))).over(secs(0)..secs(1));
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(9)).on(ada)).within(secs(1)).map(drop)
    });
}

#[test]
fn a_spoofed_request_is_answered_to_the_address_that_it_claims() {
    passes(|sim| {
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        sim.forge(packet!(Ask), Forgery::From(cy));
        let original = sim.watch(event!(Event::Got(3)).on(ada));
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(3)).on(cy)).within(secs(1))?;
        sim.wait(original).within(secs(1)).map(drop)
    });
}

#[test]
fn a_misdelivered_request_is_answered_by_the_wrong_node() {
    passes(|sim| {
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        sim.forge(packet!(Ask), Forgery::To(cy));
        ask(sim, ada, bob);
        sim.wait(packet!(Answer).from(cy).to(ada).delivered()).within(secs(1)).map(drop)
    });
}

/// The source and destination of each datagram that a script sends, and then of each that it forges.
fn forged(script: Script) -> [Vec<(SocketAddr, SocketAddr)>; 2] {
    let mut ends = [Vec::new(), Vec::new()];
    for entry in log_of(script) {
        match entry.what {
            What::Send(datagram, _) => ends[0].push((datagram.source, datagram.destination)),
            What::Forge(datagram, _) => ends[1].push((datagram.source, datagram.destination)),
            _ => {}
        }
    }
    ends
}

#[test]
fn a_forged_copy_is_for_the_same_service_as_its_original() {
    let [_, copies] = forged(|sim| {
        sim.set_address(NodeId(2), ([20, 0, 0, 1], 7000));
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        sim.forge(packet!(Answer), Forgery::To(cy));
        for port in [30303, 9000] {
            sim.command(ada, Command::Send((sim.view().address(bob).ip(), port).into(), 1));
        }
        sim.run_for(secs(1))
    });
    assert_eq!(
        Vec::from_iter(copies.iter().map(|(_, to)| to.to_string())),
        ["20.0.0.1:30303", "20.0.0.1:7000"]
    );
}

#[test]
fn a_forgery_names_a_node_behind_a_nat_by_its_public_address() {
    let [sent, copies] = forged(|sim| {
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        for node in [ada, cy] {
            sim.impair(node, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: secs(30) }));
        }
        sim.command(cy, Command::Send(sim.view().address(bob), 1));
        sim.forge(packet!(Answer).from(ada), Forgery::From(cy));
        sim.forge(packet!(Answer).from(ada), Forgery::To(cy));
        sim.command(ada, Command::Send(sim.view().address(bob), 1));
        sim.wait(event!(Event::Got(1)).on(cy)).within(secs(1)).map(drop)
    });
    assert_eq!([copies[0].0, copies[1].1], [sent[0].0; 2]);
}

#[test]
fn a_path_loses_only_what_exceeds_its_mtu_in_either_direction() {
    // A request has five bytes and an answer one.
    fn exchange<const MTU: u16>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, bob) = pair(sim);
        sim.impair(ada, Impairment::Mtu(MTU));
        ask(sim, ada, bob);
        ask(sim, bob, ada);
        sim.run_for(secs(1))
    }
    assert_eq!(losses(exchange::<33>), []);
    assert_eq!(losses(exchange::<32>), [Loss::TooLarge; 2]);
}

/// Whether an IP packet of `SIZE` bytes gets from an interface of `FROM`, over a path of `PATH`, to an interface of `TO`.
fn crosses<const SIZE: usize, const FROM: u16, const PATH: u16, const TO: u16>() -> bool {
    let losses = losses(|sim| {
        let (ada, bob) = pair(sim);
        for (node, mtu) in [(ada, FROM), (bob, TO)].into_iter().filter(|&(_, mtu)| mtu != 1500) {
            sim.impair(node, Impairment::InterfaceMtu(mtu));
        }
        sim.impair(bob, Impairment::Mtu(PATH));
        sim.duplicate(Packets::any());
        sim.command(ada, Command::Send(sim.view().address(bob), SIZE - 28));
        sim.run_for(millis(1))?;
        // What has left keeps its fragments.
        sim.restore(ada);
        sim.run_for(secs(1))
    });
    assert!(losses.is_empty() || losses == [Loss::TooLarge; 2], "{losses:?}");
    losses.is_empty()
}

#[test]
fn an_interface_limits_what_arrives() {
    assert!(crosses::<1300, 1500, 9000, 1300>() && !crosses::<1301, 1500, 9000, 1300>());
    assert!(crosses::<3000, 1500, 9000, 9000>() && !crosses::<3000, 1500, 9000, 1300>());
    assert!(crosses::<3000, 9000, 9000, 9000>() && !crosses::<3000, 9000, 9000, 1500>());
}

#[test]
fn a_path_and_a_receiver_meet_the_fragments_that_an_interface_makes() {
    assert!(crosses::<1478, 1280, 1400, 1500>() && !crosses::<1478, 1420, 1400, 1500>());
    // A fragment carries a multiple of eight bytes.
    assert!(crosses::<3000, 1299, 9000, 1292>() && !crosses::<3000, 1299, 9000, 1291>());
}

#[test]
fn a_datagram_can_be_spared_a_strategys_interface() {
    fn pings<const IS_SPARED: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, bob) = pair(sim);
        sim.allow(Faults::INTERFACE_MTU);
        if IS_SPARED {
            sim.spare(Packets::any(), Faults::INTERFACE_MTU);
        }
        (0..1000).try_for_each(|_| {
            sim.command(ada, Command::Send(sim.view().address(bob), 1472));
            sim.run_for(millis(500))
        })
    }
    assert!(losses(pings::<true>).is_empty() && losses(pings::<false>).contains(&Loss::TooLarge));
}

/// Starts ada behind a NAT, with bob and cy outside it. She asks bob, and this returns the address that he sees.
fn behind(kind: NatKind, sim: &mut Sim<Puppet>) -> Outcome<([NodeId; 3], SocketAddr)> {
    let nodes @ [ada, bob, _] = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
    sim.impair(ada, Impairment::Nat(Nat { kind, timeout: secs(5) }));
    Ok((nodes, public_address(sim, ada, bob)?))
}

fn public_address(sim: &mut Sim<Puppet>, node: NodeId, peer: NodeId) -> Outcome<SocketAddr> {
    ask(sim, node, peer);
    let answer = sim.wait(packet!(Answer).sent()).within(secs(1))?;
    sim.wait(event!(Event::Got(3)).on(node)).within(secs(1))?;
    Ok(answer.destination)
}

#[test]
fn a_nat_lets_in_those_that_its_kind_allows_and_nobody_at_the_private_address() {
    fn strangers<const KIND: usize>(sim: &mut Sim<Puppet>) -> Outcome {
        let kind =
            [NatKind::FullCone, NatKind::RestrictedCone, NatKind::PortRestrictedCone, NatKind::Symmetric]
                [KIND];
        let ([ada, bob, cy], public) = behind(kind, sim)?;
        assert_eq!(public.ip().to_string(), "71.141.223.251");
        sim.command(bob, Command::Ask(public));
        sim.command(cy, Command::Ask(public));
        ask(sim, bob, ada);
        sim.run_for(secs(1))?;
        assert_eq!(public_address(sim, ada, cy)? == public, kind != NatKind::Symmetric);
        Ok(())
    }
    assert_eq!(losses(strangers::<0>), [Loss::Nat]);
    for script in [strangers::<1>, strangers::<2>, strangers::<3>] {
        assert_eq!(losses(script), [Loss::Nat; 2]);
    }
}

#[test]
fn a_mapping_ends_when_it_is_idle_or_rebound_and_the_next_has_another_port() {
    let lost = losses(|sim| {
        let ([ada, bob, _], first) = behind(NatKind::FullCone, sim)?;
        sim.run_for(secs(4))?;
        assert_eq!(public_address(sim, ada, bob)?, first);
        sim.run_for(secs(5))?;
        sim.command(bob, Command::Ask(first));
        let second = public_address(sim, ada, bob)?;
        sim.rebind(ada);
        sim.command(bob, Command::Ask(second));
        let third = public_address(sim, ada, bob)?;
        assert!(first != second && second != third && first != third);
        sim.restore(ada);
        assert_eq!(public_address(sim, ada, bob)?, sim.view().address(ada));
        Ok(())
    });
    assert_eq!(lost, [Loss::Nat; 2]);
}

#[test]
fn a_datagram_in_flight_reaches_the_node_that_has_taken_its_address() {
    passes(|sim| {
        let ((ada, bob), cy) = (pair(sim), sim.start("cy", ()));
        let old = sim.view().address(bob);
        ask(sim, ada, bob);
        sim.swap_addresses(bob, cy);
        sim.restart(bob);
        sim.restart(cy);
        assert_eq!((sim.view().address(cy), sim.view().node_at(old)), (old, Some(cy)));
        sim.wait(packet!(Answer).from(cy).to(ada).delivered()).within(secs(1))?;
        ask(sim, ada, bob);
        sim.wait(packet!(Answer).from(bob).to(ada).delivered()).within(secs(1)).map(drop)
    });
}

#[test]
fn only_a_mapped_node_sees_mapped_addresses() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let plain = sim.view().address(bob);
        sim.map_address(bob);
        sim.restart(bob);
        assert_eq!(sim.view().address(bob), plain);
        assert_eq!(public_address(sim, bob, ada)?, plain);
        assert!(public_address(sim, ada, bob)?.is_ipv6());
        Ok(())
    });
}

const LASTING: Faults = Faults::SKEW.union(Faults::MTU).union(Faults::NAT);
const HAZARDS: Faults = LASTING
    .union(Faults::DAMAGE)
    .union(Faults::SPOOF)
    .union(Faults::MISDELIVER)
    .union(Faults::REBIND)
    .union(Faults::SWAP_ADDRESSES)
    .union(Faults::MAP_ADDRESS)
    .union(Faults::ROAM)
    .union(Faults::SUSPEND)
    .union(Faults::INTERFACE_MTU)
    .union(Faults::SLOW_PROCESSOR)
    .union(Faults::UPGRADE);

/// Damage makes a puppet panic, which ends the run, so it is left out.
fn rough(sim: &mut Sim<Puppet>) -> Outcome {
    let nodes = ["ada", "bob", "cy", "dee"].map(|name| sim.start(name, ()));
    nodes.iter().for_each(|&node| sim.offer_upgrade(node, ()));
    sim.allow(HAZARDS - Faults::DAMAGE);
    for round in 0..200 {
        ask(sim, nodes[round % 4], nodes[(round + 1 + round / 4 % 3) % 4]);
        sim.run_for(millis(150))?;
    }
    sim.calm();
    sim.run_for(secs(3))?;
    for node in nodes {
        assert_eq!(
            public_address(sim, node, nodes[(node.index() + 1) % 4])?.ip().to_canonical(),
            sim.view().address(node).ip().to_canonical()
        );
    }
    sim.check("the schedule is kept", false)
}

#[test]
fn every_strategy_reaches_each_hazard_ends_it_at_the_calm_and_replays() {
    for strategy in [Strategy::Plain, Strategy::Dense, Strategy::Pct, Strategy::Guided] {
        let mut unseen = HAZARDS - Faults::DAMAGE;
        for seed in 0..12 {
            let (ending, log) = play_attempt(&attempt(seed, strategy, Choices::Strategy), rough);
            assert_eq!(ending.conclusion.failure().unwrap().check, "the schedule is kept");
            for (name, _) in ending.coverage.faults.iter().filter(|(_, occurred)| **occurred) {
                unseen -= Faults::from_name(&name.to_uppercase()).unwrap();
            }
            let changes =
                log.iter().filter(|entry| matches!(entry.what, What::Machine(MachineChange::Restored(_))));
            assert!(changes.map(|entry| entry.time.elapsed()).all(|time| time <= secs(32)));
            let replayed = Choices::Recorded(ending.schedule.unwrap());
            assert_eq!(play_attempt(&attempt(seed, strategy, replayed), rough).0.log_hash, ending.log_hash);
        }
        assert_eq!(unseen, Faults::empty(), "{strategy}");
    }
}

#[test]
fn a_strategy_finds_the_missing_length_check_and_needs_no_other_fault() {
    let script: Script = |sim| {
        let (ada, bob) = pair(sim);
        sim.allow(Faults::DAMAGE);
        (0..500).try_for_each(|_| {
            ask(sim, ada, bob);
            sim.run_for(millis(100))
        })
    };
    let (ending, _) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    assert_eq!(ending.conclusion.failure().unwrap().check, "no-panic");
    let is_damage = |each: &Decision| {
        matches!(each, Decision::Datagram { fate: Fate::Damage(_) | Fate::Forge(Forgery::Damaged(_), _), .. })
    };
    assert!(ending.schedule.unwrap().decisions.iter().any(is_damage));
}

/// Starts three nodes, and gives the second and the third each other's addresses.
fn swapped(sim: &mut Sim<Puppet>) -> [NodeId; 3] {
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| sim.start(name, ()));
    sim.swap_addresses(bob, cyd);
    sim.restart(bob);
    sim.restart(cyd);
    [ada, bob, cyd]
}

#[test]
fn after_a_swap_a_window_sees_the_datagrams_of_the_node_that_it_names() {
    let failure = fails(|sim| {
        let [ada, bob, _] = swapped(sim);
        ask(sim, ada, bob);
        sim.never("a question for bob", packet!(Ask).to(bob).delivered()).during(secs(1))
    });
    assert_eq!(failure.cause, "it happened");
    passes(|sim| {
        let [ada, bob, cyd] = swapped(sim);
        ask(sim, ada, bob);
        sim.never("a question for cyd", packet!(Ask).to(cyd).delivered()).during(secs(1))
    });
}

#[test]
fn after_a_swap_a_gate_catches_the_datagrams_of_the_node_that_it_names() {
    passes(|sim| {
        let [ada, bob, cyd] = swapped(sim);
        sim.drop(packet!(Ask).between(ada, bob));
        sim.never("bob answers", packet!(Answer).from(bob).sent()).over(..secs(1));
        ask(sim, ada, bob);
        ask(sim, ada, cyd);
        sim.wait(packet!(Answer).from(cyd).sent()).within(secs(1)).map(drop)
    });
}

#[test]
fn after_a_swap_a_timer_waits_for_the_node_that_has_the_address() {
    let log = log_of(|sim| {
        let [ada, bob, _] = swapped(sim);
        ask(sim, ada, bob);
        sim.run_for(secs(1))
    });
    assert!(log.iter().any(|entry| matches!(entry.what, What::Timer(_, Some(NodeId(1))))));
}

#[test]
fn a_script_cannot_upgrade_a_node_more_often_than_it_has_offered() {
    fn script<const UPGRADES: u32>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, _) = pair(sim);
        sim.offer_upgrade(ada, ());
        (0..UPGRADES).for_each(|_| sim.upgrade(ada));
        Ok(())
    }
    passes(script::<1>);
    assert_eq!(fails(script::<2>).check, "scenario-completes");
}

#[test]
fn an_upgrade_leaves_the_disk_of_a_node_that_is_down_alone() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.offer_upgrade(ada, ());
        sim.command(ada, Command::Store(7, false));
        sim.kill(ada);
        sim.upgrade(ada);
        sim.wait(seedbed_sim::event!(Event::Booted { stored: Some(7), .. })).within(secs(1)).map(drop)
    });
}

#[test]
fn a_roam_is_refused_if_the_rest_of_a_turn_has_sent_from_the_former_address() {
    fn roams<const AFTER: u32>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        for _ in 0..AFTER {
            sim.wait(packet!(Answer).sent()).within(secs(1))?;
        }
        sim.roam(bob);
        sim.run_for(secs(1))
    }
    assert_eq!(fails(roams::<1>).cause, "an action came too late for a call that follows it");
    passes(roams::<3>);
}
