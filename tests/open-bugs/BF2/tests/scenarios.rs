use std::net::SocketAddr;

use seedbed::prelude::*;

struct Clerk;

impl Node for Clerk {
    type Config = ();
    type Command = ();
    type Event = u8;

    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (): ()) {
        let [used] = cx.random();
        cx.emit(&bf2_counter::left(used));
    }

    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn counts(sim: &mut Sim<Clerk>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.command(ada, ());
    sim.run_for(secs(1))
}
