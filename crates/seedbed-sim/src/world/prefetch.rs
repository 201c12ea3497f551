//! Asking the processor for the memory that the next few events will need. It changes no result.
//!
//! A datagram was last touched when it was sent, thousands of events ago, and so was its receiver. Reaching them
//! is a chain of three loads, so each link of the chain is asked for a few events before the next.

use super::World;
use crate::queue::Task;

const CACHE_LINE: usize = 64;
/// A node's first fields are worth having early. A large node is not worth fetching whole.
const PROCESS_BYTES_MAX: usize = 1024;

impl World {
    #[inline]
    pub(super) fn prefetch_upcoming(&self) {
        let upcoming = self.queue.upcoming();
        let task = |ahead: usize| upcoming.len().checked_sub(ahead).map(|index| upcoming[index].task);
        match task(6) {
            Some(Task::Arrive(slot)) => prefetch(self.network.flight(slot), usize::MAX),
            Some(Task::Timer(slot)) => prefetch(self.timers.slot(slot), usize::MAX),
            _ => {}
        }
        let flight = |ahead| {
            if let Task::Arrive(slot) = task(ahead)? { Some(self.network.flight(slot)) } else { None }
        };
        let receiver = |ahead| self.nodes.get(flight(ahead)?.datagram.to?.index());
        if let Some((flight, receiver)) = flight(3).zip(receiver(3)) {
            prefetch(flight.payload.as_slice(), usize::MAX);
            prefetch(receiver, usize::MAX);
        }
        if let Some(process) = receiver(1).and_then(|receiver| receiver.process.as_deref()) {
            prefetch(process, PROCESS_BYTES_MAX);
        }
    }
}

#[inline]
fn prefetch<T: ?Sized>(value: &T, bytes_max: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % CACHE_LINE;
    for offset in (0..skew + size_of_val(value).min(bytes_max)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}
