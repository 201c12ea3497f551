//! A node's disk: files, directories and named values, of which a crash keeps what POSIX promises and perhaps more.
//!
//! Every change is an *operation*, numbered in order. An operation is visible at once, and durable once a sync that
//! covers it has finished. A loss of power keeps the durable operations and a subset of the others.
//!
//! The contents are kept beside the node, in a `Disk`. The world has only a `DiskLog` of the unsynced operations, and
//! decides their fate. It tells the node's side in a `DiskUpdate`. `docs/internals/disk.md` has the rules.

mod dependencies;
mod files;
mod log;
mod lone;
mod obsolete;
mod pages;
mod provision;
mod survivors;
#[cfg(test)]
mod tests;
mod tree;

pub use files::{DiskFull, Files};
pub use log::SyncScope;
pub(crate) use log::{DiskLog, FinishedSync, Operation, Reach};
pub use lone::LoneDisk;
pub use pages::{PAGE, Pages};
pub use provision::Image;
pub(crate) use provision::assert_is_file_path;
pub(crate) use survivors::Survivors;
pub use tree::{Attribute, Content, Entry, Inode, InodeId, Tree};

use seedbed_format::VirtualTime;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tree::Change;

/// What the world tells a disk. Operations are named by their numbers, in ascending order.
#[derive(Serialize, Deserialize)]
pub(crate) enum DiskUpdate {
    /// These operations are durable.
    Durable(Vec<u64>),
    /// These operations will never be durable, since they are obsolete.
    Abandoned(Vec<u64>),
    /// These operations will never be durable, since a sync has failed to write them.
    Unwritten(Vec<u64>),
    /// Nothing gets more space before this time.
    FullUntil(VirtualTime),
    /// The process has ended after this many operations. Any later ones were in the part of its turn that never happened.
    Killed(u64),
    /// The power is cut. These unsynced operations are kept, each with the number of its bytes that are.
    PowerLost(Vec<(u64, u64)>),
    /// The disk is replaced by a new one.
    Wiped,
    /// The scenario puts a file at this path.
    Installed(String, Vec<u8>),
}

#[derive(Clone)]
pub(crate) struct Disk {
    /// What the node sees: the durable state with every later operation applied.
    visible: Tree,
    /// An inode is in this tree from its creation, but it is empty and has no name until operations say otherwise.
    durable: Tree,
    /// By number, each with its time.
    unsynced: BTreeMap<u64, (Change, Duration)>,
    /// How many operations there have been since the power came on.
    operations: u64,
    latest_inode: InodeId,
    /// The inodes that are no longer visible, but that a crash may bring back.
    released: Vec<InodeId>,
    /// The number of operations at which those are next looked through.
    next_freeing: u64,
    full_until: VirtualTime,
    /// Whether a sync has given up on any bytes since the power came on.
    has_unwritten_bytes: bool,
    /// The name of the latest image whose files it was given, and their paths.
    image: Option<&'static str>,
    image_paths: Vec<&'static str>,
}

impl Disk {
    pub fn value(&self, name: &str) -> Option<&[u8]> {
        self.visible.values.get(name).map(|value| &**value)
    }

    /// Replaces a named value with no operation, so that no crash undoes it.
    pub fn write_durably(&mut self, name: &str, value: &[u8]) {
        for tree in [&mut self.visible, &mut self.durable] {
            tree.values.insert(name.into(), value.into());
        }
    }

    pub fn update(&mut self, update: DiskUpdate) {
        match update {
            DiskUpdate::Durable(numbers) => {
                numbers.into_iter().for_each(|number| self.make_durable(number, u64::MAX));
            }
            DiskUpdate::Abandoned(numbers) => {
                numbers.iter().for_each(|number| _ = self.unsynced.remove(number))
            }
            DiskUpdate::Unwritten(numbers) => {
                self.has_unwritten_bytes |= !numbers.is_empty();
                return self.update(DiskUpdate::Abandoned(numbers));
            }
            DiskUpdate::FullUntil(time) => self.full_until = self.full_until.max(time),
            DiskUpdate::Killed(operations) => self.end_process(operations),
            DiskUpdate::PowerLost(kept) => self.lose_power(kept),
            DiskUpdate::Installed(path, bytes) => self.install_file(&path, &bytes),
            DiskUpdate::Wiped => *self = Self { full_until: self.full_until, ..Self::default() },
        }
        self.free_released_inodes();
    }

    fn make_durable(&mut self, number: u64, length: u64) {
        let (change, time) = self.unsynced.remove(&number).expect("the world settles an operation once");
        self.durable.apply(&change, time, length);
    }

    fn end_process(&mut self, operations: u64) {
        if operations < self.operations {
            self.unsynced.split_off(&operations);
            self.visible = self.durable.clone();
            self.unsynced.values().for_each(|(change, time)| self.visible.apply(change, *time, u64::MAX));
            self.released.clear();
            self.operations = operations;
        }
        // The process no longer holds its removed files open.
        let removed = self.visible.inodes.extract_if(.., |_, inode| inode.links == 0);
        self.released.extend(removed.map(|(inode, _)| inode));
    }

    fn lose_power(&mut self, kept: Vec<(u64, u64)>) {
        kept.into_iter().for_each(|(number, length)| self.make_durable(number, length));
        self.durable.sweep();
        self.visible = self.durable.clone();
        self.unsynced.clear();
        self.released.clear();
        (self.operations, self.next_freeing, self.has_unwritten_bytes) = (0, 0, false);
    }

    /// Frees those that have no durable name, and that no unsynced operation concerns.
    fn free_released_inodes(&mut self) {
        let is_due = self.operations >= self.next_freeing || self.unsynced.is_empty();
        if self.released.is_empty() || !is_due {
            return;
        }
        let concerned: BTreeSet<_> = self.unsynced.values().flat_map(|(change, _)| change.inodes()).collect();
        let is_free = |inode: &mut InodeId| self.durable[*inode].links == 0 && !concerned.contains(inode);
        let freed: Vec<_> = self.released.extract_if(.., is_free).collect();
        freed.iter().for_each(|inode| _ = self.durable.inodes.remove(inode));
        self.next_freeing = self.operations + self.unsynced.len() as u64 / 8;
    }

    /// Adds an inode that has no name yet.
    fn add_inode(&mut self, inode: Inode) -> InodeId {
        self.latest_inode.0 += 1;
        self.durable.inodes.insert(self.latest_inode, inode.clone());
        self.visible.inodes.insert(self.latest_inode, inode);
        self.latest_inode
    }
}
