//! A correct node that works out a timer's length from a round trip.
use seedbed::prelude::*;
use std::net::SocketAddr;

struct Pinger;

impl Node for Pinger {
    type Config = ();
    type Command = SocketAddr;
    type Event = ();
    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }
    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        cx.send(peer, b"?", Label::NONE);
        cx.set_timer(millis(300), 0);
    }
    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, payload: &[u8]) {
        let elapsed = cx.now().elapsed();
        if payload == b"?" {
            cx.send(from, b"!", Label::NONE);
        } else if elapsed > millis(60) {
            cx.set_timer(elapsed * 2, 1);
        }
    }
    fn on_timer(&mut self, _: &mut Context<()>, _: u64) {}
}

#[seedbed::scenario]
fn t(sim: &mut Sim<Pinger>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(1))
}
