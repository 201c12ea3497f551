//! Version 1 of schedules. Today's have the same bytes, and more variants.

use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use crate::ids::{EventId, NodeId};

#[derive(Serialize, Deserialize)]
pub(super) struct Schedule {
    latency: Option<Duration>,
    absent: Vec<NodeId>,
    decisions: Vec<Decision>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Decision {
    Datagram { id: EventId, from: NodeId, to: NodeId, fate: Fate },
    Step(Step),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Fate {
    Drop,
    Arrive(Arrival),
    Duplicate(Arrival),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Arrival {
    After(Duration),
    Behind { event: Option<EventId>, limit: Duration },
    AtTimer { timer: EventId, offset: i32 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Step {
    id: EventId,
    when: Trigger,
    action: Action,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Trigger {
    At(VirtualTime),
    After { event: EventId, delay: Duration },
    InPlaceOf { event: EventId, at: VirtualTime },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    Prompt(Prompt),
    Restart { node: NodeId, downtime: Option<Duration>, wiped: bool, moved: bool },
    Pause { node: NodeId, duration: Duration },
    Partition { from: Vec<NodeId>, to: Vec<NodeId>, one_way: bool, duration: Duration },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Prompt {
    node: NodeId,
    peer: Option<NodeId>,
    request: Vec<u8>,
}
