//! Repeating an attempt with sharing off, which shows that sharing hid nothing in it.

use std::time::Duration;

use seedbed_format::{Divergence, LogSummary};

use crate::divergence::Execution;
use crate::error::Error;
use crate::runner::{On, Runner};

/// A pass that took no more processor time than this is repeated with sharing off, which can be ten times slower.
const SHORT: Duration = Duration::from_millis(300);

/// So is one with no more events than this, however long it took.
pub(crate) const SHORT_EVENTS: u64 = 50_000;

pub(crate) fn is_short(cpu: Duration, log: &LogSummary) -> bool {
    cpu <= SHORT || log.events <= SHORT_EVENTS
}

impl Runner {
    /// Repeats with sharing off an attempt that took `cpu`, and says how that differs. A long one is repeated
    /// only if `even_if_long`.
    pub(crate) fn differs_unshared(
        &mut self,
        whole: &Execution,
        cpu: Duration,
        even_if_long: bool,
        description: &'static str,
    ) -> Result<Option<Box<Divergence>>, Error> {
        if !even_if_long && !is_short(cpu, &whole.log) {
            return Ok(None);
        }
        let ending = self.attempt_on(On::SecondUnshared, &whole.attempt, &mut drop)?;
        self.compare(whole, &self.unshared(Execution::new(description, &whole.attempt, &ending)))
    }
}
