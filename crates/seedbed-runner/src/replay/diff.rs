//! Finding where the event logs of two stored runs part. The runs may come from different builds.

use std::ops::Range;

use seedbed_format::log::Entry;
use seedbed_format::{Divergence, Participant, Trace, Which};

use crate::dispute::expect_log;
use crate::divergence::{Execution, keep_first_difference};
use crate::error::Error;
use crate::runner::{On, Runner};

/// One of a trace's event logs, and a runner of the trace's build.
pub struct StoredLog<'a> {
    /// The runner.
    pub runner: &'a mut Runner,
    /// The trace.
    pub trace: &'a Trace,
    /// Which log, if the trace is a failure's.
    pub which: Which,
}

impl StoredLog<'_> {
    /// Where this log and the other first differ, if they do.
    pub fn diff(mut self, mut other: StoredLog<'_>) -> Result<Option<Divergence>, Error> {
        let (first, second) = (self.execution()?, other.execution()?);
        let Some(mut divergence) = first.divergence_from(&second) else { return Ok(None) };
        let (ones, participants) = self.regenerate(&first, &divergence.window)?;
        let (others, more_participants) = other.regenerate(&second, &divergence.window)?;
        divergence.participants = [more_participants, participants].concat();
        keep_first_difference(&mut divergence, &ones, &others);
        Ok(Some(divergence))
    }

    fn execution(&mut self) -> Result<Execution, Error> {
        let (attempt, log) = self.runner.recorded(self.trace, self.which)?;
        Ok(Execution::new("the trace", &attempt, log.clone()))
    }

    /// The entries in and around `window`, checked against the stored hash, and the nodes.
    fn regenerate(
        &mut self,
        execution: &Execution,
        window: &Range<u64>,
    ) -> Result<(Vec<Entry>, Vec<Participant>), Error> {
        let (ending, entries) = self.runner.log_window(On::First, &execution.attempt, window)?;
        expect_log(execution.log.hash, ending.log_hash)?;
        Ok((entries, ending.participants))
    }
}
