//! Ways to lose a challenge while its answer is on the way, or to answer one badly.

use super::start;
use crate::race;
use larkspur::Larkspur;
use seedbed::discovery::Event;
use seedbed::discovery::kind::{Challenge, Handshake};
use seedbed::prelude::*;

fn two_openers_wait_out_a_pause(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob, cal]) = start(sim, ["ada", "bob", "cal"])?;
    sim.pause(bob);

    let (ada_ping, cal_ping) = (sim.ping(ada, bob), sim.ping(cal, bob));
    sim.run_for(millis(100))?;
    sim.resume(bob);

    sim.wait(ada_ping.ok().and(cal_ping.ok())).within(secs(1))?;
    Ok(())
}

race!(two_openers_wait_out_a_pause, [], two_challenges_of_one_instant_both_stand, a_pause_exposes_challenges_filed_by_time,
    "challenge-keyed-by-time" => "valid-handshake-accepted");

fn handshake_outlives_a_move(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    let gate = sim.hold(packet!(Handshake).first(1));

    sim.ping(ada, bob);
    sim.wait(gate.caught(1)).within(secs(1))?;
    sim.relocate(ada);
    sim.restart(ada);
    let ping = sim.ping(ada, bob);
    sim.wait(sent!(Challenge)).within(secs(1))?;
    sim.release(gate);

    sim.wait(ping.ok()).within(secs(1))?;
    Ok(())
}

race!(handshake_outlives_a_move, [], a_challenge_to_each_address_stands, a_move_exposes_challenges_filed_by_id,
    "challenge-keyed-by-id" => "valid-handshake-accepted");

fn middle_challenge_expires(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob, cal, dee]) = start(sim, ["ada", "bob", "cal", "dee"])?;
    let [oldest, middle, newest] = [bob, cal, dee].map(|peer| sim.hold(packet!(Handshake).from(peer)));
    for (peer, gate) in [(bob, oldest), (cal, middle), (dee, newest)] {
        sim.ping(peer, ada);
        sim.wait(gate.caught(1)).within(secs(1))?;
        sim.run_for(millis(400))?;
    }

    sim.release(oldest);
    // Cal's challenge is now over 2 s old, and Dee's is not.
    sim.run_for(millis(1300))?;
    sim.release(newest);

    let dee = sim.record(dee).id.tag();
    sim.wait(event!(Event::HandshakeAccepted { peer } if *peer == dee)).within(secs(1))?;
    Ok(())
}

race!(middle_challenge_expires, [], a_challenge_outlasts_an_older_ones_expiry, three_challenges_expose_their_lost_order,
    "challenge-order-lost" => "valid-handshake-accepted");

fn first_challenge_returns_after_a_second(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    sim.drop(packet!(Handshake).first(2));
    sim.ping(ada, bob);
    sim.wait(sent!(Handshake)).within(secs(1))?;

    // Ada's retry uses a nonce of her first keys, and provokes the first challenge again.
    let repeat = sim.hold(packet!(Challenge).first(1));
    sim.wait(repeat.caught(1)).within(secs(1))?;
    sim.restart(bob);
    sim.wait(sent!(Handshake)).within(secs(1))?;
    sim.release(repeat);
    sim.wait(sent!(Handshake)).within(secs(1))?;

    let ping = sim.ping(ada, bob);
    sim.wait(ping.finished()).within(secs(2))?;
    Ok(())
}

race!(first_challenge_returns_after_a_second, [], a_returning_challenge_reuses_no_nonce, a_returning_challenge_exposes_rewound_keys,
    "earlier-answer-rewinds-nonce" => "nonce-unique");
