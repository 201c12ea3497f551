//! Races with a paused node.

use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;

#[seedbed::test(seeds = 10)]
fn a_pause_in_the_middle_of_a_turn(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(sent!(Answer { part: 1, .. })).within(secs(1))?;
    sim.pause(bob);
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.run_for(millis(30))?;
    sim.resume(bob);
    sim.wait(event!(Got(2))).within(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob pauses
         10ms ada command
         10ms ada -> bob Note #1 sent
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)
         40ms bob resumes
         40ms bob -> ada Answer 2/2 sent
         40ms ada -> bob Note #1 delivered
         40ms bob emits Noted(1)
         50ms bob -> ada Answer 2/2 delivered
         50ms ada emits Got(2)",
    )
}

/// The answer came before the timer fell due, so it cancels the timer although both waited.
#[seedbed::test(seeds = 10)]
fn waiting_inputs_come_oldest_first(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.pause(ada);
    sim.run_for(millis(150))?;
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.resume(ada);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         0ns ada pauses
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 2/2 sent
         150ms ada resumes
         150ms bob -> ada Answer 1/2 delivered
         150ms ada emits Got(1)
         150ms bob -> ada Answer 2/2 delivered
         150ms ada emits Got(2)
         150ms ada emits Answered
         150ms ada publishes waiting = false
         150ms ada command
         150ms ada -> bob Note #1 sent",
    )
}

#[seedbed::test(seeds = 10)]
fn a_restart_loses_what_waited_but_not_what_is_in_flight(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.pause(bob);
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.command(bob, Tell(sim.view().address(ada), 9));
    sim.run_for(millis(15))?;
    sim.command(ada, Tell(sim.view().address(bob), 2));
    sim.restart(bob);
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns bob pauses
         0ns ada command
         0ns ada -> bob Note #1 sent
         15ms ada command
         15ms ada -> bob Note #2 sent
         15ms bob crashes
         15ms ada -> bob Note #1 lost: Down
         16ms bob boots
         25ms ada -> bob Note #2 delivered
         25ms bob emits Noted(2)",
    )
}
