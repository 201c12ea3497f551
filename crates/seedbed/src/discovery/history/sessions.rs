//! When each node last shook hands with each peer, and when their session last worked.

use super::by_pair::PairMap;
use super::{History, Upcoming};
use crate::discovery::excuses::Excuses;
use crate::discovery::observation::EndedRequest;
use crate::discovery::rules::Rule;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Origin, PeerTag};
use std::net::SocketAddr;
use std::time::Duration;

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

/// The latest handshakes of each node with each peer, in any boot. Those of the node with the lower number come first.
#[derive(Default)]
pub(super) struct Sessions(PairMap<[Handshakes; 2]>);

impl Sessions {
    pub fn handshake_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        let handshakes = self.of_mut(node, peer);
        (handshakes.sent_at, handshakes.crossed_opener) = (Some(now), false);
    }

    pub fn handshake_accepted(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.of_mut(node, peer).accepted_at = Some(now);
    }

    pub fn challenge_sent(&mut self, node: NodeId, peer: NodeId, now: VirtualTime) {
        self.of_mut(node, peer).challenged_at = Some(now);
    }

    pub fn request_ended(
        &mut self,
        peer: NodeId,
        &EndedRequest { node, request, reply, .. }: &EndedRequest<'_>,
    ) {
        let worked = &mut self.of_mut(node, peer).worked;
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
        if self.of(node, peer).sent_at > accepted_before {
            self.of_mut(node, peer).crossed_opener = true;
        }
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

    fn of(&self, node: NodeId, peer: NodeId) -> Handshakes {
        self.0.get(node, peer).map(|both| both[usize::from(node > peer)]).unwrap_or_default()
    }

    fn of_mut(&mut self, node: NodeId, peer: NodeId) -> &mut Handshakes {
        &mut self.0.get_mut(node, peer)[usize::from(node > peer)]
    }

    #[inline(always)]
    pub fn prefetch(&self, Upcoming { from, to, stage, .. }: Upcoming) {
        self.0.prefetch(from, to, stage);
    }
}

impl History {
    /// Whether `node` has made keys for the peer at this instant, or shortly before it was held up.
    pub fn has_just_shaken_hands(&self, node: NodeId, peer: PeerTag) -> bool {
        let made_at = self.node_of(peer).and_then(|peer| self.sessions.keys_made_at(node, peer));
        made_at.is_some_and(|at| {
            let profile = &self[node].profile;
            let is_held_up = self.is_excused(Excuses::HELD_UP, node, None, self.now);
            self.now <= at + if is_held_up { profile.request_deadline } else { Duration::ZERO }
        })
    }

    /// Whether `node` is handling the reply to a request for the peer's record, soon after another began their session.
    pub fn is_getting_sessions_record(&self, node: NodeId, peer: PeerTag) -> bool {
        let fetches = self[node].wire.fetches(peer).map(|(fetch, _)| fetch);
        let mut later = fetches.skip_while(|fetch| !fetch.progress.was_in_handshake).skip(1);
        self.answering(node, peer).is_some_and(|reply| later.any(|fetch| fetch.id.0 == reply.label.request))
    }

    /// When the session of `node` with `peer` at this address last worked, if the node must still have had it at `time`.
    pub fn session_worked_at(
        &self,
        node: NodeId,
        peer: NodeId,
        at: SocketAddr,
        time: VirtualTime,
    ) -> Option<VirtualTime> {
        let handshakes = self.sessions.of(node, peer);
        let (worked_at, addr) = handshakes.worked?;
        let lifetime = self[node].profile.session_lifetime.min(self[peer].profile.session_lifetime);
        // Handshakes may still have been crossing around the time of that request.
        let was_settled =
            handshakes.challenged_at.is_none_or(|challenged| challenged + self.settling < worked_at);
        let is_kept = was_settled
            && time >= worked_at + self.settling
            && time - worked_at < lifetime
            && addr == at
            && self[peer].listens_at(addr)
            && !self.is_excused(Rule::SessionKept, node, peer, worked_at);
        is_kept.then_some(worked_at)
    }
}
