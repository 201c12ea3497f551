//! When a tapped node has followed a handshake with a request under the keys that it replaces. The peer cannot read that.

use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, kind};
use seedbed_node::{Kind, VirtualTime};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// How many such requests are remembered, to say what led to a violation.
const KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct OldKeys {
    /// The key of the datagram that is leaving.
    pub(super) key: Option<Digest>,
    /// The peer and the key of the last datagram that could carry a request, if that was a handshake.
    handshake: Option<(NodeId, Digest)>,
    uses: VecDeque<(NodeId, VirtualTime)>,
}

impl OldKeys {
    /// Notes a datagram that can carry a request.
    pub(super) fn sent(&mut self, to: NodeId, kind: Kind, now: VirtualTime) {
        let (Some(key), before) = (self.key.take(), self.handshake.take()) else { return };
        if kind == kind::Handshake {
            self.handshake = Some((to, key));
        } else if kind != kind::Opener && before.is_some_and(|(peer, new)| peer == to && new != key) {
            self.uses.truncate(KEPT - 1);
            self.uses.push_front((to, now));
        }
    }

    pub fn were_used(&self, with: NodeId, during: RangeInclusive<VirtualTime>) -> bool {
        self.uses.iter().any(|(peer, at)| *peer == with && during.contains(at))
    }
}
