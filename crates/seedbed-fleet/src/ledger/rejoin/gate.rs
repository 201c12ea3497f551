//! The rejoin rule, without I/O.
//!
//! A disk that was emptied or rolled back cannot tell so, and Raft trusts it: the coordinator would vote for
//! a peer that lacks entries which it once acknowledged, or follow a leader that it once deposed. So on every
//! start, before Raft runs:
//!
//! 1. **Survey enough peers,** in one of the ways below. The highest last entry among them is the *floor*. If one of them
//!    takes a new [rank](crate::ledger::ranks) before the end, its answers no longer count. They must all name the same ranks, so that
//!    each has stopped counting any other process of the incarnations that this one will count. Those that run must count each other.
//! 2. **Stall on a fork.** The disk that is furthest ahead must hold all that any disk knows to be saved.
//! 3. **Restore the vote** to the highest that any peer holds. That ballot is never granted again, since it does not say
//!    which process of its coordinator asked.
//! 4. **Copy up to the floor,** even if a leader exists, and only from a peer that is still at or above it.
//!    After any failure, begin again with a new [`RejoinGate`].
//! 5. **Survey once more after a copy,** and begin again if a peer has restarted. What was copied may have been lost
//!    everywhere else while it travelled, and the others may have begun another history.
//!
//! | Way | Needs | Because |
//! | --- | --- | --- |
//! | Running peers | One answer each from peers that run, and are a majority without us | They overlap every majority that has counted on us, and their next answers tell whoever still does |
//! | Everyone | Two rounds of answers from every peer | Any disk may hold the only copy. One round could miss an entry that moves: to a peer that has answered already, from one that then loses its disk |
//!
//! However many disks go bad, a committed entry then survives as long as one coordinator's disk holds it. The
//! tests in `model` run this very code, and show that leaving out a step is unsafe.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use crate::ledger::raft_types::{Ballot, LogId};
use crate::ledger::ranks::{Known, are_strangers};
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
    /// One disk has a saved write that the disk furthest ahead lacks. Begin again later.
    Fork { applied_by: CoordinatorId, missing_from: CoordinatorId },
    /// Store this vote, uncommitted.
    RestoreVote(Ballot),
    /// Read more of this peer's history, check it with [`RejoinGate::handle_source`], and store it.
    Copy(CoordinatorId),
    /// A peer whose answer counted has taken a new rank, or two answers do not fit together. Begin again now.
    BeginAgain,
    /// Start Raft, having met the incarnations of these ranks.
    Open(Known),
}

/// One attempt at rejoining.
#[derive(Clone, Debug)]
pub struct RejoinGate {
    own: (CoordinatorId, DiskSurvey),
    peers: Vec<CoordinatorId>,
    /// The answers of those that ran.
    running: BTreeMap<CoordinatorId, DiskSurvey>,
    first_round: BTreeMap<CoordinatorId, DiskSurvey>,
    second_round: BTreeMap<CoordinatorId, DiskSurvey>,
    /// The answers on which this attempt relies, once there are enough.
    surveys: BTreeMap<CoordinatorId, DiskSurvey>,
    /// Those of them that have answered again after a copy.
    after_copy: BTreeSet<CoordinatorId>,
    /// The ranks that the answers in `running`, `second_round` and `surveys` name.
    met: Option<Known>,
    /// Whether a further answer has named others, or two that run are strangers.
    is_void: bool,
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
            running: BTreeMap::new(),
            first_round: BTreeMap::new(),
            second_round: BTreeMap::new(),
            surveys: BTreeMap::new(),
            after_copy: BTreeSet::new(),
            met: None,
            is_void: false,
            accept_loss,
        }
    }

    /// Whether no answer can be of use any more.
    pub fn is_void(&self) -> bool {
        self.is_void
    }

    /// Whether enough peers have answered. The answers that were still due when that came about must be dropped.
    pub fn has_enough(&self) -> bool {
        !self.surveys.is_empty() || self.peers.is_empty()
    }

    /// Takes a peer's answer to the latest [`RejoinStep::Survey`]. Returns false if the answer does not count,
    /// because that peer has yet to survey the others.
    pub fn handle_survey(&mut self, peer: CoordinatorId, survey: DiskSurvey) -> bool {
        if self.has_enough() {
            self.after_copy.insert(peer);
            return true;
        }
        let is_second = self.first_round.contains_key(&peer) && (survey.runs || survey.has_surveyed_everyone);
        if survey.runs || is_second {
            let known = &survey.credentials.known;
            self.is_void |= self.met.get_or_insert_with(|| known.clone()) != known;
        }
        if survey.runs {
            self.running.insert(peer, survey.clone());
        }
        self.is_void |= self.are_any_strangers();
        if self.running.len() > self.peers.len() / 2 {
            self.first_round.clear();
            self.second_round.clear();
            self.surveys = std::mem::take(&mut self.running);
            return true;
        }
        match self.first_round.entry(peer) {
            Entry::Vacant(first) => drop(first.insert(survey)),
            _ if is_second => drop(self.second_round.insert(peer, survey)),
            _ => return false,
        }
        if self.awaited().is_empty() {
            self.running.clear();
            self.surveys = std::mem::take(&mut self.second_round);
        }
        true
    }

    fn are_any_strangers(&self) -> bool {
        let running = || self.running.iter().map(|(&peer, survey)| (peer, &survey.credentials));
        running().any(|one| running().any(|other| one.0 < other.0 && are_strangers(one, other)))
    }

    /// The peers that have not answered in the current round.
    fn awaited(&self) -> Vec<CoordinatorId> {
        let first_round = self.peers_where(|peer| !self.first_round.contains_key(peer));
        if first_round.is_empty() {
            self.peers_where(|peer| !self.second_round.contains_key(peer))
        } else {
            first_round
        }
    }

    /// The next step, given what is on our own disk now, and the ranks that we know now.
    pub fn poll_step(&self, own: DiskReport, known: &Known) -> RejoinStep {
        let mut answers =
            [&self.running, &self.first_round, &self.second_round, &self.surveys].into_iter().flatten();
        if self.is_void || answers.any(|(&peer, it)| it.credentials.known.of(peer) != known.of(peer)) {
            return RejoinStep::BeginAgain;
        }
        if !self.has_enough() {
            return RejoinStep::Survey(self.awaited());
        }
        let source = self.source();
        let blank = self.peers_where(|peer| self.surveys.get(peer).is_some_and(|it| it.report.blank));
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
            _ => self.open(),
        }
    }

    fn step_after_copy(&self) -> RejoinStep {
        match self.peers_where(|peer| self.surveys.contains_key(peer) && !self.after_copy.contains(peer)) {
            silent if silent.is_empty() => self.open(),
            silent => RejoinStep::Survey(silent),
        }
    }

    fn open(&self) -> RejoinStep {
        RejoinStep::Open(self.met.clone().unwrap_or_default())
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
                self.disks().find(|(_, disk)| !ahead.history.includes(disk.history.saved))?;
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

    /// Those of the peers that pass `test`.
    fn peers_where(&self, test: impl Fn(&CoordinatorId) -> bool) -> Vec<CoordinatorId> {
        self.peers.iter().copied().filter(test).collect()
    }
}
