//! All that is recorded for an exhaustive search.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use seedbed_format::search::{Path, Pending, Transition};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::anchors::{Anchor, Boot, Described, Roots};
use crate::alarm_purpose::Alarm;
use crate::queue::Due;

pub(super) const PENDING_MAX: usize = 250;

/// Where the simulator keeps a pending event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Queue(Due),
    /// A monitor's alarm, and its serial number.
    Alarm(Alarm, u64),
    /// The end of the time that the scenario is letting pass.
    Limit,
    /// Nowhere, since it is a fault that the search may yet place.
    Offer,
    /// Nowhere, since it only ends something at this node. The number says what.
    Expiry(NodeId, u64),
    /// Nowhere, since it only ends the recording that goes on after a searched part.
    Horizon,
}

/// What the end of the time that the scenario lets pass counts from.
#[derive(Clone, Copy)]
pub(crate) enum Basis {
    /// The scenario gave a length of time, so probably the present.
    Length,
    /// It gave a time, so probably the start of the run.
    Time,
    /// The latest crash of this node.
    Crash(NodeId),
    /// The send of the held datagram with this id.
    Hold(EventId),
}

pub(super) struct Tracked {
    pub(super) event: Pending,
    pub(super) roots: Rc<Roots>,
    pub(super) source: Source,
    /// When it is due in this attempt.
    pub(super) time: VirtualTime,
    /// Whether the present transition created it.
    pub(super) is_new: bool,
    pub(super) descent: Descent,
}

pub(crate) struct Recorder {
    pub(super) path: Path,
    pub(super) present: Transition,
    pub(super) anchor: Anchor,
    /// Whether the present transition began with a fault that the search placed.
    pub(super) is_in_fault: bool,
    pub(super) tracked: Vec<Tracked>,
    pub(super) is_searching: bool,
    /// Whether it has had to forget pending events.
    pub(super) has_forgotten: bool,
    /// Whether the scenario has named the parts to search.
    pub(super) is_confined: bool,
    /// How many ids it has made up, for alarms and limits.
    pub(super) ids: u64,
    /// The position in the log up to which entries have been counted in footprints.
    pub(super) position: usize,
    /// The log's position at which the present transition began.
    pub(super) began_at: usize,
    /// The events that have been described, until the recorder finds them in the queue.
    pub(super) expected: BTreeMap<EventId, Described>,
    pub(super) boots: BTreeMap<NodeId, Boot>,
    pub(super) crashes: BTreeMap<NodeId, Anchor>,
    /// The nodes whose runtime rounds its timers.
    pub(super) rounding_nodes: BTreeSet<NodeId>,
    /// The roots of the earlier transitions whose times the scenario or a monitor could know.
    pub(super) known_roots: Roots,
    /// When the latest event of the queue, or the deadline of a wait, came.
    pub(super) latest_event: Option<VirtualTime>,
    /// The latest instant at which a schedule cannot put a step behind all that has happened.
    pub(super) closed_instant: Option<VirtualTime>,
    /// Whether the order of events that it has not recorded may depend on the times of those that it has.
    pub(super) has_drifted: bool,
    /// How many faults the attempt has had.
    pub(super) faults: u32,
    /// Set when a monitor reads what a node can change without an entry in the log.
    pub has_read_a_node: Cell<bool>,
    pub(super) sends: Sends,
    pub(super) aftermath: Aftermath,
}

/// What a held datagram must wait for when it is released.
pub(super) struct Held {
    pub(super) send: Anchor,
    /// When it has been on its way for long enough.
    pub(super) ready: VirtualTime,
    pub(super) behind: Option<EventId>,
}

impl Sends {
    pub fn release_moves_with(&self, datagram: EventId, anchor: &Anchor) -> bool {
        self.held.get(&datagram).is_none_or(|held| held.send.moves_with(anchor) && held.behind.is_none())
    }

    pub fn forget_holds(&mut self) {
        self.held.clear();
    }
}

/// A timer's node, token and length.
pub(super) type Setting = (NodeId, u64, Duration);

/// How a pending event came about.
#[derive(Clone, Copy, Default)]
pub(super) struct Descent {
    /// How many events have led to it since the latest part ended.
    pub(super) steps: u32,
    pub(super) setting: Option<Setting>,
    /// Whether it is a timer that was set by its like, in a turn that sent and reported nothing.
    pub(super) is_tick: bool,
}

#[derive(Default)]
pub(super) struct Aftermath {
    /// An event that moves is followed if it is due within this time.
    pub(super) reach: Duration,
    pub(super) has_passed_a_horizon: bool,
    /// How many events of the attempt could have come at other times of their own.
    pub(super) varied: u32,
    /// That of the present transition's input.
    pub(super) present: Descent,
}

#[derive(Default)]
pub(super) struct Sends {
    /// For each link that keeps order, the latest datagrams that were sent on it.
    pub(super) latest: BTreeMap<(NodeId, NodeId), Latest>,
    /// The datagrams whose latencies it varies. They may arrive after the searched part.
    pub(super) searched: BTreeSet<EventId>,
    /// The addresses that led to no node when a searched datagram left for them.
    pub(super) unowned: BTreeSet<SocketAddr>,
    /// For each link and latency, the latest datagram to which a gate gave that latency.
    pub(super) latest_delayed: BTreeMap<((NodeId, NodeId), Duration), EventId>,
    pub(super) held: BTreeMap<EventId, Held>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Latest {
    pub(super) any: Option<EventId>,
    /// Of those that are spared delays.
    pub(super) spared: Option<EventId>,
    /// The latest that is not spared them, if `any` may overtake it.
    pub(super) overtaken: Option<EventId>,
}
