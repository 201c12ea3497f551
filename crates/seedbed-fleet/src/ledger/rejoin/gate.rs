//! The rejoin rule, without I/O.
//!
//! A disk that was emptied or rolled back cannot tell so, and Raft trusts it: the coordinator would vote for
//! a peer that lacks entries which it once acknowledged, or follow a leader that it once deposed. So on every
//! start, before Raft runs:
//!
//! 1. **Survey every peer.** Any one of them may be counting on a vote or an acknowledgement that we have
//!    forgotten. The highest last entry among them is the *floor*.
//! 2. **Restore the vote** to the highest that any peer holds.
//! 3. **Copy up to the floor,** even if a leader exists, and only from a peer that is still at or above it.
//!    After any failure, begin again with a new [`Gate`].
//!
//! This is safe while at most one disk is bad at a time. The tests in `model` run this very code, and show
//! that leaving out a step is unsafe.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ledger::raft::{Ballot, LogId};
use crate::wire::CoordinatorId;

/// What is on one coordinator's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The highest candidate or leader that it has accepted.
    pub vote: Option<Ballot>,
    /// Its last entry, counting purged ones.
    pub last: Option<LogId>,
    /// Whether it is known to have lost its history, and has not yet caught up.
    pub blank: bool,
}

/// What the rejoining coordinator must do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ask these peers for their reports.
    Survey(Vec<CoordinatorId>),
    /// This disk is blank and so are these peers', so confirmed entries may be gone. Begin again later.
    Stall(Vec<CoordinatorId>),
    /// Every disk is blank: there is no history to join. Begin again later.
    NoHistory,
    /// Store this vote, uncommitted.
    RestoreVote(Ballot),
    /// Read more of this peer's history, check it with [`Gate::handle_source`], and store it.
    Copy(CoordinatorId),
    /// Start Raft.
    Open,
}

/// One attempt at rejoining.
#[derive(Clone, Debug)]
pub struct Gate {
    reports: BTreeMap<CoordinatorId, Option<Report>>,
    accept_loss: bool,
}

impl Gate {
    /// With `accept_loss`, the operator has chosen the best history that remains over stalling.
    pub fn new(peers: impl IntoIterator<Item = CoordinatorId>, accept_loss: bool) -> Gate {
        Gate { reports: peers.into_iter().map(|peer| (peer, None)).collect(), accept_loss }
    }

    /// Takes a peer's answer to the survey.
    pub fn handle_report(&mut self, peer: CoordinatorId, report: Report) {
        self.reports.insert(peer, Some(report));
    }

    /// The next step, given what is on our own disk now.
    pub fn poll_step(&self, own: Report) -> Step {
        let peers_where = |test: fn(&Option<Report>) -> bool| -> Vec<_> {
            self.reports.iter().filter(|(_, report)| test(report)).map(|(peer, _)| *peer).collect()
        };
        let silent = peers_where(Option::is_none);
        if !silent.is_empty() {
            return Step::Survey(silent);
        }
        let source = self.source();
        let blank = peers_where(|report| report.is_some_and(|report| report.blank));
        if own.blank && source.is_none() && own.last.is_none() {
            return Step::NoHistory;
        }
        if own.blank && !blank.is_empty() && !self.accept_loss {
            return Step::Stall(blank);
        }
        let highest_vote = self.reports.values().flatten().filter_map(|report| report.vote).max();
        match (highest_vote, source) {
            (Some(vote), _) if own.vote < Some(vote) => Step::RestoreVote(vote),
            (_, Some((floor, peer))) if own.last < Some(floor) => Step::Copy(peer),
            _ => Step::Open,
        }
    }

    /// Judges a piece of history that was read in one view with the `source` report. Returns the vote that
    /// must be on our disk before the piece is, or `None` if the source has fallen below the floor.
    pub fn handle_source(&self, source: Report, own: Report) -> Option<Option<Ballot>> {
        (source.last >= self.source().map(|(floor, _)| floor)).then(|| source.vote.max(own.vote))
    }

    /// The floor, and a peer that has reached it.
    fn source(&self) -> Option<(LogId, CoordinatorId)> {
        self.reports.iter().filter_map(|(peer, report)| Some((report.as_ref()?.last?, *peer))).max()
    }
}
