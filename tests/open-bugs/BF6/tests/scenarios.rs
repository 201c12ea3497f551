use std::net::SocketAddr;

use seedbed::prelude::*;

/// A listed bug, which needs no fault.
const HAS_OLD_BUG: bool = true;

/// The kept bug, which needs a restart.
fn has_kept_bug(_seed: u64) -> bool { true }

struct Gambler;

impl Node for Gambler {
    type Config = u64;
    type Command = ();
    type Event = ();

    fn boot(&seed: &u64, cx: &mut Context<()>) -> Self {
        let has_restarted = cx.now() > VirtualTime::ZERO;
        if if has_restarted { has_kept_bug(seed) } else { HAS_OLD_BUG && seed % 20 == 9 } {
            cx.set_timer(millis(1), 0);
        }
        Self
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        cx.emit(&());
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(faults = [restart])]
fn gambles(sim: &mut Sim<Gambler>) -> Outcome {
    let seed = sim.seed();
    sim.start("ada", seed);
    sim.never("it loses", event!(())).during(secs(10))
}
