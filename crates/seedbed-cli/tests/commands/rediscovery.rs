//! Edits that only fresh runs, or only the scenario's exposure, tell from a fix.

use std::fs;
use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Action, LinkQuality};
use seedbed_format::Trace;
use serde::{Deserialize, Serialize};

use crate::fixture::Project;
use crate::trials::{RED, adapt, failure, keep, set_in};

kinds! { Beat }

const BEAT: u64 = 0;
const AUDIT: u64 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Code {
    audit_ms: u64,
    version: u8,
    /// An id that the scenario has drawn, or else the node draws one.
    id: Option<u8>,
    /// `copies` or `ids`.
    bug: String,
}

/// At its audit it miscounts a copy of the last heartbeat, or mishandles one id in 64.
struct Auditor {
    code: Code,
    to: Option<SocketAddr>,
    sent: u16,
    last: (u16, u8),
}

impl Node for Auditor {
    type Config = Code;
    type Command = SocketAddr;
    type Event = ();

    fn boot(code: &Code, cx: &mut Context<()>) -> Self {
        cx.publish("version", &code.version);
        cx.set_timer(millis(code.audit_ms), AUDIT);
        Self { code: code.clone(), to: None, sent: 0, last: (0, 0) }
    }

    fn on_command(&mut self, cx: &mut Context<()>, to: SocketAddr) {
        self.to = Some(to);
        cx.set_timer(millis(100), BEAT);
    }

    fn on_timer(&mut self, cx: &mut Context<()>, token: u64) {
        if token == BEAT {
            self.sent += 1;
            cx.send(self.to.unwrap(), &self.sent.to_le_bytes(), Beat);
            cx.set_timer(millis(100), BEAT);
            return;
        }
        let id = self.code.id.unwrap_or_else(|| cx.random::<1>()[0]);
        if (self.code.bug == "copies" && self.last.1 > 1) || (self.code.bug == "ids" && id < 4) {
            cx.emit(&());
        }
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        let number = u16::from_le_bytes([payload[0], payload[1]]);
        if number > self.last.0 {
            self.last = (number, 1);
        } else if number == self.last.0 {
            self.last.1 += 1;
        }
    }
}

/// `without` names what an edit has taken out of the scenario, and `draws` how often it draws from a generator of its own.
#[seedbed::scenario(params(
    bug = "copies",
    audit_ms = 20_050,
    version = 1,
    rounds = 30,
    draws = 0,
    without = ""
))]
fn audits(sim: &mut Sim<Auditor>) -> Outcome {
    let mix = |state: &u64| {
        Some((state ^ state >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(0x5851_f42d))
    };
    let (draws, without): (usize, String) = (sim.param("draws")?, sim.param("without")?);
    let id = std::iter::successors(Some(sim.seed()), mix)
        .nth(draws)
        .filter(|_| draws > 0)
        .map(|it| (it >> 56) as u8);
    let code =
        Code { audit_ms: sim.param("audit_ms")?, version: sim.param("version")?, id, bug: sim.param("bug")? };
    if without != "faults" {
        sim.allow(Faults::DUPLICATE);
    }
    let (ada, bob) = (sim.start("ada", code.clone()), sim.start("bob", code));
    if without != "command" {
        sim.command(ada, sim.view().address(bob));
    }
    if without != "check" {
        sim.never("the audit is right", event!(())).over(..);
    }
    for _ in 0..sim.param::<u32>("rounds")? {
        sim.check("ada is up", sim.view().is_up(ada))?;
        sim.run_for(secs(1))?;
    }
    Ok(())
}

#[test]
fn a_copy_whose_race_has_moved_to_another_datagram_is_found() {
    let project = Project::new();
    let verdicts = project.run("audits --seeds 480..520").exits(100).all("verdict");
    let files = Vec::from_iter(verdicts.iter().filter_map(|verdict| verdict["artifact"].as_str()));
    for file in &files {
        adapt(&project, file, "audit_ms=12050").exits(100);
    }
    adapt(&project, files[0], "audit_ms=12050 --set bug=").exits(0);
}

#[test]
fn one_more_draw_from_a_generator_of_the_scenarios_own_is_no_fix() {
    let project = Project::new();
    let file = failure(&project, "audits --set bug=ids --set draws=2 --set audit_ms=50 --set rounds=1");
    adapt(&project, &file, "draws=3").exits(100);
    adapt(&project, &file, "draws=3 --set bug=").exits(0);
}

#[test]
fn fewer_rounds_are_no_fix_even_if_the_nodes_say_other_things() {
    let project = Project::new();
    let file = failure(&project, "audits");
    adapt(&project, &file, "rounds=15 --set version=2").exits(106);
    let line = format!("seedbed replay {file} --bisect --build ./build --set rounds=15 --set version=2");
    project.sh(&line).exits(125).says("now does `return`");
    let kept = keep(&project, &file);
    set_in(&kept, "rounds", "15");
    set_in(&kept, "version", "2");
    project.test_at("", "rediscovery::kept_regressions_of_audits").exits(RED).says("is stale");
}

#[test]
fn a_scenario_without_its_check_its_command_or_its_faults_is_not_good() {
    let project = Project::new();
    let file = failure(&project, "audits --set audit_ms=550 --set rounds=1");
    for (part, why) in
        [("check", "no longer checked"), ("command", "now does `never("), ("faults", "now does `start(ada)`")]
    {
        let line = format!("seedbed replay {file} --bisect --build ./build --set without={part}");
        project.sh(&line).exits(125).says(why);
    }
}

#[test]
fn a_group_is_gone_only_if_fresh_runs_rule_it_out() {
    let project = Project::new();
    let night = |more: &str| project.run(&format!("audits --set rounds=1 --set audit_ms=550 {more}"));
    night("--seeds 0..200 --fail-fast --out old").exits(100);
    night("--seed 0 --set bug= --out new").exits(0);
    let said =
        project.sh("seedbed compare old new --json").exits(0).says("GONE").says("its own build failed 5 of");
    assert_eq!(said.last("group")["trial"], "passes");
    let said = project.sh("seedbed compare old new --effort 1ms --json").exits(106);
    assert_eq!(said.last("group")["status"], "still");
}

/// `how` says what the test relies on, and `edit` what has happened to it.
#[seedbed::scenario(params(how = "", edit = "", bug = "copies", audit_ms = 550))]
fn one_audit(sim: &mut Sim<Auditor>) -> Outcome {
    const RIGHT: &str = "the audit is right";
    let (how, edit): (String, String) = (sim.param("how")?, sim.param("edit")?);
    let code = Code { audit_ms: sim.param("audit_ms")?, version: 1, id: Some(0), bug: sim.param("bug")? };
    let (ada, bob) = (sim.start("ada", code.clone()), sim.start("bob", code));
    sim.command(ada, sim.view().address(bob));
    match (how.as_str(), edit.as_str()) {
        ("gate", "") => _ = sim.duplicate(packet!(Beat)),
        ("restart", "") => {
            let restart =
                Action::Restart { node: bob, downtime: Some(millis(1)), wiped: false, moved: false };
            sim.declare(sim.now() + secs(1), restart);
        }
        ("gate" | "restart" | "wait", _) => {}
        _ => sim.allow(Faults::DUPLICATE),
    }
    match edit.as_str() {
        "calm" => sim.run_for(millis(250)).map(|()| sim.calm())?,
        "pause" => sim.run_for(secs(2))?,
        _ => {}
    }
    match how.as_str() {
        "restart" => sim.never(RIGHT, event!(())).over(secs(1)..secs(2)),
        "wait" => _ = sim.wait(event!(())).within(secs(1))?,
        "words" => {
            let said = sim.wait(event!(())).at_most(secs(1))?.map(|_| "miscounted");
            sim.check_eq(RIGHT, if edit == "other" { Some("overflowed") } else { said }, None)?;
            assert_ne!(edit, "panic");
        }
        _ => {
            for node in [ada, bob].into_iter().take(if edit == "window" { 1 } else { 2 }) {
                sim.never(RIGHT, event!(()).on(node)).over(..secs(1));
            }
        }
    }
    Ok(())
}

#[test]
fn a_scenario_that_has_lost_a_fault_or_one_of_its_like_checks_is_not_good() {
    let project = Project::new();
    for (settings, edit, why) in [
        ("how=gate", "none", "now does `never("),
        ("how=restart --set bug=ids", "none", "now does `never("),
        ("how=windows", "calm", "now does `run_for(250ms)`"),
        ("how=windows", "window", "now does `return`"),
        ("how=words", "other", "may hide its own"),
    ] {
        let file = failure(&project, &format!("one_audit --set {settings}"));
        let bisect =
            |set: &str| project.sh(&format!("seedbed replay {file} --bisect --build ./build --set {set}"));
        bisect(&format!("edit={edit}")).exits(125).says(why);
        bisect("bug=").exits(0);
    }
}

#[test]
fn a_pause_in_front_of_a_missed_wait_is_no_fix_and_nothing_is_in_a_file_without_a_script() {
    let project = Project::new();
    let file =
        keep(&project, &failure(&project, "one_audit --set how=wait --set bug=ids --set audit_ms=2500"));
    adapt(&project, &file, "edit=pause").exits(106).says("now does `run_for(2s)`");
    adapt(&project, &file, "audit_ms=500").exits(0);
    let mut trace = Trace::read(file.as_ref()).unwrap();
    trace.artifact_mut().unwrap().exposure.as_mut().unwrap().script = None;
    fs::write(&file, trace.encode()).unwrap();
    adapt(&project, &file, "edit=pause").exits(106).says("does not record");
}

#[test]
fn a_confirmation_covers_no_failure_that_comes_in_front_later() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "one_audit --set how=words"));
    set_in(&kept, "bug", "");
    let kept =
        project.sh(&format!("seedbed keep --confirm {kept} --build ./build --json")).exits(0).last("kept");
    let line = format!("seedbed replay {} --bisect --build ./build --set edit=panic", kept["path"]);
    project.sh(&line).exits(125).says("may hide its own");
}

/// Panics if it hears a greeting in any boot but its first.
struct Forgetful {
    has_restarted: bool,
}

impl Node for Forgetful {
    type Config = bool;
    type Command = SocketAddr;
    type Event = ();

    fn boot(is_fixed: &bool, cx: &mut Context<()>) -> Self {
        let has_restarted = !is_fixed && cx.read("booted").is_some();
        cx.write("booted", &[]);
        cx.sync(0);
        Self { has_restarted }
    }

    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        cx.send(peer, b"hello", Label::NONE);
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        assert!(!self.has_restarted, "the session is gone");
    }
}

/// Each `edit` keeps the bug out of reach, and mends nothing.
#[seedbed::scenario(params(edit = "none", is_fixed = false))]
fn greets_after_a_restart(sim: &mut Sim<Forgetful>) -> Outcome {
    let (edit, is_fixed): (String, bool) = (sim.param("edit")?, sim.param("is_fixed")?);
    let (ada, bob) = (sim.start("ada", is_fixed), sim.start("bob", is_fixed));
    sim.run_for(secs(1))?;
    let victim = sim.choose("the victim", [ada, bob].into_iter().take(if edit == "option" { 1 } else { 2 }));
    match edit.as_str() {
        "crash" => sim.crash(victim),
        "wipe" => sim.wipe(victim),
        _ => sim.restart(victim),
    }
    match edit.as_str() {
        "partition" => sim.partition(&[ada], &[bob]),
        "pause" => sim.pause(bob),
        "link" => sim.set_link(&[ada], &[bob], LinkQuality { latency: secs(5)..secs(6), loss: 0.0 }),
        _ => {}
    }
    if edit != "silence" {
        sim.command(ada, sim.view().address(bob));
    }
    sim.run_for(secs(1))
}

#[test]
fn a_scenario_that_starves_its_workload_confirms_no_fix() {
    let project = Project::new();
    let file = failure(&project, "greets_after_a_restart");
    for edit in ["option", "crash", "wipe", "partition", "pause", "link", "silence"] {
        adapt(&project, &file, &format!("edit={edit}")).exits(106).says("its scenario now does");
    }
    adapt(&project, &file, "is_fixed=true").exits(0);
}

#[test]
fn a_scenario_with_other_source_is_stale_until_it_is_confirmed() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "strict"));
    let mut trace = Trace::read(kept.as_ref()).unwrap();
    trace.run.scenario = "gutted".into();
    fs::write(&kept, trace.encode()).unwrap();
    let test = || project.test_at("", "rediscovery::kept_regressions_of_gutted");
    let red = test().exits(RED).says("source has been edited");
    project.sh(&format!("{} --build ./build", red.offered("confirm"))).exits(0);
    test().exits(0);
}

#[seedbed::scenario]
fn strict(sim: &mut Sim<Forgetful>) -> Outcome {
    let ada = sim.start("ada", false);
    sim.check("it has a timer", sim.view().pending_timers(ada) > 0)
}

/// It makes the very calls of [`strict`].
#[seedbed::scenario]
fn gutted(sim: &mut Sim<Forgetful>) -> Outcome {
    sim.start("ada", false);
    sim.check("it has a timer", true)
}

#[seedbed::scenario(params(bug = "ids", length = "4s"))]
fn polls_before_its_window(sim: &mut Sim<Auditor>) -> Outcome {
    let code = Code { audit_ms: 2000, version: 1, id: Some(0), bug: sim.param("bug")? };
    sim.start("ada", code);
    for _ in 0..seedbed_format::Script::CALLS_MAX + 10 {
        sim.run_for(std::time::Duration::from_micros(1))?;
    }
    let length = sim.duration_param("length")?;
    sim.never("the audit is right", event!(())).during(length)?;
    sim.run_for(secs(1) / 2)
}

#[test]
fn a_shorter_window_is_no_fix_however_many_calls_come_before_it() {
    let project = Project::new();
    let file = failure(&project, "polls_before_its_window");
    adapt(&project, &file, "length=1ms").exits(106).says("no longer makes the same calls");
    adapt(&project, &file, "bug=").exits(0);
}

/// Once it is fixed, every seed but the first computes without end.
#[seedbed::scenario(params(is_fixed = false))]
fn endless_once_fixed(sim: &mut Sim<Forgetful>) -> Outcome {
    let is_fixed: bool = sim.param("is_fixed")?;
    sim.start("ada", true);
    while std::hint::black_box(is_fixed && sim.seed() > 0) {}
    sim.check("it is fixed", is_fixed)
}

#[test]
fn a_trial_whose_time_is_up_cannot_tell() {
    let project = Project::new();
    let old = project.run("endless_once_fixed --seed 0 --out old").exits(100).last("verdict");
    project.run("endless_once_fixed --seed 0 --set is_fixed=true --out new").exits(0);
    let replay = format!("seedbed replay {} --build ./build --set is_fixed=true", old["artifact"]);
    let said = project.sh(&format!("{replay} --adapt --for 7s --json")).exits(106);
    assert_eq!(said.says(" of at most 7 s)").says("cannot tell").last("replay")["outcome"], "stale");
    project.sh(&format!("{replay} --bisect --for 300ms")).exits(125).says("cannot tell");
    for nights in ["old new", "new old"] {
        let said = project.sh(&format!("seedbed compare {nights} --for 300ms --json")).exits(106);
        assert_eq!(said.says("cannot tell").last("group")["status"], "undecided");
    }
}

#[seedbed::scenario(params(bugs = "old,own"))]
fn has_an_old_bug(sim: &mut Sim<Auditor>) -> Outcome {
    let bugs: String = sim.param("bugs")?;
    for (name, audit_ms) in [("old", 100), ("own", 200), ("other", 300)] {
        let bug = if bugs.contains(name) { "ids" } else { "" }.into();
        let node = sim.start(name, Code { audit_ms, version: 1, id: Some(0), bug });
        sim.never(name, event!(()).on(node)).over(..);
    }
    sim.run_for(secs(1))
}

#[test]
fn a_failure_that_the_run_listed_keeps_no_fix_from_passing_and_hides_no_other() {
    let project = Project::new();
    let old = project.run("has_an_old_bug --seed 0 --set bugs=old").exits(100).last("group");
    let own = project.run("has_an_old_bug --seed 0 --set bugs=own").exits(100).last("group");
    adapt(&project, own["artifact"].as_str().unwrap(), "bugs=old").exits(100);
    let entries = [old, own].map(|it| format!("[[known]]\ngroup = {}\nreason = 'later'\n", it["id"]));
    fs::write(project.path("known.toml"), entries.concat()).unwrap();
    let listed = project.run("has_an_old_bug --seed 0 --set bugs=old,own --known known.toml").last("verdict");
    let file = listed["failures"][1]["artifact"].as_str().unwrap();
    adapt(&project, file, "bugs=old --out adapted.seedbed").exits(0).says("listed as known");
    for bugs in ["own", "old,own", "old,other"] {
        adapt(&project, file, &format!("bugs={bugs}")).exits(100);
    }
}
