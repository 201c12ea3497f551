//! openraft, fitted to the store and the peers.

mod network;
mod patience;
mod reach;
mod storage;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{Config, EmptyNode, EntryPayload, Membership, SnapshotPolicy};
use serde::{Deserialize, Serialize};

pub use self::patience::Patience;
use super::machine::rows::StoreError;
use super::peers::Peers;
use super::store::Store;
use super::{Answer, Position};
use crate::wire::CoordinatorId;

/// Followers wait out a lease of the longer election timeout and then a random one, so a failover takes
/// 0.9 to 1.2 s. Shorter ones would depose leaders that are merely busy.
const HEARTBEAT_MS: u64 = 100;
const ELECTION_MS_MIN: u64 = 300;
const ELECTION_MS_MAX: u64 = 600;

/// About how much of the log travels in one message.
pub const MESSAGE_BYTES: usize = 2 << 20;

/// One write, as the log holds it. Its commands stay encoded until they are applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub tenure: u64,
    pub commands: Bytes,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.commands.len())
    }
}

openraft::declare_raft_types!(
    /// The types that Raft carries.
    pub Types: D = Proposal, R = Vec<Answer>, Node = EmptyNode
);

pub type Raft = openraft::Raft<Types, storage::Storage>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
/// A term and its candidate. Ballots are totally ordered.
pub type Ballot = alias::LeaderIdOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type AppendRequest = openraft::raft::AppendEntriesRequest<Types>;
pub type VoteRequest = openraft::raft::VoteRequest<Types>;
pub type VoteResponse = openraft::raft::VoteResponse<Types>;

/// The first entry of every founding disk. It fixes the voters for good, which the rejoin rule assumes.
pub fn founding_entry(coordinators: usize) -> Entry {
    let voters: BTreeSet<CoordinatorId> = (1..).take(coordinators).collect();
    let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voters], []));
    Entry { log_id: LogId::new(Ballot { term: 0, node_id: 0 }, 0), payload }
}

/// An entry's place in history, if it is a write.
pub fn position_of(entry: &Entry) -> Option<Position> {
    let EntryPayload::Normal(proposal) = &entry.payload else { return None };
    Some(Position { index: entry.log_id.index, tenure: proposal.tenure })
}

/// Roughly what an entry takes on disk or in a message.
pub fn payload_bytes(entry: &Entry) -> u64 {
    const OVERHEAD: u64 = 64;
    match &entry.payload {
        EntryPayload::Normal(proposal) => OVERHEAD + proposal.commands.len() as u64,
        _ => OVERHEAD,
    }
}

/// Starts Raft on a store that has passed the rejoin gate.
pub async fn start(
    id: CoordinatorId,
    store: &Arc<Store>,
    peers: &Arc<Peers>,
    patience: &Arc<Patience>,
) -> Result<Raft, StoreError> {
    let config = Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_MS_MIN,
        election_timeout_max: ELECTION_MS_MAX,
        enable_pre_vote: Some(true),
        // See `reach`.
        quorum_loss_probe_interval: None,
        enable_leader_restore: Some(false),
        // Safe only behind the rejoin gate.
        allow_log_reversion: Some(true),
        backoff: Some("20ms ...200ms".into()),
        max_payload_entries: 4096,
        // Entries vary a thousandfold in size, so the log is purged by bytes instead; see `upkeep`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    };
    let config = Arc::new(config.validate().expect("the constants above are consistent"));
    let reach = Arc::new(reach::Reach::new(peers.ids().count() + 1));
    let network = network::Network { peers: peers.clone(), store: store.clone(), reach };
    let storage = storage::Storage { store: store.clone(), patience: patience.clone() };
    let raft = Raft::new(id, config, network, storage.clone(), storage).await;
    raft.map_err(|error| StoreError::Failed(error.to_string()))
}
