//! The system calls about memory that holds no file. The real kernel carries them out, since the simulated one does not
//! model such memory.

use std::ffi::c_int;
use std::ops::Range;

use syscalls::{Errno, Sysno};

use super::mapped_files::holds_file;
use super::private::with_running;
use super::{heap, layout, statics};
use crate::seal::state::unsealed;
use crate::seal::traps::probe::probe;

/// Has the real kernel carry out a call, as on a machine that locks any amount of memory, has no huge pages set aside, and
/// acts on no hint.
///
/// # Safety
/// As for [`call`].
pub(super) unsafe fn carry_out(
    number: Sysno,
    [a, b, mut c, mut d, e, f]: [usize; 6],
) -> Result<usize, Errno> {
    use libc::*;
    match (number, c as c_int) {
        (Sysno::mmap, _) if d as c_int & MAP_HUGETLB != 0 => return Err(Errno::ENOMEM),
        (Sysno::mmap, _) => d = (d as c_int & !MAP_LOCKED | MAP_NORESERVE) as usize,
        (Sysno::madvise, MADV_DONTNEED | MADV_REMOVE) => {}
        (Sysno::madvise, MADV_DONTNEED_LOCKED) => c = MADV_DONTNEED as usize,
        (Sysno::madvise, MADV_NORMAL..=MADV_WILLNEED | MADV_FREE..=MADV_POPULATE_WRITE) => {
            c = MADV_NORMAL as usize
        }
        (Sysno::madvise, _) => return Err(Errno::EINVAL),
        _ => {}
    }
    // SAFETY: the caller's promise.
    unsealed(|| unsafe { syscalls::syscall6(number, a, b, c, d, e, f) })
}

/// Touches each of these mapped pages, if the advice asks for that. Older kernels do not know it.
///
/// # Safety
/// They must be the caller's.
unsafe fn populate(pages: Range<usize>, advice: c_int) -> Result<usize, Errno> {
    // SAFETY: the caller's promise. Each byte keeps its value.
    let touch = |page: usize| unsafe {
        let byte = (page as *const u8).read_volatile();
        if advice == libc::MADV_POPULATE_WRITE {
            (page as *mut u8).write_volatile(byte);
        }
    };
    let is_asked = matches!(advice, libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE);
    // SAFETY: it holds nothing.
    let fails = is_asked && !unsafe { probe(|| pages.clone().step_by(layout::PAGE).for_each(touch)) };
    if fails { Err(Errno::EINVAL) } else { Ok(0) }
}

/// Whether these pages are of a heap, a stack or statics, which a later boot will use.
fn are_reused(pages: Range<usize>) -> bool {
    layout::ALL.contains(&pages.start) || statics::pages_among(pages).next().is_some()
}

/// Has a change of access hold for the running process alone.
fn note_access(pages: Range<usize>, access: usize) {
    with_running(|running| running.has_protected.set(true));
    statics::note_access(pages, access as c_int);
}

/// Answers a call about memory that holds no file. Any other gives `None`.
///
/// # Safety
/// The arguments must be what Linux requires, with every pointer valid.
#[inline]
pub(crate) unsafe fn call(number: Sysno, arguments: [u64; 6]) -> Option<Result<usize, Errno>> {
    use Sysno::*;
    let arguments @ [start, length, third, flags, ..] = arguments.map(|argument| argument as usize);
    // SAFETY: the caller's promise.
    let pass_on = |arguments| unsafe { carry_out(number, arguments) };
    let pages =
        || start..start.saturating_add(length).saturating_add(layout::PAGE - 1) / layout::PAGE * layout::PAGE;
    Some(match number {
        // A break that never moves makes the C library's heap grow by `mmap`, which is counted.
        brk => pass_on([0; 6]),
        mmap if flags as c_int & libc::MAP_ANONYMOUS == 0 => return None,
        mmap if flags as c_int & libc::MAP_FIXED != 0 && are_reused(pages()) => {
            pass_on(arguments).inspect(|_| note_access(pages(), third))
        }
        mmap => {
            heap::charge(length);
            pass_on(arguments)
        }
        munmap | mremap | madvise | mprotect if holds_file(start, length) => return None,
        munmap if are_reused(pages()) => {
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
            // SAFETY: the caller gives up the pages.
            unsafe { carry_out(mmap, [start, length, 0, flags as usize, usize::MAX, 0]) }
                .inspect(|_| note_access(pages(), 0))
                .and(Ok(0))
        }
        munmap => {
            heap::refund(length);
            pass_on(arguments)
        }
        // SAFETY: the caller's promise.
        madvise => pass_on(arguments).and_then(|_| unsafe { populate(pages(), third as c_int) }),
        mprotect => pass_on(arguments).inspect(|_| note_access(pages(), third)),
        mremap => Err(Errno::ENOMEM),
        _ => return None,
    })
}
