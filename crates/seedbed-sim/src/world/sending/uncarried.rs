//! Whether traffic that the network does not carry would have reached a node.
//!
//! Only a node's kernel knows its sockets, so the world asks it: when the traffic leaves, and after each of the node's
//! turns for as long as the traffic could be on its way. Faults and partitions are ignored, since senders try again.
//! Nothing here is logged, or has an id.

use crate::world::World;
use crate::world::network::unheard::{Kind, UnderWay};
use crate::{Datagram, Uncarried, address};
use seedbed_format::NodeId;
use std::net::SocketAddr;
use std::time::Duration;

/// For how long Linux repeats a SYN that nothing answers.
const DIAL_PATIENCE: Duration = Duration::from_secs(131);

impl World {
    #[cold]
    pub(in crate::world) fn note_uncarried(&mut self, from: NodeId, traffic: Uncarried) {
        let kind = Kind::of(traffic);
        self.network.unheard.count(kind, from, traffic.destination());
        if self.network.unheard.is_missed(kind) {
            return;
        }
        let to = match traffic {
            Uncarried::LocalDial { has_listener: true, .. } => {
                return self.network.unheard.note_missed(from, traffic, from);
            }
            Uncarried::LocalDial { .. } => return,
            Uncarried::Dial(to) => match self.routes.owner(to).or_else(|| self.routes.made_for(to)) {
                None => return,
                owner => owner,
            },
            // No node has an IPv6 address.
            Uncarried::Datagram(to) if to.is_ipv6() && !to.ip().is_multicast() => return,
            Uncarried::Datagram(_) => None,
        };
        let under_way = UnderWay { to, from, traffic };
        let is_unanswered = to.is_some_and(|to| {
            self.nodes.get(to.index()).is_none_or(|node| !node.up)
                && !self.network.closed_ports.is_powered(to)
        });
        let lifetime = if is_unanswered { DIAL_PATIENCE } else { self.network.latency_max() };
        self.network.unheard.keep_under_way(under_way, self.now() + lifetime);
        let nodes = to.map_or(0..self.nodes.len() as u32, |to| to.0..to.0 + 1);
        nodes.map(NodeId).for_each(|node| self.offer(under_way, node));
    }

    /// Counts a datagram whose destination no node has had.
    #[cold]
    pub(in crate::world) fn note_unowned(&mut self, Datagram { from, destination, .. }: Datagram) {
        let destination = address::unmapped(destination);
        // A node that has no kernel sends these like any other.
        if destination.is_ipv6() || destination.ip().is_multicast() {
            self.note_uncarried(from, Uncarried::Datagram(destination));
        } else {
            self.network.unheard.count(Kind::UnownedAddress, from, destination);
        }
    }

    /// Asks a node whose code has just run, and may have opened a socket, about all that could arrive now.
    #[cold]
    pub(in crate::world) fn offer_uncarried(&mut self, node: NodeId) {
        for under_way in self.network.unheard.under_way_to(node, self.timeline.now()) {
            self.offer(under_way, node);
        }
    }

    fn offer(&mut self, UnderWay { from, traffic, .. }: UnderWay, node: NodeId) {
        if let Some(arriving) = self.as_it_would_arrive(from, traffic, node)
            && self.turns.processes.would_receive(node, arriving)
        {
            self.network.unheard.note_missed(from, traffic, node);
        }
    }

    /// The traffic as the node's machine would see it, if it could get there.
    fn as_it_would_arrive(&self, from: NodeId, traffic: Uncarried, node: NodeId) -> Option<Uncarried> {
        self.nodes.get(node.index()).filter(|state| state.up)?;
        match traffic {
            Uncarried::Dial(to) => {
                // A NAT lets a dial in if the node dials too, so the question is only whether it listens.
                let is_hidden = self.impairments.is_behind_nat(node);
                let is_let_in = if self.routes.is_of_a_nat(to) {
                    is_hidden
                } else {
                    !is_hidden || self.routes.are_inside(from, node)
                };
                let own = SocketAddr::new(self.routes.address(node).ip().to_canonical(), to.port());
                (is_let_in && self.routes.leads_to(to, node)).then_some(Uncarried::Dial(own))
            }
            // The sender's own kernel has given its sockets their copies, except over IPv6.
            _ if node == from => traffic.destination().is_ipv6().then_some(traffic),
            _ => self.routes.share_a_link(from, node).then_some(traffic),
        }
    }
}
