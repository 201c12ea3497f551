//! The challenges that each node has sent in this boot, and the handshakes that answer them.
//!
//! No packet is parsed. A challenge is known by the digest of its bytes, and a handshake answers the challenge that
//! its sender was handling when it first sent those bytes.

use super::{Member, NodeMap};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Digest;

/// One challenge, however often it was sent.
pub(crate) struct Challenge {
    pub peer: NodeId,
    digest: Digest,
    pub issued_at: VirtualTime,
    pub expires_at: VirtualTime,
    /// When it can no longer be sent again. This is on the challenger's unpaused clock, because a node that wakes from
    /// a pause may resend a challenge that expired meanwhile.
    forget_at: VirtualTime,
    /// The handshakes sent in answer.
    answers: Vec<Digest>,
    /// Whether one of them has reached the challenger.
    pub answer_arrived: bool,
    /// Whether the challenger has since accepted a handshake from the peer.
    pub closed: bool,
    pub addressing: Addressing,
    /// Whether a handshake from the peer that does not answer it arrived while it was the latest to that peer.
    pub met_other_handshake: bool,
    /// Whether one of the challenger's own requests to the peer has ended since.
    pub request_ended: bool,
}

/// How a challenge relates to a change of its peer's address.
#[derive(Clone, Copy, Default)]
pub(crate) struct Addressing {
    /// The datagram that provoked it left before the peer moved.
    pub to_former_address: bool,
    /// The challenger's table held a record from before the peer moved.
    pub held_former_address: bool,
}

/// Each node's recent challenges, oldest first.
#[derive(Default)]
pub(crate) struct Challenges(NodeMap<Vec<Challenge>>);

impl Challenges {
    /// The challenges of `node` that have not expired.
    pub fn unexpired(&self, node: NodeId, now: VirtualTime) -> impl Iterator<Item = &Challenge> {
        self.0.get(node).into_iter().flatten().filter(move |challenge| now < challenge.expires_at)
    }

    /// The unexpired challenge of `node` that this handshake answers.
    pub fn answered_by(&self, node: NodeId, handshake: Digest, now: VirtualTime) -> Option<&Challenge> {
        self.unexpired(node, now).find(|challenge| challenge.answers.contains(&handshake))
    }

    /// Whether `peer` has sent an answer to an unexpired challenge of `node`, which has yet to arrive.
    pub fn awaits_answer(&self, node: NodeId, peer: NodeId, now: VirtualTime) -> bool {
        self.unexpired(node, now).any(|challenge| {
            challenge.peer == peer && !challenge.answers.is_empty() && !challenge.answer_arrived
        })
    }

    /// Notes that `node` has sent a challenge, which may be one that it sent before.
    pub(super) fn issue(
        &mut self,
        node: NodeId,
        member: &Member,
        peer: NodeId,
        digest: Digest,
        addressing: Addressing,
        now: VirtualTime,
    ) {
        let lifetime = member.profile.challenge_lifetime;
        let recent = self.0.get_mut(node);
        if recent.iter().any(|challenge| challenge.digest == digest) {
            return;
        }
        recent.retain(|challenge| challenge.forget_at >= member.unpaused(now));
        recent.push(Challenge {
            peer,
            digest,
            issued_at: now,
            expires_at: now + lifetime,
            forget_at: member.unpaused(now) + lifetime,
            answers: Vec::new(),
            answer_arrived: false,
            closed: false,
            addressing,
            met_other_handshake: false,
            request_ended: false,
        });
    }

    /// Notes that a handshake was sent in answer to a challenge of `node`.
    pub(super) fn answer(&mut self, node: NodeId, challenge: Digest, handshake: Digest) {
        if let Some(answered) = self.0.get_mut(node).iter_mut().find(|known| known.digest == challenge) {
            answered.answers.push(handshake);
        }
    }

    /// Notes that a handshake from `peer` has reached `node`.
    pub(super) fn receive(&mut self, node: NodeId, peer: NodeId, handshake: Digest) {
        if let Some(latest) = self.sent_to(node, peer).last() {
            latest.met_other_handshake |= !latest.answers.contains(&handshake);
        }
        if let Some(answered) =
            self.0.get_mut(node).iter_mut().rfind(|known| known.answers.contains(&handshake))
        {
            answered.answer_arrived = true;
        }
    }

    /// Notes that `node` has accepted a handshake from `peer`.
    pub(super) fn accept(&mut self, node: NodeId, peer: NodeId) {
        self.sent_to(node, peer).for_each(|challenge| challenge.closed = true);
    }

    /// Notes that a request of `node` to `peer` has ended.
    pub(super) fn end_request(&mut self, node: NodeId, peer: NodeId) {
        self.sent_to(node, peer).for_each(|challenge| challenge.request_ended = true);
    }

    fn sent_to(&mut self, node: NodeId, peer: NodeId) -> impl Iterator<Item = &mut Challenge> {
        self.0.get_mut(node).iter_mut().filter(move |challenge| challenge.peer == peer)
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.0.get_mut(node).clear();
    }
}
