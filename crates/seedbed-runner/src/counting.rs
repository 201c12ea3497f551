//! Which of a run's failures are only counted.
//!
//! A real node has known bugs in nearly every run, and proving each again would leave little time to look for new ones.
//! Now and then a new bug hides behind a known signature until it is shrunk, so the seed still chooses some known failures,
//! for about a tenth of the time, and [polishing](crate::polishing) shrinks the first of the others. The list decides only
//! when a failure is shrunk, and never how. See `journal/counting-known-failures.md`.

use std::collections::BTreeSet;

use fastrand::Rng;
use seedbed_format::protocol::Sighting;
use seedbed_format::{
    Artifact, Conclusion, Ending, Failure, FailureSummary, GroupId, Reproduction, StoredSchedule, Until,
};

use crate::shrink::ATTEMPT_COST;

/// Runs get this many events for each that goes to shrinking their known failures.
const RUNNING_PER_SHRINKING: u64 = 7;
/// About how many events it takes to shrink a failure, apart from reaching it.
const SHRINKING_EVENTS: u64 = 40_000;

/// What is done with one failure.
pub(crate) enum Treatment {
    /// Nothing more is executed, and this is its artifact.
    Count(Box<Artifact>),
    /// It is shrunk, and seems to be known.
    Verify,
    /// It is shrunk, and is not listed.
    Shrink,
}

/// A treatment for each failure of `whole` that has a sighting.
pub(crate) fn treatments(known: &BTreeSet<GroupId>, seed: u64, whole: &Ending) -> Vec<Treatment> {
    let failures = whole.conclusion.earlier_failures().iter().chain(whole.conclusion.failure());
    let mut rng = Rng::with_seed(seed);
    let treatment = |(position, (failure, sighting)): (usize, (&Failure, &Sighting))| {
        let artifact = counted(whole, failure, sighting, position > 0);
        let summary = FailureSummary::from(&artifact);
        // The run's failures share its allowance evenly.
        let cost = (SHRINKING_EVENTS + sighting.log.events) * whole.sightings.len() as u64;
        let is_chosen = rng.u64(..cost * RUNNING_PER_SHRINKING) < whole.events + ATTEMPT_COST;
        if !is_listed(known, &summary) {
            Treatment::Shrink
        } else if is_chosen || !has_listed_id(known, whole, failure, summary) {
            Treatment::Verify
        } else {
            Treatment::Count(artifact.into())
        }
    };
    failures.zip(&whole.sightings).enumerate().map(treatment).collect()
}

/// Whether `whole` has failures, all of which are known without shrinking.
pub(crate) fn are_all_known(known: &BTreeSet<GroupId>, whole: &Ending) -> bool {
    let Conclusion::Failed(failures) = &whole.conclusion else { return false };
    failures.iter().enumerate().all(|(position, failure)| {
        whole.sightings.get(position).is_some_and(|sighting| {
            has_listed_id(
                known,
                whole,
                failure,
                FailureSummary::from(&counted(whole, failure, sighting, false)),
            )
        })
    })
}

pub(crate) fn is_listed(known: &BTreeSet<GroupId>, failure: &FailureSummary) -> bool {
    failure.covering_groups().iter().any(|id| known.contains(id))
}

/// Whether the failure is known even if it stands alone, and the run has no fault that it could need for another id.
fn has_listed_id(
    known: &BTreeSet<GroupId>,
    whole: &Ending,
    failure: &Failure,
    summary: FailureSummary,
) -> bool {
    let schedule = whole.schedule.iter().filter(|_| failure.is_of_own_check());
    schedule.flat_map(|schedule| schedule.decisions.stream()).all(|decision| decision.need().is_none())
        && is_listed(known, &FailureSummary { is_follower: false, ..summary })
}

/// The artifact of a failure that the seed leads to.
fn counted(whole: &Ending, failure: &Failure, sighting: &Sighting, is_follower: bool) -> Artifact {
    let original = Reproduction {
        log: sighting.log.clone(),
        former: sighting.former.clone(),
        until: Until::reaching(failure, is_follower),
        unheard: Vec::new(),
        ..Reproduction::new(StoredSchedule::Seeded { decisions: 0 }, whole, failure)
            .with_every_declared_step()
    };
    Artifact { is_counted: true, is_follower, ..Artifact::of_one(original, Vec::new()) }
}
