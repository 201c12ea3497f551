//! Adds forgeries, impairments and redeployments to a built-in strategy, where the scenario allows them.
//!
//! They have dice of their own, so a run that allows none is the same with or without this. Each run draws how frequent
//! each of them is, since a node that drowns in one fault never meets another (swarm testing).
//!
//! Half of the faults of a node are timed to fall just after it has sent a datagram, and so between a request and its
//! answer. A forgery mostly involves a third node that the receiver or sender has lately talked to.

use super::interface::{Move, Strategy};
use super::view::{HandledEvent, Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use seedbed_format::bottleneck::Bottleneck;
use seedbed_format::schedule::{
    Action, Damage, Fate, Forgery, Impairment, Nat, NatKind, Redeployment, SendError, Slowness, Step, Trigger,
};
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_node::{Misconduct, micros, millis, secs};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ON_DATAGRAMS: Faults = Faults::DAMAGE.union(Faults::SPOOF).union(Faults::MISDELIVER);
const ON_NODES: Faults = Faults::SKEW
    .union(Faults::FAILED_SEND)
    .union(Faults::MTU)
    .union(Faults::NAT)
    .union(Faults::REBIND)
    .union(Faults::SWAP_ADDRESSES)
    .union(Faults::MAP_ADDRESS)
    .union(Faults::UPGRADE)
    .union(Faults::FAULT_POINT)
    .union(Faults::MISBEHAVE)
    .union(Faults::NARROW_LINK)
    .union(Faults::ROAM)
    .union(Faults::SUSPEND)
    .union(Faults::SLOW_PROCESSOR)
    .union(Faults::INTERFACE_MTU);

/// How frequent a fault is in one run.
#[derive(Clone, Copy)]
struct Intensity {
    per_thousand_datagrams: u64,
    /// The mean time between two such faults of one node.
    gap: Duration,
}

const INTENSITIES: [Intensity; 3] = [
    Intensity { per_thousand_datagrams: 2, gap: secs(100) },
    Intensity { per_thousand_datagrams: 15, gap: secs(25) },
    Intensity { per_thousand_datagrams: 80, gap: secs(6) },
];

/// The mean time between a bad peer's misdeeds, until one of them lasts. It is there for nothing else.
const GAP_OF_IDLE_BAD_PEER: Duration = millis(600);

pub(super) struct WithHazards<S> {
    inner: S,
    dice: Dice,
    /// Chooses each fault's intensity. It never advances.
    intensities: Dice,
    /// Faults of nodes have been drawn for the time before this.
    drawn_until: VirtualTime,
    /// For each node, an action that waits for its next send, so that it falls between a request and its answer.
    aimed: BTreeMap<NodeId, Action>,
    /// For each node, the last two peers that it has sent to, the later first.
    recent_peers: BTreeMap<NodeId, [NodeId; 2]>,
    /// The bad peers that have been told to misbehave for good.
    corrupted: BTreeSet<NodeId>,
}

impl<S> WithHazards<S> {
    pub fn new(inner: S, dice: &Dice) -> Self {
        let dice = dice.fork(u64::MAX);
        let (drawn_until, aimed, recent_peers, corrupted) = Default::default();
        Self { inner, intensities: dice.fork(0), dice, drawn_until, aimed, recent_peers, corrupted }
    }

    fn intensity(&self, fault: Faults) -> Intensity {
        *self.intensities.fork(fault.bits()).pick(&INTENSITIES).expect("there are intensities")
    }

    /// A node other than the two `ends`. It is mostly one that `near` has sent to lately, and so has a session with.
    fn third_node(&mut self, near: NodeId, ends: [NodeId; 2], view: &dyn RunView) -> Option<NodeId> {
        let recent = self.recent_peers.get(&near).filter(|_| self.dice.chance(3, 4));
        let (count, start) = (view.declared() as u32, self.dice.below(view.declared() as u64) as u32);
        let everyone = (0..count).map(|offset| NodeId((start + offset) % count));
        recent
            .into_iter()
            .flatten()
            .copied()
            .chain(everyone)
            .find(|node| !ends.contains(node) && view.is_present(*node))
    }

    fn damage(&mut self, length: u32) -> Damage {
        // Headers are where parsers go wrong, so half of the damage is near the start.
        let reach = if self.dice.chance(1, 2) { length.min(64) } else { length };
        let at = self.dice.below(reach.into()) as u32;
        match self.dice.below(8) {
            0..3 => Damage::Truncate(at),
            3..6 => Damage::Flip { at, bits: 1 << self.dice.below(8) },
            6 => Damage::Flip { at, bits: 1 + self.dice.below(255) as u8 },
            _ => Damage::Extend(1 << self.dice.below(12)),
        }
    }

    fn fate(&mut self, fault: Faults, datagram: &Outgoing, view: &dyn RunView) -> Option<Fate> {
        let Outgoing { from, to, length, .. } = *datagram;
        let forgery = match fault {
            Faults::DAMAGE if self.dice.chance(1, 2) => return Some(Fate::Damage(self.damage(length))),
            Faults::DAMAGE => Forgery::Damaged(self.damage(length)),
            Faults::SPOOF => Forgery::From(self.third_node(to, [from, to], view)?),
            _ => Forgery::To(self.third_node(from, [from, to], view)?),
        };
        // A forgery does most harm if it arrives before its original, or long after it.
        let least = view.links().latency.start;
        let latency =
            if self.dice.chance(1, 2) { least } else { self.dice.spread(least..view.longest_fault()) };
        Some(Fate::Forge(forgery, latency.max(least)))
    }

    /// From 32 kbit/s to 8 Mbit/s. Half of the queues are as long as they may be, which delays packets, and the rest are
    /// shorter, which loses them.
    fn bottleneck(&mut self, view: &dyn RunView) -> Bottleneck {
        let link = Bottleneck::new(4000 << self.dice.below(9));
        let longest = view.longest_fault();
        let wait = if self.dice.chance(1, 2) { longest } else { self.dice.spread(longest / 100..longest) };
        Bottleneck { queue: link.bytes_in(wait), ..link }
    }

    fn action(&mut self, fault: Faults, node: NodeId, view: &dyn RunView) -> Option<Action> {
        let length = self.dice.spread(millis(1)..view.longest_fault());
        let duration = self.dice.chance(2, 3).then_some(length.max(view.longest_fault() / 4));
        let impair = |impairment| Action::Impair { node, impairment, duration };
        let redeploy = |how| Action::Redeploy { node, downtime: length, how };
        Some(match fault {
            Faults::SKEW => {
                let size = self.dice.spread(millis(10)..secs(24 * 3600)).as_micros() as i64 * 1000;
                impair(Impairment::Skew(if self.dice.chance(1, 2) { size } else { -size }))
            }
            // The least that IPv6 allows, and those of WireGuard, common tunnels, PPPoE and Ethernet.
            Faults::MTU => impair(Impairment::Mtu(*self.dice.pick(&[1280, 1280, 1420, 1400, 1492, 1500])?)),
            Faults::INTERFACE_MTU => {
                impair(Impairment::InterfaceMtu(*self.dice.pick(&[1280, 1280, 1420, 1400, 1492])?))
            }
            // A node that could never send again would tell us nothing.
            Faults::FAILED_SEND => {
                let error =
                    *self.dice.pick(&[SendError::NoRoute, SendError::NoBuffers, SendError::Forbidden])?;
                Action::Impair { node, impairment: Impairment::FailedSends(error), duration: Some(length) }
            }
            Faults::NAT => {
                let kinds = [
                    NatKind::FullCone,
                    NatKind::RestrictedCone,
                    NatKind::PortRestrictedCone,
                    NatKind::Symmetric,
                ];
                let nat = Nat { kind: *self.dice.pick(&kinds)?, timeout: secs(2 << self.dice.below(6)) };
                impair(Impairment::Nat(nat))
            }
            Faults::FAULT_POINT => {
                impair(Impairment::FaultPoint(*self.dice.pick(&crate::code_points::fault_points())?))
            }
            Faults::MISBEHAVE => {
                let impairment = Impairment::Misconduct(*self.dice.pick(Misconduct::ALL)?);
                let duration = duration.filter(|_| self.dice.chance(1, 2));
                _ = if duration.is_none() {
                    self.corrupted.insert(node)
                } else {
                    self.corrupted.remove(&node)
                };
                Action::Impair { node, impairment, duration }
            }
            Faults::NARROW_LINK => {
                let bottleneck = self.bottleneck(view);
                impair(if self.dice.chance(1, 2) {
                    Impairment::Uplink(bottleneck)
                } else {
                    Impairment::Downlink(bottleneck)
                })
            }
            Faults::ROAM => Action::Roam(node),
            // A sleep does most harm if it outlasts the node's timers.
            Faults::SUSPEND => {
                Action::Suspend { node, duration: duration.map_or(view.longest_fault(), |_| length) }
            }
            // From a signature on a busy server to a handshake on a starved board.
            Faults::SLOW_PROCESSOR => {
                let per_input = micros(500) * (1 << self.dice.below(8));
                impair(Impairment::SlowProcessor(Slowness { per_input, per_block: per_input / 50_000 }))
            }
            Faults::REBIND => Action::Rebind(node),
            Faults::SWAP_ADDRESSES => {
                redeploy(Redeployment::SwapAddresses(self.third_node(node, [node; 2], view)?))
            }
            Faults::MAP_ADDRESS => redeploy(Redeployment::MapAddress),
            _ => redeploy(Redeployment::Upgrade),
        })
    }

    fn step(&mut self, when: Trigger, action: Action) -> Move {
        Move::Step(Step { id: EventId(self.dice.bits()), when, action })
    }
}

impl<S: Strategy> Strategy for WithHazards<S> {
    #[inline]
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.inner.on_send(datagram, view, moves);
        let allowed = view.allowed();
        if !allowed.intersects(ON_DATAGRAMS | ON_NODES) {
            return;
        }
        for fault in (allowed & ON_DATAGRAMS).iter() {
            if self.dice.chance(self.intensity(fault).per_thousand_datagrams, 1000) {
                // The first fate that is allowed applies, and the inner strategy may have one for nearly every datagram.
                moves.splice(..0, self.fate(fault, datagram, view).map(Move::Fate));
            }
        }
        if let Some(action) = self.aimed.remove(&datagram.from) {
            let delay = self.dice.duration(Duration::ZERO..datagram.latency);
            moves.push(self.step(Trigger::After { event: datagram.cause, delay }, action));
        }
        let recent = self.recent_peers.entry(datagram.from).or_insert([datagram.to; 2]);
        if recent[0] != datagram.to {
            *recent = [datagram.to, recent[0]];
        }
    }

    #[inline]
    fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.inner.after_event(event, view, moves);
    }

    /// Relies on the inner strategy's regular wakes.
    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        const SPAN: Duration = millis(250);
        self.inner.on_wake(view, moves);
        let allowed = view.allowed() & ON_NODES;
        if allowed.is_empty() || view.now() < self.drawn_until {
            return;
        }
        self.drawn_until = view.now() + SPAN;
        for fault in allowed.iter() {
            let gap = self.intensity(fault).gap;
            for node in (0..view.declared() as u32).map(NodeId).filter(|&node| view.is_present(node)) {
                let gap = match fault {
                    Faults::MISBEHAVE if view.is_ours(node) => continue,
                    Faults::MISBEHAVE if !self.corrupted.contains(&node) => GAP_OF_IDLE_BAD_PEER,
                    Faults::MISBEHAVE => gap / 4,
                    // A node may have many to go through, and one in the branch of another needs both.
                    Faults::FAULT_POINT => gap / 16,
                    _ => gap,
                };
                if !self.dice.chance(SPAN.as_nanos() as u64, gap.as_nanos() as u64) {
                    continue;
                }
                let Some(action) = self.action(fault, node, view) else { continue };
                // A bad peer that has yet to boot may not send before the faults are over.
                if self.dice.chance(1, 2) && (fault != Faults::MISBEHAVE || view.is_up(node)) {
                    self.aimed.insert(node, action);
                } else {
                    let at = view.now() + self.dice.duration(Duration::ZERO..SPAN);
                    moves.push(self.step(Trigger::At(at), action));
                }
            }
        }
    }
}
