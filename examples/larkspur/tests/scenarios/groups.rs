//! Defects that fail one check have groups of their own, and a schedule never shrinks from one into another.

use seedbed_format::{Artifact, Attempt, Choices, FailureSummary, LogSummary, Run, Strategy, Which};
use seedbed_runner::{Build, Options, Runner};
use std::collections::BTreeSet;

fn runner() -> Runner {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    Runner::start(&build, Options::default()).unwrap()
}

fn run(defects: &str, check: &str, seed: u64) -> Run {
    let parameters =
        [("nodes", "20"), ("duration", "20s"), ("shape", "fixed"), ("defect", defects), ("checks", check)];
    let parameters = parameters.map(|(name, value)| (name.into(), value.into())).into();
    Run { scenario: "network".into(), parameters, strategy: Strategy::Guided, seed }
}

/// The first two runs whose first failure is of `check`.
fn failing(runner: &mut Runner, check: &str, defects: &str) -> Vec<Run> {
    let fails = |run: &Run| {
        let ending = runner.attempt(&Attempt::new(run.clone(), Choices::Strategy), drop).unwrap();
        ending.conclusion.failure().is_some_and(|failure| failure.check == check)
    };
    (0..50).map(|seed| run(defects, check, seed)).filter(fails).take(2).collect()
}

#[track_caller]
fn have_one_group_each(check: &str, defects: &[&str]) {
    let (runner, mut all) = (&mut runner(), BTreeSet::new());
    for defect in defects {
        let runs = failing(runner, check, defect);
        let own: BTreeSet<_> =
            runs.iter().map(|run| runner.run(run).unwrap().verdict.failures[0].signature()).collect();
        assert!(own.len() == 1 && own.is_disjoint(&all), "{defect} has {own:?}, after {all:?}");
        all.extend(own);
    }
}

#[test]
fn refused_handshakes_are_told_apart() {
    have_one_group_each(
        "valid-handshake-accepted",
        &[
            "challenge-overwritten",
            "bad-handshake-burns-challenge",
            "moved-peer-ignored",
            "challenge-keyed-by-id",
        ],
    );
}

#[test]
fn incomplete_replies_are_told_apart() {
    have_one_group_each("reply-whole", &["first-part-only", "duplicate-part-counted", "part-cap-too-low"]);
}

#[test]
fn failed_requests_are_told_apart() {
    have_one_group_each(
        "undisturbed-request-succeeds",
        &["handshake-state-stuck", "zero-total-hang", "parallel-openers"],
    );
}

#[test]
fn a_schedule_does_not_shrink_into_a_defect_that_needs_less() {
    let (mut runner, check) = (runner(), "valid-handshake-accepted");
    let (harder, easier) = ("bad-handshake-burns-challenge", "challenge-overwritten");
    let both = &format!("{harder},{easier}")[..];
    // In a crowd, or with more faults, the easier defect nearly always shows first. Even here it does in 99 runs of 100.
    let run = |defects, check, seed| {
        let mut run = run(defects, check, seed);
        run.parameters.insert("nodes".into(), "2".into());
        run.parameters.insert("faults".into(), "damage,duplicate,reorder".into());
        run
    };
    let mut failing_log = |defects, seed| {
        let attempt = Attempt::new(run(defects, check, seed), Choices::Strategy);
        let ending = runner.attempt(&attempt, drop).unwrap();
        ending.conclusion.failure().map(|_| LogSummary::from(&ending))
    };
    // The harder defect alone must explain the run's failure, so the easier one must have changed nothing before it.
    // Nor may the easier one alone give the same log, which it does in one such run of eight.
    let is_harder_first = |&seed: &u64| {
        let alone = failing_log(harder, seed);
        alone.is_some() && alone == failing_log(both, seed) && alone != failing_log(easier, seed)
    };
    let seeds = Vec::from_iter((0..5000).filter(is_harder_first).take(3));
    assert_eq!(seeds.len(), 3, "too few runs met the harder defect first");

    for seed in seeds {
        let trace = runner.run(&run(both, check, seed)).unwrap().trace;
        let [rough, polished] = [trace.clone(), runner.polish(&trace).unwrap()].map(|trace| {
            let (shrunk, _) = runner.recorded(&trace, Which::Shrunk).unwrap();
            let ending = runner.attempt(&Attempt { run: run(harder, check, seed), ..shrunk }, drop).unwrap();
            (ending.conclusion.failure().unwrap().clone(), trace.artifact().unwrap().shrunk.failure.clone())
        });
        // With its spare decisions, the easier defect can still change which handshake is refused first.
        assert_eq!(rough.0.signature(), rough.1.signature(), "seed {seed}");
        assert_eq!(polished.0, polished.1, "seed {seed}");
    }
}

#[test]
fn a_later_failure_has_the_schedule_and_log_of_a_run_that_stops_at_it() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 100_000, ..Options::default() }).unwrap();
    let mut later = 0;
    for seed in 0..3 {
        let run = run("duplicate-part-counted,challenge-overwritten,reply-at-deadline", "all", seed);
        for Artifact { original, .. } in runner.run(&run).unwrap().trace.artifacts().iter().skip(1) {
            let ending = runner.attempt(&original.attempt(&run, Choices::Strategy), drop).unwrap();
            assert_eq!(LogSummary::from(&ending), original.log);
            assert!(original.schedule.matches(&ending.schedule.unwrap()));
            later += 1;
        }
    }
    assert!(later >= 3, "only {later} later failures");
}

#[test]
fn a_list_of_known_failures_changes_no_shrunk_schedule() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 200_000, ..Options::default() }).unwrap();
    let parameters =
        [("nodes", "6"), ("duration", "10s"), ("defect", "first-part-only,crossed-handshake-keys")];
    let parameters = parameters.map(|(name, value)| (name.into(), value.into()));
    let runs = (0..200).map(|seed| Run { parameters: parameters.clone().into(), ..run("", "", seed) });
    let traces = runs.map(|run| runner.run(&run).unwrap().trace);
    let traces = Vec::from_iter(traces.filter(|trace| trace.artifacts().len() > 1).take(3));
    assert_eq!(traces.len(), 3);
    for bare in traces {
        let as_found =
            || bare.artifacts().iter().map(|artifact| artifact.original.failure.signature().group());
        let wide = bare.verdict().0.failures.into_iter().filter_map(|failure| failure.wide_group());
        let first = || as_found().take(1);
        for (known, is_wide) in
            [(first().collect(), false), (first().chain(wide).collect(), true), (as_found().collect(), false)]
        {
            runner.set_known(known);
            let listed = runner.run(&bare.run).unwrap().trace;
            for (index, expected) in bare.artifacts().iter().enumerate() {
                let mut one = listed.of_failure(index).unwrap();
                runner.shrink_if_counted(&mut one).unwrap();
                let essence = |of: &Artifact| (of.shrunk.log.hash, of.is_follower, of.group());
                let is_covered = |of: &Artifact, is_follower| {
                    let summary = FailureSummary { is_follower, ..of.into() };
                    listed.known.cover(&summary)
                };
                let is_masked =
                    is_wide && is_covered(expected, expected.is_follower) && !is_covered(expected, false);
                let mut expected = essence(expected);
                // A follower that only a wide id covers is polished at once, and is kept so just if that frees it.
                if is_masked {
                    let polished = runner.polish_briefly(&bare.of_failure(index).unwrap()).unwrap();
                    let polished = &polished.artifacts()[0];
                    if !is_covered(polished, polished.is_follower) {
                        expected = essence(polished);
                    }
                }
                assert_eq!(essence(&one.artifacts()[0]), expected, "seed {}", bare.run.seed);
            }
        }
    }
}
