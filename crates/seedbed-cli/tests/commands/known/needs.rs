//! Two bugs of one window. One needs no fault and shows late, and the other shows at once after a restart.

use std::fs;
use std::net::SocketAddr;

use seedbed::Action;
use seedbed::prelude::*;
use seedbed_format::Trace;

use super::listing;
use crate::fixture::Project;
use crate::trials::{RED, adapt, failure, keep, set_in};

struct Store(String);

impl Node for Store {
    type Config = String;
    type Command = ();
    type Event = String;

    fn boot(bugs: &String, cx: &mut Context<String>) -> Self {
        if cx.read("record").is_some() && bugs.contains("forgets") {
            cx.emit(&"lost by a restart".into());
        }
        cx.write("record", b"1");
        cx.sync(0);
        cx.set_timer(secs(4), 0);
        Self(bugs.clone())
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<String>, _: u64) {
        if self.0.contains("expires") {
            cx.emit(&"expired too soon".into());
        }
    }
}

#[seedbed::scenario(faults = [restart], params(bugs = "", declares = false))]
fn keeps_record(sim: &mut Sim<Store>) -> Outcome {
    let bugs: String = sim.param("bugs")?;
    let node = sim.start("ada", bugs);
    if sim.param("declares")? {
        let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
        sim.declare(sim.now() + secs(1), restart);
    }
    sim.never("the record is lost", event!(_)).over(..secs(20));
    sim.run_for(secs(5))?;
    sim.calm();
    Ok(())
}

/// A project whose tests list the bug that needs no fault.
fn with_one_known() -> (Project, &'static str) {
    let (project, list) = (Project::new(), "seedbed-regressions/commands/known.toml");
    let old = project.run("keeps_record --seeds 1 --set bugs=expires").exits(100);
    project.sh("mkdir -p seedbed-regressions/commands").exits(0);
    fs::write(project.path(list), listing(&old, "scenario = 'keeps_record'")).unwrap();
    (project, list)
}

#[test]
fn a_failure_that_needs_a_restart_does_not_shrink_into_a_known_one_that_needs_nothing() {
    let (project, list) = with_one_known();
    for declares in [false, true] {
        let night = |bugs| {
            format!("keeps_record --seeds 8 --known {list} --set declares={declares} --set bugs={bugs}")
        };
        project.run(&night("expires")).exits(0);
        project.run(&night("expires,forgets")).exits(100).says("after a restart");
    }
}

#[test]
fn a_bug_that_needs_nothing_is_not_a_stored_one_that_needs_a_restart() {
    let (project, _) = with_one_known();
    let group = project.run("keeps_record --seeds 8 --set bugs=forgets").exits(100).last("group");
    let kept = project.sh(&format!("seedbed keep {} --json", group["artifact"])).exits(0).last("kept");
    let kept = kept["path"].as_str().unwrap();
    for (bugs, bisected, tested) in [("expires", 125, 0), ("expires,forgets", 1, RED)] {
        project
            .sh(&format!("seedbed replay {kept} --bisect --build ./build --set bugs={bugs}"))
            .exits(bisected);
        let mut trace = Trace::read(kept.as_ref()).unwrap();
        trace.run.parameters.insert("bugs".into(), bugs.into());
        fs::write(kept, trace.encode()).unwrap();
        project.test_at("", "known::needs::kept_regressions_of_keeps_record").exits(tested);
    }
}

/// Sends eight numbers, and can mishandle gaps and copies.
struct Counter {
    bugs: String,
    peer: Option<SocketAddr>,
    seen: Vec<u8>,
    has_restarted: bool,
}

impl Node for Counter {
    type Config = String;
    type Command = SocketAddr;
    type Event = bool;

    fn boot(bugs: &String, cx: &mut Context<bool>) -> Self {
        Self { bugs: bugs.clone(), peer: None, seen: vec![0], has_restarted: cx.now().elapsed() > millis(50) }
    }

    fn on_command(&mut self, cx: &mut Context<bool>, peer: SocketAddr) {
        self.peer = Some(peer);
        for number in 1..=8 {
            cx.set_timer(millis(150 + 150 * number), number);
        }
        if self.bugs.contains("noise") {
            cx.emit(&false);
        }
    }

    fn on_timer(&mut self, cx: &mut Context<bool>, number: u64) {
        cx.send(self.peer.unwrap(), &[number as u8], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<bool>, _: SocketAddr, payload: &[u8]) {
        let number = payload[0];
        let is_gap = self.seen.iter().all(|seen| seen + 1 < number);
        let triggers = [
            ("copy", self.seen.contains(&number)),
            ("gap", is_gap),
            ("early", is_gap && number == 4),
            ("reborn", is_gap && number == 7 && self.has_restarted),
        ];
        if triggers.iter().any(|&(bug, is_met)| is_met && self.bugs.contains(bug)) {
            cx.emit(&true);
        }
        self.seen.push(number);
    }
}

#[seedbed::scenario(faults = [drop, duplicate, delay], params(bugs = "", declares = false))]
fn counts(sim: &mut Sim<Counter>) -> Outcome {
    let bugs: String = sim.param("bugs")?;
    let (ada, node) = (sim.start("ada", bugs.clone()), sim.start("bob", bugs));
    if sim.param("declares")? {
        let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
        sim.declare(sim.now() + millis(100), restart);
    }
    sim.never("a miscount", event!(true)).over(..secs(2));
    sim.never("noise", event!(false)).over(..secs(2));
    sim.command(ada, sim.view().address(node));
    Ok(())
}

#[test]
fn a_new_group_is_not_taken_for_an_old_one_with_another_need() {
    let project = Project::new();
    for (old, new, declares, seeds) in [("reborn", "early", true, 400), ("gap", "copy", false, 60)] {
        let night = format!("counts --seeds {seeds} --set declares={declares} --set bugs={old}");
        project.run(&format!("{night} --out old")).exits(100);
        project.run(&format!("{night},{new} --out new")).exits(100);
        project.sh("seedbed compare old new").exits(100).says("FAIL 1 new");
    }
}

#[test]
fn a_spare_restart_does_not_make_a_kept_failure_a_known_one() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "counts --set declares=true --set bugs=early"));
    let old = project.run("counts --seeds 60 --set declares=true --set bugs=reborn").exits(100);
    let list = project.path("seedbed-regressions/commands/known.toml");
    fs::write(list, listing(&old, "scenario = 'counts'")).unwrap();
    for (bugs, status) in [("early", RED), ("early,reborn", RED), ("reborn", 0)] {
        set_in(&kept, "bugs", bugs);
        project.test_at("", "known::needs::kept_regressions_of_counts").exits(status);
    }
}

#[test]
fn a_known_failure_that_needs_no_fault_is_known_under_a_schedule_that_has_one() {
    let project = Project::new();
    let old = project.run("counts --seed 0 --set bugs=noise").exits(100);
    fs::write(project.path("known.toml"), listing(&old, "")).unwrap();
    let groups = project.run("counts --seeds 10 --set bugs=noise,copy --known known.toml").all("group");
    adapt(&project, groups[0]["artifact"].as_str().unwrap(), "bugs=noise").exits(0);
}

#[test]
fn a_failure_that_needs_no_declared_restart_may_not_be_the_stored_one() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "counts --set declares=true --set bugs=reborn"));
    is_in_doubt(&project, &kept, "counts", ["reborn", "early"]);
}

/// Checks that the `other` bug is taken neither for the kept one nor for its fix, until a user lists it and confirms.
fn is_in_doubt(project: &Project, kept: &str, scenario: &str, [own, other]: [&str; 2]) {
    let with = |kept: &str, bugs: &str| {
        set_in(kept, "bugs", bugs);
        let test = project.test_at("", &format!("known::needs::kept_regressions_of_{scenario}"));
        (project.sh(&format!("seedbed replay {kept} --bisect --build ./build")), test)
    };
    let has_it = |kept: &str| {
        let (bisected, tested) = with(kept, &format!("{own},{other}"));
        bisected.exits(1);
        tested.exits(RED).says("is back");
    };
    has_it(kept);
    let (bisected, tested) = with(kept, other);
    bisected.exits(125).says("cannot tell");
    tested.exits(RED).says("cannot tell");
    let confirm = || project.sh(&format!("seedbed keep --confirm {kept} --build ./build --json"));
    confirm().exits(106).says("cannot tell");
    let listed = project.run(&format!("{scenario} --seeds 400 --fail-fast --set bugs={other}")).exits(100);
    let list = project.path("seedbed-regressions/commands/known.toml");
    fs::write(list, listing(&listed, &format!("scenario = '{scenario}'"))).unwrap();
    let confirmed = confirm().exits(0).last("kept");
    let kept = confirmed["path"].as_str().unwrap();
    let (bisected, tested) = with(kept, other);
    bisected.exits(0);
    tested.exits(0);
    has_it(kept);
}

/// Panics in the same words at either of two sites.
struct Twins;

impl Node for Twins {
    type Config = [bool; 2];
    type Command = ();
    type Event = ();

    fn boot(&[first, second]: &[bool; 2], _: &mut Context<()>) -> Self {
        assert!(!first, "the peer is known");
        assert!(!second, "the peer is known");
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(bugs = ""))]
fn has_twins(sim: &mut Sim<Twins>) -> Outcome {
    let bugs: String = sim.param("bugs")?;
    let is_even = sim.seed().is_multiple_of(2);
    let second = bugs.contains("second") || bugs.contains("odd") && !is_even;
    sim.start("ada", [bugs.contains("first") && is_even, second]);
    sim.run_for(secs(1))
}

#[test]
fn a_like_panic_that_the_old_build_had_too_is_not_the_stored_one() {
    let project = Project::new();
    project.sh("cp -L build edited && echo >> edited").exits(0);
    let bisect = |file: &str, build, bugs| {
        project.sh(&format!("seedbed replay {file} --bisect --build ./{build} --set bugs={bugs}"))
    };
    let file = failure(&project, "has_twins --set bugs=first,second --out both");
    bisect(&file, "edited", "first,second").exits(1);
    assert_ne!(bisect(&file, "edited", "second").status, 1);
    let file = failure(&project, "has_twins --set bugs=first --out one");
    assert_ne!(bisect(&file, "build", "second").status, 1);
}

#[test]
fn a_like_panic_that_the_old_build_never_showed_may_not_be_the_stored_one() {
    let project = Project::new();
    project.sh("cp -L build old && echo >> old").exits(0);
    let night = project.sh("seedbed run has_twins --build ./old --seed 0 --set bugs=first --out out --json");
    let kept = keep(&project, night.exits(100).last("group")["artifact"].as_str().unwrap());
    is_in_doubt(&project, &kept, "has_twins", ["first", "second"]);
    project.run("has_twins --seed 0 --set bugs=second --out new").exits(100);
    project.sh("seedbed compare out new").exits(106).says("0 new, 0 gone").says("2 undecided");
}

#[test]
fn a_like_panic_that_is_listed_by_its_sites_id_does_not_bring_a_kept_one_back() {
    let project = Project::new();
    project.sh("cp -L build old && echo >> old").exits(0);
    let night = project.sh("seedbed run has_twins --build ./old --seed 0 --set bugs=first --out out --json");
    let kept = keep(&project, night.exits(100).last("group")["artifact"].as_str().unwrap());
    let site = &project.run("has_twins --seed 0 --set bugs=second").last("group")["site_id"];
    let entry = format!("[[known]]\ngroup = {site}\nreason = 'later'\nscenario = 'has_twins'");
    fs::write(project.path("seedbed-regressions/commands/known.toml"), entry).unwrap();
    set_in(&kept, "bugs", "second");

    let confirmed = project.sh(&format!("seedbed keep --confirm {kept} --build ./build --json")).exits(0);

    let test = || project.test_at("", "known::needs::kept_regressions_of_has_twins");
    test().exits(0);
    set_in(confirmed.last("kept")["path"].as_str().unwrap(), "bugs", "first,second");
    test().exits(RED).says("is back");
}

#[test]
fn a_panic_that_the_old_build_had_at_its_site_hides_nothing_if_a_fix_changes_its_cause() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "has_twins --set bugs=first,odd"));
    let other = project.run("has_twins --seed 1 --set bugs=odd").exits(100).last("group");
    // A fix of one `unwrap` renumbers the next, which then has only this id in common with the old build's.
    let mut trace = set_in(&kept, "bugs", "odd");
    let rate = trace.artifact_mut().unwrap().rate.as_mut().unwrap();
    rate.hiders.retain(|id, _| other["id"] == id.to_string().as_str());
    fs::write(&kept, trace.encode()).unwrap();
    project.sh(&format!("seedbed replay {kept} --bisect --build ./build")).exits(0);
}

#[test]
fn a_like_panic_at_the_stored_ones_own_moment_leaves_its_fix_in_doubt() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "has_twins --set bugs=first,second"));
    let other = project.run("has_twins --seed 0 --set bugs=second").exits(100).last("group");
    let mut trace = set_in(&kept, "bugs", "second");
    let rate = trace.artifact_mut().unwrap().rate.as_mut().unwrap();
    rate.hiders.retain(|id, _| other["id"] == id.to_string().as_str());
    fs::write(&kept, trace.encode()).unwrap();
    project.sh(&format!("seedbed replay {kept} --bisect --build ./build")).exits(125);
}
