//! Holding back whatever could stop a loop, in a boot that has left the run. Work that then ends has ended by itself.
//!
//! What stops a loop is a thread that takes its lock. That thread comes back to the lock after a wait for a time, or after
//! being busy. So timers are held back, and so are the pauses of the threads that may just have freed the lock.

use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_sim::{Hold, PATIENCE};

use super::table::{Thread, ThreadId, Threads, Waker};
use crate::Kernel;

impl Thread {
    fn is_at_work(&self, id: usize, paused: &[ThreadId]) -> bool {
        self.wait.is_none() || self.is_held_up() || paused.contains(&ThreadId(id as u32))
    }
}

impl Threads {
    /// Notes, between two slices, which waits have ended. The running thread has ended them if it `has_run` in this turn.
    #[cold]
    pub(super) fn note_wakers(&mut self, has_run: bool, paused: &[ThreadId]) {
        let running = self.running.index();
        let waker = self.all.get(running).filter(|it| it.is_at_work(running, paused)).map(|it| it.serial);
        let waiter = self.all.get(running).map(|it| it.serial).filter(|_| waker.is_none());
        for (id, thread) in &mut self.all {
            thread.work.waker = match thread.work.waker {
                _ if !thread.is_at_work(id, paused) => Waker::NoneYet,
                Waker::NoneYet if has_run && id != running => Waker::Thread(waker),
                Waker::NoneYet => Waker::Time,
                Waker::Thread(serial) if serial == waiter => Waker::Thread(None),
                same => same,
            };
        }
    }

    /// Whether this thread must not run in a turn in which timers are held.
    #[cold]
    pub(super) fn is_held_back(&self, id: ThreadId, now: VirtualTime, paused: &[ThreadId]) -> bool {
        let thread = &self.all[id.index()];
        let is_in_pause = paused.contains(&id) || thread.wait.is_some() && thread.yields > 0;
        let goes_first = |(_, other): (_, &Thread)| match other.work.waker {
            Waker::Thread(waker) => waker == Some(thread.serial) || thread.work.waker == Waker::Time,
            _ => false,
        };
        if is_in_pause { self.all.iter().any(goes_first) } else { thread.is_overdue(now) }
    }
}

impl Kernel {
    /// Begins or ends a hold, from the next turn on. The node's clocks run on meanwhile.
    /// The boot must have left the run. From the first call, a loop is no longer refused after 10 s.
    pub fn hold_timers(&mut self, hold: Option<Hold>) {
        self.busy.extra_time = PATIENCE * 2 + Duration::from_secs(1);
        self.threads.hold = hold;
        for (id, thread) in &mut self.threads.all {
            let waits = !thread.is_at_work(id, &self.busy.paused);
            thread.work.waker = if waits { Waker::NoneYet } else { Waker::Unknown };
        }
    }

    /// Whether timers are held back at this moment.
    pub(crate) fn must_hold_timers(&self) -> bool {
        let is_woken = |(_, thread): (_, &Thread)| matches!(thread.work.waker, Waker::Thread(_));
        self.threads.hold.is_some_and(|hold| {
            self.present_loop().is_some()
                && (hold == Hold::ForAnyThread || self.threads.all.iter().any(is_woken))
        })
    }
}
