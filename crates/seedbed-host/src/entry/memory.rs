//! A node's memory as its kernel sees it. Both are in this process, so a read or a write is a copy.

use seedbed_kernel::{Errno, Memory, MemoryChange};

use crate::seal::memory::{layout, mapped_files};
use crate::seal::traps::probe::probe;

/// Nothing is ever mapped below this address. Programs pass a null pointer to learn whether a call exists.
const MAPPED_MIN: u64 = 4096;

pub(super) struct OwnMemory(());

impl OwnMemory {
    /// # Safety
    /// It may be used only for one system call, whose pointers lead to the caller's memory or to none.
    pub(super) unsafe fn new() -> Self {
        Self(())
    }
}

/// `nodes` is whichever address is the node's.
///
/// # Safety
/// What is mapped at either address must be the caller's, and the two must not overlap.
#[inline]
unsafe fn copy(from: *const u8, to: *mut u8, length: usize, nodes: u64) -> Result<(), Errno> {
    if layout::is_always_mapped(nodes as usize, length) {
        // SAFETY: the caller's promise.
        unsafe { from.copy_to_nonoverlapping(to, length) };
        return Ok(());
    }
    let may_be_mapped = from.addr().min(to.addr()) as u64 >= MAPPED_MIN;
    // SAFETY: the caller's promise. A copy can be abandoned anywhere.
    let is_copied =
        length == 0 || may_be_mapped && unsafe { probe(|| from.copy_to_nonoverlapping(to, length)) };
    if is_copied { Ok(()) } else { Err(Errno::EFAULT) }
}

impl Memory for OwnMemory {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        // SAFETY: the promise made to `new`. The kernel's buffers are apart from the node's.
        unsafe { copy(at as _, to.as_mut_ptr(), to.len(), at) }
    }

    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno> {
        // SAFETY: as for `read`.
        unsafe { copy(from.as_ptr(), at as _, from.len(), at) }
    }

    fn change(&mut self, change: MemoryChange) -> Result<u64, Errno> {
        // SAFETY: the kernel asks only for what the node's call does, or for changes to its own caches.
        unsafe { mapped_files::change(change) }
    }

    fn take_stored_page(&mut self) -> Option<u64> {
        mapped_files::take_stored_page().map(|page| page as u64)
    }
}
