//! Where a boot's clocks start.

use std::time::Duration;

use seedbed_sim::disk::DATE;
use syscalls::Errno;

use crate::setup::Setup;

/// The least that a monotonic clock reads at the start of a run. Code may subtract from an `Instant`.
const UPTIME_SECONDS_MIN: u64 = 1_000_000;

/// How far a node's calendar may be ahead of virtual time, as between well synchronised machines.
const LEAD_NANOS_MAX: u64 = 900_000;

/// What the clocks read at the start of the run.
pub(crate) struct Clocks {
    pub(crate) monotonic: Duration,
    /// How far the calendar is ahead of [`DATE`].
    pub(crate) lead: Duration,
    /// How many nanoseconds it is ahead of that at present.
    pub(crate) skew: i64,
}

impl Clocks {
    pub fn new(setup: &Setup) -> Self {
        let key = setup.machine_key();
        // Each boot adds a nanosecond, so that two boots at one instant read different times, and no clock goes back.
        let lead = Duration::from_nanos(key % LEAD_NANOS_MAX + u64::from(setup.boot));
        let uptime = Duration::from_secs(UPTIME_SECONDS_MIN + (key >> 32) % UPTIME_SECONDS_MIN);
        Self { monotonic: uptime + lead, lead, skew: 0 }
    }

    pub(crate) fn calendar(&self) -> Duration {
        Duration::from_nanos(((DATE + self.lead).as_nanos() as u64).saturating_add_signed(self.skew))
    }

    #[inline]
    pub(crate) fn origin(&self, clock: libc::clockid_t) -> Result<Duration, Errno> {
        use libc::*;
        match clock {
            _ if is_calendar(clock) => Ok(self.calendar()),
            CLOCK_MONOTONIC
            | CLOCK_MONOTONIC_RAW
            | CLOCK_MONOTONIC_COARSE
            | CLOCK_BOOTTIME
            | CLOCK_BOOTTIME_ALARM => Ok(self.monotonic),
            _ => Err(Errno::EINVAL),
        }
    }
}

#[inline]
pub(crate) fn is_calendar(clock: libc::clockid_t) -> bool {
    use libc::*;
    matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_REALTIME_ALARM | CLOCK_TAI)
}
