//! The old unsynced operations that no longer show in anything that the node can read.
//!
//! Nothing else leaves the log without a sync, so a crash can lose whatever is visible and unsynced, however much has been
//! written since. `journal/bugs/K5-old-write-survives.md` has the alternatives.

use super::{Attribute, InodeId, Operation, Reach};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

/// This many of the latest operations, and as many of the latest changes to names, are never obsolete.
pub(super) const RECENT: usize = 4096;

/// Marks the old removals of inodes whose creation is unsynced too. They can be made durable.
pub(super) fn find_scratch_removals(operations: &[Operation]) -> Vec<bool> {
    let changes = operations.iter().filter(|operation| matches!(operation.reach, Reach::Entries { .. }));
    let recent = changes.rev().nth(RECENT - 1).map_or(0, |operation| operation.number);
    let mut new = BTreeSet::new();
    let is_marked = |operation: &Operation| {
        let Reach::Entries { created, removed, .. } = operation.reach else { return false };
        new.extend(created);
        operation.number < recent && removed.is_some_and(|inode| new.contains(&inode))
    };
    operations.iter().map(is_marked).collect()
}

/// Marks the old operations that later ones undo, and those on inodes that are durably `gone`. They can be forgotten.
pub(super) fn find_overwritten(operations: &[Operation], gone: &BTreeSet<InodeId>) -> Vec<bool> {
    let (mut values, mut writes, mut lengths) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    let mut attributes = BTreeMap::<_, Vec<_>>::new();
    let mut marks = vec![false; operations.len()];
    for (age, (operation, mark)) in operations.iter().zip(&mut marks).rev().enumerate() {
        let is_undone = match operation.reach {
            Reach::Value { .. } => !values.insert(&operation.name),
            Reach::Data { file, offset, length, .. } => {
                let longest = writes.entry((file, offset)).or_insert(0);
                let is_overwritten = length <= *longest;
                *longest = length.max(*longest);
                is_overwritten || lengths.get(&file).is_some_and(|&shortest| shortest <= offset)
            }
            Reach::Attribute(file, Attribute::Length(length)) => {
                let is_cut = lengths.get(&file).is_some_and(|&shortest| shortest <= length);
                lengths.extend((!is_cut).then_some((file, length)));
                is_cut
            }
            Reach::Attribute(file, Attribute::Reserved(_)) => lengths.get(&file) == Some(&0),
            Reach::Attribute(inode, attribute) => {
                let (later, kind) = (attributes.entry(inode).or_default(), discriminant(&attribute));
                let is_set_again = later.contains(&kind);
                later.extend((!is_set_again).then_some(kind));
                is_set_again
            }
            Reach::Entries { .. } => false,
        };
        *mark =
            is_undone && age >= RECENT || operation.reach.inode().is_some_and(|inode| gone.contains(&inode));
    }
    marks
}
