//! A known failure is counted, and shrunk only when someone asks for that or its seed chooses it.

use std::fs;
use std::net::SocketAddr;

use rustix::process::{Signal, kill_process_group};
use seedbed::prelude::*;
use seedbed::{Happening, Monitor, Review, Seen};
use seedbed_format::{Digest, Failure, Seeds, Series, Strategy, Trace};
use seedbed_runner::{Build, Options, Runner};
use serde_json::Value;

use super::{each, listing};
use crate::fixture::{Project, Said};
use crate::out::interrupted;
use crate::planted::hardware_random;
use crate::sweep::Fleet;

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
        let log = project.sh(&format!("seedbed log {file} --shrunk --json")).exits(0).last("log");
        assert_eq!(log["log_hash"], replay(counted, "--shrunk")["log_hash"]);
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

/// Emits a number after a second, which is really random if it leaks.
pub(super) struct Late(bool);

impl Node for Late {
    type Config = bool;
    type Command = ();
    type Event = u64;

    fn boot(&leaks: &bool, cx: &mut Context<u64>) -> Self {
        cx.set_timer(secs(1), 0);
        Self(leaks)
    }

    fn on_datagram(&mut self, _: &mut Context<u64>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<u64>, _: u64) {
        cx.emit(&if self.0 { hardware_random() } else { 0 });
    }
}

/// Fails in the company of a second node, which shrinking shows to be a coincidence. If it leaks, only seed 1 fails.
#[seedbed::test(faults = [], params(leaks = false, needs_company_in = 1000, hangs_alone = false))]
#[ignore = "it fails on purpose"]
fn coincidence(sim: &mut Sim<Late>) -> Outcome {
    struct Blames(NodeId, bool);
    impl Monitor<u64> for Blames {
        fn observe(&mut self, seen: &Seen<'_, u64>, review: &mut Review<'_>) {
            if seen.node == self.0 && matches!(seen.what, Happening::Event(_)) {
                let booted = review.view.nodes().filter(|&node| review.view.boots(node) > 0).count();
                while std::hint::black_box(self.1 && booted == 1) {}
                let company = if booted > 1 { "in company" } else { "alone" };
                review.fail_with(Failure {
                    check: "quiet".into(),
                    cause: "it spoke".into(),
                    circumstances: vec![company.into()],
                    subject: None,
                    message: "a number".into(),
                    nodes: vec![seen.node],
                    location: None,
                });
            }
        }
    }
    let (leaks, needs_company_in): (bool, u64) = (sim.param("leaks")?, sim.param("needs_company_in")?);
    sim.allow_any_workload();
    let ada = sim.start("ada", leaks && sim.seed() == 1);
    if sim.seed() == needs_company_in {
        sim.start("bob", false);
    } else {
        sim.start_many(1, false);
    }
    if leaks && sim.seed() == 0 {
        // This uses up the processor time during which every run is repeated.
        (0..1u64 << 32).for_each(|step| _ = std::hint::black_box(step));
    } else {
        let hangs_alone = sim.param("hangs_alone")?;
        sim.monitor(Blames(ada, hangs_alone));
    }
    sim.run_for(secs(2))
}

/// A project that lists the failure in company, and not the one without.
fn with_company_known() -> Project {
    let project = Project::new();
    let red = project.run("coincidence --seed 1000").exits(100).says("in company");
    fs::write(project.path("known.toml"), listing(&red, "")).unwrap();
    project
}

#[test]
fn a_counted_example_that_is_polished_into_an_unlisted_failure_is_red() {
    let project = with_company_known();

    let red = project.run("coincidence --seed 1 --known known.toml --out night").exits(100).says("(alone)");

    assert!(failures(&red)[0]["shrunk"].is_null());
    assert!(fs::read_to_string(project.path("night/junit.xml")).unwrap().contains("<failure"));
}

#[test]
fn more_seeds_are_as_red_as_fewer() {
    let project = with_company_known();
    for seeds in ["1001..1002", "1000..1002"] {
        project.run(&format!("coincidence --seeds {seeds} --known known.toml")).exits(100).says("(alone)");
    }
}

#[test]
fn the_cluster_remembers_a_divergence_that_a_client_found() {
    let (fleet, known) =
        (Fleet::start(1), fs::read_to_string(with_company_known().path("known.toml")).unwrap());
    let id = fleet.submit(
        &format!("scenario = 'coincidence'\nseeds = '1..2'\nset = {{ leaks = true }}\n{known}"),
        "--audit 0",
    );
    for command in ["wait", "verdicts", "wait"] {
        let said = fleet.seedbed(&format!("{command} {id}")).exits(107);
        assert_eq!(said.last("summary")["audit_mismatches"], 1);
    }
}

#[test]
fn a_counted_example_that_does_not_replay_is_a_divergence() {
    with_company_known().run("coincidence --seeds 2 --jobs 1 --set leaks=true --known known.toml").exits(107);
}

#[test]
fn cargo_test_is_red_if_a_counted_example_is_polished_into_an_unlisted_failure() {
    let project = with_company_known();
    let list = "seedbed-regressions/commands/known.toml";
    project
        .sh(&format!("install -D known.toml {list} && echo \"scenario = 'coincidence'\" >> {list}"))
        .exits(0);
    let test = |seeds| project.test_at(&format!("SEEDBED_SEEDS={seeds}"), "known::counted::coincidence");

    test("1000..1001").exits(0);
    test("1000..1002").exits(101).says("until it was shrunk");
    test("1..2").exits(101).says("until it was shrunk").says(", alone");
}

#[test]
fn no_way_of_following_a_sweep_passes_what_polishing_makes_red() {
    let (fleet, known) =
        (Fleet::start(1), fs::read_to_string(with_company_known().path("known.toml")).unwrap());
    fleet
        .project
        .sh("mkdir keys && cp cluster/*.toml keys && seedbed cluster issue keys submitter --out other.toml")
        .exits(0);
    for (seeds, status) in [("1000..1001", 0), ("1..2", 100)] {
        let id = fleet.submit(&format!("scenario = 'coincidence'\nseeds = '{seeds}'\n{known}"), "");
        let as_another = |more| fleet.project.sh(&format!("seedbed wait {id} --cluster other.toml {more}"));

        fleet.seedbed(&format!("wait {id}")).exits(status);
        as_another("--trust-build").exits(status);
        as_another("--out untrusted").exits(106).says("--trust-build");
        fleet.project.sh("grep '<error' untrusted/junit.xml && ! ls untrusted/*.polished.*").exits(0);
        fleet.seedbed(&format!("verdicts {id}")).exits(106).says("`seedbed wait`");
    }
}

#[test]
fn listing_a_group_does_not_make_it_grow() {
    let (project, night) = (Project::new(), "coincidence --seeds 40 --set needs_company_in=0 --out");
    let red = project.run(&format!("{night} monday")).exits(100);
    fs::write(project.path("known.toml"), listing(&red, "")).unwrap();
    let green = project.run(&format!("{night} tuesday --known known.toml")).exits(0);

    assert_ne!(red.all("group")[0]["id"], green.all("group")[0]["id"]);
    project.sh("seedbed compare monday tuesday").exits(0);
}

#[seedbed::scenario]
fn rejects_its_second_seed(sim: &mut Sim<Late>) -> Outcome {
    if sim.seed() == 1 { Err(sim.reject("not this one")) } else { sim.check("it holds", false) }
}

#[test]
fn the_verdicts_before_an_error_are_reported() {
    let project = Project::new();
    let said =
        project.run("rejects_its_second_seed --seeds 3 --jobs 1 --out night").exits(2).says("not this one");
    assert_eq!(said.last("group")["check"], "it holds");
    assert!(project.path("night/report.html").exists());
}

#[test]
fn a_polished_example_keeps_its_runs_list() {
    let project = with_company_known();
    let group = &project.run("coincidence --seed 1 --known known.toml").all("group")[0];
    let file = group["artifact"].as_str().unwrap();
    assert!(file.contains("polished"));
    assert_eq!(seedbed_format::Trace::read(&project.path(file)).unwrap().known.len(), 1);
}

#[test]
fn a_night_that_is_interrupted_while_polishing_has_no_green_report() {
    let project = with_company_known();
    let runs = "[[runs]]\nscenario = 'coincidence'\nseeds = '1..2'\nset = { hangs_alone = true }\n";
    let known = fs::read_to_string(project.path("known.toml")).unwrap();
    fs::write(project.path("night.toml"), format!("{runs}{known}")).unwrap();
    for night in ["run coincidence --seed 1 --set hangs_alone=true --known known.toml", "sweep night.toml"] {
        // Polishing takes the company away, and then hangs until the signal comes.
        let (status, _) =
            interrupted(&project, night, |group| kill_process_group(group, Signal::INT).unwrap());

        assert_eq!(status, Some(1), "{night}");
        let report: Value =
            serde_json::from_slice(&fs::read(project.path("out/report.json")).unwrap()).unwrap();
        assert_eq!(report["status"], 106, "{night}: {report}");
        project.sh("grep '<error' out/junit.xml && rm -r out").exits(0);
    }
}
