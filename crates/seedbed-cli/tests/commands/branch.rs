//! `seedbed branch`, and the odds on a failure's page.

use std::fs;
use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Faults, Happening, Link, Monitor, Review, Seen, Tokio, TokioNode};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{Project, Said};
use crate::planted::{Answer, Asker, Flaw, Question, ask};

/// A failure whose one decision is a copy of a datagram, and the events of its shrunk log.
fn caught() -> (Project, String, Vec<Value>) {
    let project = Project::new();
    let (_, file) = project.catch("");
    let events = project.sh(&format!("seedbed log {file} --shrunk --json")).exits(0).all("event");
    (project, file, events)
}

fn first(events: &[Value], kind: &str) -> u64 {
    events.iter().find(|event| event["kind"] == kind).unwrap()["index"].as_u64().unwrap()
}

fn branch(project: &Project, file: &str, more: &str) -> Said {
    project.sh(&format!("seedbed branch {file} --json {more}"))
}

#[test]
fn it_finds_the_event_that_made_a_failure_certain_and_dropping_that_avoids_it() {
    let (project, file, events) = caught();
    let said = branch(&project, &file, "--shrunk --jobs 2").exits(0).says("certain from here, in that many");
    let (odds, copy) = (said.last("odds"), first(&events, "duplicate"));
    assert_eq!((&odds["certain_after"], &odds["rises"]), (&(copy - 1).into(), &[copy - 1].into()), "{odds}");
    assert_eq!(branch(&project, &file, "--shrunk --jobs 1").last("odds"), odds);

    let line =
        branch(&project, &file, &format!("--shrunk --at {copy} --seeds 0..8")).exits(100).last("branch");
    assert_eq!([&line["at"], &line["runs"], &line["fail"], &line["same"]], [copy, 8, 8, 8]);
    let copied = &events[copy as usize]["id"];
    let arrival = &events.iter().rfind(|event| event["id"] == *copied).unwrap()["index"];
    let line = branch(&project, &file, &format!("--shrunk --at {arrival} --drop --seeds 8")).last("branch");
    assert!(line["same"].as_u64().unwrap() < 4 && line["avoided"] == true, "{line}");

    let line =
        branch(&project, &file, &format!("--shrunk --at {arrival} --delay 1s --seeds 1")).last("branch");
    assert_eq!(line["avoided"], false);

    project.sh(&format!("seedbed view {file} --odds")).exits(0);
    let page = fs::read_to_string(project.path("failure.html")).unwrap();
    assert!(page.contains(&format!("Event {}: 50 of 50 fail, up from ", copy - 1)));
}

#[test]
fn each_branch_that_fails_is_saved_and_replays_and_shrinks() {
    let (project, file, _) = caught();
    let said = branch(&project, &file, "--at 0 --seeds 0..60 --out branches").exits(100);
    let (line, failed) = (said.last("branch"), said.all("branched"));
    assert!(
        (1..60).contains(&failed.len()) && line["fail"] == failed.len() && line["pass"] == 60 - failed.len()
    );
    for failed in &failed {
        let replay = project.sh(&format!("seedbed replay {} --json", failed["artifact"])).exits(100);
        assert_eq!(replay.last("replay")["log_hash"], failed["log_hash"]);
    }
    let file = &failed[0]["artifact"];
    project.sh(&format!("seedbed replay {file} --shrunk")).exits(100).says("2 nodes and 1 decision");
    project.sh(&format!("seedbed replay {file} --shrunk --adapt --set fixed=true --build ./build")).exits(0);
}

/// Ada must have her answer within a second.
#[seedbed::scenario(faults = [drop, delay])]
fn answered_soon(sim: &mut Sim<Asker>) -> Outcome {
    let (ada, bob) = (sim.start("ada", Flaw::None), sim.start("bob", Flaw::None));
    sim.command(ada, sim.view().address(bob));
    sim.wait(seedbed::event!(1)).named("answered").within(seedbed::secs(1)).map(drop)
}

#[test]
fn a_pass_can_be_made_to_fail_by_a_loss_or_a_delay_and_be_mended_again() {
    let project = Project::new();
    let run = project.run("answered_soon --strategy plain --seed 0 --traces").exits(0);
    let file = run.last("verdict")["artifact"].to_string();
    let events = project.sh(&format!("seedbed log {file} --json")).all("event");
    let answer = &events.iter().rfind(|event| event["kind"] == "send").unwrap()["index"];
    let from_the_answer =
        |file: &str, change| branch(&project, file, &format!("--at {answer} --seeds 3 {change}"));

    assert_eq!(from_the_answer(&file, "--delay 100ms").exits(0).last("branch")["same"], Value::Null);
    for change in ["--drop", "--delay 1500ms"] {
        let said = from_the_answer(&file, change).exits(100);
        assert_eq!(said.last("branch")["fail"], 3);
        from_the_answer(&said.last("branched")["artifact"].to_string(), "--deliver").exits(0);
    }
    from_the_answer(&file, "--deliver").exits(2).says("no decision of the schedule");
    from_the_answer(&file, "--delay 1h").exits(2).says("no such latency");
    branch(&project, &file, "").exits(2).says("choose an event with --at");
}

/// Fails at each node that reports anything.
struct Silence;

impl Monitor<u32> for Silence {
    fn observe(&mut self, seen: &Seen<'_, u32>, review: &mut Review<'_>) {
        if matches!(seen.what, Happening::Event(_)) {
            review.fail("silent", "it reported", "a report", &[seen.node]);
        }
    }
}

/// Ada fails when she has her answer. Half a second on, cy fails alike, or else the scenario does.
#[seedbed::scenario(faults = [delay], params(ends = false))]
fn rivals(sim: &mut Sim<Asker>) -> Outcome {
    let ends: bool = sim.param("ends")?;
    sim.monitor(Silence);
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, Flaw::None));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(millis(500))?;
    sim.check("it goes on", !ends)?;
    sim.command(cy, sim.view().address(bob));
    sim.run_for(secs(10))
}

#[test]
fn a_failure_that_comes_first_avoids_nothing() {
    let project = Project::new();
    let delayed = |ends| {
        let run = project.run(&format!("rivals --strategy plain --seed 0 --set ends={ends}")).exits(100);
        let file = run.last("verdict")["artifact"].to_string();
        let question = first(&project.sh(&format!("seedbed log {file} --json")).all("event"), "send");
        branch(&project, &file, &format!("--at {question} --delay 1s --seeds 3")).exits(100)
    };
    let counts = |said: Said| ["avoided", "same", "unanswered"].map(|name| said.last("branch")[name].clone());
    assert_eq!(counts(delayed(false)), [false.into(), 3.into(), Value::from(0)]);
    let ended = delayed(true).says("is not known: `it goes on` failed first").says("3 more had no answer");
    assert_eq!(counts(ended), [Value::Null, 0.into(), 3.into()]);
}

/// Reports each question that it asks, and each answer.
struct Chatty;

impl Node for Chatty {
    type Config = ();
    type Command = SocketAddr;
    type Event = u32;

    fn boot((): &(), _: &mut Context<u32>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<u32>, peer: SocketAddr) {
        cx.emit(&0);
        cx.send(peer, b"?", Question);
    }

    fn on_datagram(&mut self, cx: &mut Context<u32>, from: SocketAddr, payload: &[u8]) {
        if payload == b"?" { cx.send(from, b"!", Answer) } else { cx.emit(&1) }
    }
}

/// Ada fails one check twice, for one cause and in different circumstances.
#[seedbed::scenario(faults = [drop, delay])]
fn twice_alike(sim: &mut Sim<Chatty>) -> Outcome {
    sim.monitor(Silence);
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(1))?;
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(10))
}

#[test]
fn a_later_failure_is_not_taken_for_the_one_before_it() {
    let project = Project::new();
    let verdicts = project.run("twice_alike --strategy dense --seeds 0..4").exits(100).all("verdict");
    let file = verdicts.iter().find_map(|it| it["failures"].get(1)).unwrap()["artifact"].to_string();
    let question = first(&project.sh(&format!("seedbed log {file} --json")).all("event"), "send");
    let dropped = branch(&project, &file, &format!("--at {question} --drop --seeds 2"));
    let dropped = dropped.says("is avoided, or put off past ").last("branch");
    assert!(dropped["avoided"] == true && dropped["same"] == 0, "{dropped}");

    let odds = branch(&project, &file, "--seeds 30 --jobs 2").exits(0).last("odds");
    let points = odds["points"].as_array().unwrap();
    assert!(points[0]["same"] != 30 && points.last().unwrap()["same"] == 30, "{odds}");
    for point in [&points[0], points.last().unwrap()] {
        let line =
            branch(&project, &file, &format!("--at {} --seeds 30 --jobs 2", point["at"])).last("branch");
        assert_eq!([&line["same"], &line["unanswered"]], [&point["same"], &point["unanswered"]]);
    }
}

#[test]
fn the_branch_of_a_long_run_has_a_small_file() {
    let project = Project::new();
    let is_small = |file: &Value| {
        fs::metadata(project.path(file.as_str().unwrap())).is_ok_and(|file| file.len() < 16 << 10)
    };
    let run = project.run("long --seed 7 --set restarts=3000").exits(100);
    let mut file = run.last("verdict")["artifact"].clone();
    // The second is a branch of a branch.
    for more in ["--at 1 --drop", "--at 100"] {
        let branched = branch(&project, &file.to_string(), &format!("{more} --seeds 1")).last("branched");
        file = branched["artifact"].clone();
        assert!(is_small(&file));
        let replay = project.sh(&format!("seedbed replay {file} --json")).exits(100).last("replay");
        assert!(replay["reproduced"] == true && replay["log_hash"] == branched["log_hash"]);
    }
    let log = project.sh(&format!("seedbed log {file} --last 1 --json")).exits(0).last("log");
    project.sh(&format!("seedbed shrink {file} --for 1s")).exits(0);
    assert!(is_small(&file));
    assert_eq!(project.sh(&format!("seedbed log {file} --last 1 --json")).exits(0).last("log"), log);
    project.sh(&format!("seedbed replay {file} --shrunk")).exits(100).says("Shrunk from");
}

#[seedbed::scenario(params(any = true))]
fn restarted(sim: &mut Sim<Asker>) -> Outcome {
    if sim.param("any")? {
        sim.allow_any_workload();
    }
    let (node, downtime) = (sim.start("cy", Flaw::None), Some(seedbed::millis(1)));
    sim.declare(
        sim.now() + seedbed::secs(1),
        seedbed::Action::Restart { node, downtime, wiped: false, moved: false },
    );
    sim.run_for(seedbed::secs(2))?;
    sim.check("it booted once", sim.view().boots(node) == 1)
}

#[test]
fn a_declared_step_can_be_dropped_only_if_any_workload_will_do() {
    let project = Project::new();
    let [free, relied_on] = [true, false].map(|any| {
        project.run(&format!("restarted --seed 0 --set any={any}")).last("verdict")["artifact"].to_string()
    });
    assert_eq!(branch(&project, &free, "--at 0 --seeds 2").exits(100).last("branch")["same"], 2);
    branch(&project, &free, "--at 1 --seeds 2 --drop").exits(0);
    branch(&project, &relied_on, "--at 1 --seeds 2 --drop").exits(2).says("its checks may rely on it");
}

#[seedbed::scenario(faults = [wipe])]
fn wiped(sim: &mut Sim<Asker>) -> Outcome {
    sim.start("cy", Flaw::None);
    sim.run_for(secs(120))
}

#[test]
fn a_step_can_be_dropped_at_any_of_its_entries() {
    let project = Project::new();
    let run = project.run("wiped --strategy dense --seed 0 --traces").exits(0);
    let file = run.last("verdict")["artifact"].to_string();
    let wipe = first(&project.sh(&format!("seedbed log {file} --json")).all("event"), "wipe");
    for (at, entry) in [(wipe - 1, "crashed"), (wipe, "lost its disk")] {
        branch(&project, &file, &format!("--at {at} --seeds 2 --drop")).exits(0).says(entry);
    }
}

#[seedbed::scenario(faults = [duplicate])]
fn searched_copy(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::CountsTwice, true, 1)
}

#[test]
fn what_cannot_be_branched_is_refused_with_the_reason() {
    let (project, file, events) = caught();
    for (more, why) in [
        ("--at 1000".into(), "there is no event 1000"),
        ("--at 0 --drop".into(), "it is not a datagram, a fault or a prompt"),
        (format!("--at {} --drop", first(&events, "send")), "does not allow the loss"),
        ("--at 0 --drop --deliver".into(), "cannot be used with"),
        ("--at 0 --seeds 0..=18446744073709551615".into(), "at most"),
    ] {
        branch(&project, &file, &format!("--shrunk {more}")).exits(2).says(why);
    }
    let searched = project.run("searched_copy --strategy exhaustive").exits(100).last("verdict");
    branch(&project, &searched["artifact"].to_string(), "--at 0").exits(2).says("an exhaustive search");
}

/// Goes wrong after so long, unless a datagram has come.
struct Impatient(bool);

impl Node for Impatient {
    type Config = std::time::Duration;
    type Command = SocketAddr;
    type Event = ();

    fn boot(&patience: &Self::Config, cx: &mut Context<()>) -> Self {
        cx.publish("wrong", &false);
        cx.set_timer(patience, 0);
        Self(false)
    }

    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        cx.send(peer, b"?", Question);
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        self.0 = true;
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        cx.publish("wrong", &!self.0);
    }
}

#[seedbed::scenario(faults = [drop])]
fn two_go_wrong(sim: &mut Sim<Impatient>) -> Outcome {
    let (ada, bob) = (sim.start("ada", secs(1)), sim.start("bob", secs(2)));
    sim.command(bob, sim.view().address(ada));
    sim.never("right", published("wrong", |it: &bool| *it)).during(secs(5))
}

/// The file of the first seed that fails with an entry which `is_wanted`, and its events.
fn found(project: &Project, run: &str, is_wanted: impl Fn(&Value) -> bool) -> (String, Vec<Value>) {
    let files = project.run(run).exits(100).all("verdict").into_iter().map(|it| it["artifact"].clone());
    let with_log =
        |file: Value| (file.to_string(), project.sh(&format!("seedbed log {file} --json")).all("event"));
    files.filter(Value::is_string).map(with_log).find(|(_, events)| events.iter().any(&is_wanted)).unwrap()
}

#[test]
fn a_value_that_goes_wrong_first_at_another_node_avoids_nothing() {
    let project = Project::new();
    let (file, events) = found(&project, "two_go_wrong --strategy plain --seed 0", |_| true);
    let line =
        branch(&project, &file, &format!("--at {} --drop --seeds 4", first(&events, "send"))).last("branch");
    assert!(line["avoided"] == false && line["same"] == 4, "{line}");
}

#[test]
fn a_branch_keeps_the_limits_that_it_was_given() {
    let (project, file, events) = caught();
    let more = format!("--shrunk --at {} --seeds 1 --memory-limit 4096", first(&events, "duplicate"));
    let file = branch(&project, &file, &more).exits(100).last("branched")["artifact"].clone();
    let trace = seedbed_format::Trace::read(&project.path(file.as_str().unwrap())).unwrap();
    assert_eq!(trace.limits.memory, Some(4096 << 20));
}

/// Dials the address that it is given, and then reports every 10 ms.
struct Dialler;

impl TokioNode for Dialler {
    type Config = ();
    type Command = SocketAddr;
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        let _listener = TcpListener::bind(link.address()).await.unwrap();
        let _stream = TcpStream::connect(link.command().await).await;
        loop {
            link.emit(&());
            tokio::time::sleep(millis(10)).await;
        }
    }
}

/// It fails if the first `Syn` is lost.
#[seedbed::scenario(faults = [drop])]
fn second_syn(sim: &mut Sim<Tokio<Dialler>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.spare(packet!(seedbed::tcp::SynAck), Faults::DROP);
    let has_connected = sim.wait(event!(())).at_most(millis(900))?.is_some();
    sim.run_for(millis(500))?;
    sim.check("it connects at once", has_connected)
}

#[test]
fn only_the_first_transmission_of_a_segment_can_be_changed() {
    let project = Project::new();
    let (file, events) =
        found(&project, "second_syn --strategy dense --seeds 0..100", |it| it["kind"] == "deliver");
    let (sent, repeated) = (first(&events, "send"), first(&events, "deliver"));
    branch(&project, &file, &format!("--at {repeated} --drop"))
        .exits(2)
        .says(&format!("repeats that of event {sent}"));
    assert_eq!(
        branch(&project, &file, &format!("--at {sent} --deliver --seeds 1")).last("branch")["avoided"],
        true
    );
}

#[seedbed::scenario(faults = [preempt])]
fn stalled(sim: &mut Sim<Tokio<Dialler>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(5))?;
    sim.check("it ends well", false)
}

#[test]
fn a_stall_can_be_dropped() {
    let project = Project::new();
    let (file, events) = found(&project, "stalled --strategy dense --seeds 0..8", |it| it["kind"] == "stall");
    let at = first(&events, "stall");
    let branched =
        branch(&project, &file, &format!("--at {at} --drop --seeds 1")).exits(100).last("branched");
    let log = project.sh(&format!("seedbed log {} --json", branched["artifact"])).all("event");
    assert_eq!(log[..at as usize], events[..at as usize]);
    assert!(log.iter().all(|it| it["id"] != events[at as usize]["id"]));
}
