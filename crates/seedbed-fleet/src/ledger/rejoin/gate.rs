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
//! 3. **Restore the vote** to the highest that any peer holds. That ballot is never granted again, since it does not say
//!    which process of its coordinator asked.
//! 4. **Copy up to the floor,** even if a leader exists, and only from a peer that is still at or above it.
//!    After any failure, begin again with a new [`RejoinGate`].
//! 5. **Survey once more after a copy,** and begin again if a peer has restarted. What was copied may have been lost
//!    everywhere else while it travelled, and the others may have begun another history.
//!
//! One peer may be **skipped**: a retired one, for which a running coordinator, the *witness*, vouches in both rounds,
//! if that retirement is also the latest roster of the disk that is furthest ahead. See `retirement` for why.
//!
//! However many disks go bad, a committed entry then survives as long as one coordinator's disk holds it. The
//! tests in `model` run this very code, and show that leaving out a step is unsafe.

use std::collections::BTreeMap;

use crate::ledger::raft_types::{Ballot, LogId};
use crate::ledger::roster::Roster;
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
    /// A peer has restarted during a copy. Begin again now.
    BeginAgain,
    /// Start Raft.
    Open,
}

/// One attempt at rejoining.
#[derive(Clone, Debug)]
pub struct RejoinGate {
    own: (CoordinatorId, DiskSurvey),
    peers: Vec<CoordinatorId>,
    first_round: BTreeMap<CoordinatorId, DiskSurvey>,
    /// The second round.
    surveys: BTreeMap<CoordinatorId, DiskSurvey>,
    /// Each peer's incarnation in the round that follows a copy.
    after_copy: BTreeMap<CoordinatorId, u64>,
    /// The retirement whose coordinator this attempt skips.
    retirement: Option<Roster>,
    /// False once two rounds have failed to justify a skip.
    may_skip: bool,
    accept_loss: bool,
}

impl RejoinGate {
    /// With `accept_loss`, the operator has chosen the best history that remains over stalling.
    pub fn new(
        own: (CoordinatorId, DiskSurvey),
        peers: impl IntoIterator<Item = CoordinatorId>,
        accept_loss: bool,
    ) -> RejoinGate {
        RejoinGate {
            own,
            peers: peers.into_iter().collect(),
            first_round: BTreeMap::new(),
            surveys: BTreeMap::new(),
            after_copy: BTreeMap::new(),
            retirement: None,
            may_skip: true,
            accept_loss,
        }
    }

    /// The retirement on which this attempt relies. Once the gate opens, it is known to be committed.
    pub fn retirement(&self) -> Option<Roster> {
        self.retirement
    }

    /// The peer whose answer is not needed.
    pub fn skipped(&self) -> Option<CoordinatorId> {
        self.retirement?.retired()
    }

    /// Takes a peer's answer to the latest [`RejoinStep::Survey`]. Returns false if the answer does not count,
    /// because that peer has yet to survey a coordinator that this attempt does not skip.
    pub fn handle_survey(&mut self, peer: CoordinatorId, survey: DiskSurvey) -> bool {
        if self.awaited().is_empty() {
            self.after_copy.insert(peer, survey.incarnation);
            return true;
        }
        let vouched = self.vouched_by(peer, &survey);
        if self.may_skip && vouched > self.retirement {
            self.start_over(vouched);
        }
        if self.skipped() == Some(peer) {
            return true;
        }
        if survey.unsurveyed.iter().any(|&other| self.skipped() != Some(other)) {
            return false;
        }
        match self.first_round.get(&peer) {
            None => drop(self.first_round.insert(peer, survey)),
            Some(first) if first.incarnation == survey.incarnation => drop(self.surveys.insert(peer, survey)),
            Some(_) => self.start_over(self.retirement),
        }
        if self.awaited().is_empty() && self.retirement.is_some_and(|roster| !self.justifies_skip(roster)) {
            self.may_skip = false;
            self.start_over(None);
        }
        true
    }

    fn start_over(&mut self, retirement: Option<Roster>) {
        self.retirement = retirement;
        self.first_round.clear();
        self.surveys.clear();
    }

    /// The retirement of a third coordinator for which `peer` vouches. A promoted coordinator passes its own
    /// retirement as it catches up, so its word on that is worth nothing.
    fn vouched_by(&self, peer: CoordinatorId, survey: &DiskSurvey) -> Option<Roster> {
        let retired = survey.report.roster.retired()?;
        (survey.vouches && retired != peer && retired != self.own.0).then_some(survey.report.roster)
    }

    fn justifies_skip(&self, retirement: Roster) -> bool {
        let is_witness = |(&peer, second): (&CoordinatorId, &DiskSurvey)| {
            [&self.first_round[&peer], second].iter().all(|it| self.vouched_by(peer, it) == Some(retirement))
        };
        self.surveys.iter().any(is_witness)
            && self.furthest().all(|(_, disk)| disk.report.roster == retirement)
    }

    /// The peers that have not answered in the current round.
    fn awaited(&self) -> Vec<CoordinatorId> {
        let first_round = self.peers_where(|peer| !self.first_round.contains_key(peer));
        if first_round.is_empty() {
            self.peers_where(|peer| !self.surveys.contains_key(peer))
        } else {
            first_round
        }
    }

    /// The next step, given what is on our own disk now.
    pub fn poll_step(&self, own: DiskReport) -> RejoinStep {
        let silent = self.awaited();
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
            _ if own.last != self.own.1.report.last => self.step_after_copy(),
            _ => RejoinStep::Open,
        }
    }

    fn step_after_copy(&self) -> RejoinStep {
        let has_restarted =
            |peer: &_| self.after_copy.get(peer).is_some_and(|&now| now != self.surveys[peer].incarnation);
        match self.peers_where(|peer| !self.after_copy.contains_key(peer)) {
            _ if !self.peers_where(has_restarted).is_empty() => RejoinStep::BeginAgain,
            silent if silent.is_empty() => RejoinStep::Open,
            silent => RejoinStep::Survey(silent),
        }
    }

    /// Whether two disks were blank. Every disk that held a later roster may then be gone, so this coordinator must
    /// not vouch for its own: one blank disk could skip the other, and neither would stall.
    pub fn saw_two_blank_disks(&self) -> bool {
        self.disks().filter(|(_, disk)| disk.report.blank).count() > 1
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
        self.furthest().find_map(|(&missing_from, ahead)| {
            let (&applied_by, _) =
                self.disks().find(|(_, disk)| !ahead.history.includes(disk.history.applied))?;
            Some(RejoinStep::Fork { applied_by, missing_from })
        })
    }

    /// Every surveyed disk, and our own.
    fn disks(&self) -> impl Iterator<Item = (&CoordinatorId, &DiskSurvey)> {
        self.surveys.iter().chain([(&self.own.0, &self.own.1)])
    }

    /// The disks that are furthest ahead.
    fn furthest(&self) -> impl Iterator<Item = (&CoordinatorId, &DiskSurvey)> {
        let last = self.disks().filter_map(|(_, disk)| disk.report.last).max();
        self.disks().filter(move |(_, disk)| disk.report.last == last)
    }

    /// Those of the peers that are not skipped that pass `test`.
    fn peers_where(&self, test: impl Fn(&CoordinatorId) -> bool) -> Vec<CoordinatorId> {
        self.peers.iter().copied().filter(|&peer| self.skipped() != Some(peer) && test(&peer)).collect()
    }
}
