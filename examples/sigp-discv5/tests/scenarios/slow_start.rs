//! The crate's workers may store a peer before the adapter has the stream of its events.

use std::pin::Pin;

use discv5::{Config, Executor};
use seedbed::discovery::kind::FindNodes;
use seedbed::discovery::{Event, Kit};
use seedbed::prelude::*;
use seedbed_sigp::{Client, Setup, Sigp};
use sigp_discv5::Plain;

/// The thread that starts the crate loses some time after each task that it spawns, as it might in a stall.
#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct SlowStart;

impl Executor for SlowStart {
    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        tokio::spawn(task);
        std::thread::sleep(millis(250));
    }
}

impl Client for SlowStart {
    type Release = <Plain as Client>::Release;

    fn config() -> Config {
        let mut config = Plain::config();
        config.executor = Some(Box::new(SlowStart));
        config
    }
}

#[seedbed::test(seeds = 3)]
fn a_peer_that_is_stored_during_the_start_is_reported(sim: &mut Sim<Sigp<SlowStart>>) -> Outcome {
    let usual = Setup::for_run(sim, 2, SlowStart);
    let mut sim = Kit::with_checks(sim, "table-kept".parse().unwrap());
    let bob = sim.start("bob", &usual);
    sim.run_for(secs(2))?;
    // The reply to a lookup would make the adapter look at the table.
    sim.drop(packet!(FindNodes));
    let ada = sim.start("ada", |identity, bootnodes| Setup { workers: 2, ..usual(identity, bootnodes) });
    sim.run_for(millis(100))?;

    sim.ping(bob, ada);

    sim.wait(event!(Event::Stored { .. }).on(ada)).within(secs(2)).map(drop)
}
