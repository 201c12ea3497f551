//! Keeping work from a worker that fails again and again.

use std::time::{Duration, Instant};

/// A worker with this many strikes in a row is benched: it gets no leases for a while. Each further strike doubles
/// that time.
const STRIKES_TO_BENCH: u32 = 3;
const BENCH_SECONDS_MAX: u64 = 64;

/// A run of failures.
#[derive(Default)]
pub(super) struct Bench {
    strikes: u32,
    until: Option<Instant>,
}

impl Bench {
    /// Whether the worker is benched.
    pub(super) fn holds(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// Whether it has been, and so gets one job at a time.
    pub(super) fn is_on_trial(&self) -> bool {
        self.strikes >= STRIKES_TO_BENCH
    }

    /// Whether it has failed every trial for a minute, and so is not worth waiting for.
    pub(super) fn is_hopeless(&self) -> bool {
        self.strikes >= STRIKES_TO_BENCH + BENCH_SECONDS_MAX.ilog2()
    }

    pub(super) fn strike(&mut self, now: Instant) {
        if !self.holds(now) {
            self.strikes += 1;
            let doublings = self.strikes.checked_sub(STRIKES_TO_BENCH);
            let seconds = doublings.map(|doublings| 2u64.saturating_pow(doublings).min(BENCH_SECONDS_MAX));
            self.until = seconds.map(|seconds| now + Duration::from_secs(seconds));
        }
    }
}
