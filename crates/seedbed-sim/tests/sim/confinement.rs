//! A replay stays inside its scenario, even when the scenario is not the one that made the schedule.

use crate::fixture::*;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{Attempt, Choices, Ending, EventId, Schedule, Strategy, VirtualTime};
use seedbed_node::{millis, secs};
use seedbed_sim::{Action, Faults, Links, NodeId, Outcome, Prompt, Prompter, Sim, View};
use std::time::Duration;

const ADA: NodeId = NodeId(0);

struct Shows;

impl Prompter<Puppet> for Shows {
    fn command(&self, _: &Prompt, _: View<'_>) -> Option<Command> {
        Some(Command::Show(Vec::new()))
    }

    fn invent(&self, _: NodeId, _: Option<NodeId>, _: u64, _: View<'_>) -> Option<Vec<u8>> {
        None
    }
}

fn restart(downtime: Duration) -> Action {
    Action::Restart { node: ADA, downtime: Some(downtime), wiped: false, moved: false }
}

fn prompt() -> Action {
    Action::Prompt(Prompt { node: ADA, peer: None, request: Vec::new() })
}

fn one_step(second: u64, action: Action) -> Schedule {
    let step = Step { id: EventId(1), when: Trigger::At(VirtualTime::ZERO + secs(second)), action };
    Schedule { decisions: vec![Decision::Step(step)].into(), ..Schedule::default() }
}

fn replay(schedule: Schedule, script: Script) -> (Ending, Vec<Entry>) {
    play_attempt(&attempt(1, Strategy::Plain, Choices::Recorded(schedule)), script)
}

/// The whole seconds at which a decision took effect.
fn decided(log: &[Entry]) -> Vec<u64> {
    log.iter().filter(|entry| entry.decided).map(|entry| entry.time.elapsed().as_secs()).collect()
}

/// Allows every fault in its third and fourth seconds only.
fn rough_in_the_middle(sim: &mut Sim<Puppet>) -> Outcome {
    pair(sim);
    sim.prompter(Shows);
    sim.run_for(secs(2))?;
    sim.allow(Faults::all());
    sim.run_for(secs(2))?;
    sim.calm();
    sim.run_for(secs(20))?;
    sim.check("the end", true)
}

#[test]
fn a_step_is_taken_only_while_its_kind_is_allowed() {
    let partition =
        Action::Partition { from: vec![ADA], to: vec![NodeId(1)], one_way: false, duration: secs(1) };
    for action in [restart(millis(1)), prompt(), Action::Pause { node: ADA, duration: secs(1) }, partition] {
        for (second, taken, unmatched) in [(1, vec![], 1), (3, vec![3], 0), (5, vec![], 1)] {
            let (ending, log) = replay(one_step(second, action.clone()), rough_in_the_middle);
            assert_eq!((decided(&log), ending.unmatched), (taken, unmatched), "{action:?} at {second} s");
        }
    }
}

#[test]
fn a_fault_that_is_too_long_is_cut_short_and_does_not_count_as_replayed() {
    let with_a_stated_limit: Script = |sim| {
        sim.set_longest_fault(secs(2));
        rough_in_the_middle(sim)
    };
    for script in [with_a_stated_limit, rough_in_the_middle] {
        let (ending, log) = replay(one_step(3, restart(secs(10))), script);
        let back = log.iter().rfind(|entry| matches!(entry.what, What::Boot(_))).unwrap();
        assert_eq!((back.time.elapsed(), ending.unmatched), (secs(5), 1));
    }
}

#[test]
fn a_scenario_that_allows_any_workload_takes_any_prompt_but_not_any_fault() {
    let script: Script = |sim| {
        sim.allow_any_workload();
        rough_in_the_middle(sim)
    };
    assert_eq!(decided(&replay(one_step(5, prompt()), script).1), [5]);
    assert_eq!(decided(&replay(one_step(5, restart(millis(1))), script).1), []);
}

/// Allows nothing. After `WAIT` seconds it declares a long restart and a prompt, and fails at `END` seconds.
fn declares<const WAIT: u64, const END: u64>(sim: &mut Sim<Puppet>) -> Outcome {
    pair(sim);
    sim.prompter(Shows);
    sim.run_for(secs(WAIT))?;
    sim.declare(sim.now() + secs(1), restart(secs(3)));
    sim.declare(sim.now() + secs(5), prompt());
    sim.run_until(VirtualTime::ZERO + secs(END))?;
    sim.check("the end", false)
}

fn recorded(script: Script) -> Ending {
    play_attempt(&attempt(1, Strategy::Plain, Choices::Strategy), script).0
}

#[test]
fn declared_steps_are_replayed_when_the_scenario_now_declares_them() {
    let schedule = recorded(declares::<3, 20>).schedule.unwrap();
    let scripts: [(Script, _); 3] =
        [(declares::<3, 20>, [4, 8]), (declares::<1, 20>, [2, 6]), (declares::<10, 20>, [11, 15])];
    for (script, seconds) in scripts {
        let (ending, log) = replay(schedule.clone(), script);
        assert_eq!((decided(&log), ending.unmatched), (seconds.to_vec(), 0));
    }
}

#[test]
fn a_declared_step_is_recognised_by_its_time_if_its_id_has_changed() {
    let (ending, log) = replay(one_step(4, restart(secs(3))), declares::<3, 20>);
    assert_eq!((decided(&log), ending.unmatched), (vec![4], 0));
}

#[test]
fn a_step_that_is_no_longer_declared_or_no_longer_listed_is_not_taken() {
    let (ending, log) = replay(recorded(declares::<8, 20>).schedule.unwrap(), rough_in_the_middle);
    assert_eq!((decided(&log), ending.unmatched), (vec![], 2));
    assert_eq!(decided(&replay(Schedule::default(), declares::<3, 20>).1), []);
}

#[test]
fn code_that_gets_further_is_given_the_steps_that_the_failure_never_reached() {
    for (failing, seconds) in [(declares::<3, 6> as Script, vec![8]), (declares::<3, 20>, vec![])] {
        // The steps that the failure did reach have been removed, as if by shrinking.
        let emptied = attempt(1, Strategy::Plain, Choices::Recorded(Schedule::default()));
        let adapted = Attempt { horizon: recorded(failing).horizon(), ..emptied };
        assert_eq!(decided(&play_attempt(&adapted, declares::<3, 20>).1), seconds);
    }
}

#[test]
fn a_constant_latency_gives_way_to_the_links() {
    let schedule = Schedule { latency: Some(millis(30)), ..Schedule::default() };
    let (_, log) = replay(schedule, |sim| {
        let (ada, bob) = pair(sim);
        for latency in [millis(300)..millis(400), millis(10)..millis(60), millis(1)..millis(5)] {
            sim.set_links(Links { latency, ..Links::default() });
            ask(sim, ada, bob);
            sim.run_for(secs(2))?;
        }
        sim.check("the end", true)
    });
    let latencies = log.iter().filter_map(|entry| match entry.what {
        What::Deliver(datagram) if datagram.from == ADA => Some(entry.time - datagram.sent),
        _ => None,
    });
    assert_eq!(latencies.collect::<Vec<_>>(), [millis(300), millis(30), millis(5) - Duration::from_nanos(1)]);
}
