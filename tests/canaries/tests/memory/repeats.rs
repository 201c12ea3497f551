//! Which passes are repeated, and how, depends on their numbers and events, and not on the machine's speed.

use std::hint::black_box;
use std::num::NonZeroUsize;

use seedbed::prelude::*;
use seedbed_format::RunOutcome::{self, Inconclusive, Pass};
use seedbed_format::{Plan, Seeds, Series, Setting};
use seedbed_runner::{Build, Jobs, JudgedRun, Options};

use crate::proofs::{Drifter, LONG};

/// Only the seed `drifts_in` has a result that sharing changes. The first does `toil` steps that leave no trace.
#[seedbed::scenario(params(calls = 1000, drifts_in = 1, toil = 0))]
fn drifts_in_one_seed(sim: &mut Sim<Drifter>) -> Outcome {
    let (calls, drifts_in, toil): (u64, u64, u64) =
        (sim.param("calls")?, sim.param("drifts_in")?, sim.param("toil")?);
    sim.start("ada", (false, calls, if sim.seed() == drifts_in { 100 } else { u64::MAX }));
    if sim.seed() == 0 {
        (0..toil).for_each(|step| _ = black_box(step));
    }
    sim.run_for(secs(1))
}

/// The outcome of the seed that drifts, which is the last of its plan.
fn outcome(calls: u64, drifts_in: u64, toil: u64, jobs: usize) -> RunOutcome {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let settings = [("calls", calls), ("drifts_in", drifts_in), ("toil", toil)]
        .map(|(name, value)| (name.into(), Setting::Fixed(value.to_string())))
        .into();
    let seeds: Seeds = format!("0..{}", drifts_in + 1).parse().unwrap();
    let plan = Plan::new(vec![Series { settings, ..Series::new("drifts_in_one_seed", seeds) }]).unwrap();
    let mut last = None;
    let judge = |index, judged: JudgedRun| {
        assert!(index == drifts_in || judged.verdict.outcome == Pass);
        last = last.or((index == drifts_in).then_some(judged.verdict.outcome));
        Ok::<_, seedbed_runner::Error>(())
    };
    Jobs::new(NonZeroUsize::new(jobs).unwrap()).execute(&build, &Options::default(), &plan, judge).unwrap();
    last.unwrap()
}

/// About a second. A quicker machine only makes the two cases more alike.
const TOIL: u64 = 3_000_000_000;

#[test]
fn a_short_run_is_repeated_without_sharing_however_long_it_took() {
    assert_eq!([0, TOIL].map(|toil| outcome(100_000, 0, toil, 1)), [Inconclusive; 2]);
}

#[test]
fn a_long_one_is_not_however_quick_it_was() {
    assert_eq!(outcome(LONG, 0, 0, 1), Pass);
}

#[test]
fn a_small_run_is_repeated_however_long_those_before_it_took() {
    for (toil, jobs) in [(0, 1), (TOIL, 1), (0, 4)] {
        assert_eq!(outcome(1000, 1, toil, jobs), Inconclusive, "{toil} steps, {jobs} jobs");
    }
}

#[test]
fn of_larger_runs_only_the_first_few_and_every_twentieth_are_repeated() {
    assert_eq!([3, 19, 20].map(|seed| outcome(10_000, seed, 0, 2)), [Inconclusive, Pass, Inconclusive]);
}
