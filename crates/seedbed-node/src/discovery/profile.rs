//! A node's own statement of its timeouts and of what it reports. The stock checks hold it to this.

use std::time::Duration;

use super::defences::Defences;
use super::limits::PAYLOAD_LIMIT;
use super::upkeep::{Costs, Upkeep};

// Each promise here makes a stock check stricter, and each limit, such as `parts_limit`, excuses some requests. They
// are off because a correct node need not have them, so set each that is true of yours. Only the gain of
// `survives_one_loss` was measured. See `journal/discovery-checks.md`.
/// What a node promises. End a literal with `..Profile::DEFAULT`, since later releases add fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Profile {
    /// The longest that a boot takes to emit [`Published`](super::Event::Published).
    pub boot_deadline: Duration,
    /// The longest that a ready node takes to start a commanded request or lookup, to publish an updated record, to
    /// store the records that it is given, or to act on a datagram that has arrived.
    pub command_deadline: Duration,
    /// The longest that a node's record gives another address than the one that the node has.
    pub address_deadline: Duration,
    /// Whether a boot's record may give no address, or a former one, until [votes](Defences::address_votes) tell it.
    /// `address_deadline` then runs from the moment at which enough of the peers that it dialled have answered its pings.
    pub learns_address: bool,
    /// Whether the node listens and sends on both address families, where its machine has both. Otherwise it is held
    /// only to one there.
    pub dual_stack: bool,
    /// Whether that one is IPv6, and not IPv4.
    pub prefers_ipv6: bool,
    /// The most bytes of application data for which its record has room, up to [`PAYLOAD_LIMIT`].
    pub payload_limit: usize,
    /// The longest that a request stays open, queueing, handshakes and retries included.
    pub request_deadline: Duration,
    /// The shortest that the node waits for the whole reply to a request that it has sent.
    pub reply_timeout: Duration,
    /// The longest that a request waits before anything is sent for it, if no other request or challenge to its peer is open.
    pub sends_within: Option<Duration>,
    /// Whether a request ends as [`Partial`](super::Reply::Partial) if some parts of its reply have arrived.
    pub keeps_partial_replies: bool,
    /// The longest that a lookup stays open.
    pub lookup_deadline: Duration,
    /// How long after first sending a challenge the node accepts an answer to it.
    pub challenge_lifetime: Duration,
    /// The longest that a handshake waits between being read and being checked, as for a thread that sleeps. The node
    /// may refuse it if its challenge can have expired meanwhile.
    pub handshake_check_delay: Duration,
    /// How long after first sending a challenge the node is sure to refuse an answer to it.
    pub challenge_expires_within: Duration,
    /// Whether a new challenge to a peer takes the place of an unexpired one, as the specification had it before August
    /// 2026. Such a node refuses the answer to the first, so a repeated opener can fail a request.
    pub replaces_challenges: bool,
    /// Whether the node forgets its session with a peer when it challenges that peer, as the `discv5` crate does. It may
    /// then ignore what arrives under those keys while the challenge is open.
    pub drops_session_on_challenging: bool,
    /// The shortest that the node keeps a session after using it, if nothing disturbs the two nodes.
    pub session_lifetime: Duration,
    /// How many sessions the node keeps, if that is so few that a run can fill its cache.
    pub session_limit: Option<usize>,
    /// How long a disturbance between two nodes can go on spoiling new requests between them. It is usually the
    /// time spent retrying a request, plus the life of the challenge that the last retry draws.
    pub settling: Duration,
    /// Whether a request still succeeds when a single lost datagram is all that disturbs it.
    pub survives_one_loss: bool,
    /// Whether a request still succeeds when it overtakes the handshake that was sent just before it. The
    /// specification does not require that.
    pub survives_overtaken_handshake: bool,
    /// The most parts of a reply that the node reads, if it ignores the rest as the specification allows.
    pub parts_limit: Option<u8>,
    /// The longest that the node stays with an empty table before it asks its bootnodes again, if it ever does.
    pub rejoins_within: Option<Duration>,
    /// Whether the node fetches a stored peer's record when a reply to its ping shows that there is a newer one.
    /// It must report those pings, with [`Origin::Liveness`](super::Origin::Liveness) or from the wire.
    pub refreshes_records: bool,
    /// How many nodes a lookup returns, given enough of them.
    pub lookup_size: usize,
    /// How many nodes a lookup returns that the node began by itself, if that is not `lookup_size`.
    pub own_lookup_size: Option<usize>,
    /// The percentage of the live nodes closest to their targets that lookups return, on average, once faults stop.
    /// Judging it needs [`Reports::table`]. A 0 gives it up, and lookups that find nobody may then pass.
    pub lookup_recall: u32,
    /// The most requests that one lookup has open, if there is a limit.
    pub lookup_parallelism: Option<usize>,
    /// How long a lookup waits for one peer, if it may go on without it before `reply_timeout`. Only a tapped node needs this.
    pub lookup_patience: Option<Duration>,
    /// Whether a lookup returns only nodes that have answered it.
    pub lookup_returns_responders: bool,
    /// Whether a lookup takes a peer to have answered if some records of its reply have arrived when the request times out.
    /// This is judged through a tap. A node that reports its lookups' requests promises `keeps_partial_replies` instead.
    pub lookup_keeps_partial_replies: bool,
    /// How many records a full answer holds.
    pub answer_size: usize,
    /// How many records at one logarithmic distance the table is sure to have room for.
    pub bucket_size: usize,
    /// What the node does for its table by itself.
    pub upkeep: Upkeep,
    /// The traffic, timers and memory that it settles at.
    pub costs: Costs,
    /// What it refuses to read or to store.
    pub defences: Defences,
    /// The optional events that the node emits.
    pub reports: Reports,
    /// What the stock scenario may be green without having judged, because the node does not emit the events for it.
    pub gives_up: GivenUp,
    /// Whether the kit knows the node only by its datagrams. See [`TAP_ALONE`](Self::TAP_ALONE).
    pub tap_alone: bool,
}

impl Profile {
    /// A node with generous timeouts that promises only what discv5 requires, and emits no optional event.
    pub const DEFAULT: Profile = Profile {
        boot_deadline: Duration::from_secs(5),
        command_deadline: Duration::from_secs(1),
        address_deadline: Duration::from_secs(60),
        learns_address: false,
        dual_stack: false,
        prefers_ipv6: false,
        payload_limit: PAYLOAD_LIMIT,
        request_deadline: Duration::from_secs(10),
        reply_timeout: Duration::from_millis(500),
        sends_within: None,
        keeps_partial_replies: false,
        lookup_deadline: Duration::from_secs(70),
        challenge_lifetime: Duration::from_secs(1),
        handshake_check_delay: Duration::ZERO,
        challenge_expires_within: Duration::from_secs(60),
        replaces_challenges: false,
        drops_session_on_challenging: false,
        session_lifetime: Duration::from_secs(30),
        session_limit: None,
        settling: Duration::from_secs(3),
        survives_one_loss: false,
        survives_overtaken_handshake: false,
        parts_limit: None,
        rejoins_within: None,
        refreshes_records: false,
        lookup_size: 16,
        own_lookup_size: None,
        lookup_recall: 25,
        lookup_parallelism: None,
        lookup_patience: None,
        lookup_returns_responders: false,
        lookup_keeps_partial_replies: false,
        answer_size: 16,
        bucket_size: 16,
        upkeep: Upkeep::NONE,
        costs: Costs::DEFAULT,
        defences: Defences::NONE,
        reports: Reports::NONE,
        gives_up: GivenUp::NOTHING,
        tap_alone: false,
    };

    /// [`DEFAULT`](Self::DEFAULT) for a node that has a tap and no adapter.
    ///
    /// The kit gives it no commands, and it may have a newer record than the last that it has sent. Nothing shows its table,
    /// its lookups or what it made of a reply, so the rules about those do not judge it.
    /// The kit panics if a node that has an adapter declares this.
    pub const TAP_ALONE: Profile = Profile {
        reports: Reports { table: false, ..Reports::TAPPED },
        gives_up: GivenUp { split_replies: true, ..GivenUp::NOTHING },
        lookup_recall: 0,
        tap_alone: true,
        ..Profile::DEFAULT
    };
}

// Giving a check up lets a node that cannot report what it needs be green. None is given up by default, since the
// check's bugs then go unseen, so do it only as a last resort. The gain was not measured, and no journal entry has it.
/// The bugs that a team agrees not to look for. End a literal with `..GivenUp::NOTHING`.
///
/// The stock scenario is not green while a node lacks the [`Reports`] for one of these and has not given it up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GivenUp {
    /// Replies that lose or mix their parts. Judging them needs [`Reports::answers`].
    pub split_replies: bool,
    /// Valid handshakes that are refused. Judging them needs [`Reports::handshakes`].
    pub handshakes: bool,
    /// Nonces that are used twice. Judging them needs [`Reports::encryptions`].
    pub nonces: bool,
}

impl GivenUp {
    /// All three must be judged.
    pub const NOTHING: GivenUp = GivenUp { split_replies: false, handshakes: false, nonces: false };
}

// Each field switches on stock checks. They are off because each needs events from the node, so turn on every one that
// it can emit. Only the gain of `wire` was measured. See `journal/requests-from-the-wire.md`.
/// Which of the optional [`Event`](super::Event)s a node emits.
///
/// Every node emits `Published`, and the start and end of each request and lookup that a command asks for. The stock
/// scenario is not green until it has exercised the checks that these events are for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reports {
    /// The start and end of the requests that lookups make. `lookup-finds-closest` needs these or `wire`.
    pub lookup_requests: bool,
    /// [`Wire`](super::Event::Wire) events from a tap, and the start and end of every lookup, commanded or not.
    pub wire: bool,
    /// `Answered`. `reply-whole` and `reply-matches-request` need it, and the requester's `wire_id`.
    pub answers: bool,
    /// `HandshakeAccepted`. `valid-handshake-accepted` needs it, and labels on challenges and handshakes.
    pub handshakes: bool,
    /// `Encrypted`, for `nonce-unique`.
    pub encryptions: bool,
    /// `Stored` and `Evicted`, for every rule that is about the table.
    pub table: bool,
}

impl Reports {
    /// Every event that a node can emit without a tap.
    pub const ALL: Reports = Reports {
        lookup_requests: true,
        wire: false,
        answers: true,
        handshakes: true,
        encryptions: true,
        table: true,
    };

    /// Every event of a node that is seen through a tap.
    pub const TAPPED: Reports = Reports { lookup_requests: false, wire: true, ..Reports::ALL };

    /// None of the optional events.
    pub const NONE: Reports = Reports {
        lookup_requests: false,
        wire: false,
        answers: false,
        handshakes: false,
        encryptions: false,
        table: false,
    };

    /// Whether the kit learns of the requests that lookups make, from the node or from a tap.
    pub fn shows_lookup_requests(self) -> bool {
        self.lookup_requests || self.wire
    }
}
