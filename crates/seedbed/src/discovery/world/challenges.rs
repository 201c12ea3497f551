//! The challenges that each node has sent in this boot, and the handshakes that answer them.
//!
//! No packet is parsed. A challenge is known by the digest of its bytes, and a handshake answers the challenge that
//! its sender was handling when it first sent those bytes.

use super::{Member, PerNode};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Digest;
use smallvec::SmallVec;
use std::collections::VecDeque;

/// One challenge, however often it was sent.
pub(crate) struct Challenge {
    pub peer: NodeId,
    digest: Digest,
    pub issued_at: VirtualTime,
    pub expires_at: VirtualTime,
    /// On the challenger's unpaused clock, because a node that wakes from a pause may resend an expired challenge.
    forget_at: VirtualTime,
    /// The handshakes sent in answer.
    answers: SmallVec<[Digest; 2]>,
    /// Whether one of them has reached the challenger.
    pub answer_arrived: bool,
    /// Whether the challenger has since accepted a handshake from the peer.
    pub closed: bool,
}

/// A few bits of a challenge, which rule it out of most searches.
#[derive(Clone, Copy)]
struct Brief {
    peer: u16,
    digest: u16,
    /// The [`bit`] of each answer.
    answers: u32,
}

fn bit(handshake: Digest) -> u32 {
    1 << (handshake.bits() % 32)
}

/// One node's recent challenges, oldest first. While a network forms there are dozens, so searches read the briefs.
#[derive(Default)]
struct Recent {
    briefs: VecDeque<Brief>,
    challenges: VecDeque<Challenge>,
}

impl Recent {
    fn places(
        &self,
        likely: impl Fn(&Brief) -> bool,
        is: impl Fn(&Challenge) -> bool,
    ) -> impl DoubleEndedIterator<Item = usize> {
        let briefs = self.briefs.iter().enumerate();
        briefs
            .filter(move |&(place, brief)| likely(brief) && is(&self.challenges[place]))
            .map(|(place, _)| place)
    }

    fn sent_to(&self, peer: NodeId) -> impl Iterator<Item = usize> {
        self.places(move |brief| brief.peer == peer.0 as u16, move |known| known.peer == peer)
    }

    fn with_digest(&self, digest: Digest) -> Option<usize> {
        self.places(|brief| brief.digest == digest.bits() as u16, |known| known.digest == digest).next_back()
    }

    fn answered_by(&self, handshake: Digest) -> impl DoubleEndedIterator<Item = usize> {
        self.places(
            move |brief| brief.answers & bit(handshake) != 0,
            move |known| known.answers.contains(&handshake),
        )
    }

    fn unexpired(
        &self,
        places: impl Iterator<Item = usize>,
        now: VirtualTime,
    ) -> impl Iterator<Item = &Challenge> {
        places.map(|place| &self.challenges[place]).filter(move |challenge| now < challenge.expires_at)
    }
}

/// Each node's recent challenges.
#[derive(Default)]
pub(crate) struct Challenges(PerNode<Recent>);

impl Challenges {
    /// The challenges of `node` that have not expired.
    pub fn unexpired(&self, node: NodeId, now: VirtualTime) -> impl Iterator<Item = &Challenge> {
        self.0.get(node).into_iter().flat_map(move |recent| recent.unexpired(0..recent.challenges.len(), now))
    }

    /// The unexpired challenge of `node` that this handshake answers.
    pub fn answered_by(&self, node: NodeId, handshake: Digest, now: VirtualTime) -> Option<&Challenge> {
        let recent = self.0.get(node)?;
        recent.unexpired(recent.answered_by(handshake), now).next()
    }

    /// Whether `peer` has sent an answer to an unexpired challenge of `node`, which has yet to arrive.
    pub fn awaits_answer(&self, node: NodeId, peer: NodeId, now: VirtualTime) -> bool {
        let is_on_its_way =
            |challenge: &Challenge| !challenge.answers.is_empty() && !challenge.answer_arrived;
        self.0.get(node).is_some_and(|recent| recent.unexpired(recent.sent_to(peer), now).any(is_on_its_way))
    }

    pub(super) fn issue(
        &mut self,
        node: NodeId,
        member: &Member,
        peer: NodeId,
        digest: Digest,
        now: VirtualTime,
    ) {
        let (lifetime, unpaused) = (member.profile.challenge_lifetime, member.unpaused(now));
        let recent = self.0.get_mut(node);
        if recent.with_digest(digest).is_some() {
            return;
        }
        while recent.challenges.pop_front_if(|challenge| challenge.forget_at < unpaused).is_some() {
            recent.briefs.pop_front();
        }
        recent.briefs.push_back(Brief { peer: peer.0 as u16, digest: digest.bits() as u16, answers: 0 });
        recent.challenges.push_back(Challenge {
            peer,
            digest,
            issued_at: now,
            expires_at: now + lifetime,
            forget_at: unpaused + lifetime,
            answers: SmallVec::new(),
            answer_arrived: false,
            closed: false,
        });
    }

    pub(super) fn answer(&mut self, node: NodeId, challenge: Digest, handshake: Digest) {
        let recent = self.0.get_mut(node);
        if let Some(place) = recent.with_digest(challenge) {
            recent.briefs[place].answers |= bit(handshake);
            recent.challenges[place].answers.push(handshake);
        }
    }

    pub(super) fn receive(&mut self, node: NodeId, handshake: Digest) {
        let recent = self.0.get_mut(node);
        let latest = recent.answered_by(handshake).next_back();
        latest.inspect(|&place| recent.challenges[place].answer_arrived = true);
    }

    pub(super) fn accept(&mut self, node: NodeId, peer: NodeId) {
        let recent = self.0.get_mut(node);
        for place in recent.sent_to(peer).collect::<SmallVec<[usize; 4]>>() {
            recent.challenges[place].closed = true;
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        *self.0.get_mut(node) = Recent::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::story::*;
    use seedbed_sim::Dice;

    #[test]
    fn a_search_of_the_briefs_finds_what_a_search_of_the_challenges_does() {
        let mut story = Story::counting();
        let (member, mut dice, mut answered) = (&story.world()[ADA], Dice::new(1, "challenges"), 0);
        let mut challenges = Challenges::default();
        for now in (0..20_000).map(|step| VirtualTime::ZERO + millis(20) * step) {
            // Many of these differ only in bits that no brief has.
            let mut draw = |count| dice.below(count) << 16 | dice.below(3);
            let peer = NodeId(draw(3) as u32);
            let [digest, handshake] = [(); 2].map(|()| Digest(draw(10).to_be_bytes()));
            challenges.issue(ADA, member, peer, digest, now);
            challenges.answer(ADA, Digest(draw(30).to_be_bytes()), handshake);

            let recent = challenges.0.get_mut(ADA);
            let plainly = |is: &dyn Fn(&Challenge) -> bool| {
                (0..recent.challenges.len())
                    .filter(|&place| is(&recent.challenges[place]))
                    .collect::<Vec<_>>()
            };
            assert!(recent.sent_to(peer).eq(plainly(&|known| known.peer == peer)));
            assert_eq!(Vec::from_iter(recent.with_digest(digest)), plainly(&|known| known.digest == digest));
            assert!(recent.answered_by(handshake).eq(plainly(&|known| known.answers.contains(&handshake))));
            answered += recent.answered_by(handshake).count();
        }
        assert!(answered > 1000);
    }
}
