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
    let (start, length) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(bytes_max));
    let fetch = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    // The steps depend on the length alone, not on the address, so the processor can predict their number.
    (0..length.div_ceil(CACHE_LINE)).for_each(|line| fetch(line * CACHE_LINE));
    fetch(length.saturating_sub(1));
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
