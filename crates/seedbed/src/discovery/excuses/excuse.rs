//! What an excuse is made of, and how it is looked up in the table of disturbances.

use super::Excuses;
use crate::discovery::history::disturbances::{OfNode, OfPair, PairRow};
use crate::discovery::history::state::History;
use crate::discovery::observation::{EndedRequest, Observation};
use crate::discovery::rules::Rule;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Profile;
use std::time::Duration;

const INSTANT: Duration = Duration::from_nanos(1);

/// Some kinds of disturbance, and when they count.
#[derive(Clone, Copy)]
pub(super) struct Excuse {
    kinds: Kinds,
    reach: Reach,
    /// Whether it counts for a node with this profile. For a pair, one such node is enough.
    condition: fn(&Profile) -> bool,
}

/// Which kinds, and whose.
#[derive(Clone, Copy)]
enum Kinds {
    Node(&'static [OfNode]),
    Peer(&'static [OfNode]),
    Either(&'static [OfNode]),
    Pair(&'static [OfPair]),
}

/// How far back a disturbance counts, from the start of what is judged.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    /// Only one that goes on beyond the present instant, whatever the start.
    Lasting,
    /// One that goes on beyond the start.
    After,
    /// Also one that ended at that very instant.
    Since,
    /// Also one within the `settling` of the node that is judged.
    OwnSettling,
    /// The same, with the longer `settling` of the two nodes.
    PairSettling,
    /// The same, with the longest of the run.
    LongestSettling,
    /// Also one within the `challenge_lifetime` of the node that is judged.
    ChallengeLifetime,
}

/// A disturbance of the node that is judged.
pub(super) const fn node(kinds: &'static [OfNode], reach: Reach) -> Excuse {
    Excuse::new(Kinds::Node(kinds), reach)
}

/// A disturbance of its peer.
pub(super) const fn peer(kinds: &'static [OfNode], reach: Reach) -> Excuse {
    Excuse::new(Kinds::Peer(kinds), reach)
}

/// A disturbance of either of the two.
pub(super) const fn either(kinds: &'static [OfNode], reach: Reach) -> Excuse {
    Excuse::new(Kinds::Either(kinds), reach)
}

/// A disturbance of the datagrams between them.
pub(super) const fn pair(kinds: &'static [OfPair], reach: Reach) -> Excuse {
    Excuse::new(Kinds::Pair(kinds), reach)
}

impl Excuse {
    const fn new(kinds: Kinds, reach: Reach) -> Excuse {
        Excuse { kinds, reach, condition: |_| true }
    }

    pub const fn only_if(self, condition: fn(&Profile) -> bool) -> Excuse {
        Excuse { condition, ..self }
    }
}

/// What is being judged.
struct Case<'a> {
    history: &'a History,
    node: NodeId,
    peer: Option<NodeId>,
    pair: Option<&'a PairRow>,
    start: VirtualTime,
}

impl Case<'_> {
    /// The earliest time at which a disturbance counts.
    #[inline(always)]
    fn earliest(&self, reach: Reach) -> VirtualTime {
        let &Case { history, node, peer, start, .. } = self;
        let settling = |node: NodeId| history[node].profile.settling;
        match reach {
            Reach::Lasting => history.now + INSTANT,
            Reach::After => start + INSTANT,
            Reach::Since => start,
            Reach::OwnSettling => start - settling(node),
            Reach::PairSettling => start - settling(node).max(settling(peer.unwrap_or(node))),
            Reach::LongestSettling => start - history.settling,
            Reach::ChallengeLifetime => start - history[node].profile.challenge_lifetime,
        }
    }

    #[inline(always)]
    fn has(&self, excuse: &Excuse) -> bool {
        let &Case { history, node, peer, pair, .. } = self;
        let earliest = self.earliest(excuse.reach);
        let counts_for = |node: NodeId| (excuse.condition)(&history[node].profile);
        let node_has = |node, kinds: &[OfNode]| {
            let row = history.disturbances.of_node(node);
            kinds.iter().any(|&kind| row.has(kind, earliest)) && counts_for(node)
        };
        match excuse.kinds {
            Kinds::Node(kinds) => node_has(node, kinds),
            Kinds::Peer(kinds) => peer.is_some_and(|peer| node_has(peer, kinds)),
            Kinds::Either(kinds) => node_has(node, kinds) || peer.is_some_and(|peer| node_has(peer, kinds)),
            Kinds::Pair(kinds) => {
                pair.is_some_and(|row| kinds.iter().any(|&kind| row.has(kind, earliest)))
                    && (counts_for(node) || peer.is_some_and(counts_for))
            }
        }
    }
}

impl History {
    /// Whether one of these excuses covers what `node` has done from `start` until now. Without a peer, only the node's
    /// own disturbances count.
    // Checks ask with every datagram, and nearly always about a constant list, which inlining reduces to its comparisons.
    #[inline(always)]
    pub(in crate::discovery) fn is_excused(
        &self,
        by: impl Into<Excuses>,
        node: NodeId,
        peer: impl Into<Option<NodeId>>,
        start: VirtualTime,
    ) -> bool {
        let peer = peer.into();
        let pair = peer.and_then(|peer| self.disturbances.of_pair(node, peer));
        let case = Case { history: self, node, peer, pair, start };
        for &group in by.into().0 {
            for excuse in group {
                if case.has(excuse) {
                    return true;
                }
            }
        }
        false
    }

    /// Whether `seen` begins a disturbance of its node that is among these excuses, and so frees the node from what it owes.
    pub(in crate::discovery) fn begins_excuse(&self, by: impl Into<Excuses>, seen: Observation<'_>) -> bool {
        by.into().0.iter().copied().flatten().any(|excuse| match excuse.kinds {
            Kinds::Node(kinds) | Kinds::Either(kinds) => {
                seen.begins().iter().any(|kind| kinds.contains(kind))
                    && (excuse.condition)(&self[seen.node()].profile)
            }
            Kinds::Peer(_) | Kinds::Pair(_) => false,
        })
    }
}

impl EndedRequest<'_> {
    /// The node that was asked, if the request went to its address and nothing since its start excuses the rule.
    #[inline]
    pub fn undisturbed_peer(&self, rule: Rule, history: &History) -> Option<NodeId> {
        let &EndedRequest { node, request, peer, .. } = self;
        peer.filter(|&peer| {
            history.reaches(node, peer, request.to) && !history.is_excused(rule, node, peer, request.started)
        })
    }
}
