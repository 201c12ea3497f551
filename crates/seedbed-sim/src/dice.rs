//! How the id of an event follows from that of its cause. Stored traces depend on every value here.

use seedbed_format::EventId;
pub(crate) use seedbed_machine::dice::{Dice, mix, scale};

/// How one event follows from another. Each gives a separate family of ids.
///
/// Stored schedules depend on the numbers of these variants, so new ones go at the end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Branch {
    Send,
    Timer,
    Sync,
    Copy,
    Latency,
    /// The boot, resumption or healing that ends a fault.
    End,
    FirstBoot,
    Declared,
    Scripted,
    Write,
    Forge,
    Exit,
    Stall,
    /// A segment that a node's call sends.
    Segment,
    /// One that a machine sends of its own accord.
    Answer,
    /// The alarm of a machine's TCP.
    Alarm,
    /// The turn in which a node learns what another's event has done to its connections.
    News,
}

/// A branch's number shares one word with `which` and has four bits there. Branches from this number on take
/// a second step instead, so there is no limit to how many there can be.
const SECOND_LEVEL: u64 = 15;

/// The id of the event that follows from `cause` in this way; `which` tells several such events apart.
#[inline]
pub(crate) const fn follow(cause: EventId, branch: Branch, which: u64) -> EventId {
    follow_numbered(cause, branch as u64, which)
}

#[inline]
const fn follow_numbered(cause: EventId, branch: u64, which: u64) -> EventId {
    if branch < SECOND_LEVEL {
        EventId(mix(cause.0, which << 4 | branch))
    } else {
        EventId(mix(mix(cause.0, branch << 4 | SECOND_LEVEL), which))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_branches_share_no_id() {
        let ids_of = |branch| (0..100).map(move |which| follow_numbered(EventId(7), branch, which));
        let ids: std::collections::BTreeSet<_> = (0..100).flat_map(ids_of).collect();
        assert_eq!(ids.len(), 100 * 100);
    }
}
