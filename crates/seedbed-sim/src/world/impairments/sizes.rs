//! Which datagrams are too long for a path, or for their receiver's interface.

use super::{Impairments, Machine};
use crate::faults::Faults;
use crate::flights::Flight;
use seedbed_format::NodeId;
use seedbed_format::log::{Datagram, Loss};
use seedbed_format::schedule::Impairment;
use seedbed_machine::wire::{self, USUAL_MTU};

impl Machine {
    /// The lower of the scenario's MTU and a strategy's, unless the datagram is spared that.
    fn mtu(&self, spared: Faults) -> Option<u32> {
        let latest = |is_fault| {
            self.active.iter().rev().find_map(|active| match active.impairment {
                Impairment::Mtu(bytes) if active.lasts.is_fault() == is_fault => Some(u32::from(bytes)),
                _ => None,
            })
        };
        latest(false).into_iter().chain(latest(true).filter(|_| !spared.contains(Faults::MTU))).min()
    }

    /// The MTU of its interface, unless that is the usual one or a fault which the datagram is spared.
    fn interface_mtu(&self, spared: Faults) -> Option<u16> {
        self.active.iter().rev().find_map(|active| match active.impairment {
            _ if active.lasts.is_fault() && spared.contains(Faults::INTERFACE_MTU) => None,
            Impairment::InterfaceMtu(bytes) => Some(bytes),
            _ => None,
        })
    }
}

impl Impairments {
    #[inline]
    pub(super) fn check_size(&self, flight: &Flight, to: NodeId, spared: Faults) -> Result<(), Loss> {
        let Datagram { from, destination, length, tcp, .. } = flight.datagram;
        if !self.are_any() || tcp.is_some() {
            return Ok(());
        }
        let machine = |node: NodeId| self.machines.get(node.index());
        let longest = wire::longest_fragment(length, destination, flight.sender_mtu.unwrap_or(USUAL_MTU));
        // Behind the usual interface, a path meets the datagram whole. So one of 1,500 bytes stands for a path that drops fragments.
        let on_path = if flight.sender_mtu.is_some() { longest } else { wire::udp_size(length, destination) };
        let mut paths = [from, to].into_iter().filter_map(|node| machine(node)?.mtu(spared));
        let interface = machine(to).and_then(|it| it.interface_mtu(spared)).unwrap_or(USUAL_MTU);
        if longest > interface.into() || paths.any(|mtu| on_path > mtu) {
            Err(Loss::TooLarge)
        } else {
            Ok(())
        }
    }
}
