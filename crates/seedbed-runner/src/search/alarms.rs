//! Early notice of what a search finds, so that a try that is lost or comes second hides none of it.

use seedbed_format::{Conclusion, Ending, Until};

use crate::{FailureAlarm, LaterFailure};

#[derive(Default)]
pub(super) struct Alarms {
    /// That of the first attempt that failed.
    first: Option<FailureAlarm>,
    /// The distinct failures so far.
    raised: Vec<LaterFailure>,
}

impl Alarms {
    /// Raises the alarm at the search's first failure, and again with each that is new.
    pub fn raise_for(&mut self, ending: &Ending, mut raise: impl FnMut(&FailureAlarm, Vec<LaterFailure>)) {
        let Conclusion::Failed(failures) = &ending.conclusion else { return };
        for failure in failures {
            let later = LaterFailure::of(failure);
            // No verdict lists more failures than that, so one of those that were raised will contradict it.
            if self.raised.contains(&later) || self.raised.len() > Until::FAILURES_MAX {
                continue;
            }
            self.raised.push(later.clone());
            let later = Vec::from_iter(self.first.is_some().then_some(later));
            let alarm = FailureAlarm { check: Some(failure.check.clone()), log_hash: ending.log_hash };
            raise(self.first.get_or_insert(alarm), later);
        }
    }
}
