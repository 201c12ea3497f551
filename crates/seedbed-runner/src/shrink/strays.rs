//! Noticing that shrinking has strayed from one bug into another.
//!
//! Two bugs can fail one check, one after a restart and one after a duplicate. A run that had both kinds of fault can
//! lose the one that caused its failure, and fail from the other, or from a bug that needs no fault.

use super::case::Case;
use super::draft::Draft;
use super::trials::Trials;
use std::time::Duration;

/// Removing faults can move a failure by this much, although it is the same one.
const SAME_OCCASION: Duration = Duration::from_millis(250);

/// A kind of fault that `small` needs and the original's own failure does not, and the original without that kind.
pub(super) fn borrowed_need<E>(
    trials: &mut Trials<'_, E>,
    original: &Case,
    small: &Case,
) -> Result<Option<(&'static str, Case)>, E> {
    if !original.failure.is_of_own_check() || gist(small) == gist(original) {
        return Ok(None);
    }
    let (had, has) = (original.chosen_needs(), small.chosen_needs());
    for need in has.iter().copied().filter(|_| !had.is_subset(&has)) {
        if let Some(without) = trials.apart(u64::MAX, |trials| without_need(trials, original, need))?
            && gist(&without) == gist(original)
            && without.time.elapsed().abs_diff(original.time.elapsed()) <= SAME_OCCASION
        {
            return Ok(Some((need, without)));
        }
    }
    Ok(None)
}

/// Whether `small` fails in other words than the original, and with other kinds of fault. The original's own failure may
/// then belong to another group.
pub(super) fn may_be_another_bug(original: &Case, small: &Case) -> bool {
    original.failure.is_of_own_check()
        && small.wording != original.wording
        && small.chosen_needs() != original.chosen_needs()
}

/// The case without one kind of fault. The others may have waited for events that then no longer happen, so they get
/// plain times, unless the run is too long to survey.
fn without_need<E>(trials: &mut Trials<'_, E>, case: &Case, need: &str) -> Result<Option<Case>, E> {
    if case.is_long() {
        return trials
            .replay(case, case.schedule_with(|each| case.declares(each) || each.need() != Some(need)));
    }
    let Some(survey) = trials.survey(case, &case.present())? else { return Ok(None) };
    let mut draft = Draft::new(case, &survey, []);
    draft.decisions.retain(|(_, decision)| decision.need() != Some(need));
    let Some(found) = trials.follow(case, draft.sketch(SAME_OCCASION))? else { return Ok(None) };
    trials.replay(case, found.schedule)
}

/// What a case's failure says, apart from its time.
fn gist(case: &Case) -> String {
    case.failure.message.replace(&case.time.to_string(), "")
}
