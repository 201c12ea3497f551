//! Which threads have work in hand. The kernel cannot tell a lock from a channel, so only a sleep or a sync ends that here.

use std::time::Duration;

use seedbed_format::VirtualTime;

use super::table::{ThreadId, Wait};
use crate::Kernel;

/// A thread that is [held back](Kernel::hold_back) pauses for this long.
const HOLD_TIME: Duration = Duration::from_millis(500);

impl Kernel {
    /// Notes that the running thread is about to wait on this futex. A thread that gets from one to another while its node is
    /// busy may be serving a loop, however few calls it makes itself.
    pub(super) fn note_futex_wait(&mut self, address: u64) {
        let is_busy = self.busy.takes_time() || self.threads.yields_until.is_some_and(|end| self.now <= end);
        let work = &mut self.threads.running().work;
        if std::mem::replace(&mut work.futex, address) != address && is_busy {
            work.done_at = Some(self.now);
        }
    }

    /// When the thread was last busy, unless it has slept or synced since.
    pub fn worked_at(&self, thread: ThreadId) -> Option<VirtualTime> {
        self.threads.all[thread.index()].work.done_at
    }

    /// How often it has slept or synced after being busy.
    pub fn rests(&self, thread: ThreadId) -> u64 {
        self.threads.all[thread.index()].work.rests
    }

    /// A count that rises whenever a thread runs that has work in hand.
    pub fn slices_of_workers(&self) -> u64 {
        self.threads.slices_of_workers
    }

    /// Whether a thread has work in hand, and would be running on Linux.
    pub fn has_thread_at_work(&self) -> bool {
        let mut workers = self.threads.all.iter().filter(|(_, thread)| thread.work.done_at.is_some());
        self.busy.present_loop().is_some() || workers.any(|(_, it)| it.wait.is_none() || it.is_held_up())
    }

    /// Makes the thread's next busy pause a long one, as if it had lost its processor.
    pub fn hold_back(&mut self, thread: ThreadId) {
        self.threads.all[thread.index()].work.next_pause = HOLD_TIME;
    }

    /// Suspends for good the running thread, whose slice has been cut short.
    pub fn abandon_running_thread(&mut self) {
        self.threads.block(Wait::Sleep, None);
        let thread = self.threads.running();
        thread.signal_mask = u64::MAX;
        thread.work.rest();
    }
}
