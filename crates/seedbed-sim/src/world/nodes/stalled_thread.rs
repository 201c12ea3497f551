//! A thread that a stall keeps from running.

use seedbed_format::{EventId, VirtualTime};

use crate::world::turns::EffectIds;

/// A thread whose stall has not ended.
pub(crate) struct StalledThread {
    /// The id of the stall, and of its end.
    pub(crate) id: EventId,
    pub(crate) number: u32,
    pub(crate) name: String,
    /// The event that its node was handling, and how far the numbering of that event's effects has come.
    pub(crate) cause: EventId,
    pub(crate) effect_ids: EffectIds,
    /// If it is at work on a slow processor, when that ends.
    pub(crate) works_until: Option<VirtualTime>,
}
