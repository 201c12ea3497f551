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
    /// Raises the alarm at the search's first failure, and again with each new check or cause.
    pub fn raise_for(&mut self, ending: &Ending, raise: &mut impl FnMut(&FailureAlarm, Vec<LaterFailure>)) {
        let Conclusion::Failed(failures) = &ending.conclusion else { return };
        if self.first.is_none() {
            let check = Some(failures.first().check.clone());
            raise(self.first.insert(FailureAlarm { check, log_hash: ending.log_hash }), Vec::new());
            self.raised = LaterFailure::each_of([failures.first()]);
        }
        // Failures that differ only in their circumstances may shrink into one group, so they are not counted yet.
        self.raise_new(failures.iter().flat_map(|failure| LaterFailure::each_of([failure])), raise);
    }

    /// Raises it again with those of these failures that are new.
    pub fn raise_new(
        &mut self,
        failures: impl IntoIterator<Item = LaterFailure>,
        raise: &mut impl FnMut(&FailureAlarm, Vec<LaterFailure>),
    ) {
        let known = self.raised.len();
        for failure in failures {
            // No verdict lists more failures than that, so one of those that were raised will contradict it.
            if !self.raised.contains(&failure) && self.raised.len() <= Until::FAILURES_MAX {
                self.raised.push(failure);
            }
        }
        if let Some(first) = self.first.as_ref().filter(|_| self.raised.len() > known) {
            raise(first, self.raised[known..].to_vec());
        }
    }
}
