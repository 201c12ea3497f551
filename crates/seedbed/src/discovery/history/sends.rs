//! When one boot of a node last sent to each peer.

use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

/// It is seldom read, so sends are filed this many at a time, which lets their cache misses overlap.
const BATCH: usize = 64;

#[derive(Default)]
pub(crate) struct LastSends {
    unfiled: Vec<(NodeId, VirtualTime)>,
    by_peer: FxHashMap<NodeId, VirtualTime>,
}

impl LastSends {
    pub fn note(&mut self, peer: NodeId, now: VirtualTime) {
        if self.unfiled.len() == BATCH {
            self.by_peer.extend(self.unfiled.drain(..));
        }
        self.unfiled.push((peer, now));
    }

    /// Whether something has left for the peer at this instant.
    pub fn has_just_sent(&self, peer: NodeId, now: VirtualTime) -> bool {
        self.unfiled.contains(&(peer, now)) || self.by_peer.get(&peer) == Some(&now)
    }

    pub fn prefetch(&self) {
        self.unfiled.last().into_iter().for_each(seedbed_sim::prefetch::prefetch);
    }

    /// Gives each peer's time, and forgets them all.
    pub fn take(&mut self) -> FxHashMap<NodeId, VirtualTime> {
        self.by_peer.extend(self.unfiled.drain(..));
        std::mem::take(&mut self.by_peer)
    }
}
