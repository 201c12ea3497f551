//! The functions of the C library that the seal answers itself, and that are more than a system call.

use std::ffi::{c_int, c_long};

use syscalls::Sysno;

use super::buffers::writable;
use super::interpose::interpose;
use crate::entry;
use crate::seal::current;
use crate::seal::memory::malloc;
use crate::seal::state::is_sealed;
use crate::seal::traps::fault::refuse;
use crate::seal::traps::profile;

/// The base for which `timespec_get` reads the calendar.
const TIME_UTC: c_int = 1;

/// The settings of `sysconf` that would tell of the real machine.
fn setting(name: c_int) -> Option<c_long> {
    match name {
        libc::_SC_NPROCESSORS_CONF | libc::_SC_NPROCESSORS_ONLN => {
            Some(entry::with_kernel(|kernel, _| kernel.processors()).into())
        }
        libc::_SC_THREAD_STACK_MIN => Some(libc::PTHREAD_STACK_MIN as c_long),
        _ => profile::cache_setting(name),
    }
}

interpose! {
    fn sysconf(name: c_int) -> c_long where Some(value) = is_sealed().then(|| setting(name)).flatten() => {
        value
    }

    // The library answers this without the kernel, so no trap would see it.
    fn sched_getcpu() -> c_int {
        let mut processor = 0;
        entry::call(Sysno::getcpu, [(&raw mut processor) as u64, 0, 0, 0, 0, 0]);
        processor
    }

    fn timespec_get(time: u64, base: c_int) -> c_int {
        let read = || entry::call(Sysno::clock_gettime, [libc::CLOCK_REALTIME as u64, time, 0, 0, 0, 0]);
        if base == TIME_UTC && read() == 0 { base } else { 0 }
    }

    // Each release of the library makes these from the kernel's entropy in its own way.
    fn getentropy(start: *mut u8, length: usize) -> c_int {
        current::fill_random(writable(start, length));
        0
    }

    fn arc4random_buf(start: *mut u8, length: usize) -> () {
        current::fill_random(writable(start, length));
    }

    fn arc4random() -> u32 {
        current::random() as u32
    }

    fn arc4random_uniform(limit: u32) -> u32 {
        current::random().checked_rem(limit.into()).unwrap_or(0) as u32
    }

    fn abort() -> () {
        let detail = if malloc::has_just_refused() { "an allocation of over 12 GiB had failed" } else { "" };
        refuse("aborted the process", || detail.into())
    }
}
