//! The system calls about memory that holds no file. The real kernel carries them out, since the simulated one does not
//! model such memory.

use syscalls::{Errno, Sysno};

use super::heap;
use super::mapped_files::holds_file;
use super::private::with_running;
use crate::seal::state::unsealed;

/// Answers a call about memory that holds no file. Any other gives `None`.
///
/// # Safety
/// The arguments must be what Linux requires, with every pointer valid.
#[inline]
pub(crate) unsafe fn call(number: Sysno, arguments: [u64; 6]) -> Option<Result<usize, Errno>> {
    use Sysno::*;
    let arguments @ [start, length, _, flags, ..] = arguments.map(|argument| argument as usize);
    // SAFETY: the caller's promise.
    let pass_on =
        |[a, b, c, d, e, f]: [usize; 6]| unsealed(|| unsafe { syscalls::syscall6(number, a, b, c, d, e, f) });
    Some(match number {
        // A break that never moves makes the C library's heap grow by `mmap`, which is counted.
        brk => pass_on([0; 6]),
        mmap if flags as i32 & libc::MAP_ANONYMOUS != 0 => {
            heap::charge(length);
            pass_on(arguments)
        }
        munmap | mremap | madvise | mprotect if holds_file(start, length) => return None,
        munmap => {
            heap::refund(length);
            pass_on(arguments)
        }
        madvise => pass_on(arguments),
        mprotect => {
            with_running(|running| running.has_protected.set(true));
            pass_on(arguments)
        }
        mremap => Err(Errno::ENOMEM),
        _ => return None,
    })
}
