//! The latest handshakes of each pair of nodes.

use std::net::SocketAddr;

use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Origin;

use super::by_pair::PairMap;
use super::exchange::Exchange;
use super::upcoming::Upcoming;
use crate::discovery::observation::EndedRequest;

/// When a node last sent a handshake to one peer, and last accepted one from it.
#[derive(Clone, Copy, Default)]
pub(super) struct Handshakes {
    sent_at: Option<VirtualTime>,
    accepted_at: Option<VirtualTime>,
    /// Whether the handshake that it sent crossed an opener from the peer. The node may then have dropped those keys,
    /// while the peer goes on using them.
    crossed_opener: bool,
    /// When it last challenged a message that the peer's handshake had overtaken, and so may have dropped those keys.
    challenged_overtaken_at: Option<VirtualTime>,
    /// When the two last had keys in play besides those of its latest handshake: it challenged the peer, or sent an
    /// earlier handshake. A reply from about then may be under either, and so does not show that they agree.
    pub(super) rival_keys_at: Option<VirtualTime>,
    /// When it last challenged what can have been a message of their session.
    lacked_keys_at: Option<VirtualTime>,
    /// The start and address of its last request to the peer, if that succeeded and it has sent no handshake since its end.
    pub(super) worked: Option<(VirtualTime, SocketAddr)>,
    /// When that request ended.
    pub(super) replied_at: VirtualTime,
}

/// The latest handshakes of each node with each peer, in any boot. Those of the node with the lower number come first.
#[derive(Default)]
pub(super) struct Sessions(PairMap<([Handshakes; 2], Exchange)>);

impl Sessions {
    pub fn handshake_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        let handshakes = self.of_mut(node, peer);
        handshakes.rival_keys_at = handshakes.rival_keys_at.max(handshakes.sent_at);
        (handshakes.sent_at, handshakes.crossed_opener, handshakes.worked) = (Some(now), false, None);
    }

    pub fn handshake_accepted(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.of_mut(node, peer).accepted_at = Some(now);
    }

    pub fn challenge_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime, may_lack_keys: bool) {
        let handshakes = self.of_mut(node, peer);
        handshakes.rival_keys_at = Some(now);
        if may_lack_keys {
            handshakes.lacked_keys_at = Some(now);
        }
    }

    pub fn request_ended(
        &mut self,
        peer: NodeId,
        &EndedRequest { node, request, reply, .. }: &EndedRequest<'_>,
        now: VirtualTime,
    ) {
        let Handshakes { worked, replied_at, .. } = self.of_mut(node, peer);
        if !reply.is_complete() {
            *worked = None;
        } else if request.origin != Origin::Upkeep {
            // A tap gives that origin to a reply that the node may not have read.
            (*worked, *replied_at) = (Some((request.started, request.to)), now);
        }
    }

    /// Notes that an opener has reached `node`, which `peer` sent at `sent_at`.
    pub fn opener_arrived(&mut self, node: NodeId, peer: NodeId, sent_at: VirtualTime) {
        let accepted_before = self.of(peer, node).accepted_at.filter(|&accepted| accepted <= sent_at);
        if self.of(node, peer).sent_at > accepted_before {
            self.of_mut(node, peer).crossed_opener = true;
        }
    }

    /// Whether `node` has accepted a handshake that `peer` sent after this time.
    pub fn was_overtaken(&self, node: NodeId, peer: NodeId, sent_at: VirtualTime) -> bool {
        let handshake_at = self.of(peer, node).sent_at;
        Some(sent_at) < handshake_at && handshake_at <= self.of(node, peer).accepted_at
    }

    pub fn overtaken_challenged(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.of_mut(node, peer).challenged_overtaken_at = Some(now);
    }

    /// Whether `node` has challenged such a message since this time, and has made no keys for `peer` afterwards.
    pub fn has_challenged_overtaken(&self, node: NodeId, peer: NodeId, since: VirtualTime) -> bool {
        self.of(node, peer).challenged_overtaken_at >= self.keys_made_at(node, peer).max(Some(since))
    }

    /// Whether the last handshake that `node` sent to `peer` crossed an opener.
    pub fn crossed_opener(&self, node: NodeId, peer: NodeId) -> bool {
        self.of(node, peer).crossed_opener
    }

    pub fn handshake_sent_at(&self, node: NodeId, peer: NodeId) -> Option<VirtualTime> {
        self.of(node, peer).sent_at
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

    /// The start and address of a request of `node` that succeeded under the keys that both nodes still use.
    pub fn proven(&self, node: NodeId, peer: NodeId) -> Option<(VirtualTime, SocketAddr)> {
        let Handshakes { worked, lacked_keys_at, .. } = self.of(node, peer);
        let changed_at = self.keys_made_at(node, peer).max(self.keys_made_at(peer, node)).max(lacked_keys_at);
        worked.filter(|&(at, _)| changed_at < Some(at))
    }

    pub(super) fn of(&self, node: NodeId, peer: NodeId) -> Handshakes {
        self.0.get(node, peer).map(|both| both.0[usize::from(node > peer)]).unwrap_or_default()
    }

    pub(super) fn exchange(&self, node: NodeId, peer: NodeId) -> Exchange {
        self.0.get(node, peer).map(|both| both.1).unwrap_or_default()
    }

    pub(super) fn exchange_mut(&mut self, node: NodeId, peer: NodeId) -> &mut Exchange {
        &mut self.0.get_mut(node, peer).1
    }

    fn of_mut(&mut self, node: NodeId, peer: NodeId) -> &mut Handshakes {
        &mut self.0.get_mut(node, peer).0[usize::from(node > peer)]
    }

    #[inline(always)]
    pub fn prefetch(&self, Upcoming { from, to, stage, .. }: Upcoming) {
        self.0.prefetch(from, to, stage);
    }
}
