//! Forcing a race by script: catching the datagrams that match a pattern, and letting them go.

use super::handle::Sim;
use crate::world::network::gate_state::Gate;
use crate::world::{Basis, Treatment};
use crate::{Datagram, Holds, Launch, Loss, Packets};
use seedbed_format::NodeId;
use std::time::Duration;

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
        note!(self, "hold({})", packets.in_full());
        self.add_gate(packets, Treatment::Hold)
    }

    /// Loses matching datagrams.
    #[track_caller]
    pub fn drop(&mut self, packets: Packets) -> Gate {
        note!(self, "drop({})", packets.in_full());
        self.add_gate(packets, Treatment::Drop)
    }

    /// Delivers matching datagrams twice.
    #[track_caller]
    pub fn duplicate(&mut self, packets: Packets) -> Gate {
        note!(self, "duplicate({})", packets.in_full());
        self.add_gate(packets, Treatment::Duplicate)
    }

    /// Gives matching datagrams this latency, or the link's least if that is longer. Others may overtake them.
    #[track_caller]
    pub fn delay(&mut self, packets: Packets, latency: Duration) -> Gate {
        note!(self, "delay({}, {latency:?})", packets.in_full());
        self.add_gate(packets, Treatment::Delay(latency))
    }

    #[track_caller]
    pub(super) fn add_gate(&mut self, packets: Packets, treatment: Treatment) -> Gate {
        self.world.timeline.log.occurrences.script_may_reorder |=
            matches!(treatment, Treatment::Hold | Treatment::Delay(_));
        self.world.network.add_gate(packets, treatment, std::panic::Location::caller().into())
    }

    /// The datagrams that a gate holds, oldest first.
    pub fn held(&self, gate: Gate) -> Vec<Datagram> {
        self.view().held(gate).copied().collect()
    }

    /// As [`release`](Self::release), for the held datagrams that match. The gate stays in place, so repeated calls
    /// give any chosen order. If none matches, the run fails, since the race was not the one that was meant.
    #[track_caller]
    pub fn release_only(&mut self, gate: Gate, packets: Packets) {
        note!(self, "release_only({})", packets.in_full());
        self.finish_pending_work();
        let chosen = self.world.network.take_held(gate, &packets, &self.world.timeline.log);
        if chosen.is_empty() {
            let held = self.view().held(gate).take(8).map(|datagram| datagram.label.to_string());
            let held = held.collect::<Vec<_>>().join("; ");
            let message = format!("no held datagram matched {packets}; the gate holds [{held}]");
            self.fail(
                "gates-catch",
                "a release matched nothing",
                message,
                std::panic::Location::caller().into(),
            );
        }
        self.deliver(&chosen);
    }

    /// Removes the gate, and delivers what it holds in the order in which it was sent.
    ///
    /// Each datagram has arrived, and a running receiver has handled it, by the time that this returns. Time passes
    /// first if a datagram would otherwise be faster than its link.
    pub fn release(&mut self, gate: Gate) {
        note!(self, "release({gate:?})");
        let held = self.remove_gate(gate);
        self.deliver(&held);
    }

    /// As [`release`](Self::release), in an order that is a decision of the schedule.
    pub fn release_in_any_order(&mut self, gate: Gate) {
        note!(self, "release_in_any_order({gate:?})");
        let mut held = self.remove_gate(gate);
        let dice = crate::Dice::new(self.seed(), "release").fork(gate.0 as u64);
        self.act(|world| world.scheduler.choose_order(&mut held, dice, &world.network, &mut world.timeline));
        self.deliver(&held);
    }

    /// Removes the gate, and loses what it holds.
    pub fn discard(&mut self, gate: Gate) {
        note!(self, "discard({gate:?})");
        self.action_id();
        for slot in self.remove_gate(gate) {
            self.world.network.unforce(slot);
            self.act(|world| world.network.lose(slot, Loss::Dropped, false, &mut world.timeline));
        }
    }

    /// Returns the slots of the flights that the gate held. It catches the rest of the unfinished turn first.
    fn remove_gate(&mut self, gate: Gate) -> Vec<u32> {
        self.finish_pending_work();
        self.world.network.remove_gate(gate, &self.world.timeline.log)
    }

    /// Has the flights arrive in this order, each as soon as it may.
    pub(super) fn deliver(&mut self, slots: &[u32]) {
        self.action_id();
        for &slot in slots {
            let flight = self.world.network.flight(slot);
            self.pass_time_for_action(flight.earliest, Basis::Hold(flight.id));
            self.act_between_turns(|world| world.arrive(slot));
        }
    }
}
