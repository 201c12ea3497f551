//! When the queues of each node's link will be empty, and how much they hold.

use crate::world::impairments::Impairments;
use seedbed_format::bottleneck::{Bottleneck, Direction};
use seedbed_format::{NodeId, VirtualTime};

/// Packets that follow each other in a queue, and pass at the rate that the link had when they joined it.
#[derive(Clone, Copy)]
struct Stretch {
    rate: u64,
    until: VirtualTime,
}

/// It has an entry for each node up to the last that has ever queued a packet.
#[derive(Default)]
pub(crate) struct Queues(Vec<[Vec<Stretch>; 2]>);

impl Queues {
    #[inline]
    fn stretches(&self, node: NodeId, direction: Direction) -> &[Stretch] {
        self.0.get(node.index()).map_or(&[], |queues| &queues[direction as usize])
    }

    #[inline]
    pub fn free_at(&self, node: NodeId, direction: Direction) -> VirtualTime {
        self.stretches(node, direction).last().map_or(VirtualTime::ZERO, |last| last.until)
    }

    /// The bytes that have yet to pass.
    pub fn bytes(&self, node: NodeId, direction: Direction, now: VirtualTime) -> u32 {
        let add = |(bytes, from): (u32, VirtualTime), stretch: &Stretch| {
            let until = stretch.until.max(from);
            (bytes.saturating_add(Bottleneck::new(stretch.rate).bytes_in(until - from)), until)
        };
        self.stretches(node, direction).iter().fold((0, now), add).0
    }

    /// A bottleneck takes all that is queued to pass at its own rate. If the link is narrow, this gives the one that has, by
    /// that sum, the room that is truly left. A strategy's also ends each stay within the longest fault.
    #[inline]
    pub fn corrected(
        &self,
        node: NodeId,
        direction: Direction,
        impairments: &Impairments,
        now: VirtualTime,
    ) -> Option<Bottleneck> {
        let link = impairments.bottleneck(node, direction)?;
        let seeming = link.bytes_in(self.free_at(node, direction).max(now) - now);
        let queue = (u64::from(link.queue) + u64::from(seeming))
            .saturating_sub(self.bytes(node, direction, now).into());
        let link = Bottleneck { queue: queue.try_into().unwrap_or(u32::MAX), ..link };
        Some(impairments.longest_stay(node, direction).map_or(link, |time| link.draining_within(time)))
    }

    /// Adds a packet that will have passed at `until`. One with no rate takes no room.
    pub fn add(
        &mut self,
        node: NodeId,
        direction: Direction,
        rate: Option<u64>,
        now: VirtualTime,
        until: VirtualTime,
    ) {
        self.0.resize(self.0.len().max(node.index() + 1), Default::default());
        let (queue, rate) = (&mut self.0[node.index()][direction as usize], rate.unwrap_or(0));
        queue.pop_if(|last| last.rate == rate);
        queue.retain(|stretch| stretch.until > now);
        queue.push(Stretch { rate, until });
    }
}
