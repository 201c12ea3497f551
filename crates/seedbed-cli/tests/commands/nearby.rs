//! A stored failure after an edit that leaves its bug in place, but changes the ids and times of its events.

use std::fs;

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use crate::fixture::Project;
use crate::trials::{adapt, keep, set_in};

/// The artifacts of the first ten seeds that fail.
fn failures(project: &Project, scenario: &str) -> Vec<String> {
    let verdicts =
        project.run(&format!("{scenario} --strategy dense --seeds 0..30")).exits(100).all("verdict");
    let mut failed: Vec<_> = verdicts.iter().filter(|verdict| verdict["outcome"] == "fail").collect();
    failed.sort_by_key(|verdict| verdict["run"].as_u64());
    failed[..10].iter().map(|verdict| verdict["artifact"].as_str().unwrap().into()).collect()
}

fn guards_after_a_wait_at_boot(scenario: &str) {
    let project = Project::new();
    let files = failures(&project, scenario);
    let statuses = |settings: &str| {
        let adapt = |file| format!("seedbed replay {file} --adapt --shrunk --build ./build {settings}");
        Vec::from_iter(files.iter().map(|file| project.sh(&adapt(file)).status))
    };
    assert_eq!(statuses("--set boot_wait=3"), [100; 10]);
    let fixed = statuses("--set boot_wait=3 --set takes_late=false");
    assert!(fixed.iter().all(|status| [0, 106].contains(status)), "{fixed:?}");
}

#[test]
fn a_native_nodes_failure_outlives_a_wait_at_boot_but_not_its_fix() {
    guards_after_a_wait_at_boot("polls");
}

#[test]
fn a_tokio_nodes_failure_outlives_a_wait_at_boot_but_not_its_fix() {
    guards_after_a_wait_at_boot("polls_on_tokio");
}

#[test]
fn cargo_test_searches_near_a_kept_regression() {
    let project = Project::new();
    let adapt = |file: &String| {
        project.sh(&format!("seedbed replay {file} --adapt --shrunk --build ./build --set boot_wait=3"))
    };
    let file = failures(&project, "polls")
        .into_iter()
        .find(|file| adapt(file).stderr.contains("this other one"))
        .unwrap();
    let mut trace = Trace::read(&project.path(file)).unwrap();
    trace.run.parameters.insert("boot_wait".into(), "3".into());
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    project.test_at("", "pollers::polls").exits(101).says("is back").says("another schedule");
}

#[test]
fn a_kept_regression_stays_green_when_a_harmless_edit_gives_its_events_other_ids() {
    let project = Project::new();
    let file = &failures(&project, "polls_on_tokio")[0];
    adapt(&project, file, "boot_wait=3 --set takes_late=false")
        .exits(106)
        .says("although the failure was not found");
    let kept = keep(&project, file);
    set_in(&kept, "boot_wait", "3");
    project.test_at("", "pollers::kept_regressions_of_polls_on_tokio").exits(101).says("is back");
    set_in(&kept, "takes_late", "false");
    project.test_at("", "pollers::kept_regressions_of_polls_on_tokio").exits(0);
}

#[test]
fn so_does_one_that_was_confirmed_without_a_measurement() {
    let project = Project::new();
    let kept = keep(&project, &format!("{} --effort 1ms", failures(&project, "polls_on_tokio")[0]));
    set_in(&kept, "takes_late", "false");
    let said = project.sh(&format!("seedbed keep --confirm {kept} --build ./build --json")).exits(0);
    set_in(said.last("kept")["path"].as_str().unwrap(), "boot_wait", "3");
    project.test_at("", "pollers::kept_regressions_of_polls_on_tokio").exits(0);
}

/// Each commit holds the settings that stand in for its code.
#[test]
fn git_bisect_finds_the_guilty_commit_among_harmless_edits_other_bugs_and_broken_builds() {
    let project = Project::new();
    let file = &failures(&project, "polls_on_tokio")[0];
    let history = [
        ("start", "--build ./build --set takes_late=false --set boot_wait=5"),
        ("another bug", "--build ./build --set takes_late=false --set boot_wait=5 --set takes_twice=true"),
        ("broken", "--build ./missing"),
        ("mended", "--build ./build --set takes_late=false --set boot_wait=3 --set takes_twice=true"),
        ("guilty", "--build ./build --set boot_wait=3"),
        ("shorter wait", "--build ./build --set boot_wait=2"),
        ("no wait", "--build ./build"),
    ];
    let git = "git -c user.name=Ada -c user.email=ada@example.org -c commit.gpgsign=false";
    project.sh("git init --quiet").exits(0);
    for (subject, code) in history {
        fs::write(project.path("code"), code).unwrap();
        project.sh(&format!("git add code && {git} commit --quiet --message '{subject}'")).exits(0);
    }
    let judge = format!("seedbed replay {file} --bisect $(cat code)");
    let statuses =
        (0..7).rev().map(|back| project.sh(&format!("git show HEAD~{back}:code >code && {judge}")).status);
    assert_eq!(Vec::from_iter(statuses), [0, 0, 125, 0, 1, 1, 1]);

    project.sh(&format!("git bisect start HEAD HEAD~6 && {git} bisect run sh -c '{judge}'")).exits(0);
    assert_eq!(project.sh("git log -1 --format=%s refs/bisect/bad").stdout, "guilty\n");
}
