//! Where an attempt's stacks and heaps are.
//!
//! Every address is a constant or depends on a node's number alone, so none varies with the
//! machine, the environment or the server's past. The kernel places nothing of its own this low.

use std::io;
use std::ops::Range;

use seedbed_format::NodeId;

use super::state::unsealed;

const PAGE: usize = 4096;
const STACK: usize = 8 << 20;
const BASE: usize = 0x1000_0000_0000;
const SHARED_SPAN: usize = 64 << 30;
/// An odd number of pages and of page tables. With a round stride, every node's busiest pages compete
/// for the same few entries of the processor's address caches.
const PRIVATE_SPAN: usize = (514 << 20) + 37 * PAGE;
const PRIVATE_BASE: usize = BASE + 2 * SHARED_SPAN;

/// The range that holds every [`Region`].
pub(super) const ALL: Range<usize> = BASE..0x5000_0000_0000;

/// An unmapped page, a stack that grows down towards it, and a heap above the stack.
#[derive(Clone, Copy)]
pub(crate) struct Region {
    start: usize,
    length: usize,
}

impl Region {
    /// For the simulator and the scenario.
    pub(crate) const SIMULATOR: Self = Self { start: BASE, length: SHARED_SPAN };
    /// For all native nodes. It is apart from the simulator's so that searching, replaying and
    /// logging, which allocate differently, leave the nodes' addresses alone.
    pub(super) const NODES: Self = Self { start: BASE + SHARED_SPAN, length: SHARED_SPAN };

    /// For one node that has private memory.
    pub(super) fn private(node: NodeId) -> Self {
        let start = PRIVATE_BASE + node.index() * PRIVATE_SPAN;
        assert!(ALL.contains(&start), "node {} is beyond the room for private memory", node.0);
        Self { start, length: PRIVATE_SPAN }
    }

    /// The stack's addresses. It ends short of a huge page's boundary, so that the busy ends of the
    /// stack and the heap share a page table.
    pub(crate) const fn stack(self) -> Range<usize> {
        self.start + PAGE..self.start + STACK - (1 << 20)
    }

    /// The heap's addresses.
    pub(super) const fn heap(self) -> Range<usize> {
        self.stack().end..self.start + self.length
    }

    /// Reserves the region, zeroed. Pages cost nothing until they are touched.
    pub(super) fn map(self) -> io::Result<()> {
        let start = self.stack().start;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: `MAP_FIXED_NOREPLACE` fails rather than replace another mapping.
        let at = unsealed(|| unsafe { libc::mmap(start as _, self.length - PAGE, access, flags, -1, 0) });
        if at.addr() == start { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Uses huge pages once the heap is large enough that clearing one costs less than its faults.
    pub(super) fn prefer_huge_pages(self) {
        let start = self.start + STACK;
        // SAFETY: this advice changes no contents. A kernel that declines it is only slower.
        unsafe { libc::madvise(start as _, self.length - STACK, libc::MADV_HUGEPAGE) };
    }

    /// Gives the region back.
    ///
    /// # Safety
    /// Nothing may refer to its stack or heap again.
    pub(super) unsafe fn unmap(self) {
        // SAFETY: the caller's promise.
        unsealed(|| unsafe { libc::munmap(self.start as _, self.length) });
    }
}

/// Returns the whole pages of `range` to the kernel.
///
/// # Safety
/// The range's contents must be dead.
pub(super) unsafe fn discard(range: Range<usize>) {
    let start = range.start.next_multiple_of(PAGE);
    // SAFETY: the pages lie within `range`.
    unsealed(|| unsafe { libc::madvise(start as _, (range.end - start) & !(PAGE - 1), libc::MADV_DONTNEED) });
}
