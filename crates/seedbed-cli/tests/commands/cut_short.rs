//! A run with known failures is green only if it lists every failure that it had, and was not cut short.

use std::fs;
use std::hint::black_box;
use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::{Extent, KnownFailure, KnownFailures, Seeds, Series, Trace};
use seedbed_runner::{Build, Options, Runner};

use crate::fixture::{Project, Said};

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
enum Order {
    Say(u32),
    Allocate(usize),
    /// Reports that number or the next, by the toss of a real coin.
    Toss(u32),
    /// The same, for an abort.
    MayAbort,
    /// Sends a datagram to this address in every millisecond from now on.
    Beat(SocketAddr),
}

struct Servant(Option<SocketAddr>);

impl Node for Servant {
    type Config = ();
    type Command = Order;
    type Event = u32;

    fn boot((): &(), _: &mut Context<u32>) -> Self {
        Self(None)
    }

    fn on_command(&mut self, cx: &mut Context<u32>, order: Order) {
        let coin = || crate::planted::hardware_random() as u32 & 1;
        match order {
            Order::Say(number) => cx.emit(&number),
            Order::Allocate(mebibytes) => drop(black_box(Vec::<u8>::with_capacity(mebibytes << 20))),
            Order::Toss(number) => cx.emit(&(number + coin())),
            Order::MayAbort if coin() == 1 => std::process::abort(),
            Order::MayAbort => {}
            Order::Beat(peer) => {
                self.0 = Some(peer);
                self.on_timer(cx, 0);
            }
        }
    }

    fn on_timer(&mut self, cx: &mut Context<u32>, _: u64) {
        cx.send(self.0.unwrap(), b"?", crate::planted::Question);
        cx.set_timer(millis(1), 0);
    }

    fn on_datagram(&mut self, _: &mut Context<u32>, _: SocketAddr, _: &[u8]) {}
}

/// Fails `failures` checks, each at a node of its own. It then logs `chatter` more events, fails `last` more checks,
/// and allocates `mib`.
#[seedbed::scenario(faults = [drop], params(failures = 1, chatter = 0, last = 0, mib = 0))]
fn many_failures(sim: &mut Sim<Servant>) -> Outcome {
    let (failures, last, chatter): (u32, u32, u32) =
        (sim.param("failures")?, sim.param("last")?, sim.param("chatter")?);
    let (idle, mebibytes) = (sim.start("idle", ()), sim.param("mib")?);
    for number in 0..failures + last {
        sim.never(&format!("says {number}"), event!(said if *said == number)).over(..);
    }
    for number in 0..failures + last {
        let node = sim.start(&format!("n{number}"), ());
        for _ in 0..if number == failures { chatter } else { 0 } {
            sim.command(node, Order::Say(u32::MAX));
            sim.run_for(millis(1))?;
        }
        sim.run_for(secs(10))?;
        sim.command(node, Order::Say(number));
    }
    sim.run_for(secs(1))?;
    sim.command(idle, Order::Allocate(mebibytes));
    sim.run_for(secs(1))
}

/// Lists as known the groups that a command printed.
fn list(project: &Project, said: &Said) {
    let entry = |group: serde_json::Value| format!("[[known]]\ngroup = {}\nreason = 'later'\n", group["id"]);
    fs::write(project.path("known.toml"), said.all("group").into_iter().map(entry).collect::<String>())
        .unwrap();
}

fn run(project: &Project, arguments: &str) -> Said {
    project.run(&format!("many_failures --seed 0 {arguments}"))
}

fn replay_all(project: &Project, said: &Said, options: &str) {
    for verdict in said.all("verdict") {
        for failure in verdict["failures"].as_array().unwrap() {
            let replay = project.sh(&format!("seedbed replay {} {options} --json", failure["artifact"]));
            assert_eq!(replay.exits(100).last("replay")["check"], failure["check"]);
        }
    }
}

#[test]
fn a_verdict_lists_every_failure_and_each_replays() {
    let project = Project::new();
    list(&project, &run(&project, "--set failures=7").exits(100));
    run(&project, "--set failures=7 --known known.toml").exits(0);
    let said = run(&project, "--set failures=8 --known known.toml").exits(100);
    assert_eq!(said.last("verdict")["failures"].as_array().unwrap().len(), 8);
    replay_all(&project, &said, "");
    replay_all(&project, &said, "--shrunk");
}

#[test]
fn a_failure_long_after_a_known_one_is_found_and_the_counts_are_of_the_whole_run() {
    let project = Project::new();
    list(&project, &run(&project, "").exits(100));
    let said = run(&project, "--set chatter=300000 --set last=1 --known known.toml").exits(100);
    assert_eq!(said.last("verdict")["nodes"], 3);
}

#[test]
fn a_known_failure_does_not_excuse_a_run_that_later_dies() {
    for strategy in ["guided", "exhaustive"] {
        let project = Project::new();
        let run = |more: &str| run(&project, &format!("--strategy {strategy} --known known.toml {more}"));
        list(&project, &self::run(&project, "").exits(100));
        run("").exits(0);
        let said = run("--set mib=3000 --out out").exits(106).says("not judged to its end").says("2048 MiB");
        assert_eq!([&said.last("summary")["known"], &said.last("summary")["cut_short"]], [0, 1]);
        assert!(fs::read_to_string(project.path("out/junit.xml")).unwrap().contains("<error"));
        // The failures that came before the death count too.
        run("--set mib=3000 --set failures=2").exits(100).says("says 1");
    }
    run(&Project::new(), "--set mib=3000")
        .says("the check `says 0` failed, the run was not judged to its end");
}

#[test]
fn the_audit_of_a_run_that_fails_and_then_dies_matches() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let mut run = Series::new("many_failures", Seeds::only(0)).run(0);
    run.parameters.insert("mib".into(), "3000".into());
    let trace = runner.run(&run).unwrap().trace;
    assert!(matches!(trace.extent, Extent::CutShort(_)));
    assert!(runner.audit(&trace).unwrap().is_none());
}

#[test]
fn a_run_that_stops_at_the_limit_of_distinct_failures_is_not_green() {
    let project = Project::new();
    list(&project, &run(&project, "--set failures=65").exits(100));
    run(&project, "--set failures=65 --known known.toml").exits(106).says("64 distinct failures");
}

#[test]
fn a_verdict_of_an_earlier_release_is_not_taken_for_a_whole_run() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let run = Series::new("many_failures", Seeds::only(0)).run(0);
    let mut verdict = Runner::start(&build, Options::default()).unwrap().run(&run).unwrap().verdict;
    let entry = KnownFailure::new(verdict.failures[0].group(), "later");
    let known = KnownFailures(vec![entry]);
    assert!(known.accepts("many_failures", &verdict));
    verdict.extent = Extent::Unknown;
    assert!(!known.accepts("many_failures", &verdict));
}

/// Has a long schedule, two failures, and a command that the strategy may move after them.
#[seedbed::scenario(faults = [drop, duplicate, delay], params(seconds = 20))]
fn beats(sim: &mut Sim<Servant>) -> Outcome {
    let (ada, bob, length) = (sim.start("ada", ()), sim.start("bob", ()), secs(sim.param("seconds")?));
    sim.command(ada, Order::Beat(sim.view().address(bob)));
    sim.command(bob, Order::Beat(sim.view().address(ada)));
    sim.command_within(ada, Order::Say(2), length + secs(1)..length + secs(3));
    sim.run_for(length)?;
    for (node, number) in [(ada, 0), (bob, 1)] {
        sim.never(&format!("says {number}"), event!(said if *said == number)).over(..);
        sim.command(node, Order::Say(number));
    }
    sim.run_for(secs(3))
}

#[test]
fn the_digested_schedule_of_a_later_failure_is_regenerated() {
    let project = Project::new();
    let said = project.run("beats --seeds 0..4").exits(100);
    let is_digested = |verdict: &serde_json::Value| {
        let later = project.path(verdict["failures"][1]["artifact"].as_str().unwrap());
        Trace::read(&later).unwrap().artifact().unwrap().original.schedule.whole().is_none()
    };
    assert!(said.all("verdict").iter().any(is_digested));
    replay_all(&project, &said, "");
}

/// Fails only once it has allocated this much.
#[seedbed::scenario(params(mib = 3000))]
fn fails_when_large(sim: &mut Sim<Servant>) -> Outcome {
    let (node, mebibytes) = (sim.start("ada", ()), sim.param("mib")?);
    sim.command(node, Order::Allocate(mebibytes));
    sim.run_for(secs(1))?;
    sim.check("stays small", false)
}

/// Fails at once, and again after computing for far longer than its limit.
#[seedbed::scenario(wall_limit = millis(200))]
fn fails_again_late(sim: &mut Sim<Servant>) -> Outcome {
    let node = sim.start("ada", ());
    sim.never("is quiet", event!(0)).over(..);
    sim.command(node, Order::Say(0));
    sim.run_for(secs(1))?;
    (0..1_500_000_000u64).for_each(|step| _ = black_box(step));
    sim.check("is quick", false)
}

#[test]
fn a_file_is_replayed_and_audited_within_the_limits_that_its_run_had() {
    let project = Project::new();
    let large = project.run("fails_when_large --seed 0 --memory-limit 4096").exits(100);
    replay_all(&project, &large, "--shrunk");
    replay_all(&project, &large, "--adapt --build ./build");

    let build = Build::open(&project.path("build")).unwrap();
    let start = || Runner::start(&build, Options { shrink_budget: 0, ..Options::default() }).unwrap();
    let trace = start().run(&Series::new("fails_again_late", Seeds::only(0)).run(0)).unwrap().trace;
    let later = trace.of_failure(1).unwrap();
    assert!(start().replay(&later, seedbed_format::Which::Original).unwrap().divergence.is_none());
    assert!(start().audit(&trace).unwrap().is_none());
}

/// With `later`, a real coin decides whether there is a second failure, and otherwise whether a node aborts.
#[seedbed::scenario(params(later = false))]
fn tosses(sim: &mut Sim<Servant>) -> Outcome {
    let node = sim.start("ada", ());
    if sim.param("later")? {
        sim.never("says 0", event!(0)).over(..);
        sim.never("says 2", event!(2)).over(..);
        sim.command(node, Order::Say(0));
        sim.command(node, Order::Toss(1));
    } else {
        sim.command(node, Order::MayAbort);
    }
    sim.run_for(secs(1))
}

/// A run that fails by a coin has a chance of one in eight, at most, to do so in all its replays.
#[test]
fn no_failure_is_reported_without_a_replay_or_dropped_because_it_does_not_recur() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    for (later, failures) in [("false", 1), ("true", 2)] {
        let settings = [("later".into(), later.parse().unwrap())].into();
        let series = Series { settings, ..Series::new("tosses", Seeds::only(0)) };
        let verdicts = Vec::from_iter((0..200).map(|seed| runner.run(&series.run(seed)).unwrap().verdict));
        let failed = verdicts.iter().filter(|verdict| verdict.failures.len() == failures).count();
        let diverged =
            verdicts.iter().filter(|verdict| verdict.outcome == seedbed_format::RunOutcome::Diverged);
        assert!(failed < 45 && diverged.count() > 45, "{failed} of 200 failed");
    }
}

#[test]
fn a_failure_of_a_run_that_barely_fits_in_memory_is_replayed() {
    let project = Project::new();
    let run = |limit: u32| {
        project.run(&format!("beats --seed 0 --strategy dense --set seconds=50 --memory-limit {limit}"))
    };
    // The failure must be reported under the least limit at which it is seen at all.
    let seen = (4..100).map(run).find(|said| said.stderr.contains("says 0"));
    seen.unwrap().exits(100);
}

/// Misses its wait, and a window then fails or is left open.
#[seedbed::scenario(params(later = 0))]
fn misses_a_wait(sim: &mut Sim<Servant>) -> Outcome {
    let (node, later) = (sim.start("ada", ()), sim.param("later")?);
    sim.never("says 1", event!(1)).over(..secs(10));
    sim.never("says 2", event!(2)).over(..);
    sim.command_within(node, Order::Say(later), secs(5)..secs(6));
    sim.wait(event!(3)).within(secs(1)).map(drop)
}

#[test]
fn a_known_missed_wait_is_green_only_if_the_open_windows_hold() {
    let project = Project::new();
    let run = |more: &str| project.run(&format!("misses_a_wait --seed 0 {more}"));
    list(&project, &run("").exits(100));
    run("--known known.toml").exits(106).says("reached its end");
    let entry = fs::read_to_string(project.path("known.toml")).unwrap();
    fs::write(project.path("known.toml"), entry + "ends_run = true").unwrap();
    run("--known known.toml").exits(0).says("Not judged in full: the window \"says 2\"");
    let said = run("--known known.toml --set later=1").exits(100);
    replay_all(&project, &said, "--shrunk");
}

/// Fails twice. In between, a real coin decides whether it runs out of memory, which leaves no trace in the log.
#[seedbed::scenario]
fn may_die_between(sim: &mut Sim<Servant>) -> Outcome {
    let node = sim.start("ada", ());
    sim.never("says 0", event!(0)).over(..);
    sim.command(node, Order::Say(0));
    sim.run_for(secs(1))?;
    black_box(Vec::<u8>::with_capacity((crate::planted::hardware_random() as usize & 1) * (1000 << 20)));
    sim.check("adds up", false)
}

#[test]
fn a_later_failure_whose_replay_dies_is_named() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let options = Options { shrink_budget: 0, memory_limit: 100 << 20, ..Options::default() };
    let (mut runner, run) =
        (Runner::start(&build, options).unwrap(), Series::new("may_die_between", Seeds::only(0)).run(0));
    // Three runs in eight have such a replay, so 100 runs all but surely have one.
    let named = (0..100).map(|_| runner.run(&run).unwrap().verdict).filter(|verdict| {
        assert!(verdict.failures.len() == 2 || verdict.shortfall().is_some(), "{verdict:?}");
        verdict.shortfall().is_some_and(|why| why.contains("the check `adds up` failed too"))
    });
    assert!(named.count() > 0);
}
