//! A branch keeps a log up to its event, goes on with choices of its own, and replays.

use std::collections::BTreeSet;

use crate::fixture::*;
use crate::replay::chatter;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::Decision;
use seedbed_format::{Branch, Choices, Ending, Schedule, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Dice, Faults, Outcome, Sim};

fn branch(
    strategy: Strategy,
    script: Script,
    schedule: &Schedule,
    after: u64,
    seed: u64,
) -> (Ending, Vec<Entry>) {
    let choices = Choices::Branched(Branch { schedule: schedule.clone(), after, seed });
    play_attempt(&attempt(1, strategy, choices), script)
}

/// The scenario's own choices and crashes, which no strategy makes, amid every fault.
fn meddle(sim: &mut Sim<Puppet>) -> Outcome {
    let (ada, bob) = pair(sim);
    sim.allow(Faults::all());
    for round in 0..20 {
        sim.command_within(bob, Command::Ask(sim.view().address(ada)), secs(0)..secs(1));
        sim.command(ada, Command::Store(round, false));
        if sim.choose("whether it crashes", [false, true]) {
            sim.crash(ada);
            sim.restart(ada);
        }
        sim.run_for(millis(300))?;
    }
    Ok(())
}

#[test]
fn a_branch_keeps_the_log_up_to_its_event_and_replays() {
    let scripts: [Script; 2] = [|sim| chatter(sim, Faults::all()), meddle];
    let mut dice = Dice::new(1, "events to branch from");
    for (strategy, script) in Strategy::ALL.into_iter().flat_map(|it| scripts.map(|script| (it, script))) {
        let (whole, log) = play_attempt(&attempt(1, strategy, Choices::Strategy), script);
        for seed in 0..12 {
            let after = dice.below(whole.events / 2);
            let (ending, own) = branch(strategy, script, whole.schedule.as_ref().unwrap(), after, seed);
            assert!(own[..=after as usize] == log[..=after as usize], "{strategy} after {after}");
            assert_ne!(ending.log_hash, whole.log_hash);
            let recorded = Choices::Recorded(ending.schedule.unwrap());
            assert!(
                play_attempt(&attempt(1, strategy, recorded), script).1 == own,
                "{strategy} after {after}"
            );
        }
    }
}

#[test]
fn each_seed_makes_its_own_choices_even_with_no_fault() {
    let scripts: [Script; 2] = [
        |sim| {
            let (ada, bob) = pair(sim);
            sim.command_within(ada, Command::Ask(sim.view().address(bob)), secs(0)..secs(10));
            sim.run_for(secs(11))
        },
        |sim| {
            pair(sim);
            sim.choose("a number", 0..1000);
            sim.run_for(secs(1))
        },
    ];
    for script in scripts {
        let schedule =
            play_attempt(&attempt(1, Strategy::Plain, Choices::Strategy), script).0.schedule.unwrap();
        let hashes = (0..10).map(|seed| branch(Strategy::Plain, script, &schedule, 0, seed).0.log_hash);
        assert!(BTreeSet::from_iter(hashes).len() > 3);
    }
}

#[test]
fn declared_steps_that_a_schedule_lacks_are_taken_only_after_the_branch() {
    let script: Script = |sim| chatter(sim, Faults::empty());
    let commands = |log: &[Entry]| {
        Vec::from_iter(log.iter().filter(|it| matches!(it.what, What::Command(_))).map(|it| it.time))
    };
    let (whole, log) = play_attempt(&attempt(1, Strategy::Plain, Choices::Strategy), script);
    let (all, mut schedule) = (commands(&log), whole.schedule.unwrap());
    schedule.decisions = vec![schedule.decisions[100].clone()].into();
    let (_, shrunk) = play_attempt(&attempt(1, Strategy::Plain, Choices::Recorded(schedule.clone())), script);
    let after = shrunk.iter().position(|it| matches!(it.what, What::Command(_))).unwrap();
    assert_eq!(commands(&branch(Strategy::Plain, script, &schedule, after as u64, 0).1), all[100..]);
}

#[test]
fn a_branch_of_a_branch_replays_although_it_has_the_same_seed() {
    let script: Script = |sim| chatter(sim, Faults::all());
    for strategy in Strategy::ALL {
        let whole = play_attempt(&attempt(1, strategy, Choices::Strategy), script).0;
        for seed in 0..4 {
            let first = branch(strategy, script, whole.schedule.as_ref().unwrap(), 5, seed).0;
            let (second, log) = branch(strategy, script, &first.schedule.unwrap(), first.events / 2, seed);
            let schedule = second.schedule.unwrap();
            let mut ids = BTreeSet::new();
            for decision in schedule.decisions.stream() {
                if let Decision::Step(step) = decision {
                    assert!(ids.insert(step.id), "{strategy} takes {step:?} twice");
                }
            }
            assert!(play_attempt(&attempt(1, strategy, Choices::Recorded(schedule)), script).1 == log);
        }
    }
}
