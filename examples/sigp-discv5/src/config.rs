//! What a node starts from, and the promises to which the stock checks hold it.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::discovery::{Costs, DiscoveryConfig, Identity, Profile, Record, Reports, Upkeep};
use seedbed::{Launch, Sim, millis, secs};
use seedbed_discv5::Keyring;
use serde::{Deserialize, Serialize};

/// The crate's default wait for a response, and for the answer to a challenge.
const REQUEST_TIMEOUT: Duration = secs(1);
/// The crate's default limit on a lookup.
const QUERY_TIMEOUT: Duration = secs(60);
/// The crate's default time between two pings of a peer.
const PING_INTERVAL: Duration = secs(300);
/// The crate's default life of an idle session.
const SESSION_TIMEOUT: Duration = secs(86_400);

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
    /// How many sessions it keeps, if not the crate's default of 1,000.
    pub session_limit: Option<usize>,
    /// How many workers its multi-threaded runtime has. With none, it runs on one thread.
    pub workers: usize,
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
        move |identity, bootnodes| Config {
            identity,
            bootnodes,
            sends,
            session_limit: None,
            workers: 0,
            keyring: keyring.clone(),
        }
    }
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        let trying = REQUEST_TIMEOUT * self.sends.into();
        // The crate states no limit. It restarts a request's timer at each challenge, new session and part, and
        // queues requests behind challenges, so this allows ten times what its documentation suggests.
        let request_deadline = 10 * trying;
        Profile {
            address_deadline: Duration::ZERO,
            request_deadline,
            reply_timeout: REQUEST_TIMEOUT,
            lookup_deadline: QUERY_TIMEOUT + request_deadline,
            challenge_lifetime: REQUEST_TIMEOUT,
            // tokio rounds its timers up to whole milliseconds.
            challenge_expires_within: REQUEST_TIMEOUT + millis(5),
            session_lifetime: SESSION_TIMEOUT,
            session_limit: self.session_limit,
            // An opener and a handshake may each time out, and leave a challenge to expire.
            settling: 2 * trying + REQUEST_TIMEOUT,
            survives_one_loss: self.sends > 1,
            rejoins_within: Some(JOIN_INTERVAL),
            refreshes_records: true,
            lookup_size: discv5::kbucket::MAX_NODES_PER_BUCKET,
            own_lookup_size: Some(JOIN_PEERS),
            lookup_recall: 50,
            // A lookup asks three peers at a time, and as many as it returns once it stops getting closer.
            lookup_parallelism: Some(discv5::kbucket::MAX_NODES_PER_BUCKET),
            lookup_returns_responders: true,
            upkeep: Upkeep {
                joins_within: Some(secs(1)),
                checks_peers_within: Some(PING_INTERVAL),
                stores_session_peers: true,
                adopts_relayed_records: true,
                refreshes_when_pinged: true,
                fetches_only_newer: true,
                evicts_only_for_room: true,
                ..Upkeep::NONE
            },
            costs: Costs {
                requests_per_minute: 120,
                timers_per_minute: 400,
                memory_growth: 64 << 10,
                ..Costs::DEFAULT
            },
            reports: Reports::TAPPED,
            ..Profile::DEFAULT
        }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        seedbed_discv5::first_record(identity, addr)
    }
}
