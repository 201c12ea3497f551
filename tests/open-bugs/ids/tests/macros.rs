//! Two panics in the same words in one macro, and one outside it.
use seedbed::prelude::*;
use std::net::SocketAddr;

macro_rules! look_up {
    ($bug:expr) => {
        ($bug != 0).then_some(()).unwrap();
        ($bug != 1).then_some(()).unwrap();
    };
}

struct Peer;

impl Node for Peer {
    type Config = u8;
    type Command = ();
    type Event = ();
    fn boot(&bug: &u8, _: &mut Context<()>) -> Self {
        look_up!(bug);
        (bug != 2).then_some(()).expect("the peer is known");
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(bug = 0u8))]
fn panics(sim: &mut Sim<Peer>) -> Outcome {
    let bug = sim.param("bug")?;
    sim.start("ada", bug);
    sim.run_for(secs(1))
}
