//! A rolling upgrade from a client's last release to this one, which has a newer `discv5` and other settings.
//!
//! A real client takes the first from its own package: `last = { package = "client", version = "=1.4.0" }`.

use seedbed::discovery::{Event, Network};
use seedbed::prelude::*;
use seedbed_sigp::{Client, Fields, Own, Sigp, upgrading};

use crate::releases::{v0_11, v0_12};

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct This;

impl Client for This {
    type Release = v0_12::Release;

    fn config() -> discv5::Config {
        discv5::ConfigBuilder::new(Default::default()).request_timeout(secs(2)).build()
    }

    fn record(own: Own<'_, Self::Release>) -> Fields {
        Fields::at(own.addresses).with("upgraded", [1_u8; 60])
    }
}

/// The other stock checks fail on the defects of either release.
#[seedbed::test(seeds = 8, params(faults = "all,upgrade", nodes = 6, duration = "30s",
    checks = "boot-publishes,command-takes-effect,record-true,reply-matches-request,nonce-unique",
    ..Network::STOCK.parameters()))]
fn rolling_upgrade(sim: &mut Sim<Sigp<This>>) -> Outcome {
    let is_new = |record: &[u8]| record.windows(8).any(|field| field == b"upgraded");
    let upgraded = sim.watch(event!(Event::Published(record) if is_new(&record.bytes))).optional();

    let network = Network::read(sim)?;
    let nodes = upgrading(sim, &network, v0_11::Plain { sends: 1 }, This);
    network.run(sim, &[nodes])?;

    let is_upgraded = sim.wait(upgraded).at_most(millis(1))?.is_some();
    sim.sometimes("a node runs this release", is_upgraded);
    Ok(())
}
