//! Three indexings in one column. Only the release profile's optimiser sees that the first is in bounds.
use seedbed::prelude::*;
use std::hint::black_box;
use std::net::SocketAddr;

struct Peer;

fn decode(packet: &[u8]) -> u8 {
    let mut sum = 0;
    for at in (0..packet.len()).rev() {
        sum ^= packet[at];
    }
    let hops = packet[1];
    black_box(hops);
    let port = packet[2];
    sum ^ hops ^ port
}

impl Node for Peer {
    type Config = usize;
    type Command = ();
    type Event = ();
    fn boot(&length: &usize, _: &mut Context<()>) -> Self {
        black_box(decode(black_box(&vec![0; length])));
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 1, params(length = 1usize))]
fn short_packet(sim: &mut Sim<Peer>) -> Outcome {
    let length = sim.param("length")?;
    sim.start("ada", length);
    sim.run_for(secs(1))
}
