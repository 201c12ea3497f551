//! The stages that a request has passed.

use seedbed_node::VirtualTime;
use seedbed_node::discovery::Digest;

/// What has passed between a node and a peer while one of its requests to that peer was open. Datagrams are
/// encrypted, so unless a field says otherwise, what was done for other requests to the same peer counts too.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The node has sent something that can carry a request.
    pub sent: bool,
    /// The time and digest of a datagram that has carried this very request, if its label does not say so.
    pub(super) carrier: Option<(VirtualTime, Digest)>,
    /// When a tap first saw this very request leave.
    pub seen_leaving_at: Option<VirtualTime>,
    /// It saw it leave in a handshake.
    pub was_in_handshake: bool,
    /// A datagram from the peer has arrived that can be its reply.
    pub heard: bool,
    /// One has arrived that the peer's tap has labelled as of the reply to this very request.
    pub has_own_part: bool,
    /// A challenge from the peer has arrived.
    pub challenged: bool,
    /// One has arrived from a tapped peer whose last handshake crossed an opener, and which may have dropped those keys.
    pub challenged_after_crossing: bool,
    /// When the node last sent a handshake.
    pub handshake_sent_at: Option<VirtualTime>,
    /// The first handshake that it accepted from the peer.
    pub first_accepted: Option<Accepted>,
    /// When a timely handshake of the peer's last arrived, if this boot of the node had keys for it already.
    pub renewal_arrived_at: Option<VirtualTime>,
    /// When it last accepted a handshake.
    pub handshake_accepted_at: Option<VirtualTime>,
    /// When a packet from outside their session first arrived. This is kept only for a node with a tap.
    pub outside_packet_at: Option<VirtualTime>,
    /// The peer has answered this very request.
    pub(super) answered: bool,
    /// How many more first parts than last parts a tapped peer has sent for this very request.
    pub unfinished_answers: i32,
    /// A part of a split reply has been repeated, by the network or by a second answer.
    pub part_copied: bool,
}

/// A handshake that a node accepted.
#[derive(Clone, Copy)]
pub(crate) struct Accepted {
    pub at: VirtualTime,
    /// Whether this boot of the node had made keys for that peer before.
    pub renews_session: bool,
}
