//! A node's disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use seedbed_format::VirtualTime;

use super::tree::{Change, Inode, InodeId, Tree};
use super::update::DiskUpdate;

#[derive(Clone)]
pub(crate) struct Disk {
    /// What the node sees: the durable state with every later operation applied.
    pub(super) visible: Tree,
    /// An inode is in this tree from its creation, but it is empty and has no name until operations say otherwise.
    pub(super) durable: Tree,
    /// By number, each with its time.
    pub(super) unsynced: BTreeMap<u64, (Change, Duration)>,
    /// How many operations there have been since the power came on.
    pub(super) operations: u64,
    pub(super) latest_inode: InodeId,
    /// The inodes that are no longer visible, but that a crash may bring back.
    pub(super) released: Vec<InodeId>,
    /// The number of operations at which those are next looked through.
    pub(super) next_freeing: u64,
    pub(super) full_until: VirtualTime,
    /// The time that is stamped on what the scenario is putting there.
    pub(super) installed_at: Duration,
    pub(super) unwritten: Unwritten,
    /// What the scenario last saw in the middle of a turn. It is kept until the next update, since it takes long to make.
    pub(super) rewound: RefCell<Option<Rewound>>,
    /// The name of the latest image whose files it was given, and their paths, bytes and times.
    pub(super) image: Option<&'static str>,
    pub(super) image_files: Vec<(&'static str, Packed, Duration)>,
}

/// The visible tree without some later operations.
#[derive(Clone)]
pub(super) struct Rewound {
    pub tree: Tree,
    pub later: Range<u64>,
}

/// What an image has at a path.
#[derive(Clone, Copy)]
pub enum Packed {
    /// A file's bytes and its mode.
    File(&'static [u8], u32),
    /// A directory's mode.
    Directory(u32),
    /// A symbolic link's target.
    Link(&'static str),
}

/// The files with bytes of a failed sync, as the node saw them after some number of operations.
/// Every later operation is still unsynced, so what it saw after any of those can be worked out again.
#[derive(Clone, Default)]
pub(super) struct Unwritten {
    pub files: Tree,
    pub operations: u64,
}

impl Unwritten {
    pub fn is_empty(&self) -> bool {
        self.files.inodes.is_empty()
    }

    pub fn forget(&mut self, file: InodeId) {
        self.files.inodes.remove(&file);
    }
}

impl Disk {
    pub(crate) fn is_full(&self, now: VirtualTime) -> bool {
        now < self.full_until
    }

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
        self.rewound.take();
        match update {
            DiskUpdate::Durable(numbers) => {
                self.follow_unwritten(numbers.last().map_or(0, |last| last + 1));
                numbers.into_iter().for_each(|number| self.make_durable(number, u64::MAX));
            }
            DiskUpdate::Abandoned(numbers) => {
                self.follow_unwritten(numbers.last().map_or(0, |last| last + 1));
                numbers.iter().for_each(|number| _ = self.unsynced.remove(number))
            }
            DiskUpdate::Unwritten(numbers) => {
                numbers.iter().for_each(|&number| self.note_unwritten(number));
                return self.update(DiskUpdate::Abandoned(numbers));
            }
            DiskUpdate::FullUntil(time) => self.full_until = self.full_until.max(time),
            DiskUpdate::Killed(operations) => self.end_process(operations),
            DiskUpdate::PowerLost(kept) => self.lose_power(kept),
            DiskUpdate::Installed(path, bytes, time) => {
                self.as_of(time, |disk| disk.install_before_rest_of_turn(&path, &bytes))
            }
            DiskUpdate::Provided(path, bytes, time) => {
                self.as_of(time, |disk| disk.install_file(&path, &bytes))
            }
            DiskUpdate::Wiped => *self = Self { full_until: self.full_until, ..Self::default() },
        }
        self.free_released_inodes();
    }

    fn make_durable(&mut self, number: u64, length: u64) {
        let (change, time) = self.unsynced.remove(&number).expect("the world settles an operation once");
        self.durable.apply(&change, time, length);
    }

    /// The world has synced all that it knows of. So what is still unsynced is the rest of a turn that a pause has split.
    fn install_before_rest_of_turn(&mut self, path: &str, bytes: &[u8]) {
        let Some(&first) = self.unsynced.keys().next() else { return self.install_file(path, bytes) };
        self.rewind(first);
        self.install_file(path, bytes);
        self.unsynced.values().for_each(|(change, time)| self.visible.apply(change, *time, u64::MAX));
        self.released.iter().for_each(|inode| _ = self.visible.inodes.remove(inode));
    }

    fn end_process(&mut self, operations: u64) {
        if operations < self.operations {
            self.unsynced.split_off(&operations);
            self.rewind(operations);
            self.released.clear();
            self.operations = operations;
        }
        // The process no longer holds its removed files open.
        let removed = self.visible.inodes.extract_if(.., |_, inode| inode.links == 0);
        self.released.extend(removed.map(|(inode, _)| inode));
    }

    fn lose_power(&mut self, kept: Vec<(u64, u64)>) {
        kept.into_iter().for_each(|(number, length)| self.make_durable(number, length));
        self.lose_memory();
        self.durable.sweep();
        self.visible = self.durable.clone();
        self.unsynced.clear();
        self.released.clear();
        (self.operations, self.next_freeing, self.unwritten) = Default::default();
        self.restore_image_in_memory();
    }

    /// Frees those that have no durable name, and that no unsynced operation concerns.
    pub(super) fn free_released_inodes(&mut self) {
        let is_due = self.operations >= self.next_freeing || self.unsynced.is_empty();
        if self.released.is_empty() || !is_due {
            return;
        }
        let concerned: BTreeSet<_> = self.unsynced.values().flat_map(|(change, _)| change.inodes()).collect();
        let is_free = |inode: &mut InodeId| self.durable[*inode].links == 0 && !concerned.contains(inode);
        let freed: Vec<_> = self.released.extract_if(.., is_free).collect();
        for inode in freed {
            self.durable.inodes.remove(&inode);
            self.unwritten.forget(inode);
        }
        self.next_freeing = self.operations + self.unsynced.len() as u64 / 8;
    }

    /// Adds an inode that has no name yet.
    pub(super) fn add_inode(&mut self, inode: Inode) -> InodeId {
        let inode = Inode { file_system: self.visible.file_system_of(inode.parent), ..inode };
        self.latest_inode.0 += 1;
        self.durable.inodes.insert(self.latest_inode, inode.clone());
        self.visible.inodes.insert(self.latest_inode, inode);
        self.latest_inode
    }
}
