//! A shared function that returns the right value, and leaves a trace in its node.

use seedbed::prelude::*;
use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static CALLS: AtomicU64 = AtomicU64::new(0);

#[inline(never)]
fn square(number: u64) -> u64 {
    CALLS.fetch_add(1, Relaxed);
    black_box(number).pow(2)
}

seedbed_host::table!(proofs static SQUARES: u64);
seedbed_host::hook! {
    static SQUARE = square => fn(number: u64) -> u64 {
        SQUARE.answer_again(&SQUARES, || number, || Some(number.pow(2)), || SQUARE::real(number))
    }
}
seedbed_host::place_hooks!(&[&SQUARE]);

/// Calls the function, says whether every call was counted, and then fires so many timers.
struct Caller(u64);

impl Node for Caller {
    type Config = u64;
    type Command = ();
    type Event = bool;

    fn boot(&timers: &u64, cx: &mut Context<bool>) -> Self {
        (0..1000).for_each(|_| _ = black_box(square(black_box(7))));
        cx.emit(&(CALLS.load(Relaxed) == 1000));
        cx.set_timer(millis(1), 0);
        Self(timers)
    }

    fn on_timer(&mut self, cx: &mut Context<bool>, fired: u64) {
        if fired < self.0 {
            cx.set_timer(millis(1), fired + 1);
        }
    }

    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(timers = 0))]
fn counted_calls(sim: &mut Sim<Caller>) -> Outcome {
    let timers = sim.param("timers")?;
    sim.start("ada", timers);
    sim.run_for(millis(timers + 10))
}
