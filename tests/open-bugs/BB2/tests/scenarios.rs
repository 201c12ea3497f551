#![allow(dead_code)]
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

/// It gives the third command a wrong echo.
struct Broken;

impl TokioNode for Broken {
    type Config = ();
    type Command = u8;
    type Event = u8;

    async fn run(_: (), link: Link<Self>) {
        for count in 1.. {
            let value = link.command().await;
            link.emit(&if count == 3 { 99 } else { value });
        }
    }
}

struct Stub;

impl TokioNode for Stub {
    type Config = ();
    type Command = u8;
    type Event = u8;

    async fn run(_: (), link: Link<Self>) {
        loop {
            link.emit(&link.command().await);
        }
    }
}

#[seedbed::test(seeds = 5)]
fn echoes(sim: &mut Sim<Tokio<Broken>>) -> Outcome {
    let ada = sim.start("ada", ());
    for value in [1, 2, 3] {
        sim.command(ada, value);
    }
    sim.never("a wrong echo", event!(99)).during(secs(1))
}
