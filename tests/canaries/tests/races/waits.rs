//! Races that are timed by `lasting` rules, watches and windows.

use std::time::Duration;

use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;

#[seedbed::test(seeds = 10)]
fn a_lasting_rule_holds_before_the_arrival_of_its_instant(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(published("waiting", |waiting: &bool| *waiting).on(ada).lasting(millis(20))).within(secs(1))?;
    sim.partition(&[ada], &[bob]);
    sim.run_for(millis(50))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 2/2 sent
         20ms partition
         20ms bob -> ada Answer 1/2 lost: Partitioned
         20.000001ms bob -> ada Answer 2/2 lost: Partitioned",
    )
}

#[seedbed::test(seeds = 10)]
fn a_watch_that_has_held_leaves_the_turn_unfinished(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    let first_part = sim.watch(event!(Got(1)));
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(event!(Answered)).within(secs(1))?;
    sim.wait(first_part).within(secs(0))?;
    sim.check_eq("ada has yet to publish", sim.view().published(ada, "waiting"), Some(true))?;
    sim.crash(ada);
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 2/2 sent
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)
         20.000001ms bob -> ada Answer 2/2 delivered
         20.000001ms ada emits Got(2)
         20.000001ms ada emits Answered
         20.000001ms ada crashes",
    )
}

/// Delivers a second note at `time`. The first opens a window from 10 to 40 ms that forbids notes.
fn deliver_a_second_note_at(sim: &mut Sim<Peer>, time: Duration) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.never("a second note", event!(Noted(_))).after(event!(Noted(1)), millis(30));
    let second = sim.hold(packet!(Note { request: 2, .. }));
    for number in [1, 2] {
        sim.command(ada, Tell(sim.view().address(bob), number));
    }
    sim.run_for(time)?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #1 sent
         0ns ada command
         0ns ada -> bob Note #2 sent
         0ns ada -> bob Note #2 held
         10ms ada -> bob Note #1 delivered
         10ms bob emits Noted(1)",
    )?;
    sim.release(second);
    log.expect(sim, &format!("{time:?} ada -> bob Note #2 delivered\n{time:?} bob emits Noted(2)"))
}

#[seedbed::test(seeds = 10)]
fn a_window_excludes_its_opener_and_its_end(sim: &mut Sim<Peer>) -> Outcome {
    deliver_a_second_note_at(sim, millis(40))
}

#[seedbed::test(seeds = 1, fails = "a second note")]
fn a_window_includes_its_last_nanosecond(sim: &mut Sim<Peer>) -> Outcome {
    deliver_a_second_note_at(sim, millis(40) - Duration::from_nanos(1))
}
