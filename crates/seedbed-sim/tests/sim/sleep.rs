//! A plain node whose machine is suspended.

use seedbed_format::log::{Loss, What};
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::event;

use crate::fixture::*;

#[test]
fn its_timers_stand_still_and_what_arrives_is_lost() {
    let script: Script = |sim| {
        let (ada, bob) = pair(sim);
        sim.command(ada, Command::Set(secs(3), vec![true]));
        sim.command(ada, Command::Set(secs(20), vec![true]));
        sim.run_for(secs(1))?;
        sim.suspend(ada);
        ask(sim, bob, ada);
        sim.run_for(secs(10))?;
        sim.resume(ada);
        sim.command(ada, Command::Set(secs(1), vec![true]));
        sim.run_for(secs(30))
    };
    let (_, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    let alarms = log.iter().filter(|entry| entry.what == What::Event("Alarm(true)".into()));
    assert_eq!(Vec::from_iter(alarms.map(|entry| entry.time.elapsed())), [12, 13, 30].map(secs));
    assert!(log.iter().any(|entry| matches!(entry.what, What::Drop(_, Loss::Asleep))));
    assert!(!log.iter().any(|entry| matches!(entry.what, What::Deliver(_))));
}

#[test]
fn a_crash_or_a_kill_ends_its_sleep() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        for stop in [seedbed_sim::Sim::crash, seedbed_sim::Sim::kill] {
            sim.suspend(ada);
            sim.run_for(secs(10))?;
            stop(sim, ada);
            sim.restart(ada);
            ask(sim, bob, ada);
            sim.wait(event!(Event::Got(3))).within(millis(200))?;
        }
        Ok(())
    });
}

#[test]
fn the_machine_of_a_killed_node_sleeps_too() {
    let script: Script = |sim| {
        let (ada, bob) = pair(sim);
        sim.run_for(secs(1))?;
        sim.kill(ada);
        sim.suspend(ada);
        ask(sim, bob, ada);
        sim.run_for(secs(1))?;
        sim.resume(ada);
        sim.restart(ada);
        ask(sim, bob, ada);
        sim.wait(event!(Event::Got(3))).within(millis(200)).map(drop)
    };
    let (ending, log) = play_attempt(&attempt(1, Strategy::Plain, Choices::Strategy), script);
    assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
    assert!(log.iter().any(|entry| matches!(entry.what, What::Drop(_, Loss::Asleep))));
}
