//! Asking the processor for memory before it is needed. It changes no result.
//!
//! Among hundreds of nodes, a node's state has left the cache since its last turn. A turn would miss on the parts one
//! after another, and asking ahead lets the misses overlap. `journal/cost-of-a-turn.md` has the measurements.

use std::collections::VecDeque;

const CACHE_LINE: usize = 64;
/// No more of one value is fetched. A node may have thousands of sockets, or a large state of which a turn reads little.
const BYTES_MAX: usize = 4096;

/// How much of a node's state to fetch. Each stage follows the pointers in what the one before has fetched.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Depth {
    /// The node's entry in the table of nodes.
    Entry,
    /// The host's record of its boot.
    Boot,
    /// What that record points to.
    Parts,
    /// What its kernel and its heap point to.
    Kernel,
}

/// Starts fetching a value into the processor's cache, without reading it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let length = start.addr() % CACHE_LINE + size_of_val(value).min(BYTES_MAX);
    for line in 0..length.div_ceil(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * CACHE_LINE));
    }
}

/// Takes from a queue, and frees it if that leaves it empty. Among hundreds of nodes, a buffer that is kept has left the
/// processor's cache by its next use, while the allocator hands out one that has just been used.
pub fn take_first<T>(queue: &mut VecDeque<T>) -> Option<T> {
    let first = queue.pop_front()?;
    if queue.is_empty() {
        *queue = VecDeque::new();
    }
    Some(first)
}
