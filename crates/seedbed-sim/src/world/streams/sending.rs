//! How a segment leaves its machine.

use super::{Leaving, Streams};
use crate::dice::{Branch, follow, mix};
use crate::record::{LogRecord, RecordKind};
use crate::world::sending::Departure;
use crate::world::state::World;
use crate::{Datagram, Faults, Loss};
use seedbed_format::bottleneck::Direction;
use seedbed_format::streams::TcpHeader;
use seedbed_format::{EventId, Label, NodeId};
use seedbed_machine::streams::{Ends, Segment, SegmentKind, StackCall};
use seedbed_machine::wire::FRAME;
use seedbed_node::millis;

impl World {
    /// Lets a machine's stack take `cause`, and queues what it sends. Says whether the node has more to learn than before.
    pub(super) fn run_stack(&mut self, node: NodeId, cause: EventId, call: StackCall<'_>) -> bool {
        self.run_stack_with_ids(node, cause, cause, call)
    }

    /// The same, with ids that descend from `root`. No root may be used twice for one node.
    pub(super) fn run_stack_with_ids(
        &mut self,
        node: NodeId,
        cause: EventId,
        root: EventId,
        call: StackCall<'_>,
    ) -> bool {
        let Streams { output, leaving, .. } = &mut self.streams;
        self.turns.processes.run_stack(node, self.timeline.now(), call, output);
        // Like a turn's effects, they are numbered for each peer.
        let mut peers = Vec::new();
        for segment in output.segments.drain(..).filter(|segment| segment.kind != SegmentKind::Receipt) {
            let peer = self.routes.made_for_over(segment.ends.remote, true).map_or(0, |peer| peer.0 + 1);
            let number = peers.iter().filter(|&&earlier| earlier == peer).count() as u64;
            peers.push(peer);
            let id = follow(root, Branch::Answer, mix(u64::from(node.0) << 32 | u64::from(peer), number));
            let id = segment.repeats.unwrap_or(id);
            leaving.push_back(Leaving { node, id, cause, event: cause, segment });
        }
        if let Some(time) = output.alarm {
            self.set_stream_alarm(node, time, cause);
        }
        self.streams.output.has_news
    }

    /// Lets a call take effect that the node has made while it handled `event`. Ids descend from `cause`.
    pub(in crate::world) fn commit_stream_call(&mut self, node: NodeId, event: EventId, cause: EventId) {
        let Streams { output, leaving, .. } = &mut self.streams;
        self.turns.processes.run_stack(node, self.timeline.now(), StackCall::Commit, output);
        for segment in output.segments.drain(..) {
            let id = self.turns.next_id(
                cause,
                Branch::Segment,
                self.routes.made_for_over(segment.ends.remote, true),
            );
            leaving.push_back(Leaving { node, id, cause, event, segment });
        }
        if let Some(time) = output.alarm {
            self.set_stream_alarm(node, time, cause);
        }
        self.send_next_segment();
    }

    /// Starts the flight of the next segment that is to leave, and says whether there was one.
    #[inline]
    pub(in crate::world) fn send_next_segment(&mut self) -> bool {
        !self.streams.leaving.is_empty() && self.send_segment()
    }

    fn send_segment(&mut self) -> bool {
        let Some(Leaving { node, id, cause, event, mut segment }) = self.streams.leaving.pop_front() else {
            return false;
        };
        // On IPv6, Linux goes on sending from an address that has gone.
        let is_stranded = self.nodes[node.index()].has_roamed
            && segment.ends.local.ip().to_canonical().is_ipv4()
            && !self.routes.leads_to(segment.ends.local, node);
        let Departure { mut datagram, receiver, inner_ports, expires, .. } =
            self.address_segment(node, &segment);
        if self.impairments.are_any() {
            let length = self.segment_max(node, receiver, segment.has_met_full_queue);
            if let Some(mut rest) = segment.split_off(length) {
                let id = follow(id, Branch::Forge, length as u64);
                rest.repeats = rest.repeats.and(Some(id));
                self.streams.leaving.push_front(Leaving { node, id, cause, event, segment: rest });
            }
            (datagram.length, segment.has_met_full_queue) = (segment.payload.len() as u32, false);
        }
        if segment.is_forced && datagram.to.is_none() {
            let has_it =
                |&member: &NodeId| self.turns.processes.is_reset_by(member, &segment, datagram.source.ip());
            segment.member =
                self.routes.rivals_for(datagram.destination).into_iter().flatten().copied().find(has_it);
        }
        if segment.kind == SegmentKind::Data {
            self.timeline.log.occurrences.allow(self.scheduler.allowance.faults & Faults::SPLIT);
        }
        // The node answers for its dials and writes, and not for what its machine sends in reply or sends again.
        let is_nodes_doing =
            matches!(segment.kind, SegmentKind::Syn | SegmentKind::Data) && segment.repeats.is_none();
        let slot =
            self.network.start_flight(id, cause, datagram, receiver, &segment.payload, &mut self.timeline);
        self.network.segments.load(slot, segment, false);
        self.network.set_inner_ports(slot, inner_ports);
        self.record_stream();
        if is_stranded || self.impairments.send_error(node).is_some() {
            self.network.lose(slot, Loss::Dropped, false, &mut self.timeline);
        } else if expires {
            self.launch(slot, event, true);
        } else {
            self.launch(slot, event, false);
            self.network.join_to_latest(slot);
            // The shrinker asks what a failure would do without this segment, so a repetition would defeat it.
            let is_dropped = |it: &LogRecord| it.decided && matches!(it.kind, RecordKind::Drop(..));
            if self.scheduler.asks_about_losses() && self.log().latest().is_some_and(is_dropped) {
                self.network.segments.forget_latest_loss();
            }
        }
        self.follow_taken_port();
        if is_nodes_doing {
            self.count_datagram(node, datagram.length as usize);
        }
        true
    }

    /// The most bytes that may leave as one segment. A narrow link passes frames one by one, and each is acknowledged or lost
    /// by itself. As on Linux, those of a millisecond go together, if they are a small part of the queue.
    ///
    /// What a full queue has lost goes frame by frame, since a NAT may hide whose queue that was.
    fn segment_max(&self, from: NodeId, to: Option<NodeId>, has_met_full_queue: bool) -> usize {
        let links = [(Some(from), Direction::Up), (to, Direction::Down)];
        let links =
            links.into_iter().filter_map(|(node, direction)| self.impairments.bottleneck(node?, direction));
        let bytes = links.map(|link| link.bytes_in(millis(1)).min(link.queue / 8));
        let least = bytes.chain(has_met_full_queue.then_some(0)).min();
        least.map_or(usize::MAX, |bytes| (bytes as usize / FRAME).max(1) * FRAME)
    }

    /// Takes a segment out through its sender's NAT.
    pub(super) fn address_segment(&mut self, from: NodeId, segment: &Segment) -> Departure {
        let header = TcpHeader {
            sequence: segment.sequence as u32,
            acknowledged: segment.acknowledged.unwrap_or(0) as u32,
        };
        let datagram = Datagram {
            from,
            to: self.routes.owner_over(segment.ends.remote, true),
            source: segment.ends.local,
            destination: segment.ends.remote,
            label: Label::new(segment.kind.label()),
            length: segment.payload.len() as u32,
            sent: self.now(),
            tcp: Some(header),
        };
        let is_established = self.is_tracked(from, segment.ends);
        self.depart(datagram, segment.hops, is_established)
    }

    /// Whether the node's NAT gives these ends the time of an established connection.
    pub(super) fn is_tracked(&self, node: NodeId, ends: Ends) -> bool {
        self.impairments.tracks_connections(node) && self.turns.processes.is_established(node, ends)
    }
}
