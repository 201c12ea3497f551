//! Thirty nodes check one record with a pure, slow function.
use seedbed::prelude::*;
use seedbed::{Context, Node};
use std::hint::black_box;

#[inline(never)]
fn verify(record: &[u8]) -> bool {
    (0..40_000_000u64).for_each(|round| _ = black_box(round));
    record[0] == 1
}

seedbed::share!(verify => fn(record: &[u8]) -> bool);

struct Peer;

impl Node for Peer {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn boot(_: &(), cx: &mut Context<bool>) -> Self {
        cx.emit(&verify(black_box(&[1])));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<bool>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn records(sim: &mut Sim<Peer>) -> Outcome {
    sim.start_many(30, ());
    sim.run_for(secs(1))
}
