//! Reading a running attempt's virtual time and usage, at no cost to the attempt.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seedbed_format::VirtualTime;

use crate::seal::board::board;
use crate::seal::{self, children};

/// The time of the latest turn in the process `pid`, or `None` if the kernel will not show its memory.
pub(super) fn virtual_time(pid: libc::pid_t) -> Option<VirtualTime> {
    read_word(pid, seal::clock_address()).map(VirtualTime)
}

/// The processor time of the attempt in the process `pid`, with that of its nodes' own processes.
pub(super) fn cpu_time(pid: libc::pid_t) -> Duration {
    let others = read_word(pid, children::CPU_NANOS.as_ptr().addr());
    children::cpu_time(pid) + Duration::from_nanos(others.unwrap_or(0))
}

/// That of its shards.
pub(super) fn cpu_time_of_shards() -> Duration {
    let shards = board().shards().iter().map(|shard| shard.pid.load(Relaxed)).filter(|&pid| pid > 0);
    shards.map(children::cpu_time).sum()
}

/// The bytes that the processes of that attempt's nodes hold.
pub(super) fn memory_of_children(pid: libc::pid_t) -> u64 {
    read_word(pid, children::MEMORY.as_ptr().addr()).unwrap_or(0)
}

/// The process is a fork of this one, so the seal's variables have the same addresses.
fn read_word(pid: libc::pid_t, address: usize) -> Option<u64> {
    let mut word = 0u64;
    let iov_len = size_of_val(&word);
    let here = libc::iovec { iov_base: (&raw mut word).cast(), iov_len };
    let there = libc::iovec { iov_base: address as *mut _, iov_len };
    // A worker's sandbox hides the other process's part of `/proc`.
    // SAFETY: the kernel writes only `word`, and checks the other address itself.
    let read = unsafe { libc::process_vm_readv(pid, &here, 1, &there, 1, 0) };
    (read == iov_len as isize).then_some(word)
}
