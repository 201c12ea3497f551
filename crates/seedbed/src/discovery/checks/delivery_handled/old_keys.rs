//! The request in a handshake is not answered under keys that the handshake has replaced.
//!
//! A protocol may keep its keys, and a peer may keep old ones. So the node fails only once its peer shows, by a challenge,
//! that it could not read that answer.

use crate::discovery::checks::names::Check;
use crate::discovery::excuses::Excuses;
use crate::discovery::findings::Findings;
use crate::discovery::history::History;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Digest;
use std::ops::Range;

#[derive(Default)]
pub(super) struct OldKeys {
    /// The key that a node first used in each session, and the time after which it is too old for a new one.
    old_after: FxHashMap<(NodeId, Digest), VirtualTime>,
    /// For a node and its peer: from the sending of the peer's last handshake to that of its answer, if that had an old key.
    suspects: FxHashMap<(NodeId, NodeId), Range<VirtualTime>>,
}

impl OldKeys {
    pub fn handshake_sent(&mut self, node: NodeId, peer: NodeId, key: Option<Digest>, history: &History) {
        // If two handshakes cross, a node may settle on the keys of its own.
        self.old_after
            .extend(key.map(|key| ((node, key), history[node].unpaused(history.now) + history.settling)));
        self.suspects.remove(&(peer, node));
    }

    /// Notes the answer to the request in a handshake that was sent at `asked_at`.
    pub fn answered(
        &mut self,
        node: NodeId,
        peer: NodeId,
        key: Digest,
        asked_at: VirtualTime,
        history: &History,
    ) {
        let now = history[node].unpaused(history.now);
        if *self.old_after.entry((node, key)).or_insert(now) < now {
            self.suspects.insert((node, peer), asked_at..history.now);
        }
    }

    pub fn challenged(&mut self, peer: NodeId, node: NodeId, history: &History, findings: &mut Findings) {
        if let Some(&Range { start: asked_at, end: answered_at }) = self.suspects.get(&(node, peer))
            && history.handled_by(peer).is_some_and(|it| (it.from, it.sent_at) == (node, answered_at))
            && history[peer].booted_at <= asked_at
            && !history.is_excused(Excuses::DROPPED_SESSION, peer, None, asked_at)
        {
            let (name, peer_name) = (&history[node].name, &history[peer].name);
            let message = format!(
                "at {answered_at} {name} answered the request in {peer_name}'s handshake under the key of an earlier \
                 session, and {peer_name} could not read that"
            );
            findings.fail(
                Check::DeliveryHandled,
                "the request in a handshake was answered under old keys",
                [node, peer],
                message,
            );
        }
    }
}
