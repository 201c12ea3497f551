//! Writes the sample files that `seedbed-format` keeps, from real runs.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use seedbed::prelude::*;
use seedbed::{Action, Bottleneck, Impairment, Link, Monitor, Review, Seen, Slowness, Tokio, TokioNode};
use seedbed_format::{Crowd, Failure};
use serde_json::Value;

use crate::fixture::Project;
use crate::planted::Question;
use crate::twins::{INSISTS, project_with};

/// Sends as many datagrams as it is told to.
struct Burster;

impl Node for Burster {
    type Config = ();
    type Command = (SocketAddr, u32);
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<()>, (peer, count): Self::Command) {
        (0..count).for_each(|_| cx.send(peer, &[0; 1200], Question));
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

/// Has each step and each loss that version 6 added, except a fault point: a build must have one to switch it on.
#[seedbed::scenario(faults = [])]
fn every_hazard(sim: &mut Sim<Burster>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    let impair = |node, impairment| Action::Impair { node, impairment, duration: Some(millis(900)) };
    let slowness = Slowness { per_input: millis(2), per_block: std::time::Duration::from_nanos(3) };
    for (action, datagrams) in [
        (impair(bob, Impairment::SlowProcessor(slowness)), 120),
        (impair(ada, Impairment::Uplink(Bottleneck { rate: 32_000, queue: 4000 })), 6),
        (impair(bob, Impairment::Downlink(Bottleneck { rate: 64_000, queue: 3000 })), 6),
        (impair(ada, Impairment::InterfaceMtu(1300)), 0),
        (Action::Suspend { node: bob, duration: millis(700) }, 1),
        (Action::Roam(bob), 0),
    ] {
        sim.declare(sim.now() + millis(1), action);
        sim.run_for(millis(2))?;
        sim.command(ada, (sim.view().address(bob), datagrams));
        sim.run_for(secs(1))?;
    }
    sim.check("sampled", false)
}

/// Only a node with sockets hears of a change to its interface.
struct Idler;

impl TokioNode for Idler {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), _: Link<Self>) {
        std::future::pending().await
    }
}

#[seedbed::scenario(faults = [])]
fn roams_with_sockets(sim: &mut Sim<Tokio<Idler>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(secs(1))?;
    sim.roam(ada);
    sim.run_for(secs(1))?;
    sim.check("sampled", false)
}

/// Fails once a crowd has done anything, with the second node as its witness.
#[derive(Default)]
struct Headcount(Vec<NodeId>);

impl Monitor<()> for Headcount {
    fn observe(&mut self, seen: &Seen<'_, ()>, review: &mut Review<'_>) {
        if !self.0.contains(&seen.node) {
            self.0.push(seen.node);
        }
        let failure = |cause: &str| Failure {
            check: "few".into(),
            cause: cause.into(),
            circumstances: Vec::new(),
            subject: Some(0),
            message: cause.into(),
            nodes: vec![seen.node],
            location: None,
        };
        match self.0.len() as u32 {
            2 => review.witness(failure("it was not alone")),
            Crowd::NODES_MIN => review.fail_with(failure("there were many")),
            _ => {}
        }
    }
}

#[seedbed::scenario(faults = [])]
fn crowded(sim: &mut Sim<Burster>) -> Outcome {
    sim.allow_any_workload();
    sim.monitor(Headcount::default());
    sim.start_many(2 * Crowd::NODES_MIN as usize, ());
    sim.run_for(secs(1))
}

/// Adds `file` to the samples, unless they have one of this name.
fn add(project: &Project, name: &str, file: &Value) {
    let sample = format!("../seedbed-format/tests/samples/{name}-7.seedbed");
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join(sample);
    if !sample.exists() {
        fs::copy(project.path(file.as_str().unwrap()), sample).unwrap();
    }
}

#[test]
#[ignore = "writes files to check in; only for a change of format"]
fn regenerate() {
    let project = project_with(INSISTS);
    for (name, outcome, arguments) in [
        ("pass", "pass", "duplicate --seed 7 --set fixed=true --traces"),
        ("long", "fail", "long --seed 7"),
        ("fail", "fail", "duplicate --strategy dense --seeds 0..300 --fail-fast"),
        ("diverged", "diverged", "leak --seed 7"),
        ("inconclusive", "inconclusive", "hoard --seed 7"),
        ("hazards", "fail", "every_hazard --seed 7"),
        ("interface", "fail", "roams_with_sockets --seed 7"),
    ] {
        let verdict = project.run(arguments).last("verdict");
        assert_eq!(verdict["outcome"], outcome);
        add(&project, name, &verdict["artifact"]);
    }
    add(&project, "crowd", &project.run("crowded --seed 7").last("group")["artifact"]);

    let mut file = project.run("long --seed 7 --set restarts=3000").last("verdict")["artifact"].clone();
    for more in ["--at 1 --drop --seeds 3..4", "--at 100 --seeds 5..6"] {
        file =
            project.sh(&format!("seedbed branch {file} --json {more}")).last("branched")["artifact"].clone();
    }
    add(&project, "branch", &file);

    let twins = project.sh("seedbed run pings --build edited --against build --seeds 0..200 --json");
    add(&project, "change", &twins.last("change")["artifact"]);

    let linked = "LD_PRELOAD=libz.so.1 exec \"$(dirname \"$0\")/build\"";
    fs::write(project.path("linked"), format!("#!/bin/sh\n{linked}\n")).unwrap();
    let run =
        "chmod +x linked && seedbed run duplicate --build ./linked --seed 7 --set fixed=true --traces --json";
    add(&project, "libraries", &project.sh(run).last("verdict")["artifact"]);
}
