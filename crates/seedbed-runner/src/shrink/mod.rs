//! Makes a failure's schedule smaller.

use seedbed_format::{Attempt, Ending, Run, Schedule};

/// The smallest schedule found that fails as `failed` did. For now that is the recorded one.
pub(crate) fn shrink<E>(
    _run: &Run,
    failed: &Ending,
    _budget_events: u64,
    _attempt: &mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
) -> Result<Schedule, E> {
    Ok(failed.schedule.clone().unwrap_or_default())
}
