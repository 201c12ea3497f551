//! An input that no node gets, and a trigger that only an old event answers, are never a pass.

use crate::fixture::*;
use seedbed_format::{Signal, VirtualTime};
use seedbed_node::{millis, secs};
use seedbed_sim::{Condition, NodeId, Outcome, Sim, event};

fn background(sim: &mut Sim<Puppet>, start: VirtualTime) -> NodeId {
    pair(sim);
    sim.background("cy", || (), start).unwrap()
}

#[test]
fn an_input_for_a_node_that_has_yet_to_boot_fails_the_run() {
    fn script<const WAY: u8>(sim: &mut Sim<Puppet>) -> Outcome {
        let cy = background(sim, VirtualTime::ZERO + millis(if WAY == 2 { 0 } else { 10 }));
        if WAY == 2 {
            sim.crash(cy);
            sim.pause(cy);
        } else if WAY == 3 {
            sim.pause(cy);
            sim.run_for(millis(20))?;
        }
        if WAY == 1 {
            sim.signal(cy, Signal::Terminate)
        } else {
            sim.command(cy, Command::Panic)
        }
        sim.run_for(secs(1))
    }
    for script in [script::<0> as Script, script::<1>, script::<2>, script::<3>] {
        assert_eq!(fails(script).check, "checks-complete");
    }
}

#[test]
fn a_command_in_a_span_waits_for_a_boot_only_if_one_will_come() {
    fn script<const START: u64>(sim: &mut Sim<Puppet>) -> Outcome {
        let cy = background(sim, VirtualTime(START));
        sim.command_within(cy, Command::Panic, millis(1)..millis(2));
        Ok(())
    }
    assert_eq!(fails(script::<1_000_000_000>).check, "no-panic");
    assert_eq!(fails(script::<{ VirtualTime::NEVER.0 }>).check, "checks-complete");
}

#[test]
fn a_watch_is_refused_as_a_response_however_it_is_joined() {
    fn script<const WAY: u8>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, _) = pair(sim);
        let (watch, added) = (sim.watch(event!(Event::Synced)), event!(Event::Added { .. }));
        match WAY {
            0 => sim.after_each("synced", added, move |_| watch.clone()).within(secs(1)),
            1 => sim
                .after_each("synced", added, move |_| event!(Event::TimedOut).or(watch.clone()))
                .within(secs(1)),
            _ => sim.after_each("synced", added, move |_| lowered().and(watch.clone())).within(secs(1)),
        }
        for syncs in [true, false] {
            sim.command(ada, Command::Add([1, 2]));
            sim.command(ada, Command::Store(1, syncs));
            sim.run_for(secs(2))?;
        }
        Ok(())
    }
    for script in [script::<0> as Script, script::<1>, script::<2>] {
        let failure = fails(script);
        assert_eq!((&*failure.check, &*failure.cause), ("checks-complete", "a watch was a response"));
    }
}
