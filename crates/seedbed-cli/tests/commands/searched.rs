//! Trying failures whose faults cannot simply be given another time: a search's, those of a user's strategy, declared
//! ones, losses and prompts.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::strategy::{Move, Outgoing, RunView, Step, Trigger};
use seedbed::{Action, Dice, SearchLimits, Strategy};
use serde::{Deserialize, Serialize};

use crate::fixture::Project;
use crate::trials::{adapt, bisect, failure};

kinds! { Hello, Welcome, Put, Ack, Gossip }

const WELCOME: u64 = 0;
const WRITE: u64 = 1;
const METRICS: u64 = 2;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    Join(SocketAddr),
    Put(SocketAddr),
    Gossip(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Joined,
    Acked,
}

/// Acknowledges a value before its sync, unless it is `fixed`.
struct Store {
    code: String,
    client: Option<SocketAddr>,
}

impl Node for Store {
    type Config = String;
    type Command = Command;
    type Event = Event;

    fn boot(code: &String, cx: &mut Context<Event>) -> Self {
        let has = cx.read("value").is_some();
        cx.publish("has", &has);
        Self { code: code.clone(), client: None }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Join(to) => cx.send(to, b"hello", Hello),
            Command::Put(to) => cx.send(to, b"put", Put),
            Command::Gossip(to) => cx.send(to, b"gossip", Gossip),
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        let length = |edit, edited| millis(if self.code.contains(edit) { edited } else { 10 });
        let (length, token) = match payload {
            b"hello" => (length("slow-join", 80), WELCOME),
            b"put" if self.code.contains("no-batch") => (millis(0), WRITE),
            b"put" => (length("long-batch", 60), WRITE),
            b"welcome" => return cx.emit(&Event::Joined),
            b"ack" => return cx.emit(&Event::Acked),
            _ => return,
        };
        self.client = Some(from);
        cx.set_timer(length, token);
        if self.code.contains("metrics") {
            cx.set_timer(millis(1), METRICS);
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        match token {
            WELCOME => return cx.send(self.client.unwrap(), b"welcome", Welcome),
            METRICS => return,
            _ => {}
        }
        cx.write("value", b"1");
        cx.publish("has", &true);
        cx.sync(0);
        if !self.code.contains("fixed") {
            cx.send(self.client.unwrap(), b"ack", Ack);
        }
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, _: u64) {
        if self.code.contains("fixed") {
            cx.send(self.client.unwrap(), b"ack", Ack);
        }
    }
}

#[seedbed::scenario(faults = [restart], params(code = "", others = 0, attempts = 100_000))]
fn stores(sim: &mut Sim<Store>) -> Outcome {
    let (code, attempts): (String, _) = (sim.param("code")?, sim.param("attempts")?);
    sim.limit_search(SearchLimits { attempts, ..SearchLimits::default() });
    sim.set_longest_fault(millis(1));
    let (client, server) = (sim.start("client", code.clone()), sim.start("server", code.clone()));
    let others =
        Vec::from_iter((0..sim.param("others")?).map(|it: u32| sim.start(&format!("n{it}"), code.clone())));
    let to = sim.view().address(server);
    sim.command(client, Command::Join(to));
    let has_joined = sim.wait(event!(Event::Joined)).at_most(secs(1))?.is_some();
    sim.check(if code.contains("one-check") { "kept" } else { "joined" }, has_joined)?;
    let acked = sim.search_within(|sim| {
        sim.command(client, Command::Put(to));
        others.iter().for_each(|&other| sim.command(other, Command::Gossip(to)));
        sim.wait(event!(Event::Acked)).at_most(millis(200))
    })?;
    sim.calm();
    sim.run_for(millis(100))?;
    sim.check("kept", acked.is_none() || sim.view().published(server, "has") == Some(true))
}

fn searched(project: &Project, more: &str) -> String {
    let said = project.run(&format!("stores --strategy exhaustive {more}")).exits(100);
    said.last("verdict")["artifact"].as_str().unwrap().into()
}

#[test]
fn a_race_that_an_edit_has_moved_is_found_by_the_whole_search() {
    let project = Project::new();
    let file = searched(&project, "--set others=2");
    adapt(&project, &file, "code=long-batch").exits(100);
    adapt(&project, &file, "code=long-batch --set attempts=5").exits(106).says("cut short");
    adapt(&project, &file, "code=long-batch,fixed").exits(0);
}

#[test]
fn a_fault_that_now_falls_outside_the_searched_part_fails_no_correct_code() {
    let project = Project::new();
    let file = searched(&project, "");
    adapt(&project, &file, "code=slow-join").exits(100);
    for code in ["slow-join,fixed", "slow-join,fixed,one-check"] {
        adapt(&project, &file, &format!("code={code}")).exits(106).says("outside the searched part");
        assert_ne!(bisect(&project, &file, code), 1);
    }
}

/// In one run of 400, restarts the server just as it acknowledges.
struct RareRestart(Dice);

impl Strategy for RareRestart {
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        if datagram.label.kind == Ack && self.0.chance(1, 400) {
            let action = Action::Restart {
                node: datagram.from,
                downtime: Some(millis(1)),
                wiped: false,
                moved: false,
            };
            moves.push(Move::Step(Step { id: datagram.copy_id(), when: Trigger::At(view.now()), action }));
        }
    }
}

#[seedbed::strategy]
fn rare_restart(dice: Dice) -> impl Strategy {
    RareRestart(dice)
}

#[test]
fn a_race_that_an_edit_has_moved_gets_as_many_schedules_of_a_users_strategy_as_it_needs() {
    let project = Project::new();
    let file = failure(&project, "stores --strategy rare_restart");
    assert_ne!(adapt(&project, &file, "code=long-batch").status, 0);
    adapt(&project, &file, "code=long-batch,fixed").exits(0);
}

#[seedbed::scenario(params(code = ""))]
fn keeps_restarting(sim: &mut Sim<Store>) -> Outcome {
    let code: String = sim.param("code")?;
    let (client, server) = (sim.start("client", code.clone()), sim.start("server", code));
    sim.keep_restarting(&[server], millis(10)..millis(200), millis(200));
    sim.command(client, Command::Put(sim.view().address(server)));
    let acked = sim.wait(event!(Event::Acked)).at_most(secs(1))?;
    sim.run_for(secs(1))?;
    sim.check("kept", acked.is_none() || sim.view().published(server, "has") == Some(true))
}

#[test]
fn a_race_with_a_declared_fault_is_found_where_an_edit_has_moved_it() {
    let project = Project::new();
    let file = failure(&project, "keeps_restarting");
    for code in ["long-batch", "no-batch"] {
        adapt(&project, &file, &format!("code={code}")).exits(100);
    }
    adapt(&project, &file, "code=fixed").exits(0);
    adapt(&project, &file, "code=fixed,metrics").exits(0);
}

/// Sends heartbeats, and changes its key once. Unless it is `fixed`, a lost heartbeat just before that does harm, and so
/// does a command while it saves the key.
struct Rekeyer {
    next: SocketAddr,
    is_fixed: bool,
    is_saving: bool,
    heard_at: VirtualTime,
}

impl Node for Rekeyer {
    type Config = (SocketAddr, Option<u64>, bool);
    type Command = ();
    type Event = ();

    fn boot(&(next, rekeys_at, is_fixed): &Self::Config, cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        rekeys_at.inspect(|&at| _ = cx.set_timer(millis(at), 1));
        Self { next, is_fixed, is_saving: false, heard_at: cx.now() }
    }

    fn on_command(&mut self, cx: &mut Context<()>, (): ()) {
        if self.is_saving && !self.is_fixed {
            cx.emit(&());
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        self.heard_at = cx.now();
    }

    fn on_timer(&mut self, cx: &mut Context<()>, token: u64) {
        if token == 0 {
            cx.send(self.next, b"beat", Gossip);
            cx.set_timer(millis(100), 0);
            return;
        }
        if cx.now() - self.heard_at > millis(100) && !self.is_fixed {
            cx.emit(&());
        }
        self.is_saving = true;
        cx.write("key", b"2");
        cx.sync(0);
    }

    fn on_synced(&mut self, _: &mut Context<()>, _: u64) {
        self.is_saving = false;
    }
}

#[seedbed::scenario(params(prompts = false, at = 7080, fixed = false))]
fn rekeys(sim: &mut Sim<Rekeyer>) -> Outcome {
    let (at, is_fixed) = (sim.param("at")?, sim.param("fixed")?);
    for number in 0..50 {
        let next = sim.view().address(NodeId((number + 1) % 50));
        sim.start(&format!("n{number}"), (next, (number == 0).then_some(at), is_fixed));
    }
    if sim.param("prompts")? {
        sim.prompt_with(|_| ());
    } else {
        sim.allow(Faults::DROP);
    }
    sim.never("harm", event!(())).during(secs(10))
}

#[test]
fn a_needed_loss_or_prompt_follows_a_race_that_an_edit_has_moved() {
    let project = Project::new();
    for prompts in [false, true] {
        let file = failure(&project, &format!("rekeys --set prompts={prompts}"));
        for at in [1080, 3080, 5080, 6080] {
            adapt(&project, &file, &format!("at={at}")).exits(100);
        }
        adapt(&project, &file, "at=6080 --set fixed=true").exits(0);
    }
}

/// Unless it is fixed, a server that has been greeted twice refuses all work after a restart.
struct Greeter {
    peer: Option<SocketAddr>,
    has_joined: bool,
    greetings: u8,
    refuses: bool,
}

impl Node for Greeter {
    type Config = bool;
    type Command = Command;
    type Event = Event;

    fn boot(&is_fixed: &bool, cx: &mut Context<Event>) -> Self {
        Self { peer: None, has_joined: false, greetings: 0, refuses: !is_fixed && cx.read("twice").is_some() }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Join(to) => {
                self.peer = Some(to);
                cx.send(to, b"hello", Hello);
                cx.set_timer(millis(80), WELCOME);
            }
            Command::Put(to) | Command::Gossip(to) => cx.send(to, b"put", Put),
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.peer = Some(from);
        match payload {
            b"hello" => {
                self.greetings += 1;
                if self.greetings == 2 {
                    cx.write("twice", b"1");
                    cx.sync(0);
                }
                cx.send(from, b"welcome", Welcome);
            }
            b"welcome" => {
                self.has_joined = true;
                cx.emit(&Event::Joined);
            }
            b"put" if self.refuses => {}
            b"put" => _ = cx.set_timer(millis(300), WRITE),
            _ => cx.emit(&Event::Acked),
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        if token == WRITE {
            cx.send(self.peer.unwrap(), b"ack", Ack);
        } else if !self.has_joined {
            cx.send(self.peer.unwrap(), b"hello", Hello);
        }
    }
}

#[seedbed::scenario(faults = [restart], params(fixed = false))]
fn greets(sim: &mut Sim<Greeter>) -> Outcome {
    let is_fixed = sim.param("fixed")?;
    sim.set_longest_fault(millis(1));
    let (client, server) = (sim.start("client", is_fixed), sim.start("server", is_fixed));
    let to = sim.view().address(server);
    sim.search_within(|sim| {
        sim.search_within(|sim| sim.command(client, Command::Join(to)));
        sim.wait(event!(Event::Joined)).at_most(millis(400))
    })?;
    sim.run_for(millis(5))?;
    sim.command(client, Command::Put(to));
    sim.wait(event!(Event::Acked)).within(secs(2)).map(drop)
}

#[test]
fn shrinking_leaves_no_fault_behind_the_end_of_its_searched_part() {
    let project = Project::new();
    let said = project.run("greets --strategy exhaustive").exits(100);
    adapt(&project, said.last("verdict")["artifact"].as_str().unwrap(), "fixed=true").exits(0);
}

/// Publishes a value before its sync, and keeps the last value where it should keep the greatest.
struct Register;

impl Node for Register {
    type Config = ();
    type Command = (SocketAddr, u8);
    type Event = ();

    fn boot((): &(), cx: &mut Context<()>) -> Self {
        let value = cx.read("value").map_or(0, |it| it[0]);
        cx.publish("value", &value);
        Self
    }

    fn on_command(&mut self, cx: &mut Context<()>, (to, value): (SocketAddr, u8)) {
        cx.send(to, &[value], Put);
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        cx.write("value", payload);
        cx.sync(0);
        cx.publish("value", &payload[0]);
    }
}

#[seedbed::scenario(faults = [restart], params(first = 1))]
fn registers(sim: &mut Sim<Register>) -> Outcome {
    let first: u8 = sim.param("first")?;
    sim.set_longest_fault(millis(1));
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
    sim.command(ada, (sim.view().address(cy), first));
    sim.command(bob, (sim.view().address(cy), 3 - first));
    let shown = sim.wait(published("value", |value: &u8| *value == 2).on(cy)).at_most(millis(100))?;
    sim.run_for(millis(100))?;
    sim.calm();
    sim.run_for(millis(10))?;
    sim.check("the greatest stays", shown.is_none() || sim.view().published(cy, "value") == Some(2u8))
}

#[test]
fn a_search_reports_a_failure_that_needs_a_restart_beside_a_like_one_that_does_not() {
    let project = Project::new();
    for first in [1, 2] {
        let said = project.run(&format!("registers --strategy exhaustive --set first={first}")).exits(100);
        assert_eq!(said.says("after a restart").all("group").len(), 2);
    }
}

#[test]
fn a_failure_that_every_search_finds_needs_fifteen_to_confirm_its_fix() {
    let project = Project::new();
    let said = project.run("greets --strategy exhaustive").exits(100);
    let kept = project.sh(&format!("seedbed keep {}", said.last("verdict")["artifact"])).exits(0);
    kept.says("fails 5 of 5").says("will pass at least 15.");
}

#[test]
fn runs_of_an_edited_strategy_confirm_no_fix() {
    let project = Project::new();
    let kept = crate::trials::keep(&project, &failure(&project, "stores --strategy rare_restart"));
    let mut trace = seedbed_format::Trace::read(kept.as_ref()).unwrap();
    let script = &mut trace.artifact_mut().unwrap().exposure.as_mut().unwrap().script;
    let mut edited = serde_json::to_value(&*script).unwrap();
    edited["parts"]["the strategy `rare_restart`"] = 1.into();
    *script = serde_json::from_value(edited).unwrap();
    std::fs::write(&kept, trace.encode()).unwrap();
    adapt(&project, &kept, "code=fixed").exits(106).says("the strategy `rare_restart` has been edited");

    // Release 0.4.0 stored no parts.
    let script = &mut trace.artifact_mut().unwrap().exposure.as_mut().unwrap().script;
    let mut old = serde_json::to_value(&*script).unwrap();
    old["parts"] = serde_json::json!({});
    *script = serde_json::from_value(old).unwrap();
    trace.run.parameters.insert("code".into(), "fixed".into());
    std::fs::write(&kept, trace.encode()).unwrap();
    adapt(&project, &kept, "code=fixed")
        .exits(106)
        .says("does not record what the strategy `rare_restart` does");
    project.sh(&format!("seedbed keep --confirm {kept} --build ./build")).exits(0);
    project.sh("seedbed replay seedbed-regressions/*/*.seedbed --adapt --shrunk --build ./build").exits(0);
}
