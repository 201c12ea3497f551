//! Repeating passes, and failures whose replay does not finish.

use seedbed_format::{RunOutcome, Seeds, Series};
use seedbed_runner::{Build, Options, Runner};

use crate::fixture::Project;

#[test]
fn a_leak_in_a_run_that_passes_is_a_divergence() {
    let project = Project::new();
    for seeds in ["--seed 1 --jobs 1", "--seed 1 --jobs 2", "--seeds 5..8", "--seeds 0..30 --fail-fast"] {
        let said = project.run(&format!("leak --set fails=false {seeds}")).exits(107);
        assert_eq!(said.all("verdict")[0]["outcome"], "diverged");
    }
    project.test("", "leaks_and_passes").exits(101).says("DIVERGED");
}

/// A runner whose second server, which confirms failures, ends as soon as it is asked for anything.
fn runner_that_cannot_replay(project: &Project) -> Runner {
    let script = r#"if mkdir "$0" 2>/dev/null; then exec "$@"; else exec "$@" </dev/null; fi"#;
    let wrapper = vec!["sh".into(), "-c".into(), script.into(), project.path("first-server").into()];
    Runner::start(&Build::open(&project.path("build")).unwrap(), Options { wrapper, ..Options::default() })
        .unwrap()
}

#[test]
fn a_failure_that_cannot_be_replayed_names_its_check() {
    let project = Project::new();
    let judged =
        runner_that_cannot_replay(&project).run(&Series::new("wordy", Seeds::only(0)).run(0)).unwrap();
    assert_eq!((judged.verdict.outcome, judged.unfinished.len()), (RunOutcome::Inconclusive, 3));
    assert!(seedbed_report::story(&judged.trace, None).contains("the check `brief` failed"));
}

#[test]
fn no_try_passes_after_one_that_failed() {
    let project = Project::new();
    let mut runner = runner_that_cannot_replay(&project);
    let run = Series::new("coin", Seeds::only(0)).run(0);
    // Three runs in eight fail at first and pass later, so 100 runs all but surely have one.
    let failed_then_passed = (0..100).map(|_| runner.run(&run).unwrap()).find(|judged| {
        assert_eq!(judged.verdict.outcome == RunOutcome::Pass, judged.unfinished.is_empty());
        judged.unfinished.iter().any(|reason| reason.starts_with("it passed, but"))
    });
    assert_eq!(failed_then_passed.unwrap().verdict.outcome, RunOutcome::Inconclusive);
}

#[test]
fn the_processors_entropy_does_not_hide_behind_a_failure() {
    let project = Project::new();
    project.run("rare_open_leak --seed 149 --set fails_first=true").exits(100);
    project.run("rare_open_leak --seed 150 --set fails_first=true").exits(107);
    project.run("rare_open_leak --seed 150 --set fails_first=true --strategy exhaustive").exits(107);
}
