//! Conditions: what a wait waits for and what a window forbids.

pub(crate) mod combined;
pub(crate) mod either;
pub(crate) mod events;
pub(crate) mod exits;
pub(crate) mod flaw;
pub(crate) mod holds;
pub(crate) mod interface;
pub(crate) mod outline;
pub(crate) mod packets;
pub(crate) mod pattern;
pub(crate) mod picked;
mod scope;
mod scope_in_run;
pub(crate) mod snapshots;
pub(crate) mod state;
pub(crate) mod times;
pub(crate) mod variants;

pub use snapshots::state;
