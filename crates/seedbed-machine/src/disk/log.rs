//! What the world knows of a disk: its unsynced operations, and the syncs that are under way.

use super::dependencies::{Need, add_dependencies};
use super::obsolete::{self, RECENT};
use super::pages::PAGE;
use super::tree::{Attribute, InodeId};
use super::update::DiskUpdate;
use seedbed_format::{EventId, VirtualTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What an operation touches, which decides the syncs that cover it and the ways in which a crash can keep it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Reach {
    /// A named value.
    Value { length: u64 },
    /// Bytes within one page of a file.
    Data { file: InodeId, offset: u64, length: u64, appends: bool },
    /// An inode's length, space, mode or times.
    Attribute(InodeId, Attribute),
    /// Two entries of directories, or one twice. `names` are hashes of a directory and a name in it.
    Entries {
        directories: [InodeId; 2],
        names: [u64; 2],
        /// The inodes that get a name. Only an exchange has two.
        named: [Option<InodeId>; 2],
        /// Whether some inode loses its name to another.
        displaces: bool,
        /// The inode that gets its first name.
        created: Option<InodeId>,
        /// The inode that loses its last.
        removed: Option<InodeId>,
    },
}

/// What a sync covers.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum SyncScope {
    /// Every file, directory and named value.
    Disk,
    /// A file's bytes and attributes, or a directory's entries and attributes.
    Inode(InodeId),
    /// A file's attributes, and the pages that hold some of its bytes.
    Bytes {
        /// The file.
        file: InodeId,
        /// The offset of the first byte.
        start: u64,
        /// The offset after the last.
        end: u64,
    },
}

impl Reach {
    fn is_covered_by(self, scope: SyncScope) -> bool {
        match (scope, self) {
            (SyncScope::Disk, _) => true,
            (SyncScope::Inode(synced), Self::Entries { directories, .. }) => directories.contains(&synced),
            (SyncScope::Bytes { file, start, end }, Self::Data { file: written, offset, .. }) => {
                file == written && (start / PAGE..end.div_ceil(PAGE)).contains(&(offset / PAGE))
            }
            (SyncScope::Inode(synced) | SyncScope::Bytes { file: synced, .. }, _) => {
                self.inode() == Some(synced)
            }
        }
    }

    /// The inode whose bytes or attributes the operation changes.
    pub(super) fn inode(self) -> Option<InodeId> {
        match self {
            Self::Data { file: inode, .. } | Self::Attribute(inode, _) => Some(inode),
            Self::Value { .. } | Self::Entries { .. } => None,
        }
    }

    /// How many bytes the operation writes.
    pub fn length(self) -> u64 {
        match self {
            Self::Value { length } | Self::Data { length, .. } => length,
            Self::Attribute(..) | Self::Entries { .. } => 0,
        }
    }
}

pub struct Operation {
    pub(super) number: u64,
    pub id: EventId,
    /// What a story calls it: a value's name, or a path and what was done there.
    pub name: String,
    pub reach: Reach,
    pub(super) needs: Box<[Need]>,
}

struct Sync {
    id: EventId,
    cause: EventId,
    token: u64,
    scope: SyncScope,
    /// A sync of the whole disk has no way to report an error, and one in memory has none to report.
    can_fail: bool,
    /// How many operations came before it.
    operations: u64,
}

impl Sync {
    fn covers(&self, operation: &Operation) -> bool {
        operation.number < self.operations && operation.reach.is_covered_by(self.scope)
    }

    /// Marks what it covers in one list. A truncation brings the writes that it cut, which would otherwise be applied after it.
    fn saves(&self, list: &[Operation]) -> Vec<bool> {
        let mut shortest = u64::MAX;
        let is_saved = |operation: &Operation| match operation.reach {
            Reach::Attribute(_, Attribute::Length(length)) if self.covers(operation) => {
                shortest = shortest.min(length);
                true
            }
            Reach::Data { offset, length, .. } if shortest < offset + length => true,
            _ => self.covers(operation),
        };
        let mut saved: Vec<_> = list.iter().rev().map(is_saved).collect();
        saved.reverse();
        saved
    }
}

pub struct FinishedSync {
    /// The event that the node was handling when it asked for the sync.
    pub cause: EventId,
    pub token: u64,
    pub has_failed: bool,
    pub update: DiskUpdate,
}

#[derive(Default)]
pub struct DiskLog {
    /// By the [inode](Reach::inode) that they change, oldest first. No operation needs one of another list, so a sync
    /// looks only at its own.
    unsynced: BTreeMap<Option<InodeId>, Vec<Operation>>,
    /// How many those are.
    count: usize,
    /// How many operations there have been since the power came on.
    operations: u64,
    under_way: Vec<Sync>,
    /// The paths and contents of a new setup's files, which wait for the next boot.
    pub awaited_files: Vec<(String, Vec<u8>)>,
    /// The number of operations at which obsolete ones are next looked for.
    next_pruning: u64,
    /// The sync of a file or directory fails if it finishes before this time.
    failing_until: VirtualTime,
    /// Whether one has failed since the power came on.
    has_failed: bool,
}

impl DiskLog {
    pub fn unsynced(&self) -> &BTreeMap<Option<InodeId>, Vec<Operation>> {
        &self.unsynced
    }

    /// Whether the node may see something that is not durable.
    pub fn has_something_to_lose(&self) -> bool {
        self.count > 0 || self.has_failed
    }

    /// How many operations are unsynced.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Takes the unsynced operations, oldest first.
    pub fn take_unsynced(&mut self) -> Vec<Operation> {
        let mut all: Vec<_> = std::mem::take(&mut self.unsynced).into_values().flatten().collect();
        all.sort_by_key(|operation| operation.number);
        self.count = 0;
        all
    }

    /// Adds the next operation. Now and then it also forgets the obsolete ones, and tells of that.
    pub fn push(&mut self, id: EventId, name: String, reach: Reach, needs: &[u8]) -> Option<DiskUpdate> {
        let needs = postcard::from_bytes(needs).expect("the disk has encoded them");
        self.add(Operation { number: self.operations, id, name, reach, needs });
        self.operations += 1;
        (self.count > RECENT && self.operations >= self.next_pruning).then(|| self.prune())
    }

    fn add(&mut self, operation: Operation) {
        self.unsynced.entry(operation.reach.inode()).or_default().push(operation);
        self.count += 1;
    }

    /// Keeps the log of a node that never syncs in proportion to its files.
    fn prune(&mut self) -> DiskUpdate {
        let mut all = self.take_unsynced();
        let marks =
            obsolete::find(&all, |operation| self.under_way.iter().any(|sync| sync.covers(operation)));
        let forgotten = remove(&mut all, marks);
        all.into_iter().for_each(|operation| self.add(operation));
        self.next_pruning = self.operations + self.count as u64 / 8;
        DiskUpdate::Abandoned(forgotten)
    }

    pub fn start_sync(&mut self, id: EventId, cause: EventId, token: u64, scope: SyncScope, can_fail: bool) {
        self.under_way.push(Sync { id, cause, token, scope, can_fail, operations: self.operations });
    }

    /// Settles the operations that the sync covers, unless it belongs to an earlier boot.
    ///
    /// A sync that fails gives up on its file's bytes, as Linux does: the next sync succeeds without them.
    pub fn finish_sync(&mut self, id: EventId, now: VirtualTime) -> Option<FinishedSync> {
        let sync = self.under_way.remove(self.under_way.iter().position(|sync| sync.id == id)?);
        let has_failed = sync.can_fail && now < self.failing_until;
        self.has_failed |= has_failed;
        let update = match sync.scope {
            SyncScope::Disk => {
                let lists = Vec::from_iter(self.unsynced.keys().copied());
                DiskUpdate::Durable(self.take(lists, |list| list.iter().map(|it| sync.covers(it)).collect()))
            }
            SyncScope::Inode(file) | SyncScope::Bytes { file, .. } if has_failed => {
                let is_given_up = |it: &Operation| sync.covers(it) && matches!(it.reach, Reach::Data { .. });
                DiskUpdate::Unwritten(self.take([Some(file)], |list| list.iter().map(is_given_up).collect()))
            }
            SyncScope::Inode(inode) | SyncScope::Bytes { file: inode, .. } => {
                DiskUpdate::Durable(self.take([None, Some(inode)], |list| sync.saves(list)))
            }
        };
        Some(FinishedSync { cause: sync.cause, token: sync.token, has_failed, update })
    }

    /// Makes durable at once what a sync of this inode would.
    pub fn flush_inode(&mut self, inode: InodeId) -> DiskUpdate {
        let is_covered = |it: &Operation| it.reach.is_covered_by(SyncScope::Inode(inode));
        DiskUpdate::Durable(self.take([None, Some(inode)], |list| list.iter().map(is_covered).collect()))
    }

    /// Makes every operation durable at once.
    pub fn flush(&mut self) -> DiskUpdate {
        DiskUpdate::Durable(self.take_unsynced().iter().map(|operation| operation.number).collect())
    }

    pub fn fail_syncs_until(&mut self, time: VirtualTime) {
        self.failing_until = self.failing_until.max(time);
    }

    /// How many operations have taken effect since the power came on.
    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// Ends the process's syncs. Its operations stay unsynced.
    pub fn end_process(&mut self) -> DiskUpdate {
        self.under_way.clear();
        DiskUpdate::Killed(self.operations)
    }

    /// Forgets every operation and sync, as a loss of power or a new disk does.
    pub fn clear(&mut self) {
        let awaited_files = std::mem::take(&mut self.awaited_files);
        *self = Self { failing_until: self.failing_until, awaited_files, ..Self::default() };
    }

    /// Removes from these lists the chosen operations and those that they depend on, and returns their numbers in order.
    fn take(
        &mut self,
        lists: impl IntoIterator<Item = Option<InodeId>>,
        choose: impl Fn(&[Operation]) -> Vec<bool>,
    ) -> Vec<u64> {
        let mut taken = Vec::new();
        for key in lists {
            let Some(mut list) = self.unsynced.remove(&key) else { continue };
            let mut chosen = choose(&list);
            if chosen.contains(&true) {
                add_dependencies(&list, &mut chosen);
                taken.extend(remove(&mut list, chosen));
            }
            self.unsynced.extend((!list.is_empty()).then_some((key, list)));
        }
        self.count -= taken.len();
        taken.sort_unstable();
        taken
    }
}

/// Removes the chosen operations, and returns their numbers.
fn remove(list: &mut Vec<Operation>, chosen: Vec<bool>) -> Vec<u64> {
    let mut chosen = chosen.into_iter();
    list.extract_if(.., |_| chosen.next() == Some(true)).map(|operation| operation.number).collect()
}
