//! What a machine answers to a datagram that nothing in it takes, as Linux does with ICMP.

use super::Network;
use super::order::LinkEnds;
use crate::dice::{Branch, follow};
use crate::flights::Flight;
use crate::queue::Task;
use crate::world::timeline::Timeline;
use crate::{ClosedPort, Datagram, Loss, address};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

/// A machine answers one peer this often, after a burst.
const INTERVAL: Duration = Duration::from_secs(1);
const BURST: u32 = 6;
/// How much of the datagram an answer has room for, over IPv4 and over IPv6.
const RETURNED_MAX: (usize, usize) = (520, 1184);

#[derive(Default)]
pub(crate) struct ClosedPorts {
    /// The nodes whose machines have had power since their processes last ended.
    powered: FxHashSet<NodeId>,
    /// For each machine and peer, when it may answer a whole burst again.
    rested_at: FxHashMap<LinkEnds, VirtualTime>,
    /// Each answer on its way, with the start of the datagram that it is about.
    returned: FxHashMap<EventId, (ClosedPort, Vec<u8>)>,
}

impl ClosedPorts {
    /// Notes whether the machine of a node that is down has power.
    pub fn set_powered(&mut self, node: NodeId, is_powered: bool) {
        _ = if is_powered { self.powered.insert(node) } else { self.powered.remove(&node) };
    }

    /// Whether the machine of a node that is down has power.
    pub fn is_powered(&self, node: NodeId) -> bool {
        self.powered.contains(&node)
    }

    /// The answer with this id, which is on its way.
    pub fn get(&self, answer: EventId) -> ClosedPort {
        self.returned[&answer].0
    }

    /// Takes that answer, and the bytes that come with it.
    pub fn take_returned(&mut self, answer: EventId) -> Option<(ClosedPort, Vec<u8>)> {
        self.returned.remove(&answer)
    }

    /// Uses up one answer on this link, if the machine has one left.
    fn may_answer(&mut self, link: LinkEnds, now: VirtualTime) -> bool {
        let rested_at = self.rested_at.entry(link).or_default();
        let next = now.max(*rested_at) + INTERVAL;
        let is_allowed = next <= now + INTERVAL * BURST;
        if is_allowed {
            *rested_at = next;
        }
        is_allowed
    }
}

impl Network {
    /// Has the sender be told if the datagram's port is closed.
    pub(in crate::world) fn report_errors(&mut self, slot: u32, source_port: u16) {
        self.flights[slot].errors_to = Some(source_port);
    }

    /// Loses a datagram that nothing in its running receiver takes.
    pub(in crate::world) fn refuse(&mut self, slot: u32, receiver: NodeId, timeline: &mut Timeline) {
        self.answer(slot, receiver, timeline);
        self.lose(slot, Loss::Unreachable, false, timeline);
    }

    /// Loses a datagram for a node that is down. Its machine answers if it has power.
    pub(in crate::world) fn refuse_while_down(
        &mut self,
        slot: u32,
        receiver: NodeId,
        timeline: &mut Timeline,
    ) {
        if self.closed_ports.is_powered(receiver) {
            self.answer(slot, receiver, timeline);
        }
        self.lose(slot, Loss::Down, false, timeline);
    }

    /// If the sender wants errors, the news travels back with a base latency, unless a partition lies in its way now. No
    /// other fault touches it. It counts against the limit even if nobody wants it. Nothing answers for a group.
    fn answer(&mut self, slot: u32, receiver: NodeId, timeline: &mut Timeline) {
        let Flight { id, datagram: Datagram { from, source, destination, .. }, errors_to, .. } =
            self.flights[slot];
        if !self.unheard.is_group(destination)
            && self.closed_ports.may_answer((receiver, from), timeline.now())
            && let Some(source_port) = errors_to
            && !self.cuts.block(receiver, from)
        {
            let closed = ClosedPort {
                source: (source.ip(), source_port).into(),
                destination: address::unmapped(destination),
            };
            let room = if closed.destination.is_ipv4() { RETURNED_MAX.0 } else { RETURNED_MAX.1 };
            let (news, payload) = (follow(id, Branch::End, 0), &self.flights[slot].payload);
            self.closed_ports.returned.insert(news, (closed, payload[..payload.len().min(room)].into()));
            let latency = self.draw_latency(news, self.latencies_between((receiver, from)));
            timeline.schedule(timeline.now() + latency, news, Task::PortClosed(from));
        }
    }
}
