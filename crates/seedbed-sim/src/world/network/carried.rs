//! The segments of TCP that are in flight, or have been lost and not yet handed back.

use seedbed_format::{NodeId, VirtualTime};
use seedbed_machine::streams::Segment;

/// What a flight of TCP has besides its datagram.
pub(crate) struct Carried {
    /// Its bytes are with the flight.
    pub segment: Segment,
    /// Whether it is the first part of a split flight, of which its sender knows nothing.
    pub is_head: bool,
    /// Whether its connection's next flight has had to wait for it, so that the two are read together.
    pub is_followed: bool,
}

#[derive(Default)]
pub(crate) struct Segments {
    pub(super) by_slot: Vec<Option<Carried>>,
    /// The slot of the flight that left last.
    pub(super) latest: usize,
    /// Those that have been lost, each with its sender and the time of its send.
    pub(super) lost: Vec<(NodeId, Segment, VirtualTime)>,
}

impl Segments {
    pub fn load(&mut self, slot: u32, segment: Segment, is_head: bool) {
        self.by_slot.resize_with(self.by_slot.len().max(slot as usize + 1), || None);
        let segment = Segment { payload: Vec::new(), ..segment };
        self.by_slot[slot as usize] = Some(Carried { segment, is_head, is_followed: false });
    }

    pub fn get(&mut self, slot: u32) -> &mut Segment {
        &mut self.by_slot[slot as usize].as_mut().expect("the flight is under way").segment
    }

    pub fn peek(&self, slot: u32) -> Option<&Option<Carried>> {
        self.by_slot.get(slot as usize)
    }

    pub(super) fn unload(&mut self, slot: u32) -> Carried {
        self.by_slot[slot as usize].take().expect("a flight ends once")
    }

    pub fn end_small_buffers(&mut self) {
        self.by_slot.iter_mut().flatten().for_each(|carried| carried.segment.has_small_buffers = false);
    }

    pub fn forget_latest_loss(&mut self) {
        self.lost.pop();
    }

    /// Takes what this node has lost.
    pub fn take_lost(&mut self, node: NodeId) -> impl Iterator<Item = (Segment, VirtualTime)> {
        self.lost.extract_if(.., move |lost| lost.0 == node).map(|(_, segment, sent)| (segment, sent))
    }
}
