//! The challenges that each node has sent in this boot, and the handshakes that answer them.
//!
//! No packet is parsed. A challenge is known by the digest of its bytes, and a handshake answers the challenge that
//! its sender was handling when it first sent those bytes.

use super::{Member, PerNode};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Digest;
use smallvec::SmallVec;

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

impl Challenge {
    /// Whether the peer has sent an answer that has yet to arrive.
    pub fn answer_is_on_its_way(&self) -> bool {
        !self.answers.is_empty() && !self.answer_arrived
    }
}

/// Each node's recent challenges, oldest first.
#[derive(Default)]
pub(crate) struct Challenges(PerNode<Vec<Challenge>>);

impl Challenges {
    /// The challenges of `node` that have not expired.
    pub fn unexpired(&self, node: NodeId, now: VirtualTime) -> impl Iterator<Item = &Challenge> {
        self.0.get(node).into_iter().flatten().filter(move |challenge| now < challenge.expires_at)
    }

    /// The unexpired challenge of `node` that this handshake answers.
    pub fn answered_by(&self, node: NodeId, handshake: Digest, now: VirtualTime) -> Option<&Challenge> {
        self.unexpired(node, now).find(|challenge| challenge.answers.contains(&handshake))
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
        if recent.iter().any(|challenge| challenge.digest == digest) {
            return;
        }
        recent.drain(..recent.iter().take_while(|challenge| challenge.forget_at < unpaused).count());
        recent.push(Challenge {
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
        if let Some(challenge) = self.0.get_mut(node).iter_mut().rfind(|known| known.digest == challenge) {
            challenge.answers.push(handshake);
        }
    }

    pub(super) fn receive(&mut self, node: NodeId, handshake: Digest) {
        if let Some(challenge) =
            self.0.get_mut(node).iter_mut().rfind(|known| known.answers.contains(&handshake))
        {
            challenge.answer_arrived = true;
        }
    }

    pub(super) fn accept(&mut self, node: NodeId, peer: NodeId) {
        for challenge in self.0.get_mut(node).iter_mut().filter(|challenge| challenge.peer == peer) {
            challenge.closed = true;
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.0.get_mut(node).clear();
    }
}
