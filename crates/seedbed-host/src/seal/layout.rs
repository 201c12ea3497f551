//! Where an attempt's stacks and heaps are.
//!
//! Every address is a constant or depends on a node's number alone, so none varies with the
//! machine, the environment or the server's past. The kernel places nothing of its own this low.

use std::io;
use std::ops::Range;

use seedbed_format::NodeId;

use super::state::unsealed;

const PAGE: usize = 4096;
const HUGE_PAGE: usize = 2 << 20;
/// A heap begins this far short of a huge page's boundary. Faulting in this much costs about as much as
/// clearing a huge page, and the busy ends of the stack and the heap share a page table.
const SMALL_PAGES: usize = 320 << 10;
/// A stack and the page below it.
const STACK: usize = 7 << 20;
const BASE: usize = 0x1000_0000_0000 + 4 * HUGE_PAGE - SMALL_PAGES - STACK;
const SHARED_SPAN: usize = 64 << 30;
/// An odd number of pages and of page tables. With a round stride, every node's busiest pages compete
/// for the same few entries of the processor's address caches.
const PRIVATE_SPAN: usize = (514 << 20) + 37 * PAGE;
const PRIVATE_BASE: usize = BASE + 3 * SHARED_SPAN;
/// The size of the first part of a private heap. It is an odd number of cache lines, to spread the nodes
/// over the cache's sets.
pub(crate) const NURSERY: usize = (40 << 10) + 64;

/// The range that holds every heap.
pub(super) const ALL: Range<usize> = BASE..0x5000_0000_0000;

/// An unmapped page, a stack that grows down towards it, and a heap above the stack. Either may go unused.
#[derive(Clone, Copy)]
pub(crate) struct Region {
    start: usize,
    heap: usize,
    end: usize,
}

impl Region {
    /// For the simulator and the scenario.
    pub(crate) const SIMULATOR: Self = Self::new(BASE, STACK, SHARED_SPAN);
    /// For all native nodes. It is apart from the simulator's so that searching, replaying and
    /// logging, which allocate differently, leave the nodes' addresses alone.
    pub(super) const NODES: Self = Self::new(BASE + SHARED_SPAN, STACK, SHARED_SPAN);
    /// The nurseries of all private heaps, packed so that hundreds of nodes need only a few huge pages.
    pub(super) const NURSERIES: Self = Self::new(BASE + 2 * SHARED_SPAN, STACK, SHARED_SPAN);
    /// The stack on which tokio nodes take turns.
    pub(crate) const RUNTIMES: Self = Self::new(BASE - STACK, STACK, STACK);

    const fn new(start: usize, below_heap: usize, length: usize) -> Self {
        Self { start, heap: start + below_heap, end: start + length }
    }

    /// Where the heap of a node that has private memory begins.
    pub(super) fn nursery(node: NodeId) -> Range<usize> {
        let start = Self::NURSERIES.heap + node.index() * NURSERY;
        start..start + NURSERY
    }

    /// The rest of that heap.
    pub(super) fn private(node: NodeId) -> Self {
        let start = PRIVATE_BASE + node.index() * PRIVATE_SPAN;
        assert!(ALL.contains(&start), "node {} is beyond the room for private memory", node.0);
        Self::new(start, PAGE, PRIVATE_SPAN)
    }

    /// The stack's addresses.
    pub(crate) const fn stack(self) -> Range<usize> {
        self.start + PAGE..self.heap
    }

    /// The heap's addresses.
    pub(super) const fn heap(self) -> Range<usize> {
        self.heap..self.end
    }

    /// Reserves the region, zeroed. Pages cost nothing until they are touched.
    pub(super) fn map(self) -> io::Result<()> {
        let start = self.stack().start;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: `MAP_FIXED_NOREPLACE` fails rather than replace another mapping.
        let at = unsealed(|| unsafe { libc::mmap(start as _, self.end - start, access, flags, -1, 0) });
        if at.addr() == start { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Uses huge pages for the heap, beyond its first [`SMALL_PAGES`].
    pub(super) fn prefer_huge_pages(self) {
        let start = self.heap.next_multiple_of(HUGE_PAGE);
        // SAFETY: this advice changes no contents. A kernel that declines it is only slower.
        unsafe { libc::madvise(start as _, self.end - start, libc::MADV_HUGEPAGE) };
    }

    /// Gives the region back.
    ///
    /// # Safety
    /// Nothing may refer to its stack or heap again.
    pub(super) unsafe fn unmap(self) {
        // SAFETY: the caller's promise.
        unsealed(|| unsafe { libc::munmap(self.start as _, self.end - self.start) });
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
