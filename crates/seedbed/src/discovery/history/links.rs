//! When a fault last touched each pair of nodes.

use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

/// What has happened to the datagrams between two nodes, in either direction.
#[derive(Default)]
struct PairFaults {
    /// The last fault other than a loss.
    faulted_at: Option<VirtualTime>,
    last_loss: Option<VirtualTime>,
    loss_before: Option<VirtualTime>,
    /// When a forged datagram last seemed to come this way. It also counts as a loss.
    forged_at: Option<VirtualTime>,
    /// How many datagrams are being held.
    held: u32,
    /// When the last of the delayed ones is due. On a link that keeps order, all others wait behind it.
    delayed_until: VirtualTime,
}

/// The faults of every pair of nodes that has had any.
#[derive(Default)]
pub(super) struct LinkFaults(FxHashMap<(NodeId, NodeId), PairFaults>);

fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}

impl LinkFaults {
    pub fn is_holding(&self, one: NodeId, other: NodeId, now: VirtualTime) -> bool {
        self.0.get(&pair(one, other)).is_some_and(|faults| faults.held > 0 || now < faults.delayed_until)
    }

    pub fn delay(&mut self, one: NodeId, other: NodeId, due: VirtualTime) {
        let faults = self.0.entry(pair(one, other)).or_default();
        faults.delayed_until = faults.delayed_until.max(due);
    }

    pub fn hold(&mut self, one: NodeId, other: NodeId) {
        self.0.entry(pair(one, other)).or_default().held += 1;
    }

    pub fn release(&mut self, one: NodeId, other: NodeId) {
        let faults = self.0.entry(pair(one, other)).or_default();
        faults.held = faults.held.saturating_sub(1);
    }

    /// Whether there has been a fault from `start` on. With `ignore_one_loss`, a single lost datagram does not count.
    pub fn faulted_since(
        &self,
        one: NodeId,
        other: NodeId,
        start: VirtualTime,
        ignore_one_loss: bool,
    ) -> bool {
        self.0.get(&pair(one, other)).is_some_and(|faults| {
            let loss = if ignore_one_loss { faults.loss_before } else { faults.last_loss };
            faults.faulted_at.max(loss).is_some_and(|latest| latest >= start)
        })
    }

    pub fn forge(&mut self, one: NodeId, other: NodeId, now: VirtualTime) {
        self.0.entry(pair(one, other)).or_default().forged_at = Some(now);
    }

    pub fn forged_since(&self, one: NodeId, other: NodeId, start: VirtualTime) -> bool {
        self.0.get(&pair(one, other)).is_some_and(|faults| faults.forged_at >= Some(start))
    }

    pub fn disturb(&mut self, one: NodeId, other: NodeId, lost: bool, now: VirtualTime) {
        let faults = self.0.entry(pair(one, other)).or_default();
        if lost {
            faults.loss_before = faults.last_loss.replace(now);
        } else {
            faults.faulted_at = Some(now);
        }
    }
}
