//! The parts of a [`Profile`](super::Profile) that say what a node does by itself, and what that may cost.

use std::time::Duration;

// Each promise makes a stock check stricter. They are off because a correct node need not keep them, so make each that
// yours does. The gain was not measured. See `journal/holding-a-node-to-its-duties.md`.
/// What a node promises to do for its table without being asked. End a literal with `..Upkeep::NONE`.
///
/// The promises about the table need [`Reports::table`](super::Reports::table). Those that count failed requests also
/// need the node's own requests. A tap misses some failures, so it shows a node that counts too few, and not too many.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upkeep {
    /// The longest that a ready node with bootnodes waits before it looks up its own id.
    pub joins_within: Option<Duration>,
    /// Whether the node saves some of the peers with which it has joined, and tries them when no bootnode answers a later boot.
    pub saves_peers: bool,
    /// The longest time between two lookups that the node begins by itself.
    pub looks_up_within: Option<Duration>,
    /// The longest that a peer in the table goes without a request or a handshake.
    pub checks_peers_within: Option<Duration>,
    /// What each entry of the table adds to that time, for a node that pings its entries in turn.
    pub time_per_check: Duration,
    /// Whether a handshake puts the peer's present record in the table, if its bucket has room.
    pub stores_session_peers: bool,
    /// Whether a newer record in the reply to a lookup replaces the stored one.
    pub adopts_relayed_records: bool,
    /// Whether the node fetches a stored peer's record when that peer's own ping shows that there is a newer one.
    pub refreshes_when_pinged: bool,
    /// Whether it asks a stored peer for its record only when there is a newer one.
    pub fetches_only_newer: bool,
    /// After how many failed requests in a row a peer is left out of answers, and gives way to a newcomer. Until then
    /// it does neither.
    pub withholds_after_failures: Option<u32>,
    /// After how many it is evicted, unless the table holds no more than one bucket's worth of peers.
    pub evicts_after_failures: Option<u32>,
    /// Whether a peer that has not moved leaves the table only when its bucket is full.
    pub evicts_only_for_room: bool,
}

impl Upkeep {
    /// No promises. The discv5 specification leaves all of this to the implementation.
    pub const NONE: Upkeep = Upkeep {
        joins_within: None,
        saves_peers: false,
        looks_up_within: None,
        checks_peers_within: None,
        time_per_check: Duration::ZERO,
        stores_session_peers: false,
        adopts_relayed_records: false,
        refreshes_when_pinged: false,
        fetches_only_newer: false,
        withholds_after_failures: None,
        evicts_after_failures: None,
        evicts_only_for_room: false,
    };
}

/// The most that a node uses once faults have stopped. End a literal with `..Costs::DEFAULT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Costs {
    /// How many requests and handshakes it sends to live peers in a minute with no commands. It may send two
    /// more for each entry of its table, or as many as [`Upkeep::checks_peers_within`] calls for, and one for each new
    /// record that a peer's ping or pong announces.
    pub requests_per_minute: u32,
    /// How many of its timers fire in a minute. Two more may fire for each datagram that it sends.
    pub timers_per_minute: u32,
    /// How many more may fire for each request that a command leads to, even one that sends nothing.
    pub timers_per_request: u32,
    /// How many bytes its memory grows by, however long it runs, apart from one jump that at most doubles it.
    pub memory_growth: usize,
    /// How many bytes each handshake or new entry of its table may add to that.
    pub memory_per_peer: usize,
}

impl Costs {
    /// Ten requests and a hundred timers a second, and 256 KiB of growth.
    pub const DEFAULT: Costs = Costs {
        requests_per_minute: 600,
        timers_per_minute: 6000,
        timers_per_request: 10,
        memory_growth: 256 << 10,
        memory_per_peer: 8 << 10,
    };
}
