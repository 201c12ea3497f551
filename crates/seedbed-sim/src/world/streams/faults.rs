//! The faults that only TCP has.

use crate::Faults;
use crate::dice::{Branch, follow};
use crate::record::RecordKind;
use crate::strategy::Move;
use crate::world::state::World;
use seedbed_format::schedule::Fate;
use seedbed_format::streams::{StreamFault, StreamNews};
use seedbed_format::{EventId, NodeId};
use seedbed_machine::messages::Order;
use seedbed_machine::streams::{SegmentKind, StackCall};

impl World {
    /// Applies those of the moves that are faults of a stream to a segment that has just left, and only one of each kind.
    pub(in crate::world) fn apply_stream_faults(&mut self, slot: u32, moves: &[Move]) {
        let mut applied = Faults::empty();
        for chosen in moves {
            let &Move::Fate(Fate::Stream(fault)) = chosen else { continue };
            let length = self.network.flight(slot).datagram.length;
            let segment = self.network.segments.get(slot);
            let makes_sense = match fault {
                StreamFault::Split(at) => (1..length).contains(&at),
                StreamFault::Reset => segment.kind != SegmentKind::Rst,
                StreamFault::SmallBuffers => segment.kind == SegmentKind::Syn,
            };
            if makes_sense
                && !applied.contains(fault.into())
                && self.scheduler.admit_stream_fault(slot, fault, &self.network)
            {
                applied.insert(fault.into());
                self.apply_stream_fault(slot, fault);
            }
        }
    }

    fn apply_stream_fault(&mut self, slot: u32, fault: StreamFault) {
        if let StreamFault::Split(at) = fault {
            return self.network.split(slot, at, true, &mut self.timeline);
        }
        let flight = self.network.flight(slot);
        let (id, node) = (flight.id, flight.datagram.from);
        self.timeline.record_datagram(flight, None, node, true, RecordKind::StreamFault(slot, fault));
        let segment = self.network.segments.get(slot);
        let ends = segment.ends;
        if fault == StreamFault::SmallBuffers {
            segment.has_small_buffers = true;
            self.streams.latest_shrinking = Some(id);
            self.turns.processes.tell(node, Order::ShrinkBuffers(ends));
        } else {
            self.change_stack_from_afar(node, id, StreamNews::Reset, StackCall::Reset(ends));
        }
    }

    /// Gives every connection its usual buffers again.
    pub(in crate::world) fn end_small_buffers(&mut self) {
        let Some(cause) = self.streams.latest_shrinking.take() else { return };
        self.network.segments.end_small_buffers();
        self.streams.leaving.iter_mut().for_each(|leaving| leaving.segment.has_small_buffers = false);
        for node in (0..self.nodes.len() as u32).map(NodeId) {
            if self.turns.processes.has_stack(node) {
                let cause = follow(cause, Branch::End, 2);
                self.change_stack_from_afar(
                    node,
                    cause,
                    StreamNews::Acknowledgement,
                    StackCall::RestoreBuffers,
                );
            }
        }
    }

    /// Resets the connections that `node` has with `peer`, and says whether there are any.
    pub fn reset_connections(&mut self, node: NodeId, peer: NodeId, id: EventId) -> bool {
        let remotes = self.turns.processes.remotes(node);
        let is_with_peer = |remote: &_| self.routes.owner_over(*remote, true) == Some(peer);
        let remotes = Vec::from_iter(remotes.into_iter().filter(is_with_peer));
        let call = StackCall::ResetPeer { remotes, is_itself: node == peer };
        self.change_stack_from_afar(node, id, StreamNews::Reset, call);
        let resets = self.streams.output.resets;
        (0..resets).for_each(|_| self.timeline.log.occurrences.note(Faults::RESET, false));
        resets > 0
    }
}
