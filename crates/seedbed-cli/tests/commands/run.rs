//! `seedbed list` and `seedbed run`.

use std::fs;

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
use seedbed_format::{Digest, Evidence, RunOutcome, Seeds, Series, Trace};
use seedbed_runner::{Build, DisputeRole, Error, Options, Runner};

use crate::fixture::Project;

#[test]
fn scenarios_are_listed_with_their_defaults() {
    let said = Project::new().sh("seedbed list --build ./build --json").exits(0);
    let listed = said.all("scenario");
    let duplicate = listed.iter().find(|scenario| scenario["name"] == "duplicate").unwrap();
    assert_eq!(duplicate["parameters"], serde_json::json!({"fixed": "false", "asks": "true", "size": "1"}));
    assert!(duplicate["withheld"].is_array());
}

#[test]
fn every_seed_gets_one_verdict_and_the_same_one_whatever_the_jobs() {
    let project = Project::new();
    let verdicts = |jobs: u32| {
        let said =
            project.run(&format!("duplicate --strategy dense --seeds 10..70 --set size=1..9 --jobs {jobs}"));
        let mut verdicts: Vec<_> = (said.all("verdict").iter())
            .map(|line| (line["run"].as_u64(), line["seed"].to_string(), line["checksum"].to_string()))
            .collect();
        verdicts.sort();
        verdicts
    };
    let alone = verdicts(1);
    assert!(alone.iter().map(|verdict| verdict.0).eq((0..60).map(Some)));
    assert_eq!(alone, verdicts(4));
}

#[test]
fn the_fixed_node_passes_and_its_trace_is_small() {
    let project = Project::new();
    project.run("duplicate --strategy dense --seeds 0..300 --set fixed=true").exits(0);

    let verdict = project.run("duplicate --seed 7 --set fixed=true --traces").exits(0).last("verdict");
    let file = fs::read(project.path(verdict["artifact"].as_str().unwrap())).unwrap();
    assert_eq!(verdict["checksum"], Digest::of(&file).to_string());
    assert!(file.len() < 320, "{} bytes", file.len());
}

#[test]
fn a_failure_is_shrunk_to_its_two_nodes_and_one_duplicate() {
    let (said, _) = Project::new().catch("");
    let verdict = said.last("verdict");
    assert_eq!((&verdict["check"], &verdict["nodes"]), (&"answered-once".into(), &6.into()));
    assert_eq!(verdict["shrunk"], serde_json::json!({"nodes": 2, "decisions": 1}));
}

#[test]
fn failing_fast_finds_the_lowest_failing_seed_whatever_the_jobs() {
    let project = Project::new();
    assert_eq!(project.catch("--jobs 1").1, project.catch("--jobs 8").1);
}

#[test]
fn a_run_that_dies_is_tried_three_times_and_is_inconclusive() {
    let project = Project::new();
    let verdict = project.run("hoard --seed 1").exits(106).last("verdict");
    assert_eq!((&verdict["outcome"], &verdict["attempts"]), (&"inconclusive".into(), &3.into()));
    assert!(verdict["log_hash"].is_null());
    project.sh(&format!("seedbed replay {}", verdict["artifact"])).exits(106).says("inconclusive again");
}

#[test]
fn a_failure_that_does_not_replay_is_a_divergence_with_its_first_difference() {
    let project = Project::new();
    let verdict = project.run("leak --seed 1").exits(107).says("bob").last("verdict");

    let trace = Trace::read(&project.path(verdict["artifact"].as_str().unwrap())).unwrap();
    let Evidence::Diverged(divergence) = trace.evidence else { panic!("{trace:?}") };
    let [one, other] = [divergence.first, divergence.second]
        .map(|side| side.entries.into_iter().find(|entry| Some(entry.index) == divergence.at).unwrap());
    assert_eq!(one.what.datagram().unwrap().label.kind.name(), "Answer");
    assert_ne!(one.what, other.what);
    project.sh(&format!("seedbed replay {}", verdict["artifact"])).exits(107);
}

#[test]
fn an_audit_catches_a_leak_in_a_run_that_passed_and_clears_a_sound_one() {
    let project = Project::new();
    let build = Build::open(&project.path("build")).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let mut audit = |scenario: &str, name: &str, value: &str| {
        let mut run = Series::new(scenario, Seeds::only(1)).run(1);
        run.parameters.insert(name.into(), value.into());
        let passed = runner.try_run(&run).unwrap();
        assert_eq!(passed.verdict.outcome, RunOutcome::Pass);
        runner.audit(&passed.trace).unwrap()
    };
    assert!(audit("duplicate", "fixed", "true").is_none());
    assert_eq!(audit("leak", "fails", "false").unwrap().turn(), Some(DisputeRole::Auditor));
}

#[test]
fn a_kernel_that_withholds_a_guard_is_named_and_every_pass_is_repeated() {
    // As some containers do. The filter binds this thread and what it starts, and nothing else.
    let in_a_container = || {
        let (calls, refuse) =
            ([(libc::SYS_personality, Vec::new())], SeccompAction::Errno(libc::EPERM as u32));
        let filter =
            SeccompFilter::new(calls.into(), SeccompAction::Allow, refuse, TargetArch::x86_64).unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        let project = Project::new();
        project.run("leak --set fails=false --seed 1").exits(107).says("address randomisation");
        project.run("duplicate --set fixed=true --seeds 0..20").exits(0);
        // `run` repeats its first pass anyway. A worker's runner does so only for want of a guard.
        let mut runner =
            Runner::start(&Build::open(&project.path("build")).unwrap(), Options::default()).unwrap();
        let leaky = Series::new("leaks_and_passes", Seeds::only(1)).run(1);
        for strategy in [leaky.strategy, seedbed_format::Strategy::Exhaustive] {
            let run = seedbed_format::Run { strategy, ..leaky.clone() };
            assert_eq!(runner.try_run(&run).unwrap().verdict.outcome, RunOutcome::Diverged);
        }
    };
    std::thread::spawn(in_a_container).join().unwrap();
}

#[test]
fn a_cancelled_runner_gives_no_verdict() {
    let options = Options::default();
    let mut runner =
        Runner::start(&Build::open(&std::env::current_exe().unwrap()).unwrap(), options.clone()).unwrap();
    let run = Series::new("lucky", "1".parse().unwrap()).run(0);
    assert!(runner.run(&run).is_ok());
    options.cancel.cancel();
    assert!(matches!(runner.run(&run), Err(Error::Cancelled)));
}

#[test]
fn a_scenario_has_the_time_limit_that_it_asks_for_unless_the_command_gives_another() {
    let project = Project::new();
    project.run("impatient --seed 0").exits(106).says("50ms");
    project.run("impatient --seed 0 --wall-limit 70ms").exits(106).says("70ms");
    project.run("hasty --seed 0").exits(106).says("1ms");
    project.run("hasty --seed 0 --wall-limit 90s").exits(0);
}

#[test]
fn an_error_in_a_later_seed_does_not_overtake_a_failure() {
    Project::new().run("rejects_later_seeds --seeds 0..2 --fail-fast --jobs 2").exits(100);
    Project::new()
        .run("rejects_later_seeds --seeds 1..3 --fail-fast --jobs 2")
        .exits(2)
        .says("makes no sense");
}

#[test]
fn an_inconclusive_run_is_replayed_with_its_lower_limit() {
    let project = Project::new();
    std::fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'fails_when_large'\nseeds = 1").unwrap();
    for command in ["run fails_when_large --seed 0", "sweep suite.toml"] {
        let said = project
            .sh(&format!("seedbed {command} --build ./build --memory-limit 100 --wall-limit 77s --json"));
        let file = said.exits(106).last("verdict")["artifact"].as_str().unwrap().to_owned();
        let limits = seedbed_format::Trace::read(&project.path(&file)).unwrap().limits;
        assert_eq!((limits.time.map(|it| it.as_secs()), limits.memory), (Some(77), Some(100 << 20)));
    }
    let said = project.run("unhurried --seed 0 --wall-limit 1ms");
    let replay = format!("seedbed replay {}", said.exits(106).last("verdict")["artifact"]);
    project.sh(&replay).exits(106).says("Reproduced");
    project.sh(&format!("{replay} --wall-limit 90s")).exits(0);
}

#[test]
fn a_limit_on_memory_that_is_given_counts_even_if_it_is_the_usual_one() {
    let project = Project::new();
    let said = project.run("fails_when_large --seed 0 --set mib=200 --memory-limit 100").exits(106);
    let replay =
        |more: &str| project.sh(&format!("seedbed replay {} {more}", said.last("verdict")["artifact"]));
    replay("").exits(106);
    replay("--memory-limit 2048").exits(100);
}

#[test]
fn a_lower_limit_that_release_0_4_0_stored_only_in_its_reasons_is_used_too() {
    let project = Project::new();
    for run in
        ["unhurried --wall-limit 1ms", "unhurried --wall-limit 1500us", "fails_when_large --memory-limit 100"]
    {
        let said = project.run(&format!("{run} --seed 0")).exits(106);
        let file = project.path(said.last("verdict")["artifact"].as_str().unwrap());
        let trace = seedbed_format::Trace::read(&file).unwrap();
        std::fs::write(&file, seedbed_format::Trace { limits: Default::default(), ..trace }.encode())
            .unwrap();
        project.sh(&format!("seedbed replay {}", file.display())).exits(106).says("Reproduced");
    }
}
