//! `background` declares a node that shrinking may leave out.

use crate::monitor::AppliedOnce;
use crate::node::{Config, Peer, SendTo};
use seedbed::prelude::*;

#[seedbed::test(seeds = 20, faults = [duplicate], strategy = dense, fails = "applied-once")]
fn a_server_has_many_clients(sim: &mut Sim<Peer>) -> Outcome {
    let config = Config { forgetful: true };
    sim.monitor(AppliedOnce::default());
    let server = sim.start("server", config);

    // A client that the schedule leaves out is `None`, so the scenario must work with any subset of them.
    let now = sim.now();
    let clients: Vec<NodeId> =
        (0..8).filter_map(|number| sim.background(format!("client{number}"), || config, now)).collect();
    sim.run_for(millis(10))?;

    for client in clients {
        sim.command(client, SendTo(sim.view().address(server)));
    }
    sim.run_for(secs(3))
}
