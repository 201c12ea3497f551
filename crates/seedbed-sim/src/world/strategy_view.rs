//! The part of the world that a strategy is shown.

use super::{Handled, InputKind, World};
use crate::strategy::{HandledEvent, HandledInput, Outgoing, PendingTimer, RunView};
use crate::{Faults, Links};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

impl World {
    /// Describes the datagram in `slot`, which is leaving for `to` while its sender handles `cause`.
    pub(super) fn describe_send(&self, slot: u32, to: NodeId, cause: EventId) -> Outgoing {
        let flight = &self.flights[slot];
        Outgoing { id: flight.id, cause, from: flight.datagram.from, to, label: flight.datagram.label }
    }

    pub(super) fn describe_event(&self, handled: &Handled) -> HandledEvent {
        let input = match handled.input {
            InputKind::Boot => HandledInput::Boot,
            InputKind::Datagram(slot) => {
                let datagram = &self.flights[slot].datagram;
                HandledInput::Datagram { from: datagram.from, label: datagram.label }
            }
            InputKind::Timer(_, peer) => HandledInput::Timer { peer },
            InputKind::Synced(_) => HandledInput::Synced,
            InputKind::Command(_) => HandledInput::Command,
        };
        HandledEvent { id: handled.id, node: handled.node, input }
    }
}

impl RunView for World {
    fn now(&self) -> VirtualTime {
        self.now
    }

    fn allowed(&self) -> Faults {
        self.allowance.faults
    }

    fn longest_fault(&self) -> Duration {
        self.allowance.longest
    }

    fn can_prompt(&self) -> bool {
        self.has_prompter && self.allowance.faults.contains(Faults::PROMPT)
    }

    fn links(&self) -> &Links {
        &self.links
    }

    fn base_latency(&self, datagram: EventId) -> Duration {
        World::base_latency(self, datagram)
    }

    fn declared(&self) -> usize {
        self.nodes.len()
    }

    fn is_present(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|node| node.present)
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|node| node.up)
    }

    fn is_running(&self, node: NodeId) -> bool {
        World::is_running(self, node)
    }

    fn has_unsynced_writes(&self, node: NodeId) -> bool {
        self.nodes.get(node.index()).is_some_and(|node| node.disk.has_unsynced())
    }

    fn timers(&self, node: NodeId) -> Box<dyn Iterator<Item = PendingTimer> + '_> {
        let timers = self.timers.of(node);
        Box::new(timers.map(|timer| PendingTimer {
            id: timer.id,
            peer: timer.peer,
            deadline: timer.deadline,
        }))
    }
}
