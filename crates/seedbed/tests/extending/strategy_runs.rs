//! A run under a user's strategy is stored, replayed and shrunk like any other.

use seedbed_format::log::{Filter, What};
use seedbed_format::{Attempt, Choices, Conclusion, Run, Suite, Trace, Which};
use seedbed_runner::{Adapted, Build, Options, Runner};
use std::collections::BTreeMap;

pub fn runner() -> Runner {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    Runner::start(&build, Options::default()).unwrap()
}

pub fn run(strategy: &str, seed: u64) -> Run {
    let strategy = strategy.parse().unwrap();
    Run { scenario: "three_pairs_talk".into(), parameters: BTreeMap::new(), strategy, seed }
}

#[test]
fn its_failures_are_stored_replayed_and_shrunk_to_one_copy() {
    let mut runner = runner();
    let fix = BTreeMap::from([("forgetful".to_owned(), "false".to_owned())]);
    for seed in 0..5 {
        let run = run("stale_copies", seed);
        let trace = Trace::decode(&runner.run(&run).unwrap().trace.encode()).unwrap();
        assert_eq!(trace.run, run);

        // Only a failure that has replayed to the same log has an artifact.
        let artifact = trace.artifact().expect("every seed fails");
        assert!(artifact.original.schedule.decisions() > 1, "seed {seed}");
        assert_eq!(artifact.shrunk.schedule.decisions(), 1, "seed {seed}");
        assert!(matches!(runner.adapt(&trace, Which::Shrunk, &BTreeMap::new()), Ok(Adapted::Fail(..))));
        assert!(matches!(runner.adapt(&trace, Which::Shrunk, &fix), Ok(Adapted::Pass(..))));

        let fixed = Attempt::new(Run { parameters: fix.clone(), ..run }, Choices::Strategy);
        assert_eq!(runner.attempt(&fixed, drop).unwrap().conclusion, Conclusion::Passed);
    }
}

#[test]
fn a_suite_can_name_it_and_a_misspelling_gets_a_hint() {
    let runner = runner();
    let check = |strategy: &str| {
        let text =
            format!("[[runs]]\nscenario = 'three_pairs_talk'\nseeds = '0..5'\nstrategy = '{strategy}'");
        Suite::parse("suite.toml", &text).unwrap().check(runner.scenarios())
    };
    check("stale_copies").unwrap();
    assert!(check("stale_copy").unwrap_err().to_string().contains("did you mean `stale_copies`?"));
}

#[test]
fn wording_needs_no_prompter_and_marks_routine_events() {
    let attempt =
        Attempt { log: Some(Filter::default()), ..Attempt::new(run("plain", 0), Choices::Strategy) };
    let mut events = BTreeMap::new();
    let keep_event = |entry: seedbed_format::log::Entry| {
        if let What::Event(text) = entry.what {
            events.insert(text, entry.routine);
        }
    };
    runner().attempt(&attempt, keep_event).unwrap();
    assert!(!events["Applied request 1"] && events["Applied request 2"]);
}
