//! Whether a node with a small cache of sessions can have had to forget one that it was still using.

use seedbed_node::VirtualTime;
use std::collections::VecDeque;
use std::net::SocketAddr;

/// A cache of the node's size, which forgets the session that has gone unused for longest.
#[derive(Default)]
pub(crate) struct Crowding {
    /// The address of each session and when the node last used it, the latest first.
    recent: VecDeque<(SocketAddr, VirtualTime)>,
}

impl Crowding {
    /// Notes a datagram to or from an address that `owners` nodes have had. A session belongs to an id and an address, and a
    /// datagram does not show its id, so this uses a session for each of them. If one had to be forgotten, says when the
    /// node had last used it.
    pub fn note_use(
        &mut self,
        to: SocketAddr,
        owners: usize,
        now: VirtualTime,
        limit: usize,
    ) -> Option<VirtualTime> {
        self.recent.retain(|&(addr, _)| addr != to);
        (0..owners).for_each(|_| self.recent.push_front((to, now)));
        let forgotten = self.recent.get(limit).map(|&(_, used_at)| used_at);
        self.recent.truncate(limit);
        forgotten
    }
}
