//! A node that needs its peers only after a fault, and is judged when a datagram comes from a node that stays.

use seedbed::prelude::*;
use seedbed_format::{Run, Strategy, Which};
use seedbed_runner::{Adapted, Build, Options, Runner};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

kinds! { Beat, Ask, Answer, Prepare, Go }

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Config {
    bug: String,
    /// Only the node that is judged has any.
    peers: Vec<SocketAddr>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    Beat(SocketAddr),
    Prepare(SocketAddr),
    Go(SocketAddr),
}

#[derive(Default)]
struct Voter {
    config: Config,
    has_restarted: bool,
    has_had_beat: bool,
    is_prepared: bool,
    answers: BTreeSet<SocketAddr>,
}

impl Voter {
    fn is_recovering(&self) -> bool {
        self.has_restarted || !self.has_had_beat
    }
}

impl Node for Voter {
    type Config = Config;
    type Command = Command;
    type Event = ();

    fn boot(config: &Config, cx: &mut Context<()>) -> Self {
        cx.set_timer(secs(1), 0);
        Self { config: config.clone(), has_restarted: cx.now() > VirtualTime::ZERO, ..Self::default() }
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        if self.is_recovering() && self.config.bug != "asks nobody" {
            self.config.peers.iter().for_each(|&peer| cx.send(peer, b"ask", Ask));
        }
        cx.set_timer(secs(1), 0);
    }

    fn on_command(&mut self, cx: &mut Context<()>, command: Command) {
        match command {
            Command::Beat(to) => cx.send(to, b"beat", Beat),
            Command::Prepare(to) => cx.send(to, b"prepare", Prepare),
            Command::Go(to) => cx.send(to, b"go", Go),
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, payload: &[u8]) {
        match payload {
            b"beat" => self.has_had_beat |= cx.now() < VirtualTime::ZERO + millis(400),
            b"ask" => cx.send(from, b"answer", Answer),
            b"answer" if self.config.bug != "counts two" || self.answers.len() < 2 => {
                _ = self.answers.insert(from)
            }
            b"prepare" => self.is_prepared = true,
            b"go" if self.is_prepared && self.is_recovering() && self.answers.len() < 3 => cx.emit(&()),
            _ => {}
        }
    }
}

#[seedbed::scenario(params(bug = "", fault = "restart"))]
fn quorum(sim: &mut Sim<Voter>) -> Outcome {
    let leader = sim.start("leader", Config::default());
    sim.start_many(5, Config::default());
    let peers = (1..=5).map(|peer| sim.view().address(NodeId(peer))).collect();
    let config = Config { bug: sim.param("bug")?, peers };
    let ada = sim.start("ada", config);
    let (address, fault) = (sim.view().address(ada), sim.param::<String>("fault")?);
    sim.allow(match fault.as_str() {
        "restart" => Faults::RESTART,
        "drop" => Faults::DROP,
        _ => Faults::DELAY,
    });
    sim.command(leader, Command::Beat(address));
    sim.run_for(secs(5))?;
    sim.calm();
    sim.run_for(secs(5))?;
    sim.command(leader, Command::Prepare(address));
    sim.run_for(secs(1))?;
    sim.command(leader, Command::Go(address));
    sim.never("has no quorum", event!(())).during(secs(1))
}

#[test]
fn a_failure_that_needs_only_losses_keeps_the_peers_that_its_fix_needs() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 100_000, ..Options::default() }).unwrap();
    let fix = BTreeMap::from([("bug".to_owned(), String::new())]);
    for bug in ["counts two", "asks nobody"] {
        for fault in ["restart", "drop", "delay"] {
            let parameters = BTreeMap::from([("bug".into(), bug.into()), ("fault".into(), fault.into())]);
            let run = Run { scenario: "quorum".into(), parameters, strategy: Strategy::Guided, seed: 0 };
            let mut traces = (0..2000).map(|seed| runner.run(&Run { seed, ..run.clone() }).unwrap().trace);
            let trace = traces.find(|trace| trace.artifact().is_some()).expect(fault);
            let adapted = runner.adapt_without(&trace, Which::Shrunk, &fix, &[]).unwrap();
            assert!(matches!(adapted, Adapted::Pass(..)), "{bug}, after a {fault}");
        }
    }
}
