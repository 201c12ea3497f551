//! A node's memory as its kernel sees it. Both are in this process, so a read or a write is a copy.

use seedbed_kernel::{Errno, Memory, MemoryChange};

use crate::seal::mapped_files;

/// Nothing is ever mapped below this address. Programs pass a null pointer to learn whether a call exists.
const MAPPED_MIN: u64 = 4096;

pub(super) struct OwnMemory(());

impl OwnMemory {
    /// # Safety
    /// It may be used only for one system call, whose pointers are valid or null.
    pub(super) unsafe fn new() -> Self {
        Self(())
    }
}

/// The pointer for a copy of `length` bytes.
fn pointer(at: u64, length: usize) -> Result<*mut u8, Errno> {
    match length {
        0 => Ok(std::ptr::dangling_mut()),
        _ if at < MAPPED_MIN => Err(Errno::EFAULT),
        _ => Ok(at as *mut u8),
    }
}

impl Memory for OwnMemory {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        // SAFETY: the promise made to `new`. The kernel's buffers are apart from the node's.
        unsafe { pointer(at, to.len())?.copy_to_nonoverlapping(to.as_mut_ptr(), to.len()) };
        Ok(())
    }

    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno> {
        // SAFETY: as for `read`.
        unsafe { pointer(at, from.len())?.copy_from_nonoverlapping(from.as_ptr(), from.len()) };
        Ok(())
    }

    fn change(&mut self, change: MemoryChange) -> Result<u64, Errno> {
        // SAFETY: the kernel asks only for what the node's call does, or for changes to its own caches.
        unsafe { mapped_files::change(change) }
    }

    fn take_stored_page(&mut self) -> Option<u64> {
        mapped_files::take_stored_page().map(|page| page as u64)
    }
}
