//! What a machine answers to a datagram that nothing in it takes, as Linux does with ICMP.

use super::state::Network;
use crate::dice::{Branch, follow};
use crate::flights::Flight;
use crate::queue::Task;
use crate::world::timeline::Timeline;
use crate::{ClosedPort, Datagram, Loss};
use seedbed_format::NodeId;
use seedbed_machine::address;

/// How much of the datagram an answer has room for, over IPv4 and over IPv6.
const RETURNED_MAX: (usize, usize) = (520, 1184);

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

    /// If the sender wants errors, the news travels back with a base latency, unless its way is cut now. No
    /// other fault touches it. It counts against the limit even if nobody wants it. Nothing answers for a group.
    fn answer(&mut self, slot: u32, receiver: NodeId, timeline: &mut Timeline) {
        let Flight { id, datagram: Datagram { from, source, destination, .. }, errors_to, .. } =
            self.flights[slot];
        if !self.unheard.is_group(destination)
            && self.closed_ports.may_answer((receiver, from), timeline.now())
            && let Some(source_port) = errors_to
            && !self.is_way_back_cut(slot, receiver)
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
