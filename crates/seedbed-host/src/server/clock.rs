//! Reading a running attempt's virtual time, at no cost to the attempt.

use seedbed_format::VirtualTime;

use crate::seal;

/// The time of the latest turn in the process `pid`, or `None` if the kernel will not show its memory. The process is
/// a fork of this one, so its clock has the same address.
pub(super) fn virtual_time(pid: libc::pid_t) -> Option<VirtualTime> {
    let mut nanos = 0u64;
    let iov_len = size_of_val(&nanos);
    let here = libc::iovec { iov_base: (&raw mut nanos).cast(), iov_len };
    let there = libc::iovec { iov_base: seal::clock_address() as *mut _, iov_len };
    // A worker's sandbox hides the other process's part of `/proc`.
    // SAFETY: the kernel writes only `nanos`, and checks the other address itself.
    let read = unsafe { libc::process_vm_readv(pid, &here, 1, &there, 1, 0) };
    (read == iov_len as isize).then_some(VirtualTime(nanos))
}
