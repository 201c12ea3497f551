//! Makes a failure's schedule smaller while it still fails the same check in the same way.
//!
//! First, [`control`] decides what can be removed without removing the bug.
//!
//! Every candidate is confirmed by an attempt, and what is kept is the schedule that this attempt
//! really applied, so decisions that lost their event vanish by themselves. The budget is counted
//! in simulated events, and random edits follow the run's seed: the result is the same on every machine.

mod control;
mod decisions;
mod deletion;
mod draft;
mod edits;
mod extraction;
mod latency;
mod nodes;
mod search;
mod trial;
mod wander;

use control::Latitude;
use fastrand::Rng;
pub(crate) use nodes::first_survey;
use search::Search;
use seedbed_format::{Attempt, Ending, NodeId, Run, Schedule};
use trial::{Case, Trials};
use wander::wander;

/// A result this small is easy to read, so no more of the budget goes on looking for another.
const READABLE_NODES: u32 = 5;
const READABLE_DECISIONS: usize = 12;
/// How many times another is looked for, and for how many events each time.
const SECOND_OPINIONS: usize = 3;
const SECOND_OPINION_EVENTS: u64 = 700_000;
/// Deleting decisions stops after this many events, or replays if that is more. The walk does better from there.
const DELETION_EVENTS: u64 = 300_000;
const DELETION_REPLAYS: u64 = 100;
/// How many events the walk may go without a gain, for each pair of decisions that remains.
const PATIENCE: u64 = 3000;

/// The smallest schedule found that fails as `failed` did. `attempt` gives `None` for one that did not finish.
pub(crate) fn shrink<E>(
    run: &Run,
    failed: &Ending,
    budget_events: u64,
    attempt: &mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
) -> Result<Schedule, E> {
    let original = Case::of(failed.clone()).expect("only failures are shrunk");
    let trials = &mut Trials::new(run, &original, budget_events, attempt);
    let latitude;
    (latitude, trials.baseline) = control::examine(trials, &original)?;
    let best = match latitude {
        Latitude::Anything => {
            smallest(trials, original, first_survey(failed), &mut Rng::with_seed(run.seed))?
        }
        Latitude::Deletion(needs) => {
            trials.needs = needs;
            pruned(trials, original)?
        }
    };
    Ok(best.schedule)
}

/// The case without the nodes and decisions that it can spare. Nothing is added, and nothing is made slower.
fn pruned<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    case = trials.within(trials.events / 4, |trials| nodes::delete(trials, case))?;
    case = trials.within(trials.events / 4 * 3, |trials| decisions::delete(trials, case))?;
    case = trials.within(trials.events / 2, |trials| nodes::delete(trials, case))?;
    case = trials.within(trials.events / 2, |trials| latency::make_constant(trials, case, latency::least))?;
    case = decisions::delete(trials, case)?;
    decisions::simplify(trials, case)
}

/// The smallest case found that fails in the same way, which need not be a part of the original.
fn smallest<E>(
    trials: &mut Trials<'_, E>,
    original: Case,
    suspects: Option<Vec<NodeId>>,
    rng: &mut Rng,
) -> Result<Case, E> {
    let search = &mut Search::default();
    let mut best =
        nodes::narrow(trials, search, original, suspects).and_then(|case| polish(trials, case, rng))?;
    for _ in 0..SECOND_OPINIONS {
        if is_readable(&best) {
            break;
        }
        let found = trials.within(SECOND_OPINION_EVENTS, |trials| search.next(trials, &best))?;
        // With no other instance to start from, the walk has another go at this one.
        let another = polish(trials, found.unwrap_or_else(|| best.clone()), rng)?;
        if another.weight() < best.weight() {
            best = another;
        }
    }
    Ok(best)
}

fn is_readable(case: &Case) -> bool {
    (case.nodes <= READABLE_NODES || case.removable.is_empty())
        && case.schedule.decisions.len() <= READABLE_DECISIONS
}

/// A short schedule has few neighbours to try, and little to gain.
fn patience(case: &Case) -> u64 {
    case.schedule.decisions.len().min(READABLE_DECISIONS + 2).pow(2) as u64 * PATIENCE
}

fn polish<E>(trials: &mut Trials<'_, E>, mut case: Case, rng: &mut Rng) -> Result<Case, E> {
    case = trials.within(trials.events / 2, |trials| nodes::delete(trials, case))?;
    let share = DELETION_EVENTS.max(DELETION_REPLAYS * case.events).min(trials.events / 2);
    case = trials.within(share, |trials| decisions::delete(trials, case))?;
    case = trials.within(trials.events / 2, |trials| nodes::delete(trials, case))?;
    // Listing every latency is costly while the run is long.
    if case.schedule.latency.is_none() && !is_readable(&case) {
        let until_readable = |case: &Case| if is_readable(case) { 0 } else { patience(case) / 2 };
        case = trials.within(trials.events / 4 * 3, |trials| wander(trials, case, rng, until_readable))?;
    }
    case =
        trials.within(trials.events / 4, |trials| latency::make_constant(trials, case, latency::typical))?;
    case = trials.within(trials.events / 8 * 7, |trials| wander(trials, case, rng, patience))?;
    case = nodes::delete(trials, case)?;
    case = decisions::delete(trials, case)?;
    case = decisions::simplify(trials, case)?;
    decisions::hasten(trials, case)
}
