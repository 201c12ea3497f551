//! A search rules out orders on the ground that a runtime's timer is less than 2 ms late.

use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Dice, Link, Tokio, TokioNode};
use tokio::time::{Instant, sleep_until};

/// Sleeps as long as each command says, and reports how late it woke.
struct Sleeper;

impl TokioNode for Sleeper {
    type Config = ();
    type Command = Duration;
    type Event = Duration;

    async fn run((): (), link: Link<Self>) {
        loop {
            let length = link.command().await;
            let deadline = Instant::now() + length;
            tokio::spawn(async move {
                sleep_until(deadline).await;
                link.emit(&deadline.elapsed());
            });
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_tokio_timer_is_less_than_two_milliseconds_late(sim: &mut Sim<Tokio<Sleeper>>) -> Outcome {
    let dice = &mut Dice::new(0, "sleeps");
    sim.allow(Faults::empty());
    sim.run_for(micros(300))?;
    let node = sim.start("sleeper", ());
    for _ in 0..500 {
        for _ in 0..3 {
            sim.run_for(dice.duration(micros(1)..millis(2)))?;
            sim.command(node, dice.duration(millis(4)..millis(8)));
        }
        for _ in 0..3 {
            sim.wait(event!(late if *late < millis(2))).within(millis(10))?;
        }
    }
    Ok(())
}
