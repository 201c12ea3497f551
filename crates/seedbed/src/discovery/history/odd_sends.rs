//! What a tapped node has lately sent around its handshakes that the peer cannot use.

use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, kind};
use seedbed_node::{Kind, VirtualTime};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// How many such datagrams are remembered, and how many handshakes.
const KEPT: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OddSend {
    /// A request followed a handshake, under the keys that this replaces.
    OldKeys,
    /// A handshake was sent again, though its challenge may be spent or over.
    RepeatedHandshake,
    /// A handshake arrived after its challenge's lifetime.
    LateHandshake,
}

#[derive(Default)]
pub(crate) struct OddSends {
    /// The key of the datagram that is leaving.
    pub(super) key: Option<Digest>,
    /// The peer and the key of the last datagram that could carry a request, if that was a handshake.
    handshake: Option<(NodeId, Digest)>,
    /// The digests of its latest handshakes.
    handshakes: VecDeque<Digest>,
    latest: VecDeque<(OddSend, NodeId, VirtualTime)>,
}

impl OddSends {
    /// Notes a datagram that can carry a request.
    pub(super) fn sent(&mut self, to: NodeId, kind: Kind, now: VirtualTime) {
        let (Some(key), before) = (self.key.take(), self.handshake.take()) else { return };
        if kind == kind::Handshake {
            self.handshake = Some((to, key));
        } else if kind != kind::Opener && before.is_some_and(|(peer, new)| peer == to && new != key) {
            self.note(OddSend::OldKeys, to, now);
        }
    }

    /// Notes the digest of a handshake that is leaving, and says whether it has left before.
    pub(super) fn repeats(&mut self, handshake: Digest, to: NodeId, now: VirtualTime) -> bool {
        let is_repeated = self.handshakes.contains(&handshake);
        if is_repeated {
            self.note(OddSend::RepeatedHandshake, to, now);
        } else {
            self.handshakes.truncate(KEPT - 1);
            self.handshakes.push_front(handshake);
        }
        is_repeated
    }

    pub(super) fn note(&mut self, what: OddSend, to: NodeId, now: VirtualTime) {
        self.latest.truncate(KEPT - 1);
        self.latest.push_front((what, to, now));
    }

    pub fn include(&self, what: OddSend, to: NodeId, during: RangeInclusive<VirtualTime>) -> bool {
        self.latest.iter().any(|&(odd, peer, at)| (odd, peer) == (what, to) && during.contains(&at))
    }
}
