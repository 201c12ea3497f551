//! Mapped files.
//!
//! A mapped file has a *cache*: memory in the node's process that holds the mapped parts of the file, as Linux's page
//! cache does. Each mapping is a second address for pages of the cache, so all mappings of a file agree at every moment.
//! A write to the file is copied into its cache. Stores into the cache are found by comparing it with the file, before
//! anything could depend on them: a read, a sync, a send, an event, or the end of the turn.
//!
//! The host sends a call here only if it concerns a file. It handles anonymous memory itself.

mod calls;
pub(super) mod table;
mod upkeep;

pub(super) use calls::{advise, map, protect, remap, sync, unmap};
