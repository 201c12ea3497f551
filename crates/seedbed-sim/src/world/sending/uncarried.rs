//! Whether traffic that the network does not carry would have reached a node.
//!
//! Only a node's kernel knows its sockets, so the world asks it: when the traffic leaves, and after each of the node's
//! turns for as long as the traffic could be on its way. No fault stops it, since senders try again.
//! Nothing here is logged, or has an id.

use crate::world::World;
use crate::world::network::unheard::{Kind, UnderWay};
use crate::{Datagram, NatKind, Uncarried, address};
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
        match traffic {
            Uncarried::LocalDial { has_listener: true, .. }
            | Uncarried::Ipv6Multicast { has_own_receiver: true, .. } => {
                self.network.unheard.note_missed(from, traffic, from);
            }
            Uncarried::LocalDial { .. } | Uncarried::Ipv6Multicast { leaves: false, .. } => {}
            Uncarried::Dial { to, from_port } => match self.punch(from, from_port, to) {
                Some((dialler, to, node)) => self.network.unheard.note_missed(dialler, dial(to), node),
                None => self.follow_dial(from, to),
            },
            Uncarried::Datagram(_) => {}
            Uncarried::Ipv6Multicast { to, .. } => {
                let under_way = UnderWay { from, traffic: Uncarried::Datagram(to) };
                self.network.unheard.keep_under_way(under_way, self.now() + self.network.latency_max());
                (0..self.nodes.len() as u32).for_each(|node| self.offer(under_way, NodeId(node)));
            }
        }
    }

    /// Takes a dial through the NATs on its way. If it completes a connection through one, this returns the node that has
    /// dialled that NAT, the address that it dialled, and the node inside.
    fn punch(&mut self, from: NodeId, port: u16, to: SocketAddr) -> Option<(NodeId, SocketAddr, NodeId)> {
        let mut source = self.routes.address(from).ip().to_canonical();
        if let Some(nat) = self.impairments.nat(from) {
            source = self.routes.nat_address(from);
            let (public, open_to) =
                ((source, port).into(), (nat.kind != NatKind::FullCone).then_some(to.ip()));
            if let Some(dialler) = self.network.punches.open(public, open_to, from) {
                return Some((dialler, public, from));
            }
        }
        let public = Some(to).filter(|&to| self.routes.is_of_a_nat(to))?;
        Some((from, public, self.network.punches.knock(public, source, from)?))
    }

    /// Looks for a listener at a node's own address, for as long as the dial could go on.
    fn follow_dial(&mut self, from: NodeId, to: SocketAddr) {
        let owner = self.routes.owner(to).or_else(|| self.routes.made_for(to));
        let Some(owner) = owner.filter(|_| !self.routes.is_of_a_nat(to)) else { return };
        let is_off = self.nodes.get(owner.index()).is_none_or(|node| !node.up)
            && !self.network.closed_ports.is_powered(owner);
        let is_cut = self.network.cuts().block(from, owner) || self.network.cuts().block(owner, from);
        let lifetime = if is_off || is_cut { DIAL_PATIENCE } else { self.network.latency_max() };
        let under_way = UnderWay { from, traffic: dial(to) };
        self.network.unheard.keep_under_way(under_way, self.now() + lifetime);
        self.offer(under_way, owner);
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
        let ip = self.routes.address(node).ip().to_canonical();
        for under_way in self.network.unheard.under_way_to(ip, self.timeline.now()) {
            self.offer(under_way, node);
        }
    }

    fn offer(&mut self, UnderWay { from, traffic }: UnderWay, node: NodeId) {
        if self.could_arrive(from, traffic, node) && self.turns.processes.would_receive(node, traffic) {
            self.network.unheard.note_missed(from, traffic, node);
        }
    }

    fn could_arrive(&self, from: NodeId, traffic: Uncarried, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|state| state.up)
            && match traffic {
                Uncarried::Dial { to, .. } => {
                    self.routes.leads_to(to, node)
                        && (!self.impairments.is_behind_nat(node) || self.routes.are_inside(from, node))
                }
                // The sender's own kernel has answered for its sockets.
                _ => node != from && self.routes.share_a_link(from, node),
            }
    }
}

/// A dial whose source no longer matters.
fn dial(to: SocketAddr) -> Uncarried {
    Uncarried::Dial { to, from_port: 0 }
}
