//! Copies of a datagram that have other bytes, another source or another destination.
//!
//! A datagram itself never changes, so that every reader of the log sees what was sent. One that is damaged on its way
//! is lost, and a damaged copy travels in its place.

use super::state::Network;
use crate::Loss;
use crate::dice::{Branch, follow};
use crate::record::RecordKind;
use crate::world::routes::Routes;
use crate::world::timeline::Timeline;
use seedbed_format::schedule::{Damage, Forgery};
use std::net::SocketAddr;

impl Network {
    /// Makes the forged copy with this number, from 1, and returns its slot. It is not yet on its way.
    pub(in crate::world) fn forge(
        &mut self,
        slot: u32,
        number: u64,
        forgery: Forgery,
        decided: bool,
        routes: &Routes,
        timeline: &mut Timeline,
    ) -> u32 {
        let original = &self.flights[slot];
        let (id, mut datagram, mut payload) = (original.id, original.datagram, original.payload.clone());
        match forgery {
            Forgery::Damaged(damage) => damage.apply(&mut payload),
            Forgery::From(node) => {
                datagram.source =
                    routes.same_service(node, (Some(datagram.from), datagram.source), datagram.to);
            }
            Forgery::To(node) => {
                let like =
                    routes.same_service(node, (datagram.to, datagram.destination), Some(datagram.from));
                // It keeps its family, and has the form in which that node knows its address.
                let known = SocketAddr::new(routes.address(node).ip(), like.port());
                datagram.destination =
                    if seedbed_machine::address::unmapped(known) == like { known } else { like };
                datagram.to = Some(node);
            }
        }
        datagram.length = payload.len() as u32;
        let copy = self.flights.add(
            follow(id, Branch::Forge, number),
            datagram,
            routes.receiver(&datagram),
            &payload,
        );
        self.flights[copy].is_copy = true;
        self.flights.leave_like(copy, slot);
        let ([from, to], forged) = (self.flights[slot].inner_ports, self.flights[copy].inner_ports);
        self.flights[copy].inner_ports = match forgery {
            Forgery::Damaged(_) => [from, to],
            Forgery::From(_) => [forged[0], to],
            Forgery::To(_) => [from, forged[1]],
        };
        timeline.record_datagram(
            &self.flights[copy],
            Some(id),
            datagram.from,
            decided,
            RecordKind::Forge(copy, forgery),
        );
        copy
    }

    /// Sends a damaged copy on its way in place of the datagram.
    pub(in crate::world) fn damage(
        &mut self,
        slot: u32,
        damage: Damage,
        decided: bool,
        routes: &Routes,
        timeline: &mut Timeline,
    ) {
        let copy = self.forge(slot, 0, Forgery::Damaged(damage), decided, routes, timeline);
        self.transmit(copy, timeline);
        self.lose(slot, Loss::Damaged, false, timeline);
    }
}
