//! Races that gates force.

use std::time::Duration;

use seedbed::prelude::*;

use crate::peer::Command::*;
use crate::peer::Event::*;
use crate::peer::*;
use crate::start_pair;

#[seedbed::test(seeds = 10)]
fn crossed_handshakes(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    let hellos = sim.hold(packet!(Hello));
    let welcomes = sim.hold(packet!(Welcome));
    sim.command(ada, Greet(sim.view().address(bob)));
    sim.command(bob, Greet(sim.view().address(ada)));
    sim.wait(hellos.holds_from([ada, bob])).within(secs(1))?;
    sim.release(hellos);
    sim.release_only(welcomes, packet!(Welcome).from(ada));
    sim.release(welcomes);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Hello #1 sent
         0ns ada -> bob Hello #1 held
         0ns bob command
         0ns bob -> ada Hello #1 sent
         0ns bob -> ada Hello #1 held
         10ms ada -> bob Hello #1 delivered
         10ms bob emits Crossed
         10ms bob -> ada Welcome #1 sent
         10ms bob -> ada Welcome #1 held
         10ms bob -> ada Hello #1 delivered
         10ms ada emits Crossed
         10ms ada -> bob Welcome #1 sent
         10ms ada -> bob Welcome #1 held
         20ms ada -> bob Welcome #1 delivered
         20ms bob emits Connected
         20ms bob -> ada Welcome #1 delivered
         20ms ada emits Connected",
    )
}

#[seedbed::test(seeds = 10)]
fn a_copy_is_held_for_the_next_boot(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.duplicate(packet!(Note));
    let notes = sim.hold(packet!(Note));
    sim.command(ada, Tell(sim.view().address(bob), 1));
    sim.release_only(notes, packet!(Note).first(1));
    sim.restart(bob);
    sim.release(notes);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #1 sent
         0ns ada -> bob Note #1 held
         0ns ada -> bob Note #1 copied
         0ns ada -> bob Note #1 held
         10ms ada -> bob Note #1 delivered
         10ms bob emits Noted(1)
         10ms bob crashes
         11ms bob boots
         11ms ada -> bob Note #1 delivered
         11ms bob emits Noted(1)",
    )
}

#[seedbed::test(seeds = 10)]
fn gates_compose(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.delay(packet!(Note { request: 2, .. }), millis(50));
    sim.delay(packet!(Note { request: ..=3, .. }), millis(30));
    sim.duplicate(packet!(Note { request: 1 | 3, .. }));
    sim.drop(packet!(Note { request: 3, .. }));
    for number in 1..=4 {
        sim.command(ada, Tell(sim.view().address(bob), number));
    }
    sim.run_for(secs(1))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #1 sent
         0ns ada -> bob Note #1 takes 30ms
         0ns ada -> bob Note #1 copied
         0ns ada -> bob Note #1 takes 30ms
         0ns ada command
         0ns ada -> bob Note #2 sent
         0ns ada -> bob Note #2 takes 50ms
         0ns ada command
         0ns ada -> bob Note #3 sent
         0ns ada -> bob Note #3 lost: Dropped
         0ns ada command
         0ns ada -> bob Note #4 sent
         10ms ada -> bob Note #4 delivered
         10ms bob emits Noted(4)
         30ms ada -> bob Note #1 delivered
         30ms bob emits Noted(1)
         30.000001ms ada -> bob Note #1 delivered
         30.000001ms bob emits Noted(1)
         50ms ada -> bob Note #2 delivered
         50ms bob emits Noted(2)",
    )
}

#[seedbed::test(seeds = 10)]
fn a_pattern_takes_a_value_found_at_run_time(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    let notes = sim.hold(packet!(Note));
    for number in [7, 8] {
        sim.command(ada, Tell(sim.view().address(bob), number));
    }
    let newest = sim.held(notes).last().unwrap().label.request;
    sim.release_only(notes, packet!(Note { request, .. } if *request == newest));
    sim.discard(notes);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Note #7 sent
         0ns ada -> bob Note #7 held
         0ns ada command
         0ns ada -> bob Note #8 sent
         0ns ada -> bob Note #8 held
         10ms ada -> bob Note #8 delivered
         10ms bob emits Noted(8)
         10ms ada -> bob Note #7 lost: Dropped",
    )
}

#[seedbed::test(seeds = 10)]
fn a_gate_added_in_a_turn_catches_the_rest_of_it(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(sent!(Answer)).within(secs(1))?;
    sim.drop(packet!(Answer));
    sim.run_for(millis(50))?;
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 2/2 sent
         10ms bob -> ada Answer 2/2 lost: Dropped
         20ms bob -> ada Answer 1/2 delivered
         20ms ada emits Got(1)",
    )
}

#[seedbed::test(seeds = 10)]
fn an_answer_released_at_the_deadline_beats_the_timer(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    let answer = sim.hold(packet!(Answer));
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.run_for(TIMEOUT)?;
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
         100ms bob -> ada Answer 1/2 delivered
         100ms ada emits Got(1)
         100ms bob -> ada Answer 2/2 delivered
         100ms ada emits Got(2)
         100ms ada emits Answered
         100ms ada publishes waiting = false",
    )
}

#[seedbed::test(seeds = 10)]
fn the_timer_falls_between_two_parts(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob, log) = start_pair(sim);
    sim.delay(packet!(Answer { part: 1, .. }), millis(90) - Duration::from_nanos(1));
    let second = sim.hold(packet!(Answer { part: 2, .. }));
    sim.command(ada, Ask(sim.view().address(bob)));
    sim.wait(event!(TimedOut)).within(TIMEOUT)?;
    sim.release(second);
    log.expect(
        sim,
        "0ns ada command
         0ns ada -> bob Question #1 sent
         0ns ada publishes waiting = true
         10ms ada -> bob Question #1 delivered
         10ms bob -> ada Answer 1/2 sent
         10ms bob -> ada Answer 1/2 takes 89.999999ms
         10ms bob -> ada Answer 2/2 sent
         10ms bob -> ada Answer 2/2 held
         99.999999ms bob -> ada Answer 1/2 delivered
         99.999999ms ada emits Got(1)
         100ms ada timer
         100ms ada emits TimedOut
         100ms ada publishes waiting = false
         100ms bob -> ada Answer 2/2 delivered
         100ms ada emits Ignored(2)",
    )
}
