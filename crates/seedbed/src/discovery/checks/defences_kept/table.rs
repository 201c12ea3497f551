//! `defences-kept/filter`, `address`, `subnet` and `incoming`: a table holds nothing that its node's defences must keep out.

use crate::discovery::checks::checker::Checker;
use crate::discovery::checks::duties::Duties;
use crate::discovery::checks::names::Check;
use crate::discovery::checks::{Findings, History, Observation, Rule};
use crate::discovery::excuses::Excuses;
use crate::discovery::history::{Direction, Handling};
use crate::discovery::observation::canonical;
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, Event, PeerTag, kind};
use std::net::SocketAddr;

/// A record that has taken a place too many. The node may report the entry that it replaced just afterwards.
struct Excess {
    rule: Rule,
    peer: PeerTag,
    circumstance: &'static str,
}

pub(super) struct Table {
    excesses: Duties<Excess>,
}

impl Default for Table {
    fn default() -> Self {
        Table { excesses: Duties::new(Check::DefencesKept) }
    }
}

impl Checker for Table {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::Emitted { node, event: &Event::Stored { peer, content, .. } } = seen {
            self.stored(node, peer, content, history, findings);
        }
        if let Some((node, excess)) = self.excesses.overdue(seen, history, findings)
            && let Some((cause, flaw)) = excess.remains(node, history)
        {
            let nodes = [node].into_iter().chain(history.node_of(excess.peer));
            findings.fail(
                Check::DefencesKept,
                (cause, excess.circumstance),
                nodes,
                format!("{} {flaw}", history[node].name),
            );
        }
    }
}

impl Table {
    fn stored(
        &mut self,
        node: NodeId,
        peer: PeerTag,
        content: Digest,
        history: &History,
        findings: &mut Findings,
    ) {
        let (member, version) = (&history[node], history.records.find(peer, content));
        let circumstance = || circumstance(node, peer, history);
        if let Some(version) = version.filter(|_| Rule::FilterKept.judges(&member.profile)) {
            findings.exercise(Rule::FilterKept);
            if member.filters_out(version) {
                let message = format!(
                    "{} stored {}'s record {}, which its filter rejects",
                    member.name,
                    history.name_of(peer),
                    version.record.seq
                );
                let cause = ("a table holds a record that its filter rejects", circumstance());
                findings.fail(
                    Check::DefencesKept,
                    cause,
                    [node].into_iter().chain(history.node_of(peer)),
                    message,
                );
            }
        }
        if let Some(version) = version.filter(|_| Rule::AddressVerified.judges(&member.profile)) {
            must_match_source(node, peer, version.addresses(), history, findings);
        }
        let is_subnet_full = version.is_some_and(|version| member.full_subnet(version).is_some());
        let may_be_full = !member.table.contains(peer) && member.may_be_full_of_incoming(peer);
        for (rule, is_full) in
            [(Rule::SubnetLimitKept, is_subnet_full), (Rule::IncomingLimitKept, may_be_full)]
        {
            if rule.judges(&member.profile) {
                findings.exercise(rule);
            }
            if is_full {
                let excess = Excess { rule, peer, circumstance: circumstance() };
                self.excesses.open(node, excess, member.profile.command_deadline, history, findings);
            }
        }
    }
}

impl Excess {
    /// The cause and the end of the message, if the table is still over its limit.
    fn remains(&self, node: NodeId, history: &History) -> Option<(&'static str, String)> {
        let (member, name) = (&history[node], history.name_of(self.peer));
        if self.rule == Rule::SubnetLimitKept {
            let (place, limit) = member.full_subnet(member.table.get(self.peer)?.version.as_ref()?)?;
            let cause = match place {
                "bucket" => "a bucket holds too many records of one subnet",
                _ => "a table holds too many records of one subnet",
            };
            return Some((
                cause,
                format!("stored {name}, though its {place} has {limit} others of that subnet"),
            ));
        }
        let limit = member.profile.defences.incoming_per_bucket?;
        let incoming = member.table.bucket(self.peer).iter().filter(|held| {
            let entry = member.table.entry(held);
            entry.direction == Direction::Incoming && history.has_never_failed(node, held.peer, entry)
        });
        let flaw = || format!("holds more than {limit} peers in {name}'s bucket that dialled it");
        (incoming.count() > limit).then(|| ("a bucket holds too many incoming peers", flaw()))
    }
}

/// Fails if the handshake that `node` is accepting came from another address than the record that it has stored gives.
fn must_match_source(
    node: NodeId,
    peer: PeerTag,
    mut addresses: impl Iterator<Item = SocketAddr>,
    history: &History,
    findings: &mut Findings,
) {
    let handling = history.answering(node, peer).filter(|handling| handling.label.kind == kind::Handshake);
    let Some(Handling { from, source, .. }) = handling else { return };
    // A node that this leaves with no peers may go back to its bootnodes' first records.
    if history[node].may_be_reseeding(peer, history.now)
        || history[node].has_read_late(history.now)
        || history.is_excused(Excuses::HELD_UP, node, None, history.now)
    {
        return;
    }
    findings.exercise(Rule::AddressVerified);
    let source = canonical(source);
    if let Some(given) = addresses.find(|&addr| addr.is_ipv4() == source.is_ipv4() && addr != source) {
        let (name, peer_name) = (&history[node].name, &history[from].name);
        let message =
            format!("{name} stored {peer_name} at {given}, though its handshake came from {source}");
        findings.fail(
            Check::DefencesKept,
            "a handshake stored a record of another address",
            [node, from],
            message,
        );
    }
}

/// By which way a record came. An adapter may report it late, so a recent handshake counts whatever is being handled.
fn circumstance(node: NodeId, peer: PeerTag, history: &History) -> &'static str {
    let handling = history.prompted_by(node).map(|(_, kind)| kind);
    if matches!(handling, Some(kind::Challenge | kind::Handshake))
        || history.has_just_shaken_hands(node, peer)
    {
        "when a session with its owner began"
    } else if history[node].table.contains(peer) {
        "in place of an older record"
    } else {
        "with no new session"
    }
}
