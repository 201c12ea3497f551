//! What the stock checks are shown: the simulator's observations of discovery nodes, and nothing else.

use super::history::disturbances::{OfNode, OfPair};
use super::history::requests::{Lookup, Request};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Command, Event, RecordTags, Reply};
use seedbed_node::{Label, VirtualTime};
use std::net::SocketAddr;
use std::time::Duration;

/// The IPv4 form of an address, which a dual-stack socket reports as mapped.
pub(super) fn canonical(addr: SocketAddr) -> SocketAddr {
    (addr.ip().to_canonical(), addr.port()).into()
}

/// A datagram between two discovery nodes.
#[derive(Clone, Copy)]
pub(super) struct MemberDatagram<'a> {
    pub from: NodeId,
    pub to: NodeId,
    /// The addresses that it came from and was sent to.
    pub source: &'a SocketAddr,
    pub destination: &'a SocketAddr,
    pub label: &'a Label,
    pub payload: &'a [u8],
    pub sent_at: VirtualTime,
}

/// The end of a request, with what several checks would otherwise each work out.
pub(super) struct EndedRequest<'a> {
    pub node: NodeId,
    pub request: &'a Request,
    pub reply: &'a Reply,
    /// The node that was asked, if it has published a record.
    pub peer: Option<NodeId>,
    /// Whether this end is inferred from the wire. `reply` is then what reached the node, not what it made of that.
    pub inferred: bool,
}

/// One observation. Checks see it before the history takes it in.
#[derive(Clone, Copy)]
pub(super) enum Observation<'a> {
    Booted {
        node: NodeId,
        addr: SocketAddr,
    },
    Crashed {
        node: NodeId,
    },
    /// The node, which is down, lost its disk.
    Wiped {
        node: NodeId,
    },
    /// The node was paused, or one of its threads was stalled. The others then go on taking inputs.
    Paused {
        node: NodeId,
        is_stall: bool,
    },
    /// The same for work on a slow processor, which takes this long and loses nothing.
    Busy {
        node: NodeId,
        is_stall: bool,
        time: Duration,
    },
    Resumed {
        node: NodeId,
    },
    /// The node is about to read all that has arrived during its pause at once.
    Batched {
        node: NodeId,
    },
    /// A node sent this many bytes, whether or not anyone is at the address.
    Transmitted {
        node: NodeId,
        to: &'a SocketAddr,
        bytes: usize,
    },
    /// One of the node's timers fired.
    Woke {
        node: NodeId,
    },
    /// One of the node's syncs ended.
    Synced {
        node: NodeId,
    },
    /// The node, which was in a blocking call, has only now read the datagrams that have arrived from `since` on.
    ReadLate {
        node: NodeId,
        since: VirtualTime,
    },
    /// From now on the node's sends fail, or no longer do. Nothing shows what it tries to send meanwhile.
    Muted {
        node: NodeId,
        is_mute: bool,
    },
    /// What a running node holds. Each is sampled every few seconds of the calm tail, and when the run ends.
    Sampled {
        node: NodeId,
        bytes: usize,
        timers: usize,
    },
    Sent(MemberDatagram<'a>),
    /// The receiver is about to handle a datagram. `again` marks a duplicate. `astray` marks one that may be meant for
    /// another owner of its destination, whose answer will go to another owner of its source, or whose sender is not ours.
    Delivered {
        datagram: MemberDatagram<'a>,
        again: bool,
        astray: bool,
    },
    /// A fault touched a datagram, either as it left or as it arrived.
    Disturbed {
        from: NodeId,
        to: NodeId,
        kind: OfPair,
    },
    /// The node is about to handle a damaged or forged copy of a part that this peer sent, perhaps to another address.
    ForgedPart {
        node: NodeId,
        peer: NodeId,
        /// Whether it has the bytes that it was sent with, so that the node may be able to read it.
        is_intact: bool,
    },
    /// The node is about to handle a handshake that this peer has signed wrongly.
    FalselyGreeted {
        node: NodeId,
        peer: NodeId,
    },
    /// A datagram is held back. How late it will be is not known until it is `Released`.
    Held {
        from: NodeId,
        to: NodeId,
    },
    /// A held datagram arrived or was lost.
    Released {
        from: NodeId,
        to: NodeId,
    },
    /// The node is about to handle a command.
    Commanded {
        node: NodeId,
        command: &'a Command,
    },
    Emitted {
        node: NodeId,
        event: &'a Event,
    },
    /// Follows the wire event of a new request that the node does not report itself.
    SeenAsking {
        node: NodeId,
        request: &'a Request,
    },
    /// Follows the `RequestEnded` of a request that was open, or the wire event from which an end is inferred.
    RequestOver(&'a EndedRequest<'a>),
    /// Follows the `LookupEnded` of a lookup that was open.
    LookupOver {
        node: NodeId,
        lookup: &'a Lookup,
        found: &'a RecordTags,
    },
    /// A moment that this check asked for with [`Findings::set_alarm`](super::findings::Findings::set_alarm).
    AlarmRang {
        node: NodeId,
    },
}

impl Observation<'_> {
    /// The disturbances of its node that begin with it.
    #[inline(always)]
    pub fn begins(self) -> &'static [OfNode] {
        match self {
            Observation::Crashed { .. } => &[OfNode::Down],
            Observation::Paused { is_stall: false, .. } => &[OfNode::Paused],
            Observation::Paused { is_stall: true, .. } => &[OfNode::Paused, OfNode::Stalled],
            Observation::Busy { is_stall: false, .. } => &[OfNode::Busy],
            Observation::Busy { is_stall: true, .. } => &[OfNode::Busy, OfNode::Stalled],
            Observation::Muted { is_mute: true, .. } => &[OfNode::Muted],
            _ => &[],
        }
    }

    /// The node that acts, or is acted on.
    #[inline(always)]
    pub fn node(self) -> NodeId {
        use Observation::*;
        match self {
            Booted { node, .. }
            | Crashed { node }
            | Wiped { node }
            | Paused { node, .. }
            | Busy { node, .. }
            | Resumed { node }
            | Batched { node }
            | Transmitted { node, .. }
            | Woke { node }
            | Synced { node }
            | ReadLate { node, .. }
            | Muted { node, .. }
            | Sampled { node, .. }
            | ForgedPart { node, .. }
            | FalselyGreeted { node, .. }
            | Commanded { node, .. }
            | Emitted { node, .. }
            | SeenAsking { node, .. }
            | LookupOver { node, .. }
            | AlarmRang { node }
            | RequestOver(&EndedRequest { node, .. }) => node,
            Sent(datagram) => datagram.from,
            Delivered { datagram, .. } => datagram.to,
            Disturbed { from, .. } | Held { from, .. } | Released { from, .. } => from,
        }
    }
}
