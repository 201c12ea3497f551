//! Ways to make a sequence number fall or repeat.

use super::{SYNC, greet, start};
use crate::race;
use larkspur::Larkspur;
use seedbed::discovery::Command;
use seedbed::discovery::kind::Pong;
use seedbed::prelude::*;

fn crash_between_two_syncs(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada]) = start(sim, ["ada"])?;
    sim.command(ada, Command::UpdateRecord(b"durable".into()));
    sim.run_for(SYNC / 2)?;
    sim.command(ada, Command::UpdateRecord(b"lost".into()));

    // The first sync is over, and the second is not.
    sim.run_for(SYNC * 3 / 4)?;
    sim.restart(ada);

    sim.run_for(2 * SYNC)
}

race!(crash_between_two_syncs, [], a_crash_between_two_syncs_forgets_no_number, a_crash_between_two_syncs_exposes_publishing_early,
    "any-sync-publishes" => "record-monotonic");

fn pong_outlives_a_move(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob]) = start(sim, ["ada", "bob"])?;
    greet(&mut sim, ada, bob)?;
    let gate = sim.hold(packet!(Pong).from(bob).first(1));

    let ping = sim.ping(ada, bob);
    sim.wait(gate.caught(1)).within(secs(1))?;
    sim.relocate(bob);
    sim.restart(bob);
    greet(&mut sim, bob, ada)?;
    sim.release(gate);

    sim.wait(ping.ok()).within(secs(1))?;
    Ok(())
}

race!(pong_outlives_a_move, [], a_pong_from_the_old_address_changes_nothing, a_late_pong_exposes_restoring_the_old_address,
    "pong-restores-address" => "record-monotonic");
