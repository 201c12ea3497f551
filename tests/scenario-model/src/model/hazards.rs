//! Swapped addresses and scripted impairments: "Impairments" and "Addresses" in `docs/internals/simulator.md`.

use std::mem::discriminant;
use std::net::SocketAddr;

use seedbed_format::log::{Loss, What};
use seedbed_format::schedule::{Impairment, MachineChange, NatKind};

use super::log::Predicted;
use super::time::Due;
use super::turns::Input;
use super::{Model, Outcome};
use crate::puppet::Address;
use crate::script::{Nanos, Node};

/// The bytes that an MTU counts besides the payload.
const HEADERS: u32 = 28;

#[derive(Default)]
pub struct Machine {
    /// Oldest first, and at most one of each kind.
    impairments: Vec<Impairment>,
    /// Its NAT's mappings, in the order of their ports.
    mappings: Vec<Mapping>,
}

struct Mapping {
    made_for: Address,
    expires: Nanos,
}

impl Model<'_> {
    /// The node that has, had or will have an address. It may not have been declared.
    pub(super) fn owner(&self, address: Address) -> Node {
        self.network.new_owners.get(&(address.node, address.moves)).copied().unwrap_or(address.node)
    }

    pub(super) fn swap_addresses(&mut self, one: Node, other: Node) -> Outcome {
        self.crash(one, None)?;
        self.crash(other, None)?;
        for (node, address) in [(one, self.address(other)), (other, self.address(one))] {
            self.node_mut(node).address = address;
            self.forget_mappings(node);
            self.network.new_owners.insert((address.node, address.moves), node);
        }
        for index in 0..self.queue.pending.len() {
            if let Due::Input(_, Input::Datagram(flight)) = self.queue.pending[index].due {
                self.queue.pending[index].due = Due::Input(self.receiver(flight), Input::Datagram(flight));
            }
        }
        Ok(())
    }

    pub(super) fn forget_mappings(&mut self, node: Node) {
        self.node_mut(node).machine.mappings.iter_mut().for_each(|mapping| mapping.expires = 0);
    }

    pub(super) fn impair(&mut self, node: Node, impairment: Impairment) -> Outcome {
        let impairments = &mut self.node_mut(node).machine.impairments;
        impairments.retain(|old| discriminant(old) != discriminant(&impairment));
        impairments.push(impairment);
        if let Impairment::Nat(_) = impairment {
            self.forget_mappings(node);
        }
        self.log(Predicted::at(node, What::Machine(MachineChange::Impaired(impairment)))).map(drop)
    }

    pub(super) fn restore(&mut self, node: Node) -> Outcome {
        while let Some(impairment) = self.node_mut(node).machine.impairments.pop() {
            self.log(Predicted::at(node, What::Machine(MachineChange::Restored(impairment))))?;
        }
        Ok(())
    }

    /// The source of a datagram that is being sent.
    pub(super) fn source(&mut self, from: Node, to: Address) -> SocketAddr {
        let (own, is_to_itself, now) = (self.address(from), self.owner(to) == from, self.now);
        let Machine { impairments, mappings } = &mut self.node_mut(from).machine;
        let nat = impairments
            .iter()
            .find_map(|each| if let Impairment::Nat(nat) = each { Some(nat) } else { None });
        let Some(nat) = nat.filter(|_| !is_to_itself) else { return own.socket_address() };
        let serves = |mapping: &Mapping| {
            mapping.expires > now && (nat.kind != NatKind::Symmetric || mapping.made_for == to)
        };
        let index = mappings.iter().position(serves).unwrap_or_else(|| {
            mappings.push(Mapping { made_for: to, expires: now });
            mappings.len() - 1
        });
        mappings[index].expires = now + nat.timeout.as_nanos() as Nanos;
        // The node's routable /24, as `docs/internals/network.md` spells it.
        let block = (32 << 16) + (u64::from(from) + 1) * 2_592_223 % (1 << 22);
        (std::net::Ipv4Addr::from_bits((block as u32) << 8 | 251), 20_001 + index as u16).into()
    }

    /// Why an impairment would stop a flight that arrived now. No puppet sends to a NAT's own address.
    pub(super) fn impairment_loss(&self, flight: usize) -> Option<Loss> {
        let (datagram, to) = (self.network.flights[flight].datagram, self.receiver(flight));
        let of = |node| self.node(node).machine.impairments.iter().filter(|_| datagram.from.0 != to);
        let is_too_small = |each: &Impairment| matches!(*each, Impairment::Mtu(bytes) if datagram.length + HEADERS > bytes.into());
        if of(datagram.from.0).chain(of(to)).any(is_too_small) {
            return Some(Loss::TooLarge);
        }
        of(to).any(|each| matches!(each, Impairment::Nat(_))).then_some(Loss::Nat)
    }
}
