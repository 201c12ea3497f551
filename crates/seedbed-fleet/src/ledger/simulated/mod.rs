//! A coordinator's ledger in virtual time, for the fleet's seeded histories.
//!
//! The log, the ranks, the rejoin gate, the count of promises and the state machine are the product's. The disk is in memory, and a small Raft stands in
//! for openraft, which needs a real runtime. That Raft takes no snapshots and never changes its voters.

mod disk;
mod raft;
mod state;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fastrand::Rng;
use openraft::EntryPayload;
use openraft::LogIdOptionExt;

pub use disk::Disk;
use raft::{RaftMessage, Role};
pub use state::{Entry, State};

use super::CommandResult;
use super::history::HistorySummary;
use super::raft::Promises;
use super::raft_types::{Ballot, LogId, RaftEntry, Vote, founding_entry, position_of};
use super::ranks::{Credentials, Rank, Ranks, are_strangers};
use super::rejoin::gate::{RejoinGate, RejoinStep};
use super::store::log::{DiskIdentity, LogStore};
use super::stored::FORMAT;
use super::survey::{DiskReport, DiskSurvey};
use crate::wire::{ClusterIdentity, CoordinatorId};

/// A rejoining coordinator that has had no answer for this long begins again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// A message between coordinators.
#[derive(Debug)]
pub struct PeerMessage {
    from: CoordinatorId,
    credentials: Credentials,
    cluster: ClusterIdentity,
    body: Body,
}

/// Each question of a rejoining coordinator has a random id, which its answer repeats.
#[derive(Debug)]
enum Body {
    Survey(u64),
    Surveyed(u64, Box<DiskSurvey>),
    Copy(u64),
    Copied(u64, DiskReport, Vec<RaftEntry>),
    Raft(RaftMessage),
}

/// What a [`Replica`] has done.
pub enum ReplicaOutput {
    Send(CoordinatorId, PeerMessage),
    /// It takes this entry for committed.
    Committed(Entry),
    /// It has stopped leading or campaigning, since a peer may have forgotten a promise.
    Lapsed,
    /// As the leader, it has applied the entry at this index.
    Applied(u64, Vec<CommandResult>),
}

/// One run of a coordinator's process.
pub struct Replica {
    id: CoordinatorId,
    /// Greater than that of any earlier process.
    incarnation: u64,
    /// What its configuration file says.
    cluster: ClusterIdentity,
    store: LogStore<Disk>,
    /// The vote and the entries, as in `store`.
    vote: Option<Ballot>,
    log: Vec<RaftEntry>,
    is_blank: bool,
    /// Present until it has rejoined.
    rejoining: Option<Rejoining>,
    role: Role,
    /// When it next gives up waiting, for an answer or for a leader.
    timeout_at: Instant,
    /// How many entries it knows to be committed.
    committed: usize,
    /// Brought up to date only while it leads.
    state: State,
    ranks: Ranks,
    promises: Promises,
    /// The rank with which each peer last answered its survey.
    surveyed: BTreeMap<CoordinatorId, Rank>,
    random: Rng,
    outputs: Vec<ReplicaOutput>,
}

struct Rejoining {
    gate: RejoinGate,
    /// The id of the question that each peer has yet to answer.
    asked: BTreeMap<CoordinatorId, u64>,
}

impl Disk {
    /// A founder's disk.
    pub fn founded(cluster: &ClusterIdentity) -> Disk {
        let disk = Disk::default();
        let store = LogStore(disk.clone());
        store.append(&[founding_entry(cluster.coordinators)]).unwrap();
        store.save_identity(&DiskIdentity { format: FORMAT, cluster: cluster.clone() }).unwrap();
        disk.sync();
        disk
    }
}

impl Replica {
    /// Starts a coordinator whose file describes `cluster`. It exits at once if its disk is another cluster's.
    pub fn start(
        id: CoordinatorId,
        incarnation: u64,
        cluster: ClusterIdentity,
        disk: &Disk,
        random: Rng,
        now: Instant,
    ) -> Option<Replica> {
        // Opening a log syncs what an earlier process left unsynced.
        disk.sync();
        let store = LogStore(disk.clone());
        let view = store.view().unwrap();
        let identity = view.identity().unwrap();
        if identity.as_ref().is_some_and(|stored| stored.cluster != cluster) {
            return None;
        }
        // As in `Store::check_cluster`, a history that is only partly copied shows the size of its cluster too.
        if let Some(EntryPayload::Membership(founders)) =
            view.entries(0..1, 0).unwrap().pop().map(|it| it.payload)
            && super::roster::cluster_size(&founders) != cluster.coordinators
        {
            return None;
        }
        let mut ranks = Ranks::new(id, Rank { process: incarnation, ..Rank::default() });
        ranks.remember(&view.ranks().unwrap());
        ranks.renew(incarnation);
        store.save_ranks(&ranks.to_remember()).unwrap();
        let mut replica = Replica {
            id,
            incarnation,
            cluster,
            vote: view.head.vote.map(|vote| vote.leader_id),
            log: view.entries(0..u64::MAX, usize::MAX).unwrap(),
            is_blank: identity.is_none(),
            store,
            rejoining: None,
            role: Role::Follower,
            timeout_at: now,
            committed: 0,
            state: State::default(),
            ranks,
            promises: Promises::default(),
            surveyed: BTreeMap::new(),
            random,
            outputs: Vec::new(),
        };
        replica.begin_rejoining(now);
        Some(replica)
    }

    pub fn has_rejoined(&self) -> bool {
        self.rejoining.is_none()
    }

    /// Whether it has rejoined, and some peer has not answered its survey.
    pub fn has_skipped_a_peer(&self) -> bool {
        self.has_rejoined() && self.surveyed.len() < self.peers().len()
    }

    pub fn has(&self, entry: &Entry) -> bool {
        self.log.get(entry.index()).is_some_and(|held| Entry(held.clone()) == *entry)
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn take_outputs(&mut self) -> Vec<ReplicaOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// Call this about every 100 ms.
    pub fn tick(&mut self, now: Instant) {
        if self.has_rejoined() {
            self.tick_raft(now);
        } else if now >= self.timeout_at {
            self.begin_rejoining(now);
        }
    }

    pub fn receive(&mut self, PeerMessage { from, credentials, cluster, body }: PeerMessage, now: Instant) {
        let known = credentials.known.clone();
        if cluster != self.cluster || known.of(from) < self.ranks.known().of(from) {
            return;
        }
        let is_a_stranger = are_strangers((self.id, &self.ranks.credentials()), (from, &credentials));
        assert!(
            !is_a_stranger || known.of(self.id) < self.ranks.own(),
            "no process is replaced while it lives"
        );
        if !self.ranks.known().covers(&known) {
            self.ranks.learn(&known);
            assert!(!self.ranks.is_outranked(), "only the latest process of a coordinator lives");
            self.store.save_ranks(&self.ranks.to_remember()).unwrap();
            self.drop_lapsed_promises();
        }
        match body {
            Body::Survey(question) => self.send(from, Body::Surveyed(question, self.survey().into())),
            Body::Copy(question) => self.send(from, Body::Copied(question, self.report(), self.log.clone())),
            Body::Surveyed(question, survey) => {
                if let Some(gate) = self.gate_that_asked(from, question) {
                    let had_enough = gate.has_enough();
                    gate.handle_survey(from, *survey);
                    if gate.has_enough() != had_enough || gate.is_void() {
                        self.rejoining.iter_mut().for_each(|it| it.asked.clear());
                    }
                    self.surveyed.insert(from, known.of(from));
                    self.rejoin(now);
                }
            }
            Body::Copied(question, source, entries) => {
                let own = self.report();
                let Some(gate) = self.gate_that_asked(from, question) else { return };
                let Some(vote) = gate.handle_source(source, own) else { return self.begin_rejoining(now) };
                vote.into_iter().for_each(|vote| self.raise_vote(vote));
                self.store_new(&entries);
                self.rejoin(now);
            }
            // The replies to an earlier process are lost with its connections.
            Body::Raft(message) if message.is_reply() && known.of(self.id) < self.ranks.own() => {}
            Body::Raft(message) if self.has_rejoined() => self.receive_raft(from, message, now),
            Body::Raft(_) => {}
        }
    }

    fn begin_rejoining(&mut self, now: Instant) {
        // Two disks of five may be empty at once, and no operator comes.
        let accept_loss = self.cluster.coordinators == 5;
        let gate = RejoinGate::new((self.id, self.survey()), self.peers(), accept_loss);
        self.rejoining = Some(Rejoining { gate, asked: BTreeMap::new() });
        self.rejoin(now);
    }

    fn gate_that_asked(&mut self, peer: CoordinatorId, question: u64) -> Option<&mut RejoinGate> {
        let rejoining = self.rejoining.as_mut().filter(|it| it.asked.get(&peer) == Some(&question))?;
        rejoining.asked.remove(&peer);
        Some(&mut rejoining.gate)
    }

    /// Takes the gate's next step, once the questions of the last have been answered.
    fn rejoin(&mut self, now: Instant) {
        let Some(Rejoining { gate, .. }) = self.rejoining.as_ref().filter(|it| it.asked.is_empty()) else {
            return;
        };
        self.timeout_at = now + ANSWER_TIMEOUT;
        match gate.poll_step(self.report(), self.ranks.known()) {
            RejoinStep::Survey(peers) => peers.into_iter().for_each(|peer| self.ask(peer, Body::Survey)),
            RejoinStep::Copy(peer) => self.ask(peer, Body::Copy),
            RejoinStep::RestoreVote(vote) => {
                self.raise_vote(vote);
                self.rejoin(now);
            }
            RejoinStep::Open(met) => {
                self.ranks.settle(met);
                self.store
                    .save_identity(&DiskIdentity { format: FORMAT, cluster: self.cluster.clone() })
                    .unwrap();
                self.is_blank = false;
                self.rejoining = None;
                self.wait_for_leader(now);
            }
            RejoinStep::BeginAgain => self.begin_rejoining(now),
            RejoinStep::Stall(_) | RejoinStep::NoHistory | RejoinStep::Fork { .. } => {}
        }
    }

    fn ask(&mut self, peer: CoordinatorId, body: fn(u64) -> Body) {
        let question = self.random.u64(..);
        self.rejoining.as_mut().expect("only a rejoining coordinator asks").asked.insert(peer, question);
        self.send(peer, body(question));
    }

    fn send(&mut self, to: CoordinatorId, body: Body) {
        let message = PeerMessage {
            from: self.id,
            credentials: self.ranks.credentials(),
            cluster: self.cluster.clone(),
            body,
        };
        self.outputs.push(ReplicaOutput::Send(to, message));
    }

    fn peers(&self) -> Vec<CoordinatorId> {
        (1..).take(self.cluster.coordinators).filter(|&peer| peer != self.id).collect()
    }

    fn last(&self) -> Option<LogId> {
        self.log.last().map(|entry| entry.log_id)
    }

    fn report(&self) -> DiskReport {
        DiskReport { vote: self.vote, last: self.last(), blank: self.is_blank }
    }

    fn survey(&self) -> DiskSurvey {
        let mut history = HistorySummary::default();
        self.log.iter().filter_map(position_of).for_each(|write| history.extend_to(write));
        history.saved = self.log[..self.committed].iter().rev().find_map(position_of).unwrap_or_default();
        let is_surveyed = |peer: &_| self.surveyed.get(peer) == Some(&self.ranks.known().of(*peer));
        DiskSurvey {
            credentials: self.ranks.credentials(),
            report: self.report(),
            history,
            runs: self.has_rejoined(),
            has_surveyed_everyone: self.peers().iter().all(is_surveyed),
        }
    }

    fn raise_vote(&mut self, ballot: Ballot) {
        if Some(ballot) > self.vote {
            self.store.save_vote(Vote::new(ballot.term, ballot.node_id)).unwrap();
            self.vote = Some(ballot);
            self.role = Role::Follower;
        }
    }

    fn holds(&self, id: Option<LogId>) -> bool {
        id.is_none_or(|id| self.log.get(id.index as usize).is_some_and(|entry| entry.log_id == id))
    }

    /// Stores consecutive entries from the first that the log lacks, in place of whatever conflicts with them.
    fn store_new(&mut self, entries: &[RaftEntry]) {
        let Some(first) = entries.iter().position(|entry| !self.holds(Some(entry.log_id))) else { return };
        let kept = entries[first].log_id.index;
        assert!(kept >= self.committed as u64, "coordinator {} overwrites a committed entry", self.id);
        assert!(kept <= self.last().next_index(), "the log would have a gap");
        self.store.append(&entries[first..]).unwrap();
        self.log.splice(kept as usize.., entries[first..].iter().cloned());
    }
}
