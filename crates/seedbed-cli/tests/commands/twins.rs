//! Twin runs. The builds are copies of this executable, in which one byte says which edits the node has.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::fixture::{Project, Said};
use crate::sweep::Fleet;

kinds! { Ping, Pong, Hello }

/// The last byte has a bit for each edit.
static EDITS: [u8; 24] = *b"the edits of the twins:\0";

/// It draws other random numbers, and reports and sends in another order.
const REFACTORED: u8 = 1;
/// From its ninth second on, it sends an unanswered ping twice more, and not once.
pub const INSISTS: u8 = 2;
/// It reports a pong that nothing waits for.
const TRUSTS_STRAYS: u8 = 4;
/// It greets before every ping.
const GREETS: u8 = 8;

/// It waits before it answers.
const DAWDLES: u8 = 16;

pub fn has(edit: u8) -> bool {
    // SAFETY: it reads through a reference. It is volatile since the byte changes after compiling.
    unsafe { std::ptr::read_volatile(&std::hint::black_box(&EDITS)[EDITS.len() - 1]) & edit != 0 }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Asked { nonce: u32 },
    Answered,
    Stray,
    GaveUp,
}

/// The token of the timer for an answer. The others count tries.
const OWED: u64 = 9;

#[derive(Default)]
struct Pinger {
    waiting_for: Option<SocketAddr>,
    owes: Option<SocketAddr>,
}

impl Node for Pinger {
    type Config = ();
    type Command = SocketAddr;
    type Event = Event;

    fn boot((): &(), _: &mut Context<Event>) -> Self {
        Self::default()
    }

    fn on_command(&mut self, cx: &mut Context<Event>, peer: SocketAddr) {
        if has(GREETS) {
            cx.send(peer, b"hello", Hello);
        }
        let nonce = u32::from_le_bytes(cx.random());
        if has(REFACTORED) {
            cx.send(peer, b"ping", Ping);
            let nonce = u32::from_be_bytes(cx.random());
            cx.emit(&Event::Asked { nonce });
        } else {
            cx.emit(&Event::Asked { nonce });
            cx.send(peer, b"ping", Ping);
        }
        self.waiting_for = Some(peer);
        cx.set_timer(millis(400), 0);
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, tries: u64) {
        if tries == OWED {
            return cx.send(self.owes.unwrap(), b"pong", Pong);
        }
        let Some(peer) = self.waiting_for else { return };
        if tries == 0 {
            (0..=u8::from(has(INSISTS) && cx.now().elapsed() > secs(8)))
                .for_each(|_| cx.send(peer, b"ping", Ping));
            cx.set_timer(millis(400), 1);
        } else {
            self.waiting_for = None;
            cx.emit(&Event::GaveUp);
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match payload {
            b"ping" if has(DAWDLES) => {
                self.owes = Some(from);
                cx.set_timer(millis(40), OWED);
            }
            b"ping" => cx.send(from, b"pong", Pong),
            b"pong" if self.waiting_for.take().is_some() => cx.emit(&Event::Answered),
            b"pong" if has(TRUSTS_STRAYS) => cx.emit(&Event::Stray),
            _ => {}
        }
    }
}

#[seedbed::scenario(faults = [drop, duplicate, delay], params(forbid = ""))]
fn pings(sim: &mut Sim<Pinger>) -> Outcome {
    let forbidden: String = sim.param("forbid")?;
    let nodes = ["ada", "bob", "cy", "di"].map(|name| sim.start(name, ()));
    if forbidden.contains("strays") {
        sim.never("no-strays", event!(Event::Stray)).over(..);
    }
    if forbidden.contains("giving-up") {
        sim.never("no-giving-up", event!(Event::GaveUp)).over(..);
    }
    for _ in 0..12 {
        sim.command(nodes[0], sim.view().address(nodes[1]));
        sim.command(nodes[2], sim.view().address(nodes[3]));
        sim.run_for(secs(1))?;
    }
    Ok(())
}

#[seedbed::scenario(faults = [])]
fn timed_ping(sim: &mut Sim<Pinger>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(Event::Answered)).within(secs(5))?;
    sim.measure("round trip", sim.now().elapsed());
    Ok(())
}

/// A project that has `./edited` beside `./build`.
pub fn project_with(edits: u8) -> Project {
    let project = Project::new();
    edit(&project, edits);
    project
}

pub fn edit(project: &Project, edits: u8) {
    let mut code = fs::read(project.path("build")).unwrap();
    let at = code.windows(EDITS.len()).position(|window| window == std::hint::black_box(&EDITS)).unwrap();
    code[at + EDITS.len() - 1] = edits;
    _ = fs::remove_file(project.path("edited"));
    fs::write(project.path("edited.new"), code).unwrap();
    fs::set_permissions(project.path("edited.new"), fs::Permissions::from_mode(0o755)).unwrap();
    // Another test's child may hold the file open for writing, and it could not be executed then.
    project.sh("cp edited.new edited && rm edited.new").exits(0);
}

fn run(project: &Project, more: &str) -> Said {
    project.sh(&format!("seedbed run pings --build edited --against build --json --jobs 2 {more}"))
}

fn checksums(said: &Said) -> BTreeSet<String> {
    said.all("verdict").iter().map(|it| format!("{} {}", it["run"], it["checksum"])).collect()
}

/// Writes the list that accepts all that the report offers.
pub fn accept(project: &Project, said: &Said, more: &str) {
    let entry =
        |it: &serde_json::Value| format!("[[accepted]]\nchange = {}\nreason = 'meant'\n{more}\n", it["id"]);
    let undecided = said.last("summary")["twins"]["undecided"].as_array().unwrap().clone();
    let entries = String::from_iter(said.all("change").iter().chain(&undecided).map(entry));
    fs::write(project.path("list.toml"), entries).unwrap();
}

#[test]
fn a_change_is_shrunk_told_replayed_and_accepted_and_then_hides_no_other() {
    let project = project_with(INSISTS | REFACTORED);
    let said =
        run(&project, "--seeds 0..200 --out out").exits(105).says("CHANGED on a timer, more `datagram Ping`");
    let [change] = &said.all("change")[..] else { panic!("{said:?}") };
    assert_eq!([&change["more"], &change["accepted"]], [&json!(["datagram Ping"]), &json!(false)]);
    assert!(change["shrunk"]["decisions"].as_u64().unwrap() <= 2, "{change}");
    assert_eq!(said.last("summary")["pass"], 200);
    let id = change["id"].as_str().unwrap();
    for file in ["report.html", "summary.md", "junit.xml", "report.json", &format!("change-{id}.html")] {
        assert!(fs::read_to_string(project.path("out").join(file)).unwrap().contains(id), "{file}");
    }

    assert_eq!(
        checksums(&said),
        checksums(&project.sh("seedbed run pings --build edited --json --seeds 0..200"))
    );

    let replay = format!("{} --json", said.offered("replay"));
    let replayed = project.sh(&replay).exits(105).says("acts differently").says("| > ");
    assert_eq!(replayed.last("replay")["reproduced"], true);
    project.sh(&format!("{replay} --build build")).exits(2).says("wrong build");
    project.sh(&format!("{replay} --adapt --build build")).exits(106);
    project.sh(said.offered("view")).exits(0);
    for command in ["log", "shrink"] {
        project.sh(&replay.replace("replay", command)).exits(2).says("the file of a change");
    }

    accept(&project, &said, "");
    assert_eq!(
        run(&project, "--seeds 0..200 --known list.toml --out out").exits(0).last("change")["accepted"],
        true
    );
    edit(&project, INSISTS | TRUSTS_STRAYS);
    let said = run(&project, "--seeds 0..200 --known list.toml --out out").exits(105);
    assert!(
        said.all("change").iter().any(|it| it["accepted"] == false && it["more"] == json!(["event Stray"]))
    );
}

#[test]
fn a_refactoring_is_green_and_what_an_accepted_change_covers_up_is_not() {
    let project = project_with(REFACTORED);
    let twins = run(&project, "--seeds 0..300").exits(0).last("summary")["twins"].clone();
    assert_eq!(
        [&twins["compared"], &twins["differed"], &twins["share_compared"]],
        [&json!(300), &json!(300), &json!(1.0)]
    );

    edit(&project, GREETS | TRUSTS_STRAYS);
    let said = run(&project, "--seeds 0..40").exits(105);
    accept(&project, &said, "");
    run(&project, "--seeds 0..40 --known list.toml").exits(106).says("hides_rest");
    accept(&project, &said, "hides_rest = true");
    run(&project, "--seeds 0..40 --known list.toml").exits(0);
    run(&project, "--seeds 0..3").exits(106).says("Run more seeds");
}

#[test]
fn each_new_group_says_whether_the_last_good_build_has_it() {
    let said = run(&project_with(TRUSTS_STRAYS), "--seeds 0..60 --set forbid=strays,giving-up").exits(100);
    for group in said.all("group") {
        assert_eq!(group["in_old_build"], group["check"] == "no-giving-up", "{group}");
    }
    said.says("the last good build has it too").says("the last good build does not have it");
}

#[test]
fn a_file_that_is_no_build_and_a_bad_entry_are_refused() {
    let project = Project::new();
    project.run("pings --against missing").exits(2).says("cannot compare with the last good build");
    fs::write(project.path("list.toml"), "[[accepted]]\nchange = 'soon'\nreason = 'meant'").unwrap();
    project.run("pings --against build --known list.toml").exits(2).says("bad change");
}

#[test]
fn a_sweep_has_the_twins_of_run_and_the_verdicts_of_a_sweep_without_them() {
    let project = project_with(INSISTS | TRUSTS_STRAYS);
    let runs = "[[runs]]\nscenario = 'pings'\nseeds = 150\n[[runs]]\nscenario = 'pings'\nseeds = 9\nset = { forbid = 'strays' }\n";
    fs::write(project.path("suite.toml"), runs).unwrap();
    let sweep =
        |more| project.sh(&format!("seedbed sweep suite.toml --build edited --json --out out {more}"));
    let plain = sweep("").exits(100);
    let said = sweep("--against build").exits(100).says("acts differently");
    assert_eq!(checksums(&said), checksums(&plain));
    assert_eq!(said.last("group")["in_old_build"], false);
    assert_eq!(said.last("summary")["twins"]["compared"], 159);
    let ids = |said: &Said| BTreeSet::from_iter(said.all("change").iter().map(|it| it["id"].to_string()));
    assert_eq!((ids(&said).len(), ids(&said)), (2, ids(&run(&project, "--seeds 0..150"))));
    project.sh(&format!("seedbed replay {}", said.last("change")["artifact"])).exits(105);

    accept(&project, &said, "hides_rest = true");
    let accepted = fs::read_to_string(project.path("list.toml")).unwrap();
    fs::write(project.path("suite.toml"), accepted + "[[runs]]\nscenario = 'pings'\nseeds = 150").unwrap();
    sweep("--against build").exits(0).says("ACCEPTED");
}

#[test]
fn slower_is_red_against_a_build_and_against_a_night_with_the_same_seeds() {
    let project = project_with(DAWDLES);
    let suite = "[[runs]]\nscenario = 'timed_ping'\nseeds = 30\ntolerance = { 'round trip' = '10%', packets = '0%', bytes = '0 %' }";
    fs::write(project.path("suite.toml"), suite).unwrap();
    let sweep = |more| project.sh(&format!("seedbed sweep suite.toml --json {more}"));
    let outcomes = |said: Said| {
        Vec::from_iter(said.all("tolerance").iter().map(|it| format!("{} {}", it["name"], it["outcome"])))
    };
    let slower = [r#""bytes" "pass""#, r#""packets" "pass""#, r#""round trip" "fail""#];

    let said = sweep("--build build --out old").exits(0).says("tolerances were not judged");
    assert_eq!([&said.last("verdict")["datagrams"], &said.last("verdict")["bytes"]], [2, 8]);
    assert_eq!(outcomes(sweep("--build edited --against build --out twins").exits(100)), slower);
    assert!(fs::read_to_string(project.path("twins/junit.xml")).unwrap().contains("tolerance of round trip"));
    sweep("--build edited --out new").exits(0);
    assert_eq!(outcomes(project.sh("seedbed compare old new --json").exits(100)), slower);
    project.sh("seedbed compare new old").exits(0);

    edit(&project, REFACTORED);
    sweep("--build edited --seed-offset 1000 --out fresh").exits(0);
    project.sh("seedbed compare old fresh").exits(106).says("use the same seeds");
    sweep("--build edited --seed-offset 1000 --against build --out fresh").exits(0);
    project.sh("seedbed compare old fresh").exits(0);

    fs::write(project.path("suite.toml"), suite.replace("round trip", "round tip")).unwrap();
    sweep("--build edited --against build").exits(106).says("see to the name");
    fs::write(project.path("suite.toml"), suite.replace("'10%'", "10")).unwrap();
    sweep("--build edited").exits(2).says("bad tolerance");
}

#[test]
fn many_nights_give_each_group_its_first_night_its_rate_and_whether_it_came_back() {
    let project = project_with(TRUSTS_STRAYS);
    let nights = [("build", "giving-up"), ("edited", "strays"), ("build", "strays"), ("edited", "strays")];
    for ((build, forbid), night) in nights.into_iter().zip(1..) {
        let seeds = format!("--seeds 0..20 --seed-offset {night}000");
        project.sh(&format!(
            "seedbed run pings --build {build} --set forbid={forbid} {seeds} --out night{night}"
        ));
    }
    let said = project.sh("seedbed compare night? --json").exits(100).says("CAME BACK");
    let groups = said.all("group");
    let of = |check| groups.iter().find(|it| it["check"] == check).unwrap();
    let (back, earlier) = (of("no-strays"), of("no-giving-up"));
    assert_eq!(
        [&back["status"], &back["first_night"], &back["came_back"]],
        [&json!("new"), &json!("night2"), &json!(true)]
    );
    let runs = |night: usize| back["nights"][night]["runs"].as_f64().unwrap();
    assert_eq!((runs(2), back["rate"].as_f64().unwrap()), (0.0, (runs(1) + runs(3)) / 60.0));
    assert_eq!([&earlier["status"], &earlier["first_night"]], ["earlier", "night1"]);
    project.sh("seedbed compare night1").exits(2);
}

#[test]
fn a_restored_sweep_tries_its_twins_builds_in_a_sandbox() {
    let old = Fleet::start(1);
    edit(&old.project, INSISTS | TRUSTS_STRAYS);
    let runs = "[[runs]]\nscenario = 'pings'\nseeds = 60\n[[runs]]\nscenario = 'pings'\nseeds = 9\nset = { forbid = 'strays' }\n";
    fs::write(old.project.path("suite.toml"), runs).unwrap();
    let id =
        old.seedbed("sweep suite.toml --build edited --against build --detach").last("submitted")["sweep"]
            .clone();
    old.seedbed(&format!("wait {id}")).exits(100);
    old.project.sh("seedbed cluster backup backup --cluster cluster/client.toml").exits(0);
    let new = Fleet::restored(&old.project.path("backup"));

    let said = new.seedbed(&format!("wait {id} --out out")).exits(100);

    assert_eq!(said.last("group")["in_old_build"], false);
    assert!(said.last("change")["artifact"].is_string(), "{said:?}");
    assert_eq!(new.project.sh("find out -name '*.trusted'").stdout, "");
}
