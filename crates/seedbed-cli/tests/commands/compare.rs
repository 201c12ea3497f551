//! `seedbed compare`, and `seedbed run --for`.

use std::fs;

use seedbed_format::Trace;
use seedbed_report::SweepRecord;
use serde_json::Value;

use crate::fixture::{Project, Said};
use crate::known::budget;

fn night(project: &Project, name: &str, arguments: &str) -> Said {
    project.run(&format!("polls --strategy dense --out {name} {arguments}"))
}

/// The status of each group, after its check's name.
fn statuses(said: &Said) -> Vec<String> {
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let mut all =
        Vec::from_iter(said.all("group").iter().map(|one| text(&one["check"]) + " " + &text(&one["status"])));
    all.dedup();
    all
}

#[test]
fn a_bug_that_comes_is_new_and_one_that_goes_is_gone() {
    let project = Project::new();
    night(&project, "monday", "--seeds 0..30").exits(100);
    night(&project, "tuesday", "--seeds 0..30 --set takes_twice=true").exits(100);
    // The folders are read elsewhere than they were written, as after a download.
    project.sh("mkdir moved && mv monday tuesday moved").exits(0);
    let said = project.sh("seedbed compare moved/monday moved/tuesday --json").exits(100).says("NEW");
    assert_eq!(statuses(&said), ["taken-once new", "taken-in-time still"]);
    project.sh(&format!("seedbed replay {} --shrunk", said.all("group")[0]["artifact"])).exits(100);
    let said = project.sh("seedbed compare moved/tuesday moved/monday --json").exits(0);
    assert_eq!(statuses(&said), ["taken-once gone", "taken-in-time still"]);
}

#[test]
fn a_group_that_one_night_missed_by_luck_is_still_there() {
    let project = Project::new();
    // The lucky night has one seed, which passes. Its wait at boot is a harmless difference.
    project.run("polls --strategy dense --seeds 0..40 --out busy").exits(100);
    let passes =
        |seed: &u64| night(&project, "lucky", &format!("--seed {seed} --set boot_wait=3")).status == 0;
    (0..100).find(passes).unwrap();
    for nights in ["lucky busy", "busy lucky"] {
        let said = project.sh(&format!("seedbed compare {nights} --json")).exits(0).says("build too");
        assert_eq!(statuses(&said), ["taken-in-time still"]);
    }
    fs::remove_dir_all(project.path("lucky/builds")).unwrap();
    project.sh("seedbed compare lucky busy").exits(106).says("was not tried on the old build");
}

#[test]
fn a_build_that_is_killed_leaves_a_group_undecided() {
    let project = Project::new();
    night(&project, "busy", "--seeds 0..40").exits(100);
    let [fate, build] = ["fate", "build"].map(|name| project.path(name).display().to_string());
    fs::write(project.path("script"), format!("#!/bin/sh\n. '{fate}'\nexec '{build}'")).unwrap();
    let lucky = "seedbed run polls --build ./mortal --seed 0 --set takes_late=false --out lucky";
    project.sh(&format!("touch fate && install script mortal && {lucky}")).exits(0);
    project.sh("seedbed compare lucky busy").exits(100);

    // It dies as it starts, and then at its first request.
    for death in ["kill -9 $$".into(), format!("head -c 1 | '{build}'; kill -9 $$")] {
        fs::write(&fate, death).unwrap();
        let said = project.sh("seedbed compare lucky busy --json").exits(106).says("cut short");
        assert_eq!(statuses(&said), ["taken-in-time undecided"]);
    }
}

#[test]
fn a_group_whose_examples_fail_on_both_builds_hides_no_new_bug() {
    let project = Project::new();
    night(&project, "monday", "--seeds 0..20").exits(100);
    // A byte at its end makes another build of the same code.
    project.sh("cp build edited && echo >> edited && mv edited build").exits(0);
    night(&project, "tuesday", "--seeds 20..40").exits(100);
    let said = project.sh("seedbed compare monday tuesday --json").exits(0);
    assert_eq!(statuses(&said), ["taken-in-time still"]);
    let record: Value =
        serde_json::from_slice(&fs::read(project.path("monday/report.json")).unwrap()).unwrap();
    let examples = record["groups"][0]["examples"].as_array().unwrap();
    assert!(examples.len() > 1);
    assert!(examples.iter().all(|name| project.path("monday").join(name.as_str().unwrap()).exists()));
}

#[test]
fn a_known_group_whose_size_changes_is_shown() {
    let project = Project::new();
    let groups = night(&project, "monday", "--seeds 0..40").all("group");
    let table = |group: &Value| format!("[[known]]\ngroup = {}\nreason = 'later'\n", group["id"]);
    fs::write(project.path("known.toml"), String::from_iter(groups.iter().map(table))).unwrap();
    // The node spends all but the end of the run waiting, so its bug becomes rare.
    night(&project, "tuesday", "--seeds 0..40 --set boot_wait=1850 --known known.toml").exits(0);
    let said = project.sh("seedbed compare monday tuesday --json").exits(0).says("FEWER");
    assert_eq!(said.all("group")[0]["size_changed"], true);
    assert_eq!(project.sh("seedbed compare monday monday --json").last("group")["size_changed"], false);
}

#[test]
fn a_red_night_that_filled_its_storage_is_no_pass_on_either_side() {
    let project = Project::new();
    night(&project, "whole", "--seeds 0..40").exits(100);
    let suite = "[[runs]]\nscenario = 'polls'\nstrategy = 'dense'\nseeds = '0..100000'";
    fs::write(project.path("suite.toml"), suite).unwrap();
    project.sh("seedbed sweep suite.toml --build ./build --storage-limit 1 --out full").exits(100);
    for nights in ["whole full", "full whole"] {
        project.sh(&format!("seedbed compare {nights}")).exits(106).says("did not judge").says("0 gone");
    }
}

#[test]
fn a_folder_without_a_report_is_bad_input() {
    Project::new().sh("seedbed compare . .").exits(2).says("report.json").says("--out");
}

#[test]
fn a_timed_run_counts_the_seeds_that_it_started() {
    let project = Project::new();
    let said = night(&project, "out", "--for 1ms --set takes_late=false").exits(0);
    let (summary, verdicts) = (said.last("summary"), said.all("verdict"));
    assert!(!verdicts.is_empty());
    assert_eq!((&summary["planned"], &summary["pending"]), (&verdicts.len().into(), &0.into()));
    let said = night(&project, "out", "--for 1h --seeds 0..3 --set takes_late=false").exits(0);
    assert_eq!(said.last("summary")["pass"], 3);
}

#[test]
fn a_timed_run_that_is_interrupted_has_a_pending_run() {
    let project = Project::new();
    // The first line of JSON shows that the command is running, and so is ready for the signal.
    let run = "seedbed run polls --build ./build --set takes_late=false --for 1h --jobs 1 --out out --json";
    project
        .sh(&format!("mkfifo lines; {run} >lines & {{ read line; kill $!; cat; }} <lines; wait $!"))
        .exits(1);
    assert!(fs::read_to_string(project.path("out/summary.md")).unwrap().starts_with("## INCONCLUSIVE"));
    // Passes that wait for their repeats are pending too.
    let pending = seedbed_report::SweepRecord::read(&project.path("out")).unwrap().unfinished;
    assert!(pending > 0);
    project.sh("seedbed compare out out").exits(106).says(&format!("did not judge {pending} run"));
}

#[test]
fn a_timed_run_that_fails_fast_calls_no_sometimes_unmet() {
    let said = Project::new().run("untaken_and_red --seeds 0..20 --for 1h --fail-fast").exits(100);
    assert_eq!(said.last("summary")["unmet"], serde_json::json!([]));
}

#[seedbed::scenario]
fn never_taken(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    sim.sometimes("the branch is taken", false);
    Ok(())
}

#[test]
fn a_sometimes_is_unmet_only_if_every_seed_had_time_to_start() {
    let project = Project::new();
    project.run("never_taken --seeds 0..3 --for 1h").exits(100);
    for seeds in ["--seeds 0..1000000", ""] {
        project.run(&format!("never_taken {seeds} --for 1ms")).exits(106).says("that had time");
    }
}

#[test]
fn the_examples_of_a_group_are_a_sample_of_all_its_runs() {
    let project = Project::new();
    let said = project.run("untaken_and_red --seeds 0..60 --out out").exits(100);
    let record = SweepRecord::read(&project.path("out")).unwrap();
    let seed = |name| Trace::read(&project.path("out").join(name)).unwrap().run.seed;
    let seeds = Vec::from_iter(record.groups[0].examples.iter().map(seed));
    assert_eq!(said.all("group")[0]["runs"], seeds.len());
    assert!(seeds[..20].iter().filter(|&&seed| seed >= 20).count() >= 10, "{seeds:?}");
}

#[test]
fn a_report_records_its_date_and_the_commit_and_features_of_its_build() {
    let project = Project::new();
    // This stands in for cargo's compiler, which would need minutes for a real build.
    let compiled = r#"{"target":{"name":"x","kind":["test"],"test":true},"profile":{"test":true},"features":["fast"],"executable":"build"}"#;
    let cargo = format!("#!/bin/sh\n[ $1 = test ] || exec '{}' \"$@\"\necho '{compiled}'", env!("CARGO"));
    fs::write(project.path("script"), cargo).unwrap();
    let commit =
        "git -c user.name=Ada -c user.email=ada@example.org -c commit.gpgsign=false commit -qm start";
    let start =
        format!("install script cargo && git init -q && git add lib.rs && {commit} && git rev-parse HEAD");
    let head = project.sh(&start).exits(0).stdout;
    let record = || {
        project.sh("CARGO=./cargo seedbed run polls --seed 0 --set takes_late=false --out out").exits(0);
        serde_json::from_slice::<Value>(&fs::read(project.path("out/report.json")).unwrap()).unwrap()
    };
    let clean = record();
    assert_eq!((&clean["commit"], &clean["features"][0]), (&head.trim().into(), &"fast".into()));
    assert!(humantime::parse_rfc3339(clean["date"].as_str().unwrap()).is_ok());
    assert!(fs::read_to_string(project.path("out/report.html")).unwrap().contains(head.trim()));

    fs::write(project.path("lib.rs"), "// An edit.").unwrap();
    assert_eq!(record()["commit"], format!("{}-dirty", head.trim()));
}

#[seedbed::scenario(params(load = 0))]
fn overloaded(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    let load: u32 = sim.param("load")?;
    sim.check("it copes", load < 90)
}

#[test]
fn an_example_keeps_its_parameters_if_the_other_night_could_have_drawn_them() {
    let project = Project::new();
    let night = |name, seeds, load| {
        project.run(&format!("overloaded --out {name} --seeds {seeds} --set load={load}"))
    };
    night("found", "0..100", "1..100").exits(100);
    night("wider", "100..104", "1..120").exits(0);
    night("narrower", "100..104", "1..50").exits(0);
    night("one_value", "100..104", "50").exits(0);
    project.run("overloaded --out default --seeds 100..104").exits(0);
    for (other, status, expected) in [
        ("wider", 0, "it copes still"),
        ("narrower", 106, "it copes undecided"),
        ("one_value", 106, "it copes undecided"),
        ("default", 106, "it copes undecided"),
    ] {
        for nights in [format!("found {other}"), format!("{other} found")] {
            assert_eq!(
                statuses(&project.sh(&format!("seedbed compare {nights} --json")).exits(status)),
                [expected]
            );
        }
    }
}

#[test]
fn a_group_that_is_gone_with_another_fixed_value_names_that_value() {
    let project = Project::new();
    night(&project, "old", "--seeds 0..20").exits(100);
    night(&project, "new", "--seeds 0..20 --set takes_late=false").exits(0);
    let said = project.sh("seedbed compare old new").exits(0);
    assert!((said.stdout + &said.stderr).contains("`takes_late` was its default, and was tried as false"));
}

#[test]
fn a_table_that_was_dropped_leaves_its_group_undecided() {
    let project = Project::new();
    let table = |load| format!("[[runs]]\nscenario = 'overloaded'\nseeds = 2\nset = {{ load = {load} }}\n");
    for (name, suite, status) in [("both", table(50) + &table(95), 100), ("one", table(50), 0)] {
        fs::write(project.path("suite.toml"), suite).unwrap();
        project.sh(&format!("seedbed sweep suite.toml --build ./build --out {name}")).exits(status);
    }
    for nights in ["both one", "one both"] {
        let said = project.sh(&format!("seedbed compare {nights} --json")).exits(106);
        assert_eq!(statuses(&said), ["it copes undecided"]);
    }
}

/// [`edit_build`] changes the last byte in a copy of this executable.
static EDITION: [u8; 21] = *b"edition of the bugs:0";

fn edit_build(project: &Project) {
    project.sh("LC_ALL=C sed 's/edition of the bugs:0/edition of the bugs:1/' build > edited").exits(0);
    project.sh("chmod +x edited && mv edited build").exits(0);
}

/// The edit takes the old bug out of reach of some seeds, and brings a new one to two.
#[seedbed::scenario]
fn two_bugs_in_one_group(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    let failing = if std::hint::black_box(&EDITION).ends_with(b"0") { 0..200 } else { 20..202 };
    sim.check("it copes", !failing.contains(&(sim.seed() % 400)))
}

#[test]
fn two_seeds_that_have_begun_to_fail_are_no_pass_although_as_many_others_have_stopped() {
    let project = Project::new();
    project.run("two_bugs_in_one_group --seeds 0..400 --out monday").exits(100);
    edit_build(&project);
    project.run("two_bugs_in_one_group --seeds 0..400 --out tuesday").exits(100);

    let group = project.sh("seedbed compare monday tuesday --json").exits(106).last("group");

    assert_eq!(group["newly_failing"], serde_json::json!({"runs": 2, "missed": 2, "untried": 0}));
    let example = Trace::read(&project.path(group["artifact"].as_str().unwrap())).unwrap();
    assert!(example.run.seed >= 200);
    project.run("two_bugs_in_one_group --seeds 420..600 --out fresh").exits(100);
    project.sh("seedbed compare monday fresh").says("its seeds are fresh, so a new bug could hide in 6.3%");
}

/// The old bug needs a very late answer. The edit brings another, for one that is a little late.
#[seedbed::scenario(faults = [delay])]
fn two_races_in_one_group(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    use seedbed::prelude::*;
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, crate::planted::Flaw::None));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(_)).within(secs(600))?;
    let (taken, is_edited) = (sim.view().now().elapsed(), std::hint::black_box(&EDITION).ends_with(b"1"));
    sim.check("it copes", taken < millis(if is_edited && sim.seed().is_multiple_of(16) { 100 } else { 500 }))
}

#[test]
fn a_seed_that_has_begun_to_fail_is_no_pass_although_a_longer_delay_finds_the_old_bug() {
    let project = Project::new();
    let night = |name| {
        project
            .run(&format!("two_races_in_one_group --strategy dense --seeds 17..300 --out {name}"))
            .exits(100)
    };
    let before = night("monday").last("summary")["fail"].as_u64();
    edit_build(&project);
    assert!(night("tuesday").last("summary")["fail"].as_u64() > before);

    let group = project.sh("seedbed compare monday tuesday --json").exits(106).last("group");

    assert!(group["newly_failing"]["missed"].as_u64() > Some(0), "{group}");
}

/// The old bug needs five losses. The edit brings one that needs a crowd, and so shrinks into the old one.
#[seedbed::scenario(faults = [drop], params(words = ""))]
fn a_large_bug_beside_a_small_one(sim: &mut seedbed::Sim<budget::Peer>) -> seedbed::Outcome {
    let (old, words) = ("stale:loss:0:5", sim.param::<String>("words")?);
    let is_edited = std::hint::black_box(&EDITION).ends_with(b"1");
    budget::beat(sim, &if is_edited { format!("{old} {words}:loss:14:0") } else { old.into() }, 14, 2)
}

/// What `compare` says of that group, after nights with these arguments.
fn beside_a_small_one(both: &str, [monday, tuesday]: [&str; 2]) -> Value {
    let project = Project::new();
    project.run(&format!("a_large_bug_beside_a_small_one {both} {monday} --out monday")).exits(100);
    edit_build(&project);
    project.run(&format!("a_large_bug_beside_a_small_one {both} {tuesday} --out tuesday")).exits(100);
    project.sh("seedbed compare monday tuesday --json").last("group")
}

#[test]
fn a_new_bug_in_other_words_is_new_although_its_examples_shrink_into_the_old_one() {
    let group =
        beside_a_small_one("--strategy dense --set words=overflow", ["--seeds 0..6", "--seeds 6..12"]);
    assert_eq!(group["status"], "new", "{group}");
}

#[test]
fn a_seed_that_has_begun_to_fail_is_tried_under_its_own_schedule() {
    let group = beside_a_small_one("--strategy plain --set words=stale --seeds 20..32", ["", ""]);
    let begun = &group["newly_failing"];
    assert!(begun["runs"].as_u64() > Some(3) && begun["missed"] == begun["runs"], "{group}");
}

#[seedbed::scenario(params(defect = false, load = 0, length = 0))]
fn overloaded_or_broken(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    let (defect, load, _): (bool, u32, u32) =
        (sim.param("defect")?, sim.param("load")?, sim.param("length")?);
    sim.check("it copes", !defect && load < 90)
}

#[test]
fn an_example_is_never_tried_with_a_planted_defect_and_other_settings_are_named() {
    let project = Project::new();
    let night = |name: &str, seeds: u32, settings: &str| {
        let table = format!("[[runs]]\nscenario = 'overloaded_or_broken'\nseeds = {seeds}\nset =");
        let suite = format!("{table} {{ {settings} }}\n{table} {{ defect = true }}\nfails = 'it copes'");
        fs::write(project.path("suite.toml"), suite).unwrap();
        project.run(&format!("--suite suite.toml --out {name}"))
    };
    night("monday", 2, "load = 50, length = 3").exits(0);
    night("tuesday", 2, "load = 95, length = 4").exits(100);
    project.sh("seedbed compare monday tuesday").exits(100).says("FAIL 1 new");

    // This night missed the group, although its own settings reach it.
    night("lucky", 2, "load = 99, length = 4").exits(100);
    let mut record = SweepRecord::read(&project.path("lucky")).unwrap();
    record.groups.clear();
    fs::write(project.path("lucky/report.json"), serde_json::to_vec(&record).unwrap()).unwrap();
    project.sh("seedbed compare lucky tuesday").says("build too; `load` was 95, and was tried as 99");
}

/// Panics in words that the edit changes.
struct Loser;

impl seedbed::Node for Loser {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn boot(&is_edited: &bool, _: &mut seedbed::Context<()>) -> Self {
        panic!("lost {}", if is_edited { "oospo" } else { "tulip" })
    }

    fn on_datagram(&mut self, _: &mut seedbed::Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn loses_a_name(sim: &mut seedbed::Sim<Loser>) -> seedbed::Outcome {
    sim.start("ada", std::hint::black_box(&EDITION).ends_with(b"1"));
    sim.run_for(seedbed::prelude::secs(1))
}

#[test]
fn a_panic_that_the_old_night_listed_by_its_site_is_not_new() {
    let project = Project::new();
    let site = &project.run("loses_a_name --seed 0").last("group")["site_id"];
    let entry = format!("[[known]]\ngroup = {site}\nreason = 'later'\nwide = true\nends_run = true");
    fs::write(project.path("known.toml"), entry).unwrap();
    project.run("loses_a_name --seeds 2 --known known.toml --out monday").exits(0);
    edit_build(&project);
    project.run("loses_a_name --seeds 2 --known known.toml --out tuesday").exits(0);

    let groups = project.sh("seedbed compare monday tuesday --json").all("group");

    let of_tuesday = groups.iter().find(|group| group["runs"] == 2).unwrap();
    assert_eq!((&of_tuesday["status"], &of_tuesday["trial"]), (&"still".into(), &Value::Null));
}
