//! Telling whether an idle node is at rest, or has a loop that stands still because another thread has its lock.
//!
//! A wait for a lock is no rest until it has been seen to lead to one. A pool's workers, for instance, queue for the lock
//! under which each then waits for its next job.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::VirtualTime;
use seedbed_kernel::{Kernel, ThreadId, Wait};

use super::holders::{self, Lock};
use super::waits;
use crate::coroutines::Coroutines;

/// How often the other threads are held back. Together that takes the 2 s by which a boot is run on for longer than 10.
const HOLDS_MAX: u32 = 4;

/// A lock, and the backtrace of a thread that wants it.
type Queue = (Lock, Vec<u8>);

/// What has been seen whenever a boot that has stopped was idle. Threads are known by their numbers, which are not reused.
#[derive(Default)]
pub(crate) struct Rests {
    /// Where each thread has queued.
    queued: BTreeSet<(u64, Queue)>,
    /// The queues from which a thread has gone on to rest with the lock.
    restful: BTreeSet<Queue>,
    /// How often each thread had slept when its work was first held up.
    sleeps: BTreeMap<u64, u64>,
    holds: u32,
    /// The latest answer, and the kernel's count of slices then.
    latest: Option<(VirtualTime, u64)>,
}

impl Rests {
    /// When the latest work was done that a lock now holds up. The node must be idle.
    ///
    /// # Safety
    /// As for [`Coroutines::backtrace`].
    pub(crate) unsafe fn held_up_work(
        &mut self,
        kernel: &mut Kernel,
        coroutines: &mut Coroutines,
    ) -> Option<VirtualTime> {
        let earlier = self.latest.take();
        if !has_blocked_worker(kernel) {
            return None;
        }
        let time = match earlier {
            Some((time, slices)) if slices == kernel.slices_of_workers() => time,
            // SAFETY: the caller's promise.
            _ => self.look(&unsafe { waits::lock_queues(kernel, coroutines) }, earlier.unzip().0, kernel)?,
        };
        self.latest = Some((time, kernel.slices_of_workers()));
        Some(time)
    }

    fn look(
        &mut self,
        queues: &BTreeMap<ThreadId, Queue>,
        earlier: Option<VirtualTime>,
        kernel: &mut Kernel,
    ) -> Option<VirtualTime> {
        let resting = Vec::from_iter(kernel.threads().map(|it| it.id).filter(|it| !queues.contains_key(it)));
        for queue @ (lock, _) in BTreeSet::from_iter(queues.values()) {
            let has_queued =
                |thread: &&_| self.queued.contains(&(kernel.thread_number(**thread), queue.clone()));
            // If the holders are unknown, the attempt is executed again and this answer is discarded.
            let holds = |thread| holders::of(*lock).is_none_or(|holders| holders.contains_key(thread));
            if resting.iter().filter(has_queued).any(holds) {
                self.restful.insert(queue.clone());
            }
        }
        let mut latest = None;
        for (&thread, queue) in queues.iter().filter(|(_, queue)| !self.restful.contains(queue)) {
            let (number, sleeps) = (kernel.thread_number(thread), kernel.rests(thread));
            self.queued.insert((number, queue.clone()));
            latest = latest.max(
                kernel.worked_at(thread).filter(|_| *self.sleeps.entry(number).or_insert(sleeps) == sleeps),
            );
        }
        // The same worker may always be the first to come back for the lock.
        if earlier.is_some() && latest > earlier && self.holds < HOLDS_MAX {
            self.holds += 1;
            for thread in resting {
                if kernel.worked_at(thread).is_some() {
                    kernel.hold_back(thread);
                }
            }
        }
        latest
    }
}

/// Whether a thread that has work in hand may want a lock.
pub(crate) fn has_blocked_worker(kernel: &Kernel) -> bool {
    kernel
        .threads()
        .any(|it| matches!(it.wait, Some(Wait::Futex { .. })) && kernel.worked_at(it.id).is_some())
}
