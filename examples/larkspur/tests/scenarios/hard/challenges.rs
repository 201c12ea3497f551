//! Ways to lose a challenge while its answer is on the way, or to answer one badly.

use super::start;
use crate::race;
use larkspur::Larkspur;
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
