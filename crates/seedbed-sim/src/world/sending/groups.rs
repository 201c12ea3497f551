//! Multicast and broadcast. A send becomes one flight for each of the sender's neighbours, with an id and a fate of its own.
//!
//! As on a link whose switch does not follow memberships, every neighbour gets one, and its machine decides on arrival
//! whether anything there listens. So the world knows nothing of groups, and a send depends on no other node's state.

use crate::Datagram;
use crate::dice::{Branch, follow};
use crate::world::state::World;
use seedbed_format::{EventId, NodeId};
use seedbed_machine::bytes::Span;

impl World {
    /// Sends a datagram, whose id is `send`, to every neighbour that has its family. The other parameters are those of [`World::send`].
    #[cold]
    pub(super) fn send_to_group(
        &mut self,
        send: EventId,
        event: EventId,
        cause: EventId,
        datagram: Datagram,
        payload: Span,
    ) {
        let Datagram { from, destination, length, .. } = datagram;
        self.network.unheard.count_for_group(from, destination);
        let (count, bytes) = self.usage.sent_to_groups.entry(from).or_default();
        (*count, *bytes) = (*count + 1, *bytes + u64::from(length));
        // It is one packet until it has left.
        let passage = self.network.enter_uplink(&datagram, &self.impairments);
        for to in (0..self.nodes.len() as u32).map(NodeId) {
            if to != from
                && self.nodes[to.index()].present
                && self.routes.share_a_link(from, to)
                && self.routes.families(to).include(destination.ip())
            {
                let Self { timeline, network, turns, .. } = self;
                let (id, datagram) =
                    (follow(send, Branch::Send, to.0.into()), Datagram { to: Some(to), ..datagram });
                let slot =
                    network.start_flight(id, cause, datagram, Some(to), turns.bytes().get(payload), timeline);
                if self.pass_uplink(slot, passage) {
                    self.decide_fate(slot, event);
                }
            }
        }
        self.count_datagram(from, length as usize);
    }
}
