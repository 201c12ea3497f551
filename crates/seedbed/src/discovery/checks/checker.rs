//! What every stock check implements.

use std::time::Duration;

use crate::discovery::findings::Findings;
use crate::discovery::history::state::History;
use crate::discovery::history::upcoming::Upcoming;
use crate::discovery::observation::Observation;

/// The least time between two [`Observation::Sampled`] of one node.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// The state and logic of one check.
pub(super) trait Checker: Default {
    /// Mark this `#[inline(always)]`, and keep it to a `match` that calls other functions. The judge has a copy of the checks
    /// for each frequent kind of observation, so a check then costs nothing for the kinds that it ignores.
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings);

    /// Fetches the check's own state for a datagram that is about to arrive. Only a check that reads some for most datagrams
    /// gains from this.
    fn prefetch(&self, _: Upcoming) {}
}
