//! Which node an address leads to. `address.rs` has the numbering scheme.

use crate::{Datagram, address};
use seedbed_format::NodeId;
use seedbed_format::schedule::Forgery;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

#[derive(Default)]
pub(crate) struct Routes {
    /// For each declared node, how often it has moved and where it is now.
    nodes: Vec<(u32, SocketAddr)>,
    /// For each address that has changed hands, the last node to have it.
    reused: BTreeMap<IpAddr, NodeId>,
}

impl Routes {
    /// Gives the node with the next number its first address.
    pub fn add_node(&mut self) {
        self.nodes.push((0, address::of(NodeId(self.nodes.len() as u32), 0)));
    }

    /// Gives the node an address that it has never had.
    pub fn relocate(&mut self, node: NodeId) {
        let moves = self.nodes[node.index()].0 + 1;
        self.nodes[node.index()].0 = moves;
        self.assign(node, address::of(node, moves));
    }

    /// Gives each of two nodes the other's address.
    pub fn swap(&mut self, one: NodeId, other: NodeId) {
        for (node, address) in [(one, self.address(other)), (other, self.address(one))] {
            self.assign(node, address::unmapped(address));
        }
    }

    /// From now on the node knows addresses in their IPv4-mapped IPv6 form.
    pub fn map_address(&mut self, node: NodeId) {
        self.nodes[node.index()].1 = address::mapped(self.address(node));
    }

    fn assign(&mut self, node: NodeId, address: SocketAddr) {
        if self.owner(address) != Some(node) {
            self.reused.insert(address.ip(), node);
        }
        let is_mapped = self.address(node).is_ipv6();
        self.nodes[node.index()].1 = if is_mapped { address::mapped(address) } else { address };
    }

    /// Whether any node that the forgery names has been declared.
    pub fn can_forge(&self, forgery: Forgery) -> bool {
        forgery.node().is_none_or(|node| node.index() < self.nodes.len())
    }

    /// Where the node is, or will be when it boots. It need not have been declared.
    #[inline]
    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.nodes.get(node.index()).map_or_else(|| address::of(node, 0), |&(_, address)| address)
    }

    /// The address of the node's NAT.
    pub fn nat_address(&self, node: NodeId) -> IpAddr {
        address::public_ip(node)
    }

    /// Whether this is the address of a NAT.
    #[inline]
    pub fn is_of_a_nat(&self, address: SocketAddr) -> bool {
        address::is_public(address)
    }

    /// The node that this address was made for, which may be one that is declared later. Ids derive from this, so that a
    /// swap of addresses does not change them.
    #[inline]
    pub fn made_for(&self, address: SocketAddr) -> Option<NodeId> {
        address::owner(address)
    }

    /// The node that a datagram is for, which may be one that is declared later.
    #[inline]
    pub fn receiver(&self, datagram: &Datagram) -> Option<NodeId> {
        datagram.to.or_else(|| self.made_for(datagram.destination))
    }

    /// The declared node that an address belongs to, whether or not the node is there now.
    #[inline]
    pub fn owner(&self, address: SocketAddr) -> Option<NodeId> {
        let reused = self.reused.get(&address.ip().to_canonical()).copied();
        reused.or_else(|| address::owner(address).filter(|node| node.index() < self.nodes.len()))
    }

    /// The node that a datagram for this address reaches if it arrives now, unless a NAT stops it.
    #[inline]
    pub fn resolve(&self, address: SocketAddr) -> Option<NodeId> {
        self.owner(address).filter(|&node| {
            address::is_public(address)
                || self.address(node).ip().to_canonical() == address.ip().to_canonical()
        })
    }
}
