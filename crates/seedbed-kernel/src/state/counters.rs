//! The counts of eventfd and timerfd.

use std::time::Duration;

use libc::{EPOLLIN, EPOLLOUT};
use seedbed_format::VirtualTime;

use super::object_id::ObjectId;
use super::readiness::when;
use crate::abi::Timespec;

pub(crate) const COUNT_MAX: u64 = u64::MAX - 1;

/// An eventfd.
pub(crate) struct Counter {
    pub(crate) count: u64,
    /// Whether a read takes one, rather than all.
    pub(crate) is_semaphore: bool,
}

impl Counter {
    pub fn readiness(&self) -> i32 {
        when(self.count > 0, EPOLLIN) | when(self.count < COUNT_MAX, EPOLLOUT)
    }
}

/// A timerfd.
#[derive(Default)]
pub(crate) struct Timer {
    pub(crate) clock: libc::clockid_t,
    /// When it expires next, if it is armed.
    pub(crate) due: Option<VirtualTime>,
    /// The time between expiries, or zero if there is to be only one.
    pub(crate) interval: Duration,
    /// How many expiries have not been read, and are not counted from that time.
    pub(crate) overdue: u64,
    /// Whether it goes on while the machine sleeps.
    pub(crate) counts_sleep: bool,
    /// Whether it is set for a time of the calendar.
    pub(crate) is_on_calendar: bool,
    /// Whether it also has `TFD_TIMER_CANCEL_ON_SET`, and whether the calendar has jumped since it last told of that.
    pub(crate) cancels_on_step: bool,
    pub(crate) is_cancelled: bool,
}

impl Timer {
    pub fn has_expired(&self, now: VirtualTime) -> bool {
        self.is_cancelled || self.overdue > 0 || self.due.is_some_and(|due| due <= now)
    }

    /// How often it has expired by `now`, and when it will next.
    pub(crate) fn expiries(&self, now: VirtualTime) -> (u64, Option<VirtualTime>) {
        match (self.due.filter(|&due| due <= now), (VirtualTime::ZERO + self.interval).0) {
            (None, _) => (0, self.due),
            (Some(_), 0) => (1, None),
            (Some(due), interval) => {
                let late = now.0 - due.0;
                (1 + late / interval, Some(VirtualTime(now.0 - late % interval) + self.interval))
            }
        }
    }

    /// `struct itimerspec`.
    pub(crate) fn setting(&self, now: VirtualTime) -> [Timespec; 2] {
        [self.interval, self.expiries(now).1.map_or(Duration::ZERO, |due| due - now)].map(Timespec::from)
    }
}

/// The timerfds that are armed and have not expired, and when each will. Likewise the UDP sockets that will become writable.
#[derive(Default)]
pub(crate) struct Alarms(pub Vec<(VirtualTime, ObjectId)>);

impl Alarms {
    pub fn earliest(&self) -> Option<VirtualTime> {
        self.0.iter().map(|&(due, _)| due).min()
    }

    pub fn cancel(&mut self, id: ObjectId) {
        self.0.retain(|&(_, timer)| timer != id);
    }
}

#[test]
fn an_interval_beyond_the_clocks_end_never_comes_round() {
    let timer = Timer {
        due: Some(VirtualTime(1)),
        interval: Duration::from_secs(18_446_744_074),
        ..Timer::default()
    };
    assert_eq!(timer.expiries(VirtualTime(5_000_000_000)), (1, Some(VirtualTime::NEVER)));
}
