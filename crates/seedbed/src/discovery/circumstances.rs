//! The phrases that say what led to a violation, where several checks need the same ones.
//!
//! A phrase is part of the id of a failure's group, which users keep in their lists of known failures. So rewording
//! one is a breaking change. Each violation gets a single phrase, the first that applies, since every combination of
//! phrases would be another group.

use super::history::{History, Request};
use seedbed_format::NodeId;
use seedbed_node::discovery::kind;

/// What a node is handling. Messages count as one kind, since a bug in handling them seldom cares which it is.
pub(super) fn input(history: &History, node: NodeId) -> &'static str {
    match history.handled_by(node).map(|handling| handling.label.kind) {
        None => "with no datagram arriving",
        Some(kind::Challenge) => "when a challenge arrived",
        Some(kind::Handshake) => "when a handshake arrived",
        Some(_) => "when a message arrived",
    }
}

/// How far a request of `node` had got when it failed or became overdue.
pub(super) fn stage(history: &History, node: NodeId, request: &Request) -> &'static str {
    let progress = request.progress;
    let peer = history.node_of(request.peer);
    let last_handshake = progress.handshake_sent_at.max(progress.handshake_accepted_at);
    if !history[node].is_steady_since(last_handshake.unwrap_or(request.started)) {
        "after its node was paused"
    } else if progress.challenged && progress.handshake_sent_at.is_none() && request.answers.is_empty() {
        "with the peer's challenge unanswered"
    } else if progress.handshake_accepted_at.is_some() {
        "after the peer's own handshake was accepted"
    } else if !request.answers.is_empty() {
        "after the peer had answered"
    } else if progress.handshake_sent_at.is_some() {
        "after a handshake was sent"
    } else if !progress.sent {
        "with nothing sent"
    } else if peer.is_some_and(|peer| history.lost_since(node, peer, request.started)) {
        "with no response after a fault on the link"
    } else {
        "with no response"
    }
}
