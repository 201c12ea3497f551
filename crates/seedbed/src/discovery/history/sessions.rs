//! When each node last shook hands with each peer, and when their session last worked.

use super::History;
use crate::discovery::excuses::Excuses;
use crate::discovery::observation::{MemberDatagram, canonical};
use crate::discovery::rules::Rule;
use seedbed_format::NodeId;
use seedbed_node::discovery::{PeerTag, kind};
use seedbed_node::{Kind, Label, VirtualTime};
use std::net::SocketAddr;
use std::time::Duration;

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

    /// The peer whose challenge or handshake `node` is handling.
    pub(super) fn shaking_hands_with(&self, node: NodeId) -> Option<PeerTag> {
        let handling = self.handled_by(node)?;
        self[handling.from]
            .tag()
            .filter(|_| [kind::Challenge, kind::Handshake].contains(&handling.label.kind))
    }

    /// Whether `node` is handling the reply to a request for the peer's record, soon after another began their session.
    pub fn is_getting_sessions_record(&self, node: NodeId, peer: PeerTag) -> bool {
        self.answering(node, peer)
            .is_some_and(|reply| self.is_sessions_fetch(node, peer, reply.label.request))
    }

    /// Whether a datagram from `peer` can make `node` begin a session, or bring the record that a new one waits for.
    pub fn can_begin_session(&self, node: NodeId, peer: NodeId, label: &Label) -> bool {
        match label.kind {
            kind::Challenge | kind::Handshake => true,
            kind::Nodes => {
                self[peer].tag().is_some_and(|peer| self.is_sessions_fetch(node, peer, label.request))
            }
            _ => false,
        }
    }

    fn is_sessions_fetch(&self, node: NodeId, peer: PeerTag, request: u32) -> bool {
        let fetches = self[node].wire.fetches(peer).map(|(fetch, _)| fetch);
        let mut later = fetches.skip_while(|fetch| !fetch.progress.was_in_handshake).skip(1);
        later.any(|fetch| fetch.id.0 == request)
    }

    /// Whether the receiver of a message must hold its keys, even if it has challenged the sender.
    pub fn has_keys_for(&self, MemberDatagram { from, to, source, sent_at, .. }: MemberDatagram<'_>) -> bool {
        let member = &self[to];
        !member.profile.drops_session_on_challenging
            && self.sessions.proven(to, from).is_some_and(|(at, addr)| {
                (member.booted_at.max(self[from].booted_at)..sent_at).contains(&at)
                    && canonical(addr) == canonical(*source)
                    && self.now - at < member.profile.session_lifetime
                    && !self.is_excused(Excuses::OTHER_SESSION, to, from, at)
            })
    }

    /// Whether `node` is handling a datagram in the name of `peer` that no session of theirs could decrypt.
    pub(super) fn is_handling_unreadable(&self, node: NodeId, peer: NodeId) -> bool {
        let is_forged = self.handled_by(node).is_none();
        self.prompted_by(node).is_some_and(|(from, kind)| from == peer && (is_forged || kind == kind::Opener))
            && !self.is_excused(Excuses::OUT_OF_ORDER, node, None, self.now)
    }

    /// Notes a datagram that is leaving, if it is a step towards new keys.
    #[inline]
    pub(super) fn follow_exchange(&mut self, from: NodeId, to: NodeId, kind: Kind) {
        let now = self.now;
        match kind {
            kind::Opener => self.sessions.exchange_mut(from, to).opener_sent(from, now),
            kind::Handshake => self.sessions.exchange_mut(from, to).handshake_sent(from, now),
            kind::Challenge => {
                let cause = self[to].tag().and_then(|peer| self.answering(from, peer));
                self.sessions.exchange_mut(from, to).challenge_sent(to, cause.map(|it| it.sent_at), now);
            }
            _ => {}
        }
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
        // A reply shows that the two share some keys. Those are surely the newest only if no others were in play.
        let was_settled = handshakes.rival_keys_at.is_none_or(|rival| rival + self.settling < worked_at);
        // What was on its way then can still draw a challenge, so it gets its time to settle, unless there was nothing.
        let was_quiet = || {
            let (exchange, replied_at) = (self.sessions.exchange(node, peer), handshakes.replied_at);
            replied_at <= time
                && exchange.was_quiet_at(replied_at, worked_at - self.settling, node)
                && !self.is_excused(Excuses::LOSS, node, peer, worked_at)
        };
        let is_kept = ((was_settled && time >= worked_at + self.settling) || was_quiet())
            && time - worked_at < lifetime
            && addr == at
            && self[peer].listens_at(addr)
            && !self.is_excused(Rule::SessionKept, node, peer, worked_at);
        is_kept.then_some(worked_at)
    }
}
