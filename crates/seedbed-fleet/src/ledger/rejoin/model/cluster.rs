//! An abstract Raft cluster whose coordinators rejoin through the real [`RejoinGate`].
//!
//! Each action is atomic, and stands for one message handled or one durable write. Requests can outlive their
//! sender, and a copy can lose its source or crash between any two writes. Time is not modelled.
//!
//! Any number of disks may be bad. A committed entry is written off only when no disk holds a copy of it.

use super::Shortcut;
use crate::ledger::Position;
use crate::ledger::history::HistorySummary;
use crate::ledger::raft_types::{Ballot, LogId};
use crate::ledger::rejoin::gate::{RejoinGate, RejoinStep};
use crate::ledger::survey::{DiskReport, DiskSurvey};

/// Two entries can share a ballot and an index, yet differ, only if one ballot won two elections.
#[derive(Clone, Copy, Debug, PartialEq)]
struct ModelEntry {
    ballot: Ballot,
    election: u32,
}

const FOUNDING: ModelEntry = ModelEntry { ballot: Ballot { term: 0, node_id: 0 }, election: 0 };

fn last_id(log: &[ModelEntry]) -> Option<LogId> {
    log.last().map(|entry| LogId::new(entry.ballot, log.len() as u64 - 1))
}

/// The length of the prefix in which two logs have the same ids.
fn shared(a: &[ModelEntry], b: &[ModelEntry]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a.ballot == b.ballot).count()
}

#[derive(Clone, Debug, Default)]
struct ModelDisk {
    vote: Option<Ballot>,
    /// The first `applied` entries stand for the state, and the first `purged` exist only as that.
    log: Vec<ModelEntry>,
    applied: usize,
    purged: usize,
    blank: bool,
}

impl ModelDisk {
    fn report(&self) -> DiskReport {
        DiskReport { vote: self.vote, last: last_id(&self.log), blank: self.blank }
    }

    fn survey(&self, incarnation: u64) -> DiskSurvey {
        let position =
            |index: usize| Position { index: index as u64, incarnation: self.log[index].election.into() };
        let mut history = HistorySummary::default();
        (0..self.log.len()).for_each(|index| history.extend_to(position(index)));
        history.applied = self.applied.checked_sub(1).map(position).unwrap_or_default();
        DiskSurvey { incarnation, report: self.report(), history }
    }

    /// Takes over `prefix`, keeping what follows it unless there is a conflict.
    fn merge(&mut self, prefix: &[ModelEntry]) {
        let known = shared(&self.log, prefix);
        if known < prefix.len() {
            self.log.splice(known.., prefix[known..].iter().copied());
        }
    }
}

/// History read from a peer and not yet stored.
struct Piece {
    source: DiskReport,
    /// From the first entry on, for simplicity.
    prefix: Vec<ModelEntry>,
    is_snapshot: bool,
}

enum RaftRole {
    Rejoining { gate: Box<RejoinGate>, agreed: Vec<ModelEntry>, piece: Option<Piece> },
    Follower,
    Candidate { election: u32, granted: Vec<bool> },
    Leader { election: u32, acknowledged: Vec<usize> },
}

struct ModelCoordinator {
    disk: ModelDisk,
    role: RaftRole,
    incarnation: u64,
    backup: ModelDisk,
    /// Its disk lost data, and it has not yet caught up.
    bad: bool,
}

/// A candidate's or leader's request, with its log.
struct ModelRequest {
    /// The sender, and its incarnation.
    from: (usize, u64),
    to: usize,
    ballot: Ballot,
    log: Vec<ModelEntry>,
    is_append: bool,
}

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
    Campaign,
    /// Asks for a vote or appends, as the role requires.
    Send {
        to: usize,
        length: usize,
    },
    /// Like `Send`, but the request stays in flight until `Deliver`, and gets no reply.
    SendSlowly {
        to: usize,
    },
    Deliver,
    Propose,
    ApplyAndPurge {
        length: usize,
    },
    /// Takes the next step of rejoining that involves `to` or nobody.
    Rejoin {
        to: usize,
        length: usize,
    },
    BackUp,
    Restart(RestartDisk),
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BrokenPromise {
    ConflictingCommits,
    /// A coordinator that lacks a committed entry could win an election.
    StaleElectable,
    /// openraft refuses to start on such a disk.
    VoteBehindLog,
    /// Faults have stopped, yet nothing more can be committed.
    Stuck,
}

pub struct ClusterModel {
    coordinators: Vec<ModelCoordinator>,
    committed: Vec<ModelEntry>,
    /// The lengths of `committed` that end in an entry of the leader that committed it. A shorter copy, if it
    /// has not been applied, cannot be told from one of entries that were never committed.
    commit_points: Vec<usize>,
    /// Whether a disk may go bad while another is.
    pub many_bad: bool,
    /// Whether a backup stays available after the cluster has forgotten its entries.
    pub keep_orphans: bool,
    pub double_faults: u32,
    pub written_off: usize,
    in_flight: Option<ModelRequest>,
    elections: u32,
    shortcut: Option<Shortcut>,
    pub snapshots_installed: u32,
}

impl ClusterModel {
    pub fn new(size: usize, shortcut: Option<Shortcut>) -> ClusterModel {
        let disk = ModelDisk { log: vec![FOUNDING], ..ModelDisk::default() };
        let founder = |_| ModelCoordinator {
            disk: disk.clone(),
            role: RaftRole::Follower,
            incarnation: 0,
            backup: disk.clone(),
            bad: false,
        };
        let coordinators = (0..size).map(founder).collect();
        ClusterModel {
            coordinators,
            committed: vec![FOUNDING],
            commit_points: vec![1],
            many_bad: true,
            keep_orphans: false,
            double_faults: 0,
            written_off: 0,
            in_flight: None,
            elections: 0,
            shortcut,
            snapshots_installed: 0,
        }
    }

    pub fn commits(&self) -> usize {
        self.committed.len()
    }

    pub fn is_running(&self, id: usize) -> bool {
        !matches!(self.coordinators[id].role, RaftRole::Rejoining { .. })
    }

    pub fn last(&self, id: usize) -> Option<LogId> {
        last_id(&self.coordinators[id].disk.log)
    }

    /// Whether the disk that is furthest ahead lacks an applied entry, so that the rule must stall. Only a
    /// loss can lead to that.
    pub fn is_forked(&self) -> bool {
        let furthest = self.disks().max_by_key(|disk| last_id(&disk.log)).expect("there are coordinators");
        self.written_off > 0 && self.disks().any(|disk| !furthest.log.starts_with(&disk.log[..disk.applied]))
    }

    fn disks(&self) -> impl Iterator<Item = &ModelDisk> {
        self.coordinators.iter().map(|coordinator| &coordinator.disk)
    }

    /// Lets coordinator `id` take `action`, if its role allows that, and checks the result.
    pub fn step(&mut self, id: usize, action: ModelAction) -> Result<(), BrokenPromise> {
        let (size, running) = (self.coordinators.len(), self.is_running(id));
        let own = &mut self.coordinators[id];
        match action {
            ModelAction::Campaign if running => {
                self.elections += 1;
                let term = own.disk.vote.map_or(0, |vote| vote.term) + 1;
                own.follow(Ballot { term, node_id: id as u64 });
                own.role = RaftRole::Candidate {
                    election: self.elections,
                    granted: (0..size).map(|i| i == id).collect(),
                };
            }
            ModelAction::Send { to, length } => self.send(id, to, length),
            ModelAction::SendSlowly { to } => {
                self.in_flight = own.request(id, to, usize::MAX).or(self.in_flight.take())
            }
            ModelAction::Deliver => {
                if let Some(late) = self.in_flight.take() {
                    self.coordinators[late.to].handle(&late);
                }
            }
            ModelAction::Propose => {
                if let (RaftRole::Leader { election, .. }, Some(ballot)) = (&own.role, own.disk.vote) {
                    own.disk.log.push(ModelEntry { ballot, election: *election });
                }
            }
            ModelAction::ApplyAndPurge { length } if running => {
                own.disk.applied = own.disk.applied.max(shared(&own.disk.log, &self.committed).min(length));
                own.disk.purged = own.disk.applied;
            }
            ModelAction::Rejoin { to, length } => self.rejoin(id, to, length),
            ModelAction::BackUp => own.backup = own.disk.clone(),
            ModelAction::Restart(boot) => self.restart(id, boot),
            ModelAction::Campaign | ModelAction::ApplyAndPurge { .. } => {}
        }
        self.commit(id)?;
        self.discard_orphans();
        self.check()
    }

    fn send(&mut self, id: usize, to: usize, length: usize) {
        let Some(request) = self.coordinators[id].request(id, to, length).filter(|_| self.is_running(to))
        else {
            return;
        };
        let accepted = self.coordinators[to].handle(&request);
        let (size, their_vote) = (self.coordinators.len(), self.coordinators[to].disk.vote);
        let own = &mut self.coordinators[id];
        match &mut own.role {
            RaftRole::Candidate { election, granted } if accepted => {
                granted[to] = true;
                if granted.iter().filter(|&&granted| granted).count() > size / 2 {
                    own.role = RaftRole::Leader { election: *election, acknowledged: vec![0; size] };
                }
            }
            RaftRole::Leader { acknowledged, .. } if accepted => {
                acknowledged[to] = acknowledged[to].max(request.log.len());
            }
            _ => {
                if let Some(higher) = their_vote.filter(|&vote| vote > request.ballot) {
                    own.follow(higher);
                }
            }
        }
    }

    /// A leader commits the entries of its own ballot that a majority has acknowledged, and those before.
    fn commit(&mut self, id: usize) -> Result<(), BrokenPromise> {
        let ModelCoordinator { role: RaftRole::Leader { acknowledged, .. }, disk, .. } =
            &self.coordinators[id]
        else {
            return Ok(());
        };
        let mut lengths = acknowledged.clone();
        lengths[id] = disk.log.len();
        lengths.sort_unstable();
        let prefix = &disk.log[..lengths[lengths.len() / 2]];
        if prefix.last().map(|entry| entry.ballot) != disk.vote || self.committed.starts_with(prefix) {
            return Ok(());
        }
        if !prefix.starts_with(&self.committed) {
            return Err(BrokenPromise::ConflictingCommits);
        }
        let own_ballot = |&length: &usize| Some(prefix[length - 1].ballot) == disk.vote;
        self.commit_points.extend((self.committed.len() + 1..=prefix.len()).filter(own_ballot));
        self.committed = prefix.to_vec();
        Ok(())
    }

    fn check(&self) -> Result<(), BrokenPromise> {
        let size = self.coordinators.len();
        let voters = || (0..size).filter(|&id| self.is_running(id));
        for (id, ModelCoordinator { disk, .. }) in self.coordinators.iter().enumerate() {
            if disk.log.last().is_some_and(|last| *last != FOUNDING && Some(last.ballot) > disk.vote) {
                return Err(BrokenPromise::VoteBehindLog);
            }
            if self.is_running(id)
                && !disk.log.starts_with(&self.committed)
                && voters().filter(|&voter| self.last(voter) <= self.last(id)).count() > size / 2
            {
                return Err(BrokenPromise::StaleElectable);
            }
        }
        Ok(())
    }

    fn restart(&mut self, id: usize, boot: RestartDisk) {
        let others = || self.coordinators.iter().enumerate().filter(|(other, _)| *other != id);
        let is_double_fault = boot != RestartDisk::Intact && others().any(|(_, peer)| peer.bad);
        let has_last_history = others().all(|(_, peer)| peer.disk.log.is_empty());
        if is_double_fault && (!self.many_bad || has_last_history) {
            return;
        }
        self.double_faults += u32::from(is_double_fault);
        let own = &mut self.coordinators[id];
        match boot {
            RestartDisk::Intact => {}
            RestartDisk::Empty => own.disk = ModelDisk { blank: true, ..ModelDisk::default() },
            RestartDisk::Old => own.disk = own.backup.clone(),
        }
        (own.incarnation, own.bad) = (own.incarnation + 1, own.bad || boot != RestartDisk::Intact);
        self.write_off();
        self.survey_again(id);
    }

    /// The operator accepts every loss, which is the more dangerous choice.
    fn survey_again(&mut self, id: usize) {
        let size = self.coordinators.len();
        let skipped = (self.shortcut == Some(Shortcut::SkipOnePeer)).then_some((id + 1) % size);
        let peers = (0..size).filter(|&peer| peer != id && Some(peer) != skipped).map(|peer| peer as u64);
        let own = &mut self.coordinators[id];
        let gate = Box::new(RejoinGate::new((id as u64, own.disk.survey(own.incarnation)), peers, true));
        own.role =
            RaftRole::Rejoining { gate, agreed: own.disk.log[..own.disk.applied].to_vec(), piece: None };
    }

    /// Gives up the committed entries of which no disk has a copy. One bad disk never excuses that.
    fn write_off(&mut self) {
        let copied = |disk: &ModelDisk| {
            let held = shared(&disk.log, &self.committed);
            let point = self.commit_points.iter().rfind(|&&length| length <= held);
            held.min(disk.applied).max(point.copied().unwrap_or(0))
        };
        if let Some(surviving) = self.disks().map(copied).max().filter(|_| self.double_faults > 0) {
            self.written_off += self.committed.len() - surviving;
            self.committed.truncate(surviving);
            self.commit_points.retain(|&length| length <= surviving);
        }
    }

    /// Restoring a backup from a forgotten future forks the history. The rule sees that only once either side has
    /// applied a write, so walks leave it out, and a story covers it.
    fn discard_orphans(&mut self) {
        if self.double_faults == 0 || self.keep_orphans {
            return;
        }
        let last = self.disks().map(|disk| last_id(&disk.log)).max().flatten();
        for own in self.coordinators.iter_mut().filter(|own| last_id(&own.backup.log) > last) {
            own.backup = own.disk.clone();
        }
    }

    /// The counterpart of `rejoin::RejoinAttempt` and `serve::Caller::copy`, one write at a time.
    fn rejoin(&mut self, id: usize, to: usize, length: usize) {
        let takes = |shortcut| self.shortcut == Some(shortcut);
        let [own, peer] =
            self.coordinators.get_disjoint_mut([id, to]).expect("a peer is another coordinator");
        let RaftRole::Rejoining { gate, agreed, piece } = &mut own.role else { return };
        if let Some(Piece { source, prefix, is_snapshot }) = piece {
            let any_source = takes(Shortcut::AnySource).then_some(source.vote.max(own.disk.vote));
            match any_source.or(gate.handle_source(*source, own.disk.report())) {
                None => return self.survey_again(id),
                Some(vote) if vote > own.disk.vote && !takes(Shortcut::NoSourceVote) => own.disk.vote = vote,
                Some(_) => {
                    if takes(Shortcut::ReplaceLog) {
                        own.disk.log.truncate(prefix.len());
                    }
                    own.disk.merge(prefix);
                    if *is_snapshot {
                        (own.disk.applied, own.disk.purged) = (prefix.len(), prefix.len());
                        self.snapshots_installed += 1;
                    }
                    *agreed = std::mem::take(prefix);
                    *piece = None;
                }
            }
            return;
        }
        let report = peer.disk.report();
        match gate.poll_step(own.disk.report()) {
            RejoinStep::Survey(silent) if silent.contains(&(to as u64)) => {
                let mut survey = peer.disk.survey(peer.incarnation);
                survey.report.vote = report.vote.filter(|_| !takes(Shortcut::NoVoteRestore));
                survey.report.last =
                    if takes(Shortcut::NoFloor) { last_id(&[FOUNDING]) } else { report.last };
                if takes(Shortcut::NoFloor) || takes(Shortcut::NoForkCheck) {
                    survey.history.applied = Position::default();
                }
                if takes(Shortcut::SurveyOnce) {
                    gate.handle_survey(to as u64, survey.clone());
                }
                gate.handle_survey(to as u64, survey);
                // Each now knows the other's boot, and fences any earlier one.
                let fences = |late: &mut ModelRequest, sender, incarnation, receiver| {
                    late.from.0 == sender && late.from.1 != incarnation && late.to == receiver
                };
                self.in_flight.take_if(|late| {
                    fences(late, id, own.incarnation, to) || fences(late, to, peer.incarnation, id)
                });
            }
            RejoinStep::RestoreVote(vote) => own.disk.vote = Some(vote),
            RejoinStep::Copy(from) if from == to as u64 => {
                let ModelDisk { log, applied, purged, .. } = &peer.disk;
                let is_snapshot = agreed.len() < *purged;
                if !is_snapshot && (shared(agreed, log) < agreed.len() || log.len() == agreed.len()) {
                    return self.survey_again(id);
                }
                let end = if is_snapshot { *applied } else { length.clamp(agreed.len() + 1, log.len()) };
                *piece = Some(Piece { source: report, prefix: log[..end].to_vec(), is_snapshot });
            }
            RejoinStep::Survey(_) | RejoinStep::Copy(_) => {}
            RejoinStep::Stall(_) | RejoinStep::NoHistory | RejoinStep::Fork { .. } => self.survey_again(id),
            RejoinStep::Open => (own.role, own.disk.blank, own.bad) = (RaftRole::Follower, false, false),
        }
    }
}

impl ModelCoordinator {
    fn follow(&mut self, ballot: Ballot) {
        (self.disk.vote, self.role) = (Some(ballot), RaftRole::Follower);
    }

    fn request(&self, id: usize, to: usize, length: usize) -> Option<ModelRequest> {
        let log = &self.disk.log;
        let (log, is_append) = match self.role {
            RaftRole::Candidate { .. } => (log.clone(), false),
            RaftRole::Leader { .. } => (log[..length.clamp(self.disk.purged, log.len())].to_vec(), true),
            _ => return None,
        };
        Some(ModelRequest { from: (id, self.incarnation), to, ballot: self.disk.vote?, log, is_append })
    }

    /// Whether it grants the vote or acknowledges the entries.
    fn handle(&mut self, request: &ModelRequest) -> bool {
        let accepted = !matches!(self.role, RaftRole::Rejoining { .. })
            && Some(request.ballot) >= self.disk.vote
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
