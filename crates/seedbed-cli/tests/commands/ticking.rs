//! A node that is polled by a timer, as sans-IO code often is, and the scenarios that `stories`, `follow` and
//! `measurements` run on it.

use std::net::SocketAddr;

use seedbed::Action;
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

kinds! { Heartbeat }

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Role {
    Leader { term: u32 },
    Lost,
}

/// Sends a heartbeat every second to the address that it is given. With its bug, it never leads after a restart.
struct Ticker {
    peer: Option<SocketAddr>,
    ticks: u32,
}

impl Node for Ticker {
    /// Whether it has the bug.
    type Config = bool;
    type Command = SocketAddr;
    type Event = ();

    fn boot(&has_bug: &bool, cx: &mut Context<()>) -> Self {
        let is_lost = has_bug && cx.now() > VirtualTime::ZERO;
        cx.publish("role", &if is_lost { Role::Lost } else { Role::Leader { term: 1 } });
        cx.set_timer(millis(250), 0);
        Self { peer: None, ticks: 0 }
    }

    fn on_command(&mut self, _: &mut Context<()>, peer: SocketAddr) {
        println!("my peer is {peer}");
        self.peer = Some(peer);
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        self.ticks += 1;
        if let Some(peer) = self.peer.filter(|_| self.ticks.is_multiple_of(4)) {
            cx.send(peer, b"!", Heartbeat);
        }
        cx.set_timer(millis(250), 0);
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

/// Bob is restarted early on, and the wait for him ends thousands of events later. He must restart `needed` times.
#[seedbed::scenario(faults = [], params(bug = true, restarts = 1, needed = 1))]
fn lost_leader(sim: &mut Sim<Ticker>) -> Outcome {
    let (has_bug, restarts, needed): (bool, u64, u32) =
        (sim.param("bug")?, sim.param("restarts")?, sim.param("needed")?);
    sim.allow_any_workload();
    let (ada, bob) = (sim.start("ada", has_bug), sim.start("bob", has_bug));
    sim.command(ada, sim.view().address(bob));
    sim.command(bob, sim.view().address(ada));
    let restart = Action::Restart { node: bob, downtime: Some(millis(1)), wiped: false, moved: false };
    (0..restarts).for_each(|n| sim.declare(sim.now() + millis(1500 + 10 * n), restart.clone()));
    sim.run_for(secs(5))?;
    if sim.view().boots(bob) > needed {
        sim.wait(published("role", |role: &Role| *role != Role::Lost).on(bob)).within(secs(300))?;
    }
    Ok(())
}

/// A crowd in which any restart is fatal. The wait comes in a calm phase, or while restarts are still allowed.
#[seedbed::scenario(faults = [restart], params(bug = true, calm = true, any_workload = true))]
fn lost_in_a_crowd(sim: &mut Sim<Ticker>) -> Outcome {
    if sim.param("any_workload")? {
        sim.allow_any_workload();
    }
    let has_bug = sim.param("bug")?;
    let crowd = sim.start_many(8, has_bug);
    sim.run_for(secs(30))?;
    if sim.param("calm")? {
        sim.calm();
        sim.run_for(secs(3))?;
    }
    sim.wait(crowd.each(published("role", |role: &Role| *role != Role::Lost))).within(secs(60))?;
    Ok(())
}

/// The check fails on a send, after many ticks that did nothing.
#[seedbed::scenario]
fn late_heartbeat(sim: &mut Sim<Ticker>) -> Outcome {
    let (ada, bob) = (sim.start("ada", false), sim.start("bob", false));
    sim.run_for(millis(20_100))?;
    sim.command(ada, sim.view().address(bob));
    sim.never("a heartbeat", sent!(Heartbeat)).during(secs(5))
}

#[seedbed::scenario(params(nodes = 1, wait = 1, names = 0, ratio = 0.5))]
fn measured(sim: &mut Sim<Ticker>) -> Outcome {
    let (nodes, wait, ratio): (usize, u64, f64) =
        (sim.param("nodes")?, sim.param("wait")?, sim.param("ratio")?);
    sim.start_many(nodes, false);
    sim.run_for(millis(wait) * nodes as u32)?;
    sim.measure("time <b>", sim.now().elapsed());
    sim.measure("ratio", ratio);
    for name in 0..sim.param::<u32>("names")? {
        sim.measure(&name.to_string(), name);
    }
    Ok(())
}

impl crate::fixture::Project {
    /// Runs seed 1 of a scenario that fails, and returns what the command said and the artifact's path.
    pub fn fail(&self, arguments: &str) -> (crate::fixture::Said, String) {
        let said = self.run(&format!("{arguments} --seed 1")).exits(100);
        let artifact = said.last("verdict")["artifact"].as_str().unwrap().to_owned();
        (said, artifact)
    }
}
