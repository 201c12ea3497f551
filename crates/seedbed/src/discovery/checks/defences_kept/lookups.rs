//! `defences-kept/lookups`: a lookup does not follow the records that its node promises to pass over.
//!
//! A tap does not show what a node kept of a reply. But a made-up id can have come only from a reply, so asking for it shows.

use crate::discovery::checks::checker::Checker;
use crate::discovery::checks::names::Check;
use crate::discovery::checks::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::history::{NodeMap, Question};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Event, Origin, PeerTag, RecordTags, WireEvent, kind};

const MISPLACED: &str = "a lookup took a record at a distance that it had not asked for";
const FILTERED: &str = "a lookup took a record that the filter rejects";

#[derive(Default)]
pub(super) struct Lookups {
    /// The made-up ids that each node has been given, and whether only ever at a wrong distance.
    given: NodeMap<FxHashMap<PeerTag, bool>>,
    /// The peers that each boot has stored, or whose handshake it has accepted. Those are for `defences-kept/filter` to judge.
    met: NodeMap<FxHashSet<PeerTag>>,
}

impl Checker for Lookups {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Booted { node, .. } => self.met.get_mut(node).clear(),
            Observation::Emitted {
                node,
                event: &(Event::Stored { peer, .. } | Event::HandshakeAccepted { peer }),
            } => {
                self.met.get_mut(node).insert(peer);
            }
            Observation::RequestOver(ended) if Rule::LookupsWary.judges(&history[ended.node].profile) => {
                findings.exercise(Rule::LookupsWary);
                if history.is_foreign(ended.request.peer) {
                    self.replied(ended, history, findings);
                }
            }
            Observation::Emitted {
                node,
                event:
                    &(Event::Wire(WireEvent::OpenerSent { peer })
                    | Event::RequestStarted { origin: Origin::Lookup(_), peer, .. }),
            } if history.records.invented_at(peer).is_some() && !history[node].table.contains(peer) => {
                if self.given.get_mut(node).get(&peer) == Some(&true) {
                    report(MISPLACED, node, peer, history, findings);
                } else if !self.met.get_mut(node).contains(&peer)
                    && is_for_lookup(node, history)
                    && is_filtered(node, peer, history)
                {
                    report(FILTERED, node, peer, history, findings);
                }
            }
            Observation::LookupOver { node, found, .. } => {
                must_filter_result(node, found, self.met.get_mut(node), history, findings)
            }
            _ => {}
        }
    }
}

impl Lookups {
    fn replied(&mut self, ended: &EndedRequest<'_>, history: &History, findings: &mut Findings) {
        let &EndedRequest { node, request, reply, inferred, .. } = ended;
        if !history[node].profile.defences.drops_wrong_distances {
            return;
        }
        let misplaced: Vec<_> = misplaced(ended).collect();
        if let Some(&peer) = misplaced.first().filter(|_| !inferred) {
            report(MISPLACED, node, peer, history, findings);
        }
        for peer in reply.records().into_iter().flat_map(RecordTags::iter).map(|record| record.peer()) {
            // An older id may have been in a partial reply, which a tap does not show.
            if let Some(invented_at) = history.records.invented_at(peer) {
                let is_new = invented_at >= request.started;
                *self.given.get_mut(node).entry(peer).or_insert(is_new) &= misplaced.contains(&peer);
            }
        }
    }
}

/// The peers in the reply to a lookup's request that are not at a distance which it asked for.
pub(super) fn misplaced<'a>(
    &EndedRequest { request, reply, .. }: &EndedRequest<'a>,
) -> impl Iterator<Item = PeerTag> + use<'a> {
    let is_misplaced = move |&peer: &PeerTag| match (&request.query, request.origin) {
        (Question::FindNodes(distances), Origin::Lookup(_)) => {
            !distances.contains(&request.peer.log_distance(peer).unwrap_or(0))
        }
        _ => false,
    };
    reply.records().into_iter().flat_map(RecordTags::iter).map(|record| record.peer()).filter(is_misplaced)
}

/// Whether only a reply to a lookup can have led the node to ask a peer now that it has never met.
fn is_for_lookup(node: NodeId, history: &History) -> bool {
    history[node].has_open_lookup() && history.prompted_by(node).is_none_or(|(_, kind)| kind == kind::Nodes)
}

/// Whether the node's lookups must pass over every record of this peer.
fn is_filtered(node: NodeId, peer: PeerTag, history: &History) -> bool {
    let (member, mut versions) = (&history[node], history.records.of(peer).peekable());
    member.profile.defences.filters_lookups
        && versions.peek().is_some()
        && versions.all(|version| member.filters_out(version))
}

fn must_filter_result(
    node: NodeId,
    found: &RecordTags,
    met: &FxHashSet<PeerTag>,
    history: &History,
    findings: &mut Findings,
) {
    let member = &history[node];
    if member.profile.defences.filters_lookups
        && let Some(peer) = found
            .iter()
            .map(|record| record.peer())
            .find(|&peer| !met.contains(&peer) && is_filtered(node, peer, history))
    {
        report(FILTERED, node, peer, history, findings);
    }
}

fn report(cause: &'static str, node: NodeId, peer: PeerTag, history: &History, findings: &mut Findings) {
    let message =
        format!("{} should have passed over the record of {}", history[node].name, history.name_of(peer));
    findings.fail(Check::DefencesKept, cause, [node].into_iter().chain(history.node_of(peer)), message);
}
