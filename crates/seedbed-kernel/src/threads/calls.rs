//! The calls with which a thread sleeps, yields, and asks about itself and the processors.

use std::time::Duration;

use seedbed_format::VirtualTime;
use syscalls::{Errno, Sysno};

use super::futexes;
use super::table::{PROCESSORS_MAX, Threads, Wait};
use crate::abi::Timespec;
use crate::calls::{Call, Outcome, Stop};
use crate::kernel::{Handler, Kernel};
use crate::setup::Role;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::futex, futexes::futex),
    (Sysno::nanosleep, nanosleep),
    (Sysno::clock_nanosleep, clock_nanosleep),
    (Sysno::sched_yield, sched_yield),
    (Sysno::gettid, |kernel, _| Ok(kernel.thread_number(kernel.running_thread()))),
    (Sysno::getcpu, getcpu),
    (Sysno::sched_getaffinity, sched_getaffinity),
    (Sysno::sched_setaffinity, sched_setaffinity),
    (Sysno::membarrier, membarrier),
];

/// A thread that keeps yielding sleeps once in this many yields. Locks and channels yield fewer times before they block.
const YIELDS_PER_SLEEP: u32 = 16;
/// Those sleeps start at a microsecond, and double this many times.
const DOUBLINGS_MAX: u32 = 10;

fn nanosleep(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let duration = call.memory.get::<Timespec>(call.arguments[0])?.duration()?;
    sleep_for(kernel, duration)
}

fn clock_nanosleep(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [clock, flags, time, ..] = call.arguments;
    let time = call.memory.get::<Timespec>(time)?.duration()?;
    let reached = kernel.time_of(clock as libc::clockid_t, time)?;
    let is_absolute = flags as i32 & libc::TIMER_ABSTIME != 0;
    sleep_for(kernel, if is_absolute { reached.max(kernel.now) - kernel.now } else { time })
}

fn sleep_for(kernel: &mut Kernel, duration: Duration) -> Outcome {
    let deadline = kernel.threads.deadline(kernel.now, Some(duration)).expect("a sleep has a deadline");
    if deadline <= kernel.now {
        return Ok(0);
    }
    kernel.threads.own_work().rest();
    Err(kernel.threads.block(Wait::Sleep, Some(deadline)))
}

fn sched_yield(kernel: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    if kernel.setup.role != Role::Main || kernel.threads.progress().replace(0).is_some() {
        return Ok(0);
    }
    kernel.threads.yield_running(kernel.now);
    Err(Stop::Blocked)
}

impl Threads {
    /// Lets another thread run. One that keeps yielding may be waiting for a sleeper or a datagram, so time must pass too.
    pub(super) fn yield_running(&mut self, now: VirtualTime) {
        let yields = self.running().yields.wrapping_add(1);
        if yields.is_multiple_of(YIELDS_PER_SLEEP) {
            let micros = 1 << (yields / YIELDS_PER_SLEEP).saturating_sub(1).min(DOUBLINGS_MAX);
            let end = Some(now + Duration::from_micros(micros));
            self.block(Wait::Sleep, end);
            self.yields_until = self.yields_until.max(end);
            self.own_work().done_at = Some(now);
        } else {
            self.is_yielding = true;
        }
        self.running().yields = yields;
    }
}

/// The threads are dealt out to the processors in the order in which they start.
fn getcpu(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [processor, memory_node, ..] = call.arguments;
    let own = kernel.threads.running().serial % u64::from(kernel.threads.processors);
    call.memory.put_if_asked(processor, &(own as u32))?;
    call.memory.put_if_asked(memory_node, &0u32)?;
    Ok(0)
}

fn processor_mask(kernel: &Kernel) -> u64 {
    u64::MAX >> (PROCESSORS_MAX - kernel.threads.processors)
}

fn sched_getaffinity(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    const SIZE: u64 = size_of::<u64>() as u64;
    let [_, size, mask, ..] = call.arguments;
    if size < SIZE || !size.is_multiple_of(SIZE) {
        return Err(Errno::EINVAL.into());
    }
    call.memory.put(mask, &processor_mask(kernel))?;
    Ok(SIZE)
}

/// A thread may pin itself to any processors that exist. That changes nothing, since one thread runs at a time.
fn sched_setaffinity(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, size, mask, ..] = call.arguments;
    let mut wanted = [0; size_of::<u64>()];
    call.memory.read(mask, &mut wanted[..(size as usize).min(size_of::<u64>())])?;
    if u64::from_le_bytes(wanted) & processor_mask(kernel) == 0 { Err(Errno::EINVAL.into()) } else { Ok(0) }
}

/// Every thread sees every write at once, so a barrier has nothing to do.
fn membarrier(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    const SUPPORTED: i32 = libc::MEMBARRIER_CMD_GLOBAL
        | libc::MEMBARRIER_CMD_PRIVATE_EXPEDITED
        | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED;
    match call.arguments[0] as i32 {
        libc::MEMBARRIER_CMD_QUERY => Ok(SUPPORTED as u64),
        command if command.count_ones() == 1 && command & SUPPORTED != 0 => Ok(0),
        _ => Err(Errno::EINVAL.into()),
    }
}
