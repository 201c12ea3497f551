//! Datagrams for a NAT that several nodes share. Whom such a datagram is for can be settled while it travels.
//!
//! One for a port that has no mapping names no receiver, and travels on the link to its last user or the first member.
//! If a member's gate could catch it, its losses wait, and a strategy's copy is provisional. When a member takes a port, the
//! datagrams on their way there move to that member's link, and meet its loss, its latency and its gates.

use super::state::Network;
use crate::condition::pattern::Packets;
use crate::dice::{Branch, follow};
use crate::world::impairments::Impairments;
use crate::world::routes::{Routes, TakenPort};
use crate::world::timeline::Timeline;
use seedbed_format::log::{Datagram, Loss};
use seedbed_format::schedule::Fate;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::address;
use seedbed_machine::place::is_of_a_homes_nat;
use std::collections::{BTreeMap, BTreeSet};

/// The datagrams of one link that have moved to another.
pub(in crate::world) struct Handover {
    pub sender: NodeId,
    pub former_receiver: NodeId,
    /// Oldest first.
    pub slots: Vec<u32>,
    /// Whether nothing else was on its way on either link.
    pub is_alone: bool,
}

impl Network {
    /// Takes the receiver out of a datagram that is about to leave, if its NAT could yet lead it to any member.
    pub(in crate::world) fn leave_receiver_open(
        &mut self,
        datagram: &mut Datagram,
        routes: &Routes,
        impairments: &Impairments,
    ) {
        if let Some(members) = routes.rivals_for(datagram.destination)
            && impairments.port_behind(datagram).is_none()
        {
            datagram.to = None;
            members.clone_into(self.behind_nats.entry(datagram.destination.ip().to_canonical()).or_default());
        }
    }

    /// Whether a datagram whose receiver is open could come to match this pattern.
    #[cold]
    pub(super) fn could_match(&self, datagram: &Datagram, inner_ports: [u16; 2], packets: &Packets) -> bool {
        let mut members =
            self.behind_nats.get(&datagram.destination.ip().to_canonical()).into_iter().flatten();
        members.any(|&member| packets.matches(&Datagram { to: Some(member), ..*datagram }, None, inner_ports))
    }

    /// The datagrams that are on their way to a port and do not name its new user, oldest first.
    pub(in crate::world) fn bound_for(&self, port: TakenPort) -> Vec<u32> {
        let mut slots = Vec::from_iter(self.flights.under_way().filter(|&slot| {
            let Datagram { to, destination, tcp, .. } = self.flights[slot].datagram;
            (address::unmapped(destination), tcp.is_some()) == (port.address, port.is_tcp)
                && to != Some(port.member)
        }));
        slots.sort_by_key(|&slot| self.flights[slot].serial);
        slots
    }

    /// Puts them in the order of their links to that member.
    pub(in crate::world) fn hand_over(&mut self, slots: &[u32], member: NodeId) -> Vec<Handover> {
        let mut by_link = BTreeMap::<_, Vec<_>>::new();
        for &slot in slots.iter().filter(|&&slot| self.link(slot).1 != member) {
            by_link.entry(self.link(slot)).or_default().push(slot);
        }
        let mut handovers = Vec::new();
        for (old @ (sender, former_receiver), slots) in by_link {
            let new = (sender, member);
            let [on_old, on_new] = [old, new]
                .map(|link| self.flights.under_way().filter(|&slot| self.link(slot) == link).count());
            for order in [&mut self.order, &mut self.spared_order] {
                order.join(old, new);
                if on_old == slots.len() {
                    order.clear(old);
                }
            }
            if let Some(&until) = self.held_up_until.get(&old) {
                let own = self.held_up_until.entry(new).or_default();
                *own = until.max(*own);
            }
            let is_alone = on_old + on_new == slots.len();
            handovers.push(Handover { sender, former_receiver, slots, is_alone });
        }
        handovers
    }

    /// The datagrams that are on the links which these handovers have joined, for each link in the order of sending. Only those
    /// count whose time is settled by that order.
    pub(in crate::world) fn merged(&self, handovers: &[Handover], member: NodeId) -> Vec<Vec<EventId>> {
        let senders = BTreeSet::from_iter(handovers.iter().map(|it| it.sender));
        let of_sender = |sender| {
            let is_moved = |slot| handovers.iter().any(|it| it.sender == sender && it.slots.contains(&slot));
            let is_on_link = |&slot: &u32| is_moved(slot) || self.link(slot) == (sender, member);
            let mut slots = Vec::from_iter(
                self.flights.under_way().filter(is_on_link).filter(|&slot| self.is_queued(slot)),
            );
            slots.sort_by_key(|&slot| (self.flights[slot].datagram.sent, self.flights[slot].serial));
            slots.into_iter().map(|slot| self.flights[slot].id).collect()
        };
        senders.into_iter().map(of_sender).collect()
    }

    fn is_queued(&self, slot: u32) -> bool {
        let flight = &self.flights[slot];
        let is_plain = !flight.is_recalled && !flight.is_copy && flight.ready <= flight.datagram.sent;
        is_plain
            && flight.due.get().is_some()
            && self.keeps_order(slot)
            && self.may_overtake_until(slot).is_none()
    }

    /// Has each of those arrive after the one before it.
    pub(in crate::world) fn line_up(&mut self, ids: Vec<EventId>, timeline: &mut Timeline) {
        let mut earliest = VirtualTime::ZERO;
        for id in ids {
            let is_it = |&slot: &u32| self.flights[slot].id == id && self.is_queued(slot);
            let Some(slot) = self.flights.under_way().find(is_it) else { continue };
            let due = self.flights[slot].due.get().expect("it is queued");
            if due < earliest {
                self.order.keep_behind(self.link(slot), earliest);
                let slot = self.recall(slot);
                self.arrive_at(earliest, slot, timeline);
            }
            earliest = VirtualTime(due.max(earliest).0.saturating_add(1));
        }
    }

    /// Gives a datagram its receiver, and shows it to the gates that match it only now. Says whether a
    /// gate or the new link has had a part in its fate.
    pub(in crate::world) fn readdress(
        &mut self,
        mut slot: u32,
        TakenPort { member, local_port, .. }: TakenPort,
        routes: &Routes,
        timeline: &mut Timeline,
    ) -> bool {
        if self.flights[slot].is_recalled {
            return false;
        }
        let (before, former_latencies) = (self.gates_for(slot), self.latencies(slot).clone());
        self.flights[slot].inner_ports[1] = local_port;
        self.flights[slot].receiver = Some(member);
        self.flights[slot].name_receiver(member);
        let mut gates = self.gates_for(slot);
        let handovers = self.flights[slot].handovers.get_or_insert_default();
        handovers.gates.extend(before);
        gates.retain(|gate| !handovers.gates.contains(gate));
        handovers.gates.extend(&gates);
        let harms = std::mem::take(&mut handovers.harms);
        let has_awaited_gate = std::mem::take(&mut self.flights[slot].awaits_gate);
        let has_awaited_link = std::mem::take(&mut self.flights[slot].awaits_link);
        let is_lost = has_awaited_link && gates.is_empty() && self.is_lost_on_link(slot);
        if gates.is_empty() && !is_lost {
            let is_on_other_link = *self.latencies(slot) != former_latencies;
            if is_on_other_link {
                slot = self.retime(slot, timeline);
            }
            for harm in harms {
                let slot = if matches!(harm, Fate::Forge(..)) { slot } else { self.recall(slot) };
                self.harm(slot, harm, routes, timeline);
            }
            return has_awaited_gate || is_on_other_link;
        }
        // The strategy would not have been asked about it, so its copy goes.
        let copy_id = follow(self.flights[slot].id, Branch::Copy, 0);
        let copy =
            self.flights.under_way().find(|&copy| has_awaited_link && self.flights[copy].id == copy_id);
        for lost in copy.into_iter().chain(is_lost.then_some(slot)) {
            let lost = self.recall(lost);
            self.lose(lost, Loss::Dropped, false, timeline);
        }
        if is_lost {
            return true;
        }
        self.treat_again(slot, gates, routes, timeline);
        true
    }

    /// Has a datagram that has moved to another link take at least that link's latency, and returns its slot.
    fn retime(&mut self, slot: u32, timeline: &mut Timeline) -> u32 {
        let flight = &self.flights[slot];
        let (sent, is_gated) = (flight.datagram.sent, flight.ready > flight.datagram.sent);
        let Some(due) = flight.due.get() else {
            self.flights[slot].earliest = flight.earliest.max(sent + self.latencies(slot).start);
            return slot;
        };
        let latency = if is_gated { self.latencies(slot).start } else { self.base_latency(slot) };
        let mut time = due.max(sent + latency);
        if flight.is_copy || is_gated {
            time = self.earliest_arrival(slot, time);
        } else if self.keeps_order(slot) {
            time = self.take_place(slot, timeline.now(), time);
        }
        let slot = self.recall(slot);
        self.arrive_at(time, slot, timeline);
        slot
    }

    /// Whether its link loses a datagram that has just left. If its receiver is open, that waits for its handover.
    #[inline]
    pub(in crate::world) fn meets_loss_of_link(&mut self, slot: u32) -> bool {
        let flight = &mut self.flights[slot];
        flight.awaits_link = flight.datagram.to.is_none() && is_of_a_homes_nat(flight.datagram.destination);
        !flight.awaits_link && self.is_lost_on_link(slot)
    }

    /// Takes a datagram off its way, and returns its new slot. The old one waits for the arrival that has been queued.
    pub(super) fn recall(&mut self, slot: u32) -> u32 {
        let flight = &mut self.flights[slot];
        flight.is_recalled = true;
        let (payload, errors_to) = (flight.payload.clone(), flight.errors_to);
        let (id, datagram, receiver) = (flight.id, flight.datagram, flight.receiver);
        let new = self.flights.add(id, datagram, receiver, &payload);
        self.flights[new].errors_to = errors_to;
        self.flights[new].inner_ports = self.flights[slot].inner_ports;
        self.flights[new].is_copy = self.flights[slot].is_copy;
        self.flights[new].gate_copies = self.flights[slot].gate_copies;
        self.flights[new].handovers = self.flights[slot].handovers.take();
        self.flights[new].ready = self.flights[slot].ready;
        self.flights.leave_like(new, slot);
        if datagram.tcp.is_some() {
            let carried = self.segments.unload(slot);
            self.segments.load(new, carried.segment, carried.is_head);
        }
        new
    }
}
