//! A node's own statement of its timeouts and of what it reports. The stock checks hold it to this.

use std::time::Duration;

/// What a node promises.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Profile {
    /// The longest that a request stays open, queueing, handshakes and retries included.
    pub request_deadline: Duration,
    /// The longest that a lookup stays open.
    pub lookup_deadline: Duration,
    /// How long after first sending a challenge the node accepts an answer to it.
    pub challenge_lifetime: Duration,
    /// How long a disturbance between two nodes can go on spoiling new requests between them. It is usually the
    /// time spent retrying a request, plus the life of the challenge that the last retry draws.
    pub settling: Duration,
    /// Whether a request still succeeds when a single lost datagram is all that disturbs it.
    pub survives_one_loss: bool,
    /// The longest that the node stays with an empty table before it asks its bootnodes again, if it ever does.
    pub rejoins_within: Option<Duration>,
    /// Whether the node fetches a stored peer's record when a reply to its ping shows that there is a newer one.
    pub refreshes_records: bool,
    /// How many nodes a lookup returns, given enough of them.
    pub lookup_size: usize,
    /// The optional events that the node emits.
    pub reports: Reports,
}

/// Which of the optional [`Event`](super::Event)s a node emits.
///
/// Every node emits `Published`, and the start and end of each request and lookup that a command asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reports {
    /// The start and end of the requests that lookups make. `lookup-finds-closest` needs them.
    pub lookup_requests: bool,
    /// `Answered`. `reply-whole` and `reply-matches-request` need it, and the requester's `wire_id`.
    pub answers: bool,
    /// `HandshakeAccepted`. `valid-handshake-accepted` needs it, and labels on challenges and handshakes.
    pub handshakes: bool,
    /// `Stored` and `Evicted`, for the half of `record-monotonic` that is about peers.
    pub table: bool,
}

impl Reports {
    /// Every event.
    pub const ALL: Reports = Reports { lookup_requests: true, answers: true, handshakes: true, table: true };
}
