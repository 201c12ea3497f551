//! A random walk among failing schedules, in search of a lighter one.
//!
//! Deletion ends where no single decision can go, yet many of those that remain only set the
//! timing or the ids of the rest. Each step of the walk makes a few random edits and replays the
//! result loosely. A step that removes nothing is kept too, since it may let a later one succeed.

use super::edits;
use super::trial::{Case, Trials};
use fastrand::Rng;

/// How much heavier than the best case the walk may get.
const LEEWAY: usize = 1;

/// Walks until `patience` events in a row have gained nothing. Returns the lightest case seen, and
/// among those the one that fails soonest.
pub(super) fn wander<E>(
    trials: &mut Trials<'_, E>,
    mut best: Case,
    rng: &mut Rng,
    patience: impl Fn(&Case) -> u64,
) -> Result<Case, E> {
    if best.is_long() {
        return Ok(best);
    }
    let (mut here, mut gained_at) = (best.clone(), trials.events);
    let Some(mut survey) = trials.survey(&here, &here.present())? else { return Ok(best) };
    while gained_at - trials.events < patience(&best) && !trials.is_spent() {
        let sketch = edits::vary(&here, &survey, rng);
        let Some(next) = trials.follow(&here, sketch)? else { continue };
        if next.weight() > best.weight() + LEEWAY {
            continue;
        }
        let Some(its_survey) = trials.survey(&next, &next.present())? else { continue };
        (here, survey) = (next, its_survey);
        if here.weight() < best.weight() {
            gained_at = trials.events;
        }
        if (here.weight(), here.time) < (best.weight(), best.time) {
            best = here.clone();
        }
    }
    Ok(best)
}
