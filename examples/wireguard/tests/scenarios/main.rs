//! Two WireGuard devices that start a handshake with each other at once. The package's README explains these tests.

mod device;

use device::{Command, Config, Device, Event, Initiation};
use seedbed::prelude::*;

/// Starts two devices that know each other.
fn pair(sim: &mut Sim<Device>) -> [NodeId; 2] {
    [("ada", 0, 1), ("bob", 1, 0)].map(|(name, me, peer)| {
        sim.start(name, Config { me, peers: vec![(peer, ([10, 0, peer, 1], 9000).into())] })
    })
}

/// Has each device send the other a packet with this id.
fn exchange(sim: &mut Sim<Device>, [ada, bob]: [NodeId; 2], id: u32) {
    sim.command(ada, Command::Send { peer: 1, id });
    sim.command(bob, Command::Send { peer: 0, id });
}

fn both_received([ada, bob]: [NodeId; 2], id: u32) -> impl Condition<Event> {
    let received = |node| event!(Event::Received { id: got, .. } if *got == id).on(node);
    received(ada).and(received(bob))
}

#[seedbed::test(seeds = 10)]
fn crossed_initiations(sim: &mut Sim<Device>) -> Outcome {
    let nodes = pair(sim);
    let initiations = sim.hold(packet!(Initiation));
    exchange(sim, nodes, 1);
    sim.wait(initiations.holds_from(nodes)).within(secs(1))?;
    sim.release_in_any_order(initiations);
    sim.wait(both_received(nodes, 1)).within(secs(1)).map(drop)
}

/// Checks that the tunnel works again. A device whose peer has lost the session notices after 15 s of silence.
fn recovers(sim: &mut Sim<Device>, nodes: [NodeId; 2]) -> Outcome {
    sim.calm();
    for id in 2..25 {
        exchange(sim, nodes, id);
        sim.run_for(secs(1))?;
    }
    exchange(sim, nodes, 100);
    sim.wait(both_received(nodes, 100)).within(secs(1)).map(drop)
}

#[seedbed::test(exhaustive, faults = [restart])]
fn every_timing(sim: &mut Sim<Device>) -> Outcome {
    let nodes = pair(sim);
    sim.set_longest_fault(millis(1));
    sim.search_within(|sim| {
        exchange(sim, nodes, 1);
        sim.run_for(millis(240))
    })?;
    recovers(sim, nodes)
}

// This tries every order of a handshake. It is off for its length, so run it after a change to the example or the
// search. The gain was not measured, and no journal entry has it.
#[seedbed::test(exhaustive)]
#[ignore = "takes two core-minutes"]
fn every_order(sim: &mut Sim<Device>) -> Outcome {
    let nodes = pair(sim);
    // Only the choices below are searched, so the part in which timing is searched is empty.
    sim.search_within(|_| ());
    let gate = sim.hold(Packets::any());
    exchange(sim, nodes, 1);
    let restart_at = sim.choose("the step of the restart", [None].into_iter().chain((0..6).map(Some)));
    for step in 0..6 {
        if restart_at == Some(step) {
            let node = sim.choose("the node to restart", nodes);
            sim.restart(node);
        }
        sim.release_any(gate);
    }
    sim.release(gate);
    recovers(sim, nodes)
}
