//! Deleting ever smaller chunks of a list, after Zeller and Hildebrandt's ddmin (2002).

use super::trial::{Case, Trials};
use seedbed_format::Schedule;
use std::ops::Range;

/// Deletes items until no single one can go. `count` is the length of a case's list, and `without`
/// its schedule less a stretch of that list.
///
/// Chunks go from the front, since old history is the likeliest to be irrelevant. One deletion
/// can take other items with it, so the list is measured afresh each time.
pub(super) fn delete<E>(
    trials: &mut Trials<'_, E>,
    mut case: Case,
    count: impl Fn(&Case) -> usize,
    without: impl Fn(&Case, Range<usize>) -> Schedule,
) -> Result<Case, E> {
    let mut chunk = count(&case);
    while chunk > 0 && !trials.is_spent() {
        let (before, mut start) = (count(&case), 0);
        while start < count(&case) && !trials.is_spent() {
            let candidate = without(&case, start..count(&case).min(start + chunk));
            if !trials.improve(&mut case, candidate)? {
                start += chunk;
            }
        }
        if chunk == 1 && count(&case) == before {
            break;
        }
        chunk = chunk.min(count(&case)).div_ceil(2);
    }
    Ok(case)
}
