//! A `Monitor` checks a rule that needs state of its own.

use crate::node::{Applied, Config, Peer, SendTo};
use seedbed::prelude::*;
use seedbed::{Happening, Monitor, Review, Seen};
use std::collections::BTreeSet;

/// Fails the run if a node applies the same request twice.
#[derive(Default)]
pub struct AppliedOnce(BTreeSet<(NodeId, Applied)>);

impl Monitor<Applied> for AppliedOnce {
    fn observe(&mut self, seen: &Seen<'_, Applied>, review: &mut Review<'_>) {
        if let Happening::Event(request) = seen.what
            && !self.0.insert((seen.node, request.clone()))
        {
            let message = format!("{} applied request {} twice", review.view.name(seen.node), request.number);
            review.fail("applied-once", "a request was applied twice", message, &[seen.node]);
        }
    }
}

fn ten_requests(sim: &mut Sim<Peer>, config: Config) -> Outcome {
    sim.monitor(AppliedOnce::default());
    let (ada, bob) = (sim.start("ada", config), sim.start("bob", config));
    for _ in 0..10 {
        sim.command(ada, SendTo(sim.view().address(bob)));
    }
    sim.run_for(secs(3))
}

#[seedbed::test(seeds = 20, faults = [duplicate], strategy = dense)]
fn a_correct_node_applies_each_request_once(sim: &mut Sim<Peer>) -> Outcome {
    ten_requests(sim, Config { forgetful: false })
}

#[seedbed::test(seeds = 20, faults = [duplicate], strategy = dense, fails = "applied-once")]
fn the_monitor_catches_a_forgetful_node(sim: &mut Sim<Peer>) -> Outcome {
    ten_requests(sim, Config { forgetful: true })
}
