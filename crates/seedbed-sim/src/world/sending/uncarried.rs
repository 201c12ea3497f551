//! Whether traffic that the network does not carry would have reached a node.
//!
//! Only a node's kernel knows its sockets, so the world asks it: when the traffic leaves, and after each of the node's
//! turns for as long as the traffic could be on its way. No fault stops it, since senders try again.
//! Nothing here is logged, or has an id.

use crate::world::World;
use crate::world::network::unheard::{Kind, UnderWay};
use crate::{Datagram, Uncarried, address};
use seedbed_format::NodeId;

impl World {
    #[cold]
    pub(in crate::world) fn note_uncarried(&mut self, from: NodeId, traffic: Uncarried) {
        let kind = Kind::of(traffic);
        self.network.unheard.count(kind, from, traffic.destination());
        if self.network.unheard.is_missed(kind) {
            return;
        }
        match traffic {
            Uncarried::Ipv6Multicast { has_own_receiver: true, .. } => {
                self.network.unheard.note_missed(from, traffic, from);
            }
            Uncarried::Ipv6Multicast { leaves: false, .. } => {}
            Uncarried::Datagram(_) => {}
            Uncarried::Ipv6Multicast { to, .. } => {
                let under_way = UnderWay { from, traffic: Uncarried::Datagram(to) };
                self.network.unheard.keep_under_way(under_way, self.now() + self.network.latency_max());
                (0..self.nodes.len() as u32).for_each(|node| self.offer(under_way, NodeId(node)));
            }
        }
    }

    /// Counts a datagram that has reached nobody, if no node has had its destination.
    pub(in crate::world) fn note_if_unowned(&mut self, Datagram { from, destination, .. }: Datagram) {
        if !self.routes.has_been_given(destination) && !self.routes.is_group(destination, from) {
            self.note_uncarried(from, Uncarried::Datagram(address::unmapped(destination)));
        }
    }

    /// Asks a node whose code has just run, and may have opened a socket, about all that could arrive now.
    #[cold]
    pub(in crate::world) fn offer_uncarried(&mut self, node: NodeId) {
        for under_way in self.network.unheard.under_way(self.timeline.now()) {
            self.offer(under_way, node);
        }
    }

    fn offer(&mut self, UnderWay { from, traffic }: UnderWay, node: NodeId) {
        if self.could_arrive(from, node) && self.turns.processes.would_receive(node, traffic) {
            self.network.unheard.note_missed(from, traffic, node);
        }
    }

    /// The sender's own kernel has answered for its sockets.
    fn could_arrive(&self, from: NodeId, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|state| state.up)
            && node != from
            && self.routes.share_a_link(from, node)
    }
}
