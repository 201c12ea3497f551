use std::net::SocketAddr;

use seedbed::prelude::*;

/// Which of two bugs the node has.
const BUG: u8 = 1;

struct Clerk;

impl Node for Clerk {
    type Config = ();
    type Command = ();
    type Event = u8;

    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (): ()) {
        let [a, b] = [1, 2].map(|it| vec![7u8; usize::from(it != BUG)]);
        for i in 0..1 {
            if cx.now() >= VirtualTime::ZERO {
                let sum = a[i] + b[i];
                cx.emit(&sum);
            }
        }
    }

    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn adds(sim: &mut Sim<Clerk>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.command(ada, ());
    sim.run_for(secs(1))
}
