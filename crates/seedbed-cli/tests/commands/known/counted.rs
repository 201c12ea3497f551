//! A known failure is counted, and shrunk only when someone asks for that or its seed chooses it.

use std::fs;

use seedbed_format::{Digest, Seeds, Series, Strategy, Trace};
use seedbed_runner::{Build, Options, Runner};
use serde_json::Value;

use super::{each, listing};
use crate::fixture::{Project, Said};

const RUN: &str = "two_circumstances --strategy dense --seed 1";

fn failures(said: &Said) -> Vec<Value> {
    said.last("verdict")["failures"].as_array().unwrap().clone()
}

#[test]
fn a_run_with_known_failures_only_is_executed_once_and_its_files_serve_every_command() {
    let project = Project::new();
    let red = project.run(RUN).exits(100);
    fs::write(project.path("known.toml"), listing(&red, "")).unwrap();

    let green = project.run(&format!("{RUN} --known known.toml")).exits(0);

    let verdict = green.last("verdict");
    assert_eq!(
        (&verdict["shrink_cpu_s"], &verdict["log_hash"]),
        (&0.0.into(), &red.last("verdict")["log_hash"])
    );
    let bytes = fs::read(project.path(verdict["artifact"].as_str().unwrap())).unwrap();
    assert_eq!(verdict["checksum"], Digest::of(&bytes).to_string());
    assert_eq!(Trace::decode(&bytes).unwrap().known.len(), 2);
    let replay = |of: &Value, more| {
        project.sh(&format!("seedbed replay {} --json {more}", of["artifact"])).exits(100).last("replay")
    };
    for (counted, shrunk) in failures(&green).iter().zip(failures(&red)) {
        assert_eq!((counted.get("shrunk"), &counted["group"]), (Some(&Value::Null), &shrunk["group"]));
        for schedule in ["", "--shrunk"] {
            assert_eq!(replay(counted, schedule), replay(&shrunk, schedule));
        }
        replay(counted, "--shrunk --adapt --build ./build");
        let file = &counted["artifact"];
        project
            .sh(&format!("seedbed log {file} && seedbed view {file} --out page.html && seedbed keep {file}"))
            .exits(0);
    }
    for group in green.all("group") {
        let example = Trace::read(&project.path(group["artifact"].as_str().unwrap())).unwrap();
        assert!(!example.artifact().unwrap().is_unpolished());
    }
}

#[test]
fn a_sweep_counts_and_shrinks_the_same_failures_as_a_local_run_and_its_audits_agree() {
    let project = Project::new();
    let first = &project.run(RUN).last("verdict")["group"];
    let runs = "[[runs]]\nscenario = 'two_circumstances'\nseeds = '1..2'\nstrategy = 'dense'";
    fs::write(project.path("suite.toml"), format!("{runs}\n[[known]]\ngroup = {first}\nreason = 'later'"))
        .unwrap();

    let swept = project.sh("seedbed sweep suite.toml --build ./build --json --audit 100").exits(100);

    assert!(failures(&swept).iter().map(|failure| failure["shrunk"].is_null()).eq([true, false]));
    assert_eq!(
        each(&swept, "checksum"),
        each(&project.run(&format!("{RUN} --known suite.toml")), "checksum")
    );
    let summary = swept.last("summary");
    assert_eq!([&summary["audits"], &summary["audit_mismatches"]], [1, 0]);
}

#[test]
fn the_seed_chooses_a_few_known_failures_to_be_shrunk() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let series = Series { strategy: Strategy::Dense, ..Series::new("two_circumstances", Seeds::only(1)) };
    let red = runner.run(&series.run(1)).unwrap().verdict;
    runner.set_known(red.failures.iter().map(|failure| failure.group()).collect());

    let is_shrunk =
        |seed| runner.run(&series.run(seed)).unwrap().verdict.failures.iter().any(|it| it.shrunk.is_some());
    assert!((0..5000).position(is_shrunk).is_some_and(|first| first > 1));
}
