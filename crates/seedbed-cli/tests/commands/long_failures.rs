//! The memory that confirming a failure needs for each of its decisions.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::{Seeds, Series, Strategy};
use seedbed_runner::{Build, Options, Runner};

/// Sends a hundred datagrams to the address that it is given.
struct Sender;

impl Node for Sender {
    type Config = ();
    type Command = SocketAddr;
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        (0..100).for_each(|_| cx.send(peer, b"!", crate::planted::Answer));
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(faults = [drop, delay, duplicate], params(fails = false))]
fn busy(sim: &mut Sim<Sender>) -> Outcome {
    let fails: bool = sim.param("fails")?;
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    for _ in 0..2000 {
        sim.command(ada, sim.view().address(bob));
        sim.run_for(millis(100))?;
    }
    sim.check("holds at the end", !fails)
}

#[test]
fn confirming_a_long_failure_never_expands_its_decisions() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options { shrink_budget: 0, ..Options::default() }).unwrap();
    let mut run = Series { strategy: Strategy::Dense, ..Series::new("busy", Seeds::only(1)) }.run(1);
    let passed = runner.run(&run).unwrap();
    run.parameters.insert("fails".into(), "true".into());
    let failed = runner.run(&run).unwrap();

    let decisions = failed.trace.artifact().unwrap().original.schedule.decisions();
    let bytes_each = (failed.verdict.memory - passed.verdict.memory) / decisions;
    // It takes 240 at most. Expanding the schedule that a replay is given, or the one that it reports, adds 100.
    assert!(decisions > 100_000 && bytes_each < 270, "{bytes_each} bytes for each of {decisions} decisions");
}
