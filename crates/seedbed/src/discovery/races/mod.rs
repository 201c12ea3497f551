//! Counts the races that a run really reached, so that a sweep of passes can show that it tried.
//!
//! The counts rest on labels. A restart is matched against the restarted node's own exchanges and the last peer that
//! it answered, so the counts of restarts inside something are lower bounds.

mod splits;

use super::history::{History, NodeMap, Upcoming};
use super::observation::{MemberDatagram, Observation};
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
    last_challenger: NodeMap<Option<NodeId>>,
    splits: Splits,
}

impl Races {
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        NAMES.into_iter().zip(self.counts)
    }

    #[inline(always)]
    pub fn prefetch(&self, upcoming: Upcoming) {
        self.splits.prefetch(upcoming);
    }

    fn count(&mut self, race: Race, reached: bool) {
        self.counts[race as usize] += u64::from(reached);
    }

    #[inline(always)]
    pub fn see(&mut self, seen: Observation<'_>, history: &History) {
        match seen {
            Observation::Sent(datagram) => self.sent(datagram, history),
            Observation::Delivered { datagram, again, .. } => self.delivered(datagram, again, history),
            Observation::Booted { node, .. } => self.count(Race::Restart, history[node].boots > 0),
            Observation::Crashed { node, .. } => self.crashed(node, history),
            _ => {}
        }
    }

    fn sent(
        &mut self,
        datagram @ MemberDatagram { from, to, label, .. }: MemberDatagram<'_>,
        history: &History,
    ) {
        if label.parts > 1 && label.part == 1 {
            self.count(Race::SplitReply, true);
            self.splits.begin(datagram, history);
        } else if label.kind == kind::Challenge {
            *self.last_challenger.get_mut(to) = Some(from);
        } else if label.kind == kind::Handshake {
            self.count(Race::CrossedHandshakes, history.challenges.awaits_answer(from, to, history.now));
        }
    }

    fn delivered(
        &mut self,
        datagram @ MemberDatagram { to, label, payload, .. }: MemberDatagram<'_>,
        again: bool,
        history: &History,
    ) {
        if label.parts > 1 && again {
            self.count(Race::DuplicatePart, true);
        } else if label.parts > 1 {
            let overtook = self.splits.arrive(datagram);
            self.count(Race::ReorderedPart, overtook);
        } else if label.kind == kind::Handshake {
            let challenge = history.challenges.answered_by(to, Digest::of(payload), history.now);
            self.count(Race::Handshake, challenge.is_some_and(|challenge| !challenge.answer_arrived));
        }
    }

    fn crashed(&mut self, node: NodeId, history: &History) {
        let last_challenger = self.last_challenger.get_mut(node).take();
        let open =
            |challenger| history.challenges.unexpired(challenger, history.now).filter(|c| !c.answer_arrived);
        let challenged = last_challenger.is_some_and(|challenger| open(challenger).any(|c| c.peer == node));
        self.count(Race::RestartInHandshake, challenged || open(node).next().is_some());
        let mid_reply = self.splits.crash(node, history.now);
        self.count(Race::RestartInSplitReply, mid_reply);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn handshakes_cross_only_when_both_are_in_flight() {
        let mut fixture = Fixture::counting();
        let first = fixture.handshake(ADA, BOB);
        fixture.deliver(&first);
        let second = fixture.handshake(BOB, ADA);
        assert_eq!([fixture.reached("handshakes"), fixture.reached("crossed handshakes")], [1, 0]);

        let third = fixture.handshake(ADA, BOB);
        fixture.deliver(&second).deliver(&third).deliver(&third);
        assert_eq!([fixture.reached("handshakes"), fixture.reached("crossed handshakes")], [3, 1]);
    }

    #[test]
    fn a_restart_is_inside_a_handshake_until_the_answer_arrives() {
        let mut fixture = Fixture::counting();
        let handshake = fixture.handshake(ADA, BOB);
        fixture.deliver(&handshake).restart(ADA).restart(BOB);
        assert_eq!([fixture.reached("restarts"), fixture.reached("restarts inside a handshake")], [2, 0]);

        for end in [ADA, BOB] {
            fixture.handshake(ADA, BOB);
            fixture.restart(end);
        }
        assert_eq!(fixture.reached("restarts inside a handshake"), 2);
    }

    #[test]
    fn parts_are_counted_when_they_repeat_overtake_or_straddle_a_restart() {
        let mut fixture = Fixture::counting();
        let races = ["split replies", "duplicate parts", "reordered parts", "restarts inside a split reply"];
        let [one, two, three] = fixture.split_reply(BOB, ADA);
        fixture.deliver(&one).deliver(&two).deliver(&three).restart(BOB);
        assert_eq!(races.map(|race| fixture.reached(race)), [1, 0, 0, 0]);

        let [one, two, _] = fixture.split_reply(BOB, ADA);
        fixture.deliver(&two).deliver(&one).duplicate(&one).restart(BOB);
        assert_eq!(races.map(|race| fixture.reached(race)), [2, 1, 1, 1]);
    }
}
