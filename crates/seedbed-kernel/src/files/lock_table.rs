//! The advisory locks that are held.

use std::ops::Range;

use seedbed_machine::disk::InodeId;

use crate::state::object_id::ObjectId;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Owner {
    /// A lock from `flock`. It conflicts only with others of its kind.
    WholeFile(ObjectId),
    /// A lock from `F_OFD_SETLK`.
    OpenFile(ObjectId),
    /// A lock from `F_SETLK`. A node is one process, so these never conflict with each other.
    Process,
}

#[derive(Clone)]
pub(super) struct Lock {
    pub(super) inode: InodeId,
    pub(super) owner: Owner,
    pub(super) range: Range<u64>,
    pub(super) is_exclusive: bool,
}

impl Lock {
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        self.inode == other.inode && self.range.start < other.range.end && other.range.start < self.range.end
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let [is_whole, other_is_whole] = [self, other].map(|lock| matches!(lock.owner, Owner::WholeFile(_)));
        self.overlaps(other)
            && self.owner != other.owner
            && is_whole == other_is_whole
            && (self.is_exclusive || other.is_exclusive)
    }
}

#[derive(Default)]
pub(super) struct Locks(pub Vec<Lock>);

impl Locks {
    pub(super) fn obstacle(&self, wanted: &Lock) -> Option<&Lock> {
        self.0.iter().find(|held| held.conflicts_with(wanted))
    }

    /// Takes the range of `lock` out of its owner's locks.
    pub(super) fn unlock(&mut self, lock: &Lock) {
        let cut: Vec<_> =
            self.0.extract_if(.., |held| held.owner == lock.owner && held.overlaps(lock)).collect();
        for held in cut {
            let rests = [held.range.start..lock.range.start, lock.range.end..held.range.end];
            self.0.extend(
                rests.into_iter().filter(|rest| !rest.is_empty()).map(|range| Lock { range, ..held }),
            );
        }
    }
}
