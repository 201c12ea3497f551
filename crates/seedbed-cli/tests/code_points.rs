//! `reached!` and `fault_point!`, from a node's code to a report. They are apart from the other tests of commands, since a
//! build reports all its points in every run.

#[expect(dead_code, reason = "the other tests of commands use the rest")]
#[path = "commands/fixture.rs"]
mod fixture;

use std::net::SocketAddr;

use fixture::Project;
use seedbed::prelude::*;
use seedbed::{Action, Blocking, BlockingNode, FaultPoint, Impairment, Link, fault_point, reached};

/// Queues a job every 100 ms. One that finds the queue full is counted, and lost.
#[derive(Default)]
struct Queue {
    jobs: u32,
    queued: u32,
}

impl Node for Queue {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot(_: &(), cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        Self::default()
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        reached!("a datagram arrives");
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        (0..1000).for_each(|_| reached!("a loop goes round"));
        self.jobs += 1;
        self.queued += u32::from(!fault_point!("queue is full"));
        cx.publish("lost", &(self.jobs - self.queued));
        cx.set_timer(millis(if fault_point!("the next job comes late") { 150 } else { 100 }), 0);
    }
}

#[seedbed::scenario(params(forced = false))]
fn jobs(sim: &mut Sim<Queue>) -> Outcome {
    let nodes = sim.start_many(3, ());
    if sim.param("forced")? {
        sim.allow(Faults::FAULT_POINT | Faults::PAUSE);
    }
    assert!(!fault_point!("queue is full"), "a scenario is no node");
    sim.run_for(millis(10_050))?;
    let lost = nodes.iter().filter_map(|&node| sim.view().published::<u32>(node, "lost")).sum::<u32>();
    sim.check("no job is lost", lost == 0)
}

/// Every 100 ms it writes, and reports if both that and its rollback have failed.
struct Store;

impl Node for Store {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot(_: &(), cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        if fault_point!("write fails") && fault_point!("rollback fails") {
            cx.emit(&());
        }
        cx.set_timer(millis(100), 0);
    }
}

#[seedbed::scenario(params(script = "-", declared = false))]
fn store(sim: &mut Sim<Store>) -> Outcome {
    let (node, script, is_declared) =
        (sim.start("ada", ()), sim.param::<String>("script")?, sim.param("declared")?);
    for name in script.split(',') {
        let impairment = Impairment::FaultPoint(FaultPoint::named(&name.replace('_', " ")));
        match name {
            "-" => sim.allow(Faults::FAULT_POINT),
            _ if is_declared => sim.declare(sim.now(), Action::Impair { node, impairment, duration: None }),
            _ => sim.impair(node, impairment),
        }
    }
    sim.never("the store is corrupt", event!(())).during(secs(10))
}

/// Reports a write that fails, unless it is `mended`. Only a `fallible` one has the fault point.
struct Journal(String);

impl Node for Journal {
    type Config = String;
    type Command = ();
    type Event = ();

    fn boot(code: &String, cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        Self(code.clone())
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        if self.0.contains("fallible")
            && fault_point!("the journal's write fails")
            && !self.0.contains("mended")
        {
            cx.emit(&());
        }
        cx.set_timer(millis(100), 0);
    }
}

#[seedbed::scenario(faults = [fault_point], params(code = "fallible"))]
fn journal(sim: &mut Sim<Journal>) -> Outcome {
    let code = sim.param("code")?;
    sim.start("ada", code);
    sim.never("a record is lost", event!(())).during(secs(10))
}

#[test]
fn losing_the_fault_point_that_a_failure_needs_is_no_fix() {
    let project = Project::new();
    let file = &project.run("journal --seeds 40").exits(100).last("group")["artifact"];
    let replay =
        |how, code| project.sh(&format!("seedbed replay {file} {how} --build ./build --set code={code}"));
    replay("--shrunk --adapt", "fallible,mended").exits(0);
    replay("--shrunk --adapt", "plain").exits(106).says("needs the fault point `the journal");
    replay("--bisect", "plain").exits(125);
}

struct Threads;

impl BlockingNode for Threads {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            link.blocking_command();
            link.emit(&std::thread::spawn(|| fault_point!("queue is full")).join().unwrap());
        }
    }
}

#[seedbed::test(seeds = 1)]
fn a_script_switches_a_point_on_in_every_thread_of_one_node(sim: &mut Sim<Blocking<Threads>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.impair(ada, Impairment::FaultPoint(FaultPoint::named("queue is full")));
    sim.run_for(secs(1))?;
    sim.command(ada, ());
    sim.wait(event!(true).on(ada)).within(secs(1))?;
    sim.command(bob, ());
    sim.wait(event!(false).on(bob)).within(secs(1))?;
    sim.restore(ada);
    sim.command(ada, ());
    sim.wait(event!(false).on(ada)).within(secs(1)).map(drop)
}

#[test]
fn a_sweep_counts_every_point_even_if_it_is_never_passed() {
    assert!(!fault_point!("queue is full"), "this is no simulation");
    let project = Project::new();
    std::fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'jobs'\nseeds = 2").unwrap();
    let said =
        project.sh("seedbed sweep suite.toml --build ./build --json").exits(0).says("a datagram arrives");
    let reached = &said.last("summary")["reached"];
    let names = [
        "reached!: a loop goes round",
        "reached!: a datagram arrives",
        "fault_point! off: queue is full",
        "fault_point! on: queue is full",
    ];
    assert_eq!(names.map(|name| reached[name].as_u64().unwrap()), [600_000, 0, 600, 0]);
}

#[test]
fn a_fault_point_is_a_decision_that_is_shrunk_replayed_and_told() {
    let project = Project::new();
    let said =
        project.run("jobs --set forced=true --seeds 8").exits(100).says("the fault point `queue is full` on");
    let (group, reached) = (said.last("group"), &said.last("summary")["reached"]);
    assert_eq!(group["shrunk"]["decisions"], 1);
    assert_eq!(group["circumstances"], serde_json::json!(["with a fault point on"]));
    assert!(reached["fault_point! on: the next job comes late"].as_u64() > Some(0));
    for which in ["", "--shrunk"] {
        project.sh(&format!("seedbed replay {} {which}", group["artifact"])).exits(100).says("Reproduced");
    }
}

#[test]
fn a_scenarios_points_must_exist_and_are_on_together() {
    let project = Project::new();
    for declared in [false, true] {
        let run =
            |script| project.run(&format!("store --seeds 1 --set declared={declared} --set script={script}"));
        run("write_fails").exits(0);
        run("write_fails,rollback_fails").exits(100);
        run("write_fail").exits(2).says("no fault point `write fail`").says("`write fails`");
    }
}

#[test]
fn a_strategy_reaches_a_point_inside_anothers_branch() {
    let said = Project::new().run("store --seeds 20").exits(100);
    assert_eq!(said.last("group")["shrunk"]["decisions"], 2);
}
