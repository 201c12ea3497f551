//! A shrunk failure is in the group of the fault that caused it.

use crate::keeper::{Bug, Config, Event, Keeper};
use seedbed::prelude::*;
use seedbed::{Action, Happening, Monitor, Review, Seen};
use seedbed_format::{Artifact, FailureSummary, Run, Strategy};
use seedbed_runner::{Build, Options, Runner};
use std::collections::BTreeMap;

fn failures(scenario: &str, strategy: Strategy, seeds: u64) -> Vec<Artifact> {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 200_000, ..Options::default() }).unwrap();
    let runs =
        (0..seeds).map(|seed| Run { scenario: scenario.into(), parameters: BTreeMap::new(), strategy, seed });
    runs.filter_map(|run| runner.run(&run).unwrap().trace.artifact().cloned()).collect()
}

fn start_keeper(sim: &mut Sim<Keeper>, bug: Option<Bug>) -> NodeId {
    let replica = sim.start("replica", Config::default());
    sim.start("ada", Config { replicas: vec![sim.view().address(replica)], bug, ..Config::default() })
}

#[seedbed::scenario]
fn spare_restart(sim: &mut Sim<Keeper>) -> Outcome {
    let node = start_keeper(sim, Some(Bug::Complains));
    sim.declare(
        sim.now() + secs(1),
        Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false },
    );
    sim.never("complains", event!(Event::Complaint)).during(secs(10))
}

#[test]
fn a_declared_fault_that_a_failure_can_spare_does_not_name_its_group() {
    let artifact = &failures("spare_restart", Strategy::Guided, 1)[0];
    assert_eq!(artifact.shrunk.schedule.decisions(), 1);
    assert_eq!(FailureSummary::from(artifact).circumstances, [""; 0]);
}

#[seedbed::scenario]
fn many_restarts(sim: &mut Sim<Keeper>) -> Outcome {
    let node = start_keeper(sim, None);
    sim.keep_restarting(&[node], secs(1)..secs(2), secs(10));
    sim.never("restores", event!(Event::Restored)).during(secs(10))
}

#[test]
fn a_declared_fault_is_not_spare_because_the_next_one_would_do_as_well() {
    let artifact = &failures("many_restarts", Strategy::Guided, 1)[0];
    assert_eq!(FailureSummary::from(artifact).circumstances, ["after a restart"]);
}

/// Fails at its end if there was a restart or a duplicate, and says which came first.
#[seedbed::scenario(faults = [restart, duplicate])]
fn two_bugs(sim: &mut Sim<Keeper>) -> Outcome {
    start_keeper(sim, None);
    let trouble = sim.watch(event!(it @ (Event::Restored | Event::CountedTwice) => format!("{it:?}")));
    sim.run_for(secs(20))?;
    let first = sim.wait(trouble).at_most(secs(0))?;
    sim.check_eq("all is well", first, None)
}

#[test]
fn a_failure_does_not_shrink_into_a_bug_that_needs_another_fault() {
    let failures = failures("two_bugs", Strategy::Dense, 12);
    assert!(failures.len() > 6);
    for Artifact { original, shrunk, .. } in failures {
        assert_eq!(shrunk.failure.message, original.failure.message);
    }
}

/// Fails one check in two ways: at the second duplicate, and at the end if there was only one.
struct Copies(u32);

impl Monitor<Event> for Copies {
    fn start(&mut self, review: &mut Review<'_>) {
        review.set_alarm(VirtualTime::ZERO + secs(5), 0);
    }

    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        if matches!(seen.what, Happening::Event(Event::CountedTwice)) {
            self.0 += 1;
            if self.0 == 2 {
                review.fail("copies", "there were two", "the harder bug", &[seen.node]);
            }
        }
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        if self.0 == 1 {
            review.fail("copies", "there was one", "the easier bug", &[]);
        }
    }
}

#[seedbed::scenario(faults = [duplicate])]
fn one_check(sim: &mut Sim<Keeper>) -> Outcome {
    start_keeper(sim, None);
    sim.monitor(Copies(0));
    sim.run_for(secs(6))
}

/// Deleting either decision of the harder bug leaves the easier one, so the shrinker is sure to meet that.
#[test]
fn a_failure_does_not_shrink_into_a_bug_of_its_check_that_needs_less() {
    let mut failures = failures("one_check", Strategy::Dense, 20);
    failures.retain(|artifact| artifact.original.failure.cause == "there were two");
    assert!(!failures.is_empty());
    for Artifact { shrunk, .. } in failures {
        assert_eq!((shrunk.failure.cause.as_str(), shrunk.schedule.decisions()), ("there were two", 2));
    }
}
