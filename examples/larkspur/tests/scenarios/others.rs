//! Larkspur among peers that are not ours, and at other addresses than the usual.

use crate::stock;
use larkspur::{Config, Defect, Larkspur};
use seedbed::discovery::{Command, Event, Kit, Network, NodeType, Reply};
use seedbed::prelude::*;
use seedbed::{Families, Impairment, Misconduct};
use seedbed_discv5::{BadPeer, BadPeerConfig};

#[seedbed::test(seeds = 64, params(defect = "none", shape = "bad_peers", ..Network::STOCK.parameters()))]
fn the_correct_node_passes_among_bad_peers(sim: &mut Sim<Larkspur>) -> Outcome {
    stock(sim)
}

/// Requests for the ids that a bad peer invented then reach an honest node, which cannot read them.
#[seedbed::test(seeds = 64, params(defect = "none", shape = "bad_peers", nodes = 6, faults = "prompt,swap_addresses", ..Network::STOCK.parameters()))]
fn a_node_may_take_over_a_bad_peers_address(sim: &mut Sim<Larkspur>) -> Outcome {
    stock(sim)
}

fn wrong_pongs() -> NodeType<Larkspur> {
    NodeType::of::<Larkspur>(|identity, bootnodes| {
        Config::new(identity, bootnodes).with_defects(Defect::PongWrongSeq)
    })
}

#[seedbed::test(seeds = 8, params(nodes = 9, ..Network::STOCK.parameters()))]
fn another_teams_defect_is_not_our_failure(sim: &mut Sim<Larkspur>) -> Outcome {
    let correct = || NodeType::of::<Larkspur>(Config::new);
    Network::read(sim)?.run(sim, &[correct(), correct(), wrong_pongs().not_ours()])
}

#[seedbed::test(seeds = 8, params(nodes = 9, ..Network::STOCK.parameters()), fails = "answer-true")]
fn our_defect_is_still_caught_among_another_teams_nodes(sim: &mut Sim<Larkspur>) -> Outcome {
    Network::read(sim)?.run(sim, &[wrong_pongs(), NodeType::of::<Larkspur>(Config::new).not_ours()])
}

#[seedbed::test(seeds = 8)]
fn a_peer_that_sends_a_wrong_distance_is_ignored_for_a_minute(sim: &mut Sim<Larkspur>) -> Outcome {
    let mut sim = Kit::new(sim);
    let ada = sim.start("ada", |identity, bootnodes| Config::new(identity, bootnodes).quiet());
    let eve = sim.next_node();
    sim.mark_not_ours(eve);
    sim.start_as::<BadPeer>("eve", BadPeerConfig::new);
    sim.impair(eve, Impairment::Misconduct(Misconduct::WrongDistances));

    let lied_to = sim.find_nodes(ada, eve);
    sim.wait(lied_to.finished()).within(secs(1))?;
    sim.ping(ada, eve);
    sim.wait(event!(Event::RequestEnded { reply: Reply::Missing, .. })).within(secs(2))?;

    sim.run_for(secs(60))?;
    let forgiven = sim.ping(ada, eve);
    sim.wait(forgiven.ok()).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 4, params(defect = "none", nodes = 30, duration = "10s", subnets = 60, families = "v6", ..Network::STOCK.parameters()))]
fn nodes_can_share_subnets_of_ipv6(sim: &mut Sim<Larkspur>) -> Outcome {
    stock(sim)?;
    let view = sim.view();
    assert!(view.nodes().all(|node| view.families(node) == Families::V6));
    let subnet = |node| match view.address(node).ip() {
        std::net::IpAddr::V6(ip) => ip.to_bits() >> 64,
        other => panic!("{other} is not of IPv6"),
    };
    assert!(std::collections::BTreeSet::from_iter(view.nodes().map(subnet)).len() < 28);
    Ok(())
}

#[seedbed::test(seeds = 8)]
fn a_lookup_keeps_its_closest_peers_when_closer_dead_ones_are_learnt(sim: &mut Sim<Larkspur>) -> Outcome {
    let mut sim = Kit::new(sim);
    let ada = sim.start("ada", Config::new);
    let peers = Vec::from_iter((0..80).map(|number| {
        sim.start(&format!("n{number}"), |identity, _| Config::new(identity, Vec::new()).quiet())
    }));
    sim.run_for(secs(1))?;
    let own = sim.record(ada).id.tag();
    let mut closest = Vec::from_iter(peers.iter().map(|&peer| sim.record(peer)));
    closest.sort_by_key(|record| record.id.tag().distance(own));
    peers.iter().for_each(|&peer| sim.crash(peer));
    sim.command(ada, Command::Learn(closest.split_off(16)));

    sim.wait(event!(Event::LookupStarted { .. }).on(ada)).within(secs(120))?;
    sim.command(ada, Command::Learn(closest));

    sim.wait(event!(Event::LookupEnded { .. }).on(ada)).within(secs(30)).map(drop)
}
