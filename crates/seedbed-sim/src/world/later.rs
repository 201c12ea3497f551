//! Events that are not due for a while wait outside the queue. Most are timeouts, which will be cancelled meanwhile.
//!
//! Time is cut into periods. One queue entry, a period before each, queues those of its events that still matter.

use super::World;
use crate::queue::{Due, Task};
use rustc_hash::FxHashMap;
use seedbed_format::{EventId, VirtualTime};

/// A period spans 2^27 ns, about an eighth of a second.
const PERIOD_SHIFT: u32 = 27;

#[derive(Default)]
pub(super) struct Later {
    /// By the time at which they are sifted.
    waiting: FxHashMap<VirtualTime, Vec<Due>>,
    len: usize,
}

impl Later {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }
}

impl World {
    #[inline]
    pub(super) fn schedule(&mut self, time: VirtualTime, id: EventId, task: Task) {
        let sifting = VirtualTime((time.0 >> PERIOD_SHIFT).saturating_sub(1) << PERIOD_SHIFT);
        if sifting <= self.now {
            self.queue.push(Due { time, id, task });
        } else {
            self.waiting_until(sifting).push(Due { time, id, task });
            self.later.len += 1;
        }
    }

    fn waiting_until(&mut self, time: VirtualTime) -> &mut Vec<Due> {
        self.later.waiting.entry(time).or_insert_with(|| {
            self.queue.push(Due { time, id: self.root, task: Task::Promote });
            Vec::new()
        })
    }

    pub(super) fn sift(&mut self, time: VirtualTime) {
        let entries = self.later.waiting.remove(&time).expect("a period is sifted once");
        self.later.len -= entries.len();
        for due in entries {
            if !matches!(due.task, Task::Timer(node, number) if self.timers.due(due, node, number).is_none())
            {
                self.queue.push(due);
            }
        }
    }
}
