//! A panic inside the standard library has a site only if its stack tells its call from every other.

use crate::keeper::Keeper;
use seedbed::prelude::*;
use seedbed_format::{FailureSummary, Seeds, Series};
use seedbed_runner::{Build, Options, Runner};
use std::hint::black_box;
use std::time::{Duration, Instant};

#[inline(never)]
fn merged_calls(age: Duration, lease: Duration, retry: Duration) {
    black_box(lease - age);
    black_box(retry - age);
}

#[inline(never)]
fn tail_calls(now: Instant, lease: Duration, is_ahead: bool) -> Instant {
    match is_ahead {
        true => now + lease,
        false => now - lease,
    }
}

#[seedbed::scenario]
fn library_panics(sim: &mut Sim<Keeper>) -> Outcome {
    let [short, age, long] = black_box([1, 2, 3].map(secs));
    match sim.seed() {
        0 => _ = black_box(short - age),
        1 => merged_calls(age, short, long),
        2 => merged_calls(age, long, short),
        seed => _ = black_box(tail_calls(Instant::now(), black_box(Duration::MAX), seed == 3)),
    }
    Ok(())
}

#[test]
fn no_id_covers_two_calls_and_a_plain_call_has_one() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let series = Series::new("library_panics", Seeds::only(0));
    let failures: Vec<FailureSummary> =
        (0..5).map(|seed| runner.run(&series.run(seed)).unwrap().verdict.failures.remove(0)).collect();

    assert!(failures[0].covering_groups().contains(&failures[0].group()), "{failures:#?}");
    for [one, other] in [[1, 2], [3, 4]].map(|pair| pair.map(|at| failures[at].covering_groups())) {
        assert!(one.iter().all(|id| !other.contains(id)), "{failures:#?}");
    }
}
