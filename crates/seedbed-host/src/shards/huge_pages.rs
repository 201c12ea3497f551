//! Joining the huge pages that a fork splits.
//!
//! The first store to a huge page that two processes share breaks it into small ones for good. Those pages hold what an
//! attempt made first, which is what it reads most. See `journal/the-serial-floor.md`.

use std::ops::Range;

use crate::seal::memory::heap::Heap;
use crate::seal::memory::layout;

/// They are joined after so many turns, and then whenever the number has grown fourfold.
const FIRST_JOIN: u64 = 1 << 12;
/// The world joins only so much of each heap. Where the pages are small, joining copies them, and no limit counts that.
const HEAP_BYTES_MAX: usize = 32 << 20;

pub(super) struct HugePages {
    /// What this process had in use at the fork.
    ranges: Vec<Range<usize>>,
    turns: u64,
    next_join: u64,
}

impl HugePages {
    /// For the world, which has just forked.
    pub(super) fn of_world() -> Self {
        let heaps = [(layout::SIMULATORS_HEAP, Heap::SIMULATOR), (layout::CHECKS_HEAP, Heap::CHECKS)];
        Self::of(heaps.map(|([_, reserve], heap)| {
            reserve.start..heap.reserve().start.min(reserve.start + HEAP_BYTES_MAX)
        }))
    }

    /// For a shard that runs these nodes. It leaves the world's heaps alone, since joining small pages copies them.
    pub(super) fn of_shard(nodes: Range<u32>) -> Self {
        Self::of(layout::packed_memory_of(nodes))
    }

    fn of(ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        Self { ranges: Vec::from_iter(ranges), turns: 0, next_join: FIRST_JOIN }
    }

    #[inline]
    pub(super) fn count_turn(&mut self) {
        self.turns += 1;
        if self.turns == self.next_join {
            self.next_join *= 4;
            self.ranges.iter().cloned().for_each(layout::join_huge_pages);
        }
    }
}
