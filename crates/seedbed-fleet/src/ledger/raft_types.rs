//! The types of Raft's log and messages, which the store, the peers and Raft itself all use.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{EmptyNode, EntryPayload};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::command::CommandResult;
use super::record::Position;
use super::roster::Voters;
use super::stored::storable::Storable;
use super::stored::{commands_size, split_saved};

/// About how much of the log travels in one message.
pub const MESSAGE_BYTES: usize = 2 << 20;

/// One write, as the log holds it. Its commands stay encoded until they are applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    #[serde(rename = "tenure")]
    pub incarnation: u64,
    pub commands: Bytes,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.commands.len())
    }
}

openraft::declare_raft_types!(
    /// The types that Raft carries.
    pub Types: D = Proposal, R = Vec<CommandResult>, Node = EmptyNode
);

pub type RaftEntry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
/// A term and its candidate. Ballots are totally ordered.
pub type Ballot = alias::LeaderIdOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type AppendRequest = openraft::raft::AppendEntriesRequest<Types>;
pub type VoteRequest = openraft::raft::VoteRequest<Types>;
pub type TransferRequest = openraft::raft::TransferLeaderRequest<Types>;
pub type TransferResponse = openraft::raft::TransferLeaderResponse<Types>;
pub type VoteResponse = openraft::raft::VoteResponse<Types>;

impl Storable for RaftEntry {}

/// The first entry of every founding disk. It fixes the number of coordinators for good.
pub fn founding_entry(coordinators: usize) -> RaftEntry {
    let payload = EntryPayload::Membership(Voters::Everyone.to_membership(coordinators));
    RaftEntry { log_id: LogId::new(Ballot { term: 0, node_id: 0 }, 0), payload }
}

/// An entry's place in history, if it is a write.
pub fn position_of(entry: &RaftEntry) -> Option<Position> {
    let EntryPayload::Normal(proposal) = &entry.payload else { return None };
    Some(Position { index: entry.log_id.index, incarnation: proposal.incarnation })
}

/// An earlier write that this one's leader knew to be committed.
pub fn saved_before(entry: &RaftEntry) -> Option<Position> {
    let EntryPayload::Normal(proposal) = &entry.payload else { return None };
    split_saved(&proposal.commands).0
}

/// What the positions have in common of the writes that an incarnation makes in one ballot. It may lead again, and
/// then write other entries at the same indexes.
pub fn writer_id(incarnation: u64, ballot: Ballot) -> u64 {
    XxHash3_64::oneshot_with_seed(incarnation, &ballot.term.to_le_bytes()).max(1)
}

/// Roughly what an entry would take if it were not compressed, which also measures the work of applying it.
pub fn payload_bytes(entry: &RaftEntry) -> u64 {
    const OVERHEAD: u64 = 64;
    match &entry.payload {
        EntryPayload::Normal(proposal) => OVERHEAD + commands_size(&proposal.commands) as u64,
        _ => OVERHEAD,
    }
}
