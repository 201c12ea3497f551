//! What a stack puts out: segments for other machines, and news for its own process.

use seedbed_format::streams::tcp;
use seedbed_format::{EventId, Kind, VirtualTime};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::net::SocketAddr;

pub(super) use crate::wire::FRAME;

/// Names a connection of one machine. A later one has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectionId {
    pub(super) serial: u32,
    pub(super) slot: u32,
}

/// The two ends of a connection, as one of them sees them. An IPv4 address is never in its mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ends {
    pub local: SocketAddr,
    pub remote: SocketAddr,
    /// Whether both are on one machine.
    pub is_internal: bool,
}

impl Ends {
    /// The same, as the other end sees them if no NAT lies between.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self { local: self.remote, remote: self.local, ..self }
    }
}

/// What a segment is for. [`tcp`] describes all but the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentKind {
    Syn,
    SynAck,
    Ack,
    Data,
    Fin,
    Rst,
    Window,
    Probe,
    /// A bare acknowledgement of the segment that has just been received. It is no flight.
    Receipt,
}

impl SegmentKind {
    pub fn label(self) -> Kind {
        match self {
            Self::Syn => tcp::Syn,
            Self::SynAck => tcp::SynAck,
            Self::Ack | Self::Receipt => tcp::Ack,
            Self::Data => tcp::Data,
            Self::Fin => tcp::Fin,
            Self::Rst => tcp::Rst,
            Self::Window => tcp::Window,
            Self::Probe => tcp::Probe,
        }
    }
}

/// A TCP segment. Its numbers have 64 bits, so they never wrap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// As its sender sees them.
    pub ends: Ends,
    pub kind: SegmentKind,
    pub sequence: u64,
    pub acknowledged: Option<u64>,
    /// How many bytes its sender has room for, after those that it acknowledges.
    pub window: usize,
    pub payload: Vec<u8>,
    /// For a dial, whether the connection is to have the smallest buffers.
    pub has_small_buffers: bool,
    /// The time to live, if its socket has chosen one.
    pub hops: Option<u8>,
    /// For a reset, whether it is a fault's, which ends the connection at its receiver whatever happens on the way.
    pub is_forced: bool,
    /// For such a reset, the member of a home that has the connection, if the home's NAT no longer says.
    pub member: Option<seedbed_format::NodeId>,
    /// For a receipt, whether the segment came too early to be acknowledged, and has been kept all the same.
    pub is_selective: bool,
    /// How many bytes its sender has kept, which came too early to be acknowledged.
    pub early_bytes: u32,
    /// For one that is handed back or sent again, whether a full queue has lost it.
    pub has_met_full_queue: bool,
    /// The connections that it probably concerns, at its sender and at its receiver. They only make those quicker to find.
    pub hints: [Option<ConnectionId>; 2],
    /// If it has been sent before, the id that it was handed back with.
    pub repeats: Option<EventId>,
}

impl Segment {
    pub fn new(ends: Ends, kind: SegmentKind, sequence: u64, acknowledged: Option<u64>) -> Self {
        let payload = Vec::new();
        Self {
            ends,
            kind,
            sequence,
            acknowledged,
            window: 0,
            payload,
            has_small_buffers: false,
            hops: None,
            is_forced: false,
            member: None,
            is_selective: false,
            early_bytes: 0,
            has_met_full_queue: false,
            hints: [None; 2],
            repeats: None,
        }
    }

    /// Leaves it so many bytes, and returns a segment with the rest, if there is any.
    pub fn split_off(&mut self, length: usize) -> Option<Self> {
        let payload = (self.payload.len() > length).then(|| self.payload.split_off(length))?;
        Some(Self { payload, sequence: self.sequence + length as u64, ..self.clone() })
    }

    /// The number after its last. The start and the end of a stream take one each.
    pub(super) fn end(&self) -> u64 {
        let is_mark = matches!(self.kind, SegmentKind::Syn | SegmentKind::SynAck | SegmentKind::Fin);
        self.sequence + self.payload.len() as u64 + u64::from(is_mark)
    }
}

/// The kernel's name for the socket that has a connection or a listener.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner(pub usize);

/// Which of a socket's waiters a change concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wake {
    Readers,
    Writers,
    All,
}

/// Where a stack's connections put what they have to say.
#[derive(Clone, Default)]
pub(super) struct Output {
    pub now: VirtualTime,
    /// How long the receipt that is being taken would have been in flight.
    pub way_back: std::time::Duration,
    pub segments: VecDeque<Segment>,
    pub news: VecDeque<(Owner, Wake)>,
}

impl Output {
    /// Answers a segment that belongs to no connection at these ends.
    pub fn reject(&mut self, ends: Ends, segment: &Segment) {
        if segment.kind != SegmentKind::Rst {
            self.segments.push_back(match segment.acknowledged {
                Some(expected) => Segment::new(ends, SegmentKind::Rst, expected, None),
                None => Segment::new(ends, SegmentKind::Rst, 0, Some(segment.end())),
            });
        }
    }
}
