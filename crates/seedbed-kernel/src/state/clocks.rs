//! Where a boot's clocks start.

use std::ops::Range;
use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_machine::dice::SplitMix64;
use seedbed_machine::disk::DATE;
use syscalls::Errno;

use crate::setup::Setup;

/// For how many seconds a machine has been up at the start of a run.
const FIRST_UPTIME: Range<u64> = 1_000_000..2_000_000;

/// For how many it has been up when its node boots after a loss of power.
const STARTUP: Range<u64> = 5..60;

/// How far a node's calendar may be ahead of virtual time, as between well synchronised machines.
const LEAD_NANOS_MAX: u64 = 900_000;

/// What a clock reads at one time. From there it advances as virtual time does.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub time: VirtualTime,
    pub reading: Duration,
}

impl Origin {
    #[inline]
    pub fn read(self, now: VirtualTime) -> Duration {
        self.reading + (now.max(self.time) - self.time)
    }

    /// When the clock shows `reading`, or the origin's time if that is earlier.
    pub fn time_of(self, reading: Duration) -> VirtualTime {
        self.time + reading.saturating_sub(self.reading)
    }
}

pub(crate) struct Clocks {
    /// That of the monotonic clock.
    pub(crate) uptime: Origin,
    /// For how long the machine has been suspended, which is how far the boot clock is ahead of that.
    pub(crate) slept: Duration,
    /// How far the calendar is ahead of [`DATE`] at the start of the run.
    pub(crate) lead: Duration,
    /// How many nanoseconds it is ahead of that at present.
    pub(crate) skew: i64,
    /// Whether any call has waited until a time of it.
    pub(crate) is_awaited: bool,
}

impl Clocks {
    pub fn new(setup: &Setup) -> Self {
        let key = setup.machine_key();
        // Each boot adds a nanosecond, so that two boots at one instant read different times, and no clock goes back.
        let lead = Duration::from_nanos(key % LEAD_NANOS_MAX + u64::from(setup.boot));
        let (time, seconds, key) = match setup.power_on {
            None => (VirtualTime::ZERO, FIRST_UPTIME, key),
            Some(start) => (start.time, STARTUP, SplitMix64::scramble(key ^ u64::from(start.boot))),
        };
        let reading = Duration::from_secs(seconds.start + (key >> 32) % (seconds.end - seconds.start)) + lead;
        Self { uptime: Origin { time, reading }, slept: Duration::ZERO, lead, skew: 0, is_awaited: false }
    }

    pub(crate) fn calendar(&self) -> Duration {
        Duration::from_nanos(((DATE + self.lead).as_nanos() as u64).saturating_add_signed(self.skew))
    }

    #[inline]
    pub(crate) fn origin(&self, clock: libc::clockid_t) -> Result<Origin, Errno> {
        use libc::*;
        match clock {
            _ if is_calendar(clock) => Ok(Origin { time: VirtualTime::ZERO, reading: self.calendar() }),
            CLOCK_MONOTONIC | CLOCK_MONOTONIC_RAW | CLOCK_MONOTONIC_COARSE => Ok(self.uptime),
            CLOCK_BOOTTIME | CLOCK_BOOTTIME_ALARM => {
                Ok(Origin { time: self.uptime.time - self.slept, ..self.uptime })
            }
            _ => Err(Errno::EINVAL),
        }
    }
}

#[inline]
pub(crate) fn is_calendar(clock: libc::clockid_t) -> bool {
    use libc::*;
    matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_REALTIME_ALARM | CLOCK_TAI)
}

/// Whether a wait on this clock goes on while the machine sleeps. Linux measures a relative one on the calendar by the monotonic clock.
pub(crate) fn counts_sleep(clock: libc::clockid_t, is_absolute: bool) -> bool {
    matches!(clock, libc::CLOCK_BOOTTIME | libc::CLOCK_BOOTTIME_ALARM) || is_absolute && is_calendar(clock)
}
