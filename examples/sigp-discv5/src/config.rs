//! What a node starts from, and the promises to which the stock checks hold it.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::discovery::{DiscoveryConfig, Identity, Profile, Record, Reports};
use seedbed::{Launch, Sim, secs};
use seedbed_discv5::Keyring;
use serde::{Deserialize, Serialize};

/// The crate's default wait for a response, and for the answer to a challenge.
const REQUEST_TIMEOUT: Duration = secs(1);
/// The crate's default limit on a lookup.
const QUERY_TIMEOUT: Duration = secs(60);

/// The wait before a node whose lookup found nobody tries again to join. The crate leaves joining to its application.
pub const JOIN_INTERVAL: Duration = secs(3);

/// Joining ends once this many of the closest nodes have answered. Waiting for 16, as other lookups do, costs 500
/// nodes more than a run's time limit in signature checks.
pub const JOIN_PEERS: usize = 4;

/// The configuration of a [`Sigp`](crate::Sigp) node. Whatever it does not name has the crate's default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The node's key and first payload.
    pub identity: Identity,
    /// What each boot puts in its table before it looks itself up.
    pub bootnodes: Vec<Record>,
    /// How many times a request is sent. The crate calls this `request_retries`; its default is 1.
    pub sends: u8,
    /// The secrets with which the tap reads traffic. The crate never sees them.
    pub keyring: Keyring,
}

impl Config {
    /// What the kit needs to configure the first `nodes` nodes of a run, which send each request `sends` times.
    pub fn for_run<L: Launch>(
        sim: &Sim<L>,
        nodes: u32,
        sends: u8,
    ) -> impl Fn(Identity, Vec<Record>) -> Config + Clone + use<L> {
        let keyring = Keyring::of(sim, nodes);
        move |identity, bootnodes| Config { identity, bootnodes, sends, keyring: keyring.clone() }
    }
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        let trying = REQUEST_TIMEOUT * self.sends.into();
        // The crate states no limit. It restarts a request's timer at each challenge, new session and part, and
        // queues requests behind challenges, so this allows ten times what its documentation suggests.
        let request_deadline = 10 * trying;
        Profile {
            request_deadline,
            reply_timeout: REQUEST_TIMEOUT,
            lookup_deadline: QUERY_TIMEOUT + request_deadline,
            challenge_lifetime: REQUEST_TIMEOUT,
            // An opener and a handshake may each time out, and leave a challenge to expire.
            settling: 2 * trying + REQUEST_TIMEOUT,
            survives_one_loss: self.sends > 1,
            rejoins_within: Some(JOIN_INTERVAL),
            refreshes_records: true,
            lookup_size: discv5::kbucket::MAX_NODES_PER_BUCKET,
            own_lookup_size: Some(JOIN_PEERS),
            reports: Reports::TAPPED,
            ..Profile::DEFAULT
        }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        seedbed_discv5::first_record(identity, addr)
    }
}
