//! Ways to make a sequence number fall or repeat.

use super::{SYNC, greet, start};
use crate::race;
use larkspur::Larkspur;
use seedbed::discovery::kind::{Nodes, Pong};
use seedbed::discovery::{Command, Event, Reply};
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

fn hearsay_overtakes_a_fetch(sim: &mut Sim<Larkspur>) -> Outcome {
    let (mut sim, [ada, bob, cal]) = start(sim, ["ada", "bob", "cal"])?;
    for (node, peer) in [(ada, bob), (ada, cal), (cal, bob)] {
        greet(&mut sim, node, peer)?;
    }
    let fetch = sim.hold(packet!(Nodes).from(bob).to(ada));

    sim.command(bob, Command::UpdateRecord(b"older".into()));
    sim.ping(ada, bob);
    sim.wait(fetch.caught(1)).within(secs(1))?;

    // Bob's next record reaches Ada through Cal.
    sim.command(bob, Command::UpdateRecord(b"newer".into()));
    sim.ping(cal, bob);
    sim.wait(event!(Event::Stored { seq: 3, .. }).on(cal)).within(secs(1))?;
    sim.find_nodes(ada, cal);
    sim.wait(event!(Event::Stored { seq: 3, .. }).on(ada)).within(secs(1))?;
    sim.release(fetch);

    sim.wait(event!(Event::RequestEnded { reply: Reply::Complete(_), .. }).on(ada)).within(secs(1))?;
    sim.run_for(millis(1))
}

race!(hearsay_overtakes_a_fetch, [], a_slow_fetch_does_not_undo_newer_hearsay, a_slow_fetch_exposes_trusting_the_owner,
    "fetched-record-overwrites" => "record-monotonic");
