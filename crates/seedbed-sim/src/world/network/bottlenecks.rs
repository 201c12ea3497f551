//! The queues of narrow links. A packet joins its sender's before it gets its fate, and its receiver's when it arrives.
//!
//! Its stay is settled as it joins. So a queue outlives its [`Bottleneck`](crate::Bottleneck) and its node's crash, as a modem's would, and
//! later packets wait behind what is left of it.

use super::state::{Network, TICK};
use crate::record::RecordKind;
use crate::world::impairments::Impairments;
use crate::world::timeline::Timeline;
use seedbed_format::bottleneck::{Direction, Stay};
use seedbed_format::log::{Datagram, Loss};
use seedbed_format::{NodeId, VirtualTime};
use seedbed_machine::wire;

/// What a node's link does to a packet.
#[derive(Clone, Copy)]
pub(in crate::world) enum Passage {
    Free,
    Queued(Stay),
    Full,
}

impl Network {
    /// Whether a packet that comes at `time` meets a queue in this direction of the node's link.
    #[inline]
    pub(in crate::world) fn is_narrow(
        &self,
        node: NodeId,
        direction: Direction,
        impairments: &Impairments,
        time: VirtualTime,
    ) -> bool {
        impairments.are_any()
            && (impairments.bottleneck(node, direction).is_some()
                || self.queues.free_at(node, direction) > time)
    }

    /// Takes a packet's place in the queue of its sender's uplink.
    #[inline]
    pub(in crate::world) fn enter_uplink(
        &mut self,
        datagram: &Datagram,
        impairments: &Impairments,
    ) -> Passage {
        let Datagram { from, to, sent, .. } = *datagram;
        if !self.is_narrow(from, Direction::Up, impairments, sent) || to == Some(from) {
            return Passage::Free;
        }
        self.enter(datagram, from, Direction::Up, impairments, sent)
    }

    /// Gives a flight that has just started the passage of its packet and its sender's MTU, and says whether it goes on.
    #[inline]
    pub(in crate::world) fn pass_uplink(
        &mut self,
        slot: u32,
        passage: Passage,
        impairments: &Impairments,
        timeline: &mut Timeline,
    ) -> bool {
        let flight = &mut self.flights[slot];
        flight.sender_mtu = impairments.interface_mtu(flight.datagram.from);
        match passage {
            Passage::Free => {}
            Passage::Queued(stay) => {
                flight.leaves = timeline.now() + stay.time;
                let kind = RecordKind::Queue(slot, Direction::Up, stay);
                timeline.record_datagram(flight, None, flight.datagram.from, false, kind);
            }
            Passage::Full => self.lose_to_congestion(slot, Loss::UplinkFull, timeline),
        }
        !matches!(passage, Passage::Full)
    }

    /// Whether a flight that reaches `to` at `time` has yet to pass that node's downlink.
    #[inline]
    pub(in crate::world) fn meets_downlink(
        &self,
        slot: u32,
        to: NodeId,
        impairments: &Impairments,
        time: VirtualTime,
    ) -> bool {
        self.is_narrow(to, Direction::Down, impairments, time)
            && !self.flights[slot].is_in_downlink
            && self.flights[slot].datagram.from != to
    }

    /// Has such a flight arrive again once it has passed, or loses it.
    #[cold]
    pub(in crate::world) fn enter_downlink(
        &mut self,
        slot: u32,
        to: NodeId,
        impairments: &Impairments,
        timeline: &mut Timeline,
    ) {
        let datagram = self.flights[slot].datagram;
        let Passage::Queued(stay) = self.enter(&datagram, to, Direction::Down, impairments, timeline.now())
        else {
            return self.lose_to_congestion(slot, Loss::DownlinkFull, timeline);
        };
        self.flights[slot].is_in_downlink = true;
        timeline.record_datagram(
            &self.flights[slot],
            None,
            to,
            false,
            RecordKind::Queue(slot, Direction::Down, stay),
        );
        self.arrive_at(timeline.now() + stay.time, slot, timeline);
    }

    fn enter(
        &mut self,
        datagram: &Datagram,
        node: NodeId,
        direction: Direction,
        impairments: &Impairments,
        now: VirtualTime,
    ) -> Passage {
        let (free_at, length) = (self.queues.free_at(node, direction), datagram.length);
        let bytes = match datagram.tcp {
            Some(_) => wire::tcp_size(length, datagram.destination),
            None => wire::udp_size(length, datagram.destination),
        };
        let bottleneck = self.queues.corrected(node, direction, impairments, now);
        let stay = match bottleneck {
            Some(link) => link
                .admit(bytes, now, free_at)
                .map(|stay| Stay { ahead: self.queues.bytes(node, direction, now), ..stay }),
            None => Some(Stay { ahead: 0, time: free_at - now + TICK }),
        };
        let rate = bottleneck.map(|link| link.rate);
        stay.inspect(|stay| self.queues.add(node, direction, rate, now, now + stay.time))
            .map_or(Passage::Full, Passage::Queued)
    }

    fn lose_to_congestion(&mut self, slot: u32, loss: Loss, timeline: &mut Timeline) {
        if self.flights[slot].datagram.tcp.is_some() {
            self.segments.get(slot).has_met_full_queue = true;
        }
        self.lose(slot, loss, false, timeline);
    }

    /// The first time from `wanted` on at which a flight can arrive, given its stay in its sender's uplink.
    #[inline]
    pub(super) fn after_uplink(&self, slot: u32, wanted: VirtualTime) -> VirtualTime {
        let flight = &self.flights[slot];
        if flight.leaves > flight.datagram.sent {
            wanted.max(flight.leaves + self.latencies(slot).start)
        } else {
            wanted
        }
    }
}
