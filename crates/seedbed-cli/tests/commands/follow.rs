//! Following a failure into changed code: saved adaptations, `diff`, the nodes' output, and shrinking further.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use seedbed::prelude::*;
use std::fs;

use seedbed_format::{Seeds, Series, Trace};
use seedbed_runner::{Build, Options, Runner};

use crate::fixture::Project;

#[test]
fn an_adapted_pass_is_an_ordinary_trace_that_parts_from_the_failure_at_the_fix() {
    let project = Project::new();
    let (_, file) = project.fail("lost_leader --set restarts=3");
    project.sh("cp build changed && echo >> changed").exits(0);
    let adapt = format!("seedbed replay {file} --shrunk --adapt --build ./changed --set bug=false --json");
    let hash = &project.sh(&format!("{adapt} --out new/fixed")).exits(0).last("replay")["log_hash"];

    assert_eq!(&project.sh("seedbed replay new/fixed --json").exits(0).last("replay")["log_hash"], hash);
    let events = project.sh("seedbed log new/fixed --shrunk --json").exits(0).all("event");
    assert_eq!(events.iter().filter(|event| event["decision"] == true).count(), 1);
    project.sh("seedbed view new/fixed").exits(0);

    let diff =
        project.sh(&format!("seedbed diff {file} new/fixed --json")).exits(0).says("(shrunk)").last("diff");
    assert_eq!(diff["first"]["text"], "published role = Lost");
    assert_eq!(diff["second"]["text"], "published role = Leader { term: 1 }");
    assert_eq!(project.sh("seedbed diff new/fixed new/fixed --json").exits(0).last("diff")["same"], true);
    project.sh(&format!("{adapt} --out {file}")).exits(2).says("own file");
}

#[test]
fn a_decision_can_be_left_out_by_its_number() {
    let project = Project::new();
    let (_, file) = project.fail("lost_leader --set restarts=3 --set needed=2");
    let adapt = |more: &str| project.sh(&format!("seedbed replay {file} --adapt --build ./build {more}"));
    adapt("--without 2 --out fewer").exits(100);
    let events = project.sh("seedbed log fewer --json").exits(0).all("event");
    let decided = events.iter().filter(|event| event["decision"] == true);
    assert_eq!(Vec::from_iter(decided.map(|event| &event["time_ns"])), [1_500_000_000, 1_520_000_000]);
    adapt("--without 1,3").exits(0);
    for number in [0, 4] {
        adapt(&format!("--without {number}")).exits(2).says("the schedule has 3");
    }
}

/// Is left with an unsynced write. If that outlives a restart, it mishandles a copy of a datagram.
struct Leftover {
    peer: Option<SocketAddr>,
    has_leftover: bool,
    seen: BTreeSet<u8>,
}

impl Node for Leftover {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    fn boot(&peer: &Option<SocketAddr>, cx: &mut Context<()>) -> Self {
        let has_leftover = cx.read("draft").is_some();
        cx.write("draft", b"1");
        (1..30).filter(|_| peer.is_some()).for_each(|number| _ = cx.set_timer(millis(100 * number), number));
        Self { peer, has_leftover, seen: BTreeSet::new() }
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        let tenths = cx.now().elapsed().as_millis() / 100;
        cx.send(self.peer.unwrap(), &[tenths as u8], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        if !self.seen.insert(payload[0]) && self.has_leftover {
            cx.emit(&());
        }
    }
}

#[seedbed::scenario(faults = [restart, kill, duplicate])]
fn leftovers(sim: &mut Sim<Leftover>) -> Outcome {
    let ada = sim.start("ada", None);
    sim.start("bob", Some(sim.view().address(ada)));
    sim.never("a copy counts", event!(())).during(secs(4))
}

#[test]
fn decisions_are_numbered_as_the_story_stars_them() {
    let project = Project::new();
    let verdicts = project.run("leftovers --seeds 100").exits(100).all("verdict");
    let small = verdicts.iter().filter(|it| it["shrunk"]["decisions"] == 3);
    let files = BTreeSet::from_iter(small.filter_map(|it| it["artifact"].as_str()));
    for mark in ["kept its unsynced", "only its process ended"] {
        let story = |file| project.sh(&format!("seedbed replay {file} --shrunk")).exits(100).stderr;
        let (file, story) = files.iter().map(|&it| (it, story(it))).find(|it| it.1.contains(mark)).unwrap();
        let stars = Vec::from_iter(story.lines().filter(|line| line.starts_with("  * ")));
        assert!(stars.len() == 3 && !story.contains("hidden events include"), "{story}");
        for (number, words) in [(1, "crashed"), (2, mark), (3, "duplicated")] {
            assert!(stars[number - 1].contains(words), "{story}");
            let without = format!("--shrunk --adapt --build ./build --without {number} --out rest");
            project.sh(&format!("seedbed replay {file} {without}"));
            let log = project.sh("seedbed log rest && rm rest").exits(0).stdout;
            assert!(!log.contains(words) && log.contains("crashed") == (number > 1), "{number}: {log}");
        }
    }
}

#[test]
fn a_nodes_output_follows_the_event_that_it_was_handling() {
    let project = Project::new();
    let (_, file) = project.fail("lost_leader");
    let log =
        |more: &str| project.sh(&format!("seedbed log {file} --json --to 2s {more}")).exits(0).all("event");
    assert!(log("").iter().all(|event| event["kind"] != "output"));
    let events = log("--with-output --node ada");
    let printed = Vec::from_iter(events.array_windows().filter(|[_, next]| next["kind"] == "output"));
    let [[input, output]] = printed[..] else { panic!("{events:?}") };
    assert_eq!([&input["kind"], &output["node"]], ["command", "ada"]);
    assert_eq!(output["text"], "printed: my peer is 10.0.1.1:9000");
}

#[test]
fn shrinking_goes_on_where_its_budget_ran_out() {
    let project = Project::new();
    let build = Build::open(&project.path("build")).unwrap();
    let mut run = Series::new("lost_leader", Seeds::only(1)).run(1);
    run.parameters.extend([("restarts".into(), "30".into()), ("needed".into(), "2".into())]);
    let mut runner = Runner::start(&build, Options { shrink_budget: 0, ..Options::default() }).unwrap();
    let mut stalled = runner.run(&run).unwrap();
    // Deciding which fault it needs has removed those of so short a run, whatever the budget.
    let artifact = stalled.trace.artifact_mut().unwrap();
    artifact.shrunk = artifact.original.clone();
    fs::write(project.path("stalled"), stalled.trace.encode()).unwrap();
    let replay = || project.sh("seedbed replay stalled --shrunk --build ./build").exits(100);
    assert_eq!(replay().says("ran out of budget").offered("shrink"), "seedbed shrink stalled --for 5m");

    let line = project.sh("seedbed shrink stalled --for 5m --build ./build --json").exits(0).last("shrink");
    assert!(line["before"]["decisions"].as_u64() > Some(2) && line["shrunk"]["decisions"] == 2, "{line}");
    assert!(!replay().stderr.contains("budget"));
    let shrunk = Trace::read(&project.path("stalled")).unwrap();
    assert_eq!(shrunk.artifact().unwrap().original, stalled.trace.artifact().unwrap().original);
}

#[test]
fn a_build_that_another_key_submitted_starts_only_in_a_sandbox() {
    let fleet = crate::sweep::Fleet::start(1);
    let sh = |line: &str| fleet.project.sh(line);
    sh("mkdir keys && cp cluster/*.toml keys && seedbed cluster issue keys submitter --out other.toml")
        .exits(0);
    let id = fleet.submit("scenario = 'two_circumstances'\nseeds = '1..2'\nstrategy = 'dense'", "");
    sh(&format!("seedbed wait {id} --cluster other.toml --out waited")).exits(100);
    sh(&format!(
        "seedbed fetch {id} 0 --cluster other.toml --out fetched/0 --with-build && cp fetched/0 waited"
    ))
    .exits(0);
    fleet.seedbed(&format!("fetch {id} 0 --out own/0 --with-build")).exits(0);
    for (folder, is_confined) in [("waited", true), ("fetched", true), ("own", false)] {
        // The loader of every process that sees these variables writes a file that names its program.
        sh(&format!("LD_DEBUG=files LD_DEBUG_OUTPUT=$PWD/loaded seedbed replay {folder}/0")).exits(100);
        sh(&format!("grep -q {folder}/builds loaded.*")).exits(is_confined.into());
    }
    sh("seedbed debug fetched/0").exits(2).says("If you trust it");
}
