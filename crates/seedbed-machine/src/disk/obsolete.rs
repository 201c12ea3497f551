//! The old unsynced operations that no longer show in anything that the node can read.
//!
//! They are forgotten, and nothing becomes durable without a sync. So a crash can lose whatever is visible and unsynced, however much has been
//! written since. `journal/bugs/K5-old-write-survives.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use super::log::{Operation, Reach};
use super::tree::{Attribute, InodeId};

/// This many of the latest operations are never obsolete.
pub(super) const RECENT: usize = 4096;

/// Marks the operations that can be forgotten. None is one that a sync under way `is_saving`.
pub(super) fn find(operations: &[Operation], is_saving: impl Fn(&Operation) -> bool) -> Vec<bool> {
    let mut marks = find_overwritten(operations);
    marks.iter_mut().zip(operations).for_each(|(mark, operation)| *mark &= !is_saving(operation));
    let mut gone = BTreeSet::new();
    for (inode, places) in find_scratch(operations) {
        if !places.iter().any(|&place| is_saving(&operations[place])) {
            places.into_iter().for_each(|place| marks[place] = true);
            gone.insert(inode);
        }
    }
    let is_of_gone =
        |operation: &Operation| operation.reach.inode().is_some_and(|inode| gone.contains(&inode));
    marks.iter_mut().zip(operations).for_each(|(mark, operation)| *mark |= is_of_gone(operation));
    marks
}

/// The inodes that were both created and removed by old operations, each with the places of the changes to names without
/// which every name still ends the same.
fn find_scratch(operations: &[Operation]) -> Vec<(InodeId, Vec<usize>)> {
    let directories = |place: usize| match operations[place].reach {
        Reach::Entries { directories, .. } => Some(directories),
        _ => None,
    };
    let in_use: BTreeSet<_> = (0..operations.len()).filter_map(directories).flatten().collect();
    // For each new inode: the changes that named it, and whether the last of them displaced another inode.
    let (mut lives, mut scratch) = (BTreeMap::<_, (Vec<usize>, bool)>::new(), Vec::new());
    for (place, operation) in operations[..operations.len().saturating_sub(RECENT)].iter().enumerate() {
        let Reach::Entries { names, named, displaces, created, removed, .. } = operation.reach else {
            continue;
        };
        // A link that is durable has left the list, so an inode can lose a name that it was not seen to get.
        let was_given = |name: u64, places: &[usize]| {
            let latest = places.last().map(|&place| operations[place].reach);
            latest.is_none_or(|reach| matches!(reach, Reach::Entries { names, .. } if names[1] == name))
        };
        if let Some((inode, (mut places, has_displaced))) =
            removed.and_then(|inode| lives.remove_entry(&inode))
            && was_given(names[1], &places)
        {
            // Whatever syncs the change that goes must sync the one that takes its place.
            let is_alike = directories(places[places.len() - 1]) == directories(place);
            // A plain removal has nothing left to do, unless the name had belonged to another inode.
            places.extend((named == [None; 2] && !has_displaced).then_some(place));
            scratch.extend(
                (!in_use.contains(&inode) && (is_alike || !has_displaced)).then_some((inode, places)),
            );
        }
        lives.extend(created.map(|inode| (inode, (Vec::new(), false))));
        for inode in named.into_iter().flatten() {
            // It must have one name at a time, and keep the name at which it has displaced another.
            let is_move = created.is_some() || names[0] != names[1];
            match lives.get_mut(&inode) {
                Some((places, has_displaced @ false))
                    if is_move && named[1].is_none() && was_given(names[0], places) =>
                {
                    places.push(place);
                    *has_displaced = displaces;
                }
                _ => _ = lives.remove(&inode),
            }
        }
    }
    scratch
}

/// Marks the old operations that later ones undo.
fn find_overwritten(operations: &[Operation]) -> Vec<bool> {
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
            Reach::Attribute(file, Attribute::Reserved(..) | Attribute::Freed(..)) => {
                lengths.get(&file) == Some(&0)
            }
            Reach::Attribute(inode, attribute) => {
                let (later, kind) = (attributes.entry(inode).or_default(), discriminant(&attribute));
                let is_set_again = later.contains(&kind);
                later.extend((!is_set_again).then_some(kind));
                is_set_again
            }
            Reach::Entries { .. } => false,
        };
        *mark = is_undone && age >= RECENT;
    }
    marks
}
