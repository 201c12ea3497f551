//! What an epoll watches.

use seedbed_format::VirtualTime;

use super::object_id::ObjectId;

/// One descriptor's entry in one epoll instance.
#[derive(Clone, Copy)]
pub(crate) struct Interest {
    pub(crate) epoll: ObjectId,
    pub(crate) epoll_created: VirtualTime,
    pub object: ObjectId,
    pub(crate) descriptor: i32,
    /// A one-shot interest that has been reported has none.
    pub(crate) events: i32,
    pub(crate) data: u64,
    pub(crate) is_marked: bool,
}
