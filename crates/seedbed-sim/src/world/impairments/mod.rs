//! The conditions of each node's machine and connection: its calendar's skew, its path's MTU, its NAT, and failing sends.
//!
//! Of a node's impairments of one kind, the scenario's latest is in force. A strategy's never lifts that, and can only lower
//! an MTU further.

mod nat;

use super::routes::Routes;
use super::timeline::Timeline;
use crate::queue::Task;
use crate::record::RecordKind;
use crate::{Datagram, Faults, Loss, address};
use seedbed_format::schedule::{Impairment, MachineChange, Nat, SendError};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::collections::BTreeMap;
use std::mem::discriminant;
use std::net::SocketAddr;

/// The bytes that IPv4 and UDP add to a payload.
const HEADERS: u32 = 28;

/// What ends an impairment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lasts {
    /// The scenario made it, and only the scenario ends it.
    Scripted,
    /// The scenario declared it, and it ends at this time.
    Declared(VirtualTime),
    /// A strategy made it, and it ends at this time.
    Until(VirtualTime),
    /// A strategy made it, and it ends when its fault is no longer allowed.
    WhileAllowed,
}

impl Lasts {
    fn is_fault(self) -> bool {
        matches!(self, Self::Until(_) | Self::WhileAllowed)
    }
}

struct Active {
    id: EventId,
    impairment: Impairment,
    lasts: Lasts,
}

#[derive(Default)]
struct Machine {
    /// A strategy's come first, then the scripted and then the declared, so the last of each kind is the one in force.
    active: Vec<Active>,
    mappings: nat::Mappings,
}

impl Machine {
    fn find<T>(&self, read: impl Fn(Impairment) -> Option<T>) -> Option<T> {
        self.active.iter().rev().find_map(|active| read(active.impairment))
    }

    /// Its NAT, unless that is a fault which the datagram is spared.
    fn nat(&self, spared: Faults) -> Option<Nat> {
        let mut active = self
            .active
            .iter()
            .rev()
            .filter(|active| !(active.lasts.is_fault() && spared.contains(Faults::NAT)));
        active.find_map(|active| if let Impairment::Nat(nat) = active.impairment { Some(nat) } else { None })
    }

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
}

/// Only nodes that have ever been impaired have an entry, so the others cost nothing.
#[derive(Default)]
pub(crate) struct Impairments(BTreeMap<NodeId, Machine>);

impl Impairments {
    #[inline]
    pub fn are_any(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether a strategy's impairment would make a difference, given the scenario's own.
    pub fn would_add(&self, node: NodeId, impairment: Impairment) -> bool {
        let own = self.0.get(&node).into_iter().flat_map(|machine| machine.active.iter().rev());
        let mut own = own.filter(|active| !active.lasts.is_fault()).map(|active| active.impairment);
        match (own.find(|own| discriminant(own) == discriminant(&impairment)), impairment) {
            (Some(Impairment::Mtu(own)), Impairment::Mtu(new)) => new < own,
            (own, _) => own.is_none(),
        }
    }

    /// Begins an impairment. It replaces one of its kind if both are scripted, or both are a strategy's.
    pub fn begin(
        &mut self,
        node: NodeId,
        id: EventId,
        impairment: Impairment,
        lasts: Lasts,
        timeline: &mut Timeline,
    ) {
        let (machine, is_scripted) = (self.0.entry(node).or_default(), lasts == Lasts::Scripted);
        let rank = |lasts: Lasts| (!lasts.is_fault(), matches!(lasts, Lasts::Declared(_)));
        machine.active.retain(|old| {
            discriminant(&old.impairment) != discriminant(&impairment)
                || rank(old.lasts) != rank(lasts)
                || matches!(lasts, Lasts::Declared(_))
        });
        let place = machine.active.partition_point(|old| rank(old.lasts) <= rank(lasts));
        machine.active.insert(place, Active { id, impairment, lasts });
        if let Impairment::Nat(_) = impairment {
            machine.mappings.forget_all();
        }
        timeline.record(
            id,
            None,
            node,
            !is_scripted,
            RecordKind::Machine(MachineChange::Impaired(impairment)),
        );
        if let Lasts::Until(end) | Lasts::Declared(end) = lasts {
            timeline.schedule(end, id, Task::Restore(node));
        }
    }

    /// Ends the impairment that began with this id, unless another has replaced it.
    pub fn end(&mut self, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let Some(machine) = self.0.get_mut(&node) else { return };
        for ended in machine.active.extract_if(.., |active| active.id == id) {
            timeline.record(
                id,
                None,
                node,
                false,
                RecordKind::Machine(MachineChange::Restored(ended.impairment)),
            );
        }
    }

    /// Ends all of the node's impairments.
    pub fn end_all(&mut self, node: NodeId, timeline: &mut Timeline) {
        while let Some(id) = self.0.get(&node).and_then(|machine| Some(machine.active.last()?.id)) {
            self.end(node, id, timeline);
        }
    }

    /// Ends the impairments that last while they are allowed, unless they still are.
    pub fn end_unless(&mut self, allowed: Faults, timeline: &mut Timeline) {
        let is_over = |active: &&Active| {
            active.lasts == Lasts::WhileAllowed && !allowed.contains(Faults::of_impairment(active.impairment))
        };
        let over = self.0.iter().flat_map(|(&node, machine)| {
            machine.active.iter().filter(is_over).map(move |active| (node, active.id))
        });
        over.collect::<Vec<_>>().into_iter().for_each(|(node, id)| self.end(node, id, timeline));
    }

    /// Makes the node's NAT forget its mappings. It does nothing if the node has none.
    pub fn rebind(&mut self, node: NodeId, id: EventId, decided: bool, timeline: &mut Timeline) {
        if let Some(machine) = self.0.get_mut(&node).filter(|machine| machine.nat(Faults::empty()).is_some())
        {
            machine.mappings.forget_all();
            timeline.record(id, None, node, decided, RecordKind::Machine(MachineChange::Rebound));
        }
    }

    pub fn is_behind_nat(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|machine| machine.nat(Faults::empty()).is_some())
    }

    /// How many nanoseconds the node's calendar is ahead.
    #[inline]
    pub fn skew(&self, node: NodeId) -> i64 {
        let skew = |impairment| if let Impairment::Skew(nanos) = impairment { Some(nanos) } else { None };
        self.0.get(&node).and_then(|machine| machine.find(skew)).unwrap_or(0)
    }

    /// The error with which the node's sends fail, if they do.
    #[inline]
    pub fn send_error(&self, node: NodeId) -> Option<SendError> {
        let error =
            |impairment| if let Impairment::FailedSends(error) = impairment { Some(error) } else { None };
        self.0.get(&node)?.find(error)
    }

    /// Takes a datagram out through its sender's NAT, if there is one, which gives it another source. It then returns the
    /// time at which the NAT forgets this datagram.
    #[inline]
    pub fn translate_source(
        &mut self,
        datagram: &mut Datagram,
        spared: Faults,
        routes: &Routes,
    ) -> Option<VirtualTime> {
        let Datagram { from, to, source, destination, sent, .. } = *datagram;
        if let Some(machine) = self.0.get_mut(&from)
            && let Some(nat) = machine.nat(spared)
            && (to != Some(from) || routes.is_of_a_nat(destination))
        {
            let port = machine.mappings.send(nat, source.port(), address::unmapped(destination), sent);
            datagram.source = SocketAddr::new(routes.nat_address(from), port);
            return Some(sent + nat.timeout);
        }
        None
    }

    /// Decides whether a datagram gets through to `to`. If it does so through a NAT, this gives the local port that it reaches.
    #[inline]
    pub fn admit(
        &self,
        datagram: &Datagram,
        to: NodeId,
        spared: Faults,
        routes: &Routes,
        now: VirtualTime,
    ) -> Result<Option<u16>, Loss> {
        let Datagram { from, source, destination, length, .. } = *datagram;
        let is_public = routes.is_of_a_nat(destination);
        if from == to && !is_public {
            return Ok(None);
        }
        if [from, to]
            .iter()
            .filter_map(|node| self.0.get(node)?.mtu(spared))
            .any(|mtu| length + HEADERS > mtu)
        {
            return Err(Loss::TooLarge);
        }
        // What is sent to the NAT's own address can only get in through it.
        let spared = if is_public { Faults::empty() } else { spared };
        match self.0.get(&to).and_then(|machine| Some((machine.nat(spared)?, &machine.mappings))) {
            None if is_public => Err(Loss::Unreachable),
            None => Ok(None),
            Some((nat, mappings)) => {
                let local_port = mappings.receive(nat, address::unmapped(source), destination.port(), now);
                local_port.filter(|_| is_public).map(Some).ok_or(Loss::Nat)
            }
        }
    }
}
