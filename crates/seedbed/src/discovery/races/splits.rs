//! Which parts of each split reply have yet to arrive.
//!
//! Only counts depend on this, so there is no hurry. Parts are put by and taken in a batch at a time, when the waits
//! for their receivers' lists overlap.

use crate::discovery::observation::Datagram;
use crate::discovery::world::{PerNode, World};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

const BATCH: usize = 128;

/// A split reply of which some part has yet to arrive.
struct Split {
    from: NodeId,
    request: u32,
    /// Bit `n` is set while part `n + 1` is awaited.
    awaited: u64,
    /// When its receiver must have given up.
    stale_at: VirtualTime,
}

/// A first part that has left, or any part that has arrived.
struct Part {
    from: NodeId,
    to: NodeId,
    request: u32,
    part: u8,
    parts: u8,
    arrived: bool,
    sent_at: VirtualTime,
}

#[derive(Default)]
pub(super) struct Splits {
    unread: Vec<Part>,
    incoming: PerNode<Vec<Split>>,
    /// The receiver of each node's last split reply.
    last_asker: PerNode<Option<NodeId>>,
    reordered: u64,
}

impl Splits {
    /// Notes that a reply's first part has left, or that any part has `arrived`.
    #[inline(always)]
    pub fn note(
        &mut self,
        Datagram { from, to, label, sent_at, .. }: Datagram<'_>,
        arrived: bool,
        world: &World,
    ) {
        if self.unread.len() == BATCH {
            self.catch_up(world);
        }
        self.unread.push(Part {
            from,
            to,
            request: label.request,
            part: label.part,
            parts: label.parts,
            arrived,
            sent_at,
        });
    }

    /// How many parts have overtaken an earlier one.
    pub fn reordered(&mut self, world: &World) -> u64 {
        self.catch_up(world);
        self.reordered
    }

    /// Forgets a node's replies, and says whether it was in the middle of one.
    pub fn crash(&mut self, node: NodeId, world: &World) -> bool {
        self.catch_up(world);
        let incoming = std::mem::take(self.incoming.get_mut(node));
        let outgoing = self.last_asker.get_mut(node).take().and_then(|asker| self.incoming.get(asker));
        let outgoing = outgoing.into_iter().flatten().filter(|split| split.from == node);
        incoming.iter().chain(outgoing).any(|split| split.stale_at > world.now)
    }

    fn catch_up(&mut self, world: &World) {
        for Part { from, to, request, part, parts, arrived, sent_at } in self.unread.drain(..) {
            let incoming = self.incoming.get_mut(to);
            let same_reply = |split: &Split| (split.from, split.request) == (from, request);
            if !arrived {
                *self.last_asker.get_mut(from) = Some(to);
                let awaited = u64::MAX >> (64 - parts.min(64));
                let stale_at = sent_at + world[to].profile.request_deadline;
                incoming.retain(|split| split.stale_at > sent_at && !same_reply(split));
                incoming.push(Split { from, request, awaited, stale_at });
            } else if let Some(place) = incoming.iter().position(same_reply) {
                let part = 1 << (part.clamp(1, 64) - 1);
                self.reordered += u64::from(incoming[place].awaited & (part - 1) != 0);
                incoming[place].awaited &= !part;
                if incoming[place].awaited == 0 {
                    incoming.swap_remove(place);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::story::*;
    use seedbed_node::Label;
    use seedbed_sim::Dice;

    #[test]
    fn batches_count_what_taking_in_each_part_at_once_does() {
        let (mut story, mut dice) = (Story::counting(), Dice::new(1, "splits"));
        let (world, mut batched, mut at_once) = (story.world(), Splits::default(), Splits::default());
        let mut crashes = [0; 2];
        for _ in 0..50_000 {
            world.now = world.now + millis(dice.below(600));
            let [from, to] = [(); 2].map(|()| NodeId(dice.below(4) as u32));
            let label =
                &Label::new(kind::Nodes).request(dice.below(2) as u32).part(1 + dice.below(3) as u8, 3);
            let datagram = Datagram { from, to, label, payload: &[], sent_at: world.now };
            let arrived = label.part > 1 || dice.chance(1, 2);
            batched.note(datagram, arrived, world);
            at_once.note(datagram, arrived, world);
            at_once.catch_up(world);
            if dice.chance(1, BATCH as u64) {
                let mid_reply = at_once.crash(from, world);
                assert_eq!(batched.crash(from, world), mid_reply);
                crashes[usize::from(mid_reply)] += 1;
            }
        }
        assert_eq!(batched.reordered(world), at_once.reordered);
        assert!(at_once.reordered > 100 && crashes.iter().all(|&count| count > 10));
    }
}
