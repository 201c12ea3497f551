//! How often a machine may say that a port is closed.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::order::LinkEnds;
use seedbed_machine::process::ClosedPort;

/// A machine answers one peer this often, after a burst.
const INTERVAL: Duration = Duration::from_secs(1);

const BURST: u32 = 6;

#[derive(Default)]
pub(crate) struct ClosedPorts {
    /// The nodes whose machines have had power since their processes last ended.
    powered: FxHashSet<NodeId>,
    /// For each machine and peer, when it may answer a whole burst again.
    rested_at: FxHashMap<LinkEnds, VirtualTime>,
    /// Each answer on its way, with the start of the datagram that it is about.
    pub(super) returned: FxHashMap<EventId, (ClosedPort, Vec<u8>)>,
}

impl ClosedPorts {
    /// Notes whether the machine of a node that is down has power.
    pub fn set_powered(&mut self, node: NodeId, is_powered: bool) {
        _ = if is_powered { self.powered.insert(node) } else { self.powered.remove(&node) };
    }

    /// Whether the machine of a node that is down has power.
    pub fn is_powered(&self, node: NodeId) -> bool {
        self.powered.contains(&node)
    }

    /// The answer with this id, which is on its way.
    pub fn get(&self, answer: EventId) -> ClosedPort {
        self.returned[&answer].0
    }

    /// Takes that answer, and the bytes that come with it.
    pub fn take_returned(&mut self, answer: EventId) -> Option<(ClosedPort, Vec<u8>)> {
        self.returned.remove(&answer)
    }

    /// Uses up one answer on this link, if the machine has one left.
    pub(super) fn may_answer(&mut self, link: LinkEnds, now: VirtualTime) -> bool {
        let rested_at = self.rested_at.entry(link).or_default();
        let next = now.max(*rested_at) + INTERVAL;
        let is_allowed = next <= now + INTERVAL * BURST;
        if is_allowed {
            *rested_at = next;
        }
        is_allowed
    }
}
