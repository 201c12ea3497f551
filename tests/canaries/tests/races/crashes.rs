//! Races with a crash in them.

use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;

#[seedbed::test(seeds = 10)]
fn a_restart_between_two_parts(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    let answer = sim.hold(packet!(Answer));
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(answer.caught(2)).within(secs(1))?;
    sim.release_only(answer, packet!(Answer { part: 1, .. }));
    sim.restart(ada);
    sim.release(answer);
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 1/2 held
         10ms bob -> ada Answer 2/2 sent
         10ms bob -> ada Answer 2/2 held
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)
         20ms ada crashes
         21ms ada boots
         21ms bob -> ada Answer 2/2 delivered
         21ms ada emits Ignored(2)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_crash_in_the_middle_of_a_turn(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(sent!(Answer { part: 1, .. })).within(secs(1))?;
    sim.crash(bob);
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob crashes
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)
         100ms ada timer
         100ms ada emits TimedOut
         100ms ada publishes waiting = false",
    )
}

#[seedbed::test(seeds = 20)]
fn a_crash_just_before_a_sync_finishes(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, _, log) = start_pair(sim);
    sim.command(ada, Store(1));
    sim.wait(event!(Stored)).within(secs(1))?;
    sim.command(ada, Store(2));
    sim.run_for(millis(5))?;
    sim.restart(ada);
    let found = sim.wait(event!(Recovered(1 | 2))).within(secs(0))?.event;
    sim.sometimes("the write is lost", found == Recovered(1));
    sim.sometimes("the write is kept", found == Recovered(2));
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        &format!(
            "0ns ada command
             5ms ada synced
             5ms ada emits Stored
             5ms ada command
             10ms ada crashes
             11ms ada boots
             11ms ada emits {found:?}"
        ),
    )
}
