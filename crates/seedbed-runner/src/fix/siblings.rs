//! Failures of the wanted check, for the wanted cause, in another group.
//!
//! One bug has several groups if it can be reached in several ways, and half of a fix closes only one of them. So such a
//! *sibling* leaves a trial without an answer, unless the user has listed it as a bug of its own.
//!
//! The opposite is a guess too. A sibling may seem to need a fault that only gave its events their ids, and then falls in the
//! wanted group. So beside siblings, fresh runs have the wanted bug only if they have it about as often as the old build's.

use std::collections::BTreeSet;

use seedbed_format::{Attempt, Failure, GroupId, Signature};

use super::stale::Staleness;
use super::trial::Finding;
use super::wanted::Wanted;

/// So many finds are no accident, if they are at least this fraction of what the old build's rate predicts.
const FINDS_MIN: u64 = 3;
const FRACTION: u64 = 3;

/// What a changed build's fresh runs have had of the wanted failure and of its siblings.
pub(super) struct Siblings<'a> {
    wanted: &'a Wanted<'a>,
    /// The ids that a user has accepted, or is accepting now.
    accepted: BTreeSet<GroupId>,
    /// The listed ids that siblings may have.
    pub listed: BTreeSet<GroupId>,
    /// The first that is not listed.
    unlisted: Option<Signature>,
    /// Whether one differs from the wanted failure only in the fault that it needs.
    has_twin: bool,
    first_find: Option<Attempt>,
    finds: u64,
}

impl<'a> Siblings<'a> {
    /// `known` counts only while a fix is being confirmed.
    pub fn new(wanted: &'a Wanted<'a>, known: &BTreeSet<GroupId>) -> Self {
        let accepted = wanted.artifact.acceptance.as_ref().map(|it| it.hiders.as_ref().unwrap_or(known));
        Self {
            wanted,
            accepted: accepted.cloned().unwrap_or_default(),
            listed: BTreeSet::new(),
            unlisted: None,
            has_twin: false,
            first_find: None,
            finds: 0,
        }
    }

    pub fn add(&mut self, sibling: &Failure) {
        let (own, known) = (self.wanted.artifact.group(), &self.wanted.known);
        let is_twin = sibling.circumstances == self.wanted.stored.failure.circumstances;
        // A list with both of two twins may well be of one bug.
        let list_counts = !(is_twin && known.contains(&own));
        let mut ids = sibling.possible_groups();
        ids.retain(|id| *id != own && (self.accepted.contains(id) || list_counts && known.contains(id)));
        if ids.is_empty() {
            self.unlisted.get_or_insert_with(|| sibling.signature());
        }
        self.listed.extend(ids);
        self.has_twin |= is_twin;
    }

    /// Notes a failure of the wanted group in the last of this many runs, and gives the finding if that settles it.
    pub fn add_find(&mut self, replay: Attempt, runs: u32) -> Option<Finding> {
        let first = self.first_find.get_or_insert(replay);
        self.finds += 1;
        let has_need = self.wanted.needs().is_some() && self.wanted.stored.needed_fault().is_some();
        let is_sure = self.wanted.artifact.rate.as_ref().filter(|_| has_need).is_none_or(|old| {
            self.finds >= FINDS_MIN
                && FRACTION * self.finds * u64::from(old.runs) >= u64::from(runs) * u64::from(old.failures)
        });
        is_sure.then(|| Finding::Found(first.clone().into()))
    }

    /// What all the runs amount to, unless that leaves room for a fix.
    pub fn finding(self) -> Option<Finding> {
        let doubt = |it: Signature| Finding::Unknown(Staleness::Sibling(it.to_string()));
        match self.first_find {
            Some(replay) if !self.has_twin => Some(Finding::Found(replay.into())),
            Some(_) if self.listed.is_disjoint(&self.accepted) => {
                Some(doubt(self.wanted.stored.failure.signature()))
            }
            _ => self.unlisted.map(doubt),
        }
    }
}
