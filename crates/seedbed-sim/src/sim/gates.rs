//! Forcing a race by script: catching the datagrams that match a pattern, and letting them go.

use super::Sim;
use crate::world::{Rule, Treatment};
use crate::{Datagram, Holds, Launch, Packets};
use seedbed_format::NodeId;
use std::time::Duration;

/// A rule that catches matching datagrams as they are sent, ahead of any strategy.
///
/// A gate that has caught nothing when the scenario returns fails the run: its race never formed.
#[derive(Clone, Copy, Debug)]
pub struct Gate(pub(crate) usize);

impl Gate {
    /// A condition: the gate has caught at least `count` datagrams.
    pub fn caught(self, count: u64) -> Holds {
        Holds { gate: self, count, senders: Vec::new() }
    }

    /// A condition: the gate holds a datagram from each of these nodes.
    pub fn holds_from(self, senders: impl IntoIterator<Item = NodeId>) -> Holds {
        Holds { gate: self, count: 0, senders: senders.into_iter().collect() }
    }
}

impl<L: Launch> Sim<L> {
    /// Holds matching datagrams until they are released or discarded.
    #[track_caller]
    pub fn hold(&mut self, packets: Packets) -> Gate {
        self.add_gate(packets, Treatment::Hold)
    }

    /// Loses matching datagrams.
    #[track_caller]
    pub fn drop(&mut self, packets: Packets) -> Gate {
        self.add_gate(packets, Treatment::Drop)
    }

    /// Delivers matching datagrams twice.
    #[track_caller]
    pub fn duplicate(&mut self, packets: Packets) -> Gate {
        self.add_gate(packets, Treatment::Duplicate)
    }

    /// Gives matching datagrams this latency. Others may overtake them.
    #[track_caller]
    pub fn delay(&mut self, packets: Packets, latency: Duration) -> Gate {
        self.add_gate(packets, Treatment::Delay(latency))
    }

    #[track_caller]
    fn add_gate(&mut self, packets: Packets, treatment: Treatment) -> Gate {
        let (quota, location) = (packets.quota, std::panic::Location::caller().into());
        self.world.rules.push(Rule { packets, treatment, quota, caught: 0, holding: Vec::new(), location });
        Gate(self.world.rules.len() - 1)
    }

    /// The datagrams that a gate holds, oldest first.
    pub fn held(&self, gate: Gate) -> Vec<Datagram> {
        self.world.rules[gate.0].holding.iter().map(|&slot| self.world.flights[slot].datagram).collect()
    }

    /// Delivers the held datagrams that match, in the order in which they were sent. The gate stays
    /// in place, so repeated calls give any chosen order.
    pub fn release_only(&mut self, gate: Gate, packets: Packets) {
        let flights = &self.world.flights;
        let chosen =
            self.world.rules[gate.0].holding.extract_if(.., |slot| packets.matches(&flights[*slot].datagram));
        let chosen: Vec<_> = chosen.take(packets.quota as usize).collect();
        self.act(|world, _| world.release_flights(&chosen));
    }

    /// Removes the gate, and delivers what it holds in the order in which it was sent.
    pub fn release(&mut self, gate: Gate) {
        let held = self.remove_gate(gate);
        self.act(|world, _| world.release_flights(&held));
    }

    /// Removes the gate, and delivers what it holds in an order that the seed picks.
    pub fn release_in_any_order(&mut self, gate: Gate) {
        let mut held = self.remove_gate(gate);
        self.dice("release").fork(gate.0 as u64).shuffle(&mut held);
        self.act(|world, _| world.release_flights(&held));
    }

    /// Removes the gate, and loses what it holds.
    pub fn discard(&mut self, gate: Gate) {
        let held = self.remove_gate(gate);
        self.act(|world, _| world.discard_flights(&held));
    }

    fn remove_gate(&mut self, gate: Gate) -> Vec<u32> {
        let rule = &mut self.world.rules[gate.0];
        rule.quota = 0;
        std::mem::take(&mut rule.holding)
    }
}
