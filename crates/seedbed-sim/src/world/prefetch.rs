//! Asking the processor for the memory that the next few events will need. It changes no result.
//!
//! A datagram was last touched when it was sent, thousands of events ago, and so was its receiver. Reaching what
//! they hold is a chain of loads, so each link of the chain is asked for an event or two before the next.

use super::{NodeState, World};
use crate::Datagram;
use crate::queue::{FORESIGHT, Task};
use seedbed_node::{Stage, prefetch, prefetch_start};

/// A node's first fields are worth having early. A large node is not worth fetching whole.
const PROCESS_BYTES_MAX: usize = 2048;

impl World {
    #[inline]
    pub(super) fn prefetch_upcoming(&self) {
        // Nodes that fetch their own state take the last three events. Otherwise later is faster.
        if self.nodes_prefetch {
            self.prefetch_from([FORESIGHT, 8, 5])
        } else {
            self.prefetch_from([8, 5, 3])
        }
    }

    /// Follows the chain from an event to its node's process, starting each link this many events ahead.
    #[inline(always)]
    fn prefetch_from(&self, [first, second, third]: [usize; 3]) {
        let upcoming = self.queue.upcoming();
        let task = |ahead: usize| upcoming.len().checked_sub(ahead).map(|index| upcoming[index].task);
        match task(first) {
            Some(Task::Arrive(slot)) => prefetch(&self.flights[slot]),
            Some(Task::Timer(slot)) => prefetch(self.timers.slot(slot)),
            _ => {}
        }
        let node = |ahead| match task(ahead)? {
            Task::Arrive(slot) => self.flights[slot].datagram.to,
            Task::Timer(slot) => Some(self.timers.get(slot)?.node),
            _ => None,
        };
        if let Some(process) = node(third).and_then(|node| self.nodes[node.index()].process.as_deref()) {
            prefetch_start(process, PROCESS_BYTES_MAX);
        }
        if let Some(node) = node(second) {
            prefetch_start(&self.nodes[node.index()], NodeState::HOT_BYTES);
            self.timers.prefetch_node(node);
            if let Some(Task::Arrive(slot)) = task(second) {
                let flight = &self.flights[slot];
                if self.keeps_order() {
                    self.network.order.prefetch((node, flight.datagram.from));
                }
                prefetch(flight.payload.as_slice());
            }
        }
        if self.nodes_prefetch {
            for (ahead, stage) in [(3, Stage::First), (2, Stage::Second), (1, Stage::Third)] {
                if let Some(Task::Arrive(slot)) = task(ahead)
                    && let Datagram { to: Some(to), source, .. } = &self.flights[slot].datagram
                    && let Some(process) = &self.nodes[to.index()].process
                {
                    process.prefetch(*source, stage);
                }
            }
        }
    }
}
