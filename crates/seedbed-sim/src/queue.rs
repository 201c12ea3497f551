//! The event queue, ordered by (time, event id) and by nothing that depends on insertion order.

use seedbed_format::{EventId, NodeId, VirtualTime};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Something that is due. Entries are never removed early: a stale one is recognised by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Due {
    pub time: VirtualTime,
    pub id: EventId,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    /// The flight in this slot arrives.
    Arrive(u32),
    /// A held datagram has waited as long as it may.
    Unhold,
    /// The timer in this slot expires.
    Timer(u32),
    Sync(NodeId),
    Boot(NodeId),
    Resume(NodeId),
    Heal,
    /// The strategy asked to be called.
    Wake,
    /// The step with this index. Last, so that a stand-in follows the event whose id it shares.
    Step(u32),
}

#[derive(Default)]
pub(crate) struct Queue(BinaryHeap<Reverse<Due>>);

impl Queue {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn push(&mut self, due: Due) {
        self.0.push(Reverse(due));
    }

    /// Takes the first entry, if it is due before `limit`.
    #[inline]
    pub fn pop_before(&mut self, limit: VirtualTime) -> Option<Due> {
        if self.0.peek()?.0.time < limit { self.0.pop().map(|first| first.0) } else { None }
    }
}
