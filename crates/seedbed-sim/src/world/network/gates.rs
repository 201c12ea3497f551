//! The scenario's gates, which catch the datagrams that match a pattern as they are sent.

use super::gate_state::{GateState, Treatment};
use super::state::Network;
use crate::log::Log;
use crate::world::routes::Routes;
use crate::world::timeline::Timeline;
use crate::{Gate, Loss, Packets};
use seedbed_format::Location;
use std::time::Duration;

/// What the gates did with a datagram, apart from copying it.
#[derive(PartialEq, Eq)]
enum Gated {
    Dropped,
    HeldOrDelayed,
    Passed,
}

impl Network {
    pub fn add_gate(&mut self, packets: Packets, treatment: Treatment, location: Location) -> Gate {
        self.gates.push(GateState::new(packets, treatment, location));
        self.live_gates.retain(|&gate| self.gates[gate].quota > 0);
        self.live_gates.push(self.gates.len() - 1);
        Gate(self.gates.len() - 1)
    }

    /// Every gate that there has been, oldest first. A [`Gate`] is an index into them.
    pub fn gates(&self) -> &[GateState] {
        &self.gates
    }

    /// Stops a gate from catching datagrams, and returns the slots of those that it held.
    pub fn remove_gate(&mut self, gate: Gate, log: &Log) -> Vec<u32> {
        self.gates[gate.0].quota = 0;
        let taken = std::mem::take(&mut self.gates[gate.0].holding);
        self.let_go(gate, taken, log)
    }

    /// Notes that these have been taken out of a gate, and returns their slots.
    fn let_go(&mut self, gate: Gate, taken: Vec<(u32, usize)>, log: &Log) -> Vec<u32> {
        let let_go = &mut self.gates[gate.0].let_go;
        while let_go.pop_front_if(|(_, held)| *held.end() < log.start()).is_some() {}
        let_go.extend(taken.iter().map(|&(slot, sent)| (self.flights[slot].datagram.from, sent..=log.end())));
        taken.into_iter().map(|(slot, _)| slot).collect()
    }

    /// Lets the gates treat a datagram whose send has just been logged, and says whether any caught it.
    #[inline]
    pub fn apply_gates(&mut self, slot: u32, routes: &Routes, timeline: &mut Timeline) -> bool {
        !self.live_gates.is_empty() && self.treat(slot, routes, timeline)
    }

    /// The indices of the gates that would catch this datagram.
    pub(super) fn gates_for(&self, slot: u32) -> Vec<usize> {
        self.live_gates
            .iter()
            .copied()
            .filter(|&gate| self.gates[gate].matches(&self.flights[slot]))
            .collect()
    }

    /// Whether a gate could come to catch a datagram whose receiver is open.
    fn could_be_caught(&self, slot: u32) -> bool {
        let datagram = &self.flights[slot].datagram;
        let mut gates = self.live_gates.iter().map(|&gate| &self.gates[gate]);
        datagram.to.is_none()
            && gates.any(|gate| {
                gate.quota > 0 && self.could_match(datagram, self.flights[slot].inner_ports, &gate.packets)
            })
    }

    fn treat(&mut self, slot: u32, routes: &Routes, timeline: &mut Timeline) -> bool {
        let position = timeline.log.end();
        let gated = self.hold_drop_or_delay(slot, position, routes, timeline);
        if gated == Gated::Dropped {
            return true;
        }
        let copies = self.catch_for_copies(slot, position, &timeline.log);
        if gated == Gated::Passed {
            if copies.is_empty() {
                self.flights[slot].awaits_gate = self.could_be_caught(slot);
                return false;
            }
            self.transmit(slot, timeline);
        }
        self.send_copies(slot, copies, position, routes, timeline);
        true
    }

    /// Shows a datagram that is under way to further gates. What the earlier ones have done to it stands.
    pub(super) fn treat_again(
        &mut self,
        mut slot: u32,
        gates: Vec<usize>,
        routes: &Routes,
        timeline: &mut Timeline,
    ) {
        let position = timeline.log.end();
        let only_copy = gates.iter().all(|&gate| self.gates[gate].copies());
        let all = std::mem::replace(&mut self.live_gates, gates);
        let mut is_dropped = false;
        if self.gates.iter().any(|gate| gate.held_by(usize::MAX).any(|held| held == slot)) {
            if let Some(delay) = self.catch_for_delay(slot, position, &timeline.log) {
                let flight = &mut self.flights[slot];
                flight.ready = flight.ready.max(flight.datagram.sent + delay);
                flight.earliest = flight.earliest.max(flight.ready);
            }
        } else if !only_copy {
            slot = self.recall(slot);
            is_dropped = self.hold_drop_or_delay(slot, position, routes, timeline) == Gated::Dropped;
        }
        let copies =
            if is_dropped { Vec::new() } else { self.catch_for_copies(slot, position, &timeline.log) };
        self.live_gates = all;
        self.send_copies(slot, copies, position, routes, timeline);
    }

    fn catch_for_copies(&mut self, slot: u32, position: usize, log: &Log) -> Vec<Treatment> {
        let (flight, mut copies) = (&self.flights[slot], Vec::new());
        for &gate in &self.live_gates {
            let gate = &mut self.gates[gate];
            if gate.copies() && gate.matches(flight) {
                gate.catch(position, log.start());
                copies.push(gate.treatment);
            }
        }
        copies
    }

    fn send_copies(
        &mut self,
        slot: u32,
        copies: Vec<Treatment>,
        position: usize,
        routes: &Routes,
        timeline: &mut Timeline,
    ) {
        for treatment in copies {
            let number = u64::from(self.flights[slot].gate_copies);
            self.flights[slot].gate_copies += 1;
            let copy = match treatment {
                Treatment::Forge(forgery) => self.forge(slot, number + 1, forgery, false, routes, timeline),
                _ => self.duplicate(slot, number, false, timeline),
            };
            if self.hold_drop_or_delay(copy, position, routes, timeline) == Gated::Passed {
                self.transmit(copy, timeline);
            }
        }
    }

    /// The longest latency of the gates that delay this datagram.
    fn catch_for_delay(&mut self, slot: u32, position: usize, log: &Log) -> Option<Duration> {
        let mut delay = None;
        for &gate in &self.live_gates {
            let gate = &mut self.gates[gate];
            if let Treatment::Delay(latency) = gate.treatment
                && gate.matches(&self.flights[slot])
            {
                gate.catch(position, log.start());
                delay = delay.max(Some(latency));
            }
        }
        delay
    }

    fn hold_drop_or_delay(
        &mut self,
        slot: u32,
        position: usize,
        routes: &Routes,
        timeline: &mut Timeline,
    ) -> Gated {
        let takes = |gate: &GateState| {
            matches!(gate.treatment, Treatment::Hold | Treatment::Drop | Treatment::Damage(_))
                && gate.matches(&self.flights[slot])
        };
        let mut is_held = false;
        if let Some(taker) = self.live_gates.iter().copied().find(|&gate| takes(&self.gates[gate])) {
            for &gate in &self.live_gates {
                let gate = &mut self.gates[gate];
                gate.was_preempted |= gate.caught == 0 && gate.matches(&self.flights[slot]);
            }
            let gate = &mut self.gates[taker];
            gate.catch(position, timeline.log.start());
            if gate.treatment == Treatment::Drop {
                self.unforce(slot);
                self.lose(slot, Loss::Dropped, false, timeline);
                return Gated::Dropped;
            }
            if let Treatment::Damage(damage) = gate.treatment {
                self.damage(slot, damage, false, routes, timeline);
                return Gated::Dropped;
            }
            gate.holding.push((slot, position));
            is_held = true;
        }

        let delay = self.catch_for_delay(slot, position, &timeline.log);
        let earlier = self.flights[slot].ready - self.flights[slot].datagram.sent;
        let latency = delay.unwrap_or_default().max(earlier).max(self.latencies(slot).start);
        if is_held {
            self.hold(slot, latency, false, timeline);
        } else if delay.is_some() {
            self.delay_by_gate(slot, latency, timeline);
        } else {
            return Gated::Passed;
        }
        Gated::HeldOrDelayed
    }

    /// Whether the pattern of any gate that there has been matches this datagram.
    pub fn has_gate_for(&self, slot: u32) -> bool {
        self.gates.iter().any(|gate| self.flights[slot].matches(&gate.packets))
    }

    /// Takes one flight out of a gate, by its place among those held.
    pub fn take_held_at(&mut self, gate: Gate, place: usize, log: &Log) -> u32 {
        let taken = self.gates[gate.0].holding.remove(place);
        self.let_go(gate, vec![taken], log)[0]
    }

    /// Takes the held flights that match out of a gate, oldest first.
    pub fn take_held(&mut self, gate: Gate, packets: &Packets, log: &Log) -> Vec<u32> {
        let matches = |&mut (slot, _): &mut (u32, usize)| self.flights[slot].matches(packets);
        let taken = self.gates[gate.0].holding.extract_if(.., matches);
        let taken = taken.take(packets.quota as usize).collect();
        self.let_go(gate, taken, log)
    }
}
