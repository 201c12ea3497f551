//! Telling an attempt that its machine cut short from one that could not have finished anywhere.
//!
//! Once a check has failed, the runner makes attempts that it can do without: the one that goes on past the failure,
//! and the shrinker's candidates. If such an attempt runs out of its memory limit, dies or hangs, it would do so on every
//! machine, and the run carries on without it, marked as cut short if it was the one that went on. If it was only slow, or was killed, a better machine would have used its
//! result. The whole try is then unfinished, so that the machine never decides what a verdict reports.

use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_format::protocol::Unfinished;

/// Follows the reports of an attempt's virtual time, which come once a second.
pub(crate) struct Progress {
    shortest_hang: Duration,
    time: VirtualTime,
    reports: u64,
    /// How many of the latest reports have shown that time.
    unchanged: u64,
}

impl Progress {
    pub(crate) fn new(shortest_hang: Duration) -> Self {
        Self { shortest_hang, time: VirtualTime::ZERO, reports: 0, unchanged: 0 }
    }

    /// Only an attempt's last execution says whether it has hung, as its only one does on one core.
    pub(crate) fn begin_again(&mut self) {
        *self = Self::new(self.shortest_hang);
    }

    pub(crate) fn report(&mut self, time: VirtualTime) {
        self.unchanged = if time == self.time { self.unchanged + 1 } else { 1 };
        self.reports += 1;
        self.time = time;
    }

    /// Whether the machine is to blame for an attempt that made this progress and then did not finish.
    pub(crate) fn was_interrupted(&self, why: &Unfinished) -> bool {
        match why {
            Unfinished::Memory(_) | Unfinished::Died(_) => false,
            Unfinished::Cpu(_) => !self.has_hung(),
            Unfinished::Stuck(_) | Unfinished::Killed(_) => true,
        }
    }

    /// Whether virtual time stood still for long, and for more than half of the attempt.
    fn has_hung(&self) -> bool {
        self.unchanged > self.shortest_hang.as_secs().max(self.reports / 2).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(90);

    /// An attempt whose virtual time advances for some seconds, and then stands still for some.
    fn progress(advancing: u64, still: u64) -> Progress {
        let mut progress = Progress::new(Duration::from_secs(10));
        (0..advancing + still).for_each(|second| progress.report(VirtualTime(second.min(advancing))));
        progress
    }

    #[test]
    fn only_a_long_standstill_makes_a_time_limit_the_fault_of_the_code() {
        for (advancing, still, is_interrupted) in
            [(0, 0, true), (100, 0, true), (0, 10, true), (70, 30, true), (0, 11, false), (30, 70, false)]
        {
            let found = progress(advancing, still).was_interrupted(&Unfinished::Cpu(LIMIT));
            assert_eq!(found, is_interrupted, "{advancing} s of progress, then {still} s of none");
        }
    }

    #[test]
    fn a_hang_is_one_in_an_attempt_that_was_executed_again() {
        let mut twice = progress(30, 70);
        twice.begin_again();
        (0..100).for_each(|second| twice.report(VirtualTime(second.min(30))));
        assert!(!twice.was_interrupted(&Unfinished::Cpu(LIMIT)));
    }

    #[test]
    fn a_process_that_was_stopped_or_killed_has_not_hung() {
        for why in [Unfinished::Stuck(LIMIT), Unfinished::Killed(9)] {
            assert!(progress(0, 100).was_interrupted(&why), "{why}");
        }
    }
}
