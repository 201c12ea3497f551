//! Races with restarts, forced on every seed.

use crate::{quiet, race};
use larkspur::{Config, Larkspur};
use seedbed::discovery::kind::{Challenge, FindNodes, Handshake};
use seedbed::discovery::{Command, Event, Kit, Origin, Query};
use seedbed::prelude::*;

fn restart_mid_handshake(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let gate = sim.hold(packet!(Handshake).from(ada).first(1));

    let ping = sim.ping(ada, bob);
    sim.wait(gate.caught(1)).within(secs(1))?;
    sim.restart(bob);
    // The answer to the first boot's challenge arrives while the second boot waits for its own.
    sim.wait(sent!(Challenge).from(bob)).within(secs(1))?;
    sim.release(gate);

    sim.wait(ping.ok()).within(secs(2))?;
    Ok(())
}

race!(restart_mid_handshake, [], a_handshake_for_an_earlier_boot_spoils_nothing, a_stale_handshake_exposes_a_burnt_challenge,
    "bad-handshake-burns-challenge" => "valid-handshake-accepted");

fn request_outlives_its_boot(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let records = sim.strangers(12);
    sim.command(bob, Command::Learn(records));
    let gate = sim.hold(packet!(FindNodes).from(ada));

    // In each boot Ada opens a session, and then asks something that does not arrive.
    let mut ask = |distance| {
        sim.restart(ada);
        let ping = sim.ping(ada, bob);
        sim.wait(ping.ok()).within(secs(2))?;
        Ok(sim.request(ada, bob, Query::FindNodes(vec![distance])))
    };
    let (_, query) = (ask(256)?, ask(255)?);
    sim.release(gate);

    sim.wait(query.ok()).within(secs(2))?;
    Ok(())
}

race!(request_outlives_its_boot, [], a_reply_to_an_earlier_boot_is_ignored, a_late_request_exposes_reused_ids,
    "request-id-reused" => "reply-matches-request");

#[seedbed::test(seeds = 8)]
fn steady_peers_survive_their_neighbours_restarting(sim: &mut Sim<Larkspur>) -> Outcome {
    let mut sim = Kit::new(sim);
    let swarm = sim.start_many(50, Config::new);
    sim.wait(swarm.each(event!(Event::Bootstrapped))).within(secs(60))?;

    let (steady, restless) = swarm.split_at(40);
    let steady = sim.tags(&steady);
    sim.keep_restarting(&restless, secs(1)..secs(4), secs(30));

    sim.never("a steady peer is evicted", event!(Event::Evicted { peer } if steady.contains(peer)))
        .witnessed_by(event!(Event::RequestStarted { origin: Origin::Liveness, .. }))
        .during(secs(30))
}

/// Its first refresh comes after 15 s at the earliest.
#[seedbed::test(seeds = 10, faults = [])]
fn a_join_that_reached_few_nodes_is_tried_again(sim: &mut Sim<Larkspur>) -> Outcome {
    let mut sim = Kit::new(sim);
    let others = ["hub", "bob", "cal", "dee"]
        .map(|name| sim.start(name, |identity, _| Config::new(identity, Vec::new()).quiet()));
    let bootnodes = others.map(|node| sim.record(node)).to_vec();
    let ada = sim.start("ada", |identity, _| Config::new(identity, bootnodes));
    sim.partition(&[ada], &others[1..]);
    sim.wait(event!(Event::Bootstrapped).on(ada)).within(secs(4))?;

    let own = sim.record(ada).id.tag();
    let rejoin = event!(Event::LookupStarted { target, .. } if *target == own);
    sim.wait(rejoin.on(ada)).within(secs(5))?;
    sim.heal();
    let found = event!(Event::LookupEnded { found, .. } if found.len() == 4);
    sim.wait(found.on(ada)).within(secs(4)).map(drop)
}

/// Ada has enough neighbours to fill a lookup, and none knows Bob, who is closest of all. Only her farthest peer does.
#[seedbed::test(seeds = 10, faults = [])]
fn a_refresh_finds_a_neighbour_that_only_a_far_peer_knows(sim: &mut Sim<Larkspur>) -> Outcome {
    let mut sim = Kit::new(sim);
    let ada = sim.start("ada", Config::new);
    let mut others: [_; 64] = std::array::from_fn(|index| {
        sim.start(&format!("peer{index}"), |identity, _| Config::new(identity, Vec::new()).quiet())
    });
    let own = sim.record(ada).id.tag();
    others.sort_by_key(|&node| sim.record(node).id.tag().distance(own));
    let [bob, .., far] = others;
    sim.wait(event!(Event::Bootstrapped).on(ada)).within(secs(1))?;
    let known = others[1..=16].iter().chain([&far]).map(|&node| sim.record(node)).collect();
    sim.command(ada, Command::Learn(known));

    // Bob becomes known only now, so that no lookup of a random key can come across him.
    let refresh = event!(Event::LookupStarted { target, .. } if *target == own);
    sim.wait(refresh.on(ada)).within(secs(600))?;
    let record = sim.record(bob);
    let bob = record.id.tag();
    sim.command(far, Command::Learn(vec![record]));
    let found = event!(Event::LookupEnded { found, .. } if found.iter().any(|record| record.peer() == bob));
    sim.wait(found.on(ada)).within(secs(10)).map(drop)
}
