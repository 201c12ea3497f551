//! A stored failure on changed code fails, passes or cannot tell, and nothing takes the third for a pass. The parameter
//! `code` stands in for the code: it names the bugs and harmless edits that the node has.

use std::fs;
use std::net::SocketAddr;

use seedbed::Dice;
use seedbed::prelude::*;
use seedbed_format::{Rate, Trace};
use seedbed_runner::Regressions;
use serde::{Deserialize, Serialize};

use crate::fixture::{Project, Said};

kinds! { Ask, Part, Beat }

/// libtest's status when a test fails.
pub const RED: i32 = 101;
const SUM: u8 = 3;
const SAVED: u64 = 1;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    /// Asks a peer for its two parts, which add up to `SUM`.
    Ask(SocketAddr),
    /// Sends a peer a note without a label.
    Note(SocketAddr),
    /// Saves a record and its index.
    Save,
    /// Draws an id.
    Mint,
    /// Takes an id that the scenario has drawn.
    Adopt(u8),
    /// Sends a peer so many datagrams that an artifact's last events are all about them.
    Flood(SocketAddr),
    /// Says whether a note has come twice.
    Audit,
    Tidy,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Sum(u8),
    Tidied,
    Wrong,
}

struct Peer {
    code: String,
    parts: Vec<u8>,
    has_restarted: bool,
    noted_at: Option<VirtualTime>,
    notes: u32,
}

impl Peer {
    fn has(&self, name: &str) -> bool {
        self.code.split(',').any(|each| each == name)
    }

    fn take_part(&mut self, cx: &mut Context<Event>, part: u8) {
        let is_copy = self.parts.contains(&part);
        assert!(!(is_copy && self.has("panics-at-copy")));
        if self.parts.len() < 2 && (!is_copy || self.has("counts-copy")) {
            self.parts.push(part);
            if self.parts.len() == 2 || (part == 2 && self.has("ends-at-part-2")) {
                let has_forgotten = self.has_restarted && self.has("forgets");
                cx.emit(&Event::Sum(if has_forgotten { 0 } else { self.parts.iter().sum() }));
            }
        }
    }
}

impl Node for Peer {
    type Config = String;
    type Command = Command;
    type Event = Event;

    fn boot(code: &String, cx: &mut Context<Event>) -> Self {
        if cx.read("index").is_some() && cx.read("record").is_none() {
            cx.emit(&Event::Wrong);
        }
        let has_restarted = cx.read("booted").is_some();
        cx.write("booted", b"1");
        cx.sync(0);
        Self { code: code.clone(), parts: Vec::new(), has_restarted, noted_at: None, notes: 0 }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Ask(peer) => {
                self.parts.clear();
                cx.send(peer, &[0], Ask);
            }
            Command::Note(peer) => {
                if self.has("greets") {
                    cx.send(peer, b"hello", Label::NONE);
                }
                cx.send(peer, if self.has("longer-note") { b"note, v2" } else { b"note" }, Label::NONE);
            }
            Command::Save => {
                let names = ["statistics", "record", "index"];
                if self.has("draws-more") {
                    cx.random::<8>();
                }
                let is_spared = self.has("spares-large-ids") && cx.random::<1>()[0] >= 16;
                let is_later = self.has("indexes-after-sync") || self.has("indexes-later");
                let now = if is_spared || is_later { 2 } else { 3 };
                names[usize::from(!self.has("counts-saves"))..now]
                    .iter()
                    .for_each(|name| cx.write(name, b"1"));
                cx.sync(SAVED);
                if self.has("indexes-later") {
                    cx.set_timer(millis(1) / 2, 0);
                }
            }
            Command::Adopt(id) if id < 4 && self.has("mishandles-small-id") => cx.emit(&Event::Wrong),
            Command::Audit if self.notes > 1 && self.has("counts-note-twice") => cx.emit(&Event::Wrong),
            Command::Adopt(_) | Command::Audit => {}
            Command::Flood(peer) => (0..1000).for_each(|_| cx.send(peer, b"beat", Beat)),
            Command::Mint => {
                if self.has("draws-more") {
                    cx.random::<8>();
                }
                let is_small = cx.random::<1>()[0] < 4;
                assert!(!(is_small && self.has("panics-at-small-id")));
                assert!(!(is_small && self.has("lacks-peers")), "the table is damaged");
                assert!(!(is_small && self.has("lacks-keys")), "the table is damaged");
                assert!(
                    !(is_small && self.has("seldom-lacks-keys") && cx.random::<1>()[0] < 40),
                    "a key is missing"
                );
                while is_small && self.has("hangs-at-small-id") {
                    std::hint::spin_loop();
                }
                if is_small && self.has("mishandles-small-id") {
                    cx.emit(&Event::Wrong);
                }
            }
            Command::Tidy => {
                assert!(!self.has("panics-in-command"));
                while self.has("hangs") {
                    std::hint::spin_loop();
                }
                if !self.has("stays-silent") {
                    cx.emit(&Event::Tidied);
                }
            }
        }
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, token: u64) {
        if token == SAVED && self.has("indexes-after-sync") {
            cx.write("index", b"1");
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        cx.write("index", b"1");
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        assert!(!self.has("panics-in-datagram"));
        match *payload {
            [0] => {
                for part in if self.has("swaps-parts") { [2, 1] } else { [1, 2] } {
                    cx.send(from, &[part], Label::new(Part).part(part, 2));
                }
            }
            [part] => self.take_part(cx, part),
            [b'n', ..] => {
                self.notes += 1;
                let since = cx.now() - *self.noted_at.get_or_insert(cx.now());
                if since > millis(200) && self.has("takes-late-note") {
                    cx.emit(&Event::Wrong);
                }
            }
            _ => {}
        }
    }
}

fn pair(sim: &mut Sim<Peer>) -> Outcome<(NodeId, SocketAddr)> {
    let code: String = sim.param("code")?;
    let (ada, bob) = (sim.start("ada", code.clone()), sim.start("bob", code));
    sim.never("nothing is wrong", event!(Event::Wrong)).over(..);
    sim.never("the sum is right", event!(Event::Sum(sum) if *sum != SUM)).over(..);
    Ok((ada, sim.view().address(bob)))
}

/// Shrinking leaves one client. With the others put back, its command has another id, and so have its datagrams.
#[seedbed::scenario(faults = [duplicate], params(code = "", check = "the sum is right", roll_call = false))]
fn crowd(sim: &mut Sim<Peer>) -> Outcome {
    let (code, check): (String, String) = (sim.param("code")?, sim.param("check")?);
    let server = sim.start("server", code.clone());
    let start = |number| sim.background(format!("client{number}"), || code.clone(), VirtualTime::ZERO);
    let clients = Vec::from_iter((0..8).filter_map(start));
    sim.never(&check, event!(Event::Sum(sum) if *sum != SUM)).over(..);
    clients.iter().for_each(|&client| sim.command(client, Command::Ask(sim.view().address(server))));
    sim.run_for(secs(3))?;
    let has_roll_call: bool = sim.param("roll_call")?;
    sim.check("all are here", !has_roll_call || clients.len() == 8)
}

#[seedbed::scenario(faults = [duplicate, restart], params(code = ""))]
fn sums(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob) = pair(sim)?;
    for _ in 0..8 {
        if sim.view().is_up(ada) {
            sim.command(ada, Command::Ask(bob));
        }
        sim.run_for(millis(500))?;
    }
    Ok(())
}

/// One step of each kind, a second apart. `how` says what else happens.
#[seedbed::scenario(params(code = "", how = ""))]
fn steps(sim: &mut Sim<Peer>) -> Outcome {
    let ((ada, bob), how) = (pair(sim)?, sim.param::<String>("how")?);
    sim.command(ada, Command::Tidy);
    sim.wait(event!(Event::Tidied)).named("it is tidy").within(secs(1))?;
    sim.run_for(secs(1))?;
    match how.as_str() {
        "order" | "any" => {
            let gate = sim.hold(packet!(Part));
            sim.command(ada, Command::Ask(bob));
            sim.wait(gate.caught(2)).within(secs(1))?;
            if how == "order" {
                sim.release_in_any_order(gate);
            } else {
                while sim.release_any(gate).is_some() {}
            }
        }
        "crash" => {
            sim.command(ada, Command::Save);
            sim.restart(ada);
        }
        "any crash" => {
            sim.allow(Faults::RESTART);
            sim.command(ada, Command::Save);
        }
        "mint" => sim.command(ada, Command::Mint),
        "dice" | "seed" => {
            let mut dice = if how == "dice" { sim.dice("ids") } else { Dice::new(sim.seed(), "ids") };
            if sim.param::<String>("code")?.contains("draws-more") {
                dice.bits();
            }
            sim.command(ada, Command::Adopt(dice.bytes::<1>()[0]));
        }
        "audit" => {
            sim.allow(Faults::DUPLICATE);
            sim.command(ada, Command::Note(bob));
            sim.calm();
            sim.run_for(secs(3))?;
            sim.command(ada, Command::Flood(bob));
            sim.run_for(secs(1))?;
            sim.command(NodeId(1), Command::Audit);
        }
        _ => {
            sim.allow(Faults::DUPLICATE);
            sim.command(ada, Command::Note(bob));
        }
    }
    sim.run_for(secs(3))
}

#[seedbed::scenario(params(code = "", is_bob_next = false, waits = false))]
fn two_panics(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob) = pair(sim)?;
    sim.command(ada, Command::Ask(bob));
    let second = if sim.param("is_bob_next")? { NodeId(1) } else { ada };
    sim.run_for(millis(500))?;
    if sim.view().is_up(second) {
        sim.command(second, Command::Tidy);
        if sim.param("waits")? {
            sim.wait(event!(Event::Tidied)).within(secs(1))?;
        }
    }
    sim.run_for(secs(1))
}

/// The claim is that so many questions survive any one loss.
#[seedbed::scenario(faults = [drop], params(questions = 1))]
fn one_loss(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bob) = (sim.start("ada", String::new()), sim.start("bob", String::new()));
    let answer = sim.watch(event!(Event::Sum(_)));
    for _ in 0..sim.param("questions")? {
        sim.command(ada, Command::Ask(sim.view().address(bob)));
        sim.run_for(millis(500))?;
    }
    sim.wait(answer).within(secs(1)).map(drop)
}

#[seedbed::scenario]
fn untaken_and_red(sim: &mut Sim<Peer>) -> Outcome {
    sim.sometimes("the branch is taken", false);
    sim.check("it is green", false)
}

/// The artifacts of the first failures of a run.
fn failures(project: &Project, arguments: &str, count: usize) -> Vec<String> {
    let mut failed = project.run(arguments).exits(100).all("verdict");
    failed.retain(|verdict| verdict["outcome"] == "fail");
    failed.sort_by_key(|verdict| verdict["run"].as_u64());
    failed[..count].iter().map(|verdict| verdict["artifact"].as_str().unwrap().into()).collect()
}

pub fn failure(project: &Project, arguments: &str) -> String {
    failures(project, &format!("{arguments} --seeds 0..2000 --fail-fast"), 1).remove(0)
}

pub fn adapt(project: &Project, file: &str, set: &str) -> Said {
    project.sh(&format!("seedbed replay {file} --adapt --shrunk --build ./build --set {set}"))
}

pub fn bisect(project: &Project, file: &str, code: &str) -> i32 {
    project
        .sh(&format!("seedbed replay {file} --bisect --wall-limit 2s --build ./build --set code={code}"))
        .status
}

/// Keeps a failure, and gives the kept file.
pub fn keep(project: &Project, file: &str) -> String {
    let kept = project.sh(&format!("seedbed keep {file} --json")).exits(0).last("kept");
    kept["path"].as_str().unwrap().into()
}

/// Changes a parameter of a kept run, which stands in for changing the code.
pub fn set_in(kept: &str, name: &str, value: &str) -> Trace {
    let mut trace = Trace::read(kept.as_ref()).unwrap();
    trace.run.parameters.insert(name.into(), value.into());
    fs::write(kept, trace.encode()).unwrap();
    trace
}

/// Keeps a failure, and tries it on other code.
fn regression(project: &Project, file: &str, code: &str) -> Said {
    let trace = set_in(&keep(project, file), "code", code);
    project.test_at("", &format!("trials::kept_regressions_of_{}", trace.run.scenario))
}

/// Lists the group of a failure as known to the tests.
fn list_as_known(project: &Project, file: &str) {
    let trace = Trace::read(&project.path(file)).unwrap();
    let (group, scenario) = (trace.artifact().unwrap().group(), &trace.run.scenario);
    let path = Regressions::of(&project.path(""), "commands").known_path();
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, format!("[[known]]\ngroup = '{group}'\nreason = 'later'\nscenario = '{scenario}'"))
        .unwrap();
}

#[test]
fn another_failure_is_excused_only_if_it_comes_from_the_nodes_that_were_left_out() {
    let project = Project::new();
    for file in failures(&project, "crowd --seeds 0..100 --set code=counts-copy", 4) {
        adapt(&project, &file, "code=panics-at-copy").exits(100);
        adapt(&project, &file, "check=renamed").exits(100);
        adapt(&project, &file, "code= --set roll_call=true --out fixed").exits(0);
        project.sh("seedbed replay fixed").exits(0);
    }
}

#[test]
fn a_decision_that_now_names_another_thing_hides_no_bug() {
    let project = Project::new();
    for (how, bug, edit) in [
        ("order", "ends-at-part-2", "swaps-parts"),
        ("any", "ends-at-part-2", "swaps-parts"),
        ("crash", "", "counts-saves"),
        ("note", "takes-late-note", "greets"),
    ] {
        let file = failure(&project, &format!("steps --set how={how} --set code={bug}"));
        for which in ["--shrunk", ""] {
            let line =
                format!("seedbed replay {file} --adapt {which} --build ./build --set code={bug},{edit}");
            assert_ne!(project.sh(&line).status, 0, "{how} {which}");
        }
        assert_eq!(bisect(&project, &file, &format!("{bug},{edit}")), 1, "{how}");
        if !bug.is_empty() {
            adapt(&project, &file, "code=longer-note").exits(0);
            adapt(&project, &file, &format!("code={edit}")).exits(0);
        }
    }
}

#[test]
fn a_failure_that_needs_a_random_value_outlives_another_draw_but_not_its_fix() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=mishandles-small-id");
    assert_ne!(adapt(&project, &file, "code=mishandles-small-id,draws-more").status, 0);
    assert_eq!(bisect(&project, &file, "mishandles-small-id,draws-more"), 1);
    adapt(&project, &file, "code=draws-more").exits(0);
    regression(&project, &file, "mishandles-small-id,draws-more").exits(RED);
    regression(&project, &file, "draws-more").exits(0);
}

#[test]
fn a_pass_says_what_it_rules_out_and_needs_a_measurement() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=mishandles-small-id");
    let kept = keep(&project, &file);
    let Rate { failures, runs, .. } = set_in(&kept, "how", "mint").artifact().unwrap().rate.clone().unwrap();
    assert!(failures >= 5 && runs > 10 * failures, "{failures} of {runs}");
    edit_build(&project);
    let on_fix = |file: &str, more: &str| {
        project.sh(&format!("seedbed replay {file} {more} --build ./edited --set code=draws-more"))
    };
    let measured = format!(" runs; the old build failed {failures} of {runs}");
    let passed = [(&file, "--adapt --shrunk --jobs 1"), (&kept, "--bisect --jobs 4")].map(|(file, more)| {
        let said = on_fix(file, more).exits(0).says(&measured).stderr;
        said.split_once(&measured).unwrap().0.rsplit(' ').next().unwrap().parse::<u32>().unwrap()
    });
    assert!(passed[0] == passed[1] && passed[0] >= 3 * runs, "{passed:?}");

    on_fix(&file, "--adapt --shrunk --effort 1ms").exits(106).says("passing runs show nothing");
    on_fix(&file, "--bisect --effort 1ms").exits(125);
    fs::copy(project.path(&file), project.path("alone")).unwrap();
    on_fix("alone", "--adapt --shrunk").exits(106).says("has measured");
    on_fix("alone", "--bisect").exits(125);
}

#[test]
fn a_failure_that_is_too_rare_to_measure_is_red_until_its_fix_is_confirmed() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=mishandles-small-id");
    let said = project.sh(&format!("seedbed keep {file} --effort 1ms --json")).exits(0).says("will be stale");
    let kept = said.last("kept")["path"].as_str().unwrap().to_owned();
    let test = || project.test_at("", "trials::kept_regressions_of_steps");
    set_in(&kept, "code", "");
    project.sh(&format!("{} --build ./build", test().exits(RED).offered("confirm"))).exits(0);
    test().exits(0);
    let [(kept, _)] = &Regressions::of(&project.path(""), "commands").load().unwrap()[..] else { panic!() };
    set_in(kept.to_str().unwrap(), "code", "mishandles-small-id,draws-more");
    test().exits(RED).says("is back");
    set_in(kept.to_str().unwrap(), "code", "mishandles-small-id,draws-more,panics-at-small-id");
    test().exits(RED).says("may hide its own");
}

#[test]
fn a_decision_long_before_the_failure_that_names_another_datagram_hides_no_bug() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=audit --set code=counts-note-twice");
    adapt(&project, &file, "code=counts-note-twice,greets").exits(100);
    adapt(&project, &file, "code=greets").exits(0);
}

#[test]
fn a_failure_that_needs_one_of_the_scenarios_values_outlives_another_draw_but_not_its_fix() {
    let project = Project::new();
    for how in ["dice", "seed"] {
        let file = failure(&project, &format!("steps --set how={how} --set code=mishandles-small-id"));
        let mut trace = Trace::read(&project.path(&file)).unwrap();
        adapt(&project, &file, "code=draws-more").exits(0);
        adapt(&project, &file, "code=mishandles-small-id,draws-more").exits(100);
        trace.run.strategy = seedbed_format::Strategy::Exhaustive;
        fs::write(project.path("searched"), trace.encode()).unwrap();
        adapt(&project, "searched", "code=mishandles-small-id,draws-more").exits(100);
    }
}

/// The build with another digest, as after an edit.
fn edit_build(project: &Project) {
    project.sh("cp build edited && echo >> edited").exits(0);
}

#[test]
fn a_failure_is_measured_by_whichever_build_has_it() {
    for is_alone in [false, true] {
        let project = Project::new();
        let mut file = failure(&project, "steps --set how=mint --set code=mishandles-small-id");
        edit_build(&project);
        if is_alone {
            fs::copy(project.path(&file), project.path("alone")).unwrap();
            file = "alone".into();
        }
        let kept = Trace::read(keep(&project, &format!("{file} --build ./edited")).as_ref()).unwrap();
        assert!(kept.artifact().unwrap().rate.as_ref().is_some_and(|it| it.runs > 10 * it.failures));
    }
}

#[test]
fn a_fix_that_changes_a_crashs_writes_is_confirmed_and_an_edit_that_only_moves_them_is_not() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=crash");
    regression(&project, &file, "indexes-after-sync,counts-saves").exits(0);
    let file = failure(&project, "steps --set 'how=any crash'");
    adapt(&project, &file, "code=indexes-after-sync").exits(0);
    adapt(&project, &file, "code=indexes-later").exits(100);
}

#[test]
fn a_failure_that_needs_a_value_and_a_torn_write_outlives_an_edit_of_both_but_not_its_fix() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=crash --set code=spares-large-ids");
    adapt(&project, &file, "code=spares-large-ids,counts-saves,draws-more").exits(100);
    adapt(&project, &file, "code=spares-large-ids,indexes-after-sync").exits(0);
}

#[test]
fn a_bug_that_needs_another_fault_is_not_the_stored_one() {
    let project = Project::new();
    let [copy, restart] =
        ["counts-copy", "forgets"].map(|bug| failure(&project, &format!("sums --set code={bug}")));
    assert_eq!(["forgets", "forgets,counts-copy"].map(|code| bisect(&project, &copy, code)), [125, 1]);
    assert_eq!(["counts-copy", "forgets,counts-copy"].map(|code| bisect(&project, &restart, code)), [125, 1]);
    list_as_known(&project, &copy);
    regression(&project, &restart, "counts-copy").exits(0);
    regression(&project, &restart, "forgets,counts-copy").exits(RED).says("is back");
}

#[test]
fn a_failure_without_circumstances_is_not_one_that_has_some() {
    let project = Project::new();
    let [command, datagram] = ["command", "datagram"]
        .map(|place| failure(&project, &format!("two_panics --set code=panics-in-{place}")));
    // The old build lacked that panic, so no run shows that it hides nothing.
    assert_eq!(bisect(&project, &command, "panics-in-datagram"), 125);
    list_as_known(&project, &datagram);
    regression(&project, &command, "panics-in-datagram,panics-in-command").exits(RED).says("is back");
    let said = regression(&project, &command, "panics-in-datagram").exits(RED).says("may hide its own");
    project.sh(&format!("{} --build ./build", said.offered("confirm"))).exits(0);
    project.test_at("", "trials::kept_regressions_of_two_panics").exits(0).says("KNOWN");
}

#[test]
fn a_regression_whose_own_failure_is_known_hides_no_other() {
    let project = Project::new();
    let file = failure(&project, "two_panics --set code=panics-in-datagram --set waits=true");
    list_as_known(&project, &file);
    regression(&project, &file, "panics-in-datagram").exits(0).says("KNOWN");
    for other in ["panics-in-command", "stays-silent"] {
        regression(&project, &file, &format!("panics-in-datagram,{other}")).exits(RED).says("in another way");
    }
}

#[test]
fn a_panic_that_takes_the_failures_input_away_shows_no_fix() {
    let project = Project::new();
    let file = failure(&project, "two_panics --set code=panics-in-command --set is_bob_next=true");
    assert_eq!(bisect(&project, &file, "panics-in-datagram,panics-in-command"), 125);
}

#[test]
fn code_that_never_gets_as_far_as_the_failure_is_neither_good_nor_rid_of_it() {
    let project = Project::new();
    let file = failure(&project, "steps --set code=takes-late-note --out old");
    let codes = ["", "takes-late-note", "takes-late-note,hangs", "takes-late-note,stays-silent"];
    assert_eq!(codes.map(|code| bisect(&project, &file, code)), [0, 1, 125, 125]);
    assert_eq!(bisect(&project, "mistyped", ""), 128);
    project.sh(&format!("seedbed replay {file} --bisect --pakage it")).exits(128).says("--package");
    project.sh(&format!("cd / && seedbed replay $OLDPWD/{file} --bisect --set code=")).exits(125);

    project.run("steps --seed 0 --set code=takes-late-note,hangs --wall-limit 500ms --out new").exits(106);
    let said = project.sh("seedbed compare old new --wall-limit 2s --json").exits(106).says("was cut short");
    assert_eq!(said.last("group")["status"], "undecided");
}

#[test]
fn a_failure_that_only_fresh_runs_have_in_the_place_of_the_stored_one_shows_no_fix() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=mishandles-small-id");
    let code = "mishandles-small-id,draws-more,panics-at-small-id";
    adapt(&project, &file, &format!("code={code}")).exits(106).says("may hide its own: no-panic");
    assert_eq!(bisect(&project, &file, code), 125);
    assert_eq!(bisect(&project, &file, "mishandles-small-id,draws-more,hangs-at-small-id"), 125);
}

#[test]
fn a_regression_that_a_known_failure_keeps_from_its_race_is_red() {
    let project = Project::new();
    let file = failure(&project, "steps --set code=takes-late-note");
    list_as_known(&project, &failure(&project, "steps --set code=stays-silent"));
    regression(&project, &file, "takes-late-note,stays-silent")
        .exits(RED)
        .says("may hide its own: it is tidy");
}

#[test]
fn a_pass_is_repeated_without_shrinking_too() {
    Project::new().test("SEEDBED_SHRINK=false", "leaks_and_passes").exits(RED).says("DIVERGED");
}

#[test]
fn the_search_near_a_schedule_has_no_more_faults_than_its_test() {
    let project = Project::new();
    project.run("one_loss --strategy exhaustive --set questions=2").exits(0);
    for file in failures(&project, "one_loss --strategy exhaustive --seeds 0..3", 3) {
        adapt(&project, &file, "questions=2").exits(106).says("its scenario now does `command(");
    }
}

#[test]
fn a_listed_panic_in_the_same_words_does_not_hide_a_regression() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=lacks-keys");
    list_as_known(&project, &failure(&project, "steps --set how=mint --set code=lacks-peers"));
    regression(&project, &file, "lacks-peers,lacks-keys").exits(RED).says("may hide its own");
}

#[test]
fn a_panic_that_the_old_build_never_had_may_be_the_same_bug_however_rare_it_is() {
    let project = Project::new();
    let file = failure(&project, "steps --set how=mint --set code=lacks-keys");
    adapt(&project, &file, "code=draws-more,seldom-lacks-keys").exits(106).says("a key is missing");
    adapt(&project, &file, "code=draws-more").exits(0);
}
