//! Makes a failure's schedule smaller while it still fails the same check in the same way.
//!
//! Every candidate is confirmed by an attempt, and what is kept is the schedule that this attempt
//! really applied, so decisions that lost their event vanish by themselves. The budget is counted
//! in simulated events: the result is the same on every machine.

mod decisions;
mod deletion;
mod draft;
mod extraction;
mod latency;
mod nodes;
mod trial;
mod wander;

use seedbed_format::{Attempt, Ending, Run, Schedule};
use trial::{Case, Trials};

/// A result this small is easy to read, so no more of the budget goes on looking for another.
const READABLE_NODES: u32 = 5;
const READABLE_DECISIONS: usize = 12;
/// How much of the budget may go on that.
const SECOND_OPINION_EVENTS: u64 = 1_500_000;

/// The smallest schedule found that fails as `failed` did. `attempt` gives `None` for one that did not finish.
pub(crate) fn shrink<E>(
    run: &Run,
    failed: &Ending,
    budget_events: u64,
    attempt: &mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
) -> Result<Schedule, E> {
    let original = Case::of(failed.clone()).expect("only failures are shrunk");
    let trials = &mut Trials::new(run, &original, budget_events, attempt);
    let rng = &mut fastrand::Rng::with_seed(run.seed);
    let search = &mut nodes::Search::default();
    let mut best = nodes::narrow(trials, search, original).and_then(|case| polish(trials, case, rng))?;
    while !is_readable(&best)
        && let Some(another) = trials.within(SECOND_OPINION_EVENTS, |trials| search.next(trials, &best))?
    {
        let another = polish(trials, another, rng)?;
        if another.weight() < best.weight() {
            best = another;
        }
    }
    Ok(best.schedule)
}

fn is_readable(case: &Case) -> bool {
    (case.nodes <= READABLE_NODES || case.removable.is_empty())
        && case.schedule.decisions.len() <= READABLE_DECISIONS
}

fn polish<E>(trials: &mut Trials<'_, E>, mut case: Case, rng: &mut fastrand::Rng) -> Result<Case, E> {
    if case.schedule.decisions.len() > 500
        && case.nodes <= READABLE_NODES
        && let Some(survey) = trials.survey(&case, &case.present())?
    {
        let end = trials.within(trials.events / 16, |trials| {
            extraction::extract(trials, &case, &case.present(), &survey)
        })?;
        case = end.filter(|end| end.weight() < case.weight()).unwrap_or(case);
    }
    let patience = |case: &Case| case.schedule.decisions.len().min(14).pow(2) as u64 * 3000;
    let share = trials.events / 2;
    case = trials.within(share, |trials| nodes::delete(trials, case))?;
    let share = (trials.events / 2).min(300000.max(case.events * 20));
    case = trials.within(share, |trials| decisions::delete(trials, case))?;
    if case.schedule.latency.is_none() && !is_readable(&case) {
        case =
            wander::wander(trials, case, rng, |case| if is_readable(case) { 0 } else { patience(case) / 2 })?;
    }
    case = latency::make_constant(trials, case)?;
    case = wander::wander(trials, case, rng, patience)?;
    case = nodes::delete(trials, case)?;
    case = decisions::delete(trials, case)?;
    decisions::simplify(trials, case)
}
