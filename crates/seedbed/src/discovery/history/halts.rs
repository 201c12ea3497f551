//! What a node's work and its sleeps explain, beyond stopping its deadlines.

use super::{History, Member, OfNode};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use std::ops::Range;
use std::time::Duration;

/// Work disturbs nobody while it takes less than one part in so many of the shortest timeout, and of the time that passes.
/// It then takes under 4% of any such timeout.
const LIGHT_WORK: u32 = 50;

impl Member {
    /// Whether `later` is at most `span` after `earlier` on the clock of its timers, which stands still during a sleep.
    pub(super) fn is_within(&self, earlier: VirtualTime, span: Duration, later: VirtualTime) -> bool {
        let between = |sleep: &&Range<VirtualTime>| earlier <= sleep.start && sleep.end <= later;
        let slept = || {
            self.halts.sleeps.iter().filter(between).map(|sleep| sleep.end - sleep.start).sum::<Duration>()
        };
        later <= earlier + span || later <= earlier + span + slept()
    }
}

impl History {
    pub(super) fn begin_work(&mut self, node: NodeId, time: Duration) {
        let (now, member) = (self.now, &mut self[node]);
        member.pause(now);
        member.halts.rested_at = member.halts.rested_at.max(now) + time.saturating_mul(LIGHT_WORK);
        if member.halts.rested_at - now > self.shortest_timeout {
            self.disturbances.begin(node, OfNode::Overworked);
        }
    }

    /// Notes that the pause which is about to begin is a sleep.
    pub fn begin_sleep(&mut self, node: NodeId) {
        let now = self.now;
        self[node].halts.asleep_since.get_or_insert(now);
    }

    /// Ends the node's sleep, if it is in one. What disturbed it before has had no time to settle meanwhile.
    pub(super) fn end_sleep(&mut self, node: NodeId) {
        let (now, member) = (self.now, &mut self[node]);
        let Some(since) = member.halts.asleep_since.take() else { return };
        member.halts.sleeps.push(since..now);
        let unsettled_from = since - member.profile.settling;
        for kind in [OfNode::Muted, OfNode::Crowded] {
            if self.disturbances.of_node(node).has(kind, unsettled_from) {
                self.disturbances.note(node, kind, now);
            }
        }
    }
}
