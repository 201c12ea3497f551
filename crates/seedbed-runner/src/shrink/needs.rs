//! Deciding which kinds of fault a failure needs.
//!
//! A failure of a scenario's own check is named after the fault that it needs, and a list of known failures excuses it by
//! that name. So no fault may count merely because the budget ran out before it was tried. The replays here have a budget
//! of their own, and keep the failure's words, since in other words it may be another bug.
//!
//! | What is seen | The failure |
//! | --- | --- |
//! | It stays without any fault of a kind | Does not need that kind |
//! | It goes without that kind, and without any single decision | Needs it |
//! | It goes without that kind, but other decisions were left untried | Is undecided. In a large run any change can move a race |

use super::case::Case;
use super::constraints::is_prompt;
use super::decisions;
use super::draft::Draft;
use super::trials::{ATTEMPT_COST, Trials};
use seedbed_format::EventId;
use seedbed_format::schedule::{Decision, Step};
use std::collections::BTreeSet;
use std::mem::discriminant;
use std::time::Duration;

/// Removing faults can move a failure by this much, although it is the same one.
pub(super) const SAME_OCCASION: Duration = Duration::from_millis(250);

/// Deletion may go on for this many replays of the case, within these numbers of events. Halving takes about two replays
/// for each decision that stays and each doubling of those that go.
const DECIDING_REPLAYS: u64 = 200;
const DECIDING_EVENTS_MIN: u64 = 1_000_000;
const DECIDING_EVENTS_MAX: u64 = 50_000_000;

/// Goes on with a case that had no budget left, until it has no fault that names a need or can spare no decision. Also says
/// whether it got that far.
pub(super) fn decide<E>(trials: &mut Trials<'_, E>, case: Case) -> Result<(Case, bool), E> {
    let wording = trials.wording.replace(case.wording.clone());
    let (mut case, mut is_decided) = (shed(trials, case)?, true);
    if !case.chosen_needs().is_empty() || !case.needs(&spare_steps(trials, &case)?).is_empty() {
        let events = DECIDING_REPLAYS * (case.events + ATTEMPT_COST);
        trials.apart(events.clamp(DECIDING_EVENTS_MIN, DECIDING_EVENTS_MAX), |trials| {
            case = decisions::delete(trials, case.clone())?;
            is_decided = !trials.is_spent();
            Ok(())
        })?;
        case = shed(trials, case)?;
    }
    trials.wording = wording;
    Ok((case, is_decided))
}

/// The case without each kind of the strategy's faults that it can spare as a whole.
fn shed<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    for need in case.chosen_needs() {
        let rest = trials.apart(u64::MAX, |trials| match replay_without(trials, &case, need)? {
            None if !case.is_long() => without_need(trials, &case, need),
            rest => Ok(rest),
        })?;
        case = rest.unwrap_or(case);
    }
    Ok(case)
}

/// The case without one kind of fault. The others may have waited for events that then no longer happen, so they get
/// plain times, unless the run is too long to survey.
pub(super) fn without_need<E>(
    trials: &mut Trials<'_, E>,
    case: &Case,
    need: &str,
) -> Result<Option<Case>, E> {
    if case.is_long() {
        return replay_without(trials, case, need);
    }
    let Some(survey) = trials.survey(case, &case.present())? else { return Ok(None) };
    let mut draft = Draft::new(case, &survey, []);
    draft.decisions.retain(|(_, decision)| decision.need() != Some(need));
    let Some(found) = trials.follow(case, draft.sketch(SAME_OCCASION))? else { return Ok(None) };
    trials.replay(case, found.schedule)
}

fn replay_without<E>(trials: &mut Trials<'_, E>, case: &Case, need: &str) -> Result<Option<Case>, E> {
    trials.replay(case, case.schedule_with(|each| case.declares(each) || each.need() != Some(need)))
}

/// The ids of the declared faults that the case does not need. They stay in its schedule, for correct code may need them.
/// Only the kind of fault counts for a group, so each kind is left out as a whole.
pub(super) fn spare_steps<E>(trials: &mut Trials<'_, E>, case: &Case) -> Result<BTreeSet<EventId>, E> {
    let declared = case.schedule.decisions.stream().filter(|each| case.declares(each) && !is_prompt(each));
    let mut faults: Vec<Step> = Vec::from_iter(
        declared.filter_map(|each| if let Decision::Step(step) = each { Some(step) } else { None }),
    );
    let mut spare = BTreeSet::new();
    while let Some(kind) = faults.first().map(|step| discriminant(&step.action)) {
        let mut more = spare.clone();
        more.extend(faults.extract_if(.., |step| discriminant(&step.action) == kind).map(|step| step.id));
        let without =
            case.schedule_with(|each| !matches!(each, Decision::Step(step) if more.contains(&step.id)));
        // In other words it may be another bug, which needs no such fault.
        let rest = trials.apart(1, |trials| trials.replay_as_listed(case, without))?;
        if rest.is_some_and(|rest| rest.wording == case.wording) {
            spare = more;
        }
    }
    Ok(spare)
}
