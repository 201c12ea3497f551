//! Asking the processor for the datagrams that arrive next. It changes no result.
//!
//! A datagram was last touched when it was sent, thousands of events ago, so it has left the cache.
//! `journal/one-order.md` has the measurements.

use super::Network;
use crate::queue::{LOOKAHEAD, Task};
use crate::world::timeline::Timeline;

const CACHE_LINE: usize = 64;

impl Network {
    /// Prefetches a flight that arrives soon, and the payload of a nearer one, which an earlier call prefetched.
    #[inline]
    pub fn prefetch_arrivals(&self, timeline: &Timeline) {
        let flight = |ahead| match timeline.upcoming(ahead)?.task {
            Task::Arrive(slot) => Some(&self.flights[slot]),
            _ => None,
        };
        if let Some(flight) = flight(LOOKAHEAD - 1) {
            prefetch(flight);
        }
        if let Some(flight) = flight(LOOKAHEAD / 3) {
            prefetch(flight.payload.as_slice());
        }
    }
}

#[inline]
fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line in 0..=size_of_val(value).div_ceil(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * CACHE_LINE));
    }
}
