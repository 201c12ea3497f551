//! A node's disk: files, directories and named values, of which a crash keeps what POSIX promises and perhaps more.
//!
//! Every change is an *operation*, numbered in order. An operation is visible at once, and durable once a sync that
//! covers it has finished. A loss of power keeps the durable operations and a subset of the others.
//!
//! The contents are kept beside the node, in a `Disk`. The world has only a `DiskLog` of the unsynced operations, and
//! decides their fate. It tells the node's side in a `DiskUpdate`. `docs/internals/disk.md` has the rules.

mod dependencies;
mod files;
pub mod log;
mod lone;
mod memory;
mod obsolete;
mod pages;
mod provision;
mod state;
mod survivors;
#[cfg(test)]
mod tests;
mod tree;
mod unwritten;
mod update;

pub use files::{DiskFull, Files};
pub use log::SyncScope;
pub use log::{DiskLog, FinishedSync, Operation, Reach};
pub use lone::LoneDisk;
pub(crate) use memory::is_in_memory;
pub use pages::{PAGE, Pages};
pub use provision::assert_is_file_path;
pub use provision::{DATE, Image};
pub(crate) use state::Disk;
pub use state::Packed;
pub use survivors::Survivors;
pub use tree::{Attribute, Content, Entry, Inode, InodeId, Tree};
pub use update::DiskUpdate;
