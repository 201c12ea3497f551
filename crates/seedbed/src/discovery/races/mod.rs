//! Counts the races that a run really reached, so that a sweep of passes can show that it tried.
//!
//! The counts rest on labels. A restart is matched against the restarted node's own exchanges and the last peer that
//! it answered, so the counts of restarts inside something are lower bounds.

mod splits;

use super::observation::{Datagram, Observation};
use super::world::{PerNode, World};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, kind};
use splits::Splits;

/// A situation worth counting.
#[derive(Clone, Copy, Debug)]
enum Race {
    Handshake,
    SplitReply,
    Restart,
    CrossedHandshakes,
    RestartInHandshake,
    RestartInSplitReply,
    DuplicatePart,
    ReorderedPart,
}

/// The names in reports, in the order of [`Race`].
const NAMES: [&str; 8] = [
    "handshakes",
    "split replies",
    "restarts",
    "crossed handshakes",
    "restarts inside a handshake",
    "restarts inside a split reply",
    "duplicate parts",
    "reordered parts",
];

/// The counts, and the unfinished exchanges behind them.
#[derive(Default)]
pub(super) struct Races {
    counts: [u64; NAMES.len()],
    last_challenger: PerNode<Option<NodeId>>,
    splits: Splits,
}

impl Races {
    pub fn counts(&mut self, world: &World) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        self.counts[Race::ReorderedPart as usize] = self.splits.reordered(world);
        NAMES.into_iter().zip(self.counts)
    }

    fn count(&mut self, race: Race, reached: bool) {
        self.counts[race as usize] += u64::from(reached);
    }

    #[inline(always)]
    pub fn see(&mut self, seen: Observation<'_>, world: &World) {
        match seen {
            Observation::Sent(datagram) => self.sent(datagram, world),
            Observation::Delivered { datagram, again } => self.delivered(datagram, again, world),
            Observation::Booted { node, .. } => self.count(Race::Restart, world[node].boots > 0),
            Observation::Crashed { node, .. } => self.crashed(node, world),
            _ => {}
        }
    }

    #[inline(always)]
    fn sent(&mut self, datagram @ Datagram { from, to, label, .. }: Datagram<'_>, world: &World) {
        if label.parts > 1 && label.part == 1 {
            self.count(Race::SplitReply, true);
            self.splits.note(datagram, false, world);
        } else if label.kind == kind::Challenge {
            *self.last_challenger.get_mut(to) = Some(from);
        } else if label.kind == kind::Handshake {
            self.count(Race::CrossedHandshakes, world.challenges.awaits_answer(from, to, world.now));
        }
    }

    #[inline(always)]
    fn delivered(
        &mut self,
        datagram @ Datagram { to, label, payload, .. }: Datagram<'_>,
        again: bool,
        world: &World,
    ) {
        if label.parts > 1 && again {
            self.count(Race::DuplicatePart, true);
        } else if label.parts > 1 {
            self.splits.note(datagram, true, world);
        } else if label.kind == kind::Handshake {
            let challenge = world.challenges.answered_by(to, Digest::of(payload), world.now);
            self.count(Race::Handshake, challenge.is_some_and(|challenge| !challenge.answer_arrived));
        }
    }

    fn crashed(&mut self, node: NodeId, world: &World) {
        let last_challenger = self.last_challenger.get_mut(node).take();
        let open =
            |challenger| world.challenges.unexpired(challenger, world.now).filter(|c| !c.answer_arrived);
        let challenged = last_challenger.is_some_and(|challenger| open(challenger).any(|c| c.peer == node));
        self.count(Race::RestartInHandshake, challenged || open(node).next().is_some());
        let mid_reply = self.splits.crash(node, world);
        self.count(Race::RestartInSplitReply, mid_reply);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;

    #[test]
    fn handshakes_cross_only_when_both_are_in_flight() {
        let mut story = Story::counting();
        let first = story.handshake(ADA, BOB);
        story.deliver(&first);
        let second = story.handshake(BOB, ADA);
        assert_eq!([story.reached("handshakes"), story.reached("crossed handshakes")], [1, 0]);

        let third = story.handshake(ADA, BOB);
        story.deliver(&second).deliver(&third).deliver(&third);
        assert_eq!([story.reached("handshakes"), story.reached("crossed handshakes")], [3, 1]);
    }

    #[test]
    fn a_restart_is_inside_a_handshake_until_the_answer_arrives() {
        let mut story = Story::counting();
        let handshake = story.handshake(ADA, BOB);
        story.deliver(&handshake).restart(ADA).restart(BOB);
        assert_eq!([story.reached("restarts"), story.reached("restarts inside a handshake")], [2, 0]);

        for end in [ADA, BOB] {
            story.handshake(ADA, BOB);
            story.restart(end);
        }
        assert_eq!(story.reached("restarts inside a handshake"), 2);
    }

    #[test]
    fn parts_are_counted_when_they_repeat_overtake_or_straddle_a_restart() {
        let mut story = Story::counting();
        let races = ["split replies", "duplicate parts", "reordered parts", "restarts inside a split reply"];
        let [one, two, three] = story.split_reply(BOB, ADA);
        story.deliver(&one).deliver(&two).deliver(&three).restart(BOB);
        assert_eq!(races.map(|race| story.reached(race)), [1, 0, 0, 0]);

        let [one, two, _] = story.split_reply(BOB, ADA);
        story.deliver(&two).deliver(&one).duplicate(&one).restart(BOB);
        assert_eq!(races.map(|race| story.reached(race)), [2, 1, 1, 1]);
    }
}
