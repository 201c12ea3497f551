//! Scripted races, each with the log that `docs/internals/order.md` predicts for it.
//!
//! They check the manual against the simulator, and show how to force a race. Every datagram takes
//! 10 ms, a request times out after 100 ms and a sync takes 5 ms, so each log is the same for every seed.

mod crashes;
mod gates;
mod hazards;
mod log;
mod network;
mod pauses;
mod peer;
mod tokio_nodes;
mod tokio_peer;
mod waits;

use seedbed::prelude::*;
use seedbed::{Launch, Links};

use log::Log;
use peer::Event;

/// Starts `ada` and `bob` on links that take exactly 10 ms, and records the log from after their boots.
fn start_pair<L: Launch<Config = (), Event = Event>>(sim: &mut Sim<L>) -> (NodeId, NodeId, Log) {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    (ada, bob, Log::record(sim))
}
