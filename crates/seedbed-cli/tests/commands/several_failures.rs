//! Runs in which more than one check fails.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Happening, Monitor, Review, Seen};
use seedbed_format::log::Executed;
use seedbed_format::{Extent, Run, RunOutcome, Strategy, Trace};
use seedbed_runner::{Build, Error, JudgedRun, LaterFailure, Options, Runner};
use serde_json::Value;

use crate::fixture::{Project, Said};
use crate::planted::{Answer, Question};

/// How many steps a node takes over each later question, if it toils. All 200 questions then take about a second.
const TOIL: u64 = 20_000_000;

/// Asks the address that it is given, and reports how many answers have come since. It counts duplicates too.
struct Counter {
    answers: u32,
    on_duplicate: String,
}

impl Node for Counter {
    type Config = String;
    type Command = SocketAddr;
    type Event = u32;

    fn boot(on_duplicate: &String, _: &mut Context<u32>) -> Self {
        Self { answers: 0, on_duplicate: on_duplicate.clone() }
    }

    fn on_command(&mut self, cx: &mut Context<u32>, peer: SocketAddr) {
        if self.on_duplicate == "hoard" && self.answers > 1 {
            drop(std::hint::black_box(vec![0u8; 8 << 30]));
        }
        while self.on_duplicate == "hang" && std::hint::black_box(self.answers) > 1 {}
        if self.on_duplicate == "toil" && self.answers > 0 {
            (0..TOIL).for_each(|step| _ = std::hint::black_box(step));
        }
        self.answers = 0;
        cx.send(peer, b"?", Question);
    }

    fn on_datagram(&mut self, cx: &mut Context<u32>, from: SocketAddr, payload: &[u8]) {
        if payload == b"?" {
            return cx.send(from, b"!", Answer);
        }
        self.answers += 1;
        cx.emit(&self.answers);
        assert!(self.on_duplicate != "panic" || self.answers < 2, "answered twice");
    }
}

/// Fails `check` whenever a node reports this many answers.
struct Forbids {
    check: &'static str,
    answers: u32,
}

impl Monitor<u32> for Forbids {
    fn observe(&mut self, seen: &Seen<'_, u32>, review: &mut Review<'_>) {
        if matches!(seen.what, Happening::Event(&answers) if answers == self.answers) {
            review.fail(self.check, "it counted them", format!("{} answers", self.answers), &[seen.node]);
        }
    }
}

/// The check `common` fails in every schedule, before a duplicate can fail `rare`. With `damage`, `common` needs a
/// duplicate, and `rare` needs one more.
#[seedbed::scenario(faults = [duplicate], params(damage = false, on_duplicate = "count"))]
fn two_checks(sim: &mut Sim<Counter>) -> Outcome {
    let answers = 1 + u32::from(sim.param::<bool>("damage")?);
    let on_duplicate: String = sim.param("on_duplicate")?;
    sim.monitor(Forbids { check: "common", answers });
    sim.monitor(Forbids { check: "rare", answers: answers + 1 });
    let (ada, bob) = (sim.start("ada", on_duplicate.clone()), sim.start("bob", on_duplicate));
    for _ in 0..200 {
        sim.command(ada, sim.view().address(bob));
        sim.run_for(secs(5))?;
    }
    Ok(())
}

fn run(project: &Project, arguments: &str) -> Said {
    project.run(&format!("two_checks --strategy dense --seed 1 {arguments}")).exits(100)
}

fn failures(said: &Said) -> Vec<Value> {
    said.last("verdict")["failures"].as_array().unwrap().clone()
}

fn checks(said: &Said) -> Vec<Value> {
    failures(said).iter().map(|failure| failure["check"].clone()).collect()
}

#[test]
fn a_failure_that_every_run_has_does_not_hide_a_later_one() {
    let project = Project::new();
    let said = run(&project, "--out out").says("Later, the run also failed rare");
    assert_eq!(checks(&said), ["common", "rare"]);
    assert_eq!(said.all("group").len(), 2);

    for (failure, decisions) in failures(&said).iter().zip([0, 1]) {
        assert_eq!(failure["shrunk"]["decisions"], decisions);
        let file = failure["artifact"].as_str().unwrap();
        for schedule in ["", "--shrunk"] {
            let replay =
                project.sh(&format!("seedbed replay {file} {schedule} --json")).exits(100).last("replay");
            assert_eq!((&replay["check"], &replay["reproduced"]), (&failure["check"], &Value::Bool(true)));
            let log = project.sh(&format!("seedbed log {file} {schedule} --json")).exits(0).last("event");
            assert!(log["text"].as_str().unwrap().contains(failure["check"].as_str().unwrap()), "{log}");
        }
        project.sh(&format!("seedbed view {file} --out page.html && seedbed keep {file}")).exits(0);
    }
}

#[test]
fn a_failure_that_never_comes_without_an_earlier_one_is_reported_as_a_follower() {
    let project = Project::new();
    let said = run(&project, "--set damage=true").says("whenever they follow another failure");
    assert_eq!(checks(&said), ["common", "rare"]);
    let [first, follower] = &failures(&said)[..] else { unreachable!() };
    assert!(first["wide_group"].is_null());
    project
        .sh(&format!("seedbed replay {} --shrunk", follower["artifact"]))
        .exits(100)
        .says("only their damage");

    let with_known = |more: &str, ids: &[&Value]| {
        let entries = ids.iter().map(|id| format!("[[known]]\ngroup = {id}\nreason = 'later'\n"));
        std::fs::write(project.path("known.toml"), entries.collect::<String>()).unwrap();
        project.run(&format!("two_checks --strategy dense --seed 1 --known known.toml {more}"))
    };
    with_known("--set damage=true", &[&first["group"]]).exits(100);
    with_known("--set damage=true", &[&first["group"], &follower["group"]]).exits(0);
    with_known("--set damage=true", &[&first["group"], &follower["wide_group"]]).exits(0);
    // Without `damage`, the second failure stands alone.
    let common = &failures(&run(&project, ""))[0]["group"];
    with_known("", &[common, &follower["wide_group"]]).exits(100);
}

#[test]
fn a_panic_behind_another_failure_is_found() {
    let said = run(&Project::new(), "--set on_duplicate=panic");
    assert_eq!(checks(&said), ["common", "no-panic", "rare"]);
}

#[test]
fn the_failures_of_a_run_that_later_dies_are_still_reported() {
    let said = run(&Project::new(), "--set on_duplicate=hoard");
    assert_eq!(
        (checks(&said), &said.last("verdict")["attempts"]),
        (vec!["common".into(), "rare".into()], &1.into())
    );
}

/// Executes the run under these options, whose time limit stands for the speed of a machine.
fn judged(on_duplicate: &str, options: Options) -> JudgedRun {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let parameters = [("on_duplicate".into(), on_duplicate.into())].into();
    let run = Run { scenario: "two_checks".into(), parameters, strategy: Strategy::Dense, seed: 1 };
    Runner::start(&build, options).unwrap().run(&run).unwrap()
}

#[test]
fn a_machine_that_is_too_slow_to_go_on_gives_no_verdict_with_fewer_failures() {
    let slow = Options { wall_limit: Some(millis(100)), shortest_hang: secs(0), ..Options::default() };
    let JudgedRun { verdict, unfinished, .. } = judged("toil", slow);
    assert_eq!(verdict.outcome, RunOutcome::Inconclusive);
    assert!(unfinished.iter().any(|reason| reason.contains("the check `common` failed")), "{unfinished:?}");
}

#[test]
fn the_failures_of_a_run_that_later_hangs_are_still_reported() {
    let options = Options { wall_limit: Some(secs(1)), shortest_hang: secs(2), ..Options::default() };
    let verdict = judged("hang", options).verdict;
    let checks: Vec<_> = verdict.failures.iter().map(|failure| failure.check.as_str()).collect();
    assert_eq!(checks, ["common", "rare"]);
    assert!(verdict.shortfall().is_some_and(|why| why.contains("still running")), "{:?}", verdict.extent);
}

#[test]
fn a_sweep_stores_the_same_file_and_saves_one_for_each_failure() {
    let project = Project::new();
    let suite = "[[runs]]\nscenario = \"two_checks\"\nseeds = \"1..2\"\nstrategy = \"dense\"\n";
    std::fs::write(project.path("suite.toml"), suite).unwrap();
    let swept = project.sh("seedbed sweep suite.toml --build ./build --json --out out").exits(100);
    assert_eq!(swept.last("verdict")["checksum"], run(&project, "").last("verdict")["checksum"]);
    assert_eq!(swept.last("summary")["audit_mismatches"], 0);
    let later = failures(&swept)[1]["artifact"].as_str().unwrap().to_owned();
    assert_eq!(
        project.sh(&format!("seedbed replay {later} --json")).exits(100).last("replay")["check"],
        "rare"
    );
}

/// Misses a wait, and then violates an open window whose name is too long to be stored whole.
#[seedbed::scenario]
fn waits_in_vain(sim: &mut Sim<Counter>) -> Outcome {
    let (ada, bob) = (sim.start("ada", "count".into()), sim.start("bob", "count".into()));
    sim.never(&"rare".repeat(3000), event!(1)).over(..secs(5));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(9)).named("common").within(micros(1)).map(drop)
}

/// Each attempt of its search fails one of two checks.
#[seedbed::scenario]
fn two_branches(sim: &mut Sim<Counter>) -> Outcome {
    sim.start("ada", "count".into());
    let branch = sim.choose("the branch", 0..=1);
    sim.check(if branch == 0 { "common" } else { "rare" }, false)
}

/// Fails one check in one way, under two circumstances.
#[seedbed::scenario]
fn two_circumstances(sim: &mut Sim<Counter>) -> Outcome {
    struct Blames;
    impl Monitor<u32> for Blames {
        fn observe(&mut self, seen: &Seen<'_, u32>, review: &mut Review<'_>) {
            if let Happening::Event(_) = seen.what {
                review.fail_with(seedbed_format::Failure {
                    check: "rare".into(),
                    cause: "it counted them".into(),
                    circumstances: vec![["at ada", "at bob"][seen.node.index()].into()],
                    subject: None,
                    message: "an answer".into(),
                    nodes: vec![seen.node],
                    location: None,
                });
            }
        }
    }
    sim.monitor(Blames);
    let nodes = [sim.start("ada", "count".into()), sim.start("bob", "count".into())];
    for (asker, peer) in [(0, 1), (1, 0)] {
        sim.command(nodes[asker], sim.view().address(nodes[peer]));
        sim.run_for(secs(1))?;
    }
    Ok(())
}

/// The judged run, the one failure that its alarms gave behind the first, and its runner.
fn alarmed(scenario: &str, strategy: Strategy) -> (JudgedRun, LaterFailure, Runner) {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let run = Run { scenario: scenario.into(), parameters: [].into(), strategy, seed: 1 };
    let mut alarms = Vec::new();

    let judged = runner.try_run_with_alarms(&run, |_, later| alarms.push(later)).unwrap();

    // A run raises it as it happens, and again with the digest of its whole attempt.
    let expected: &[usize] = if strategy == Strategy::Exhaustive { &[0, 1] } else { &[0, 1, 1] };
    assert_eq!(Vec::from_iter(alarms.iter().map(Vec::len)), expected);
    assert!(alarms.iter().flatten().all(|later| !later.is_hidden_by(&judged.verdict)));
    (judged, alarms.concat().pop().unwrap(), runner)
}

/// The trace of a machine on which only the first check fails.
fn with_only_the_first(trace: &Trace) -> Trace {
    let log = trace.log().unwrap().clone();
    let executed = match trace.executed.clone().unwrap() {
        Executed::Searched { release, .. } => Executed::Searched { attempts: log, release },
        _ => Executed::Continued { digest: log.hash, log },
    };
    Trace { extent: trace.extent.clone(), executed: Some(executed), ..trace.of_failure(0).unwrap() }
}

#[test]
fn a_later_failure_raises_the_alarm_and_an_audit_looks_for_it() {
    let scenarios = [
        ("two_checks", Extent::Whole),
        ("two_circumstances", Extent::Whole),
        ("waits_in_vain", Extent::ended_by("common", "the deadline passed")),
    ];
    for (scenario, extent) in scenarios {
        let (judged, later, mut runner) = alarmed(scenario, Strategy::Dense);

        let other = with_only_the_first(&judged.trace);
        assert!(other.extent == extent && later.check.starts_with("rare"));
        assert!(later.is_hidden_by(&other.verdict().0));
        assert!(runner.audit(&judged.trace).unwrap().is_none());
        assert!(runner.audit(&other).unwrap().is_some());
    }
}

#[test]
fn a_search_and_its_audit_give_each_distinct_failure() {
    for scenario in ["two_branches", "two_circumstances"] {
        let (judged, later, mut runner) = alarmed(scenario, Strategy::Exhaustive);

        let other = with_only_the_first(&judged.trace);
        assert!(later.is_hidden_by(&other.verdict().0));
        assert!(runner.audit(&judged.trace).unwrap().is_none());
        assert!(runner.audit(&other).unwrap().is_some());
    }
}

#[test]
fn an_audit_compares_the_failures_themselves_and_not_only_their_entries_in_the_log() {
    let (JudgedRun { mut trace, .. }, _, mut runner) = alarmed("two_circumstances", Strategy::Dense);
    let Some(Executed::Continued { digest, log }) = &mut trace.executed else { panic!("{trace:?}") };
    *digest = log.hash;
    assert!(runner.audit(&trace).unwrap().is_some_and(|dispute| dispute.turn().is_none()));
}

#[test]
fn an_audit_that_cannot_compare_everything_is_no_match() {
    for strategy in [Strategy::Dense, Strategy::Exhaustive] {
        let (judged, _, mut runner) = alarmed("two_circumstances", strategy);
        let error = runner.audit(&Trace { executed: None, ..judged.trace }).unwrap_err();
        assert!(matches!(&error, Error::Unfinished(why) if why.contains("an earlier release")), "{error}");
    }
    let (JudgedRun { mut trace, .. }, _, mut runner) = alarmed("two_branches", Strategy::Exhaustive);
    let Some(Executed::Searched { release, .. }) = &mut trace.executed else { panic!("{trace:?}") };
    *release = "99.0.0".into();
    assert!(runner.audit(&trace).unwrap().is_none(), "equal digests match under any release");
    let error = runner.audit(&with_only_the_first(&trace)).unwrap_err();
    assert!(matches!(&error, Error::Unfinished(why) if why.contains("release 99.0.0")), "{error}");
}

#[test]
fn what_an_audit_compares_does_not_depend_on_shrinking() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    for (scenario, strategy) in [("two_checks", Strategy::Dense), ("two_branches", Strategy::Exhaustive)] {
        let (judged, _, mut auditor) = alarmed(scenario, strategy);
        let mut hasty = Runner::start(&build, Options { shrink_budget: 0, ..Options::default() }).unwrap();
        let unshrunk = hasty.run(&judged.trace.run).unwrap().trace;
        assert_eq!(unshrunk.executed, judged.trace.executed);
        assert!(auditor.audit(&unshrunk).unwrap().is_none());
    }
}

#[test]
fn a_search_that_is_cancelled_before_its_verdict_has_raised_each_failure() {
    let (build, options) = (Build::open(&std::env::current_exe().unwrap()).unwrap(), Options::default());
    let (cancel, mut raised) = (options.cancel.clone(), Vec::new());
    let run = Run {
        scenario: "two_branches".into(),
        parameters: [].into(),
        strategy: Strategy::Exhaustive,
        seed: 1,
    };

    let tried = Runner::start(&build, options).unwrap().try_run_with_alarms(&run, |_, later| {
        if !later.is_empty() {
            cancel.cancel();
        }
        raised.extend(later.into_iter().map(|failure| failure.check));
    });

    assert!(matches!(tried, Err(seedbed_runner::Error::Cancelled)), "the alarm came only with the verdict");
    assert_eq!(raised, ["rare"]);
}
