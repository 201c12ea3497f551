//! Datagrams in flight: their latency, their fates, and the cuts that they may arrive at.

use super::pauses::Waiting;
use super::{Handled, InputKind, World};
use crate::dice::{Branch, follow, scale};
use crate::order::{Link, Order};
use crate::queue::Task;
use crate::record::{NO_NODE, RecordKind};
use crate::strategy::Move;
use crate::{Datagram, Faults, Loss};
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Arrival, Decision, Fate};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

const TICK: Duration = Duration::from_nanos(1);

/// A datagram that waits for an event.
struct Held {
    slot: u32,
    /// The applied decision that must name the event, once it is known.
    decision: usize,
    /// Whether the event is known already, as in a replay.
    awaits: bool,
    /// It arrives by this time, if its link lets it.
    latest: VirtualTime,
}

#[derive(Default)]
pub(crate) struct Network {
    /// The schedule's constant base latency, if it has one.
    pub constant_latency: Option<Duration>,
    /// How many datagrams were held for a known event that has not released them.
    pub unmet_holds: usize,
    order: Order,
    /// For each link and latency, the arrival of the latest datagram that a gate gave that latency.
    delayed: FxHashMap<(Link, Duration), VirtualTime>,
    held: FxHashMap<EventId, Held>,
    /// For each event, the held datagrams that it releases.
    behind: FxHashMap<EventId, Vec<EventId>>,
}

impl World {
    /// Decides what becomes of a datagram that has just left. The scenario's gates come first.
    #[inline]
    pub(super) fn send(&mut self, slot: u32, cause: EventId) {
        let flight = &self.flights[slot];
        let (id, from, to) = (flight.id, flight.datagram.from, flight.receiver);
        self.record(id, Some(cause), from, false, RecordKind::Send(slot));
        if self.is_silenced() {
            return self.lose(slot, Loss::Dropped, false);
        }
        if !self.gates.is_empty() && self.apply_gates(slot) {
            return;
        }
        let Some(to) = to else { return self.fly(slot) };
        if self.strategy_is_active
            && self.consult(|strategy, world, moves| {
                strategy.on_send(&world.describe_send(slot, to, cause), world, moves)
            })
        {
            self.follow_fates(slot, to, cause);
        } else {
            self.fly(slot);
        }
    }

    /// A datagram meets the first of the strategy's fates that applies, and has at most one copy.
    fn follow_fates(&mut self, slot: u32, to: NodeId, cause: EventId) {
        let mut moves = self.moves.take();
        let fates = || {
            moves.iter().filter_map(|chosen| if let Move::Fate(fate) = chosen { Some(*fate) } else { None })
        };
        let is_copy = |fate: &Fate| matches!(fate, Fate::Duplicate(_));
        let fate = fates().filter(|fate| !is_copy(fate)).find(|&fate| self.decide(slot, to, fate));
        if fate.is_none() {
            self.fly(slot);
        }
        // A late copy of a datagram that was lost would be a reordering.
        if fate != Some(Fate::Drop) || !self.keeps_order() {
            fates().filter(is_copy).any(|fate| self.decide(slot, to, fate));
        }
        for chosen in moves.drain(..).filter(|chosen| !matches!(chosen, Move::Fate(_))) {
            self.make_move(chosen, cause);
        }
        *self.moves.get_mut() = moves;
    }

    #[inline]
    fn keeps_order(&self) -> bool {
        self.links.keep_order && !self.allowance.faults.contains(Faults::REORDER)
    }

    #[inline]
    fn base_latency_nanos(&self, id: EventId) -> u64 {
        let nanos = |duration: Duration| duration.as_nanos() as u64;
        let (least, most) = (nanos(self.links.latency.start), nanos(self.links.latency.end));
        let drawn = || least + scale(follow(id, Branch::Latency, 0).0, most.saturating_sub(least));
        // A schedule's constant holds only as far as the links allow, since the scenario may change them.
        let constant = |latency| nanos(latency).min(most.saturating_sub(1)).max(least);
        self.network.constant_latency.map_or_else(drawn, constant)
    }

    pub fn base_latency(&self, id: EventId) -> Duration {
        Duration::from_nanos(self.base_latency_nanos(id))
    }

    /// Sends the flight on its way with the base latency.
    #[inline]
    pub(super) fn fly(&mut self, slot: u32) {
        let id = self.flights[slot].id;
        let mut time = VirtualTime(self.now.0.saturating_add(self.base_latency_nanos(id)));
        // A constant latency keeps order too, or ties would hide a reordering in the seed.
        if self.keeps_order() || self.network.constant_latency.is_some() {
            time = self.network.order.next(self.link(slot), self.now, time);
        }
        self.flights[slot].base_arrival = Some(time);
        self.schedule(time, id, Task::Arrive(slot));
    }

    #[inline]
    fn link(&self, slot: u32) -> Link {
        let flight = &self.flights[slot];
        (flight.datagram.from, flight.receiver.unwrap_or(NO_NODE))
    }

    /// When a flight that leaves now can arrive, if it takes `latency` and overtakes nothing on a link that keeps
    /// order. Later flights may overtake it.
    pub(super) fn earliest_arrival(&self, slot: u32, latency: Duration) -> VirtualTime {
        let time = self.now + latency;
        if self.keeps_order() { self.network.order.peek(self.link(slot), time) } else { time }
    }

    fn land_at(&mut self, time: VirtualTime, slot: u32) {
        self.schedule(time, self.flights[slot].id, Task::Arrive(slot));
    }

    /// Applies a fate, if the scenario allows it and its timer exists, and says whether it did.
    fn decide(&mut self, slot: u32, to: NodeId, fate: Fate) -> bool {
        let Some(longest) = self.allowance.flight_limit(fate, &self.links) else { return false };
        let (id, from) = (self.flights[slot].id, self.flights[slot].datagram.from);
        let (Fate::Arrive(wanted) | Fate::Duplicate(wanted)) = fate else {
            self.applied.push(Decision::Datagram { id, from, to, fate });
            self.lose(slot, Loss::Dropped, true);
            return true;
        };
        let least = self.links.latency.start;
        let (arrival, latency) = match wanted {
            Arrival::After(latency) => {
                let allowed = latency.min(longest).max(least);
                self.applied.unlisted += usize::from(allowed != latency);
                (Arrival::After(allowed), allowed)
            }
            Arrival::Behind { limit, .. } => {
                (Arrival::Behind { event: None, limit: limit.min(longest) }, limit.min(longest))
            }
            Arrival::AtTimer { timer, offset } => {
                let Some(timer) = self.timers.of(to).find(|live| live.id == timer) else { return false };
                let latency = VirtualTime(timer.deadline.0.saturating_add_signed(offset.into())) - self.now;
                if latency < least.max(TICK) || latency > longest {
                    return false;
                }
                (wanted, latency)
            }
        };
        let copied = matches!(fate, Fate::Duplicate(_));
        let fate = if copied { Fate::Duplicate(arrival) } else { Fate::Arrive(arrival) };
        self.applied.push(Decision::Datagram { id, from, to, fate });
        let slot = if copied { self.duplicate(slot, 0, true) } else { slot };
        match wanted {
            Arrival::Behind { event, .. } => self.hold_behind(slot, event, latency, !copied),
            _ if copied => self.land_at(self.earliest_arrival(slot, latency), slot),
            _ => self.delay(slot, latency),
        }
        true
    }

    /// Makes the copy with this number, from 0, and returns its slot. It is not yet on its way.
    pub(super) fn duplicate(&mut self, slot: u32, number: u64, decided: bool) -> u32 {
        let original = &self.flights[slot];
        let (id, datagram, payload) = (original.id, original.datagram, original.payload.clone());
        let copy_id = follow(id, Branch::Copy, number);
        let copy = self.flights.add(copy_id, datagram, &payload);
        self.record(copy_id, Some(id), datagram.from, decided, RecordKind::Duplicate(copy));
        copy
    }

    /// Gives a flight the strategy's latency. On a link that keeps order, later flights wait behind it.
    fn delay(&mut self, slot: u32, latency: Duration) {
        let (link, mut time) = (self.link(slot), self.now + latency);
        self.record(self.flights[slot].id, None, link.0, true, RecordKind::Delay(slot, latency));
        if self.keeps_order() {
            time = self.network.order.next(link, self.now, time);
        }
        self.land_at(time, slot);
    }

    /// Gives a flight a gate's latency. Only later flights with the same latency wait behind it.
    pub(super) fn delay_by_script(&mut self, slot: u32, latency: Duration) {
        let (link, earliest) = (self.link(slot), self.earliest_arrival(slot, latency));
        self.record(self.flights[slot].id, None, link.0, false, RecordKind::Delay(slot, latency));
        let last = self.network.delayed.entry((link, latency));
        let time = *last.and_modify(|last| *last = earliest.max(*last + TICK)).or_insert(earliest);
        self.land_at(time, slot);
    }

    fn hold_behind(&mut self, slot: u32, event: Option<EventId>, limit: Duration, decided: bool) {
        let (id, from) = (self.flights[slot].id, self.link(slot).0);
        self.record(id, None, from, decided, RecordKind::Hold(slot));
        self.flights[slot].earliest = self.earliest_arrival(slot, self.links.latency.start);
        let (decision, latest) = (self.applied.len() - 1, self.now + limit);
        self.network.held.insert(id, Held { slot, decision, awaits: event.is_some(), latest });
        if let Some(event) = event {
            self.network.unmet_holds += 1;
            self.network.behind.entry(event).or_default().push(id);
        }
        self.schedule(latest, id, Task::HoldExpires);
    }

    /// Lets a held datagram arrive as soon as its link allows, because of `by` or because its time is up.
    pub(super) fn release_held(&mut self, id: EventId, by: Option<EventId>) {
        let Some(held) = self.network.held.remove(&id) else { return };
        self.network.unmet_holds -= usize::from(held.awaits && by.is_some());
        if let Some(by) = by {
            self.applied.release(held.decision, by);
        }
        let time = (self.now + TICK).min(held.latest).max(self.flights[held.slot].earliest);
        self.land_at(time, held.slot);
    }

    #[inline]
    pub(super) fn release_behind(&mut self, event: EventId) {
        if !self.network.behind.is_empty() {
            for id in self.network.behind.remove(&event).unwrap_or_default() {
                self.release_held(id, Some(event));
            }
        }
    }

    pub fn lose(&mut self, slot: u32, loss: Loss, decided: bool) {
        let Datagram { from, to, .. } = self.flights[slot].datagram;
        self.record(self.flights[slot].id, None, to.unwrap_or(from), decided, RecordKind::Drop(slot, loss));
        self.flights.land(slot);
    }

    #[inline]
    pub fn arrive(&mut self, slot: u32) {
        let Datagram { from, to, destination, .. } = self.flights[slot].datagram;
        let Some(to) = to.or_else(|| self.node_at(destination)) else {
            return self.lose(slot, Loss::Unreachable, false);
        };
        let flight = &mut self.flights[slot];
        (flight.datagram.to, flight.arrival) = (Some(to), self.now);
        let receiver = &self.nodes[to.index()];
        if self.cuts.block(from, to) {
            self.lose(slot, Loss::Partitioned, false);
        } else if receiver.address.ip() != destination.ip().to_canonical() {
            self.lose(slot, Loss::Unreachable, false);
        } else if !receiver.up {
            self.lose(slot, Loss::Down, false);
        } else if !self.keep_if_paused(to, || Waiting::Datagram(slot)) {
            self.deliver(slot, to);
        }
    }

    /// Offers a datagram to a running node. Only the node knows whether anything in it receives on that port.
    #[inline]
    pub(super) fn deliver(&mut self, slot: u32, to: NodeId) {
        let (id, input) = (self.flights[slot].id, InputKind::Datagram(slot));
        self.run_node(to, id, input);
        if self.effects.refused {
            self.lose(slot, Loss::Unreachable, false);
        } else {
            self.record(id, None, to, false, RecordKind::Deliver(slot));
            self.open_turn(Handled { id, node: to, input }, false);
        }
    }

    pub fn partition(
        &mut self,
        id: EventId,
        sides: [&[NodeId]; 2],
        one_way: bool,
        end: VirtualTime,
        decided: bool,
    ) {
        let index = self.cuts.open(id, sides, one_way);
        self.record(id, None, NO_NODE, decided, RecordKind::Partition(index));
        self.schedule(end, id, Task::Heal);
    }

    pub fn heal(&mut self, id: EventId) {
        if let Some(cut) = self.cuts.close(id) {
            self.record(id, None, NO_NODE, false, RecordKind::Heal(cut));
        }
    }
}
