//! Looking inside a run: `log` and `view`.

use std::fs;

use seedbed_format::{Digest, Trace};
use serde_json::Value;

use crate::fixture::Project;

/// A project, and the artifact of the planted race.
fn caught() -> (Project, String) {
    let project = Project::new();
    let (_, artifact) = project.catch("");
    (project, artifact)
}

/// The timelines that a page holds.
fn timelines(project: &Project, page: &str) -> Vec<Value> {
    let html = fs::read_to_string(project.path(page)).unwrap();
    let (_, rest) = html.split_once("id=\"timelines\">").unwrap();
    serde_json::from_str(rest.split_once("</script>").unwrap().0).unwrap()
}

#[test]
fn the_log_is_whole_and_has_the_hash_of_the_verdict() {
    let project = Project::new();
    let (caught, artifact) = project.catch("");
    let said = project.sh(&format!("seedbed log {artifact} --json")).exits(0);

    assert_eq!(said.last("log")["log_hash"], caught.last("verdict")["log_hash"]);
    assert_eq!(said.last("log")["events"], said.all("event").len());
    assert_eq!(said.last("event")["text"], "check failed: answered-once");
}

#[test]
fn the_log_narrows_by_node_and_time() {
    let (project, artifact) = caught();
    let events =
        |options: &str| project.sh(&format!("seedbed log {artifact} --json {options}")).exits(0).all("event");
    let those = |keep: &dyn Fn(&Value) -> bool| {
        let (all, kept): (Vec<_>, Vec<_>) = (events(""), events("").into_iter().filter(keep).collect());
        assert!(!kept.is_empty() && kept.len() < all.len());
        kept
    };
    assert_eq!(
        events("--node bob"),
        those(&|event| event["node"] == "bob" || event["peer"] == "bob" || event["node"].is_null())
    );
    assert_eq!(events("--from 1ns"), those(&|event| event["time_ns"] != 0));
    assert_eq!(events("--to 1ns"), those(&|event| event["time_ns"] == 0));
    assert_eq!(events("--last 1"), those(&|event| event["kind"] == "fail"));
}

#[test]
fn a_selection_that_makes_no_sense_is_refused() {
    let (project, artifact) = caught();
    project.sh(&format!("seedbed log {artifact} --node bbo")).exits(2).says("did you mean `bob`?");
    project.sh(&format!("seedbed log {artifact} --from 2s --to 1s")).exits(2).says("must come before");
    project.sh(&format!("seedbed view {artifact} --from 1h")).exits(2).says("no events to show");
}

#[test]
fn a_pass_has_a_log_and_a_page_too() {
    let project = Project::new();
    let passed = project.run("duplicate --set fixed=true --seed 1 --traces").exits(0).last("verdict");
    let trace = passed["artifact"].as_str().unwrap();

    let said = project.sh(&format!("seedbed log {trace} --node ada --payloads")).exits(0);
    assert!(
        said.stdout.lines().any(|line| line.contains("ada -> bob") && line.ends_with("Question sent  3f"))
    );
    project.sh(&format!("seedbed view {trace} --out pass.html")).exits(0);
    assert_eq!(timelines(&project, "pass.html")[0]["name"], "run");
}

#[test]
fn the_printed_command_writes_a_page_with_both_schedules() {
    let project = Project::new();
    let (said, _) = project.catch("");
    project.sh(said.offered("view")).exits(0);

    let [shrunk, original] = &timelines(&project, "failure.html")[..] else { panic!("two schedules") };
    assert_eq!((&shrunk["name"], &original["name"]), (&"shrunk".into(), &"original".into()));
    assert_eq!(shrunk["nodes"], serde_json::json!(["ada", "bob"]));
    assert_eq!(shrunk["windows"].as_array().unwrap().len(), 1);
    let events = shrunk["events"].as_array().unwrap();
    let cause = events.last().unwrap()["cause"].as_u64().unwrap();
    // Either of the two may arrive second.
    let text = events[cause as usize]["text"].as_str().unwrap();
    assert!(["Answer delivered", "copy of Answer delivered"].contains(&text), "{text}");
}

#[test]
fn a_capture_or_page_is_written_only_if_the_hash_is_right() {
    let (project, artifact) = caught();
    project.sh(&format!("seedbed log {artifact} --pcapng right.pcapng")).exits(0);
    assert!(fs::read(project.path("right.pcapng")).unwrap().starts_with(b"\n\r\r\n"));

    let mut trace = Trace::read(&project.path(artifact)).unwrap();
    let artifact = trace.artifact_mut().unwrap();
    artifact.original.log.hash = Digest::of(b"another log");
    fs::write(project.path("doctored"), trace.encode()).unwrap();
    project.sh("seedbed log doctored --build ./build --pcapng wrong").exits(107);
    project.sh("seedbed view doctored --build ./build --out wrong").exits(107);
    assert!(!project.path("wrong").exists());
}

#[test]
fn nodes_that_are_declared_late_have_their_names_in_the_log_of_a_pass() {
    let project = Project::new();
    project.run("latecomers --seed 1 --traces --out out").exits(0);
    let log = |flags: &str| project.sh(&format!("seedbed log out/*.seedbed {flags}")).exits(0).stdout;
    for flags in ["", "--node ada", "--node bob", "--last 2"] {
        assert!(log(flags).contains("bob -> ada             Answer delivered"), "{}", log(flags));
    }
    assert!(log("").contains("cy") && !log("--node bob").contains("cy"));
}

#[test]
fn no_output_holds_a_command_for_a_ci_service() {
    let project = Project::new();
    let run = project.run("bossy --set name='x ##[error]y' --seed 0 --traces --out out").exits(0);
    assert_eq!(run.last("verdict")["params"]["name"], "x ##[error]y");
    let commands = [
        "list --build ./build",
        "list --build ./build --json",
        "log out/*.seedbed",
        "log out/*.seedbed --json",
    ];
    for said in
        commands.map(|command| project.sh(&format!("seedbed {command}")).exits(0)).into_iter().chain([run])
    {
        assert!(said.stdout.contains("error]y") && !said.stdout.contains("##["), "{}", said.stdout);
    }
}
