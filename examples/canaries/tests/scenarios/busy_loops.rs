//! A loop that only yields may last for seconds. One that never ends fails, however short the scenario is.

use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

use crate::fixture::{run, runner};

/// Yields for this many milliseconds.
struct Yielder;

impl TokioNode for Yielder {
    type Config = u64;
    type Command = ();
    type Event = ();

    async fn run(length: u64, link: Link<Self>) {
        let start = Instant::now();
        while start.elapsed() < millis(length) {
            tokio::task::yield_now().await;
        }
        link.emit(&());
        std::future::pending().await
    }
}

#[seedbed::test(seeds = 1)]
fn a_long_loop_ends_on_time(sim: &mut Sim<Tokio<Yielder>>) -> Outcome {
    sim.start("ada", 2000);
    sim.never("it does not end early", event!(())).during(millis(1990))?;
    sim.wait(event!(())).within(millis(20)).map(drop)
}

#[seedbed::scenario(params(length = 0))]
fn ends_during_the_loop(sim: &mut Sim<Tokio<Yielder>>) -> Outcome {
    let length = sim.param("length")?;
    sim.start("ada", length);
    sim.run_for(millis(300))
}

#[test]
fn a_loop_that_outlasts_the_scenario_is_judged_to_its_end() {
    let conclusion = |length| {
        let ending =
            crate::fixture::attempt(&mut runner(), &run("ends_during_the_loop", &[("length", length)]));
        format!("{:?}", ending.conclusion)
    };
    assert_eq!(conclusion("5000"), "Passed");
    assert!(conclusion("60000").contains("a node kept its runtime busy without ever waiting"));
}
