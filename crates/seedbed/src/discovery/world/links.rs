//! When a fault last touched each pair of nodes. Sends never touch this table, so a calm storm does not pay for it.

use super::PerNode;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

/// When something last happened, if ever, in half the room of an `Option`: the instant after it, or zero.
#[derive(Clone, Copy, Default)]
struct Last(u64);

impl Last {
    fn at(time: VirtualTime) -> Last {
        Last(time.0.saturating_add(1))
    }

    fn is_since(self, start: VirtualTime) -> bool {
        self.0 > start.0
    }
}

/// Both directions between two nodes.
#[derive(Default)]
struct Link {
    /// The last fault other than a loss.
    faulted_at: Last,
    /// The last two losses, the latest first.
    lost_at: [Last; 2],
}

/// Every link that has been disturbed.
#[derive(Default)]
pub(super) struct Links {
    links: FxHashMap<(NodeId, NodeId), Link>,
    /// How many datagrams are held on each link that holds any.
    holding: FxHashMap<(NodeId, NodeId), u32>,
    /// For each node, the last time that any of its links was.
    latest: PerNode<Last>,
}

fn ends(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}

impl Links {
    pub fn is_holding(&self, one: NodeId, other: NodeId) -> bool {
        self.holding.contains_key(&ends(one, other))
    }

    pub fn hold(&mut self, one: NodeId, other: NodeId) {
        *self.holding.entry(ends(one, other)).or_default() += 1;
    }

    pub fn release(&mut self, one: NodeId, other: NodeId) {
        if let Some(count @ 2..) = self.holding.remove(&ends(one, other)) {
            self.holding.insert(ends(one, other), count - 1);
        }
    }

    /// Whether the faults from `start` on were more than this many losses, at most one.
    pub fn faulted_since(
        &self,
        one: NodeId,
        other: NodeId,
        start: VirtualTime,
        losses_survived: usize,
    ) -> bool {
        let faulted =
            |link: &Link| link.faulted_at.is_since(start) || link.lost_at[losses_survived].is_since(start);
        self.latest.get(one).is_some_and(|latest| latest.is_since(start))
            && self.links.get(&ends(one, other)).is_some_and(faulted)
    }

    pub fn disturb(&mut self, one: NodeId, other: NodeId, lost: bool, now: VirtualTime) {
        let now = Last::at(now);
        *self.latest.get_mut(one) = now;
        *self.latest.get_mut(other) = now;
        let link = self.links.entry(ends(one, other)).or_default();
        if lost {
            link.lost_at = [now, link.lost_at[0]];
        } else {
            link.faulted_at = now;
        }
    }
}
