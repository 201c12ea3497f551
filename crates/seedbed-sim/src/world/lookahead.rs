//! [Prefetching](seedbed_machine::prefetch) the datagrams that arrive next, and the nodes that they are for.
//!
//! A datagram was last touched when it was sent, thousands of events ago. `journal/one-order.md` has the measurements.

use super::state::World;
use crate::Datagram;
use crate::queue::{LOOKAHEAD, Task};
use seedbed_machine::messages::Hint;
use seedbed_machine::prefetch::{Depth, prefetch};

/// With fewer nodes, looking ahead costs more than it saves.
const NODES_MIN: usize = 32;

impl World {
    /// The datagrams that will probably arrive next, as far as they have been fetched.
    #[inline]
    pub fn upcoming_arrivals(&self) -> impl Iterator<Item = &Datagram> {
        (0..LOOKAHEAD).map_while(|ahead| self.timeline.upcoming(ahead)).filter_map(|due| match due.task {
            Task::Arrive(slot) => Some(&self.network.flight(slot).datagram),
            _ => None,
        })
    }

    /// Takes several arrivals one stage further. Each stage reads only what an earlier call has fetched.
    #[inline]
    pub(super) fn prefetch_arrivals(&mut self) {
        if self.nodes.len() < NODES_MIN {
            return;
        }
        self.timeline.look_ahead();
        let flight = |ahead| match self.timeline.upcoming(ahead)?.task {
            Task::Arrive(slot) => Some(self.network.flight(slot)),
            _ => None,
        };
        if let Some(flight) = flight(LOOKAHEAD - 1) {
            prefetch(flight);
        }
        if let Some(flight) = flight(LOOKAHEAD / 3) {
            prefetch(flight.payload.as_slice());
        }
        for (ahead, depth) in [(3, Depth::Entry), (2, Depth::Boot), (1, Depth::Parts), (0, Depth::Kernel)] {
            let receiver = self.timeline.upcoming(ahead).and_then(|due| match due.task {
                Task::Arrive(slot) => self.network.flight(slot).datagram.to,
                Task::Timer(node, _) | Task::Sync(node) => Some(node),
                _ => None,
            });
            let Some(node) = receiver.filter(|node| node.index() < self.nodes.len()) else { continue };
            if depth == Depth::Entry {
                prefetch(&self.nodes[node.index()]);
            }
            self.turns.processes.prefetch(node, Hint::Turn(depth));
        }
    }
}
