//! Races between tokio nodes.

use seedbed::Tokio;
use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;
use crate::tokio_peer::TokioPeer;

#[seedbed::test(seeds = 10)]
fn a_tokio_node_restarts_between_two_parts(sim: &mut Sim<Tokio<TokioPeer>>) -> Outcome {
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

/// The runtime wakes once before the deadline, and finds nothing due.
#[seedbed::test(seeds = 10)]
fn a_tokio_node_crashes_between_two_sends(sim: &mut Sim<Tokio<TokioPeer>>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(sent!(Answer { part: 1, .. })).within(secs(1))?;
    sim.crash(bob);
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob crashes
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)
         * ada timer
         * ada timer
         * ada emits TimedOut",
    )
}

/// Both parts are in the socket when the runtime next runs, and it reads them before it looks at its overdue timeout.
#[seedbed::test(seeds = 10)]
fn a_tokio_node_is_paused_past_its_deadline(sim: &mut Sim<Tokio<TokioPeer>>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.pause(ada);
    sim.run_for(millis(150))?;
    sim.resume(ada);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada pauses
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 2/2 sent
         150ms ada resumes
         150ms bob -> ada Answer 1/2 delivered
         150ms bob -> ada Answer 2/2 delivered
         150ms ada emits Got(1)
         150ms ada emits Got(2)
         150ms ada emits Answered
         150ms ada timer",
    )
}

/// The node's only task is waiting for its disk, so the question stays in its socket.
#[seedbed::test(seeds = 10)]
fn a_tokio_node_is_asked_while_it_syncs(sim: &mut Sim<Tokio<TokioPeer>>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.run_for(millis(8))?;
    sim.command(bob, Store(1));
    sim.wait(sent!(Answer)).within(secs(1))?;
    sim.restart(bob);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         8ms bob command
         10ms ada -> bob Question #1 delivered
         13ms bob synced
         13ms bob emits Stored
         13ms bob -> ada Answer 1/2 sent
         13ms bob crashes
         14ms bob boots
         14ms bob emits Recovered(1)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_copied_part_reaches_a_tokio_node_before_the_other_part(sim: &mut Sim<Peer>) -> Outcome {
    let (_, bob, log) = start_pair(sim);
    let cy = sim.start_as::<Tokio<TokioPeer>>("cy", ());
    sim.duplicate(packet!(Answer).first(1));
    sim.command(cy, Ask(sim.view().address(bob)));
    sim.wait(event!(Ignored(_))).within(secs(1))?;
    log.expect(
        sim,
        "0ns cy boots
         0ns cy command
         0ns cy -> bob Question #1 sent
         10ms cy -> bob Question #1 delivered
         10ms bob -> cy Answer 1/2 sent
         10ms bob -> cy Answer 1/2 copied
         10ms bob -> cy Answer 2/2 sent
         20ms bob -> cy Answer 1/2 delivered
         20ms cy emits Got(1)
         20.000001ms bob -> cy Answer 1/2 delivered
         20.000001ms cy emits Got(1)
         20.000001ms cy emits Answered
         20.000002ms bob -> cy Answer 2/2 delivered
         20.000002ms cy emits Ignored(2)",
    )
}
