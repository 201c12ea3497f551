//! Asking the processor for the memory that the next few events will need. It changes no result.
//!
//! A datagram was last touched when it was sent, thousands of events ago, and so was its receiver. Reaching what
//! they hold is a chain of loads, so each link of the chain is asked for an event or two before the next.

use super::{NodeState, World};
use crate::queue::{FORESIGHT, Task};
use seedbed_node::{Stage, prefetch, prefetch_start};

/// A node's first fields are worth having early. A large node is not worth fetching whole.
const PROCESS_BYTES_MAX: usize = 2048;

impl World {
    #[inline]
    pub(super) fn prefetch_upcoming(&self) {
        let upcoming = self.queue.upcoming();
        let task = |ahead: usize| upcoming.len().checked_sub(ahead).map(|index| upcoming[index].task);
        match task(FORESIGHT) {
            Some(Task::Arrive(slot)) => prefetch(&self.flights[slot]),
            Some(Task::Timer(slot)) => prefetch(self.timers.slot(slot)),
            _ => {}
        }
        let arrival = |ahead| {
            let Task::Arrive(slot) = task(ahead)? else { return None };
            let flight = &self.flights[slot];
            Some((flight, self.nodes.get(flight.datagram.to?.index())?))
        };
        if let Some(process) = arrival(5).and_then(|(_, receiver)| receiver.process.as_deref()) {
            prefetch_start(process, PROCESS_BYTES_MAX);
        }
        if let Some((flight, receiver)) = arrival(8)
            && let Some(to) = flight.datagram.to
        {
            prefetch_start(receiver, NodeState::HOT_BYTES);
            self.timers.prefetch_node(to);
            if self.keeps_order() {
                self.network.order.prefetch((to, flight.datagram.from));
            }
            prefetch(flight.payload.as_slice());
        }
        if self.nodes_prefetch {
            for (ahead, stage) in [(3, Stage::First), (2, Stage::Second), (1, Stage::Third)] {
                if let Some((flight, receiver)) = arrival(ahead)
                    && let Some(process) = &receiver.process
                {
                    process.prefetch(flight.datagram.source, stage);
                }
            }
        }
    }
}
