//! Which node an address leads to. `address.rs` has the numbering scheme.

use crate::address;
use seedbed_format::{NodeId, VirtualTime};
use std::net::SocketAddr;

#[derive(Default)]
pub(crate) struct Routes {
    /// For each declared node, how often it has moved and where it is now.
    nodes: Vec<(u32, SocketAddr)>,
}

impl Routes {
    /// Gives the node with the next number its first address.
    pub fn add_node(&mut self) {
        self.nodes.push((0, address::of(NodeId(self.nodes.len() as u32), 0)));
    }

    /// Gives the node an address that it has never had.
    pub fn relocate(&mut self, node: NodeId) {
        let moves = self.nodes[node.index()].0 + 1;
        self.nodes[node.index()] = (moves, address::of(node, moves));
    }

    /// Where the node is, or will be when it boots.
    #[inline]
    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.nodes[node.index()].1
    }

    /// The declared node that an address belongs to, whether or not the node is there now.
    #[inline]
    pub fn owner(&self, address: SocketAddr) -> Option<NodeId> {
        address::owner(address).filter(|node| node.index() < self.nodes.len())
    }

    /// The node that a datagram for this address reaches if it arrives now. No route expires with time yet, as the
    /// mapping of a NAT would.
    #[inline]
    pub fn resolve(&self, address: SocketAddr, _now: VirtualTime) -> Option<NodeId> {
        self.owner(address).filter(|&node| self.address(node).ip() == address.ip().to_canonical())
    }
}
