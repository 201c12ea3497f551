//! Nodes that have threads.

mod deadlocks;
mod exercises;
mod libraries;
mod races;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::{Conclusion, Evidence, Run, Which};

use crate::fixture::{attempt, events, printing_runner, run, runner, runner_elsewhere};

/// Runs the `main` that its configuration names, and emits what that returns.
struct Program;

type ProgramLink = Link<Blocking<Program>>;
type Main = fn(ProgramLink) -> String;

impl BlockingNode for Program {
    type Config = String;
    type Command = u32;
    type Event = String;
    const MAY_RETURN: bool = true;

    fn main(name: String, link: ProgramLink) {
        let exercises = exercises::ALL.iter().map(|&(name, main, _)| (name, main));
        let mut programs = exercises.chain(deadlocks::programs());
        let (_, main) = programs.find(|(known, _)| *known == name).expect("a program of that name");
        link.emit(&main(link));
    }
}

/// Two nodes run one program, and one of them starts again while its threads are at work.
#[seedbed::scenario(params(program = "order", preempt = false))]
fn threads(sim: &mut Sim<Blocking<Program>>) -> Outcome {
    let program: String = sim.param("program")?;
    if sim.param("preempt")? {
        sim.allow(Faults::PREEMPT);
    }
    let (ada, bob) = (sim.start("ada", program.clone()), sim.start("bob", program));
    sim.run_for(millis(1))?;
    sim.restart(bob);
    let results = sim.watch(event!(_).on(bob));
    sim.run_for(millis(10))?;
    for node in [ada, bob] {
        if sim.view().exit(node).is_none() {
            sim.command(node, 7);
        }
    }
    sim.wait(results).within(secs(60))?;
    sim.run_for(secs(1))
}

fn program(name: &str, seed: u64) -> Run {
    Run { seed, ..run("threads", &[("program", name)]) }
}

#[test]
fn every_exercise_gives_what_it_does_on_linux_and_repeats() {
    let (mut runner, mut other_runner) = (runner(), runner_elsewhere());
    for (name, _, expected) in exercises::ALL {
        for run in (0..5).map(|seed| program(name, seed)) {
            let (ending, results) = events(&mut runner, &run);
            assert_eq!(ending.conclusion, Conclusion::Passed, "{name}");
            assert!(
                expected.is_empty() || results.iter().all(|result| *result == format!("{expected:?}")),
                "{name}: {results:?}"
            );
            assert_eq!(attempt(&mut other_runner, &run).log_hash, ending.log_hash, "{name}");
        }
    }
}

#[test]
fn stalls_break_no_exercise_and_depend_on_neither_the_machine_nor_the_log_filter() {
    let (mut runner, mut other_runner) = (runner(), runner_elsewhere());
    let mut printing = printing_runner("trace");
    let mut stalls = 0;
    for (name, ..) in exercises::ALL.into_iter().filter(|(name, ..)| !["many", "sleeps"].contains(name)) {
        for seed in 0..8 {
            let run = Run { seed, ..run("threads", &[("program", name), ("preempt", "true")]) };
            let trace = runner.run(&run).unwrap().trace;
            assert!(matches!(trace.evidence, Evidence::Passed(_)), "{name} with seed {seed}");
            assert_eq!(other_runner.run(&run).unwrap().trace, trace, "{name} with seed {seed}");
            let printed = printing.replay(&trace, Which::Original).unwrap().output;
            assert!(!printed.contains("warning"), "{name} with seed {seed}: {printed}");
            stalls += attempt(&mut runner, &run).coverage.reached.get("stalls").unwrap_or(&0);
        }
    }
    assert!(stalls > 100, "{stalls}");
}

#[test]
fn the_seed_picks_the_order_of_threads() {
    let mut runner = runner();
    let orders = (0..30).flat_map(|seed| events(&mut runner, &program("order", seed)).1);
    assert_eq!(std::collections::BTreeSet::from_iter(orders).len(), 6);
}

#[test]
fn a_thread_that_panics_or_overflows_its_stack_fails_the_run() {
    for (name, cause) in [
        ("panic", "a node panicked in deadlocks.rs: as planned"),
        ("overflow", "a node overflowed its stack [in `recurse`]"),
    ] {
        let ending = attempt(&mut runner(), &program(name, 1));
        assert_eq!(ending.conclusion.failure().expect(name).cause, cause);
    }
}
