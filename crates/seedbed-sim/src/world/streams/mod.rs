//! How the world runs each machine's [TCP](seedbed_machine::streams): it carries the segments, rings the alarm and wakes the node.
//!
//! A segment is a flight like a datagram, with the same gates, fates, partitions and NATs. But it is delivered to the
//! machine, and so also while the node is paused or its process is dead. The node has a turn only if it can notice a change.

mod arrivals;
mod faults;
mod machines;
mod sending;

use rustc_hash::FxHashMap;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::streams::{Segment, StackOutput};
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct Streams {
    /// The segments that leave next, before any further effect of a turn.
    leaving: VecDeque<Leaving>,
    /// What came of the latest call of any stack.
    output: StackOutput,
    /// The time of each machine's latest alarm to have been queued.
    alarms: FxHashMap<NodeId, VirtualTime>,
    /// The latest dial that got small buffers, unless that fault has ended since.
    latest_shrinking: Option<EventId>,
}

/// A segment that is about to start its flight.
struct Leaving {
    node: NodeId,
    id: EventId,
    cause: EventId,
    /// The event that is being handled.
    event: EventId,
    segment: Segment,
}
