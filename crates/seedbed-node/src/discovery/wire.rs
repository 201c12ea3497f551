//! What a tap reports of a node that does not report the requests that it makes by itself.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::command::Query;
use super::record::{Digest, PeerTag, RecordTags};

/// Something that a tap saw in a node's datagrams.
///
/// The wire does not show why a request was made, or what the node did with the reply. An adapter that can tell adds
/// `RequestMade`, `ReplyRead` and `ReplyTaken`. Without those, the node is held to what the wire proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WireEvent {
    /// The node sent an undecryptable packet, in place of a request for which it has no session.
    OpenerSent {
        /// The recipient.
        peer: PeerTag,
    },
    /// The node challenged a peer, because it could not read a packet of that peer's.
    ChallengeSent {
        /// The recipient.
        peer: PeerTag,
    },
    /// The node sent a request, for the first time or again.
    RequestSent {
        /// Who is asked.
        peer: PeerTag,
        /// Where it is sent.
        to: SocketAddr,
        /// What is asked.
        query: Query,
        /// A digest of the request id on the wire.
        wire_id: Digest,
    },
    /// Every part of a reply has now reached the node. Emitted before the node handles the last one.
    ReplyArrived {
        /// Who answered.
        peer: PeerTag,
        /// A digest of the request id on the wire.
        wire_id: Digest,
        /// The records in all the parts. A part that arrived twice counts once.
        records: RecordTags,
    },
    /// The `HandshakeAccepted` that follows is about this handshake, which need not be the last to have arrived.
    Accepting {
        /// A digest of its whole datagram.
        handshake: Digest,
    },
    /// The node made a FINDNODE, which may have to wait before it is sent.
    RequestMade {
        /// A digest of the request id on the wire.
        wire_id: Digest,
    },
    /// The node has read all that it will of the reply to a FINDNODE that no command asked for.
    ReplyRead {
        /// Where the request was sent.
        from: SocketAddr,
    },
    /// A lookup that had not ended took that reply.
    ReplyTaken {
        /// Where the request was sent.
        from: SocketAddr,
    },
}
