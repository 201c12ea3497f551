//! The replies that a node has yet to send in full.
//!
//! A part is known by its place. Labels need not say whose part it is, so it goes to the oldest reply that lacks that place.

use seedbed_format::NodeId;
use seedbed_node::discovery::RequestId;
use seedbed_node::{Label, VirtualTime};
use smallvec::SmallVec;

/// A split reply of which only some parts have left.
pub(super) struct Unfinished {
    pub to: NodeId,
    /// What the labels of its parts have in common.
    pub label: Label,
    pub places: SmallVec<[u8; 16]>,
    /// When the next part is due, on the sender's unpaused clock.
    pub due: VirtualTime,
}

/// An answer that has been reported, and whose reply has not left in full.
pub(super) struct Waiting {
    pub to: NodeId,
    pub reported_at: VirtualTime,
    pub due: VirtualTime,
}

#[derive(Default)]
pub(crate) struct Replies {
    pub(super) unfinished: Vec<Unfinished>,
    pub(super) waiting: Vec<Waiting>,
    /// When the node last reported an answer, and the number of its id.
    pub(super) last: Option<(VirtualTime, RequestId)>,
    /// When it last sent the first part of a reply.
    pub(super) began_at: VirtualTime,
    /// Whether it has sent the parts of a reply at several instants, with nothing to hold it up.
    pub are_paced: bool,
    /// Whether a tap has shown that it labels them with the number of their id.
    pub are_numbered: bool,
}

impl Replies {
    pub fn is_answering_at(&self, now: VirtualTime) -> bool {
        self.last.is_some_and(|(at, _)| at == now)
    }

    pub(super) fn drop_unsent(&mut self) {
        self.unfinished.clear();
        self.waiting.clear();
    }

    pub(super) fn lacking(&self, to: NodeId, own: Label, unpaused: VirtualTime) -> Option<usize> {
        self.unfinished.iter().position(|reply| {
            (reply.to, reply.label) == (to, Label { part: 0, ..own })
                && unpaused <= reply.due
                // Zero states no place.
                && (own.part == 0 || !reply.places.contains(&own.part))
        })
    }
}
