//! Edits that fix nothing, or half of a bug, are green in no command. The parameter `code` stands in for the code.

use std::fs;
use std::net::SocketAddr;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

use crate::fixture::Project;
use crate::trials::{adapt, bisect, failure, keep, set_in};

kinds! { Ask, Part }

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Asked,
    Answered(u8),
    Cached,
}

/// With `forgets` or `errs`, it mishandles a quarter of its requests.
struct Clerk(String);

impl Node for Clerk {
    type Config = String;
    type Command = ();
    type Event = Event;

    fn boot(code: &String, _: &mut Context<Event>) -> Self {
        Self(code.clone())
    }

    fn on_command(&mut self, cx: &mut Context<Event>, (): ()) {
        let ([draw, other], has) = (cx.random(), |name| self.0.contains(name));
        if has("ignores-commands") || has("ignores-most") && other > 0 {
            return;
        }
        if !has("hides-requests") {
            cx.emit(&Event::Asked);
        }
        if has("caches") {
            cx.emit(&Event::Cached);
        }
        if !(has("hides-answers") || has("forgets") && draw < 64) {
            cx.emit(&Event::Answered(if has("errs") && (draw < 64 || has("always")) { 4 } else { 3 }));
        }
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(code = "", check = "after_each"), sometimes_if_reached = ["the trigger of `it is answered`"])]
fn serves(sim: &mut Sim<Clerk>) -> Outcome {
    let (code, check): (String, String) = (sim.param("code")?, sim.param("check")?);
    let ada = sim.start("ada", code);
    if check == "never" {
        sim.never("a wrong answer", event!(Event::Answered(sum) if *sum > 3)).over(..);
    } else {
        sim.after_each("it is answered", event!(Event::Asked), |_| event!(Event::Answered(_)))
            .within(secs(1));
    }
    sim.command(ada, ());
    sim.run_for(secs(2))
}

/// The statuses of `--adapt`, `--bisect` and the kept regression, on other code.
fn answers(project: &Project, file: &str, kept: &str, code: &str) -> [i32; 3] {
    let scenario = set_in(kept, "code", code).run.scenario;
    let test = project.test_at("", &format!("false_fixes::kept_regressions_of_{scenario}"));
    [adapt(project, file, &format!("code={code}")).status, bisect(project, file, code), test.status]
}

#[test]
fn a_node_that_leaves_its_check_nothing_to_judge_is_not_fixed() {
    for (check, bug, edits) in [
        ("after_each", "forgets", &["ignores-most", "ignores-commands", "hides-requests"][..]),
        ("never", "always-errs", &["ignores-commands"]),
        ("never", "errs", &["ignores-commands", "hides-answers"]),
    ] {
        let project = Project::new();
        let night = |code: &str, out| {
            project.run(&format!("serves --seeds 20 --set check={check} --set code={code} --out {out}"))
        };
        let group = night(bug, "old").exits(100).last("group");
        let file = group["artifact"].as_str().unwrap();
        let kept = keep(&project, file);
        assert_eq!(answers(&project, file, &kept, ""), [0; 3], "{check}");
        for code in edits.iter().map(|edit| format!("{bug},{edit}")) {
            assert!(!answers(&project, file, &kept, &code).contains(&0), "{code}");
            night(&code, "new");
            assert_ne!(project.sh("seedbed compare old new --json").last("group")["status"], "gone");
        }
        project.sh(&format!("seedbed keep --confirm {kept} --build ./build")).exits(0);
        project.test_at("", "false_fixes::kept_regressions_of_serves").exits(0);
    }
}

/// Adds up the two parts of a reply, and asks again while it lacks one. It may count a part twice.
struct Adder {
    code: String,
    peer: Option<SocketAddr>,
    request: u8,
    parts: Vec<u8>,
}

impl Adder {
    fn ask(&mut self, cx: &mut Context<Event>) {
        if self.code.contains("renumbers") {
            self.request += 1;
            self.parts.clear();
        }
        cx.send(self.peer.unwrap(), &[self.request], Ask);
        cx.set_timer(millis(300), 0);
    }
}

impl Node for Adder {
    type Config = String;
    type Command = SocketAddr;
    type Event = Event;

    fn boot(code: &String, _: &mut Context<Event>) -> Self {
        Self { code: code.clone(), peer: None, request: 0, parts: Vec::new() }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, peer: SocketAddr) {
        self.peer = Some(peer);
        self.ask(cx);
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        if self.parts.len() < 2 {
            self.ask(cx);
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [request] => (1..=2).for_each(|it| cx.send(from, &[request, it], Label::new(Part).part(it, 2))),
            [request, part] if request == self.request && self.parts.len() < 2 => {
                let is_counted = !self.parts.contains(&part) || self.code.contains("counts-twice");
                self.parts.extend(is_counted.then_some(part));
                if self.parts.len() == 2 {
                    cx.emit(&Event::Answered(self.parts.iter().sum()));
                }
            }
            _ => {}
        }
    }
}

#[seedbed::scenario(faults = [drop, duplicate], params(code = ""))]
fn adds_parts(sim: &mut Sim<Adder>) -> Outcome {
    let code: String = sim.param("code")?;
    let (ada, bob) = (sim.start("ada", code.clone()), sim.start("bob", code));
    sim.never("a wrong sum", event!(Event::Answered(sum) if *sum != 3)).over(..);
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(2))
}

#[test]
fn half_of_a_fix_is_no_fix_even_if_both_groups_of_the_bug_were_listed() {
    let project = Project::new();
    let night = "adds_parts --seeds 300 --strategy dense --set code=counts-twice";
    let groups = project.run(&format!("{night} --out first")).exits(100).all("group");
    let entries = groups.iter().map(|it| format!("[[known]]\ngroup = {}\nreason = 'later'\n", it["id"]));
    fs::write(project.path("known.toml"), String::from_iter(entries)).unwrap();
    let listed = project.run(&format!("{night} --out second --known known.toml")).all("group");
    for groups in [groups, listed] {
        let retried = groups.iter().find(|it| !it["circumstances"].to_string().contains("duplicate"));
        let file = retried.unwrap()["artifact"].as_str().unwrap();
        let kept = keep(&project, file);
        assert_eq!(answers(&project, file, &kept, ""), [0; 3]);
        assert!(!answers(&project, file, &kept, "counts-twice,renumbers").contains(&0));
        fs::remove_file(kept).unwrap();
    }
}

/// With `old` it fails by chance, and seldom after a restart. With `new` it fails after each restart.
struct Gambler;

impl Node for Gambler {
    type Config = (String, u64);
    type Command = ();
    type Event = ();

    fn boot((code, seed): &(String, u64), cx: &mut Context<()>) -> Self {
        let has_restarted = cx.now() > VirtualTime::ZERO;
        let is_unlucky =
            if has_restarted { seed % 50 == 10 && !code.contains("tame") } else { seed % 2 == 1 };
        if code.contains("old") && is_unlucky
            || has_restarted && (code.contains("new") || code.contains("partly") && seed % 50 == 20)
        {
            cx.set_timer(millis(1), 0);
        }
        Self
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        cx.emit(&());
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(faults = [restart], params(code = ""))]
fn gambles(sim: &mut Sim<Gambler>) -> Outcome {
    let config = (sim.param("code")?, sim.seed());
    sim.start("ada", config);
    sim.never("it loses", event!(())).during(secs(10))
}

#[test]
fn an_old_bug_that_seldom_needs_a_restart_is_not_a_new_one_that_always_does() {
    let project = Project::new();
    project.run("gambles --seeds 10 --set code=old --out old").exits(100);
    let groups = project.run("gambles --seeds 10 --set code=old,new --out new").exits(100).all("group");
    project.sh("seedbed compare old new").exits(100).says("FAIL 1 new");
    let new = groups.iter().find(|it| it["circumstances"].to_string().contains("restart")).unwrap();
    let file = new["artifact"].as_str().unwrap();
    assert_eq!(["old", "old,new", "new", ""].map(|code| bisect(&project, file, code)), [125, 1, 1, 0]);
}

/// Answers rightly.
struct Stub;

impl Node for Stub {
    type Config = String;
    type Command = ();
    type Event = Event;

    fn boot(_: &String, _: &mut Context<Event>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Event>, (): ()) {
        [Event::Asked, Event::Answered(3)].iter().for_each(|it| cx.emit(it));
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

/// With `lax`, its checks accept more. With `stub`, it has another node.
#[seedbed::scenario(params(code = "", check = "never"))]
fn bounds_answers(sim: &mut Sim<Clerk>) -> Outcome {
    let (code, check): (String, String) = (sim.param("code")?, sim.param("check")?);
    let most = if code.contains("lax") { 4 } else { 3 };
    let ada = if code.contains("stub") { sim.start_as::<Stub>("ada", code) } else { sim.start("ada", code) };
    if check == "never" {
        sim.never("a wrong answer", event!(Event::Answered(sum) if *sum > most)).over(..);
    }
    sim.command(ada, ());
    if check == "wait" {
        sim.wait(event!(Event::Answered(sum) if *sum <= most)).within(secs(1))?;
    } else if check == "check" {
        let sum = sim.wait(event!(Event::Answered(sum) => sum)).within(secs(1))?;
        sim.check("the answer is right", sum <= most)?;
    }
    sim.restart(ada);
    sim.run_for(secs(2))
}

#[test]
fn neither_a_weaker_check_nor_another_type_of_node_is_a_fix() {
    for check in ["never", "wait", "check"] {
        let project = Project::new();
        let file = failure(&project, &format!("bounds_answers --set code=errs --set check={check}"));
        adapt(&project, &file, "code=errs,lax").exits(106).says("itself has changed");
        adapt(&project, &file, "code=errs,stub").exits(106).says("the type of ada");
        adapt(&project, &file, "code=").exits(0);
    }
}

/// One check fails in most seeds, and in other words in every tenth.
#[seedbed::scenario]
fn has_two_wordings(sim: &mut Sim<Stub>) -> Outcome {
    sim.start("ada", String::new());
    let state = if sim.seed().is_multiple_of(10) { "lost" } else { "slow" };
    sim.check_eq("the state is right", state, "sound")
}

#[test]
fn a_commoner_failure_in_other_words_does_not_shorten_the_trial_of_a_rare_one() {
    let project = Project::new();
    let file = project.run("has_two_wordings --seed 0").exits(100).last("verdict")["artifact"].clone();
    project.sh(&format!("seedbed keep {file}")).exits(0).says("will pass at least 150.");
}

#[test]
fn a_commit_from_before_an_event_existed_is_good() {
    let project = Project::new();
    let file = failure(&project, "serves --set check=never --set code=errs,caches");
    assert_eq!([bisect(&project, &file, ""), adapt(&project, &file, "code=").status], [0, 106]);
}

fn list(project: &Project, scenario: &str, id: impl std::fmt::Display) {
    let entry = format!("[[known]]\ngroup = '{id}'\nreason = 'later'\nscenario = '{scenario}'");
    fs::write(project.path("seedbed-regressions/commands/known.toml"), entry).unwrap();
}

#[test]
fn a_listed_bug_with_a_third_need_excuses_no_half_of_a_fix() {
    let project = Project::new();
    let groups = project.run("adds_parts --seeds 300 --strategy dense --set code=counts-twice").all("group");
    let [retried, copied] = [false, true].map(|is| {
        groups.iter().find(|it| it["circumstances"].to_string().contains("duplicate") == is).unwrap()
    });
    let kept = keep(&project, retried["artifact"].as_str().unwrap());
    let mut third =
        set_in(&kept, "code", "counts-twice,renumbers").artifact().unwrap().shrunk.failure.signature();
    third.circumstances.push("after a restart".into());
    for (id, status) in [(third.group().to_string(), 101), (copied["id"].as_str().unwrap().into(), 0)] {
        list(&project, "adds_parts", id);
        project.test_at("", "false_fixes::kept_regressions_of_adds_parts").exits(status);
    }
}

#[test]
fn a_confirmation_beside_a_listed_twin_does_not_cover_the_bugs_own_group() {
    let project = Project::new();
    let groups = project.run("gambles --seeds 10 --set code=old,new").exits(100).all("group");
    let [old, new] = [false, true].map(|is| {
        groups.iter().find(|it| it["circumstances"].to_string().contains("restart") == is).unwrap()
    });
    let kept = keep(&project, new["artifact"].as_str().unwrap());
    list(&project, "gambles", old["id"].as_str().unwrap());
    set_in(&kept, "code", "old,tame");
    let confirmed =
        project.sh(&format!("seedbed keep --confirm {kept} --build ./build --json")).exits(0).last("kept");
    let kept = confirmed["path"].as_str().unwrap();
    assert_eq!(["old,tame", "old,tame,partly"].map(|code| bisect(&project, kept, code)), [0, 125]);
}
