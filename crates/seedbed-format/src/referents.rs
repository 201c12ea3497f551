//! What the ids of a failure's log stood for, so that a replay on changed code can tell whether they still do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::encoding::compact;
use crate::{EventId, Kind, NodeId, Position, VirtualTime};

/// The datagrams and choices that a schedule relies on, however long before its failure they came.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referents {
    /// The datagrams that its decisions name, and those whose release it orders.
    #[serde(with = "compact")]
    pub datagrams: Vec<(EventId, NamedDatagram)>,
    /// The start of what each choice took.
    #[serde(with = "compact")]
    pub choices: Vec<(EventId, String)>,
    /// How far the scenario had got at the failure.
    #[serde(default)]
    pub progress: Progress,
    /// The same, as its build tells it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// The [draws](crate::Ending::draws) of its dice until then.
    #[serde(default)]
    pub draws: Vec<u64>,
    /// What it and its nodes had told each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transcript: Option<Transcript>,
    /// The values of the parameters that its run did not set.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub defaults: BTreeMap<String, String>,
}

/// What a scenario and its nodes did in each other's sight, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transcript {
    /// The first [`REMARKS_MAX`](Self::REMARKS_MAX) remarks.
    #[serde(with = "compact")]
    pub remarks: Vec<Remark>,
    /// Whether it leaves out [`Speaker::Traffic`], for want of room.
    pub lacks_traffic: bool,
}

impl Transcript {
    /// A transcript of this length may have been cut.
    pub const REMARKS_MAX: usize = 1000;
}

/// One entry of a log, as far as it can be compared with the log of other code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remark {
    /// When it happened.
    pub time: VirtualTime,
    /// Whose doing it is.
    pub speaker: Speaker,
    /// A digest of its node and its contents. For a command or a fault, the first byte is of its kind alone.
    pub digest: [u8; 2],
}

/// Who made a remark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Speaker {
    /// The scenario, with a command or a fault.
    Scenario,
    /// A node, with an event, a value or its exit, or by meeting a condition or setting off a step.
    Node,
    /// A node, with a datagram or a sync, which few scenarios look at.
    Traffic,
}

/// How far a scenario has got, as its log shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How often the check that fails has held.
    pub holds: u64,
    /// How many waits and windows the nodes have ended.
    pub waits: u64,
    /// When they ended the last.
    pub last_wait: VirtualTime,
    /// When the check last opened a window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_at: Option<VirtualTime>,
}

/// A datagram, as far as it can be recognised in the log of other code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedDatagram {
    /// Its link and label.
    pub place: Place,
    /// When it left.
    pub sent: VirtualTime,
    /// The payload's length.
    pub length: u32,
    /// How many datagrams with that place its turn sent.
    pub alike_in_turn: u32,
    /// If it has no label, how many with that place were sent before the failure.
    pub alike_in_run: u64,
}

/// A datagram's place in the conversation. The contents and times of those that share one may differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its sender.
    pub from: NodeId,
    /// Its receiver.
    pub to: Option<NodeId>,
    /// Its label's kind.
    pub kind: Kind,
    /// Its label's part.
    pub part: u8,
}
