//! Going back in the log, for a check that is written after the events that it judges.

use crate::log::Log;
use crate::record::RecordKind;
use crate::run_clock::RunClock;
use crate::view::View;
use seedbed_format::VirtualTime;
use std::ops::Range;

/// Moves the position that views show, and moves it back when it is dropped, even by a panic.
pub(crate) struct Rewind<'a> {
    log: &'a Log,
    shown: usize,
    past_time: Option<VirtualTime>,
    clock: &'a RunClock,
    clocks_past: Option<VirtualTime>,
}

impl Rewind<'_> {
    /// From now on the nodes are shown as they were at the position, and the clock reads this time.
    pub fn show_past(&self, time: VirtualTime) {
        self.log.past_time.set(Some(time));
        self.clock.past.set(Some(time));
    }
}

impl Drop for Rewind<'_> {
    fn drop(&mut self) {
        self.log.shown.set(self.shown);
        self.log.past_time.set(self.past_time);
        self.clock.past.set(self.clocks_past);
    }
}

impl<'a> View<'a> {
    /// Moves only the position. The nodes and the clock are still shown as they are now.
    pub(crate) fn rewind(self, position: usize) -> Rewind<'a> {
        let (log, clock) = (self.0.log(), self.clock());
        let (past_time, clocks_past) = (log.past_time.get(), clock.past.get());
        Rewind { log, shown: log.shown.replace(position), past_time, clock, clocks_past }
    }

    /// Whether the run as it was at this position passes `test`.
    pub(crate) fn passes_at(self, position: usize, test: impl FnOnce(Self) -> bool) -> bool {
        let (log, rewind) = (self.0.log(), self.rewind(position));
        rewind.show_past(log.between(position..log.end()).first().map_or(self.0.now(), |next| next.time));
        test(self)
    }

    /// The first of these positions from which the state of the run passes `test` without a break, given that it passes
    /// at their end.
    pub(crate) fn unbroken_since(self, positions: Range<usize>, mut test: impl FnMut(Self) -> bool) -> usize {
        use RecordKind::*;
        let is_break = |&position: &usize| {
            let kind = self.0.log().between(position..position + 1)[0].kind;
            matches!(kind, Publish(..) | Boot(_) | Crash | Pause | Resume | Partition(..) | Heal(_))
                && !self.passes_at(position, &mut test)
        };
        positions.clone().rfind(is_break).map_or(positions.start, |position| position + 1)
    }
}
