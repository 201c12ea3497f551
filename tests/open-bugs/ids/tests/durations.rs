//! Two subtractions that panic inside the standard library.
use seedbed::prelude::*;
use std::hint::black_box;
use std::net::SocketAddr;
use std::time::Duration;

struct Peer;

fn on_lease(age: Duration, bug: u8) {
    let (lease, retry) = (secs(if bug == 0 { 1 } else { 9 }), secs(if bug == 1 { 1 } else { 9 }));
    let lease_left = lease - age;
    black_box(lease_left);
    let retry_left = retry - age;
    black_box(retry_left);
}

impl Node for Peer {
    type Config = u8;
    type Command = ();
    type Event = ();
    fn boot(&bug: &u8, _: &mut Context<()>) -> Self {
        on_lease(black_box(secs(2)), bug);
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
