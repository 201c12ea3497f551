//! Telling nodes in other processes which turns will probably come, so that they can take them early.
//!
//! Nothing here can change a run. Each turn that the world posts is compared with the one that its node took, and any
//! difference is a *miss*, after which the attempt is executed again on one core. `docs/internals/shards.md` has the design.

use std::time::Duration;

use seedbed_format::{EventId, NodeId, VirtualTime};

use crate::turn::Turn;

/// An event's place in the world's queue.
pub type Key = (VirtualTime, EventId);

/// The place before all events of this time.
pub fn start_of(time: VirtualTime) -> Key {
    (time, EventId(0))
}

/// What the world knows of a stretch of the run in which nodes could run ahead.
#[derive(Clone, Copy)]
pub struct Outlook {
    pub now: VirtualTime,
    /// How long the stretch will last, as far as that is known.
    pub left: Duration,
    /// Whether [`Self::DENSE_EVENTS`] could be offered at once.
    pub is_dense: bool,
    /// How many nodes have been declared, and how many of them have booted.
    pub nodes: u32,
    pub booted: u32,
}

impl Outlook {
    /// With fewer events within the least latency, the world would wait for its shards as often as not.
    pub const DENSE_EVENTS: usize = 128;
}

/// The processes that have the nodes. They ignore what is said of a node that stays with the world.
pub trait Shards {
    /// Says how far ahead of the present the world makes offers, from now on. It is no more than any link's latency.
    fn set_notice(&mut self, notice: Duration);

    /// Offers a turn. That of a timer has the timer's number, since the node may yet cancel it.
    fn offer(&mut self, turn: &Turn<'_>, timer: Option<u64>);

    /// Keeps the node from the offers after this place, until the world has passed it.
    fn bar(&mut self, node: NodeId, key: Key);

    /// Says that the world has handled all events before this one, and has offered or barred what came of them.
    fn reach(&mut self, key: Key);

    /// Ends the processes. No node may be reached afterwards.
    fn stop(&mut self);
}
