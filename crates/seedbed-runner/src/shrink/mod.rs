//! Makes a failure's schedule smaller while it still fails the same check in the same way.
//!
//! First, [`control`] decides what can be removed without removing the bug.
//!
//! Every candidate is confirmed by an attempt, and what is kept is the schedule that this attempt
//! really applied, so decisions that lost their event vanish by themselves. The budget is counted
//! in simulated events, and random edits follow the run's seed: the result is the same on every machine.
//!
//! The passes run one after another. Each may spend only a share of what is left of the budget, so that one which
//! gets nowhere cannot starve the later ones. What a pass does not spend stays in the budget.

mod case;
mod constraints;
mod control;
mod decisions;
mod deletion;
mod draft;
mod edits;
mod extraction;
mod latency;
mod nodes;
mod search;
mod trials;
mod walk;

use case::Case;
use control::AllowedChanges;
use fastrand::Rng;
pub(crate) use nodes::first_survey;
use search::Search;
use seedbed_format::{Attempt, Ending, NodeId, Run, Schedule, Until};
use trials::{LAST_PASS, MAIN_PASS, ORDINARY_PASS, QUICK_PASS, Trials};
use walk::walk;

/// A result this small is easy to read, so no more of the budget goes on looking for another.
const READABLE_NODES: u32 = 5;
const READABLE_DECISIONS: usize = 12;
/// While the result is larger than that, the shrinker starts again from another instance of the failure, this often.
const RESTARTS: usize = 3;
/// How many events each restart may spend on finding that instance.
const RESTART_SEARCH_EVENTS: u64 = 700_000;
/// The first deletion of decisions stops after this many events, or after this many replays if that is more. From
/// there the random walk gains more for each event.
const DELETION_EVENTS: u64 = 300_000;
const DELETION_REPLAYS: u64 = 100;
/// How many events the random walk may spend without a gain, for each pair of decisions that remains.
const WALK_EVENTS_PER_PAIR: u64 = 3000;

/// The smallest schedule found that fails as `failed` did, and where its replay stops.
/// `attempt` gives `None` for one that did not finish.
pub(crate) fn shrink<E>(
    run: &Run,
    failed: &Ending,
    budget_events: u64,
    attempt: &mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
) -> Result<(Schedule, Until), E> {
    let original = Case::of(failed.clone()).expect("only failures are shrunk");
    let trials = &mut Trials::new(run, &original, budget_events, attempt);
    let (allowed, baseline) = control::examine(trials, &original)?;
    trials.baseline = baseline;
    let best = match allowed {
        AllowedChanges::Anything => {
            smallest(trials, original, first_survey(failed), &mut Rng::with_seed(run.seed))?
        }
        AllowedChanges::Deletion(needs) => {
            trials.needs = needs;
            delete_only(trials, original)?
        }
    };
    let until = best.until();
    Ok((best.schedule, until))
}

/// The case without the nodes and decisions that it can spare. Nothing is added, and nothing is made slower.
fn delete_only<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    case = trials.within_share(QUICK_PASS, |trials| nodes::delete(trials, case))?;
    case = trials.within_share(MAIN_PASS, |trials| decisions::delete(trials, case))?;
    case = trials.within_share(ORDINARY_PASS, |trials| nodes::delete(trials, case))?;
    case =
        trials.within_share(ORDINARY_PASS, |trials| latency::make_constant(trials, case, latency::least))?;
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
        nodes::narrow(trials, search, original, suspects).and_then(|case| reduce(trials, case, rng))?;
    for _ in 0..RESTARTS {
        if is_readable(&best) {
            break;
        }
        let found = trials.within(RESTART_SEARCH_EVENTS, |trials| search.next(trials, &best))?;
        // If the search found no other instance, the best one is reduced again, with other random edits.
        let another = reduce(trials, found.unwrap_or_else(|| best.clone()), rng)?;
        if another.size() < best.size() {
            best = another;
        }
    }
    Ok(best)
}

fn is_readable(case: &Case) -> bool {
    (case.nodes <= READABLE_NODES || case.removable.is_empty())
        && case.schedule.decisions.len() <= READABLE_DECISIONS
}

/// How many events the random walk may spend without a gain. A short schedule gets fewer, since it has few
/// variations to try.
fn walk_limit(case: &Case) -> u64 {
    case.schedule.decisions.len().min(READABLE_DECISIONS + 2).pow(2) as u64 * WALK_EVENTS_PER_PAIR
}

/// Applies every pass to one instance of the failure.
fn reduce<E>(trials: &mut Trials<'_, E>, mut case: Case, rng: &mut Rng) -> Result<Case, E> {
    case = trials.within_share(ORDINARY_PASS, |trials| nodes::delete(trials, case))?;
    let share = DELETION_EVENTS.max(DELETION_REPLAYS * case.events).min(trials.budget / 2);
    case = trials.within(share, |trials| decisions::delete(trials, case))?;
    case = trials.within_share(ORDINARY_PASS, |trials| nodes::delete(trials, case))?;
    // Making the latency constant may list every datagram, which is costly in a long run. So a walk shortens it first.
    if case.schedule.latency.is_none() && !is_readable(&case) {
        let until_readable = |case: &Case| if is_readable(case) { 0 } else { walk_limit(case) / 2 };
        case = trials.within_share(MAIN_PASS, |trials| walk(trials, case, rng, until_readable))?;
    }
    case =
        trials.within_share(QUICK_PASS, |trials| latency::make_constant(trials, case, latency::typical))?;
    case = trials.within_share(LAST_PASS, |trials| walk(trials, case, rng, walk_limit))?;
    case = nodes::delete(trials, case)?;
    case = decisions::delete(trials, case)?;
    case = decisions::simplify(trials, case)?;
    decisions::move_earlier(trials, case)
}
