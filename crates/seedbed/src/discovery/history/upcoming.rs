//! Fetching what a datagram's arrival will read, while the turns before it run. It changes no result.
//!
//! Among hundreds of nodes, all that is known of one has left the processor's cache by its next turn.
//! `journal/cost-of-the-kit.md` has the measurements.

use super::by_node::NodeMap;
use seedbed_format::NodeId;
use seedbed_sim::prefetch::prefetch;

/// How much to fetch. Each stage reads only what the one before has fetched, and follows its pointers.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    /// What is found by a node's number.
    Rows,
    /// The lists in those rows.
    Lists,
    /// The requests and lookups in those lists.
    Items,
    /// The records and entries that those name.
    Details,
}

/// What a datagram will probably lead to.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    Opener,
    Challenge,
    Handshake,
    Request,
    /// A part of a reply, with more to come.
    Part,
    /// The end of a reply, after which its receiver often asks another peer.
    Reply,
}

/// A datagram between two members that is about to arrive.
#[derive(Clone, Copy)]
pub(crate) struct Upcoming {
    pub from: NodeId,
    pub to: NodeId,
    pub role: Role,
    pub stage: Stage,
}

impl Upcoming {
    /// The node whose request it belongs to, and the node that is asked.
    pub fn asker_and_responder(self) -> (NodeId, NodeId) {
        match self.role {
            Role::Opener | Role::Handshake | Role::Request => (self.from, self.to),
            Role::Challenge | Role::Part | Role::Reply => (self.to, self.from),
        }
    }

    pub fn asker(self) -> NodeId {
        self.asker_and_responder().0
    }

    /// Whether its receiver will answer a request.
    pub fn is_answered(self) -> bool {
        matches!(self.role, Role::Handshake | Role::Request)
    }

    /// Fetches a node's row.
    #[inline(always)]
    pub fn row<T: Default>(self, rows: &NodeMap<T>, node: NodeId) {
        if self.stage == Stage::Rows
            && let Some(row) = rows.get(node)
        {
            prefetch(row);
        }
    }

    /// Fetches a node's row, and at the next stage the list that it holds.
    #[inline(always)]
    pub fn list<T>(self, lists: &NodeMap<Vec<T>>, node: NodeId) {
        self.list_in(lists, node, Vec::as_slice);
    }

    /// The same, for a row that holds more than that list.
    #[inline(always)]
    pub fn list_in<R: Default, T>(self, rows: &NodeMap<R>, node: NodeId, list: impl Fn(&R) -> &[T]) {
        self.row(rows, node);
        if self.stage == Stage::Lists
            && let Some(row) = rows.get(node)
        {
            prefetch_list(list(row));
        }
    }
}

/// Fetches the newest items of a list. An empty list points to no memory, and asking for that is slow.
#[inline(always)]
pub(crate) fn prefetch_list<T>(list: &[T]) {
    const BYTES_MAX: usize = 1024;
    if !list.is_empty() {
        prefetch(&list[list.len().saturating_sub(BYTES_MAX / size_of::<T>())..]);
    }
}
