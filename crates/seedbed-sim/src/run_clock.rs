//! The time that the standard library's clocks show to the scenario and its checks.

use std::cell::Cell;

use seedbed_format::VirtualTime;

/// The simulator sets it, and the [host](crate::Host::clock) reads it for code that is no node's.
pub struct RunClock {
    pub(crate) present: Cell<VirtualTime>,
    /// The time of an earlier event, while a check is shown that.
    pub(crate) past: Cell<Option<VirtualTime>>,
    /// Whether the code that is being tested has read this or [`View::now`](crate::View::now).
    pub(crate) has_been_read: Cell<bool>,
}

impl RunClock {
    /// That of a run that has yet to begin.
    pub const fn at_start() -> Self {
        Self { present: Cell::new(VirtualTime::ZERO), past: Cell::new(None), has_been_read: Cell::new(false) }
    }

    /// What it shows.
    pub fn time(&self) -> VirtualTime {
        self.past.get().unwrap_or(self.present.get())
    }

    /// Notes that the scenario's code has been told the time.
    pub fn note_reading(&self) {
        self.has_been_read.set(true);
    }
}
