//! The crate with Lighthouse's settings, on a host that has both address families. Its table filter is abridged.

use std::net::Ipv6Addr;

use discv5::{Config, ConfigBuilder, Enr, ListenConfig};
use seedbed::discovery::{FamilyMix, Network};
use seedbed::prelude::*;
use seedbed_sigp::{Client, Fields, Own, Sigp, WithoutAddress, bad_peers, nodes};
use sigp_discv5::Current;

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Lighthouse;

impl Client for Lighthouse {
    type Release = Current;

    fn config() -> Config {
        ConfigBuilder::new(ListenConfig::default().with_ipv6(Ipv6Addr::UNSPECIFIED, 9000))
            .enable_packet_filter()
            .session_cache_capacity(5000)
            .request_timeout(secs(2))
            .query_timeout(secs(30))
            .query_parallelism(8)
            .disable_report_discovered_peers()
            .ip_limit()
            .incoming_bucket_limit(8)
            .table_filter(is_global)
            .build()
    }

    fn record(own: Own<'_, Current>) -> Fields {
        Fields::at(own.addresses).with("tcp", 9000_u16).with("eth2", [7_u8; 16]).with("attnets", [0_u8; 8])
    }
}

fn is_global(record: &Enr) -> bool {
    let (v4, v6) = (record.ip4().map(|ip| !ip.is_private()), record.ip6().map(|ip| !ip.is_unique_local()));
    v4.or(v6) == Some(true) && v6 != Some(false)
}

const NETWORK: Network = Network { families: FamilyMix::Any, subnets: 30, ..Network::STOCK };

/// Every third node is not told its address, which is Lighthouse's default.
#[seedbed::scenario(params(..NETWORK.parameters()))]
fn lighthouse(sim: &mut Sim<Sigp<Lighthouse>>) -> Outcome {
    let network = Network::read(sim)?;
    let told = || nodes(sim, &network, Lighthouse);
    let types = [told(), told(), nodes(sim, &network, WithoutAddress(Lighthouse)), bad_peers()];
    network.run(sim, &types)
}
