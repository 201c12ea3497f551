//! A Rust node that is linked with shared libraries of C code.

use std::net::SocketAddr;

use seedbed::prelude::*;

unsafe extern "C" {
    safe fn first() -> i32;
    safe fn next_number() -> i32;
}

struct Counter;

impl Node for Counter {
    type Config = ();
    type Command = ();
    type Event = [i32; 2];

    fn boot((): &(), _: &mut Context<[i32; 2]>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<[i32; 2]>, (): ()) {
        cx.emit(&[first(), next_number()]);
    }

    fn on_datagram(&mut self, _: &mut Context<[i32; 2]>, _: SocketAddr, _: &[u8]) {}
}

fn counts(sim: &mut Sim<Counter>, node: NodeId, expected: i32) -> Outcome {
    sim.command(node, ());
    let numbers = sim.wait(event!(_).on(node)).within(secs(1))?.event;
    sim.check_eq("the count is the boot's own", numbers, [10, expected])
}

#[seedbed::test(seeds = 2)]
fn every_boot_constructs_statics_of_its_own(sim: &mut Sim<Counter>) -> Outcome {
    sim.check_eq("so has the scenario", next_number(), 11)?;
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    counts(sim, ada, 11)?;
    counts(sim, bob, 11)?;
    counts(sim, ada, 112)?;
    sim.restart(ada);
    counts(sim, ada, 11)?;
    counts(sim, bob, 112)
}
