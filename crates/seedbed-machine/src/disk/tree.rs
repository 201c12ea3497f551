//! One state of a disk, and the changes that lead from one state to the next.

use super::pages::Pages;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// Names a file or directory on one disk. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InodeId(pub u64);

impl InodeId {
    /// The root directory.
    pub const ROOT: Self = Self(2);
}

/// A file or directory. Its times count from 1970.
#[derive(Clone)]
pub struct Inode {
    /// What it is, and what it holds.
    pub content: Content,
    /// The permission bits.
    pub mode: u32,
    /// How many entries name it.
    pub links: u32,
    /// The directory in which it was last given a name.
    pub parent: InodeId,
    /// That name.
    pub name: Vec<u8>,
    /// The top directory of the file system in which it was made.
    pub(super) file_system: InodeId,
    /// How often the scenario has replaced its bytes.
    pub installs: u32,
    /// When it was created.
    pub created: Duration,
    /// The time of its last access. Reading does not change it, as on a file system mounted with `noatime`.
    pub accessed: Duration,
    /// When its content last changed.
    pub modified: Duration,
    /// When anything about it last changed.
    pub changed: Duration,
}

/// The kinds of inode.
#[derive(Clone)]
pub enum Content {
    /// A regular file.
    File(Pages),
    /// A directory's entries, without `.` and `..`.
    Directory(BTreeMap<Vec<u8>, InodeId>),
    /// A symbolic link's target.
    Symlink(Vec<u8>),
    /// A character device of Linux's memory driver, by its minor number.
    Device(u32),
    /// The name of a Unix socket.
    Socket,
}

impl Inode {
    pub(super) fn new(content: Content, mode: u32, parent: InodeId, now: Duration) -> Self {
        let name = Vec::new();
        Self {
            content,
            mode,
            links: 0,
            parent,
            name,
            file_system: InodeId::ROOT,
            installs: 0,
            created: now,
            accessed: now,
            modified: now,
            changed: now,
        }
    }

    /// Its bytes, if it is a regular file.
    pub fn pages(&self) -> Option<&Pages> {
        if let Content::File(pages) = &self.content { Some(pages) } else { None }
    }

    /// Its entries, if it is a directory.
    pub fn entries(&self) -> Option<&BTreeMap<Vec<u8>, InodeId>> {
        if let Content::Directory(entries) = &self.content { Some(entries) } else { None }
    }
}

/// A name in a directory, which need not exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The directory.
    pub directory: InodeId,
    /// The name.
    pub name: Vec<u8>,
}

/// What one operation does.
#[derive(Clone)]
pub(super) enum Change {
    Value(String, Rc<[u8]>),
    /// Bytes at an offset. They lie within one page.
    Data(InodeId, u64, Vec<u8>),
    Attribute(InodeId, Attribute),
    /// Makes each entry name an inode or nothing, all at once.
    Entries(Vec<(Entry, Option<InodeId>)>),
}

impl Change {
    /// The entries that it sets.
    pub(super) fn entries(&self) -> &[(Entry, Option<InodeId>)] {
        if let Self::Entries(entries) = self { entries } else { &[] }
    }

    /// The inodes that it changes or names.
    pub(super) fn inodes(&self) -> Vec<InodeId> {
        match self {
            Self::Value(..) => Vec::new(),
            Self::Data(inode, ..) | Self::Attribute(inode, _) => vec![*inode],
            Self::Entries(entries) => {
                entries.iter().flat_map(|(entry, named)| [Some(entry.directory), *named]).flatten().collect()
            }
        }
    }
}

/// A change to an inode that is not a write.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Attribute {
    /// Truncates or extends a file.
    Length(u64),
    /// Sets aside a file's space from the first offset up to the second.
    Reserved(u64, u64),
    /// Gives up the space between two offsets, which has been filled with zeros. Each is the start of a page.
    Freed(u64, u64),
    /// Sets the permission bits.
    Mode(u32),
    /// Sets the times.
    Times {
        /// The time of the last access.
        accessed: Duration,
        /// The time of the last change of content.
        modified: Duration,
    },
}

/// The inodes and the named values of a disk.
#[derive(Clone, Default)]
pub struct Tree {
    pub(super) inodes: BTreeMap<InodeId, Inode>,
    pub(super) values: BTreeMap<String, Rc<[u8]>>,
}

impl std::ops::Index<InodeId> for Tree {
    type Output = Inode;

    fn index(&self, inode: InodeId) -> &Inode {
        &self.inodes[&inode]
    }
}

impl Tree {
    /// Whether the inode has not been freed.
    pub fn contains(&self, inode: InodeId) -> bool {
        self.inodes.contains_key(&inode)
    }

    /// What the entry names, if anything.
    pub fn find(&self, directory: InodeId, name: &[u8]) -> Option<InodeId> {
        self[directory].entries()?.get(name).copied()
    }

    /// The inode, and the directories above the place at which it was last given a name.
    pub fn upwards_from(&self, inode: InodeId) -> impl Iterator<Item = InodeId> {
        let parent =
            |inode: &InodeId| Some(self.inodes.get(inode).filter(|_| *inode != InodeId::ROOT)?.parent);
        std::iter::successors(Some(inode), parent).filter(|&inode| self.contains(inode))
    }

    /// The path under which the inode was last given a name. It is empty for the root.
    pub fn path(&self, inode: InodeId) -> Vec<u8> {
        match self.inodes.get(&inode) {
            Some(Inode { parent, name, .. }) if inode != InodeId::ROOT => {
                [&self.path(*parent)[..], b"/", name].concat()
            }
            _ => Vec::new(),
        }
    }

    /// How many inodes there are, and the bytes of the disk that they take up.
    pub fn usage(&self) -> (u64, u64) {
        (self.inodes.len() as u64, self.inodes.values().filter_map(Inode::pages).map(Pages::space).sum())
    }

    /// The path of every regular file below `directory`, from there.
    pub(super) fn files_below(&self, directory: InodeId) -> Vec<String> {
        let mut paths = Vec::new();
        for (name, &inode) in self[directory].entries().into_iter().flatten() {
            let name = String::from_utf8_lossy(name);
            let own = self[inode].pages().filter(|pages| pages.packed().is_none());
            paths.extend(own.map(|_| format!("/{name}")));
            paths.extend(self.files_below(inode).iter().map(|path| format!("/{name}{path}")));
        }
        paths
    }

    /// Applies a change that was made at `time`. Of a write's bytes, it applies only the first `length`. If that is none,
    /// the file still grows, as when a crash keeps a new length without the bytes.
    pub(super) fn apply(&mut self, change: &Change, time: Duration, length: u64) {
        match change {
            Change::Value(name, value) => _ = self.values.insert(name.clone(), value.clone()),
            Change::Data(inode, offset, bytes) => match length.min(bytes.len() as u64) as usize {
                0 => self.modify_file(*inode, time).grow_to(offset + bytes.len() as u64),
                length => self.modify_file(*inode, time).write(*offset, &bytes[..length]),
            },
            Change::Attribute(inode, attribute) => match *attribute {
                Attribute::Length(length) => self.modify_file(*inode, time).set_length(length),
                Attribute::Reserved(start, end) => self.modify_file(*inode, time).reserve(start..end),
                Attribute::Freed(start, end) => self.modify_file(*inode, time).free(start..end),
                Attribute::Mode(mode) => self.change(*inode, time).mode = mode,
                Attribute::Times { accessed, modified } => {
                    let inode = self.change(*inode, time);
                    (inode.accessed, inode.modified) = (accessed, modified);
                }
            },
            Change::Entries(entries) => {
                entries.iter().for_each(|(entry, inode)| self.set_entry(entry, *inode, time));
            }
        }
    }

    fn set_entry(&mut self, Entry { directory, name }: &Entry, inode: Option<InodeId>, time: Duration) {
        let Content::Directory(entries) = self.modify(*directory, time) else {
            unreachable!("only a directory has entries")
        };
        let replaced = match inode {
            Some(inode) => entries.insert(name.clone(), inode),
            None => entries.remove(name),
        };
        if let Some(replaced) = replaced {
            self.change(replaced, time).links -= 1;
        }
        if let Some(inode) = inode {
            let inode = self.change(inode, time);
            (inode.links, inode.parent, inode.name) = (inode.links + 1, *directory, name.clone());
        }
    }

    fn change(&mut self, inode: InodeId, time: Duration) -> &mut Inode {
        let inode = self.inodes.get_mut(&inode).expect("an inode outlasts the operations on it");
        inode.changed = time;
        inode
    }

    fn modify(&mut self, inode: InodeId, time: Duration) -> &mut Content {
        let inode = self.change(inode, time);
        inode.modified = time;
        &mut inode.content
    }

    fn modify_file(&mut self, inode: InodeId, time: Duration) -> &mut Pages {
        let Content::File(pages) = self.modify(inode, time) else { unreachable!("only a file has bytes") };
        pages
    }

    /// Frees the inodes that no path leads to, and counts the links of the others again, as `fsck` does.
    pub(super) fn sweep(&mut self) {
        let (mut links, mut unvisited) = (BTreeMap::from([(InodeId::ROOT, 1)]), vec![InodeId::ROOT]);
        while let Some(directory) = unvisited.pop() {
            for &inode in self[directory].entries().into_iter().flat_map(BTreeMap::values) {
                *links.entry(inode).or_default() += 1;
                unvisited.push(inode);
            }
        }
        self.inodes.retain(|id, inode| links.get(id).map(|links| inode.links = *links).is_some());
    }
}
