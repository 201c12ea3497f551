//! Datagrams in flight: their latency, their fates, and the cuts that they may arrive at.

use super::lives::Deferred;
use super::{Cue, World};
use crate::dice::{Branch, follow, scale};
use crate::fact::{Deed, NOBODY};
use crate::order::{Link, Order};
use crate::queue::Task;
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
}

#[derive(Default)]
pub(crate) struct Network {
    /// The schedule's constant base latency, if it has one.
    pub constant_latency: Option<Duration>,
    /// How many datagrams were held for a known event that has not released them.
    pub unmet_holds: usize,
    pub(super) order: Order,
    held: FxHashMap<EventId, Held>,
    /// For each event, the held datagrams that it releases.
    behind: FxHashMap<EventId, Vec<EventId>>,
}

impl World {
    /// Decides what becomes of a datagram that has just left. The scenario's rules come first.
    #[inline]
    pub(super) fn send(&mut self, slot: u32, cause: EventId) {
        let flight = &self.flights[slot];
        let (id, from, to) = (flight.id, flight.datagram.from, flight.datagram.to);
        self.record(id, Some(cause), from, false, Deed::Send(slot));
        // Its address may have an owner by the time that it arrives.
        let Some(to) = to else { return self.fly(slot) };
        if !self.rules.is_empty() && self.apply_rules(slot) {
            return;
        }
        if self.strategy_is_active
            && self
                .consult(|strategy, world, moves| strategy.on_send(world, &world.flights[slot], cause, moves))
        {
            self.follow_fates(slot, to, cause);
        } else {
            self.fly(slot);
        }
    }

    #[inline(never)]
    fn follow_fates(&mut self, slot: u32, to: NodeId, cause: EventId) {
        let mut moves = self.moves.take();
        // A datagram meets the first fate that applies, and has at most one copy.
        let (mut placed, mut copied) = (false, false);
        for chosen in moves.drain(..) {
            match chosen {
                Move::Fate(fate @ Fate::Duplicate(_)) => copied = copied || self.decide(slot, to, fate),
                Move::Fate(fate) => placed = placed || self.decide(slot, to, fate),
                other => self.make_move(other, cause),
            }
        }
        *self.moves.get_mut() = moves;
        if !placed {
            self.fly(slot);
        }
    }

    #[inline]
    pub(super) fn keeps_order(&self) -> bool {
        self.links.keep_order && !self.allowance.faults.contains(Faults::REORDER)
    }

    #[inline]
    fn base_latency_nanos(&self, id: EventId) -> u64 {
        let nanos = |duration: Duration| duration.as_nanos() as u64;
        let (least, most) = (nanos(self.links.latency.start), nanos(self.links.latency.end));
        let drawn = || least + scale(follow(id, Branch::Latency, 0).0, most.saturating_sub(least));
        self.network.constant_latency.map_or_else(drawn, nanos)
    }

    pub fn base_latency(&self, id: EventId) -> Duration {
        Duration::from_nanos(self.base_latency_nanos(id))
    }

    /// Sends the flight on its way with the base latency.
    #[inline(always)]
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
        let datagram = &self.flights[slot].datagram;
        (datagram.from, datagram.to.unwrap_or(NOBODY))
    }

    pub(super) fn land_at(&mut self, time: VirtualTime, slot: u32) {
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
        let (arrival, latency) = match wanted {
            Arrival::After(latency) => (Arrival::After(latency.min(longest)), latency.min(longest)),
            Arrival::Behind { limit, .. } => {
                (Arrival::Behind { event: None, limit: limit.min(longest) }, limit.min(longest))
            }
            Arrival::AtTimer { timer, offset } => {
                let Some(timer) = self.timers.of(to).find(|live| live.id == timer) else { return false };
                let latency = VirtualTime(timer.deadline.0.saturating_add_signed(offset.into())) - self.now;
                if latency.is_zero() || latency > longest {
                    return false;
                }
                (wanted, latency)
            }
        };
        let copied = matches!(fate, Fate::Duplicate(_));
        let fate = if copied { Fate::Duplicate(arrival) } else { Fate::Arrive(arrival) };
        self.applied.push(Decision::Datagram { id, from, to, fate });
        let slot = if copied { self.duplicate(slot, true) } else { slot };
        match wanted {
            Arrival::Behind { event, .. } => self.hold_behind(slot, event, latency, !copied),
            _ if copied => self.land_at(self.now + latency, slot),
            _ => self.delay(slot, latency, true),
        }
        true
    }

    /// The id of a datagram's duplicate.
    pub fn copy_id(id: EventId) -> EventId {
        follow(id, Branch::Copy, 0)
    }

    /// Makes a copy that is not yet on its way, and returns its slot.
    pub(super) fn duplicate(&mut self, slot: u32, decided: bool) -> u32 {
        let original = &self.flights[slot];
        let (id, datagram, payload) = (original.id, original.datagram, original.payload.clone());
        let copy = self.flights.add(Self::copy_id(id), datagram, &payload);
        self.record(Self::copy_id(id), Some(id), datagram.from, decided, Deed::Duplicate(copy));
        copy
    }

    pub(super) fn delay(&mut self, slot: u32, latency: Duration, decided: bool) {
        let (id, link) = (self.flights[slot].id, self.link(slot));
        self.record(id, None, link.0, decided, Deed::Delay(slot, latency));
        let time = self.now + latency;
        let time =
            if decided && self.keeps_order() { self.network.order.next(link, self.now, time) } else { time };
        self.land_at(time, slot);
    }

    fn hold_behind(&mut self, slot: u32, event: Option<EventId>, limit: Duration, decided: bool) {
        let (id, from) = (self.flights[slot].id, self.link(slot).0);
        self.record(id, None, from, decided, Deed::Hold(slot));
        self.network
            .held
            .insert(id, Held { slot, decision: self.applied.len() - 1, awaits: event.is_some() });
        if let Some(event) = event {
            self.network.unmet_holds += 1;
            self.network.behind.entry(event).or_default().push(id);
        }
        self.schedule(self.now + limit, id, Task::Unhold);
    }

    /// Lets a held datagram arrive next, because of `by` or because its time is up.
    pub(super) fn release_held(&mut self, id: EventId, by: Option<EventId>) {
        let Some(held) = self.network.held.remove(&id) else { return };
        self.network.unmet_holds -= usize::from(held.awaits && by.is_some());
        if let Some(by) = by {
            self.applied.release(held.decision, by);
        }
        self.land_at(self.now + TICK, held.slot);
    }

    #[inline]
    pub(super) fn release_behind(&mut self, event: EventId) {
        if !self.network.behind.is_empty() {
            for id in self.network.behind.remove(&event).unwrap_or_default() {
                self.release_held(id, Some(event));
            }
        }
    }

    pub(super) fn lose(&mut self, slot: u32, loss: Loss, decided: bool) {
        let (from, to) = self.link(slot);
        let node = if to == NOBODY { from } else { to };
        self.record(self.flights[slot].id, None, node, decided, Deed::Lose(slot, loss));
        self.flights.land(slot);
    }

    #[inline]
    pub(super) fn arrive(&mut self, slot: u32) {
        let Datagram { from, to, destination, .. } = self.flights[slot].datagram;
        let Some(to) = to.or_else(|| self.node_at(destination)) else {
            return self.lose(slot, Loss::Unreachable, false);
        };
        let flight = &mut self.flights[slot];
        (flight.datagram.to, flight.arrival) = (Some(to), self.now);
        if self.cuts.block(from, to) { self.lose(slot, Loss::Partitioned, false) } else { self.deliver(slot) }
    }

    #[inline]
    pub(super) fn deliver(&mut self, slot: u32) {
        let (flight, to) = (&self.flights[slot], self.link(slot).1);
        let (id, receiver) = (flight.id, &self.nodes[to.index()]);
        if receiver.address.ip() != flight.datagram.destination.ip().to_canonical() {
            self.lose(slot, Loss::Unreachable, false);
        } else if !receiver.up {
            self.lose(slot, Loss::Down, false);
        } else if !self.defer(to, || Deferred::Datagram(slot)) {
            self.record(id, None, to, false, Deed::Deliver(slot));
            self.activate(to, id, id, Cue::Datagram(slot));
            self.flights.land(slot);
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
        self.record(id, None, NOBODY, decided, Deed::Partition(index));
        self.schedule(end, id, Task::Heal);
    }

    pub fn heal(&mut self, id: EventId) {
        if let Some(cut) = self.cuts.close(id) {
            self.record(id, None, NOBODY, false, Deed::Heal(cut));
        }
    }
}
