//! One coordinator's disk in the model.

use crate::ledger::Position;
use crate::ledger::history::HistorySummary;
use crate::ledger::raft_types::{Ballot, LogId};
use crate::ledger::ranks::Known;
use crate::ledger::roster::{Roster, Voters};
use crate::ledger::survey::{DiskReport, DiskSurvey};

/// Two entries can share a ballot and an index, yet differ, only if one ballot won two elections. Every entry
/// stands for a verdict, even one that also changes the voters.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ModelEntry {
    pub ballot: Ballot,
    pub election: u32,
    pub voters: Option<Voters>,
}

pub const FOUNDING: ModelEntry =
    ModelEntry { ballot: Ballot { term: 0, node_id: 0 }, election: 0, voters: Some(Voters::Everyone) };

pub fn last_id(log: &[ModelEntry]) -> Option<LogId> {
    log.last().map(|entry| LogId::new(entry.ballot, log.len() as u64 - 1))
}

/// The length of the prefix in which two logs have the same ids.
pub fn shared(a: &[ModelEntry], b: &[ModelEntry]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a.ballot == b.ballot).count()
}

/// Every roster in `log`, the latest first.
pub fn rosters(log: &[ModelEntry]) -> impl Iterator<Item = Roster> {
    (0..log.len())
        .rev()
        .filter_map(|at| Some(Roster { voters: log[at].voters?, entry: last_id(&log[..=at]) }))
}

pub fn latest_roster(log: &[ModelEntry]) -> Roster {
    rosters(log).next().unwrap_or_default()
}

#[derive(Clone, Debug, Default)]
pub struct ModelDisk {
    pub vote: Option<Ballot>,
    /// The first `applied` entries stand for the state, and the first `purged` exist only as that.
    pub log: Vec<ModelEntry>,
    pub applied: usize,
    pub purged: usize,
    pub blank: bool,
    pub known: Known,
    /// The seal of its own latest clean stop, and one that it keeps for a peer. Only shortcuts use them.
    pub own_seal: Option<u64>,
    pub peers_seal: Option<u64>,
}

impl ModelDisk {
    pub fn roster(&self) -> Roster {
        latest_roster(&self.log)
    }

    pub fn report(&self) -> DiskReport {
        DiskReport { vote: self.vote, last: last_id(&self.log), blank: self.blank }
    }

    /// The part of a survey's answer that comes from the disk.
    pub fn survey(&self) -> DiskSurvey {
        let position =
            |index: usize| Position { index: index as u64, incarnation: self.log[index].election.into() };
        let mut history = HistorySummary::default();
        (0..self.log.len()).for_each(|index| history.extend_to(position(index)));
        history.saved = self.applied.checked_sub(1).map(position).unwrap_or_default();
        DiskSurvey { report: self.report(), history, ..DiskSurvey::default() }
    }

    /// Takes over `prefix`, keeping what follows it unless there is a conflict.
    pub fn merge(&mut self, prefix: &[ModelEntry]) {
        let known = shared(&self.log, prefix);
        if known < prefix.len() {
            self.log.splice(known.., prefix[known..].iter().copied());
        }
    }
}
