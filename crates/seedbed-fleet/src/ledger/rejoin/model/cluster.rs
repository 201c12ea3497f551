//! An abstract Raft cluster, with bad disks, late requests, wrong addresses and replaced processes that live on.
//!
//! Each action is atomic, and stands for one message handled or one durable write. Requests can outlive their
//! sender, and a copy can lose its source or crash between any two writes. Time is not modelled, so an earlier
//! release may have retired a coordinator at any moment.
//!
//! Any number of disks may be bad. A committed entry is written off only when no disk holds a copy of it.

use std::collections::BTreeSet;

use super::Shortcut;
use super::disk::{FOUNDING, ModelDisk, ModelEntry, last_id, latest_roster, shared};
use super::process::{Leading, ModelProcess, ModelRequest, RaftRole};
use crate::ledger::raft::Promise;
use crate::ledger::raft_types::{Ballot, LogId, Vote};
use crate::ledger::ranks::{Known, Rank};
use crate::ledger::roster::Voters;
use crate::wire::CoordinatorId;

/// A place in [`ClusterModel::processes`].
pub type Slot = usize;

/// The disk with which a coordinator restarts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RestartDisk {
    Intact,
    Empty,
    Old,
}

/// One step. `to` is a peer, and `length` a number of entries, which is cut to fit.
#[derive(Clone, Copy, Debug)]
pub enum ModelAction {
    /// Asks for a pre-vote. The answer can tell of a higher vote, and a campaign is allowed without one.
    PreVote {
        to: Slot,
    },
    Campaign,
    /// Asks for a vote or appends, as the role requires.
    Send {
        to: Slot,
        length: usize,
    },
    /// Like `Send`, but the request stays in flight until `Deliver`, and gets no reply.
    SendSlowly {
        to: Slot,
    },
    Deliver,
    Propose,
    Apply {
        length: usize,
    },
    /// Purges all that it has applied.
    Purge,
    /// Takes the next step of rejoining that involves `to` or nobody.
    Rejoin {
        to: Slot,
        length: usize,
    },
    /// Calls `to`. While it rejoins, this makes it known to `to`.
    CallRoll {
        to: Slot,
    },
    /// A leader takes a retired coordinator back, or retires one as an earlier release could.
    ChangeVoters {
        may_retire: bool,
    },
    BackUp,
    Restart(RestartDisk),
    /// Starts a replacement on an empty disk, while the old process lives on.
    Replace,
    /// Changes an address in its file, so that it leads to `to`.
    Readdress {
        to: Slot,
    },
    /// Restarts, after leaving a seal on its own disk and with `holder`.
    StopCleanly {
        holder: Slot,
    },
    /// Skips the gate, if a shortcut lets `to` prove that this disk is not an old copy.
    ClaimFresh {
        to: Slot,
    },
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BrokenPromise {
    ConflictingCommits,
    AppliedEntryRemoved,
    /// A coordinator that lacks a committed entry could win an election.
    StaleElectable,
    /// openraft refuses to start on such a disk.
    VoteBehindLog,
    /// Faults have stopped, yet the cluster does not become whole and commit.
    Stuck,
    /// The coordinators, or of five those beside a dead one, cannot restart in turn.
    RestartStalls,
}

/// How often each rare thing has happened, which shows what a search has reached.
#[derive(Debug, Default)]
pub struct Tally {
    pub double_faults: u64,
    pub written_off: u64,
    pub snapshots_installed: u64,
    pub promotions: u64,
    /// Rejoins from running peers, which skipped the others.
    pub partial_surveys: u64,
    pub lapses: u64,
    pub outranked: u64,
}

pub struct ClusterModel {
    pub size: usize,
    /// The process at each coordinator's address, in order, and then the latest that were replaced.
    pub processes: Vec<ModelProcess>,
    backups: Vec<ModelDisk>,
    pub committed: Vec<ModelEntry>,
    /// The lengths of `committed` that end in an entry of the leader that committed it. A shorter copy, if it
    /// has not been applied, cannot be told from one of entries that were never committed.
    commit_points: Vec<usize>,
    /// Whether a disk may go bad while another is.
    pub many_bad: bool,
    /// Whether files may lead to replaced processes, of which two then live on, and not one.
    pub has_wrong_addresses: bool,
    /// The coordinator for which a replaced process may have been taken.
    pub mistaken: Option<CoordinatorId>,
    /// Whether a backup stays available after the cluster has forgotten its entries.
    pub keep_orphans: bool,
    /// It rises with each new rank.
    pub clock: u64,
    pub tally: Tally,
    in_flight: Option<(Slot, ModelRequest)>,
    elections: u32,
    pub shortcut: Option<Shortcut>,
}

impl ClusterModel {
    pub fn new(size: usize, shortcut: Option<Shortcut>) -> ClusterModel {
        let rank = |id| Rank { number: 1, process: id, ..Rank::default() };
        let known = Known((1..).take(size).map(|id| (id, rank(id))).collect());
        let disk = ModelDisk { log: vec![FOUNDING], known, ..ModelDisk::default() };
        let founder = |id| {
            let mut founder = ModelProcess::new(id, rank(id), disk.clone());
            founder.ranks.settle(disk.known.clone());
            founder
        };
        ClusterModel {
            size,
            processes: (1..).take(size).map(founder).collect(),
            backups: vec![disk; size],
            committed: vec![FOUNDING],
            commit_points: vec![1],
            many_bad: true,
            has_wrong_addresses: false,
            mistaken: None,
            keep_orphans: false,
            clock: size as u64,
            tally: Tally::default(),
            in_flight: None,
            elections: 0,
            shortcut,
        }
    }

    pub fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    pub fn is_running(&self, slot: Slot) -> bool {
        self.processes[slot].is_running()
    }

    pub fn last(&self, slot: Slot) -> Option<LogId> {
        last_id(&self.processes[slot].disk.log)
    }

    /// Whether the process is a voter in its own log.
    pub fn is_voter(&self, slot: Slot) -> bool {
        self.processes[slot].disk.roster().voters.includes(self.processes[slot].id)
    }

    pub fn committed_voters(&self) -> Voters {
        latest_roster(&self.committed).voters
    }

    /// Whether the disk that is furthest ahead lacks an applied entry, so that the rule must stall. Only a
    /// loss can lead to that.
    pub fn is_forked(&self) -> bool {
        let furthest = self.disks().max_by_key(|disk| last_id(&disk.log)).expect("there are coordinators");
        self.tally.written_off > 0
            && self.disks().any(|disk| !furthest.log.starts_with(&disk.log[..disk.applied]))
    }

    /// A replaced process's disk is not among these, since nobody would copy from it.
    fn disks(&self) -> impl Iterator<Item = &ModelDisk> {
        self.processes[..self.size].iter().map(|process| &process.disk)
    }

    /// Lets the process in `slot` take `action`, if its role allows that, and checks the result.
    pub fn step(&mut self, slot: Slot, action: ModelAction) -> Result<(), BrokenPromise> {
        let (running, is_replaced) = (self.is_running(slot), slot >= self.size);
        let own = &mut self.processes[slot];
        match action {
            ModelAction::PreVote { to } if running => self.ask_for_pre_vote(slot, to),
            ModelAction::Campaign if running => {
                self.elections += 1;
                own.follow(Ballot { term: own.disk.vote.map_or(0, |vote| vote.term) + 1, node_id: own.id });
                own.role = RaftRole::Candidate { election: self.elections, granted: [own.id].into() };
            }
            ModelAction::Send { to, length } => self.send(slot, to, length),
            ModelAction::SendSlowly { to } => {
                let request = self.request(slot, to, usize::MAX).filter(|_| to < self.size);
                self.in_flight = request.map(|request| (to, request)).or(self.in_flight.take());
            }
            ModelAction::Deliver => {
                if let Some((to, late)) = self.in_flight.take()
                    && self.admit(to, late.from, &late.known)
                {
                    self.processes[to].handle(&late);
                }
            }
            ModelAction::Propose => self.propose(slot, None),
            ModelAction::Apply { length } if running => {
                // It can have heard of a commit only from a leader whose ballot it has accepted.
                let is_heard =
                    |&&point: &&usize| point == 1 || Some(self.committed[point - 1].ballot) <= own.disk.vote;
                let heard =
                    &self.committed[..self.commit_points.iter().rfind(is_heard).copied().unwrap_or(0)];
                let known = own.disk.log.iter().zip(heard).take_while(|(a, b)| a == b).count();
                own.disk.applied = own.disk.applied.max(known.min(length));
            }
            ModelAction::Purge if running => own.disk.purged = own.disk.applied,
            ModelAction::Rejoin { to, length } => self.rejoin(slot, to, length),
            ModelAction::CallRoll { to } if running => _ = self.meet(slot, to),
            ModelAction::CallRoll { to } => _ = self.reach(slot, to),
            ModelAction::ChangeVoters { may_retire } => self.change_voters(slot, may_retire),
            ModelAction::Readdress { to } => self.readdress(slot, to),
            _ if is_replaced => {}
            ModelAction::BackUp => self.backups[slot] = own.disk.clone(),
            ModelAction::Restart(disk) => drop(self.restart(slot, disk)),
            ModelAction::Replace if running => {
                if let Some(replaced) = self.restart(slot, RestartDisk::Empty) {
                    self.processes.insert(self.size, replaced);
                    self.processes.truncate(self.size + 1 + usize::from(self.has_wrong_addresses));
                }
            }
            ModelAction::StopCleanly { holder } if running => {
                let seal = Some(own.ranks.own().process);
                own.disk.own_seal = seal;
                (self.processes[holder].peers_seal, self.processes[holder].disk.peers_seal) = (seal, seal);
                self.restart(slot, RestartDisk::Intact);
            }
            ModelAction::ClaimFresh { to } if !running => self.claim_fresh(slot, to),
            _ => {}
        }
        self.commit(slot)?;
        self.note_progress(slot);
        self.discard_orphans();
        self.review_mistake();
        self.check()
    }

    pub fn propose(&mut self, slot: Slot, voters: Option<Voters>) {
        let own = &mut self.processes[slot];
        if let (RaftRole::Leader(leading), Some(ballot)) = (&own.role, own.disk.vote) {
            own.disk.log.push(ModelEntry { ballot, election: leading.election, voters });
        }
    }

    /// Whether the log of `from` allows it to give entries to `to`.
    pub fn may_feed(&self, from: Slot, to: Slot) -> bool {
        self.processes[from].disk.roster().voters.includes(self.processes[to].id)
    }

    /// What `slot` would send to `to`, subject to the counterpart of `PeerClient::require_voters`.
    fn request(&self, slot: Slot, to: Slot, length: usize) -> Option<ModelRequest> {
        let request = self.processes[slot].request(length)?;
        (self.is_voter(slot) && self.may_feed(slot, to)).then_some(request)
    }

    fn is_quorum(&self, slot: Slot, ids: impl IntoIterator<Item = CoordinatorId>) -> bool {
        let voters = self.processes[slot].disk.roster().voters;
        ids.into_iter().filter(|&id| voters.includes(id)).count() > self.size / 2
    }

    fn ask_for_pre_vote(&mut self, slot: Slot, to: Slot) {
        if self.is_voter(slot) && self.may_feed(slot, to) && self.meet(slot, to) && self.is_running(to) {
            let (theirs, own) = (self.processes[to].disk.vote, &mut self.processes[slot]);
            theirs.filter(|_| theirs > own.disk.vote).inspect(|&higher| own.follow(higher));
        }
    }

    fn send(&mut self, slot: Slot, to: Slot, length: usize) {
        let (peer, rank) = (self.processes[to].id, self.rank(to));
        let Some(request) = self.request(slot, to, length).filter(|it| it.from != peer) else { return };
        if self.part_strangers(slot, to) {
            return;
        }
        let is_served = self.admit(to, request.from, &request.known) && self.is_running(to);
        if is_served && self.processes[to].is_contradicted_by(&request) {
            return self.survey_again(to);
        }
        let accepted = is_served && self.processes[to].handle(&request);
        if !self.admit(slot, peer, &self.told(to, slot)) || !is_served || !self.is_running(slot) {
            return;
        }
        let (their_vote, counts_anyway) = (self.processes[to].disk.vote, self.takes(Shortcut::NoFencing));
        let own = &mut self.processes[slot];
        let promise = match request.is_append {
            true => Promise::Entries(request.log.len() as u64),
            false => Promise::Vote(request.ballot),
        };
        let accepted =
            accepted && (own.promises.admit(own.ranks.known(), peer, rank, promise) || counts_anyway);
        match &mut own.role {
            RaftRole::Candidate { election, granted } if accepted => {
                granted.insert(peer);
                let (election, granted) = (*election, granted.clone());
                if self.is_quorum(slot, granted) {
                    self.processes[slot].role = RaftRole::Leader(Leading { election, ..Leading::default() });
                }
            }
            RaftRole::Leader(leading) if accepted => {
                let acknowledged = leading.acknowledged.entry(peer).or_default();
                *acknowledged = request.log.len().max(*acknowledged);
            }
            _ => {
                if let Some(higher) = their_vote.filter(|&vote| vote > request.ballot) {
                    own.follow(higher);
                }
            }
        }
    }

    /// A leader commits the entries of its own ballot that a quorum has acknowledged, and those before.
    fn commit(&mut self, slot: Slot) -> Result<(), BrokenPromise> {
        let ModelProcess { role: RaftRole::Leader(leading), disk, id, .. } = &self.processes[slot] else {
            return Ok(());
        };
        let is_own = |&length: &usize| Some(disk.log[length - 1].ballot) == disk.vote;
        let has_quorum = |&length: &usize| {
            let holders = leading.acknowledged.iter().filter(|&(_, &held)| held >= length).map(|(&id, _)| id);
            self.is_quorum(slot, holders.chain([*id]))
        };
        let Some(length) = (leading.committed + 1..=disk.log.len()).filter(is_own).rfind(has_quorum) else {
            return Ok(());
        };
        let prefix = &disk.log[..length];
        if !self.committed.starts_with(prefix) {
            if !prefix.starts_with(&self.committed) {
                return Err(BrokenPromise::ConflictingCommits);
            }
            self.commit_points.extend((self.committed.len() + 1..=length).filter(is_own));
            self.committed = prefix.to_vec();
        }
        if let RaftRole::Leader(leading) = &mut self.processes[slot].role {
            leading.committed = length;
        }
        Ok(())
    }

    fn note_progress(&mut self, slot: Slot) {
        let own = &mut self.processes[slot];
        if let (RaftRole::Leader(leading), Some(ballot)) = (&own.role, own.disk.vote) {
            own.promises.note_progress(
                Vote::new_committed(ballot.term, ballot.node_id),
                leading.committed.max(1) as u64,
            );
        }
    }

    fn check(&self) -> Result<(), BrokenPromise> {
        for (slot, own) in self.processes.iter().enumerate() {
            let log = &own.disk.log;
            if log.last().is_some_and(|last| *last != FOUNDING && Some(last.ballot) > own.disk.vote) {
                return Err(BrokenPromise::VoteBehindLog);
            }
            if own.disk.applied > log.len() {
                return Err(BrokenPromise::AppliedEntryRemoved);
            }
            if !own.is_running() || log.starts_with(&self.committed) {
                continue;
            }
            let would_vote = |&voter: &Slot| {
                self.is_running(voter) && self.last(voter) <= self.last(slot) && self.can_meet(slot, voter)
            };
            let voters = Vec::from_iter((0..self.processes.len()).filter(would_vote));
            // A quorum is the candidate and at most two others.
            let elect = |a: Slot, b: Slot| {
                let ids = BTreeSet::from([slot, a, b].map(|voter| self.processes[voter].id));
                !self.outranks(a, b) && !self.outranks(b, a) && self.is_quorum(slot, ids)
            };
            if voters.iter().any(|&a| voters.iter().any(|&b| elect(a, b))) {
                return Err(BrokenPromise::StaleElectable);
            }
        }
        Ok(())
    }

    /// Returns the process that was running, unless the restart is a fault that this search leaves out.
    fn restart(&mut self, slot: Slot, with: RestartDisk) -> Option<ModelProcess> {
        let others = || (0..self.size).filter(|&other| other != slot).map(|other| &self.processes[other]);
        let is_double_fault = with != RestartDisk::Intact && others().any(|peer| peer.bad);
        let has_last_history = others().all(|peer| peer.disk.log.is_empty());
        let is_misled = self.mistaken.is_some();
        if (is_double_fault && (!self.many_bad || has_last_history))
            || (with != RestartDisk::Intact && is_misled)
        {
            return None;
        }
        self.tally.double_faults += u64::from(is_double_fault);
        let own = &mut self.processes[slot];
        let disk = match with {
            RestartDisk::Intact => own.disk.clone(),
            RestartDisk::Empty => ModelDisk { blank: true, ..ModelDisk::default() },
            RestartDisk::Old => self.backups[slot].clone(),
        };
        let bad = own.bad || with != RestartDisk::Intact;
        let wrong_addresses = own.wrong_addresses.clone();
        self.clock += 1;
        let rank = Rank { number: self.clock, process: self.clock, ..Rank::default() };
        let started = ModelProcess { bad, wrong_addresses, ..ModelProcess::new(own.id, rank, disk) };
        let stopped = std::mem::replace(own, started);
        self.write_off();
        self.survey_again(slot);
        Some(stopped)
    }

    /// Gives up the committed entries of which no disk has a copy. One bad disk never excuses that.
    fn write_off(&mut self) {
        let copied = |disk: &ModelDisk| {
            let held = shared(&disk.log, &self.committed);
            let point = self.commit_points.iter().rfind(|&&length| length <= held);
            held.min(disk.applied).max(point.copied().unwrap_or(0))
        };
        if let Some(surviving) = self.disks().map(copied).max().filter(|_| self.tally.double_faults > 0) {
            self.tally.written_off += (self.committed.len() - surviving) as u64;
            self.committed.truncate(surviving);
            self.commit_points.retain(|&length| length <= surviving);
        }
    }

    /// Restoring a backup from a forgotten future forks the history. The rule sees that only once either side has
    /// applied a write, so walks leave it out, and a story covers it.
    fn discard_orphans(&mut self) {
        if self.tally.double_faults == 0 || self.keep_orphans {
            return;
        }
        let last = self.disks().map(|disk| last_id(&disk.log)).max().flatten();
        for (backup, own) in self.backups.iter_mut().zip(&self.processes) {
            if last_id(&backup.log) > last {
                *backup = own.disk.clone();
            }
        }
    }
}
