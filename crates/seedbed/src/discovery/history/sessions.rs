//! When each node last shook hands with each peer, and when their session last worked.

use super::History;
use crate::discovery::observation::EndedRequest;
use crate::discovery::rules::Rule;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Origin;
use std::net::SocketAddr;

/// When a node last sent a handshake to one peer, and last accepted one from it.
#[derive(Clone, Copy, Default)]
struct Handshakes {
    sent_at: Option<VirtualTime>,
    accepted_at: Option<VirtualTime>,
    /// Whether the handshake that it sent crossed an opener from the peer. The node may then have dropped those keys,
    /// while the peer goes on using them.
    crossed_opener: bool,
    /// When the node last challenged the peer.
    challenged_at: Option<VirtualTime>,
    /// The start and address of its last request to the peer, if that succeeded.
    worked: Option<(VirtualTime, SocketAddr)>,
}

/// The latest handshakes of each node with each peer, in any boot.
#[derive(Default)]
pub(super) struct Sessions(FxHashMap<(NodeId, NodeId), Handshakes>);

impl Sessions {
    pub fn handshake_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        let handshakes = self.0.entry((node, peer)).or_default();
        (handshakes.sent_at, handshakes.crossed_opener) = (Some(now), false);
    }

    pub fn handshake_accepted(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.0.entry((node, peer)).or_default().accepted_at = Some(now);
    }

    pub fn challenge_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.0.entry((node, peer)).or_default().challenged_at = Some(now);
    }

    pub fn request_ended(
        &mut self,
        peer: NodeId,
        &EndedRequest { node, request, reply, .. }: &EndedRequest<'_>,
    ) {
        let worked = &mut self.0.entry((node, peer)).or_default().worked;
        if !reply.is_complete() {
            *worked = None;
        } else if request.origin != Origin::Upkeep {
            // A tap gives that origin to a reply that the node may not have read.
            *worked = Some((request.started, request.to));
        }
    }

    /// Notes that an opener has reached `node`, which `peer` sent at `sent_at`.
    pub fn opener_arrived(&mut self, node: NodeId, peer: NodeId, sent_at: VirtualTime) {
        let accepted_before = self.of(peer, node).accepted_at.filter(|&accepted| accepted <= sent_at);
        if let Some(handshakes) = self.0.get_mut(&(node, peer)) {
            handshakes.crossed_opener |= handshakes.sent_at > accepted_before;
        }
    }

    /// When `node` last made keys for `peer`, by sending a handshake or accepting one.
    pub fn keys_made_at(&self, node: NodeId, peer: NodeId) -> Option<VirtualTime> {
        let Handshakes { sent_at, accepted_at, .. } = self.of(node, peer);
        sent_at.max(accepted_at)
    }

    /// Whether a message that `peer` sent at `time` is surely under keys that `node` holds: the latest handshake between
    /// them had been accepted by then, and no opener has put the keys in doubt.
    pub fn is_agreed(&self, node: NodeId, peer: NodeId, time: VirtualTime) -> bool {
        let (own, peers) = (self.of(node, peer), self.of(peer, node));
        let accepted_at = own.accepted_at.max(peers.accepted_at);
        !own.crossed_opener && own.sent_at.max(peers.sent_at) <= accepted_at && accepted_at <= Some(time)
    }

    fn of(&self, node: NodeId, peer: NodeId) -> Handshakes {
        self.0.get(&(node, peer)).copied().unwrap_or_default()
    }
}

impl History {
    /// When the session of `node` with `peer` last worked, if the node must still have had it at `time`.
    pub fn session_worked_at(&self, node: NodeId, peer: NodeId, time: VirtualTime) -> Option<VirtualTime> {
        let handshakes = self.sessions.of(node, peer);
        let (worked_at, addr) = handshakes.worked?;
        let lifetime = self[node].profile.session_lifetime.min(self[peer].profile.session_lifetime);
        // Handshakes may still have been crossing around the time of that request.
        let was_settled =
            handshakes.challenged_at.is_none_or(|challenged| challenged + self.settling < worked_at);
        let is_kept = was_settled
            && time >= worked_at + self.settling
            && time - worked_at < lifetime
            && self[peer].addr == Some(addr)
            && !self.is_excused(Rule::SessionKept, node, peer, worked_at);
        is_kept.then_some(worked_at)
    }
}
