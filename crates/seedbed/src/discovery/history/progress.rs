//! How far a request has got. Two bugs that both lose requests usually lose them at different stages.

use seedbed_node::discovery::kind;
use seedbed_node::{Kind, VirtualTime};

/// What has passed between a node and a peer while one of its requests to that peer was open. Datagrams are
/// encrypted, so what was done for other requests to the same peer counts too.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The node has sent something that can carry a request.
    pub sent: bool,
    /// A challenge from the peer has arrived.
    pub challenged: bool,
    /// When the node last sent a handshake.
    pub handshake_sent_at: Option<VirtualTime>,
    /// When it last accepted one from the peer.
    pub handshake_accepted_at: Option<VirtualTime>,
    /// The network has delivered a copy of a part of a split reply.
    pub part_copied: bool,
}

impl Progress {
    /// Whether a datagram of this kind can carry a request.
    pub(super) fn can_ask(kind: Kind) -> bool {
        ![kind::Challenge, kind::Pong, kind::Nodes, kind::TalkReply].contains(&kind)
    }
}
