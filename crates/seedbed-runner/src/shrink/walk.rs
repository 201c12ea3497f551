//! A random walk among failing schedules, in search of a smaller one.
//!
//! Deletion ends where no single decision can go, yet many of those that remain only set the
//! timing or the ids of the rest. Each step of the walk makes a few random edits and replays the
//! result as a sketch. A step that removes nothing is kept too, since it may let a later one succeed.

use super::case::Case;
use super::edits;
use super::trials::Trials;
use fastrand::Rng;

/// How much larger than the best case the walk may get.
const GROWTH_MAX: usize = 1;

/// Walks until `walk_limit` events have been spent without a smaller case. Returns the smallest case seen, and
/// among those the one that fails soonest.
pub(super) fn walk<E>(
    trials: &mut Trials<'_, E>,
    mut best: Case,
    rng: &mut Rng,
    walk_limit: impl Fn(&Case) -> u64,
) -> Result<Case, E> {
    if best.is_long() {
        return Ok(best);
    }
    let (mut here, mut gained_at) = (best.clone(), trials.budget);
    let Some(mut survey) = trials.survey(&here, &here.present())? else { return Ok(best) };
    while gained_at - trials.budget < walk_limit(&best) && !trials.is_spent() {
        let sketch = edits::vary(&here, &survey, rng);
        let Some(next) = trials.follow(&here, sketch)? else { continue };
        if next.size() > best.size() + GROWTH_MAX {
            continue;
        }
        let Some(its_survey) = trials.survey(&next, &next.present())? else { continue };
        (here, survey) = (next, its_survey);
        if here.size() < best.size() {
            gained_at = trials.budget;
        }
        if (here.size(), here.time) < (best.size(), best.time) {
            best = here.clone();
        }
    }
    Ok(best)
}
