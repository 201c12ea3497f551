//! The executable's anonymous memory.
//!
//! A node's is placed in its boot's own address space, so that its addresses owe nothing to other nodes and a crash
//! frees it. The C library maps memory without coming here, since its heap outlives a crash.

use std::ffi::c_int;
use std::ops::Range;

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_FIXED_NOREPLACE, MREMAP_FIXED, MREMAP_MAYMOVE, PROT_NONE};
use syscalls::{Errno, Sysno};

use super::layout::{ALL, ALL_FILE_ROOMS, PAGE};
use super::mappings::Mappings;
use super::private::with_running;

/// Whether a call of `mmap` merely suggests an address, and one that an attempt may need. mimalloc does so for its first arena,
/// before a server can redirect it.
pub(crate) fn hints_at_our_room(start: usize, flags: c_int) -> bool {
    flags & (MAP_FIXED | MAP_FIXED_NOREPLACE) == 0
        && (ALL.contains(&start) || ALL_FILE_ROOMS.contains(&start))
}

/// Answers a call about the running node's anonymous memory. Any other gives `None`.
///
/// # Safety
/// The arguments must be what Linux requires.
#[inline]
pub(crate) unsafe fn call(number: Sysno, arguments: [u64; 6]) -> Option<Result<usize, Errno>> {
    if !matches!(number, Sysno::mmap | Sysno::munmap | Sysno::mprotect | Sysno::mremap) {
        return None;
    }
    let arguments = arguments.map(|argument| argument as usize);
    // SAFETY: the caller's promise.
    with_running(|running| unsafe { call_in(&mut running.mappings.borrow_mut(), number, arguments) })?
}

/// # Safety
/// As for [`call`].
unsafe fn call_in(
    mappings: &mut Mappings,
    number: Sysno,
    arguments: [usize; 6],
) -> Option<Result<usize, Errno>> {
    // SAFETY: the caller's promise. Only the addresses are changed, to free ones.
    let real = |arguments| unsafe { super::anonymous_memory::carry_out(number, arguments) };
    let [start, length, third, flags, file, offset] = arguments;
    let (is_accessible, flags) = (third as c_int != PROT_NONE, flags as c_int);
    if number == Sysno::mmap {
        if flags & MAP_ANONYMOUS == 0 {
            return None;
        }
        let is_placed = flags & (MAP_FIXED | MAP_FIXED_NOREPLACE) != 0;
        let Some(start) = (if is_placed { Some(start) } else { mappings.find_gap(length) }) else {
            return Some(Err(Errno::ENOMEM));
        };
        let pages = own_pages(mappings, start, length)?;
        let flags = if is_placed { flags } else { flags | MAP_FIXED_NOREPLACE };
        let result = real([start, length, third, flags as usize, file, offset]);
        return Some(result.inspect(|_| mappings.insert(pages, is_accessible)));
    }
    let pages = own_pages(mappings, start, length).filter(|pages| !mappings.holds_file(pages))?;
    Some(match number {
        Sysno::munmap => real(arguments).inspect(|_| mappings.remove(&pages)),
        Sysno::mprotect if is_accessible => real(arguments).inspect(|_| mappings.insert(pages, true)),
        Sysno::mprotect => real(arguments),
        _ if flags & !MREMAP_MAYMOVE != 0 => return None,
        _ if third <= pages.len() => {
            real(arguments).inspect(|_| mappings.remove(&(start + third.next_multiple_of(PAGE)..pages.end)))
        }
        _ => match mappings.find_gap(third).filter(|_| flags == MREMAP_MAYMOVE) {
            None => Err(Errno::ENOMEM),
            Some(new) => {
                real([start, length, third, (flags | MREMAP_FIXED) as usize, new, 0]).inspect(|_| {
                    mappings.remove(&pages);
                    mappings.insert(new..new + third.next_multiple_of(PAGE), true);
                })
            }
        },
    })
}

/// The pages that a call names, if they are in the node's room for mappings.
fn own_pages(mappings: &Mappings, start: usize, length: usize) -> Option<Range<usize>> {
    let pages = start..start.checked_add(length)?.checked_next_multiple_of(PAGE)?;
    mappings.has_room_at(&pages).then_some(pages)
}
