//! The earlier operations without which a later one would leave a disk that no file system does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::log::{Operation, Reach};
use super::state::Disk;
use super::tree::{Entry, InodeId};

/// A disk writes a sector whole or not at all.
pub(super) const SECTOR: u64 = 512;

/// What a move between directories needs of a directory that may be above its target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// Without it, what is moved would be out of reach.
    Creation(InodeId),
    /// Without them, a directory could end up inside itself.
    Moves(InodeId),
}

impl Disk {
    /// What a move between directories needs, which is about to set these entries.
    pub(super) fn needs_of_move(&self, entries: &[(Entry, Option<InodeId>)]) -> Vec<Need> {
        let moves = || entries.iter().filter_map(|(entry, inode)| Some(((*inode)?, entry.directory)));
        let directories =
            moves().map(|(inode, _)| inode).filter(|&inode| self.visible[inode].entries().is_some());
        let inside = self.possibly_inside(directories.collect());
        let mut needs = Vec::new();
        for (_, target) in moves() {
            let new = self.durable.upwards_from(target).filter(|&above| self.durable[above].links == 0);
            needs.extend(new.map(Need::Creation));
            needs.extend(
                self.visible.upwards_from(target).filter(|above| inside.contains(above)).map(Need::Moves),
            );
        }
        needs
    }

    /// Whatever some crash could leave below these directories.
    fn possibly_inside(&self, mut unvisited: Vec<InodeId>) -> BTreeSet<InodeId> {
        let mut inside = BTreeSet::new();
        if unvisited.is_empty() {
            return inside;
        }
        let entries = self.unsynced.values().flat_map(|(change, _)| change.entries());
        let unsynced: BTreeSet<_> =
            entries.filter_map(|(entry, inode)| Some((entry.directory, (*inode)?))).collect();
        while let Some(directory) = unvisited.pop() {
            let durable = self.durable[directory].entries().into_iter().flat_map(|entries| entries.values());
            let later = unsynced.range((directory, InodeId(0))..=(directory, InodeId(u64::MAX)));
            unvisited
                .extend(durable.chain(later.map(|(_, inode)| inode)).filter(|&&inode| inside.insert(inode)));
        }
        inside
    }
}

/// Adds to the chosen operations those that they need, and says which operations are needed.
///
/// - A write needs the earlier writes to its sectors, which the page that is written back holds too.
/// - A change to an entry needs the earlier changes to that entry, so a name is never reused before its file has left.
/// - The removal of a directory needs the changes that emptied it.
/// - A move between directories has its own [needs](Need).
pub(super) fn add_dependencies(operations: &[Operation], chosen: &mut [bool]) -> Vec<bool> {
    let (mut sectors, mut needed_names, mut emptied) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut needs = BTreeSet::<Need>::new();
    let mut needed = vec![false; operations.len()];
    for ((operation, chosen), needed) in operations.iter().zip(chosen).zip(&mut needed).rev() {
        match operation.reach {
            Reach::Data { file, offset, length, .. } => {
                let own = (offset / SECTOR..(offset + length).div_ceil(SECTOR)).map(|sector| (file, sector));
                *needed = own.clone().any(|sector| sectors.contains(&sector));
                *chosen |= *needed;
                sectors.extend(own.filter(|_| *chosen));
            }
            Reach::Entries { directories, names, named, created, removed, .. } => {
                let mut moved = named.into_iter().flatten().filter(|_| directories[0] != directories[1]);
                *needed = names.iter().any(|name| needed_names.contains(name))
                    || directories.iter().any(|directory| emptied.contains(directory))
                    || created.is_some_and(|inode| needs.contains(&Need::Creation(inode)))
                    || moved.any(|inode| needs.contains(&Need::Moves(inode)));
                *chosen |= *needed;
                if *chosen {
                    needed_names.extend(names);
                    emptied.extend(removed);
                    needs.extend(&operation.needs);
                }
            }
            Reach::Value { .. } | Reach::Attribute(..) => {}
        }
    }
    needed
}
