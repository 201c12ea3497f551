//! How a datagram leaves its sender and gets its fate. From here until [`World::arrive`] it is named by its `slot` in the
//! network's table of flights.

mod departure;
mod groups;

pub(super) use departure::Departure;

use super::network::Passage;
use super::network::unheard::Kind;
use super::routes::TakenPort;
use super::state::World;
use crate::dice::Branch;
use crate::{Datagram, Loss};
use seedbed_format::{Conclusion, EventId, NodeId};
use seedbed_machine::address;
use seedbed_machine::effects::Send;
use std::net::SocketAddr;

impl World {
    /// Starts the flight of a datagram that the node has sent while it handled `event`. Its id descends from `cause`.
    #[inline]
    pub(super) fn send(&mut self, node: NodeId, event: EventId, cause: EventId, send: Send) {
        let Self { timeline, routes, turns, .. } = self;
        let Send { source, destination, label, payload, options } = send;
        let made_for = routes.made_for(destination);
        let id = turns.next_id(cause, Branch::Send, made_for);
        let (to, payload) = (routes.owner_given(destination, made_for), turns.bytes().get(payload));
        let length = payload.len() as u32;
        // Only the node itself sees its address in the mapped form.
        let mut source = if routes.address(node).is_ipv6() { address::unmapped(source) } else { source };
        // A node without a kernel names its usual address, whatever the destination's family.
        if source.ip().to_canonical().is_ipv4() != destination.ip().to_canonical().is_ipv4() {
            if !routes.families(node).include(destination.ip()) {
                return self.note_stray(node, destination);
            }
            source = routes.address_like(node, destination);
        }
        let datagram =
            Datagram { from: node, to, source, destination, label, length, sent: timeline.now(), tcp: None };
        if to.is_none() && routes.is_group(destination, node) {
            return self.send_to_group(id, event, cause, datagram, send.payload);
        }
        let Departure { datagram, receiver, inner_ports, mapping_ends, expires } =
            self.depart(datagram, options.hops, false);
        let Self { timeline, network, routes, turns, .. } = self;
        routes.note_source(source, &datagram);
        let slot =
            network.start_flight(id, cause, datagram, receiver, turns.bytes().get(send.payload), timeline);
        network.set_inner_ports(slot, inner_ports);
        if options.wants_errors {
            network.report_errors(slot, source.port());
        }
        if let Some(end) = mapping_ends.filter(|_| self.recorder.is_some()) {
            self.record_mapping(node, &format!("the mapping from {source} to {destination}"), id, end);
        }
        if made_for.is_none() {
            self.check_stray(destination);
        }
        self.launch(slot, event, expires);
        self.follow_taken_port();
        self.count_datagram(node, length as usize);
    }

    /// Takes a flight that has just started through its sender's uplink, and gives it its fate unless it `expires`.
    #[inline]
    pub(super) fn launch(&mut self, slot: u32, cause: EventId, expires: bool) {
        if self.impairments.are_any() {
            let datagram = self.network.flight(slot).datagram;
            let passage = self.network.enter_uplink(&datagram, &self.impairments);
            if !self.pass_uplink(slot, passage) {
                return;
            }
        }
        if expires {
            self.network.lose(slot, Loss::Unreachable, false, &mut self.timeline);
        } else {
            self.decide_fate(slot, cause);
        }
    }

    fn pass_uplink(&mut self, slot: u32, passage: Passage) -> bool {
        if !matches!(passage, Passage::Free) {
            self.record_queue();
        }
        self.network.pass_uplink(slot, passage, &self.impairments, &mut self.timeline)
    }

    /// If a send has just given a member a port of its home's NAT, makes it the receiver of what is on its way there.
    #[inline]
    pub(super) fn follow_taken_port(&mut self) {
        if let Some(port) = self.routes.taken_port.take() {
            self.hand_over(port);
        }
    }

    #[cold]
    fn hand_over(&mut self, port: TakenPort) {
        let (slots, member) = (self.network.bound_for(port), port.member);
        let handovers = self.network.hand_over(&slots, member);
        let (merged, mut is_any_caught) = (self.network.merged(&handovers, member), false);
        for slot in slots {
            is_any_caught |= self.network.readdress(slot, port, &self.routes, &mut self.timeline);
        }
        merged.into_iter().for_each(|ids| self.network.line_up(ids, &mut self.timeline));
        self.record_handovers(&handovers, member, is_any_caught);
    }

    /// Counts traffic for an address that no node has had, or whose family its sender lacks.
    #[cold]
    pub(super) fn note_stray(&mut self, from: NodeId, to: SocketAddr) {
        let kind = match address::is_ipv6(to) {
            _ if self.routes.families(from).include(to.ip()) => Kind::UnownedAddress,
            true => Kind::Ipv6,
            false => Kind::Ipv4,
        };
        self.network.unheard.count(kind, from, address::unmapped(to));
        self.check_stray(to);
    }

    /// Rejects the run if an address that no node has was meant to be one's all the same.
    #[cold]
    pub(super) fn check_stray(&mut self, to: SocketAddr) {
        if let Some(why) = self.routes.objection_to_stray(to) {
            self.conclusion.get_or_insert(Conclusion::Rejected(why));
        }
    }

    /// Counts a datagram that has reached nobody, if no node has had its destination.
    pub(super) fn note_if_unowned(&mut self, Datagram { from, destination, .. }: Datagram) {
        if !self.routes.has_been_given(destination) && !self.routes.is_group(destination, from) {
            self.note_stray(from, destination);
        }
    }

    /// Settles what becomes of a datagram that has just left. The scenario's gates come before the strategy.
    #[inline]
    pub(super) fn decide_fate(&mut self, slot: u32, cause: EventId) {
        if self.scheduler.is_silenced(self.now()) {
            return self.network.lose(slot, Loss::Dropped, false, &mut self.timeline);
        }
        let position = self.log().end();
        if self.network.apply_gates(slot, &self.routes, &mut self.timeline) {
            return self.record_gates(position);
        }
        if self.network.meets_loss_of_link(slot) {
            return self.network.lose(slot, Loss::Dropped, false, &mut self.timeline);
        }
        if self.network.flight(slot).receiver.is_none() {
            self.record_unowned(slot);
        }
        let Some(to) = self
            .network
            .flight(slot)
            .receiver
            .filter(|_| self.scheduler.is_strategy_active() && !self.network.is_repetition(slot))
        else {
            return self.network.transmit(slot, &mut self.timeline);
        };
        let mut moves = self.consult(|strategy, view, moves| {
            strategy.on_send(&view.describe_send(slot, to, cause), view, moves)
        });
        if self.recorder.is_some() {
            self.record_send(slot, to, &moves);
        }
        if self.network.flight(slot).datagram.tcp.is_some() {
            self.apply_stream_faults(slot, &moves);
        }
        let Self { timeline, network, routes, nodes, scheduler, .. } = self;
        scheduler.apply_fates(slot, &mut moves, nodes, routes, network, timeline);
        scheduler.make_moves(moves, cause, network, timeline);
    }
}
