//! The files in which a failed sync has left bytes that are visible, and that are neither durable nor unsynced.

use super::state::{Disk, Unwritten};
use super::tree::{Change, InodeId};

fn file_of(change: &Change) -> Option<InodeId> {
    if let Change::Data(file, ..) | Change::Attribute(file, _) = *change { Some(file) } else { None }
}

impl Disk {
    /// Begins to follow the file of this operation, which is still unsynced.
    pub(super) fn note_unwritten(&mut self, number: u64) {
        let Unwritten { files, operations } = &mut self.unwritten;
        let Some(file) = file_of(&self.unsynced[&number].0).filter(|&file| !files.contains(file)) else {
            return;
        };
        files.inodes.insert(file, self.durable[file].clone());
        for (_, (change, time)) in self.unsynced.range(..*operations) {
            if file_of(change) == Some(file) {
                files.apply(change, *time, u64::MAX);
            }
        }
    }

    /// Follows those files through the first `count` operations. Call this before any of those is settled.
    pub(super) fn follow_unwritten(&mut self, count: u64) {
        let Unwritten { files, operations } = &mut self.unwritten;
        if files.inodes.is_empty() || count <= *operations {
            return;
        }
        for (_, (change, time)) in self.unsynced.range(*operations..count) {
            if file_of(change).is_some_and(|file| files.contains(file)) {
                files.apply(change, *time, u64::MAX);
            }
        }
        *operations = count;
    }

    /// Makes the visible tree what it was after `count` operations, and brings back the released inodes. Every later
    /// operation must still be unsynced.
    pub(super) fn rewind(&mut self, count: u64) {
        self.visible = self.durable.clone();
        self.unsynced
            .range(..count)
            .for_each(|(_, (change, time))| self.visible.apply(change, *time, u64::MAX));
        self.follow_unwritten(count);
        for (&file, seen) in &self.unwritten.files.inodes {
            self.visible.inodes.entry(file).and_modify(|inode| {
                (inode.content, inode.modified) = (seen.content.clone(), seen.modified);
                inode.changed = inode.changed.max(seen.changed);
            });
        }
    }
}
