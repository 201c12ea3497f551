//! What a discovery node says and is told, so that the discovery kit can drive it and judge it.
//!
//! A node takes [`Command`]s, emits [`Event`]s, labels its datagrams with a [`kind`], and has a
//! [`DiscoveryConfig`]. The kit never reads a packet or a node's memory. A node that cannot emit an event says so in
//! its [`Profile`], and the checks that need the event are listed as not exercised.
//!
//! A storm emits millions of events, so they carry short tags in place of ids and records.

mod command;
mod defences;
mod event;
mod limits;
mod profile;
mod record;
mod upkeep;
mod wire;

pub use command::{Command, Query, Ticket};
pub use defences::{Bans, Defences, Quota, RateLimits, SubnetLimit, Votes};
pub use event::{Event, LookupId, Origin, Reply, RequestId};
pub use limits::{DATAGRAM_LIMIT, PAYLOAD_LIMIT};
pub use profile::{GivenUp, Profile, Reports};
pub use record::{Digest, PeerId, PeerTag, Record, RecordTag, RecordTags};
pub use upkeep::{Costs, Upkeep};
pub use wire::WireEvent;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The kinds of datagram in a discovery protocol, for labels.
pub mod kind {
    crate::label::kinds! {
        /// An undecryptable packet, sent to draw a challenge.
        Opener,
        /// WHOAREYOU. One that is sent again has the same bytes.
        Challenge,
        /// The answer to a challenge. It is first sent while that challenge is being handled.
        Handshake,
        /// A handshake that a bad peer has signed wrongly, and that is right in every other way.
        FalseHandshake,
        /// A liveness request.
        Ping,
        /// The reply to a `Ping`.
        Pong,
        /// A request for records.
        FindNodes,
        /// One part of the reply to a `FindNodes`, labelled with its place and the total.
        Nodes,
        /// A request in an application protocol.
        TalkRequest,
        /// The reply to a `TalkRequest`.
        TalkReply,
        /// An encrypted message that the labeller cannot read.
        Message,
    }
}

/// Who a node is. It stays the same across restarts, even those that lose the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Uniformly random bytes from which the node derives its key.
    pub secret: [u8; 32],
    /// Application data for the node's first record; often empty. Larger records split replies further.
    pub payload: Vec<u8>,
}

/// The configuration of a node that the discovery kit can run.
///
/// It is implemented on the configuration, which is always the user's own type, because the node may be wrapped in one
/// of seedbed's.
pub trait DiscoveryConfig {
    /// Whether the node is an executable that can take no command. Only `seedbed-exec` sets it.
    #[doc(hidden)]
    const HAS_NO_ADAPTER: bool = false;

    /// The timeouts that a node with this configuration keeps to, and the events that it emits.
    fn profile(&self) -> Profile;

    /// The record that a node with this identity publishes when it first boots at `addr`.
    ///
    /// The kit uses it to name bootnodes, and to fill tables with nodes that take no part in a run.
    fn first_record(identity: &Identity, addr: SocketAddr) -> Record;

    /// The same, on a machine that has both address families. Implement it if such a node's record gives both.
    fn first_dual_record(identity: &Identity, v4: SocketAddr, _v6: SocketAddr) -> Record {
        Self::first_record(identity, v4)
    }

    /// The IPv6 address in a record that also gives one of IPv4. A node with [`Profile::dual_stack`] needs this.
    fn second_address(_record: &Record) -> Option<SocketAddr> {
        None
    }

    /// Tells whether the node's table may hold a record. It is used only with [`Defences::filters_table`].
    fn table_filter(&self) -> Box<dyn Fn(&Record) -> bool> {
        Box::new(|_| true)
    }
}

/// Whether `T` is [`Command`] or [`Event`]. They are most of a storm's messages, and serde skips nothing in them.
#[doc(hidden)]
#[inline]
pub fn is_own_message<T: 'static>() -> bool {
    [std::any::TypeId::of::<Command>(), std::any::TypeId::of::<Event>()]
        .contains(&std::any::TypeId::of::<T>())
}
