//! Timers that are not due for a while wait outside the queue, because most are timeouts that will be cancelled.
//!
//! Time is cut into periods. One queue entry, shortly before each period, queues those of its timers that still exist.

use super::World;
use crate::queue::{Due, Task};
use rustc_hash::FxHashMap;
use seedbed_format::VirtualTime;

/// A period spans 2^25 ns, about 34 ms.
const PERIOD_SHIFT: u32 = 25;

#[derive(Default)]
pub(super) struct DistantTimers {
    /// By the time at which they are sifted, which is when the period before theirs begins.
    waiting: FxHashMap<VirtualTime, Vec<Due>>,
    spare: Vec<Vec<Due>>,
    len: usize,
}

impl DistantTimers {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }
}

impl World {
    #[inline(always)]
    pub(super) fn schedule_timer(&mut self, due: Due) {
        let time = VirtualTime((due.time.0 >> PERIOD_SHIFT).saturating_sub(1) << PERIOD_SHIFT);
        if time <= self.now {
            return self.queue.push(due);
        }
        let DistantTimers { waiting, spare, len } = &mut self.distant;
        let timers = waiting.entry(time).or_insert_with(|| {
            self.queue.push(Due { time, id: self.root, task: Task::Sift });
            spare.pop().unwrap_or_default()
        });
        timers.push(due);
        *len += 1;
    }

    pub(super) fn sift_timers(&mut self, time: VirtualTime) {
        let mut timers = self.distant.waiting.remove(&time).expect("a period is sifted once");
        self.distant.len -= timers.len();
        for due in timers.drain(..) {
            if matches!(due.task, Task::Timer(slot) if self.timers.due(due, slot).is_some()) {
                self.queue.push(due);
            }
        }
        self.distant.spare.push(timers);
    }
}
