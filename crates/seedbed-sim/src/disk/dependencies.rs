//! The earlier operations without which a later one would leave a disk that no file system does.

use std::collections::BTreeSet;

use super::log::{Operation, Reach};

/// A disk writes a sector whole or not at all.
pub(super) const SECTOR: u64 = 512;

/// Adds to the chosen operations those that they need, and says which operations are needed.
///
/// - A write needs the earlier writes to its sectors, which the page that is written back holds too.
/// - A change to an entry needs the earlier changes to that entry, so a name is never reused before its file has left.
/// - The removal of a directory needs the changes that emptied it.
/// - A move between directories needs the creation of the directories above it, and the earlier moves of directories.
///   So nothing is moved out of reach, and there is never a cycle.
pub(super) fn add_dependencies(operations: &[Operation], chosen: &mut [bool]) -> Vec<bool> {
    let (mut sectors, mut needed_names, mut emptied) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (mut needed_directories, mut needs_moves) = (BTreeSet::<[_; 2]>::new(), false);
    let mut needed = vec![false; operations.len()];
    for ((operation, chosen), needed) in operations.iter().zip(chosen).zip(&mut needed).rev() {
        match operation.reach {
            Reach::Data { file, offset, length, .. } => {
                let own = (offset / SECTOR..(offset + length).div_ceil(SECTOR)).map(|sector| (file, sector));
                *needed = own.clone().any(|sector| sectors.contains(&sector));
                *chosen |= *needed;
                sectors.extend(own.filter(|_| *chosen));
            }
            Reach::Entries {
                directories, names, created, removed, moves_directory, new_directories, ..
            } => {
                let is_above_a_move =
                    |inode| needed_directories.iter().any(|&[first, last]| (first..=last).contains(&inode));
                *needed = names.iter().any(|name| needed_names.contains(name))
                    || directories.iter().any(|directory| emptied.contains(directory))
                    || created.is_some_and(is_above_a_move)
                    || moves_directory && needs_moves;
                *chosen |= *needed;
                if *chosen {
                    needed_names.extend(names);
                    emptied.extend(removed);
                    needed_directories.extend(new_directories);
                    needs_moves |= moves_directory || directories[0] != directories[1];
                }
            }
            Reach::Value { .. } | Reach::Attribute(..) => {}
        }
    }
    needed
}
