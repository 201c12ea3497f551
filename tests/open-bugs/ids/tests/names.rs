//! One panic whose message ends in a value that is a plain word.
use seedbed::prelude::*;
use std::net::SocketAddr;

struct Peer;

impl Node for Peer {
    type Config = String;
    type Command = ();
    type Event = ();
    fn boot(name: &String, _: &mut Context<()>) -> Self {
        panic!("lost {name}");
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(value = 0usize))]
fn panics(sim: &mut Sim<Peer>) -> Outcome {
    let value: usize = sim.param("value")?;
    sim.start("peer", ["17", "18", "carol", "mallory"][value].into());
    sim.run_for(secs(1))
}
