//! The conditions of each node's machine and connection: its calendar's skew, its path's MTU, its NAT, and failing sends.
//!
//! A node has at most two impairments of a kind. One is the scenario's, and one that a step causes covers it for a while.

mod nat;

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
    /// A step made it, and it ends at this time.
    Until(VirtualTime),
    /// A strategy made it, and it ends when its fault is no longer allowed.
    WhileAllowed,
}

struct Active {
    id: EventId,
    impairment: Impairment,
    lasts: Lasts,
}

#[derive(Default)]
struct Machine {
    /// The scenario's come first, so the last of each kind is the one in force.
    active: Vec<Active>,
    mappings: nat::Mappings,
}

impl Machine {
    fn find<T>(&self, read: impl Fn(Impairment) -> Option<T>) -> Option<T> {
        self.active.iter().rev().find_map(|active| read(active.impairment))
    }

    fn nat(&self) -> Option<Nat> {
        self.find(|impairment| if let Impairment::Nat(nat) = impairment { Some(nat) } else { None })
    }
}

/// Only nodes that have ever been impaired have an entry, so the others cost nothing.
#[derive(Default)]
pub(crate) struct Impairments(BTreeMap<NodeId, Machine>);

impl Impairments {
    /// Begins an impairment. It replaces one of its kind that was made in the same way, by the scenario or by a step.
    pub fn begin(
        &mut self,
        node: NodeId,
        id: EventId,
        impairment: Impairment,
        lasts: Lasts,
        timeline: &mut Timeline,
    ) {
        let (machine, is_scripted) = (self.0.entry(node).or_default(), lasts == Lasts::Scripted);
        machine.active.retain(|old| {
            discriminant(&old.impairment) != discriminant(&impairment)
                || (old.lasts == Lasts::Scripted) != is_scripted
        });
        let place = if is_scripted { 0 } else { machine.active.len() };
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
        if let Lasts::Until(end) = lasts {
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

    /// Has the impairments that last while they are allowed end at this instant, unless they still are.
    pub fn end_unless(&self, allowed: Faults, timeline: &mut Timeline) {
        for (&node, machine) in &self.0 {
            for active in machine.active.iter().filter(|active| active.lasts == Lasts::WhileAllowed) {
                if !allowed.contains(Faults::of_impairment(active.impairment)) {
                    timeline.schedule(timeline.now(), active.id, Task::Restore(node));
                }
            }
        }
    }

    /// Makes the node's NAT forget its mappings. It does nothing if the node has none.
    pub fn rebind(&mut self, node: NodeId, id: EventId, decided: bool, timeline: &mut Timeline) {
        if let Some(machine) = self.0.get_mut(&node).filter(|machine| machine.nat().is_some()) {
            machine.mappings.forget_all();
            timeline.record(id, None, node, decided, RecordKind::Machine(MachineChange::Rebound));
        }
    }

    pub fn is_behind_nat(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|machine| machine.nat().is_some())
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
    pub fn translate_source(&mut self, datagram: &mut Datagram) -> Option<VirtualTime> {
        let Datagram { from, to, source, destination, sent, .. } = *datagram;
        if let Some(machine) = self.0.get_mut(&from)
            && let Some(nat) = machine.nat()
            && (to != Some(from) || address::is_public(destination))
        {
            let port = machine.mappings.send(nat, source.port(), address::unmapped(destination), sent);
            datagram.source = SocketAddr::new(address::public_ip(from), port);
            return Some(sent + nat.timeout);
        }
        None
    }

    /// Decides whether a datagram gets through to `to`. If it does so through a NAT, this gives the local port that it reaches.
    #[inline]
    pub fn admit(&self, datagram: &Datagram, to: NodeId, now: VirtualTime) -> Result<Option<u16>, Loss> {
        let Datagram { from, source, destination, length, .. } = *datagram;
        let is_public = address::is_public(destination);
        if from == to && !is_public {
            return Ok(None);
        }
        let mtu =
            |impairment| if let Impairment::Mtu(bytes) = impairment { Some(u32::from(bytes)) } else { None };
        if [from, to].iter().filter_map(|node| self.0.get(node)?.find(mtu)).any(|mtu| length + HEADERS > mtu)
        {
            return Err(Loss::TooLarge);
        }
        match self.0.get(&to).and_then(|machine| Some((machine.nat()?, &machine.mappings))) {
            None if is_public => Err(Loss::Unreachable),
            None => Ok(None),
            Some((nat, mappings)) => {
                let local_port = mappings.receive(nat, address::unmapped(source), destination.port(), now);
                local_port.filter(|_| is_public).map(Some).ok_or(Loss::Nat)
            }
        }
    }
}
