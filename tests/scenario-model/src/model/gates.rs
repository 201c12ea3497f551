//! Gates and releases: the section "Gates" of `docs/internals/order.md`.

use std::time::Duration;

use seedbed_format::log::{Datagram, Entry, Loss, What};

use super::time::{Bounds, Limit};
use super::{Failure, Model, Outcome};
use crate::notes::marker;
use crate::puppet::KINDS;
use crate::script::{Name, Nanos, Node, Pattern, Treatment, clock};

pub struct Gate {
    /// The index of the line that added it.
    line: usize,
    treatment: Treatment,
    pattern: Pattern,
    in_place: bool,
    /// For each datagram that it caught, how many facts there were once that was sent.
    pub caught: Vec<usize>,
    /// The flights that it holds, oldest first.
    pub held: Vec<usize>,
}

/// Whether a datagram for `receiver` matches a pattern, leaving its `first` aside.
pub fn matches(pattern: &Pattern, datagram: &Datagram, receiver: Node) -> bool {
    let sender = datagram.from.0;
    pattern.kind.is_none_or(|kind| datagram.label.kind == KINDS[kind])
        && pattern.least_part.is_none_or(|least| datagram.label.part >= least)
        && (pattern.from.is_empty() || pattern.from.contains(&sender))
        && (pattern.to.is_empty() || pattern.to.contains(&receiver))
        && pattern.between.is_none_or(|ends| ends == (sender, receiver) || ends == (receiver, sender))
}

impl Model<'_> {
    pub(super) fn add_gate(&mut self, name: Name, treatment: Treatment, pattern: &Pattern) {
        let (line, pattern) = (self.line, pattern.clone());
        self.gates.insert(
            name,
            Gate { line, treatment, pattern, in_place: true, caught: Vec::new(), held: Vec::new() },
        );
    }

    /// Lets the gates treat a datagram that is being sent, and says whether any caught it.
    pub(super) fn pass_gates(&mut self, flight: usize) -> Outcome<bool> {
        if self.matching_gates(flight).is_empty() {
            return Ok(false);
        }
        if self.drop_hold_or_delay(flight)? {
            for (gate, treatment) in self.matching_gates(flight) {
                if treatment == Treatment::Duplicate {
                    self.catch(gate, flight);
                    let copy = self.copy(flight, false)?;
                    self.drop_hold_or_delay(copy)?;
                }
            }
        }
        Ok(true)
    }

    /// Takes a datagram or a copy through every gate but those that duplicate. Returns false if it is dropped.
    fn drop_hold_or_delay(&mut self, flight: usize) -> Outcome<bool> {
        let gates = self.matching_gates(flight);
        let taker =
            gates.iter().find(|(_, treatment)| matches!(treatment, Treatment::Hold | Treatment::Drop));
        if let Some(&(gate, treatment)) = taker {
            self.catch(gate, flight);
            if treatment == Treatment::Drop {
                self.log_treatment(flight, |datagram| What::Drop(datagram, Loss::Dropped), false)?;
                return Ok(false);
            }
        }
        let mut delay = None;
        for &(gate, treatment) in &gates {
            if let Treatment::Delay(latency) = treatment {
                self.catch(gate, flight);
                delay = delay.max(Some(latency.max(self.quality_for(flight).least)));
            }
        }
        match (taker, delay) {
            (Some(&(gate, _)), _) => {
                self.hold(flight, gate, delay.unwrap_or(self.quality_for(flight).least))?
            }
            (None, Some(latency)) => self.delay(flight, latency)?,
            (None, None) => self.fly_at_base_latency(flight),
        }
        Ok(true)
    }

    fn hold(&mut self, flight: usize, gate: Name, latency: Nanos) -> Outcome {
        self.network.flights[flight].bounds = Bounds::exactly(self.now + latency);
        self.stay_behind(flight);
        self.network.update_arrivals(flight);
        self.gate(gate).held.push(flight);
        self.log_treatment(flight, What::Hold, false)
    }

    fn delay(&mut self, flight: usize, latency: Nanos) -> Outcome {
        self.network.flights[flight].bounds = Bounds::exactly(self.now + latency);
        self.stay_behind(flight);
        let link = self.network.flights[flight].link();
        let ahead = self.network.last_delayed.insert((link, latency), flight);
        self.network.flights[flight].behind.extend(ahead);
        self.fly(flight);
        self.log_treatment(flight, |datagram| What::Delay(datagram, Duration::from_nanos(latency)), false)
    }

    /// The gates that would catch a flight, oldest first.
    fn matching_gates(&self, flight: usize) -> Vec<(Name, Treatment)> {
        let flight = &self.network.flights[flight];
        let catches = |gate: &Gate| {
            gate.in_place
                && gate.pattern.first.is_none_or(|first| (gate.caught.len() as u64) < first)
                && matches(&gate.pattern, &flight.datagram, flight.link().1)
        };
        self.gates
            .iter()
            .filter(|(_, gate)| catches(gate))
            .map(|(name, gate)| (*name, gate.treatment))
            .collect()
    }

    fn gate(&mut self, name: Name) -> &mut Gate {
        self.gates.get_mut(&name).expect("a script adds a gate before it uses it")
    }

    fn catch(&mut self, gate: Name, flight: usize) {
        let facts = self.network.flights[flight].facts_at_send;
        self.gate(gate).caught.push(facts);
    }

    /// Catches up, removes a gate and returns what it held.
    fn remove_gate(&mut self, gate: Name) -> Outcome<Vec<usize>> {
        self.catch_up()?;
        self.gate(gate).in_place = false;
        Ok(std::mem::take(&mut self.gate(gate).held))
    }

    pub(super) fn discard(&mut self, gate: Name) -> Outcome {
        self.remove_gate(gate)?.into_iter().try_for_each(|flight| {
            self.log_treatment(flight, |datagram| What::Drop(datagram, Loss::Dropped), false)
        })
    }

    pub(super) fn release(&mut self, gate: Name) -> Outcome {
        let flights = self.remove_gate(gate)?;
        self.release_in_order(&flights)
    }

    pub(super) fn release_in_any_order(&mut self, gate: Name) -> Outcome {
        let flights = self.remove_gate(gate)?;
        let flights = self.recorded_order(flights)?;
        self.release_in_order(&flights)
    }

    pub(super) fn release_only(&mut self, gate: Name, pattern: &Pattern) -> Outcome {
        self.catch_up()?;
        let is_wanted = |flight: &usize| {
            let flight = &self.network.flights[*flight];
            matches(pattern, &flight.datagram, flight.link().1)
        };
        let count = pattern.first.map_or(usize::MAX, |first| first as usize);
        let flights: Vec<_> = self.gates[&gate].held.iter().copied().filter(is_wanted).take(count).collect();
        if flights.is_empty() {
            return self.fail(Failure { line: self.line, check: Some("gates-catch".into()), cause: None });
        }
        self.gate(gate).held.retain(|flight| !flights.contains(flight));
        self.release_in_order(&flights)
    }

    fn release_in_order(&mut self, flights: &[usize]) -> Outcome {
        for (done, &flight) in flights.iter().enumerate() {
            // The earliest arrival may depend on that of a datagram ahead, which only the real log can tell.
            let real = self.time_of_next_release(&flights[done..]);
            let earliest_arrival = |model: &Self| {
                let bounds = model.network.arrival(flight);
                real.clamp(bounds.earliest, bounds.latest)
            };
            if earliest_arrival(self) > self.now {
                while self.step(Limit::Before(earliest_arrival(self)))? {}
            }
            self.network.flights[flight].released = true;
            self.arrive(flight)?;
            self.finish_turn()?;
        }
        Ok(())
    }

    /// The time at which the real log next shows one of these flights, or else the next line.
    fn time_of_next_release(&self, flights: &[usize]) -> Nanos {
        let next_line = What::CheckHeld(marker(self.line + 1));
        let shows = |real: &&Entry| {
            real.what == next_line || flights.iter().any(|flight| self.network.flights[*flight].id == real.id)
        };
        self.upcoming().iter().find(shows).map_or(Nanos::MAX, |real| clock(real.time))
    }

    /// Fails the run if a gate has caught nothing.
    pub(super) fn check_gates_caught(&mut self) -> Outcome {
        match self.gates.values().find(|gate| gate.caught.is_empty()) {
            Some(gate) => {
                self.fail(Failure { line: gate.line, check: Some("gates-catch".into()), cause: None })
            }
            None => Ok(()),
        }
    }
}
