//! `declare` puts work and faults into the schedule, and `allow_any_workload` lets shrinking remove them.

use crate::monitor::AppliedOnce;
use crate::node::{Config, Peer};
use crate::prompter::Requests;
use seedbed::prelude::*;
use seedbed::{Action, Prompt};

#[seedbed::test(seeds = 20, faults = [duplicate], strategy = dense, fails = "applied-once")]
fn requests_and_a_pause_are_declared(sim: &mut Sim<Peer>) -> Outcome {
    let config = Config { forgetful: true };
    sim.monitor(AppliedOnce::default());
    sim.prompter(Requests);
    sim.allow_any_workload();
    let (ada, bob) = (sim.start("ada", config), sim.start("bob", config));

    // Declared steps happen although `faults` allows neither prompts nor pauses.
    for number in 1..=20 {
        let prompt = Prompt { node: ada, peer: Some(bob), request: Vec::new() };
        sim.declare(sim.now() + millis(100) * number, Action::Prompt(prompt));
    }
    sim.declare(sim.now() + secs(1), Action::Pause { node: bob, duration: millis(300) });
    sim.run_for(secs(5))
}
