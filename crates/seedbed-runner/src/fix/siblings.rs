//! Failures of the wanted check, for the wanted cause, in another group.
//!
//! One bug has several groups if it can be reached in several ways, and half of a fix closes only one of them. So such a
//! *sibling* leaves a trial without an answer, unless the user has listed it as a bug of its own.
//!
//! The opposite is a guess too. A sibling may seem to need a fault that only gave its events their ids, and then falls in the
//! wanted group. So beside siblings, fresh runs have the wanted bug only if they have it about as often as the old build's.

use std::collections::BTreeSet;

use seedbed_format::{Attempt, Ending, Failure, FailureSummary, GroupId, Schedule, Signature, Until};

use super::stale::Staleness;
use super::trial::Finding;
use super::wanted::Wanted;
use crate::confirm::{Confirmed, replay_of};
use crate::error::{Error, unless_hopeless};
use crate::runner::Runner;
use crate::shrink::Separation;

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
    unlisted: Option<String>,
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

    /// The ids that may excuse a sibling.
    pub fn excuses(&self) -> BTreeSet<GroupId> {
        &self.accepted | &self.wanted.known
    }

    /// Notes a sibling that any of these ids covers.
    pub fn add(&mut self, sibling: &Signature, ids: &[GroupId]) {
        let (own, known) = (self.wanted.artifact.group(), &self.wanted.known);
        let is_twin = sibling.circumstances == self.wanted.stored.failure.circumstances;
        // A list with both of two twins may well be of one bug.
        let list_counts = !(is_twin && known.contains(&own));
        match ids.iter().find(|id| self.accepted.contains(id) || list_counts && known.contains(id)) {
            Some(&id) => _ = self.listed.insert(id),
            None => _ = self.unlisted.get_or_insert_with(|| sibling.to_string()),
        }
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

    /// What all the runs amount to, unless that leaves room for a fix. Finds do so only if a user has listed their group too.
    pub fn finding(&mut self) -> Option<Finding> {
        let (doubt, own) = (|it| Finding::Unknown(Staleness::Sibling(it)), self.wanted.artifact.group());
        match self.first_find.take() {
            Some(replay) if !self.has_twin => return Some(Finding::Found(replay.into())),
            Some(_) if !self.accepted.contains(&own) => {
                return Some(doubt(format!("{} of them even have its own group, {own}", self.finds)));
            }
            Some(_) => _ = self.listed.insert(own),
            None => {}
        }
        self.unlisted.take().map(doubt)
    }
}

impl Runner {
    /// The ids that cover one of an attempt's failures, as far as that takes to tell whether one of `excuses` does.
    pub(super) fn ids_of(
        &mut self,
        failure: &Failure,
        (attempt, ending): (&Attempt, &Ending),
        excuses: &BTreeSet<GroupId>,
    ) -> Result<Vec<GroupId>, Error> {
        let (signature, schedule) = (failure.signature(), ending.schedule.clone().unwrap_or_default());
        let replay = |schedule| replay_of(&attempt.run, schedule, Until::Failure(signature.clone()));
        if excuses.contains(&signature.group()) {
            let decisions = schedule.decisions.stream().filter(|it| it.need().is_none()).collect();
            let bare = replay(Schedule { decisions, ..schedule.clone() });
            if !failure.is_of_own_check() || self.try_near(&bare)?.has_reached(&bare.until) {
                return Ok(vec![signature.group()]);
            }
        }
        if failure.possible_groups().is_disjoint(excuses) {
            return Ok(Vec::new());
        }
        let replay = replay(schedule);
        let shrunk = (self.try_near(&replay))
            .and_then(|it| self.confirm(&replay, &it, Some(&mut Separation::default())));
        Ok(match unless_hopeless(shrunk)? {
            Some(Confirmed::Failure(it)) if !it.is_undecided() => {
                FailureSummary::from(&*it).covering_groups()
            }
            _ => Vec::new(),
        })
    }
}
