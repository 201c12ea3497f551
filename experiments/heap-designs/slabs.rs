//! Room for the large blocks that a boot allocates many of in a row, such as the empty buckets of a table.
//!
//! Most of those are never used, and on Linux they then cost nothing. In huge pages, or behind a header each, they would be most
//! of a node's memory. A slab has small pages, and blocks of one class, whose header it keeps apart.
//!
//! Invariant: a node's room starts with its [`Directory`], and is zero while the node is down.

use std::cell::Cell;
use std::ops::Range;

use seedbed_format::NodeId;

use super::layout::{self, SLAB_ROOM, SLAB_ROOMS};
use crate::seal::state::seal_state;

const SLAB: usize = 256 << 10;
/// The directory takes the place of the first.
const SLABS: usize = SLAB_ROOM / SLAB;

seal_state! {
    /// No later node has had a slab.
    static NODES: Cell<u32> = Cell::new(0);
}

struct Directory {
    headers: [usize; SLABS],
    /// The number of the slab that is being filled, and the rest of it.
    latest: usize,
    unused: Range<usize>,
    /// The bytes that count against the attempt's limit.
    charged: usize,
}

/// The slabs of one node.
#[derive(Clone, Copy)]
pub(super) struct Slabs(NodeId);

impl Slabs {
    /// There is no room for the very last nodes'.
    pub(super) fn of(node: NodeId) -> Option<Self> {
        (node.index() < SLAB_ROOMS.len() / SLAB_ROOM).then_some(Self(node))
    }

    pub(super) fn room(self) -> Range<usize> {
        let start = SLAB_ROOMS.start + self.0.index() * SLAB_ROOM;
        start..start + SLAB_ROOM
    }

    fn with_directory<R>(self, code: impl FnOnce(&mut Directory) -> R) -> R {
        // SAFETY: see the module's invariant. Zeros are an empty directory.
        code(unsafe { &mut *(self.room().start as *mut Directory) })
    }

    /// An untouched block of `size` bytes, which the caller has charged for, if there is room.
    pub(super) fn carve(self, header: usize, size: usize) -> Option<usize> {
        NODES.set(NODES.get().max(self.0.0 + 1));
        self.with_directory(|directory| {
            if directory.headers[directory.latest] != header || directory.unused.len() < size {
                *directory.headers.get_mut(directory.latest + 1)? = header;
                directory.latest += 1;
                let start = self.room().start + directory.latest * SLAB;
                directory.unused = start..start + SLAB;
            }
            directory.unused.start += size;
            directory.charged += size;
            Some(directory.unused.start - size)
        })
    }

    /// Gives back the pages, and returns the bytes that were charged for them.
    ///
    /// # Safety
    /// Nothing may refer to any block again.
    pub(super) unsafe fn release(self) -> usize {
        if self.0.0 >= NODES.get() {
            return 0;
        }
        let charged = self.with_directory(|directory| directory.charged);
        // SAFETY: the caller's promise.
        unsafe { layout::discard(self.room()) };
        charged
    }
}

/// The start of the slab in which an address lies, and the header of its blocks.
///
/// # Safety
/// If the address is in the slabs' rooms, it must be in a block.
#[inline]
pub(super) unsafe fn find(address: usize) -> Option<(usize, usize)> {
    // SAFETY: see the module's invariant.
    let header = || unsafe {
        (*((address - address % SLAB_ROOM) as *const Directory)).headers[address / SLAB % SLABS]
    };
    SLAB_ROOMS.contains(&address).then(|| (address - address % SLAB, header()))
}

/// Stops charging for the pages of slabs that hold nothing but zeros, and returns how many bytes fewer are charged.
#[cold]
pub(super) fn recount() -> usize {
    let recount = |slabs: Slabs| {
        slabs.with_directory(|directory| {
            let carved = slabs.room().start + SLAB..directory.unused.start;
            let used = layout::used_pages(carved).map(|page| page.len()).sum();
            std::mem::replace(&mut directory.charged, used) as isize - used as isize
        })
    };
    (0..NODES.get()).map(|node| recount(Slabs(NodeId(node)))).sum::<isize>().max(0) as usize
}
