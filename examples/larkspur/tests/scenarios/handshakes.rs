//! Races between handshakes, forced on every seed.

use crate::{quiet, race};
use larkspur::Larkspur;
use seedbed::discovery::kind::{Challenge, Handshake, Opener, Pong};
use seedbed::discovery::{Event, Kit};
use seedbed::prelude::*;

fn crossed_handshakes(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let gate = sim.hold(packet!(Handshake).between(ada, bob));

    let ada_ping = sim.ping(ada, bob);
    let bob_ping = sim.ping(bob, ada);

    // Each side has answered a challenge and not yet seen the other's answer.
    sim.wait(gate.holds_from([ada, bob])).within(secs(1))?;
    sim.release_in_any_order(gate);

    let renegotiation = sim.watch(sent!(Challenge));
    sim.never("the session is renegotiated", renegotiation).over(secs(0)..secs(5));
    sim.wait(ada_ping.ok().and(bob_ping.ok())).within(secs(2))?;
    Ok(())
}

race!(crossed_handshakes, [], crossed_handshakes_answer_both_pings, crossed_handshakes_expose_forgotten_keys,
    "crossed-handshake-keys" => "the session is renegotiated");

fn retry_overtakes_handshake(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let gate = sim.hold(packet!(Handshake).from(ada).first(1));

    let ping = sim.ping(ada, bob);
    sim.wait(gate.caught(1)).within(secs(1))?;
    // Bob cannot read Ada's retry, and challenges her again while her first answer is still good.
    sim.wait(sent!(Challenge).from(bob)).within(secs(1))?;
    sim.release(gate);

    sim.wait(ping.ok()).within(secs(2))?;
    Ok(())
}

race!(retry_overtakes_handshake, [], a_slow_handshake_is_still_accepted, a_slow_handshake_exposes_an_overwritten_challenge,
    "challenge-overwritten" => "valid-handshake-accepted");

/// Fresh answers to copies of two challenges once fed each other, and buried a pair of nodes in datagrams.
#[seedbed::test(seeds = 20, faults = [], params(defect = "none"))]
fn a_challenge_that_returns_after_another_gets_its_first_answer(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let [first, repeat, other] = [(); 3].map(|()| sim.hold(packet!(Challenge).from(bob).first(1)));
    sim.drop(packet!(Handshake));

    sim.ping(ada, bob);
    sim.wait(repeat.caught(1)).within(secs(1))?;
    sim.restart(bob);
    sim.wait(other.caught(1)).within(secs(1))?;
    sim.release(first);
    sim.release(other);
    sim.run_for(millis(1))?;

    sim.release(repeat);
    sim.never("a third answer is made", event!(Event::Encrypted { .. }).on(ada))
        .witnessed_by(sent!(Handshake))
        .during(millis(10))
}

/// Bob repeats a challenge that echoes a request which has ended, and Ada's next request once ignored it for 2 s.
#[seedbed::test(seeds = 20, faults = [], params(defect = "none"))]
fn a_request_takes_on_the_challenge_that_an_ended_one_drew(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    sim.drop(packet!(Opener).first(2));
    sim.drop(packet!(Challenge).first(1));

    let first = sim.ping(ada, bob);
    sim.wait(first.finished()).within(secs(2))?;
    let second = sim.ping(ada, bob);

    sim.wait(second.ok()).within(secs(1))?;
    Ok(())
}

/// Packets under forgotten keys once drew handshakes that pushed out further keys, until a request had no attempt left.
#[seedbed::test(seeds = 20, faults = [], params(defect = "none"))]
fn an_answer_that_two_handshakes_overtake_is_still_read(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    let slow = sim.hold(packet!(Pong).from(bob).first(1));
    sim.drop(packet!(Pong));

    let ping = sim.ping(ada, bob);
    sim.wait(slow.caught(1)).within(secs(1))?;
    for _ in 0..2 {
        sim.restart(bob);
        sim.ping(ada, bob);
        sim.wait(event!(Event::HandshakeAccepted { .. }).on(bob)).within(millis(400))?;
    }
    sim.release(slow);
    sim.wait(ping.ok()).within(millis(100))?;
    Ok(())
}
