//! Noticing that shrinking has strayed from one bug into another.
//!
//! Two bugs can fail one check, one after a restart and one after a duplicate. A run that had both kinds of fault can
//! lose the one that caused its failure, and fail from the other.

use super::case::Case;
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
    if !original.failure.is_of_own_check() || small.failure.message == original.failure.message {
        return Ok(None);
    }
    let (had, has) = (original.chosen_needs(), small.chosen_needs());
    for need in has.iter().copied().filter(|_| !had.is_subset(&has)) {
        let schedule = original.schedule_with(|each| original.declares(each) || each.need() != Some(need));
        if let Some(without) = trials.apart(u64::MAX, |trials| trials.replay(original, schedule))?
            && without.failure.message == original.failure.message
            && without.time.elapsed().abs_diff(original.time.elapsed()) <= SAME_OCCASION
        {
            return Ok(Some((need, without)));
        }
    }
    Ok(None)
}
