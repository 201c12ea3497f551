//! The rejoin rule, without I/O.
//!
//! A disk that was emptied or rolled back cannot tell so, and Raft trusts it: the coordinator would vote for
//! a peer that lacks entries which it once acknowledged, or follow a leader that it once deposed. So on every
//! start, before Raft runs:
//!
//! 1. **Survey every peer, twice,** until none has restarted in between. Any one of them may be counting on a
//!    vote or an acknowledgement that we have forgotten. One round could miss an entry that moves: to a peer
//!    that has answered already, from one that then loses its disk. The highest last entry is the *floor*.
//! 2. **Stall on a fork.** The disk that is furthest ahead must hold all that any disk has applied.
//! 3. **Restore the vote** to the highest that any peer holds.
//! 4. **Copy up to the floor,** even if a leader exists, and only from a peer that is still at or above it.
//!    After any failure, begin again with a new [`RejoinGate`].
//!
//! However many disks go bad, a committed entry then survives as long as one coordinator's disk holds it. The
//! tests in `model` run this very code, and show that leaving out a step is unsafe.

use std::collections::BTreeMap;

use crate::ledger::raft_types::{Ballot, LogId};
use crate::ledger::survey::{DiskReport, DiskSurvey};
use crate::wire::CoordinatorId;

/// What the rejoining coordinator must do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RejoinStep {
    /// Ask these peers for their reports.
    Survey(Vec<CoordinatorId>),
    /// This disk is blank and so are these peers', so confirmed entries may be gone. Begin again later.
    Stall(Vec<CoordinatorId>),
    /// Every disk is blank: there is no history to join. Begin again later.
    NoHistory,
    /// One disk has applied a write that the disk furthest ahead lacks. Begin again later.
    Fork { applied_by: CoordinatorId, missing_from: CoordinatorId },
    /// Store this vote, uncommitted.
    RestoreVote(Ballot),
    /// Read more of this peer's history, check it with [`RejoinGate::handle_source`], and store it.
    Copy(CoordinatorId),
    /// Start Raft.
    Open,
}

/// One attempt at rejoining.
#[derive(Clone, Debug)]
pub struct RejoinGate {
    own: (CoordinatorId, DiskSurvey),
    /// Each peer's incarnation, from the first round.
    incarnations: BTreeMap<CoordinatorId, Option<u64>>,
    /// The second round.
    surveys: BTreeMap<CoordinatorId, DiskSurvey>,
    accept_loss: bool,
}

impl RejoinGate {
    /// With `accept_loss`, the operator has chosen the best history that remains over stalling.
    pub fn new(
        own: (CoordinatorId, DiskSurvey),
        peers: impl IntoIterator<Item = CoordinatorId>,
        accept_loss: bool,
    ) -> RejoinGate {
        let incarnations = peers.into_iter().map(|peer| (peer, None)).collect();
        RejoinGate { own, incarnations, surveys: BTreeMap::new(), accept_loss }
    }

    /// Takes a peer's answer to the latest [`RejoinStep::Survey`].
    pub fn handle_survey(&mut self, peer: CoordinatorId, survey: DiskSurvey) {
        match self.incarnations[&peer] {
            None => drop(self.incarnations.insert(peer, Some(survey.incarnation))),
            Some(incarnation) if incarnation == survey.incarnation => drop(self.surveys.insert(peer, survey)),
            Some(_) => {
                self.incarnations.values_mut().for_each(|incarnation| *incarnation = None);
                self.surveys.clear();
            }
        }
    }

    /// The next step, given what is on our own disk now.
    pub fn poll_step(&self, own: DiskReport) -> RejoinStep {
        let first_round_is_over = self.incarnations.values().all(Option::is_some);
        let silent = self.peers_where(|peer| match first_round_is_over {
            false => self.incarnations[peer].is_none(),
            true => !self.surveys.contains_key(peer),
        });
        if !silent.is_empty() {
            return RejoinStep::Survey(silent);
        }
        let source = self.source();
        let blank = self.peers_where(|peer| self.surveys[peer].report.blank);
        if own.blank && source.is_none() && own.last.is_none() {
            return RejoinStep::NoHistory;
        }
        if own.blank && !blank.is_empty() && !self.accept_loss {
            return RejoinStep::Stall(blank);
        }
        if let Some(fork) = self.fork() {
            return fork;
        }
        let highest_vote = self.surveys.values().filter_map(|survey| survey.report.vote).max();
        match (highest_vote, source) {
            (Some(vote), _) if own.vote < Some(vote) => RejoinStep::RestoreVote(vote),
            (_, Some((floor, peer))) if own.last < Some(floor) => RejoinStep::Copy(peer),
            _ => RejoinStep::Open,
        }
    }

    /// Judges a piece of history that was read in one view with the `source` report. Returns the vote that
    /// must be on our disk before the piece is, or `None` if the source has fallen below the floor.
    pub fn handle_source(&self, source: DiskReport, own: DiskReport) -> Option<Option<Ballot>> {
        (source.last >= self.source().map(|(floor, _)| floor)).then(|| source.vote.max(own.vote))
    }

    /// The floor, and a peer that has reached it.
    fn source(&self) -> Option<(LogId, CoordinatorId)> {
        self.surveys.iter().filter_map(|(peer, survey)| Some((survey.report.last?, *peer))).max()
    }

    /// Going on would overwrite a saved write, or leave two coordinators with different ledgers.
    fn fork(&self) -> Option<RejoinStep> {
        let disks = || self.surveys.iter().chain([(&self.own.0, &self.own.1)]);
        let furthest = disks().map(|(_, disk)| disk.report.last).max()?;
        disks().filter(|(_, disk)| disk.report.last == furthest).find_map(|(&missing_from, ahead)| {
            let (&applied_by, _) = disks().find(|(_, disk)| !ahead.history.includes(disk.history.applied))?;
            Some(RejoinStep::Fork { applied_by, missing_from })
        })
    }

    fn peers_where(&self, test: impl Fn(&CoordinatorId) -> bool) -> Vec<CoordinatorId> {
        self.incarnations.keys().copied().filter(test).collect()
    }
}
