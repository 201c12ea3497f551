//! New failures go first, in `run` and on a fleet. Known ones wait, and no verdict depends on that.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use seedbed::prelude::*;
use seedbed::{Happening, Monitor, Review, Seen};
use seedbed_format::{Digest, KnownFailures, Seeds, Series, Verdict};
use seedbed_runner::{Build, Options, Runner, Triage, Tried};
use serde_json::Value;

use super::{Fleet, Worker, until};
use crate::fixture::{Project, Said};
use crate::planted::{Asker, Flaw, hardware_random};

/// Fails `check` at every answer.
struct Forbids(&'static str);

impl Monitor<u32> for Forbids {
    fn observe(&mut self, seen: &Seen<'_, u32>, review: &mut Review<'_>) {
        if matches!(seen.what, Happening::Event(_)) {
            review.fail(self.0, "it was answered", "an answer", &[seen.node]);
        }
    }
}

/// Two of three seeds fail `old`, and the seed `new_at` fails `new` after that. With `stubborn` they come in the other
/// order, and the shrinking of `old` never ends.
#[seedbed::scenario(faults = [duplicate], params(new_at = 10, stubborn = false, leaks = false))]
fn old_and_new(sim: &mut Sim<Asker>) -> Outcome {
    let (new_at, is_stubborn, leaks): (u64, bool, bool) =
        (sim.param("new_at")?, sim.param("stubborn")?, sim.param("leaks")?);
    sim.allow_any_workload();
    let background = sim.start_many(3, Flaw::None);
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, Flaw::None));
    let mut checks = [("old", !sim.seed().is_multiple_of(3)), ("new", sim.seed() == new_at)];
    checks.rotate_left(is_stubborn.into());
    for (asker, (check, fails)) in [ada, cy].into_iter().zip(checks) {
        while is_stubborn && check == "old" && background.iter().all(|&node| sim.view().boots(node) == 0) {
            std::hint::spin_loop();
        }
        if fails {
            sim.monitor(Forbids(check));
        }
        sim.command(asker, sim.view().address(bob));
        sim.run_for(secs(1))?;
    }
    if leaks {
        sim.run_for(micros(1 + hardware_random() % 1_000_000))?;
        sim.command(bob, sim.view().address(ada));
    }
    sim.run_for(secs(1))
}

/// Writes `suite.toml`, which has these runs and lists `old`.
fn write_suite(project: &Project, runs: &str) {
    let group = project.run("old_and_new --seed 1").exits(100).last("group")["id"].clone();
    let suite =
        format!("[[runs]]\nscenario = 'old_and_new'\n{runs}\n[[known]]\ngroup = {group}\nreason = 'old'");
    fs::write(project.path("suite.toml"), suite).unwrap();
}

/// The checksum of each run's file, when each is executed to its verdict by itself.
fn checksums_without_a_queue(project: &Project, seeds: Range<u64>) -> BTreeMap<u64, String> {
    let mut runner =
        Runner::start(&Build::open(&project.path("build")).unwrap(), Options::default()).unwrap();
    runner.set_known(KnownFailures::read(&project.path("suite.toml")).unwrap().symptoms_for("old_and_new"));
    let run = |seed| Series::new("old_and_new", Seeds::only(seed)).run(seed);
    seeds.map(|seed| (seed, runner.run(&run(seed)).unwrap().verdict.checksum.to_string())).collect()
}

fn checksums(said: &Said) -> BTreeMap<u64, String> {
    let pair = |line: Value| (line["run"].as_u64().unwrap(), line["checksum"].as_str().unwrap().to_owned());
    said.all("verdict").into_iter().map(pair).collect()
}

/// Checks that the one `failure` line is of run 10, and comes before its verdict and that of a known failure before it.
fn assert_new_goes_first(project: &Project, said: &Said) {
    let lines = Vec::from_iter(said.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let place = |kind: &str, run: u64| lines.iter().position(|it| it["type"] == kind && it["run"] == run);
    let [failure] = &said.all("failure")[..] else { panic!("{}", said.stdout) };
    let (told, own) = (place("failure", 10).unwrap(), place("verdict", 10).unwrap());
    assert!(told < own && place("verdict", 8).is_none_or(|known| told < known), "{}", said.stdout);
    for field in ["group", "check", "shrunk"] {
        assert_eq!(failure[field], lines[own]["failures"][1][field]);
    }
    let replay = project.sh(&format!("seedbed replay {} --shrunk --json", failure["artifact"])).exits(100);
    assert_eq!(replay.last("replay")["check"], "new");
}

#[test]
fn a_new_failure_goes_before_known_ones_and_no_verdict_changes() {
    let project = Project::new();
    write_suite(&project, "seeds = 30");
    let run =
        |options| project.run(&format!("old_and_new --seeds 30 --known suite.toml {options}")).exits(100);
    let expected = checksums_without_a_queue(&project, 0..30);

    let alone = run("--jobs 1 --out out");
    assert_new_goes_first(&project, &alone);
    assert_eq!((checksums(&alone), checksums(&run("--jobs 4"))), (expected.clone(), expected));

    for jobs in ["--fail-fast --jobs 1", "--fail-fast --jobs 4"] {
        let stopped = run(jobs);
        assert_new_goes_first(&project, &stopped);
        assert!(
            stopped
                .all("verdict")
                .iter()
                .map(|line| &line["run"])
                .eq([0, 3, 6, 9, 10].map(Value::from).iter())
        );
        assert_eq!(stopped.last("summary")["pending"], 25);
    }
}

#[test]
fn a_command_is_green_only_once_its_queue_is_empty() {
    let project = Project::new();
    write_suite(&project, "seeds = 100_000\nset = { new_at = 1_000_000 }");
    let run = "seedbed run old_and_new --known suite.toml --set new_at=1000000 --jobs 2";
    for command in [run, &format!("{run} --fail-fast"), "seedbed sweep suite.toml"] {
        let said = project.sh(&format!("{command} --for 500ms --build ./build --json")).exits(0);
        assert!(checksums(&said).into_keys().eq(0..said.all("verdict").len() as u64), "{command}");
        assert_eq!(said.last("summary")["pending"], 0);
    }
}

#[test]
fn a_queued_run_that_does_not_repeat_is_not_green() {
    let project = Project::new();
    write_suite(&project, "seeds = 1");
    let said =
        project.run("old_and_new --seeds 1..4 --set leaks=true --known suite.toml --jobs 1").exits(107);
    assert!(said.all("verdict").iter().all(|line| line["outcome"] == "diverged"), "{}", said.stdout);
}

/// A worker that takes a queued run has only the ledger's alarms of its first execution.
#[test]
fn the_alarms_of_a_queued_run_with_one_failure_contradict_another_log_behind_it() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let run = Series::new("old_and_new", Seeds::only(1)).run(1);
    let verdict = runner.run(&run).unwrap().verdict;
    runner.set_known(verdict.failures.iter().map(|failure| failure.group()).collect());
    let triage = Triage { may_wait: &|| true, on_unshrunk: &drop, on_shrunk: &drop };
    let mut raised = Vec::new();

    let tried = runner.try_run_with_notices(&run, |_, later| raised.extend(later), drop, Some(triage));

    assert!(matches!(tried, Ok(Tried::Postponed(_))) && verdict.failures.len() == 1);
    let elsewhere = Verdict { continued: Some(Digest::of(b"another log")), ..verdict.clone() };
    assert!(!raised.iter().any(|later| later.is_hidden_by(&verdict)));
    assert!(raised.iter().any(|later| later.is_hidden_by(&elsewhere)));
}

/// Sends SIGTERM to a command once it has printed a line with these words.
fn stopped_at(project: &Project, arguments: &str, words: &str) -> Said {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seedbed"));
    command.args(arguments.split(' ')).args(["--build", "./build", "--out", "out", "--json"]);
    let stderr = fs::File::create(project.path("stderr")).unwrap();
    command.current_dir(project.path("")).process_group(0).stdout(Stdio::piped()).stderr(stderr);
    let mut child = command.spawn().unwrap();
    let (mut reader, mut stdout) = (BufReader::new(child.stdout.take().unwrap()), String::new());
    while !stdout.contains(words) {
        assert!(reader.read_line(&mut stdout).unwrap() > 0, "`{words}` is not in:\n{stdout}");
    }
    kill_process_group(Pid::from_child(&child), Signal::TERM).unwrap();
    reader.read_to_string(&mut stdout).unwrap();
    let status = child.wait().unwrap().code().unwrap();
    Said { status, stdout, stderr: fs::read_to_string(project.path("stderr")).unwrap() }
}

#[test]
fn an_interruption_leaves_the_queue_pending() {
    let project = Project::new();
    write_suite(&project, "seeds = 1");
    let arguments = "run old_and_new --known suite.toml --set stubborn=true --set new_at=1000000 --jobs 1";
    for seeds in ["--seeds 0..3000", "--for 1h"] {
        // The first verdict shows that the runs before it have been executed.
        let said = stopped_at(&project, &format!("{arguments} {seeds}"), "verdict").exits(1);
        assert!(said.last("summary")["pending"].as_u64() > Some(0));
        said.says("INCONCLUSIVE");
    }
}

#[test]
fn a_new_failure_is_told_and_kept_while_a_known_one_of_its_run_is_still_being_shrunk() {
    let project = Project::new();
    write_suite(&project, "seeds = [10]\nset = { stubborn = true }");
    for arguments in ["run old_and_new --known suite.toml --set stubborn=true --seed 10", "sweep suite.toml"]
    {
        let said = stopped_at(&project, arguments, r#""type":"failure""#).exits(100).says("shrunk in part");
        assert!(said.all("verdict").is_empty());
        let replay =
            project.sh(&format!("seedbed replay {} --shrunk --json", said.last("failure")["artifact"]));
        assert_eq!(replay.exits(100).last("replay")["check"], "new");
    }
}

#[test]
fn a_fleet_gives_the_same_verdicts_although_every_process_dies_with_a_full_queue() {
    const RUNS: u64 = 600;
    let fleet = Fleet::start(0);
    let project = &fleet.project;
    write_suite(project, &format!("seeds = {RUNS}"));
    let submitted = fleet.seedbed("sweep suite.toml --build ./build --detach").exits(0);
    let id = submitted.last("submitted")["sweep"].as_str().unwrap().to_owned();
    let until_full = || {
        let unsaved = || fleet.seedbed(&format!("verdicts {id}")).stderr.matches("is not saved").count();
        until(|| (unsaved() >= 20).then_some(()));
    };

    let mut worker = fleet.add_worker();
    until_full();
    drop(std::mem::replace(&mut worker, fleet.add_worker()));
    until_full();
    let restart = |line: &Value| {
        let pid = Pid::from_raw(line["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
        until(|| (!fs::exists(format!("/proc/{}", line["pid"])).unwrap_or(false)).then_some(()));
        let argv = Vec::from_iter(line["argv"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()));
        Worker(Command::new(argv[0]).args(&argv[1..]).spawn().unwrap())
    };
    let _coordinators = Vec::from_iter(fleet.coordinators.iter().map(restart));

    let said = fleet.seedbed(&format!("wait {id}")).exits(100);
    assert_eq!(checksums(&said), checksums_without_a_queue(project, 0..RUNS));
    assert_new_goes_first(project, &said);
}
