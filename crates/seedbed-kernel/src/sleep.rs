//! What a suspension of the machine does. The monotonic clock stands still, and so does every wait that it measures.

use std::time::Duration;

use crate::descriptors::Object;
use crate::kernel::Kernel;

impl Kernel {
    /// Tells it for how long the machine has been suspended since it started. Call it before the next turn [begins](Self::begin).
    pub fn note_sleep(&mut self, total: Duration) {
        let slept = total.saturating_sub(self.clocks.slept);
        if slept.is_zero() {
            return;
        }
        (self.clocks.slept, self.clocks.uptime.time) = (total, self.clocks.uptime.time + slept);
        self.threads.put_off_deadlines(slept);
        self.interests.iter_mut().for_each(|it| it.epoll_created = it.epoll_created + slept);
        for id in Vec::from_iter(self.descriptors.objects().map(|(id, _)| id)) {
            match &mut self.descriptors[id].object {
                Object::Epoll(created) => *created = *created + slept,
                Object::Timer(timer) if !timer.counts_sleep => {
                    let alarms =
                        self.alarms.0.iter_mut().filter(|(_, owner)| *owner == id).map(|(due, _)| due);
                    alarms.chain(&mut timer.due).for_each(|due| *due = *due + slept);
                }
                _ => {}
            }
        }
        self.cancel_timers();
    }

    /// How far the boot clock is ahead of the monotonic one.
    pub fn slept(&self) -> Duration {
        self.clocks.slept
    }
}
