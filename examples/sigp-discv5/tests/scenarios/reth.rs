//! The crate with the settings of reth 2.8, which is given its bootnodes without their records.

use discv5::{Config, ConfigBuilder, Enr, ListenConfig};
use seedbed::discovery::Network;
use seedbed::prelude::*;
use seedbed_sigp::{Client, Fields, Own, Sigp, WithoutAddress, bad_peers, nodes};
use sigp_discv5::Current;

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Reth;

impl Client for Reth {
    type Release = Current;
    const BOOTNODES_BY_MULTIADDR: bool = true;

    fn config() -> Config {
        ConfigBuilder::new(ListenConfig::default()).ip_limit().build()
    }

    fn record(own: Own<'_, Current>) -> Fields {
        let mut record = Enr::builder();
        record.ip(own.addresses[0].ip()).udp4(own.addresses[0].port()).tcp4(30303);
        Fields::of(&record.add_value("eth", &vec![vec![0xc376_cf8b_u32, 0]]).build(&own.key()).unwrap())
    }
}

const NETWORK: Network = Network { subnets: 30, ..Network::STOCK };

/// Every third node is not told its address, which is reth's default.
#[seedbed::scenario(params(..NETWORK.parameters()))]
fn reth(sim: &mut Sim<Sigp<Reth>>) -> Outcome {
    let network = Network::read(sim)?;
    let told = || nodes(sim, &network, Reth);
    let types = [told(), told(), nodes(sim, &network, WithoutAddress(Reth)), bad_peers()];
    network.run(sim, &types)
}
