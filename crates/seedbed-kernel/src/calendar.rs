//! What a step of the calendar does to the waits that last until a time of it.

use libc::EPOLLIN;
use seedbed_format::VirtualTime;

use crate::calls::Host;
use crate::descriptors::Object;
use crate::kernel::Kernel;

impl Kernel {
    /// Sets the calendar this many nanoseconds ahead of the true time. The scenario's own calendar is always right.
    #[inline]
    pub fn skew_calendar(&mut self, nanos: i64) {
        if nanos != self.clocks.skew && self.setup.node.is_some() {
            let step = i128::from(nanos) - i128::from(std::mem::replace(&mut self.clocks.skew, nanos));
            self.follow_step(step);
        }
    }

    #[cold]
    fn follow_step(&mut self, step: i128) {
        self.threads.move_calendar_deadlines(|deadline| moved(deadline, step));
        for id in Vec::from_iter(self.descriptors.objects().map(|(id, _)| id)) {
            let Object::Timer(timer) = &mut self.descriptors[id].object else { continue };
            if !timer.is_on_calendar {
                continue;
            }
            let (expiries, next) = timer.expiries(self.now);
            // Those that the step puts before the start of the run can only be counted.
            let before_start = next.map_or(0, |due| (step - i128::from(due.0)).max(0) as u128);
            let interval = timer.interval.as_nanos();
            let skipped = if interval == 0 { 0 } else { before_start.div_ceil(interval) };
            timer.overdue += expiries + skipped as u64;
            let due = next.map(|due| moved(due, step - (skipped * interval) as i128));
            let is_overdue = timer.overdue > 0;
            self.arm(id, due).expect("it is a timer");
            if is_overdue {
                self.notify(id, EPOLLIN);
            }
        }
        self.cancel_timers();
    }

    /// Cancels the timerfds that have asked to hear when the calendar jumps against the monotonic clock.
    pub(crate) fn cancel_timers(&mut self) {
        for id in Vec::from_iter(self.descriptors.objects().map(|(id, _)| id)) {
            if let Object::Timer(timer) = &mut self.descriptors[id].object
                && timer.cancels_on_step
            {
                timer.is_cancelled = true;
                self.notify(id, EPOLLIN);
            }
        }
    }

    /// Notes that a call waits until a time of the calendar, so that the node must have a turn at each step.
    pub(crate) fn await_calendar(&mut self, host: &mut dyn Host) {
        if !self.clocks.is_awaited
            && !host.is_outside()
            && let Some(port) = host.port()
        {
            self.clocks.is_awaited = true;
            port.hear_calendar_steps();
        }
    }
}

/// When a calendar that has stepped so far forward shows what it would have shown at `time`.
fn moved(time: VirtualTime, step: i128) -> VirtualTime {
    match time {
        VirtualTime::NEVER => time,
        _ => VirtualTime((i128::from(time.0) - step).clamp(0, u64::MAX.into()) as u64),
    }
}
