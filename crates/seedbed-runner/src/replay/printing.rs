//! Printing the nodes' logs, from a replay that decides nothing.
//!
//! To print a log line is to run more of the node's code, which may change the run. So no other
//! attempt is given the log filter, and this one only has its hash compared.

use seedbed_format::{Attempt, Choices, Digest, Evidence, Trace};

use crate::runner::{Attempted, On};
use crate::{Error, Runner};

const CHANGED: &str = "warning: printing these log lines changed the run, so they may not show what the \
                       verdict saw. Evaluating a line must have had an effect; try a narrower RUST_LOG.\n";

impl Runner {
    /// Executes the run of `trace` again to print its nodes' logs, if the options have a log filter.
    pub fn print_run(&mut self, trace: &Trace) -> Result<(), Error> {
        let hash = match &trace.evidence {
            Evidence::Passed(log) => Some(log.hash),
            _ => trace.artifact().map(|artifact| artifact.original.log.hash),
        };
        let searched = trace.artifact().and_then(|artifact| trace.searched_schedule(&artifact.original));
        let choices = searched.cloned().map_or(Choices::Strategy, Choices::Recorded);
        self.print_attempt(&Attempt::new(trace.run.clone(), choices), hash).map(drop)
    }

    /// Executes `attempt` again to print its nodes' logs, if the options have a log filter, and returns the end of what it
    /// printed. Warns if the event log then has another hash than `expected`.
    pub(crate) fn print_attempt(
        &mut self,
        attempt: &Attempt,
        expected: Option<Digest>,
    ) -> Result<Option<String>, Error> {
        if self.options.log_filter.is_none() {
            return Ok(None);
        }
        let (log_filter, usage) = (self.options.log_filter.clone(), self.usage);
        let Attempted { ending, mut output } =
            self.execute_printing(log_filter, On::First, attempt, &mut drop)?;
        self.usage = usage;
        if expected.is_some() && ending.ok().map(|ending| ending.log_hash) != expected {
            // The build has printed the lines to the same stream.
            let _ = std::io::Write::write_all(&mut std::io::stderr(), CHANGED.as_bytes());
            output += CHANGED;
        }
        Ok(Some(output))
    }
}
