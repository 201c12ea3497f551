//! Asking the processor for memory before it is needed.

const CACHE_LINE: usize = 64;

/// Starts bringing `value` into the cache, without waiting for it. See [`Node::prefetch`](crate::Node::prefetch).
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_start(value, usize::MAX);
}

/// [`prefetch`] for no more than the first `bytes_max` of `value`.
#[inline]
pub fn prefetch_start<T: ?Sized>(value: &T, bytes_max: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let (mut line, end) =
        (start.wrapping_sub(start.addr() % CACHE_LINE), start.addr() + size_of_val(value).min(bytes_max));
    while line.addr() < end {
        branches::prefetch_read_data::<u8, 0>(line);
        line = line.wrapping_add(CACHE_LINE);
    }
}

/// How far [`Node::prefetch`](crate::Node::prefetch) can read without waiting for memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The node's own fields.
    First,
    /// Also what the first stage asked for.
    Second,
    /// Also what the second asked for. The datagram is the next event.
    Third,
}
