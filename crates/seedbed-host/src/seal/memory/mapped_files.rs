//! The real memory behind a node's mapped files. The kernel decides what it holds, and no real file is involved.
//!
//! A mapping lies in the boot's room, like its anonymous memory. A file's cache is shared anonymous memory at any address,
//! since `mremap` can give such memory a second address. Neither counts against the memory limit: stores map far more than
//! they touch, and what they touch is counted as part of the disk.

use std::cell::Cell;
use std::ops::Range;

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED, PROT_READ, PROT_WRITE};
use seedbed_kernel::{Errno, MemoryChange, Sysno};

use super::layout::PAGE;
use super::mappings::Mappings;
use super::private::{Allocations, with_running};
use crate::seal::state::{seal_state, unsealed};

seal_state! {
    /// How many watched pages the call that is being answered has stored into. The kernel is busy then, and is asked afterwards.
    pub(crate) static CALL_STORES: Cell<usize> = Cell::new(0);
}

/// Whether the running node has a file mapped at any of these addresses.
pub(super) fn holds_file(start: usize, length: usize) -> bool {
    with_running(|running| running.mappings.borrow().holds_file(&(start..start.saturating_add(length))))
        == Some(true)
}

/// Makes a change for the running node's kernel. Any other process has no room to map a file.
///
/// # Safety
/// Nothing may still use the memory that it replaces or unmaps.
pub(crate) unsafe fn change(change: MemoryChange) -> Result<u64, Errno> {
    // SAFETY: the caller's promise.
    let changed = with_running(|running| unsafe { change_in(&mut running.mappings.borrow_mut(), change) });
    changed.unwrap_or(Err(Errno::ENODEV)).map(|address| address as u64)
}

/// # Safety
/// As for [`change`].
unsafe fn change_in(mappings: &mut Mappings, change: MemoryChange) -> Result<usize, Errno> {
    let real = |number, [a, b, c, d, e]: [u64; 5]| {
        // SAFETY: the caller's promise.
        unsealed(|| unsafe { syscalls::syscall6(number, a as _, b as _, c as _, d as _, e as _, 0) })
    };
    let map_zeros = |at, length, flags: i32| {
        let (access, flags) = (PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE);
        real(Sysno::mmap, [at, length, access as u64, flags as u64, u64::MAX])
    };
    let range = |start: usize, length: u64| start..start + length as usize;
    match change {
        MemoryChange::Place { at, length } => {
            let (start, flags) = match at {
                Some(at) => {
                    (Some(at as usize).filter(|&at| mappings.has_room_at(&range(at, length))), MAP_FIXED)
                }
                None => (mappings.find_gap(length as usize), libc::MAP_FIXED_NOREPLACE),
            };
            map_zeros(start.ok_or(Errno::ENOMEM)? as u64, length, MAP_PRIVATE | flags)
                .inspect(|&start| mappings.insert_file(range(start, length)))
        }
        MemoryChange::Cache(length) => {
            map_zeros(0, length, MAP_SHARED).inspect(|&start| mappings.insert_file(range(start, length)))
        }
        MemoryChange::Alias { from, to, length } => {
            real(Sysno::mremap, [from, 0, length, (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64, to])
        }
        MemoryChange::Protect(start, length, access) => {
            mappings.set_watched(range(start as usize, length), false);
            real(Sysno::mprotect, [start, length, access as u64, 0, 0])
        }
        MemoryChange::Watch(start, length) => {
            mappings.set_watched(range(start as usize, length), true);
            real(Sysno::mprotect, [start, length, PROT_READ as u64, 0, 0])
        }
        MemoryChange::Unmap(start, length) => real(Sysno::munmap, [start, length, 0, 0, 0])
            .inspect(|_| mappings.remove(&range(start as usize, length))),
    }
}

/// Takes a fault at this address. If that is in a watched page, it lets the store go ahead, and says so.
pub(crate) fn let_store(address: usize) -> bool {
    let page = address / PAGE * PAGE;
    let note = |running: &Allocations| {
        let Some(mut mappings) = running.mappings.try_borrow_mut().ok().filter(|it| it.is_watched(page))
        else {
            return false;
        };
        mappings.note_store(page..page + PAGE).is_none_or(|oldest| protect(oldest, PROT_READ))
            && protect(page..page + PAGE, PROT_READ | PROT_WRITE)
    };
    with_running(note) == Some(true)
}

fn protect(watched_pages: Range<usize>, access: i32) -> bool {
    // SAFETY: watched pages are writable for the node, and a store into one that is read-only comes to `let_store`.
    unsealed(|| unsafe {
        syscalls::syscall3(Sysno::mprotect, watched_pages.start, watched_pages.len(), access as usize)
    })
    .is_ok()
}

/// Gives back most of the real mappings that the running node's scattered stores have taken.
pub(crate) fn end_turn() {
    with_running(|running| {
        while let Some(pages) = running.mappings.borrow_mut().take_surplus() {
            assert!(protect(pages, PROT_READ), "joining mappings needs none");
        }
    });
}

/// A page for which [`let_store`] has let a store go ahead.
pub(crate) fn take_stored_page() -> Option<usize> {
    with_running(|running| running.mappings.borrow_mut().stored_pages.pop())?
}

/// Whether the latest `count` such pages all meet a condition.
pub(crate) fn all_stored_pages(count: usize, condition: impl FnMut(&usize) -> bool) -> bool {
    with_running(|running| running.mappings.borrow().stored_pages.iter().rev().take(count).all(condition))
        != Some(false)
}

/// Unmaps all that a boot has mapped, and the caches of its files.
///
/// # Safety
/// The boot must have ended.
pub(super) unsafe fn release(mappings: &Mappings) {
    for pages in mappings.all() {
        // SAFETY: the caller's promise.
        _ = unsealed(|| unsafe { syscalls::syscall2(Sysno::munmap, pages.start, pages.len()) });
    }
}
