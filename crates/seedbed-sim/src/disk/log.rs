//! What the world knows of a disk: its unsynced operations, and the syncs that are under way.

use super::dependencies::add_dependencies;
use super::obsolete::{RECENT, find_overwritten, find_scratch_removals};
use super::{Attribute, DiskUpdate, InodeId, PAGE};
use seedbed_format::{EventId, VirtualTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What an operation touches, which decides the syncs that cover it and the ways in which a crash can keep it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Reach {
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
        /// The inode that gets its first name.
        created: Option<InodeId>,
        /// The inode that loses its last.
        removed: Option<InodeId>,
        moves_directory: bool,
        /// For a move between directories: the first and the last of the directories above either entry whose own names
        /// are not durable.
        new_directories: Option<[InodeId; 2]>,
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

pub(crate) struct Operation {
    pub(super) number: u64,
    pub id: EventId,
    /// What a story calls it: a value's name, or a path and what was done there.
    pub name: String,
    pub reach: Reach,
}

struct Sync {
    id: EventId,
    token: u64,
    scope: SyncScope,
    /// How many operations came before it.
    operations: u64,
}

impl Sync {
    fn covers(&self, operation: &Operation) -> bool {
        operation.number < self.operations && operation.reach.is_covered_by(self.scope)
    }
}

pub(crate) struct FinishedSync {
    pub token: u64,
    pub has_failed: bool,
    pub update: DiskUpdate,
}

#[derive(Default)]
pub(crate) struct DiskLog {
    /// Oldest first.
    unsynced: Vec<Operation>,
    /// How many operations there have been since the power came on.
    operations: u64,
    under_way: Vec<Sync>,
    /// The number of operations at which obsolete ones are next looked for.
    next_pruning: u64,
    /// The sync of a file or directory fails if it finishes before this time.
    failing_until: VirtualTime,
}

impl DiskLog {
    pub fn unsynced(&self) -> &[Operation] {
        &self.unsynced
    }

    /// Adds the next operation. Now and then it also removes the obsolete ones, and tells of that.
    pub fn push(&mut self, id: EventId, name: String, reach: Reach) -> Option<DiskUpdate> {
        self.unsynced.push(Operation { number: self.operations, id, name, reach });
        self.operations += 1;
        (self.unsynced.len() > RECENT && self.operations >= self.next_pruning).then(|| self.prune())
    }

    /// Keeps the log of a node that never syncs in proportion to its files.
    fn prune(&mut self) -> DiskUpdate {
        let mut chosen = find_scratch_removals(&self.unsynced);
        add_dependencies(&self.unsynced, &mut chosen);
        let removed = |(operation, chosen): (&Operation, &bool)| match operation.reach {
            Reach::Entries { removed, .. } if *chosen => removed,
            _ => None,
        };
        let gone: BTreeSet<_> = self.unsynced.iter().zip(&chosen).filter_map(removed).collect();
        let durable = self.remove(chosen);
        let mut chosen = find_overwritten(&self.unsynced, &gone);
        for (operation, chosen) in self.unsynced.iter().zip(&mut chosen) {
            *chosen &= !self.under_way.iter().any(|sync| sync.covers(operation));
        }
        let forgotten = self.remove(chosen);
        self.next_pruning = self.operations + self.unsynced.len() as u64 / 8;
        DiskUpdate::Pruned { durable, forgotten }
    }

    pub fn start_sync(&mut self, id: EventId, token: u64, scope: SyncScope) {
        self.under_way.push(Sync { id, token, scope, operations: self.operations });
    }

    /// Settles the operations that the sync covers, unless it belongs to an earlier boot.
    ///
    /// A sync that fails gives up on its file's bytes, as Linux does: the next sync succeeds without them. A sync of the
    /// whole disk has no way to report an error, and so never fails.
    pub fn finish_sync(&mut self, id: EventId, now: VirtualTime) -> Option<FinishedSync> {
        let sync = self.under_way.remove(self.under_way.iter().position(|sync| sync.id == id)?);
        let has_failed = sync.scope != SyncScope::Disk && now < self.failing_until;
        let update = if has_failed {
            let is_data = |operation: &Operation| matches!(operation.reach, Reach::Data { .. });
            DiskUpdate::Abandoned(self.take(|operation| sync.covers(operation) && is_data(operation)))
        } else {
            DiskUpdate::Durable(self.take_covered(&sync))
        };
        Some(FinishedSync { token: sync.token, has_failed, update })
    }

    /// Makes every operation durable at once.
    pub fn flush(&mut self) -> DiskUpdate {
        DiskUpdate::Durable(self.take(|_| true))
    }

    pub fn fail_syncs_until(&mut self, time: VirtualTime) {
        self.failing_until = self.failing_until.max(time);
    }

    /// Ends the process's syncs. Its operations stay unsynced.
    pub fn end_process(&mut self) -> DiskUpdate {
        self.under_way.clear();
        DiskUpdate::Killed(self.operations)
    }

    /// Forgets every operation and sync, as a loss of power or a new disk does.
    pub fn clear(&mut self) {
        *self = Self { failing_until: self.failing_until, ..Self::default() };
    }

    /// Takes what a sync covers. A truncation brings the writes that it cut, which would otherwise be applied after it.
    fn take_covered(&mut self, sync: &Sync) -> Vec<u64> {
        let truncation = |operation: &Operation| match operation.reach {
            Reach::Attribute(file, Attribute::Length(length)) => Some((operation.number, file, length)),
            _ => None,
        };
        let truncations: Vec<_> =
            self.unsynced.iter().filter(|it| sync.covers(it)).filter_map(truncation).collect();
        let is_cut = |operation: &Operation| {
            let Reach::Data { file, offset, length, .. } = operation.reach else { return false };
            truncations
                .iter()
                .any(|&(number, cut, end)| number > operation.number && cut == file && end < offset + length)
        };
        self.take(|operation| sync.covers(operation) || is_cut(operation))
    }

    /// Removes the chosen operations and those that they depend on, and returns their numbers.
    fn take(&mut self, is_chosen: impl Fn(&Operation) -> bool) -> Vec<u64> {
        let mut chosen: Vec<_> = self.unsynced.iter().map(is_chosen).collect();
        add_dependencies(&self.unsynced, &mut chosen);
        self.remove(chosen)
    }

    fn remove(&mut self, chosen: Vec<bool>) -> Vec<u64> {
        let mut chosen = chosen.into_iter();
        let taken = self.unsynced.extract_if(.., |_| chosen.next() == Some(true));
        taken.map(|operation| operation.number).collect()
    }
}
