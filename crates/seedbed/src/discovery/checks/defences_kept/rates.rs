//! `defences-kept/rate` and `defences-kept/ban`: a node serves no more than its limits allow, and nobody whom it must have banned.
//!
//! Only a datagram that is surely unsolicited counts, and it is served only if the node responds as it arrives. Any part
//! of a stream that keeps a limit keeps it too, so what cannot be told never counts against the node.

use super::lookups::misplaced;
use crate::discovery::checks::checker::Checker;
use crate::discovery::checks::names::Check;
use crate::discovery::checks::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::excuses::Excuses;
use crate::discovery::history::{NodeMap, Tokens, can_ask};
use crate::discovery::observation::{MemberDatagram, canonical};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Event, PeerTag, Quota, WireEvent, kind};
use std::net::{IpAddr, SocketAddr};

/// What has passed between a node and one address and port.
#[derive(Default)]
struct Exchange {
    /// Until when the node may wait for a reply from there, on its unpaused clock.
    awaited_until: Option<VirtualTime>,
    handshake_sent_at: Option<VirtualTime>,
    has_challenged_handshake: bool,
    unaccepted_handshakes: usize,
    /// When a reply with wrong distances came from there that the node has yet to read, on its unpaused clock.
    misled_at: Option<VirtualTime>,
}

#[derive(Default)]
struct Address {
    arrived: Tokens,
    served: Tokens,
    ids: FxHashSet<PeerTag>,
    /// Until when it must stay banned, and for what.
    ban: Option<(VirtualTime, &'static str)>,
}

/// What one boot of a node is known to have counted.
#[derive(Default)]
struct Counts {
    total: Tokens,
    /// The worst that has befallen the senders who have taken its tokens since it was last full.
    mishap_in_total: Mishap,
    by_ip: FxHashMap<IpAddr, Address>,
    by_peer: FxHashMap<PeerTag, Tokens>,
    exchanges: FxHashMap<SocketAddr, Exchange>,
}

/// What may have left a node believing that it still waits for a peer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Mishap {
    #[default]
    None,
    RefusedHandshake,
    ChallengedHandshake,
}

impl Mishap {
    fn phrase(self) -> &'static str {
        match self {
            Mishap::None => "with no handshake gone wrong",
            Mishap::RefusedHandshake => "after a refused handshake or a forgery",
            Mishap::ChallengedHandshake => "after the peer had challenged a handshake",
        }
    }
}

#[derive(Clone, Copy)]
struct Unsolicited {
    from: NodeId,
    to: NodeId,
    source: SocketAddr,
    at: VirtualTime,
}

#[derive(Default)]
pub(super) struct Rates {
    counts: NodeMap<Counts>,
    /// The latest datagram, if it is surely unsolicited and has not been served.
    latest: Option<Unsolicited>,
}

impl Checker for Rates {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::Booted { node, .. } = seen {
            *self.counts.get_mut(node) = Counts::default();
        }
        let profile = &history[seen.node()].profile;
        if !(Rule::RateLimitKept.judges(profile) || (history.has_foreigners && Rule::BanKept.judges(profile)))
        {
            return;
        }
        match seen {
            Observation::Delivered { datagram, .. } => self.arrived(datagram, history, findings),
            Observation::Sent(datagram) => self.sent(datagram, history, findings),
            Observation::Emitted {
                node,
                event: &(Event::Answered { peer, .. } | Event::Wire(WireEvent::ChallengeSent { peer })),
            } => self.served(node, Some(peer), history, findings),
            Observation::Emitted { node, event: Event::HandshakeAccepted { .. } } => {
                if let Some(handling) = history.handled_by(node) {
                    let count = &mut self.exchange(node, handling.source).unaccepted_handshakes;
                    *count = count.saturating_sub(1);
                }
            }
            Observation::Emitted { node, event: &Event::Wire(WireEvent::ReplyRead { from }) } => {
                self.read_reply(node, from, history);
            }
            Observation::RequestOver(ended) if ended.inferred => self.replied(ended, history),
            _ => {}
        }
    }
}

impl Rates {
    fn exchange(&mut self, node: NodeId, addr: SocketAddr) -> &mut Exchange {
        self.counts.get_mut(node).exchanges.entry(canonical(addr)).or_default()
    }

    fn sent(&mut self, datagram: MemberDatagram<'_>, history: &History, findings: &mut Findings) {
        let (MemberDatagram { from, to, destination, label, .. }, member) =
            (datagram, &history[datagram.from]);
        let reports = member.profile.reports;
        let has_event = if label.kind == kind::Challenge { reports.wire } else { reports.answers };
        if label.kind == kind::Challenge {
            // It could not read that reply, if it challenges it at once.
            self.exchange(from, *destination).misled_at.take_if(|at| *at == member.unpaused(history.now));
        }
        if can_ask(label.kind) {
            // A datagram may wake a node whose timer is due, and that request then makes it wait for the sender.
            self.latest.take_if(|latest| (latest.to, latest.source) == (from, canonical(*destination)));
            let exchange = self.exchange(from, *destination);
            exchange.awaited_until = Some(member.unpaused(history.now) + member.profile.settling);
            if label.kind == kind::Handshake {
                exchange.handshake_sent_at = Some(history.now);
            }
        } else if !has_event && self.latest.is_some_and(|latest| latest.from == to) {
            self.served(from, history[to].tag().filter(|_| history[to].is_ours), history, findings);
        }
    }

    fn arrived(&mut self, datagram: MemberDatagram<'_>, history: &History, findings: &mut Findings) {
        self.latest = None;
        let (MemberDatagram { from, to, label, .. }, source) = (datagram, canonical(*datagram.source));
        let (member, now) = (&history[to], history.now);
        // A node that does not say what it reads must have read a reply that it has not challenged.
        if !member.wire.reports_reading
            && self.exchange(to, source).misled_at.is_some_and(|at| at < member.unpaused(now))
        {
            self.read_reply(to, source, history);
        }
        let (profile, unpaused, exchange) =
            (&member.profile, member.unpaused(now), self.exchange(to, source));
        let may_be_awaited = exchange.awaited_until >= Some(unpaused);
        match label.kind {
            kind::Handshake => exchange.unaccepted_handshakes += 1,
            kind::Challenge => {
                exchange.has_challenged_handshake |=
                    exchange.handshake_sent_at >= Some(now - profile.settling);
            }
            // Each part may start the request's timer again.
            kind::Nodes if may_be_awaited => exchange.awaited_until = Some(unpaused + profile.settling),
            _ => {}
        }
        if may_be_awaited
            || !member.is_ready()
            || member.has_read_late(now)
            || history[from].tag().is_some_and(|peer| member.has_request_to(peer))
            || history.challenges.may_be_open_at(to, source, unpaused)
            || history.is_excused(Rule::RateLimitKept, to, None, now)
        {
            return;
        }
        self.latest = Some(Unsolicited { from, to, source, at: now });
        let address = self.counts.get_mut(to).by_ip.entry(source.ip()).or_default();
        if address.ban.is_some_and(|(until, _)| now < until) {
            findings.exercise(Rule::BanKept);
        } else if !address.arrived.take(profile.defences.rate_limits.per_ip, now) {
            self.ban(to, source.ip(), "a peer was served after it had exceeded its limit", history);
        }
    }

    fn ban(&mut self, node: NodeId, ip: IpAddr, cause: &'static str, history: &History) {
        // The node may have counted more, and so have begun the ban sooner.
        if let Some((bans, began)) = history[node].profile.defences.bans.zip(history.earliest_ban(node, ip)) {
            self.counts.get_mut(node).by_ip.entry(ip).or_default().ban = Some((began + bans.at_least, cause));
        }
    }

    fn replied(&mut self, ended: &EndedRequest<'_>, history: &History) {
        let &EndedRequest { node, request, reply, .. } = ended;
        let profile = &history[node].profile;
        // What it next reports reading may be this reply, and not an earlier one that it passed over.
        self.exchange(node, request.to).misled_at.take_if(|_| history[node].wire.reports_reading);
        // A node may stop reading a reply once it has a full answer, or has counted enough parts.
        if profile.defences.bans.is_some_and(|bans| bans.for_wrong_distances)
            && misplaced(ended).next().is_some()
            && reply.records().is_some_and(|records| records.len() <= profile.answer_size)
            && !request.progress.part_copied
            && let Some(handling) = history.handled_by(node)
            && !history.is_excused(Excuses::UNSEEN_END_OF_WAITING, node, handling.from, request.started)
            && !request.progress.challenged
        {
            self.exchange(node, request.to).misled_at = Some(history[node].unpaused(history.now));
        }
    }

    fn read_reply(&mut self, node: NodeId, from: SocketAddr, history: &History) {
        if self.exchange(node, from).misled_at.take().is_some() {
            self.ban(
                node,
                canonical(from).ip(),
                "a peer was served after it had given wrong distances",
                history,
            );
        }
    }

    /// Judges the response that `node` is making to the latest datagram, which came under this id.
    fn served(&mut self, node: NodeId, id: Option<PeerTag>, history: &History, findings: &mut Findings) {
        let is_it = |latest: &mut Unsolicited| {
            let sender = &history[latest.from];
            (latest.to, latest.at) == (node, history.now)
                && history.handled_by(node).is_some()
                && (!sender.is_ours || sender.tag() == id)
        };
        let Some(latest @ Unsolicited { from, source, at: now, .. }) = self.latest.take_if(is_it) else {
            return;
        };
        let limits = history[node].profile.defences.rate_limits;
        if Rule::RateLimitKept.judges(&history[node].profile) {
            findings.exercise(Rule::RateLimitKept);
        }
        let mut mishap = self.mishap(latest, history);
        let Counts { total, mishap_in_total, by_ip, by_peer, .. } = self.counts.get_mut(node);
        *mishap_in_total = if total.is_full(now) { mishap } else { mishap.max(*mishap_in_total) };
        let address = by_ip.entry(source.ip()).or_default();
        // A ban may make the node forget the ids that it has seen.
        if address.ids.len() + 1 == limits.ids_per_ip.unwrap_or(0)
            && has_ban_ended(node, source.ip(), history)
        {
            address.ids.clear();
        }
        address.ids.extend(id.filter(|_| limits.ids_per_ip.is_some()));
        let exceeds = |tokens: &mut Tokens, quota: Option<Quota>| {
            let Quota { datagrams, every } = quota.filter(|_| !tokens.take(quota, now))?;
            Some(format!("though that makes more than {datagrams} unsolicited datagrams in {every:?}"))
        };
        let (cause, flaw) = if let Some(flaw) = exceeds(&mut address.served, limits.per_ip) {
            ("the rate limit for an address was not kept", flaw)
        } else if let Some(flaw) = id.and_then(|id| exceeds(by_peer.entry(id).or_default(), limits.per_peer))
        {
            ("the rate limit for a peer was not kept", flaw)
        } else if let Some(flaw) = exceeds(total, limits.total) {
            mishap = *mishap_in_total;
            ("the total rate limit was not kept", flaw)
        } else if limits.ids_per_ip.is_some_and(|limit| address.ids.len() >= limit) {
            (
                "too many ids of one address were served",
                format!("though that makes {} ids there", address.ids.len()),
            )
        } else if let Some((_, cause)) = address.ban.filter(|&(until, _)| now < until) {
            (cause, "though it should have banned that address".into())
        } else {
            return;
        };
        let message =
            format!("{} responded to {} at {source}, {flaw}", history[node].name, history[from].name);
        findings.fail(Check::DefencesKept, (cause, mishap.phrase()), [node, from], message);
    }

    fn mishap(&mut self, Unsolicited { from, to, source, .. }: Unsolicited, history: &History) -> Mishap {
        let exchange = self.exchange(to, source);
        if exchange.has_challenged_handshake {
            Mishap::ChallengedHandshake
        } else if exchange.unaccepted_handshakes > 0
            || history.is_excused(Excuses::FORGED, to, from, history[to].booted_at)
        {
            Mishap::RefusedHandshake
        } else {
            Mishap::None
        }
    }
}

fn has_ban_ended(node: NodeId, ip: IpAddr, history: &History) -> bool {
    let bans = history[node].profile.defences.bans.zip(history.earliest_ban(node, ip));
    bans.is_some_and(|(bans, began)| began + bans.at_least <= history.now)
}
