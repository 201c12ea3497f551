//! When each node sent to whom, for as far back as a disturbance can matter.
//!
//! Only a crash reads this. Sends are therefore put by and dealt out to their nodes a batch at a time, when the waits
//! for memory overlap, and old ones are forgotten only when their room is needed.

use super::PerNode;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use std::collections::VecDeque;
use std::time::Duration;

const BATCH: usize = 256;

type Recent = VecDeque<(VirtualTime, NodeId)>;

/// Each method takes the settling time, which must be the same from one [`forget_old`](Self::forget_old) to the next.
#[derive(Default)]
pub(super) struct Sends {
    undealt: Vec<(VirtualTime, NodeId, NodeId)>,
    recent: PerNode<Recent>,
}

impl Sends {
    #[inline]
    pub fn note(&mut self, from: NodeId, to: NodeId, now: VirtualTime, settling: Duration) {
        if self.undealt.len() == BATCH {
            self.deal(settling);
        }
        self.undealt.push((now, from, to));
    }

    /// Forgets a node's sends, and gives the receivers of those within `settling` of now.
    pub fn take(
        &mut self,
        node: NodeId,
        now: VirtualTime,
        settling: Duration,
    ) -> impl Iterator<Item = NodeId> {
        self.deal(settling);
        let sends = self.recent.get_mut(node).drain(..);
        sends.filter(move |&(sent_at, _)| sent_at >= now - settling).map(|(_, to)| to)
    }

    pub fn forget_old(&mut self, settling: Duration) {
        self.deal(settling);
        self.recent.values_mut().for_each(|recent| forget_old(recent, settling));
    }

    fn deal(&mut self, settling: Duration) {
        for (sent_at, from, to) in self.undealt.drain(..) {
            let recent = self.recent.get_mut(from);
            if recent.len() == recent.capacity() {
                forget_old(recent, settling);
                recent.reserve(recent.len() / 4);
            }
            recent.push_back((sent_at, to));
        }
    }
}

/// Forgets the sends that came more than `settling` before the latest.
fn forget_old(recent: &mut Recent, settling: Duration) {
    if let Some(&(latest, _)) = recent.back() {
        recent.drain(..recent.partition_point(|&(sent_at, _)| sent_at + settling < latest));
    }
}

#[cfg(test)]
mod tests {
    use super::super::World;
    use crate::discovery::story::*;
    use seedbed_node::VirtualTime;
    use seedbed_sim::Dice;

    #[test]
    fn a_crash_disturbs_the_links_that_it_would_if_each_send_forgot_the_old_ones() {
        for seed in 0..200 {
            let (mut dice, mut world, mut recent) = (Dice::new(seed, "sends"), World::new(), Vec::new());
            for peer in (0..dice.below(900) as u32 + 1).map(NodeId) {
                if peer == ADA || dice.chance(1, 100) {
                    let profile = Profile { settling: millis(dice.below(300)), ..PROFILE };
                    world.enrol(peer, String::new(), profile, Vec::new());
                }
                let (now, settling) = (world.now, world.settling);
                recent.retain(|&(sent_at, _)| sent_at + settling >= now);
                recent.push((now, peer));
                world.sends.note(ADA, peer, now, settling);
                world.now = now + millis(dice.below(3));
            }
            world.crashed(ADA);
            for peer in (0..900).map(NodeId) {
                let busy =
                    recent.iter().any(|&(sent_at, to)| to == peer && sent_at + world.settling >= world.now);
                assert_eq!(world.links.faulted_since(ADA, peer, VirtualTime::ZERO, 0), busy);
            }
        }
    }
}
