//! What a discovery node reports. Each event says what the node did, never whether that was right.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::command::{Query, Ticket};
use super::record::{Digest, PeerTag, Record, RecordTags};
use super::wire::WireEvent;

/// A node's name for one of its requests, unique within a boot. It need not be the id on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u32);

impl RequestId {
    /// The number by which labels and failures name a request that is known only from the wire.
    ///
    /// It is short enough to read, so it need not be unique. It is never zero, which in a label means "not stated".
    pub fn of_wire_id(wire_id: Digest) -> RequestId {
        RequestId(1 + (wire_id.bits() % 99_999) as u32)
    }
}

/// A node's name for one of its lookups, unique within a boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupId(pub u32);

/// Why a request was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A [`Command::Request`](super::Command::Request).
    Command(Ticket),
    /// A step of a lookup.
    Lookup(LookupId),
    /// A ping to learn whether a peer is alive.
    Liveness,
    /// Anything else that the node does by itself, such as fetching a newer record.
    Upkeep,
}

/// How a request ended. Replies to anything but `FindNodes` hold no records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The node believes that it has the whole reply, and these are its valid records, in any order.
    Complete(RecordTags),
    /// The node gave up with only these records.
    Partial(RecordTags),
    /// The node gave up with nothing.
    Missing,
}

impl Reply {
    /// Whether the node believes that it has the whole reply.
    pub fn is_complete(&self) -> bool {
        matches!(self, Reply::Complete(_))
    }

    /// The records that arrived, if any part did.
    pub fn records(&self) -> Option<&RecordTags> {
        match self {
            Reply::Complete(records) | Reply::Partial(records) => Some(records),
            Reply::Missing => None,
        }
    }
}

/// Something that a node did. [`Reports`](super::Reports) says which of these a node may leave out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// This is the node's record from now on. Emitted in every boot, as soon as the node is ready to answer,
    /// and at every change, before the new record can leave the node.
    Published(Record),
    /// The node's first lookup of this boot has ended.
    Bootstrapped,
    /// The node took on a request. Emitted before anything is sent for it.
    RequestStarted {
        /// The request.
        request: RequestId,
        /// Why it was made.
        origin: Origin,
        /// Who is asked.
        peer: PeerTag,
        /// Where it is sent.
        to: SocketAddr,
        /// What is asked.
        query: Query,
        /// A digest of the request id on the wire, if the node can tell.
        wire_id: Option<Digest>,
    },
    /// The node gave a request's outcome to whatever made the request.
    RequestEnded {
        /// The request.
        request: RequestId,
        /// Its outcome.
        reply: Reply,
    },
    /// The node answered a request. Emitted while the datagram that carried the request is being handled, and
    /// again for every copy of it that is answered.
    Answered {
        /// Who asked.
        peer: PeerTag,
        /// A digest of the request id on the wire.
        wire_id: Digest,
        /// The records in all the parts of the answer, in the order sent.
        records: RecordTags,
    },
    /// The node accepted a peer's answer to its challenge. Emitted while that handshake is being handled.
    HandshakeAccepted {
        /// Who answered.
        peer: PeerTag,
    },
    /// The node encrypted a message. Sending the same bytes again needs no second event.
    Encrypted {
        /// A digest of the key.
        key: Digest,
        /// The nonce.
        nonce: [u8; 12],
        /// The start of the authentication tag, which stands for the bytes encrypted.
        tag: [u8; 4],
    },
    /// A record entered the table, or replaced the one held for that peer.
    Stored {
        /// Whose record it is.
        peer: PeerTag,
        /// Its sequence number.
        seq: u64,
        /// Its [`Record::content`].
        content: Digest,
    },
    /// A peer left the table.
    Evicted {
        /// The peer.
        peer: PeerTag,
    },
    /// The node began a lookup. Emitted before the lookup's first request.
    LookupStarted {
        /// The lookup.
        lookup: LookupId,
        /// The command's ticket, unless the node began it by itself.
        ticket: Option<Ticket>,
        /// Where it looks.
        target: PeerTag,
    },
    /// A lookup ended.
    LookupEnded {
        /// The lookup.
        lookup: LookupId,
        /// The closest nodes that it found, in any order.
        found: RecordTags,
    },
    /// A tap saw this in the node's datagrams. It stands in for the starts and ends of the node's own requests.
    Wire(WireEvent),
    /// The node answered a ping with these values. Emitted while that ping is being handled. It is optional.
    Ponged {
        /// Who asked.
        peer: PeerTag,
        /// The sequence number that it gave as its own.
        seq: u64,
        /// The address that it said the ping came from.
        observed: SocketAddr,
    },
    /// A node that is not ours made up this record. Emitted before the record first leaves that node.
    Invented(Record),
    /// The next part of a reply that the node sends holds this many of the answer's records. Only a node whose parts have
    /// room to spare for a whole record, as with padding, needs to say so.
    Packed(u8),
}
