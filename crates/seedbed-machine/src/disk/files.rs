//! How a node changes its disk during a turn. Each change is applied at once, and reported to the world as an effect.

use super::dependencies::Need;
use super::log::{Reach, SyncScope};
use super::pages;
use super::pages::PAGE;
use super::provision::Image;
use super::state::Disk;
use super::tree::{Attribute, Change, Content, Entry, Inode, InodeId, Tree};
use crate::effects::{Effect, Effects, Reliance};
use seedbed_format::VirtualTime;
use std::time::Duration;
use twox_hash::XxHash3_64;

/// The disk is full, and the change needs more space.
#[derive(Debug)]
pub struct DiskFull;

/// A node's files, lent out for one system call. It reads as the [`Tree`] that the node sees.
///
/// It knows nothing of paths, descriptors or error numbers. Its caller must have checked that each change makes sense.
pub struct Files<'a> {
    disk: &'a mut Disk,
    effects: &'a mut Effects,
    now: VirtualTime,
    /// What the node's calendar reads, for the times of its files.
    calendar: Duration,
}

impl std::ops::Deref for Files<'_> {
    type Target = Tree;

    fn deref(&self) -> &Tree {
        &self.disk.visible
    }
}

impl Disk {
    pub fn files<'a>(
        &'a mut self,
        effects: &'a mut Effects,
        now: VirtualTime,
        calendar: Duration,
    ) -> Files<'a> {
        self.format();
        Files { disk: self, effects, now, calendar }
    }

    pub fn write_value(&mut self, name: &str, value: &[u8], effects: &mut Effects) {
        let reach = Reach::Value { length: value.len() as u64 };
        self.operate(Change::Value(name.into(), value.into()), Duration::ZERO, name, reach, effects);
    }

    /// Makes a change as the next operation. `name` is what a story calls it.
    fn operate(&mut self, change: Change, time: Duration, name: &str, reach: Reach, effects: &mut Effects) {
        let needs: Vec<Need> = match reach {
            Reach::Entries { directories: [from, to], .. } if from != to => {
                self.needs_of_move(change.entries())
            }
            _ => Vec::new(),
        };
        let needs = effects.bytes.store(&postcard::to_stdvec(&needs).expect("numbers encode"));
        self.visible.apply(&change, time, u64::MAX);
        self.unsynced.insert(self.operations, (change, time));
        self.operations += 1;
        effects.list.push(Effect::Write { name: effects.bytes.store(name.as_bytes()), reach, needs });
    }
}

impl Files<'_> {
    /// Whether a failed sync may have left bytes that are visible and will never be durable. They outlive the process.
    pub fn has_unwritten_bytes(&self) -> bool {
        !self.disk.unwritten.is_empty()
    }

    /// How many changes the node has made.
    pub fn operations(&self) -> u64 {
        self.disk.operations
    }

    /// Whether changes that need more space fail, in the file system that holds this inode.
    pub fn is_full(&self, inode: InodeId) -> bool {
        self.effects.note_reliance(Reliance::DiskSpace);
        self.disk.is_full(self.now) && self.is_on_disk(inode)
    }

    /// Gives the disk the files of the image from which the node runs `program`. That is no operation, and no crash undoes it.
    ///
    /// # Errors
    /// A path that both have, and that is a directory in only one of them.
    pub fn install_image(&mut self, image: Image<'_>, program: &str) -> Result<(), &'static str> {
        self.disk.install_image(image, program)
    }

    /// Makes an inode that has no name yet. `parent` is the directory that it is meant for.
    pub fn create(&mut self, content: Content, mode: u32, parent: InodeId) -> InodeId {
        self.disk.add_inode(Inode::new(content, mode, parent, self.calendar))
    }

    /// Frees an inode if it has no name. Call this only when nothing holds it open.
    pub fn release(&mut self, inode: InodeId) {
        if self.inodes.get(&inode).is_some_and(|inode| inode.links == 0) {
            self.disk.visible.inodes.remove(&inode);
            self.disk.released.push(inode);
            self.disk.free_released_inodes();
        }
    }

    /// Writes to a regular file, and returns how many bytes were written before the disk ran out of space.
    pub fn write(&mut self, file: InodeId, offset: u64, bytes: &[u8]) -> u64 {
        let parts = pages::split(offset, bytes);
        let fitting = parts.take_while(|(offset, _)| self.has_space_at(file, *offset));
        let length = fitting.map(|(_, part)| part.len()).sum();
        self.store(file, offset, &bytes[..length]);
        length as u64
    }

    /// Writes to a regular file even if the disk is full, for a store into a mapping that has been let through.
    pub fn store(&mut self, file: InodeId, offset: u64, bytes: &[u8]) {
        let path = self.shown_path(file);
        for (offset, part) in pages::split(offset, bytes) {
            let appends = self[file].pages().is_some_and(|pages| offset >= pages.length());
            let reach = Reach::Data { file, offset, length: part.len() as u64, appends };
            self.operate(Change::Data(file, offset, part.into()), &path, reach);
        }
    }

    /// Changes an attribute of an inode.
    ///
    /// # Errors
    /// If it sets aside more space on a full disk.
    pub fn set(&mut self, inode: InodeId, attribute: Attribute) -> Result<(), DiskFull> {
        let what = match attribute {
            Attribute::Reserved(start, end) => {
                let mut pages = start / PAGE..end.div_ceil(PAGE);
                if self.is_full(inode) && pages.any(|page| self.is_hole(inode, page * PAGE)) {
                    return Err(DiskFull);
                }
                match start {
                    0 => format!("reserve {end} bytes"),
                    _ => format!("reserve {} bytes at {start}", end - start),
                }
            }
            Attribute::Freed(start, end) => format!("free {} bytes at {start}", end - start),
            Attribute::Length(length) => format!("set length to {length}"),
            Attribute::Mode(mode) => format!("set mode to {mode:o}"),
            Attribute::Times { .. } => "set times".into(),
        };
        let name = format!("{} ({what})", self.shown_path(inode));
        self.operate(Change::Attribute(inode, attribute), &name, Reach::Attribute(inode, attribute));
        Ok(())
    }

    /// Gives an inode a name that is free.
    pub fn link(&mut self, entry: Entry, inode: InodeId) {
        let what = format!("create {}", String::from_utf8_lossy(&entry.name));
        self.set_entries(vec![(entry, Some(inode))], &what);
    }

    /// Removes a name. If it is a directory's, the directory must be empty.
    pub fn unlink(&mut self, entry: Entry) {
        let what = format!("remove {}", String::from_utf8_lossy(&entry.name));
        self.set_entries(vec![(entry, None)], &what);
    }

    /// Moves what `from` names to `to`. What was there loses its name, or with `exchange` gets the name `from`.
    pub fn rename(&mut self, from: Entry, to: Entry, exchange: bool) {
        let [moved, displaced] = [&from, &to].map(|entry| self.find(entry.directory, &entry.name));
        let target = match from.directory == to.directory {
            true => to.name.clone(),
            false => [&self.path(to.directory)[..], b"/", &to.name].concat(),
        };
        let [old, new] = [&from.name, &target].map(|name| String::from_utf8_lossy(name));
        let what =
            if exchange { format!("exchange {old} with {new}") } else { format!("rename {old} to {new}") };
        self.set_entries(vec![(from, displaced.filter(|_| exchange)), (to, moved)], &what);
    }

    /// Starts a sync. It ends in an input that has this token.
    pub fn sync(&mut self, scope: SyncScope, token: u64) {
        let can_fail = match scope {
            SyncScope::Disk => false,
            SyncScope::Inode(inode) | SyncScope::Bytes { file: inode, .. } => self.is_on_disk(inode),
        };
        self.effects.list.push(Effect::Sync { token, scope, can_fail });
    }

    /// Whether the page at this offset can be written.
    pub fn has_space_at(&self, file: InodeId, offset: u64) -> bool {
        !self.is_full(file) || !self.is_hole(file, offset)
    }

    /// Whether the page at this offset has been neither written nor reserved.
    pub fn is_hole(&self, file: InodeId, offset: u64) -> bool {
        !self[file].pages().is_some_and(|pages| pages.has_space_at(offset))
    }

    /// Changes one or two entries as one operation.
    fn set_entries(&mut self, entries: Vec<(Entry, Option<InodeId>)>, what: &str) {
        let both = [&entries[0].0, &entries[entries.len() - 1].0];
        let is_named_afterwards = |inode| entries.iter().any(|(_, named)| *named == Some(inode));
        let former = || both.into_iter().filter_map(|entry| self.find(entry.directory, &entry.name));
        let directories = both.map(|entry| entry.directory);
        let reach = Reach::Entries {
            directories,
            names: both.map(|entry| XxHash3_64::oneshot_with_seed(entry.directory.0, &entry.name)),
            named: [entries[entries.len() - 1].1, entries[0].1.filter(|_| entries.len() > 1)],
            displaces: entries[entries.len() - 1]
                .1
                .and(self.find(both[1].directory, &both[1].name))
                .is_some(),
            created: entries.iter().filter_map(|(_, named)| *named).find(|&inode| self[inode].links == 0),
            removed: former().find(|&inode| self[inode].links == 1 && !is_named_afterwards(inode)),
        };
        let name = format!("{} ({what})", self.shown_path(both[0].directory));
        self.operate(Change::Entries(entries), &name, reach);
    }

    fn operate(&mut self, change: Change, name: &str, reach: Reach) {
        self.effects.note_reliance(Reliance::Calendar);
        self.disk.operate(change, self.calendar, name, reach, self.effects);
    }

    fn shown_path(&self, inode: InodeId) -> String {
        if inode == InodeId::ROOT { "/".into() } else { String::from_utf8_lossy(&self.path(inode)).into() }
    }
}
