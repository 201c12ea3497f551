//! What makes each night new, and what it remembers: other seeds, tables that must fail, and kept regressions.

use std::collections::BTreeSet;
use std::fs;

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use super::{FIXED, Fleet, RACE, hashes, sweep_locally, write_suite};
use crate::fixture::{Project, Said};

fn seeds(said: &Said) -> BTreeSet<u64> {
    said.all("verdict").iter().map(|line| line["seed"].as_str().unwrap().parse().unwrap()).collect()
}

fn assert_reports_say(project: &Project, text: &str) {
    for name in ["report.html", "report.json", "summary.md", "junit.xml"] {
        assert!(fs::read_to_string(project.path("out").join(name)).unwrap().contains(text), "{name}");
    }
}

#[test]
fn an_offset_is_added_to_every_seed() {
    let project = Project::new();
    let runs = "scenario = 'duplicate'\nseeds = ['0..3', 7]\nset = { fixed = true }";
    let swept = sweep_locally(&project, runs, "--seed-offset 1_000").exits(0);
    assert_eq!(seeds(&swept), [1000, 1001, 1002, 1007].into());
    let run = project.run("duplicate --set fixed=true --seeds 990..993 --seed-offset 10").exits(0);
    assert_eq!(hashes(&run), hashes(&swept)[..3]);

    let too_far = format!("--seed-offset {}", u64::MAX - 6);
    sweep_locally(&project, runs, &too_far).exits(2).says("past");
    project.run(&format!("duplicate --seed 7 {too_far}")).exits(2).says("past");
}

#[test]
fn a_table_that_must_fail_is_green_only_if_each_cell_fails_its_check() {
    let project = Project::new();
    let sweep = |runs: &str| sweep_locally(&project, runs, "--out out");
    let caught = sweep(&format!("{RACE}\nfails = ['other', 'answered-once']\n[[runs]]\n{FIXED}")).exits(0);
    let summary = caught.last("summary");
    assert!(summary["fail"].as_u64() > Some(0) && summary["fail"] == summary["expected"], "{summary}");
    assert!(caught.all("group").is_empty() && caught.all("failure").is_empty());
    project.sh("cp -r out last && seedbed compare last out").exits(0);

    sweep(&format!("{RACE}\nfails = 'other'")).exits(100).says("must fail `other`, and none did");
    sweep(&format!("{RACE}\nfails = 'answered-once'\nmatrix = {{ fixed = [false, true] }}")).exits(100);
    assert_reports_say(&project, "one of runs 60 to 119 must fail");
    sweep("scenario = 'misspelt'\nseeds = 2\nfails = 'few answers'").exits(100);
    for bad in ["true", "[]", "''"] {
        sweep(&format!("{RACE}\nfails = {bad}")).exits(2).says("bad `fails`");
    }
}

#[test]
fn a_table_that_must_fail_excuses_no_other_and_no_divergence() {
    let fleet = Fleet::start(1);
    let wait = |runs: &str| fleet.seedbed(&format!("wait {}", fleet.submit(runs, "")));
    let planted = format!("{RACE}\nfails = 'answered-once'\n");
    wait(&planted).exits(0);
    wait(&format!("{planted}[[runs]]\n{RACE}")).exits(100);
    wait("scenario = 'leak'\nseeds = 1\nfails = 'answered-once'").exits(107);
}

#[test]
fn a_sweep_tries_the_kept_regressions_of_its_build() {
    let fleet = Fleet::start(1);
    let project = &fleet.project;
    let sweep = |runs: &str, options: &str| {
        write_suite(project, runs);
        fleet.seedbed(&format!("sweep suite.toml --build ./build {options}"))
    };
    let (caught, file) = project.catch("");
    let kept = project.sh(&format!("seedbed keep {file} --json")).exits(0).last("kept")["path"].clone();

    // Every run of the sweep passes, and the code has the bug.
    let red = sweep(FIXED, "--out out").exits(100).says("is back");
    assert_eq!((&red.last("summary")["pass"], &red.last("regression")["file"]), (&60.into(), &kept));
    assert_reports_say(project, "is back");
    project.sh(&format!("seedbed replay {}", red.last("regression")["artifact"])).exits(100);
    let id = &sweep(FIXED, "--detach").exits(100).last("submitted")["sweep"];
    // The sweep has that result, so no package is needed.
    project.sh("mv seedbed-regressions away").exits(0);
    for command in ["wait", "verdicts"] {
        fleet.seedbed(&format!("{command} {id}")).exits(100).says("is back");
    }
    project.sh("mv away seedbed-regressions").exits(0);
    let far = tempfile::tempdir().unwrap();
    let sweep_in = |folder: &str, suite: &str| {
        let build = "--build \"$here/build\" --out \"$here/out\" --json";
        project.sh(&format!("here=$PWD; cd {folder}; CARGO=absent seedbed sweep {suite} {build}"))
    };
    let far = far.path().to_str().unwrap();
    sweep_in(".", "suite.toml").exits(100).says("is back");
    sweep_in(far, "\"$here/suite.toml\"").exits(100).says("is back");
    project.sh(&format!("cp suite.toml {far}")).exits(0);
    sweep_in(far, "suite.toml").exits(0);
    project
        .sh("for it in out/report.html out/summary.md; do grep 'Not tried: any kept' $it || exit; done")
        .exits(0);

    // Another checkout of the package has none, and then the same one.
    let (other, here) = (Project::new(), project.path(""));
    let from_other = format!("seedbed sweep {}/suite.toml --build ./build --out out --json", here.display());
    other.sh(&from_other).exits(100).says("is back");
    other.sh(&format!("cp -r {}/seedbed-regressions .", here.display())).exits(0);
    assert_eq!(other.sh(&from_other).exits(100).all("regression").len(), 1);

    let group = &caught.last("group")["id"];
    let listed = sweep(&format!("{FIXED}\n[[known]]\ngroup = {group}\nreason = 'later'"), "").exits(0);
    assert_eq!(listed.last("regression")["outcome"], "pass");
    sweep("scenario = 'latecomers'\nseeds = 1", "").exits(100).says("is back");

    let kept = kept.as_str().unwrap();
    let mut trace = Trace::read(kept.as_ref()).unwrap();
    fs::write(kept, "damaged").unwrap();
    sweep(FIXED, "").exits(2).says(kept);
    fs::remove_file(kept).unwrap();
    let mut foreign = trace.clone();
    foreign.run.scenario = "of_another_build".into();
    let gone = Regressions::of(&project.path(""), "commands").keep(&foreign).unwrap();
    sweep(FIXED, "").exits(106).says("there is no scenario `of_another_build`");
    fs::remove_file(gone).unwrap();
    foreign.recipe.get_or_insert_default().features = vec!["--all-features".into()];
    let gone = Regressions::of(&project.path(""), "commands").keep(&foreign).unwrap();
    sweep(FIXED, "").exits(106).says("there is no scenario `of_another_build`");
    fs::remove_file(gone).unwrap();
    trace.run.parameters.insert("gone".into(), "1".into());
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    sweep(FIXED, "").exits(106).says("cannot show that its bug is gone");
}

#[test]
fn a_group_has_not_come_back_if_the_night_between_lacked_its_table() {
    let project = Project::new();
    let racy = format!("{RACE}\n[[runs]]\n{FIXED}");
    sweep_locally(&project, &racy, "--out night1").exits(100);
    sweep_locally(&project, &FIXED.replace("0..60", "0..600"), "--out night2").exits(0);
    let said = project.sh("cp -r night1 night3 && cp -r night1 night4 && seedbed compare night? --json");
    let group = said.exits(0).last("group");
    let totals = Vec::from_iter(group["nights"].as_array().unwrap().iter().map(|night| &night["total"]));
    assert!(group["came_back"] == false && totals == [60, 0, 60, 60], "{group}");
}
