//! Schedules whose decisions all take effect, but which may no longer force their race. The samples are files of version 1.

use std::fs;

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use crate::fixture::Project;

/// Its shrunk schedule duplicates one datagram.
const DUPLICATE: &[u8] = include_bytes!("../../../seedbed-format/tests/samples/fail.seedbed");
/// Its shrunk schedule has no decisions, so none of them can go unmatched.
const LONG: &[u8] = include_bytes!("../../../seedbed-format/tests/samples/long.seedbed");

#[test]
fn a_decision_that_now_meets_another_datagram_hides_no_bug_and_no_fix() {
    let project = Project::new();
    let caught =
        project.run("greeting --strategy dense --seeds 0..300 --fail-fast").exits(100).last("verdict");
    let adapt =
        format!("seedbed replay {} --adapt --shrunk --build ./build --set greets=true", caught["artifact"]);
    project.sh(&adapt).exits(100).says("this other one does");
    project.sh(&format!("{adapt} --set answers_max=9")).exits(0);
}

#[test]
fn an_old_schedule_that_passes_is_stale() {
    let project = Project::new();
    assert_eq!(Trace::decode(LONG).unwrap().artifact().unwrap().shrunk.schedule.decisions(), 0);
    for file in [DUPLICATE, LONG] {
        fs::write(project.path("old"), file).unwrap();
        let said = project.sh("seedbed replay old --adapt --shrunk --build ./build --set fixed=true --json");
        assert_eq!(said.exits(106).says("has measured").last("replay")["outcome"], "stale");
    }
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
    let said = project.test("", "kept_regressions_of_long").exits(101).says("has measured");
    project.sh(&format!("{} --build ./build", said.offered("confirm"))).exits(0);
    project.test("", "kept_regressions_of_long").exits(0);
}
