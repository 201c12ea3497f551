//! The conditions of each node's machine and connection: its calendar's skew, its path's MTU, its NAT, its link's rate, its processor's speed, and failing sends.
//!
//! Of a node's impairments of one kind, the scenario's latest is in force. A strategy's never lifts that, and can only lower
//! an MTU further.

mod fault_points;
mod nat;
mod sizes;

use super::routes::Routes;
use super::timeline::Timeline;
use crate::dice::{Branch, follow};
use crate::faults::Faults;
use crate::flights::Flight;
use crate::queue::{StreamTask, Task};
use crate::record::RecordKind;
use seedbed_format::bottleneck::{Bottleneck, Direction};
use seedbed_format::log::{Datagram, Loss};
use seedbed_format::schedule::{Impairment, MachineChange, Nat, NatKind, SendError, Slowness};
use seedbed_format::streams::StreamNews;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::address;
use seedbed_node::Misconduct;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// For how long a home's NAT remembers an established TCP connection: the least that RFC 5382 allows.
const HOME_TCP_TIMEOUT: Duration = Duration::from_mins(124);

/// What ends an impairment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lasts {
    /// It comes with the node's place, and nothing ends it.
    Always,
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
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Until(_) | Self::WhileAllowed)
    }
}

#[derive(Clone)]
struct Active {
    id: EventId,
    impairment: Impairment,
    lasts: Lasts,
}

#[derive(Default)]
struct Machine {
    /// A strategy's come first, then the place's, the scripted and the declared, so the last of each kind is the one in force.
    active: Vec<Active>,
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

    fn has_nat_of_its_place(&self) -> bool {
        let nat = self.active.iter().rfind(|active| matches!(active.impairment, Impairment::Nat(_)));
        nat.is_some_and(|nat| nat.lasts == Lasts::Always)
    }
}

/// It has an entry for each node up to the last that has ever been impaired.
#[derive(Default)]
pub(crate) struct Impairments {
    machines: Vec<Machine>,
    /// By the NAT's public address, and whether they are of TCP.
    mappings: BTreeMap<(IpAddr, bool), nat::Mappings>,
    /// The same for IPv6, which a NAT filters and does not translate.
    pinholes: BTreeMap<(NodeId, bool), nat::Mappings>,
    /// The longest fault, as it was when a strategy last impaired a node.
    pub longest_fault: Duration,
    /// The nodes that have waited until a time of their calendar.
    pub hear_steps: BTreeSet<NodeId>,
}

impl Impairments {
    #[inline]
    pub fn are_any(&self) -> bool {
        !self.machines.is_empty()
    }

    /// Only those of this node's that have no end of their own.
    pub fn lasting(&self, node: NodeId) -> Self {
        let active = self.machines.get(node.index()).into_iter().flat_map(|machine| &machine.active);
        let is_lasting = |it: &&Active| !matches!(it.lasts, Lasts::Until(_) | Lasts::Declared(_));
        let active = Vec::from_iter(active.filter(is_lasting).cloned());
        let mut machines = Vec::new();
        if !active.is_empty() {
            machines.resize_with(node.index(), Machine::default);
            machines.push(Machine { active });
        }
        Self { machines, longest_fault: self.longest_fault, ..Self::default() }
    }

    /// Whether a strategy's impairment would make a difference, given the scenario's own.
    pub fn would_add(&self, node: NodeId, impairment: Impairment) -> bool {
        let own = self.machines.get(node.index()).into_iter().flat_map(|machine| machine.active.iter().rev());
        let mut own = own.filter(|active| !active.lasts.is_fault()).map(|active| active.impairment);
        match (own.find(|own| own.is_like(impairment)), impairment) {
            (Some(Impairment::Mtu(own)), Impairment::Mtu(new)) => new < own,
            (None, Impairment::FaultPoint(point)) => self.may_strategy_switch_on(node, point),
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
        self.machines.resize_with(self.machines.len().max(node.index() + 1), Machine::default);
        if let (Impairment::FaultPoint(_), Lasts::WhileAllowed) = (impairment, lasts) {
            self.end_lasting_point(node, timeline);
        }
        let (machine, is_scripted) =
            (&mut self.machines[node.index()], matches!(lasts, Lasts::Always | Lasts::Scripted));
        let rank = |lasts: Lasts| match lasts {
            Lasts::Until(_) | Lasts::WhileAllowed => 0,
            Lasts::Always => 1,
            Lasts::Scripted => 2,
            Lasts::Declared(_) => 3,
        };
        machine.active.retain(|old| {
            !old.impairment.is_like(impairment)
                || rank(old.lasts) != rank(lasts)
                || matches!(lasts, Lasts::Declared(_))
        });
        let place = machine.active.partition_point(|old| rank(old.lasts) <= rank(lasts));
        machine.active.insert(place, Active { id, impairment, lasts });
        if let Impairment::Nat(_) = impairment {
            self.forget_mappings(node);
        }
        timeline.record(
            id,
            None,
            node,
            !is_scripted,
            RecordKind::Machine(MachineChange::Impaired(impairment)),
        );
        tell_node(node, impairment, &self.hear_steps, follow(id, Branch::News, 0), timeline);
        if let Lasts::Until(end) | Lasts::Declared(end) = lasts {
            timeline.schedule(end, id, Task::Restore(node));
        }
    }

    /// Ends the impairment that began with this id, unless another has replaced it.
    pub fn end(&mut self, node: NodeId, id: EventId, timeline: &mut Timeline) {
        let Some(machine) = self.machines.get_mut(node.index()) else { return };
        for ended in machine.active.extract_if(.., |active| active.id == id) {
            timeline.record(
                id,
                None,
                node,
                false,
                RecordKind::Machine(MachineChange::Restored(ended.impairment)),
            );
            tell_node(node, ended.impairment, &self.hear_steps, follow(id, Branch::News, 1), timeline);
        }
    }

    /// Ends all of the node's impairments, apart from its home's NAT.
    pub fn end_all(&mut self, node: NodeId, timeline: &mut Timeline) {
        let last =
            |machine: &Machine| Some(machine.active.iter().rfind(|active| active.lasts != Lasts::Always)?.id);
        while let Some(id) = self.machines.get(node.index()).and_then(last) {
            self.end(node, id, timeline);
        }
    }

    /// Ends the impairments that last while they are allowed, unless they still are. So does any of a strategy's
    /// that leaves a backlog, since that can take the longest fault to drain.
    pub fn end_unless(&mut self, allowed: Faults, timeline: &mut Timeline) {
        let is_over = |active: &&Active| {
            let fault = Faults::of_impairment(active.impairment);
            (active.lasts == Lasts::WhileAllowed
                || active.lasts.is_fault() && Faults::WITH_BACKLOG.contains(fault))
                && !allowed.contains(fault)
        };
        let over = (0..).map(NodeId).zip(&self.machines).flat_map(|(node, machine)| {
            machine.active.iter().filter(is_over).map(move |active| (node, active.id))
        });
        over.collect::<Vec<_>>().into_iter().for_each(|(node, id)| self.end(node, id, timeline));
    }

    /// Makes the node's NAT forget its mappings, with those of the rest of its home. It does nothing if the node has none.
    pub fn rebind(
        &mut self,
        node: NodeId,
        id: EventId,
        decided: bool,
        routes: &Routes,
        timeline: &mut Timeline,
    ) {
        if self.is_behind_nat(node) {
            let all = (0..self.machines.len() as u32).map(NodeId);
            all.filter(|&other| routes.are_inside(node, other))
                .for_each(|member| self.forget_mappings(member));
            timeline.record(id, None, node, decided, RecordKind::Machine(MachineChange::Rebound));
        }
    }

    pub fn forget_mappings(&mut self, node: NodeId) {
        self.mappings.values_mut().for_each(|mappings| mappings.forget(node));
        self.pinholes.retain(|&(owner, _), _| owner != node);
    }

    /// Notes that the node has another private address. A NAT keeps the mappings of the former until they expire, so it cannot
    /// give the node those ports again.
    pub fn abandon_mappings(&mut self, node: NodeId) {
        self.mappings.values_mut().for_each(|mappings| mappings.abandon(node));
        self.pinholes.retain(|&(owner, _), _| owner != node);
    }

    /// If a datagram that is about to leave is for a port of a NAT that has a mapping, the local port of that.
    pub fn port_behind(&self, Datagram { destination, tcp, sent, .. }: &Datagram) -> Option<u16> {
        let mappings = self.mappings.get(&(destination.ip().to_canonical(), tcp.is_some()))?;
        mappings.user(destination.port(), *sent).map(|(_, port)| port)
    }

    /// Whether the node's NAT has a longer memory for established connections.
    pub fn tracks_connections(&self, node: NodeId) -> bool {
        self.machines.get(node.index()).is_some_and(Machine::has_nat_of_its_place)
    }

    pub fn is_behind_nat(&self, node: NodeId) -> bool {
        self.nat(node).is_some()
    }

    pub fn nat(&self, node: NodeId) -> Option<Nat> {
        self.machines.get(node.index())?.nat(Faults::empty())
    }

    /// How many nanoseconds the node's calendar is ahead.
    #[inline]
    pub fn skew(&self, node: NodeId) -> i64 {
        let skew = |impairment| if let Impairment::Skew(nanos) = impairment { Some(nanos) } else { None };
        self.machines.get(node.index()).and_then(|machine| machine.find(skew)).unwrap_or(0)
    }

    /// The error with which the node's sends fail, if they do.
    #[inline]
    pub fn send_error(&self, node: NodeId) -> Option<SendError> {
        let error =
            |impairment| if let Impairment::FailedSends(error) = impairment { Some(error) } else { None };
        self.machines.get(node.index())?.find(error)
    }

    /// The rate and the queue of one direction of the node's link, if it is narrow.
    #[inline]
    pub fn bottleneck(&self, node: NodeId, direction: Direction) -> Option<Bottleneck> {
        self.machines.get(node.index())?.find(|impairment| narrowing(impairment, direction))
    }

    /// For how long a packet may stay in that queue, if a strategy has narrowed the link.
    pub fn longest_stay(&self, node: NodeId, direction: Direction) -> Option<Duration> {
        let mut active = self.machines.get(node.index())?.active.iter();
        let in_force = active.rfind(|active| narrowing(active.impairment, direction).is_some())?;
        in_force.lasts.is_fault().then_some(self.longest_fault)
    }

    /// What the node's work costs, if its processor is slow.
    #[inline]
    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        let cost =
            |impairment| if let Impairment::SlowProcessor(cost) = impairment { Some(cost) } else { None };
        self.machines.get(node.index())?.find(cost)
    }

    /// The MTU of the node's interface, unless it is the usual one.
    #[inline]
    pub fn interface_mtu(&self, node: NodeId) -> Option<u16> {
        let mtu =
            |impairment| if let Impairment::InterfaceMtu(bytes) = impairment { Some(bytes) } else { None };
        self.machines.get(node.index())?.find(mtu)
    }

    /// What the node is told to do wrong, if anything.
    #[inline]
    pub fn misconduct(&self, node: NodeId) -> Option<Misconduct> {
        let kind = |impairment| if let Impairment::Misconduct(kind) = impairment { Some(kind) } else { None };
        self.machines.get(node.index())?.find(kind)
    }

    /// Takes a datagram out through its sender's NAT, if there is one, which gives it another source. It then
    /// returns the time at which the NAT forgets this datagram.
    pub fn translate_source(
        &mut self,
        datagram: &mut Datagram,
        spared: Faults,
        is_established: bool,
        routes: &mut Routes,
    ) -> Option<VirtualTime> {
        let Datagram { from, to, source, destination, sent, .. } = *datagram;
        let machine = self.machines.get(from.index())?;
        let mut nat = machine.nat(spared)?;
        if is_established && machine.has_nat_of_its_place() {
            nat.timeout = HOME_TCP_TIMEOUT;
        }
        let is_inside =
            to.map_or_else(|| routes.is_in_home_of(from, destination), |to| routes.are_inside(from, to));
        if is_inside && !routes.is_of_a_nat(destination) {
            return None;
        }
        let (local, peer, is_tcp) =
            ((from, source.port()), address::unmapped(destination), datagram.tcp.is_some());
        if address::is_ipv6(destination) {
            let kept = Nat { kind: NatKind::PortPreserving, ..nat };
            self.pinholes.entry((from, is_tcp)).or_default().send(kept, local, peer, sent);
            return Some(sent + nat.timeout);
        }
        let public = routes.nat_address(from);
        let (port, is_new) = self.mappings.entry((public, is_tcp)).or_default().send(nat, local, peer, sent);
        if is_new {
            routes.note_mapping(local, port, is_tcp);
        }
        datagram.source = SocketAddr::new(public, port);
        Some(sent + nat.timeout)
    }

    /// Decides whether a datagram that no router passes on gets through to its sender's neighbour `to`.
    pub fn admit_on_link(
        &self,
        flight: &Flight,
        to: NodeId,
        spared: Faults,
        routes: &Routes,
    ) -> Result<(), Loss> {
        let datagram = &flight.datagram;
        self.check_size(flight, to, spared)?;
        let has_nat = |node: NodeId| {
            self.machines.get(node.index()).is_some_and(|machine| machine.nat(spared).is_some())
        };
        let is_apart = (has_nat(datagram.from) || has_nat(to)) && !routes.are_inside(datagram.from, to);
        if is_apart { Err(Loss::Nat) } else { Ok(()) }
    }

    /// Decides whether a datagram gets through to `to`. If it does so through a NAT, this gives the local port that it reaches.
    #[inline]
    pub fn admit(
        &self,
        flight: &Flight,
        to: NodeId,
        spared: Faults,
        routes: &Routes,
        now: VirtualTime,
    ) -> Result<Option<u16>, Loss> {
        let Datagram { from, source, destination, tcp, .. } = flight.datagram;
        let (is_public, is_tcp) = (routes.is_of_a_nat(destination), tcp.is_some());
        if from == to && !is_public {
            return Ok(None);
        }
        if address::is_link_local(source) || address::is_link_local(destination) {
            routes.share_a_link(from, to).then_some(()).ok_or(Loss::Unreachable)?;
            return self.admit_on_link(flight, to, spared, routes).map(|()| None);
        }
        self.check_size(flight, to, spared)?;
        // What is sent to the NAT's own address can only get in through it.
        let spared = if is_public { Faults::empty() } else { spared };
        match self.machines.get(to.index()).and_then(|machine| machine.nat(spared)) {
            None if is_public => Err(Loss::Unreachable),
            None => Ok(None),
            Some(_) if !is_public && routes.are_inside(from, to) => Ok(None),
            Some(nat) if !is_public => {
                let pinholes = self
                    .pinholes
                    .get(&(to, is_tcp))
                    .filter(|_| address::is_ipv6(destination))
                    .ok_or(Loss::Nat)?;
                let local = pinholes.receive(nat, source, destination.port(), now);
                local.map(|_| None).ok_or(Loss::Nat)
            }
            Some(nat) => {
                let mappings =
                    self.mappings.get(&(destination.ip().to_canonical(), is_tcp)).ok_or(Loss::Nat)?;
                let local = mappings.receive(nat, address::unmapped(source), destination.port(), now);
                local.map(|(_, port)| Some(port)).ok_or(Loss::Nat)
            }
        }
    }
}

fn narrowing(impairment: Impairment, direction: Direction) -> Option<Bottleneck> {
    match (impairment, direction) {
        (Impairment::Uplink(it), Direction::Up) | (Impairment::Downlink(it), Direction::Down) => Some(it),
        _ => None,
    }
}

/// Gives the node a turn, if its routing sockets would tell of a change to this impairment, or a wait could end by it.
fn tell_node(
    node: NodeId,
    impairment: Impairment,
    hear_steps: &BTreeSet<NodeId>,
    id: EventId,
    timeline: &mut Timeline,
) {
    let news = match impairment {
        Impairment::InterfaceMtu(_) => StreamNews::Interface,
        Impairment::Skew(_) if hear_steps.contains(&node) => StreamNews::Calendar,
        _ => return,
    };
    timeline.schedule(timeline.now(), id, Task::Stream(node, StreamTask::News(news)));
}
