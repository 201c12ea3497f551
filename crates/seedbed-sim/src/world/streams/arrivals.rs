//! How a segment reaches a machine, and how its sender learns of that.

use crate::dice::{Branch, follow};
use crate::queue::{Due, StreamTask, Task};
use crate::record::RecordKind;
use crate::world::network::carried::Carried;
use crate::world::state::World;
use crate::world::turns::{Handled, InputKind};
use crate::{Datagram, Loss};
use seedbed_format::NodeId;
use seedbed_format::streams::StreamNews;
use seedbed_machine::messages::Hint;
use seedbed_machine::prefetch::prefetch;
use seedbed_machine::streams::{Ends, Segment, SegmentKind, StackCall};
use std::borrow::Cow;
use std::time::Duration;

/// A node learns of a flight by this time after its arrival, even if the flight that was to follow at once has not.
const JOINING_TIME_MAX: Duration = Duration::from_micros(1);

impl World {
    /// Gives a segment to the machine at the end of its link.
    pub(in crate::world) fn receive_segment(&mut self, slot: u32, node: NodeId) {
        self.prefetch_segments();
        if !self.has_power(node) {
            return self.network.lose(slot, Loss::Down, false, &mut self.timeline);
        }
        let carried = self.network.unload_segment(slot);
        let flight = self.network.flight(slot);
        let (id, Datagram { source: remote, destination: mut local, .. }) = (flight.id, flight.datagram);
        if let Some(port) = flight.local_port.filter(|_| local.is_ipv4()) {
            local = (self.routes.address(node).ip().to_canonical(), port).into();
        }
        let ends = Ends { local, remote, is_internal: false };
        let was_tracked = self.is_tracked(node, ends);
        let has_news = self.run_stack(node, id, StackCall::Receive(ends, Cow::Borrowed(&carried.segment)));
        let receipt = self.streams.output.receipt.take();
        if self.is_tracked(node, ends) != was_tracked {
            // The NAT has seen the connection begin or end, although nothing need leave in reply.
            self.address_segment(node, &Segment::new(ends, SegmentKind::Receipt, 0, None));
        }
        let is_followed = carried.is_followed;
        self.acknowledge(slot, node, carried, receipt);

        self.timeline.record_datagram(
            self.network.flight(slot),
            None,
            node,
            false,
            RecordKind::Deliver(slot),
        );
        let handled = Handled { id, node, input: InputKind::Datagram(slot) };
        if !has_news {
            self.turns.open_without_effects(handled);
        } else if !self.nodes.is_free(node) {
            self.network.end_flight(slot);
            self.give_stream_news(node, id, StreamNews::Arrival);
        } else if is_followed {
            let task = Task::Stream(node, StreamTask::News(StreamNews::Arrival));
            self.timeline.schedule(self.now() + JOINING_TIME_MAX, follow(id, Branch::End, 1), task);
            self.turns.open_without_effects(handled);
        } else {
            self.start_turn(node, id, handled.input);
        }
    }

    /// Takes the segments that arrive next one stage further. Each stage reads only what an earlier call has fetched.
    fn prefetch_segments(&mut self) {
        for ahead in [4, 2, 1] {
            let Some(&Due { task: Task::Arrive(slot), .. }) = self.timeline.upcoming(ahead) else { continue };
            match self.network.segments.peek(slot) {
                Some(carried) if ahead == 4 => prefetch(carried),
                Some(Some(carried)) => {
                    let Datagram { from, to, .. } = self.network.flight(slot).datagram;
                    for (node, hint) in [Some(from), to].into_iter().zip(carried.segment.hints) {
                        let hint = if ahead == 2 { Some(Hint::Stack) } else { hint.map(Hint::Connection) };
                        if let Some((node, hint)) = node.zip(hint) {
                            self.turns.processes.prefetch(node, hint);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    /// Hands a delivered segment back to its sender, with its receipt if the way back is open. That takes no time, and
    /// meets no fate.
    fn acknowledge(&mut self, slot: u32, receiver: NodeId, carried: Carried, receipt: Option<Segment>) {
        let Carried { mut segment, is_head, .. } = carried;
        let flight = self.network.flight(slot);
        let (id, Datagram { from: sender, sent, .. }) = (flight.id, flight.datagram);
        let receipt = receipt.filter(|_| {
            !self.network.is_way_back_cut(slot, receiver)
                && self.impairments.send_error(receiver).is_none()
                && self.has_power(sender)
                && !self.nodes.is_asleep(sender)
                && self.routes.leads_to(segment.ends.local, sender)
        });
        // It keeps its NAT's mapping alive.
        let is_plain = |it: &Segment, world: &Self| it.hops.is_none() && !world.impairments.are_any();
        let receipt = receipt.filter(|it| is_plain(it, self) || !self.address_segment(receiver, it).expires);
        self.follow_taken_port();
        // What has held a segment up does not hold up its acknowledgement too.
        let way_there = self.now() - sent;
        let way_back = way_there.min(self.network.latencies_between((receiver, sender)).end);
        let is_kept = is_head || receipt.as_ref().is_some_and(|receipt| receipt.is_selective);
        // No id is delivered twice.
        segment.repeats = Some(follow(id, Branch::Copy, 0));
        let call = StackCall::Delivered {
            ends: segment.ends,
            receipt: receipt.as_ref().map(|receipt| (Cow::Borrowed(receipt), way_back)),
            landed: (!is_kept).then_some((segment, sent, way_there + way_back)),
        };
        self.change_stack_from_afar(sender, id, StreamNews::Acknowledgement, call);
    }
}
