//! The `exhaustive` strategy. Its worst fault would be to say "complete" and have missed an order, so `generated.rs`
//! compares it with plain enumeration and with runs that the simulator samples.

mod commands;
mod coverage;
mod deadlines;
mod endless;
mod gaps;
mod generated;
mod homes;
mod links;
mod node;
mod other_times;
mod parts;
mod rounding;
mod scripts;
mod verdicts;

use std::collections::BTreeSet;

use seedbed_format::search::SearchSummary;
use seedbed_format::{Ending, Run, Strategy};
use seedbed_runner::{Build, Options, Runner, Search};

fn runner_with(options: Options) -> Runner {
    Runner::start(&Build::open(&std::env::current_exe().unwrap()).unwrap(), options).unwrap()
}

fn runner() -> Runner {
    runner_with(Options::default())
}

/// The outcomes of a search that must be complete. It must find each by its orders, and none more at other times.
#[track_caller]
fn searched(scenario: &str, parameters: &[(&str, &str)]) -> BTreeSet<String> {
    let (runner, search) = (&mut runner(), || Search::new(run(scenario, parameters)));
    let (by_orders, _) = outcomes(runner, search().without_other_times());
    let (all, summary) = outcomes(runner, search());
    assert!(summary.is_complete(), "{summary}");
    assert_eq!(by_orders, all);
    all
}

fn set(outcomes: &[&str]) -> BTreeSet<String> {
    outcomes.iter().map(|&outcome| outcome.into()).collect()
}

fn run(scenario: &str, parameters: &[(&str, &str)]) -> Run {
    let parameters = parameters.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Run { scenario: scenario.into(), parameters, strategy: Strategy::Exhaustive, seed: 0 }
}

/// What an attempt's scenario noted with [`node::note`], and the checks that failed.
fn outcome(ending: &Ending) -> String {
    let notes = ending.coverage.reached.keys().filter_map(|name| name.strip_prefix(node::NOTE));
    let failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
    notes.chain(failures.map(|failure| failure.check.as_str())).collect::<Vec<_>>().join("; ")
}

/// Takes a search to its end, and returns the outcomes of its attempts.
fn outcomes(runner: &mut Runner, search: Search) -> (BTreeSet<String>, SearchSummary) {
    doctored_outcomes(runner, search, |_| ())
}

/// The same, but `doctor` changes each ending before the search reads it.
fn doctored_outcomes(
    runner: &mut Runner,
    mut search: Search,
    doctor: fn(&mut Ending),
) -> (BTreeSet<String>, SearchSummary) {
    let mut outcomes = BTreeSet::new();
    while let batch = search.next_batch()
        && !batch.is_empty()
    {
        let mut endings: Vec<_> =
            batch.iter().map(|attempt| runner.attempt(attempt, drop).unwrap()).collect();
        outcomes.extend(endings.iter().map(outcome));
        endings.iter_mut().for_each(doctor);
        search.learn(endings.into_iter().map(Ok));
    }
    (outcomes, search.summary())
}
