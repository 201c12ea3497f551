use std::net::SocketAddr;

use seedbed::prelude::*;

struct Adder;

impl Node for Adder {
    type Config = ();
    type Command = ();
    type Event = u32;

    fn boot(_: &(), cx: &mut Context<u32>) -> Self {
        cx.emit(&store::sum(2, 3));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<u32>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 3)]
fn adds(sim: &mut Sim<Adder>) -> Outcome {
    sim.start("ada", ());
    sim.never("a wrong sum", event!(sum if *sum != 5)).during(secs(1))
}
