//! Trying a failure that an exhaustive search found.
//!
//! Only the search knows where its test lets a fault fall, and how many there may be. So its faults are not moved, as a
//! strategy's are. A fresh run of it is a whole search, which is also the judge of whether a schedule still suits the test.

use seedbed_format::schedule::Decision;
use seedbed_format::{Attempt, Ending, Failure, Reproduction, Run, Strategy};

use super::Staleness;
use super::excuse::UNCONDITIONAL;
use crate::{Error, Runner, Search};

/// What came of looking for something in the attempts of a search.
pub(super) enum Sought<T> {
    Found(T),
    Absent,
    CutShort,
}

impl Runner {
    /// Why the failure at which a replay ended may be none of its test's. The searched part moves with the code, and the
    /// stored faults stay where they were.
    pub(super) fn doubt_about_part(
        &mut self,
        run: &Run,
        stored: &Reproduction,
        ending: &Ending,
    ) -> Result<Option<Staleness>, Error> {
        let (Some(failure), Some(schedule)) = (ending.conclusion.failure(), &ending.schedule) else {
            return Ok(None);
        };
        let is_fault = |decision| matches!(decision, Decision::Step(_) | Decision::Datagram { .. });
        if run.strategy != Strategy::Exhaustive
            || ending.log_hash == stored.log.hash
            || UNCONDITIONAL.contains(&failure.check.as_str())
            || !schedule.decisions.stream().any(is_fault)
        {
            return Ok(None);
        }
        let is_same = |other: &Failure| (&other.check, &other.cause) == (&failure.check, &failure.cause);
        let sought = self.seek(run, |_, _, Ending { conclusion, .. }| {
            Ok(conclusion.earlier_failures().iter().chain(conclusion.failure()).any(is_same).then_some(()))
        });
        match sought {
            Ok(Sought::Absent) => Ok(Some(Staleness::OutsideSearch(failure.check.clone()))),
            Ok(Sought::Found(()) | Sought::CutShort) | Err(Error::Unfinished(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Searches `run` until `find` gets something from an attempt.
    pub(super) fn seek<T>(
        &mut self,
        run: &Run,
        mut find: impl FnMut(&mut Self, &Attempt, &Ending) -> Result<Option<T>, Error>,
    ) -> Result<Sought<T>, Error> {
        let mut search = Search::new(run.clone()).with_memory_limit(self.options.memory_limit);
        while let batch = search.next_batch()
            && !batch.is_empty()
        {
            let mut endings = Vec::new();
            for attempt in &batch {
                let ending = self.try_near(attempt)?;
                if let Some(found) = find(self, attempt, &ending)? {
                    return Ok(Sought::Found(found));
                }
                endings.push(Ok(ending));
            }
            search.learn(endings);
        }
        Ok(if search.is_cut_short() { Sought::CutShort } else { Sought::Absent })
    }
}
