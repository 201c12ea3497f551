//! A long run whose bug needs one id in 64. That is too rare to measure in the events that a trial has.
use seedbed::prelude::*;
use std::net::SocketAddr;

const DRAWS_MORE: bool = false;
const FIXED: bool = false;

struct Minter { is_small: bool, ticks: u32 }
impl Node for Minter {
    type Config = Option<u8>;
    type Command = ();
    type Event = ();
    fn boot(id: &Option<u8>, cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(1), 0);
        Self { is_small: id.unwrap_or_else(|| cx.random::<1>()[0]) < 4, ticks: 0 }
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        self.ticks += 1;
        if self.ticks < 1_000_000 {
            cx.set_timer(millis(1), 0);
        } else if self.is_small && !FIXED {
            cx.emit(&());
        }
    }
}

#[seedbed::scenario]
fn node_draws(sim: &mut Sim<Minter>) -> Outcome {
    sim.start("ada", None);
    sim.never("an id is mishandled", event!(())).during(secs(1001))
}

/// A generator of its own, whose draws the simulator does not see.
#[seedbed::scenario]
fn scenario_draws(sim: &mut Sim<Minter>) -> Outcome {
    let mut state = sim.seed();
    let mut draw = || {
        state = (state ^ state >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(0x5851_f42d_4c95_7f2d);
        (state >> 56) as u8
    };
    if DRAWS_MORE { draw(); }
    draw();
    sim.start("ada", Some(draw()));
    sim.never("an id is mishandled", event!(())).during(secs(1001))
}
