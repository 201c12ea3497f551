//! What NATs, routers and lossy links do to connections.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{LinkQuality, tcp};

use super::puppet::Order::*;
use super::puppet::*;

/// A node outside, a member of a home, and that member's public address.
fn across_a_nat(sim: &mut Stage) -> (NodeId, NodeId, SocketAddr) {
    let (outsider, ..) = start(sim);
    sim.set_place(Place::Home(0));
    (outsider, sim.start("member", ()), ([38, 141, 223, 251], 9000).into())
}

#[seedbed::test(seeds = 20)]
fn only_an_established_connection_keeps_a_home_open(sim: &mut Stage) -> Outcome {
    let (outsider, member, public) = across_a_nat(sim);
    let fate = sim.choose_from("fate", ["unanswered", "refused", "closed", "reset"]).unwrap();
    match fate {
        "unanswered" => _ = sim.drop(packet!(tcp::Syn).from(member)),
        "refused" => {}
        _ => sim.command(outsider, Listen),
    }
    sim.command(member, DialFromOwnPort(sim.view().address(outsider)));
    sim.run_for(secs(1))?;
    match fate {
        "reset" => sim.reset_connections(outsider, member),
        _ => sim.kill(member),
    }
    sim.run_for(secs(125))?;
    sim.restart(outsider);
    ask(sim, outsider, DialFromOwnPort(public), "TimedOut", secs(131))
}

#[seedbed::test(seeds = 1)]
fn a_low_time_to_live_opens_a_nat_and_reaches_nobody(sim: &mut Stage) -> Outcome {
    let (outsider, member, public) = across_a_nat(sim);
    let outside = sim.view().address(outsider);
    for (hops, expected) in [(1, [false, false]), (8, [false, true]), (9, [true, true])] {
        sim.command(member, LimitHops(hops));
        for ((from, to), expected) in [(member, outside), (outsider, public)].into_iter().zip(expected) {
            sim.command(if from == member { outsider } else { member }, ReceiveDatagram);
            sim.command(from, SendDatagram(to));
            match expected {
                true => sim.wait(Packets::any().from(from).delivered()).within(secs(1)).map(drop)?,
                false => sim.never("it arrives", Packets::any().from(from).delivered()).during(secs(1))?,
            }
            [outsider, member].into_iter().for_each(|node| sim.restart(node));
        }
    }
    sim.run_for(secs(1))?;
    ask(sim, member, LimitHops(8), "0", AT_ONCE)?;
    ask(sim, member, Dial(outside), "TimedOut", secs(131))?;
    ask(sim, outsider, LimitHops(1), "0", AT_ONCE)?;
    ask(sim, outsider, Dial(sim.view().address(NodeId(1))), "ConnectionRefused", millis(20))
}

/// Makes all that `from` sends to `to` get lost, in one of these ways.
fn mute(sim: &mut Stage, from: NodeId, to: NodeId, ways: &[&str]) {
    match *sim.choose_from("way", ways).unwrap() {
        "link" => sim.set_link_one_way(&[from], &[to], LinkQuality { loss: 1.0, ..LinkQuality::default() }),
        "gate" => _ = sim.drop(Packets::any().from(from)),
        _ => sim.partition_one_way(&[from], &[to]),
    }
}

#[seedbed::test(seeds = 20)]
fn keepalives_find_a_mute_peer(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    mute(sim, ada, bob, &["link", "gate", "partition"]);
    ask(sim, bob, KeepAlive, "0", AT_ONCE)?;
    ask(sim, bob, Receive, "TimedOut", secs(3))
}

#[seedbed::test(seeds = 20)]
fn a_reset_reaches_both_ends_whatever_is_lost(sim: &mut Stage) -> Outcome {
    let (ada, bob) = connected(sim)?;
    mute(sim, ada, bob, &["link", "partition"]);
    ask(sim, ada, Send(vec![1]), "1", AT_ONCE)?;
    sim.command(bob, Receive);
    sim.reset_connections(ada, bob);
    sim.wait(event!(Done(said) if said == "ConnectionReset").on(bob)).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 8)]
fn a_lost_reset_finds_the_member_of_a_home_whose_mapping_has_gone(sim: &mut Stage) -> Outcome {
    let (outsider, member, _) = across_a_nat(sim);
    let members = [member, sim.start("other", ())];
    let member = sim.choose_from("member", members).unwrap();
    connect(sim, member, outsider)?;
    sim.rebind(member);
    sim.impair(outsider, seedbed::Impairment::FailedSends(seedbed::SendError::NoBuffers));
    sim.reset_connections(outsider, member);
    ask(sim, member, Receive, "ConnectionReset", AT_ONCE)
}
