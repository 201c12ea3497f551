//! Schedules whose decisions all take effect, but which may no longer force their race. The samples are files of version 1.

use std::fs;

use seedbed_format::Trace;
use seedbed_format::log::What;
use seedbed_runner::Regressions;

use crate::fixture::Project;
use crate::trials::{adapt, failure};

/// Its shrunk schedule duplicates one datagram.
const DUPLICATE: &[u8] = include_bytes!("../../../seedbed-format/tests/samples/fail.seedbed");
/// Its shrunk schedule has no decisions, so none of them can go unmatched.
const LONG: &[u8] = include_bytes!("../../../seedbed-format/tests/samples/long.seedbed");

#[test]
fn a_decision_that_now_meets_another_datagram_is_stale_once_its_bug_is_gone() {
    let project = Project::new();
    let caught =
        project.run("greeting --strategy dense --seeds 0..300 --fail-fast").exits(100).last("verdict");
    let adapt =
        format!("seedbed replay {} --adapt --shrunk --build ./build --set greets=true", caught["artifact"]);
    project.sh(&adapt).exits(100).says("this one near it does");
    project
        .sh(&format!("{adapt} --set answers_max=9"))
        .exits(106)
        .says("now concerns another datagram, Greeting");
}

#[test]
fn an_old_schedule_that_passes_is_stale() {
    let project = Project::new();
    assert_eq!(Trace::decode(LONG).unwrap().artifact().unwrap().shrunk.schedule.decisions(), 0);
    for file in [DUPLICATE, LONG] {
        fs::write(project.path("old"), file).unwrap();
        let said = project.sh("seedbed replay old --adapt --shrunk --build ./build --set fixed=true --json");
        assert_eq!(said.exits(106).says("another release").last("replay")["outcome"], "stale");
    }
}

#[test]
fn a_schedule_of_other_rules_confirms_a_fix_only_if_its_events_come_as_they_did() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let adapt = |trace: &Trace| {
        fs::write(project.path("old"), trace.encode()).unwrap();
        project.sh("seedbed replay old --adapt --shrunk --build ./build --set fixed=true")
    };
    let artifact = trace.artifact_mut().unwrap();
    (artifact.shrunk.rules, artifact.original.rules) = (1, 1);
    adapt(&trace).exits(0);
    let events = &mut trace.artifact_mut().unwrap().last_events;
    events.iter_mut().rfind(|entry| matches!(entry.what, What::Deliver(_))).unwrap().time.0 += 1;
    adapt(&trace).exits(106).says("another release");
}

#[test]
fn a_schedule_of_other_rules_confirms_a_fix_that_shortens_a_timer() {
    let project = Project::new();
    let file = failure(&project, "one_job --set how=in-wait");
    let mut trace = Trace::read(&project.path(&file)).unwrap();
    let artifact = trace.artifact_mut().unwrap();
    (artifact.shrunk.rules, artifact.original.rules) = (1, 1);
    fs::write(project.path(&file), trace.encode()).unwrap();
    adapt(&project, &file, "code=fixed").exits(0);
}

#[test]
fn an_old_regression_still_catches_its_bug_and_is_never_a_silent_pass() {
    let project = Project::new();
    let unchanged = project.path("seedbed-regressions/commands/old.seedbed");
    fs::create_dir_all(unchanged.parent().unwrap()).unwrap();
    fs::write(&unchanged, LONG).unwrap();
    project.test("", "kept_regressions_of_long").exits(101).says("is back");
    assert_eq!(fs::read(&unchanged).unwrap(), LONG);
    fs::remove_file(unchanged).unwrap();

    // Changing a parameter stands in for fixing the code. Writing the file in today's format must not renew it.
    let mut trace = Trace::decode(LONG).unwrap();
    trace.run.parameters.insert("fixed".into(), "true".into());
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    project
        .test("", "kept_regressions_of_long")
        .exits(101)
        .says("is stale: it was recorded by another release");
}
