//! Noticing that shrinking has strayed from one bug into another.
//!
//! Two bugs can fail one check, one after a restart and one after a duplicate. A run that had both kinds of fault can
//! lose the one that caused its failure, and fail from the other, or from a bug that needs no fault.

use super::case::Case;
use super::needs::{SAME_OCCASION, without_need};
use super::trials::Trials;
use std::collections::BTreeSet;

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

/// Whether `small` fails in other words than the original, and either has a fault that names a need. The original's own
/// failure may then belong to another group.
pub(super) fn may_be_another_bug(original: &Case, small: &Case) -> bool {
    original.failure.is_of_own_check()
        && small.wording != original.wording
        && [original, small].iter().any(|case| !case.needs(&BTreeSet::new()).is_empty())
}

/// What a case's failure says, apart from its time.
fn gist(case: &Case) -> String {
    case.failure.message.replace(&case.time.to_string(), "")
}
