//! An artifact stays small, and every command works whether it holds a schedule or its digest.

use std::fs;

use seedbed::{Outcome, Sim};
use seedbed_format::log::Entry;
use seedbed_format::{Artifact, Digest, GroupId, StoredSchedule, Trace, Which};
use seedbed_runner::{Build, Options, Runner};

use crate::fixture::Project;
use crate::planted::Asker;

/// The artifact of a failure that comes after this many decisions.
fn failure_after(project: &Project, restarts: u32) -> (String, Trace) {
    let verdict = project.run(&format!("long --seed 7 --set restarts={restarts}")).exits(100).last("verdict");
    let file = verdict["artifact"].as_str().unwrap().to_owned();
    let trace = Trace::read(&project.path(&file)).unwrap();
    (file, trace)
}

/// Tries every command that needs one of a failure's schedules, which has this many decisions.
fn every_command_works(project: &Project, file: &str, which: Which, decisions: u32) {
    let trace = Trace::read(&project.path(file)).unwrap();
    let hash = trace.artifact().unwrap().get(which).log.hash.to_string();
    let shrunk = if which == Which::Shrunk { "--shrunk" } else { "" };
    let seedbed =
        |command: &str, more: &str| project.sh(&format!("seedbed {command} {file} {shrunk} {more}"));

    assert_eq!(seedbed("replay", "--json").exits(100).last("replay")["log_hash"], hash);
    assert_eq!(seedbed("log", "--json --last 1").exits(0).last("log")["log_hash"], hash);
    // A stand-in for gdb, which shows the attempt that it was handed.
    let gdb = "printf '#!/bin/sh\\nfor a; do case $a in run*) set -- $a; wc -c < $3;; esac; done' > gdb";
    let debug =
        project.sh(&format!("{gdb}; chmod +x gdb; PATH=.:$PATH seedbed debug {file} {shrunk}")).exits(0);
    assert!(debug.stdout.trim().parse::<u32>().unwrap() > decisions * 8);

    project.sh("cp build changed && echo >> changed").exits(0);
    for build in ["./build", "./changed"] {
        let adapted = seedbed("replay", &format!("--adapt --build {build} --json")).exits(100);
        assert_eq!(adapted.last("replay")["log_hash"], hash);
    }
    seedbed("replay", "--adapt --build ./changed --set fixed=true").exits(0);

    project.sh(&format!("seedbed view {file}")).exits(0);
    assert!(fs::read_to_string(project.path("failure.html")).unwrap().contains("\"original\""));
    let kept = project.sh(&format!("seedbed keep {file} --json")).exits(0).last("kept");
    let kept = kept["path"].as_str().unwrap();
    project.sh(&format!("seedbed replay '{kept}' --shrunk --adapt --build ./changed")).exits(100);
}

#[test]
fn a_short_original_schedule_is_stored_whole() {
    let project = Project::new();
    let (file, trace) = failure_after(&project, 500);
    assert!(trace.digested(Which::Original).is_none());
    every_command_works(&project, &file, Which::Original, 500);
}

#[test]
fn a_long_original_schedule_is_stored_as_its_digest_and_regenerated() {
    let project = Project::new();
    let (file, trace) = failure_after(&project, 2000);
    assert!(trace.digested(Which::Original).is_some() && trace.digested(Which::Shrunk).is_none());
    assert!(trace.encode().len() < 4 << 10);
    every_command_works(&project, &file, Which::Original, 2000);
}

#[test]
fn a_shrink_that_stalls_still_gives_a_small_artifact() {
    let project = Project::new();
    let (_, Trace { mut run, .. }) = failure_after(&project, 20_000);
    run.parameters.insert("needed".into(), "19000".into());
    let build = Build::open(&project.path("build")).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 0, ..Options::default() }).unwrap();
    let stalled = runner.run(&run).unwrap();

    assert_eq!(stalled.verdict.failures[0].shrunk.unwrap().decisions, 20_000);
    assert!(stalled.file.len() < 128 << 10);
    fs::write(project.path("target/seedbed/stalled"), stalled.file).unwrap();
    every_command_works(&project, "target/seedbed/stalled", Which::Shrunk, 20_000);
}

#[test]
fn adapting_a_digested_schedule_asks_for_the_build_that_made_it() {
    let project = Project::new();
    let (file, _) = failure_after(&project, 2000);
    project.sh(&format!("cp {file} alone && cp build changed && echo >> changed")).exits(0);
    project.sh("seedbed replay alone --adapt --build ./changed").exits(2).says("can regenerate it");
    project.sh("seedbed replay alone --adapt --build ./changed --shrunk").exits(100);
    project.sh("seedbed replay alone --adapt --build ./build").exits(100);
}

#[test]
fn a_regenerated_schedule_must_have_the_stored_digest_and_log() {
    let project = Project::new();
    let (_, trace) = failure_after(&project, 2000);
    let doctor = |edit: &dyn Fn(&mut Artifact)| {
        let mut trace = trace.clone();
        let artifact = trace.artifact_mut().unwrap();
        edit(artifact);
        fs::write(project.path("doctored"), trace.encode()).unwrap();
        project.sh("seedbed log doctored --build ./build").exits(107);
        project.sh("seedbed replay doctored --build ./build").exits(107)
    };
    let digest = Digest::of(b"something else");
    doctor(&|it| it.original.schedule = StoredSchedule::Digested { digest, decisions: 2000 })
        .says("not its schedule");
    doctor(&|it| it.original.log.hash = digest).says("DIVERGED");
}

#[test]
fn a_huge_message_and_too_many_last_events_are_cut() {
    let project = Project::new();
    let verdict = project.run("wordy --seed 7").exits(100).last("verdict");
    let trace = Trace::read(&project.path(verdict["artifact"].as_str().unwrap())).unwrap();
    assert!(trace.encode().len() < 32 << 10);

    let Artifact { shrunk, last_events, .. } = trace.artifact().unwrap().clone();
    let events: Vec<Entry> = last_events.into_iter().cycle().take(100_000).collect();
    let kept = Artifact::of_one(shrunk, events.clone()).last_events;
    assert!((1000..events.len() / 2).contains(&kept.len()) && events.ends_with(&kept));
}

#[test]
fn a_divergence_among_huge_events_has_a_small_file_that_shows_it() {
    let project = Project::new();
    let file =
        project.path(project.run("bulky --seed 0").exits(107).last("verdict")["artifact"].as_str().unwrap());
    assert!(file.metadata().unwrap().len() < 1 << 20);
    let seedbed_format::Evidence::Diverged(found) = Trace::read(&file).unwrap().evidence else { panic!() };
    assert!(found.at.is_some() && found.first.entries != found.second.entries);
}

/// The first situation never comes about. Each other one does in every second seed.
#[seedbed::scenario(params(situations = 40_000))]
fn many_situations(sim: &mut Sim<Asker>) -> Outcome {
    for number in 0..sim.param::<u64>("situations")? {
        let holds = number > 0 && (number + sim.seed()).is_multiple_of(2);
        sim.sometimes(&format!("the situation with the number {number}"), holds);
    }
    Ok(())
}

#[test]
fn a_run_with_a_great_many_sometimes_has_one_verdict_under_run_and_sweep() {
    let project = Project::new();
    fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'many_situations'\nseeds = 2").unwrap();
    let sweep = project.sh("seedbed sweep suite.toml --build ./build --json");
    for said in [sweep, project.run("many_situations --seeds 2")] {
        let summary = said.exits(100).last("summary");
        let id = GroupId::of_sometimes("the situation with the number 0");
        assert_eq!((&summary["pass"], &summary["unmet_ids"]), (&2.into(), &serde_json::json!([id])));
    }
    project.run("many_situations --seed 0 --set situations=50001").exits(100).says("at most 50000 different");
}

#[seedbed::scenario(params(own = 1, ..seedbed::discovery::Network::STOCK.parameters()))]
fn stock_sized(sim: &mut Sim<Asker>) -> Outcome {
    sim.check("it is only listed", true)
}

#[test]
fn the_stock_scenario_has_time_for_a_large_run_without_asking() {
    let runner =
        Runner::start(&Build::open(&std::env::current_exe().unwrap()).unwrap(), Options::default()).unwrap();
    let limits = ["stock_sized", "many_situations"].map(|name| runner.scenario(name).unwrap().wall_limit);
    assert_eq!(limits, [Some(seedbed::secs(300)), None]);
}

#[seedbed::scenario]
fn long_names(sim: &mut Sim<crate::planted::Asker>) -> Outcome {
    sim.check(&"held ".repeat(1 << 20), true)?;
    sim.check(&"failed ".repeat(1 << 20), false)
}

#[test]
fn long_names_of_checks_do_not_make_an_artifact_large() {
    let project = Project::new();
    let verdict = project.run("long_names --seeds 1").exits(100).last("verdict");
    let file = verdict["artifact"].as_str().unwrap();
    assert!(std::fs::metadata(project.path(file)).unwrap().len() < 1 << 20);
    project.sh(&format!("seedbed replay {file} --shrunk")).exits(100);
}
