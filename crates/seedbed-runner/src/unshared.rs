//! Repeating an attempt with sharing off, which shows that sharing hid nothing in it.

use std::time::Duration;

use seedbed_format::{Attempt, Divergence, LogSummary, VirtualTime};

use crate::divergence::Execution;
use crate::error::Error;
use crate::runner::{On, Runner};

/// A pass that took no more processor time than this is repeated with sharing off, which can be ten times slower.
const SHORT: Duration = Duration::from_millis(300);

/// So is one with no more events than this, however long it took.
pub(crate) const SHORT_EVENTS: u64 = 50_000;

/// Of a long attempt, at least this many events are repeated. See `journal/what-an-audit-compares.md`.
const BEGINNING_EVENTS: u64 = 200_000;

pub(crate) fn is_short(cpu: Duration, log: &LogSummary) -> bool {
    cpu <= SHORT || log.events <= SHORT_EVENTS
}

impl Runner {
    /// Repeats with sharing off an attempt that took `cpu`, and says how that differs. Of a long one only the beginning
    /// is repeated, and only if `even_if_long`.
    pub(crate) fn differs_unshared(
        &mut self,
        whole: &Execution,
        cpu: Duration,
        even_if_long: bool,
        description: &'static str,
    ) -> Result<Option<Box<Divergence>>, Error> {
        let beginning = match (is_short(cpu, &whole.log), even_if_long) {
            (true, _) => None,
            (false, true) => self.beginning_of(whole)?,
            (false, false) => return Ok(None),
        };
        let (shared, ending) = match &beginning {
            Some(beginning) => (beginning, self.execute(On::SecondUnshared, &beginning.attempt, &mut drop)?),
            None => (whole, self.attempt_on(On::SecondUnshared, &whole.attempt, &mut drop)?),
        };
        self.compare(shared, &self.unshared(Execution::new(description, &shared.attempt, &ending)))
    }

    /// Executes ever longer beginnings of an attempt until one has [`BEGINNING_EVENTS`]. It is `None` if that takes
    /// most of the attempt.
    fn beginning_of(&mut self, whole: &Execution) -> Result<Option<Execution>, Error> {
        if whole.log.events <= 2 * BEGINNING_EVENTS {
            return Ok(None);
        }
        let mut give_up_at = VirtualTime((whole.log.time.0 / (whole.log.events / BEGINNING_EVENTS)).max(1));
        while give_up_at < whole.log.time {
            let attempt = Attempt { give_up_at, ..whole.attempt.clone() };
            let ending = self.execute(On::First, &attempt, &mut drop)?;
            if ending.events >= BEGINNING_EVENTS {
                return Ok(Some(Execution::new("the run's beginning", &attempt, &ending)));
            }
            give_up_at.0 = give_up_at.0.saturating_add(give_up_at.0.div_ceil(2));
        }
        Ok(None)
    }
}
