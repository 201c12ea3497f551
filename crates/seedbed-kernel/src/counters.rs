//! eventfd and timerfd: objects that count, and whose count a read takes.

use std::time::Duration;

use libc::{EPOLLIN, EPOLLOUT};
use seedbed_format::VirtualTime;
use syscalls::{Errno, Sysno};

use crate::abi::{Buffer, Timespec};
use crate::calls::{Call, Outcome};
use crate::descriptors::Object;
use crate::kernel::{Handler, Kernel};
use crate::memory::total_length;
use crate::state::clocks::counts_sleep;
use crate::state::counters::{COUNT_MAX, Counter, Timer};
use crate::state::object_id::ObjectId;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::eventfd2, eventfd),
    (Sysno::timerfd_create, timerfd_create),
    (Sysno::timerfd_settime, timerfd_settime),
    (Sysno::timerfd_gettime, timerfd_gettime),
];

/// The flags that both kinds can be opened with.
const OPEN_FLAGS: i32 = libc::O_NONBLOCK | libc::O_CLOEXEC;

impl Kernel {
    /// Tells whoever waits for the timerfds that have expired by now, and for the sockets that have room again.
    pub(crate) fn ring_alarms(&mut self) {
        while let Some(place) = self.alarms.0.iter().position(|&(due, _)| due <= self.now) {
            let (_, id) = self.alarms.0.remove(place);
            self.notify(
                id,
                if matches!(self.descriptors[id].object, Object::Timer(_)) { EPOLLIN } else { EPOLLOUT },
            );
        }
    }

    fn timer(&mut self, id: ObjectId) -> Result<&mut Timer, Errno> {
        if let Object::Timer(timer) = &mut self.descriptors[id].object {
            Ok(timer)
        } else {
            Err(Errno::EINVAL)
        }
    }

    pub(crate) fn arm(&mut self, id: ObjectId, due: Option<VirtualTime>) -> Result<(), Errno> {
        self.timer(id)?.due = due;
        self.alarms.cancel(id);
        self.alarms.0.extend(due.map(|due| (due, id)));
        self.ring_alarms();
        Ok(())
    }
}

fn eventfd(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [count, flags, ..] = call.integers();
    if flags & !(OPEN_FLAGS | libc::EFD_SEMAPHORE) != 0 {
        return Err(Errno::EINVAL.into());
    }
    let counter =
        Counter { count: count.cast_unsigned().into(), is_semaphore: flags & libc::EFD_SEMAPHORE != 0 };
    Ok(kernel.descriptors.open(Object::Counter(counter), libc::O_RDWR | flags & OPEN_FLAGS)?)
}

fn timerfd_create(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [clock, flags, ..] = call.integers();
    if flags & !OPEN_FLAGS != 0
        || !matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME)
    {
        return Err(Errno::EINVAL.into());
    }
    let timer = Timer { clock, ..Timer::default() };
    Ok(kernel.descriptors.open(Object::Timer(timer), libc::O_RDWR | flags)?)
}

fn timerfd_settime(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [descriptor, flags, new_at, old_at, ..] = call.arguments;
    let [interval, value] = call.memory.get::<[Timespec; 2]>(new_at)?.map(Timespec::duration);
    let (interval, value, id, now) = (interval?, value?, kernel.descriptors.id(descriptor)?, kernel.now);
    let flags = flags as i32;
    if flags & !(libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET) != 0 {
        return Err(Errno::EINVAL.into());
    }
    let timer = kernel.timer(id)?;
    call.memory.put_if_asked(old_at, &timer.setting(now))?;
    timer.interval = interval;
    let clock = timer.clock;
    let is_absolute = flags & libc::TFD_TIMER_ABSTIME != 0 && !value.is_zero();
    timer.is_on_calendar = flags & libc::TFD_TIMER_ABSTIME != 0 && clock == libc::CLOCK_REALTIME;
    timer.cancels_on_step = timer.is_on_calendar && flags & libc::TFD_TIMER_CANCEL_ON_SET != 0;
    let was_cancelled = std::mem::take(&mut timer.is_cancelled) && timer.cancels_on_step && is_absolute;
    timer.counts_sleep = counts_sleep(clock, is_absolute);
    if timer.is_on_calendar {
        kernel.await_calendar(call.host);
    }
    let before_origin =
        if is_absolute { kernel.clocks.origin(clock)?.reading.saturating_sub(value) } else { Duration::ZERO };
    let overdue = if interval.is_zero() { 0 } else { before_origin.as_nanos().div_ceil(interval.as_nanos()) };
    let value = value.saturating_add(Duration::from_nanos_u128(overdue * interval.as_nanos()));
    let due = if is_absolute { kernel.time_of(clock, value)? } else { now + value };
    kernel.timer(id)?.overdue = overdue as u64;
    kernel.arm(id, (!value.is_zero()).then_some(due))?;
    if overdue > 0 {
        kernel.notify(id, EPOLLIN);
    }
    if was_cancelled { Err(Errno::ECANCELED.into()) } else { Ok(0) }
}

fn timerfd_gettime(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (id, now) = (kernel.descriptors.id(call.arguments[0])?, kernel.now);
    call.memory.put(call.arguments[1], &kernel.timer(id)?.setting(now))?;
    Ok(0)
}

/// Takes the count of an eventfd or a timerfd.
pub(crate) fn read(kernel: &mut Kernel, call: &mut Call<'_>, id: ObjectId, buffers: &[Buffer]) -> Outcome {
    if total_length(buffers) < size_of::<u64>() {
        return Err(Errno::EINVAL.into());
    }
    if kernel.readiness(id) & EPOLLIN == 0 {
        return Err(kernel.wait_for(id, 0, None));
    }
    let count = if let Object::Counter(counter) = &mut kernel.descriptors[id].object {
        let taken = if counter.is_semaphore { 1 } else { counter.count };
        counter.count -= taken;
        kernel.notify(id, EPOLLOUT);
        taken
    } else {
        let now = kernel.now;
        let (expiries, next) = kernel.timer(id)?.expiries(now);
        kernel.arm(id, next)?;
        let timer = kernel.timer(id)?;
        let expiries = expiries + std::mem::take(&mut timer.overdue);
        if std::mem::take(&mut timer.is_cancelled) {
            return Err(Errno::ECANCELED.into());
        }
        expiries
    };
    Ok(call.memory.scatter(buffers, &count.to_ne_bytes())? as u64)
}

/// Adds to the count of an eventfd.
pub(crate) fn write(kernel: &mut Kernel, call: &mut Call<'_>, id: ObjectId, buffers: &[Buffer]) -> Outcome {
    let (Object::Counter(counter), &[Buffer { start, length: length @ 8 }]) =
        (&mut kernel.descriptors[id].object, buffers)
    else {
        return Err(Errno::EINVAL.into());
    };
    match call.memory.get::<u64>(start)? {
        u64::MAX => return Err(Errno::EINVAL.into()),
        added if added > COUNT_MAX - counter.count => return Err(kernel.wait_for(id, 0, None)),
        added => counter.count += added,
    }
    kernel.notify(id, EPOLLIN);
    Ok(length)
}
