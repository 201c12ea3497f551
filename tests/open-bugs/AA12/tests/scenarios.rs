//! A shared function reads a counter in a table that it has prepared. Only a long run changes that.
use seedbed::prelude::*;
use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static REQUESTS: LazyLock<Box<AtomicU64>> = LazyLock::new(Box::default);

#[inline(never)]
fn has_room() -> bool {
    REQUESTS.load(Relaxed) < 50_000
}
seedbed::share!(has_room => fn() -> bool, prepare = || _ = LazyLock::force(&REQUESTS));

struct Server;

impl Node for Server {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot(_: &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_command(&mut self, _: &mut Context<()>, _: ()) {
        REQUESTS.fetch_add(1, Relaxed);
        assert!(has_room());
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn fills(sim: &mut Sim<Server>) -> Outcome {
    let ada = sim.start("ada", ());
    (0..60_000).for_each(|_| sim.command(ada, ()));
    sim.run_for(secs(1))?;
    (0..3_000_000_000_u64).for_each(|step| _ = black_box(step));
    Ok(())
}
