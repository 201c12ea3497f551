//! Nodes whose work takes virtual time.
//!
//! A node with threads counts its own work, and a thread that has done enough is [stalled](super::stalls) for that long. What
//! arrives meanwhile waits in its sockets. A plain node takes no input for a while after each datagram, and the world stands in for
//! its socket.

use super::nodes::stalled_thread::StalledThread;
use super::state::World;
use super::turns::{EffectIds, Handled, InputKind};
use crate::dice::Branch;
use crate::record::RecordKind;
use seedbed_format::{EventId, NodeId};
use seedbed_machine::bytes::Span;
use seedbed_machine::wire::{SOCKET_BUFFER, memory_for};
use std::time::Duration;

const GAP: &str = "it cannot vary the order of the inputs that wait for a slow processor";

impl World {
    /// Logs that the thread with this number is busy, while `node` was handling `cause`.
    pub(super) fn begin_work(
        &mut self,
        node: NodeId,
        cause: EventId,
        time: Duration,
        number: u32,
        name: Span,
    ) {
        let (id, name) =
            (self.turns.next_id(cause, Branch::Stall, None), self.turns.bytes().text(name).to_owned());
        let stored = self.timeline.log.bytes.store(name.as_bytes());
        self.timeline.record(id, Some(cause), node, false, RecordKind::Busy(time, Some(stored)));
        let (effect_ids, works_until) = (EffectIds::default(), Some(self.now() + time));
        self.keep_stalled(node, StalledThread { id, number, name, cause, effect_ids, works_until }, time);
        self.record_gap(GAP);
    }

    /// Keeps a slow plain node busy after its turn for a datagram, and says whether it does.
    pub(super) fn pay_for_input(&mut self, Handled { id, node, input }: Handled) -> bool {
        let (InputKind::Datagram(slot), Some(slowness)) = (input, self.impairments.slowness(node)) else {
            return false;
        };
        let is_due = self.nodes.is_running(node)
            && !self.nodes.has_threads(node)
            && !slowness.per_input.is_zero()
            && self.network.flight(slot).datagram.tcp.is_none();
        if is_due {
            self.nodes.keep_busy(node, id, slowness.per_input, &mut self.timeline);
            self.queue_overdue_commands(node);
            self.record_gap(GAP);
        }
        is_due
    }

    /// Whether a slow plain node's socket has no room for this datagram. It has Linux's usual size.
    #[cold]
    pub(super) fn overflows_plain_socket(&self, slot: u32, node: NodeId) -> bool {
        let memory = |slot| memory_for(self.network.flight(slot).payload.len());
        let waiting = self.nodes.waiting_datagrams(node).map(memory);
        self.impairments.slowness(node).is_some()
            && !self.nodes.has_threads(node)
            && waiting.sum::<usize>() + memory(slot) > SOCKET_BUFFER
    }
}
