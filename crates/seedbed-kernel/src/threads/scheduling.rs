//! Priorities and affinities. They are read back as on Linux, and change nothing else.

use syscalls::Errno;

use super::table::PROCESSORS_MAX;
use crate::calls::{Call, Outcome};
use crate::kernel::Kernel;
use crate::process::identity::USER_ID;

/// The index of the thread with this id, where 0 means the caller.
fn thread_with(kernel: &Kernel, id: u64) -> Result<usize, Errno> {
    let serial = u64::from(id as u32).wrapping_sub(kernel.process_id());
    match id as u32 {
        0 => Ok(kernel.threads.running.index()),
        _ => Ok(kernel.threads.all.iter().find(|(_, thread)| thread.serial == serial).ok_or(Errno::ESRCH)?.0),
    }
}

fn processors(kernel: &Kernel) -> u64 {
    u64::MAX >> (PROCESSORS_MAX - kernel.threads.processors)
}

fn affinity(kernel: &Kernel, id: u64) -> Result<u64, Errno> {
    Ok(processors(kernel) & !kernel.threads.all[thread_with(kernel, id)?].scheduling.shunned)
}

/// The threads are dealt out to their processors in the order in which they start.
pub(super) fn getcpu(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([processor, memory_node, ..], mask) = (call.arguments, affinity(kernel, 0)?);
    let place = kernel.threads.running().serial % u64::from(mask.count_ones());
    let own = (0..PROCESSORS_MAX).filter(|number| mask >> number & 1 == 1).nth(place as usize);
    call.memory.put_if_asked(processor, &own.expect("the mask has so many bits"))?;
    call.memory.put_if_asked(memory_node, &0u32)?;
    Ok(0)
}

pub(super) fn sched_getaffinity(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    const SIZE: u64 = size_of::<u64>() as u64;
    let [id, size, mask, ..] = call.arguments;
    if size < SIZE || !size.is_multiple_of(SIZE) {
        return Err(Errno::EINVAL.into());
    }
    call.memory.put(mask, &affinity(kernel, id)?)?;
    Ok(SIZE)
}

pub(super) fn sched_setaffinity(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [id, size, mask, ..] = call.arguments;
    let mut wanted = [0; size_of::<u64>()];
    call.memory.read(mask, &mut wanted[..(size as usize).min(size_of::<u64>())])?;
    let (thread, wanted) = (thread_with(kernel, id)?, u64::from_le_bytes(wanted));
    if wanted & processors(kernel) == 0 {
        return Err(Errno::EINVAL.into());
    }
    kernel.threads.all[thread].scheduling.shunned = !wanted;
    Ok(0)
}

/// The indices of the threads whose priority a call is about.
fn chosen_threads(kernel: &Kernel, [which, who, ..]: [u64; 6]) -> Result<Vec<usize>, Errno> {
    let own = match which as u32 {
        libc::PRIO_PROCESS => return Ok(vec![thread_with(kernel, who)?]),
        libc::PRIO_PGRP => kernel.process_id() as u32,
        libc::PRIO_USER => USER_ID,
        _ => return Err(Errno::EINVAL),
    };
    let all = kernel.threads.all.iter().map(|(index, _)| index);
    [0, own].contains(&(who as u32)).then(|| all.collect()).ok_or(Errno::ESRCH)
}

pub(super) fn getpriority(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let chosen = chosen_threads(kernel, call.arguments)?.into_iter();
    Ok(chosen.map(|index| (20 - kernel.threads.all[index].scheduling.nice) as u64).fold(0, u64::max))
}

/// Without privileges, a thread can only become nicer.
pub(super) fn setpriority(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (wanted, mut outcome) = (call.integers()[2].clamp(-20, 19), Ok(0));
    for index in chosen_threads(kernel, call.arguments)? {
        match &mut kernel.threads.all[index].scheduling.nice {
            nice if wanted >= *nice => *nice = wanted,
            _ => outcome = Err(Errno::EACCES.into()),
        }
    }
    outcome
}
