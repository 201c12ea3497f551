//! The first steps of a datagram or a segment: through its sender's NAT, and as far as its time to live allows.

use crate::world::state::World;
use crate::{Datagram, ROUTERS};
use seedbed_format::{NodeId, VirtualTime};

pub(in crate::world) struct Departure {
    /// As the network sees it.
    pub datagram: Datagram,
    pub receiver: Option<NodeId>,
    /// The ports of its sender and its receiver, as they themselves know them.
    pub inner_ports: [u16; 2],
    /// When its sender's NAT forgets it.
    pub mapping_ends: Option<VirtualTime>,
    /// Whether its time to live runs out on the way.
    pub expires: bool,
}

impl World {
    /// `hops` is its time to live, if the node has chosen one. Only a segment can be of an established connection.
    #[inline]
    pub(in crate::world) fn depart(
        &mut self,
        mut datagram: Datagram,
        hops: Option<u8>,
        is_established: bool,
    ) -> Departure {
        let Self { network, routes, impairments, .. } = self;
        let Datagram { from, source, destination, .. } = datagram;
        let (receiver, mut mapping_ends) = (routes.receiver(&datagram), None);
        let mut inner_ports = [source.port(), destination.port()];
        if impairments.are_any() {
            inner_ports[1] = impairments.port_behind(&datagram).unwrap_or(destination.port());
            network.leave_receiver_open(&mut datagram, routes, impairments);
        }
        let is_routed = || {
            let has_own_nat = |node| impairments.is_behind_nat(node) && routes.home(node).is_none();
            !routes.is_in_subnet_of(from, destination) || has_own_nat(from)
        };
        let hops = hops.filter(|_| is_routed()).unwrap_or(u8::MAX);
        if impairments.are_any() && hops > 1 {
            let spared = network.spared_for(&datagram, receiver, inner_ports);
            mapping_ends = impairments.translate_source(&mut datagram, spared, is_established, routes);
        }
        Departure { datagram, receiver, inner_ports, mapping_ends, expires: hops <= ROUTERS }
    }
}
