//! Ways to strand a request, or to end it with the wrong reply.

use super::{greet, start};
use crate::race;
use larkspur::Larkspur;
use seedbed::discovery::Command;
use seedbed::discovery::kind::{Challenge, Handshake, Nodes, Pong};
use seedbed::prelude::*;

fn challenge_just_before_the_retry(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    greet(&mut sim, ada, bob)?;
    sim.restart(bob);
    let challenge = sim.hold(packet!(Challenge).first(1));
    sim.drop(packet!(Pong).first(1));

    let ping = sim.ping(ada, bob);
    sim.run_for(millis(500) - micros(500))?;
    sim.release(challenge);

    sim.wait(ping.ok()).within(secs(2))?;
    Ok(())
}

race!(challenge_just_before_the_retry, [], a_last_moment_challenge_keeps_the_timer, a_last_moment_challenge_exposes_a_zero_wait,
    "zero-wait-never-ends" => "request-ends-once");

fn part_outlives_the_next_handshake(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    // With Ada's own record, each boot's answer is four parts of at least three records.
    let (before, after) = (sim.strangers(14), sim.strangers(14));
    sim.command(bob, Command::Learn(before));
    greet(&mut sim, ada, bob)?;
    let stale = sim.hold(packet!(Nodes { part: 1, .. }).first(1));

    let query = sim.find_nodes(ada, bob);
    sim.wait(stale.caught(1)).within(secs(1))?;
    sim.restart(bob);
    sim.command(bob, Command::Learn(after));
    sim.wait(sent!(Handshake).from(ada)).within(secs(1))?;
    sim.release(stale);

    sim.wait(query.ok()).within(secs(1))?;
    Ok(())
}

race!(part_outlives_the_next_handshake, [], a_part_from_an_earlier_boot_joins_no_reply, a_late_part_exposes_dating_it_on_arrival,
    "parts-dated-on-arrival" => "reply-whole");

fn partition_follows_a_long_pause(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    sim.drop(packet!(Pong).first(1));

    let ping = sim.ping(ada, bob);
    sim.wait(sent!(Pong)).within(secs(1))?;
    sim.pause(ada);
    sim.run_for(secs(2))?;
    sim.partition(&[ada], &[bob]);
    sim.resume(ada);

    sim.wait(ping.finished()).within(secs(2))?;
    Ok(())
}

race!(partition_follows_a_long_pause, [], a_pause_does_not_prolong_a_request, a_pause_exposes_waiting_for_a_past_deadline,
    "late-timer-waits-again" => "request-ends-once");

fn reply_between_two_waiting_commands(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    greet(&mut sim, ada, bob)?;
    sim.ping(ada, bob);

    // On resuming, Ada starts a request, ends one and starts another, all at one instant.
    sim.pause(ada);
    let first = sim.ping(ada, bob);
    sim.run_for(millis(200))?;
    let second = sim.ping(ada, bob);
    let pongs = sim.hold(packet!(Pong));
    sim.resume(ada);
    sim.wait(pongs.caught(2)).within(secs(1))?;
    sim.release(pongs);

    sim.wait(first.ok().and(second.ok())).within(secs(1))?;
    Ok(())
}

race!(reply_between_two_waiting_commands, [], requests_of_one_instant_keep_their_replies, a_pause_exposes_ids_from_the_clock,
    "request-id-from-clock" => "reply-matches-request");
