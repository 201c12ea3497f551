//! The flights that carry segments of TCP. They travel like datagrams, but each is handed back to its sender at its end.

use super::carried::{Carried, Segments};
use super::state::{Network, TICK};
use crate::dice::{Branch, follow};
use crate::queue::{StreamTask, Task};
use crate::record::RecordKind;
use crate::world::timeline::Timeline;
use seedbed_format::streams::StreamFault;
use seedbed_machine::streams::{Segment, SegmentKind};

impl Network {
    /// Whether the flight repeats a segment. A strategy has had its say on the first, which may have had the same id.
    #[inline]
    pub(in crate::world) fn is_repetition(&self, slot: u32) -> bool {
        self.flights[slot].datagram.tcp.is_some()
            && self.segments.by_slot[slot as usize].as_ref().is_some_and(|it| it.segment.repeats.is_some())
    }

    /// Takes the segment of a flight that has ended.
    pub(in crate::world) fn unload_segment(&mut self, slot: u32) -> Carried {
        let mut carried = self.segments.unload(slot);
        carried.segment.payload.clone_from(&self.flights[slot].payload);
        carried
    }

    /// Makes a fault's reset an ordinary one, for a scenario that wants it lost.
    pub(crate) fn unforce(&mut self, slot: u32) {
        if self.flights[slot].datagram.tcp.is_some() {
            self.segments.get(slot).is_forced = false;
        }
    }

    /// Has the sender of a lost segment told of that. A fault's reset goes to its receiver instead.
    #[cold]
    pub(super) fn lose_segment(&mut self, slot: u32, timeline: &mut Timeline) {
        let Carried { mut segment, is_head: false, .. } = self.unload_segment(slot) else { return };
        let (id, datagram) = (self.flights[slot].id, self.flights[slot].datagram);
        if let Some(peer) = datagram.to.or(segment.member).filter(|_| segment.is_forced) {
            self.segments.lost.push((peer, segment, datagram.sent));
            return timeline.schedule(
                timeline.now(),
                follow(id, Branch::End, 0),
                Task::Stream(peer, StreamTask::Loss),
            );
        }
        // Its repetition has the same id, so that what follows has the same ids with and without the loss. A lossy link
        // would lose that id for ever.
        segment.repeats = Some(if self.is_lost_on_link(slot) { follow(id, Branch::Copy, 0) } else { id });
        self.segments.lost.push((datagram.from, segment, datagram.sent));
        let task = Task::Stream(datagram.from, StreamTask::Loss);
        timeline.schedule(timeline.now(), follow(id, Branch::End, 0), task);
    }

    /// Notes that a flight has got its fate. If it queues right behind its connection's previous one, it joins that.
    pub(in crate::world) fn join_to_latest(&mut self, slot: u32) {
        let Segments { by_slot, latest, .. } = &mut self.segments;
        let ahead = std::mem::replace(latest, slot as usize);
        if let Ok([Some(first), Some(second)]) = by_slot.get_disjoint_mut([ahead, slot as usize])
            && (first.segment.kind, first.segment.ends) == (SegmentKind::Data, second.segment.ends)
            && let Some(arrival) = self.flights[ahead as u32].base_arrival
        {
            first.is_followed = self.flights[slot].base_arrival == Some(arrival + TICK);
        }
    }

    /// Sends the first bytes of a flight ahead of it, as fast as its link allows. The flight itself keeps them all.
    pub(in crate::world) fn split(&mut self, slot: u32, at: u32, decided: bool, timeline: &mut Timeline) {
        let payload = self.flights[slot].payload[..at as usize].into();
        let segment = Segment { payload, ..self.segments.get(slot).clone() };
        let whole = &self.flights[slot];
        let (id, datagram) = (whole.id, crate::Datagram { length: at, ..whole.datagram });
        let head = self.flights.add(follow(id, Branch::Forge, 0), datagram, whole.receiver, &segment.payload);
        self.segments.load(head, segment, true);
        self.flights[head].inner_ports = self.flights[slot].inner_ports;
        self.flights.leave_like(head, slot);
        let kind = RecordKind::StreamFault(head, StreamFault::Split(at));
        timeline.record_datagram(&self.flights[head], Some(id), datagram.from, decided, kind);

        let mut time = timeline.now() + self.latencies(slot).start;
        if self.keeps_order(slot) || self.constant_latency.is_some() {
            time = self.take_place(head, timeline.now(), time);
        }
        self.arrive_at(time, head, timeline);
    }
}
