//! One coordinator's process in the model: its disk, and what it keeps only in memory.

use std::collections::{BTreeMap, BTreeSet};

use super::disk::{ModelDisk, ModelEntry, last_id};
use crate::ledger::history::contradicts;
use crate::ledger::raft::Promises;
use crate::ledger::raft_types::Ballot;
use crate::ledger::ranks::{Known, Rank, Ranks};
use crate::ledger::rejoin::gate::RejoinGate;
use crate::ledger::survey::DiskReport;
use crate::wire::CoordinatorId;

/// History read from a peer and not yet stored.
pub struct Piece {
    pub source: DiskReport,
    /// From the first entry on, for simplicity.
    pub prefix: Vec<ModelEntry>,
    pub is_snapshot: bool,
}

pub enum RaftRole {
    Rejoining { gate: Box<RejoinGate>, agreed: Vec<ModelEntry>, piece: Option<Piece> },
    Follower,
    Candidate { election: u32, granted: BTreeSet<CoordinatorId> },
    Leader(Leading),
}

#[derive(Default)]
pub struct Leading {
    pub election: u32,
    /// How many entries each peer has acknowledged, and how many this leader has committed.
    pub acknowledged: BTreeMap<CoordinatorId, usize>,
    pub committed: usize,
}

/// A candidate's or leader's request, with its log.
pub struct ModelRequest {
    pub from: CoordinatorId,
    pub known: Known,
    pub ballot: Ballot,
    pub log: Vec<ModelEntry>,
    pub is_append: bool,
}

pub struct ModelProcess {
    pub id: CoordinatorId,
    pub ranks: Ranks,
    pub disk: ModelDisk,
    pub role: RaftRole,
    pub promises: Promises,
    /// The replaced processes to which its file leads.
    pub wrong_addresses: BTreeMap<CoordinatorId, u64>,
    /// The rank with which each peer last answered a survey of this incarnation.
    pub surveyed: BTreeMap<CoordinatorId, Rank>,
    /// The vote with which it rejoined.
    pub spent_ballot: Option<Ballot>,
    /// The seal that it keeps in memory for a peer. Only shortcuts use it.
    pub peers_seal: Option<u64>,
    /// Its disk lost data, and it has not yet caught up.
    pub bad: bool,
}

impl ModelProcess {
    /// A process that has met nobody yet.
    pub fn new(id: CoordinatorId, rank: Rank, disk: ModelDisk) -> ModelProcess {
        let mut ranks = Ranks::new(id, rank);
        ranks.learn(&disk.known);
        ModelProcess {
            id,
            ranks,
            disk,
            role: RaftRole::Follower,
            promises: Promises::default(),
            wrong_addresses: BTreeMap::new(),
            surveyed: BTreeMap::new(),
            spent_ballot: None,
            peers_seal: None,
            bad: false,
        }
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.role, RaftRole::Rejoining { .. })
    }

    pub fn follow(&mut self, ballot: Ballot) {
        (self.disk.vote, self.role, self.promises) = (Some(ballot), RaftRole::Follower, Promises::default());
    }

    /// A candidate's request for a vote, or a leader's first `length` entries.
    pub fn request(&self, length: usize) -> Option<ModelRequest> {
        let log = &self.disk.log;
        let (log, is_append) = match self.role {
            RaftRole::Candidate { .. } => (log.clone(), false),
            RaftRole::Leader(_) => (log[..length.clamp(self.disk.purged, log.len())].to_vec(), true),
            _ => return None,
        };
        Some(ModelRequest {
            from: self.id,
            known: self.ranks.known().clone(),
            ballot: self.disk.vote?,
            log,
            is_append,
        })
    }

    /// The counterpart of `serve::Caller::check_history`.
    pub fn is_contradicted_by(&self, request: &ModelRequest) -> bool {
        let Some(applied) = last_id(&self.disk.log[..self.disk.applied]) else { return false };
        let mut theirs = (1..=request.log.len()).filter_map(|length| last_id(&request.log[..length]));
        request.is_append
            && Some(request.ballot) >= self.disk.vote
            && theirs.any(|id| contradicts(id, applied))
    }

    /// Whether it grants the vote or acknowledges the entries.
    pub fn handle(&mut self, request: &ModelRequest) -> bool {
        let accepted = self.is_running()
            && !self.is_contradicted_by(request)
            && Some(request.ballot) >= self.disk.vote
            && (request.is_append || Some(request.ballot) != self.spent_ballot)
            && (request.is_append || last_id(&request.log) >= last_id(&self.disk.log));
        if accepted {
            self.follow(request.ballot);
            if request.is_append {
                self.disk.merge(&request.log);
            }
        }
        accepted
    }
}
