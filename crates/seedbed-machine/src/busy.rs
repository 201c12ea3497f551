//! What is measured of a node that runs without waiting, and how much of that is too much.

use std::time::Duration;

use seedbed_format::VirtualTime;
use serde::{Deserialize, Serialize};

/// A node may be busy for this long on end.
pub const BUSY_MAX: Duration = Duration::from_secs(10);

/// For how long threads have been suspended because they would not wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BusyTime {
    pub total: Duration,
    /// The part that they spent yielding or spinning. In the rest they made calls, which may well be work.
    pub waiting: Duration,
}

impl BusyTime {
    /// What a second before an exit may hold. Half a second of calls is 250,000 of them.
    pub const BOUND: Self = Self { total: Duration::from_millis(500), waiting: Duration::from_millis(20) };

    /// The part that is not waiting.
    pub fn of_calls(self) -> Self {
        Self { total: self.total.saturating_sub(self.waiting), waiting: Duration::ZERO }
    }

    /// The larger of each part.
    pub fn max(self, other: Self) -> Self {
        Self { total: self.total.max(other.total), waiting: self.waiting.max(other.waiting) }
    }

    pub fn exceeds(self, bound: Self) -> bool {
        self.total > bound.total || self.waiting > bound.waiting
    }
}

impl std::ops::Add for BusyTime {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            total: self.total.saturating_add(other.total),
            waiting: self.waiting.saturating_add(other.waiting),
        }
    }
}

impl std::iter::Sum for BusyTime {
    fn sum<I: Iterator<Item = Self>>(times: I) -> Self {
        times.fold(Self::default(), |sum, time| sum + time)
    }
}

/// How busy a node may be when it stops.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Allowance {
    /// It must calm down, and a second before an exit may hold this much.
    Bounded(BusyTime),
    /// It need never be idle, but each thread must wait, yield or look for input within [`BUSY_MAX`].
    WhileListening,
    Unbounded,
}

/// A time in which a thread has neither waited, yielded nor looked for input.
#[derive(Clone, Copy, Debug)]
pub struct Deafness {
    pub since: VirtualTime,
    /// For how much of it the thread was busy. That leaves out any time for which its node was paused.
    pub busy: Duration,
}

/// How busy a boot is and has been. A thread that has slept, synced or ended has left its loop, so its earlier time is left out.
#[derive(Debug, Default)]
pub struct Activity {
    /// Whether any thread does not wait for a time, an input or another thread.
    pub is_under_way: bool,
    /// When each thread that has been busy last was, as if the node had not been held up since.
    pub last_busy: Vec<VirtualTime>,
    /// What an exit is judged by: the most of its threads' time in the present second, in the one before, and at the orders
    /// that may have ended a loop.
    pub peak: BusyTime,
    /// The threads that wait for another, however long ago they began to, each with how busy it was until then.
    pub before_waiting: Vec<(u32, BusyTime)>,
    /// How often their work has had to be interrupted, since it was [let run](crate::boot::HostedBoot::let_work_run).
    pub overruns: u32,
    /// When it left the run or last had such an overrun, and for how long any thread at all has been busy since.
    pub lately: (VirtualTime, Duration),
    /// Its threads that have not listened since they were last busy.
    pub deaf: Vec<Deafness>,
}
