//! What is on a disk without the node having put it there, and how the scenario looks at a disk.

use super::pages;
use super::pages::Pages;
use super::state::{Disk, Packed, Rewound};
use super::tree::{Attribute, Change, Content, Entry, Inode, InodeId, Tree};
use seedbed_format::VirtualTime;
use std::collections::BTreeMap;
use std::time::Duration;

/// The calendar at the start of a run: 2026-01-01T00:00:00Z.
pub const DATE: Duration = Duration::from_secs(1_767_225_600);
/// The time of the files that a node starts with, which is a day earlier.
const INSTALLED: Duration = DATE.saturating_sub(Duration::from_secs(24 * 3600));

/// The directories of a new disk.
const DIRECTORIES: [&str; 10] =
    ["/dev/shm", "/etc", "/home/node", "/proc", "/root", "/run", "/sys", "/tmp", "/var/lib", "/var/tmp"];
/// The devices in `/dev`, with their minor numbers.
const DEVICES: [(&str, u32); 4] = [("null", 3), ("zero", 5), ("random", 8), ("urandom", 9)];

/// The files from which an executable runs.
pub struct Image<'a> {
    /// No other image has it.
    pub name: &'static str,
    /// The time of its files, since 1970.
    pub modified: Duration,
    /// Their absolute paths, with one `/` before each name, and what is there. A directory comes before what is in it.
    pub files: &'a mut dyn Iterator<Item = (&'static str, Packed)>,
}

fn names(path: &str) -> impl DoubleEndedIterator<Item = &str> {
    path.split('/').filter(|name| !["", "."].contains(name))
}

/// Panics unless the scenario can put a file at this path.
#[track_caller]
pub fn assert_is_file_path(path: &str) {
    let is_plain = !path.contains('\0') && !names(path).any(|name| name == "..");
    assert!(is_plain && !path.ends_with('/') && names(path).next().is_some(), "{path:?} cannot name a file");
}

impl Tree {
    /// What is at this path, which may not lead through a symbolic link.
    pub(super) fn inode_at(&self, path: &str) -> Option<InodeId> {
        names(path).try_fold(InodeId::ROOT, |directory, name| self.find(directory, name.as_bytes()))
    }
}

impl Default for Disk {
    fn default() -> Self {
        let root = Inode::new(Content::Directory(BTreeMap::new()), 0o755, InodeId::ROOT, INSTALLED);
        let inodes = BTreeMap::from([(InodeId::ROOT, Inode { links: 1, ..root })]);
        let tree = Tree { inodes, values: BTreeMap::new() };
        Self {
            visible: tree.clone(),
            durable: tree,
            unsynced: BTreeMap::new(),
            operations: 0,
            latest_inode: InodeId::ROOT,
            released: Vec::new(),
            next_freeing: 0,
            full_until: VirtualTime::ZERO,
            installed_at: INSTALLED,
            unwritten: Default::default(),
            rewound: Default::default(),
            image: None,
            image_files: Vec::new(),
        }
    }
}

impl Disk {
    /// Adds the usual directories and devices, unless that has been done. It waits for the first use of a file, since most
    /// nodes of a large run never use one.
    pub(super) fn format(&mut self) {
        if self.latest_inode != InodeId::ROOT {
            return;
        }
        DIRECTORIES.into_iter().for_each(|path| _ = self.install_directories(names(path)));
        let directory = self.install_directories(names("/dev"));
        for (name, minor) in DEVICES {
            self.install(Entry { directory, name: name.into() }, Content::Device(minor), 0o666);
        }
    }

    /// Puts a file on the disk durably, with the directories above it, in place of anything that is in their way.
    /// No unsynced operation may be visible [on its way](Self::unsettled_along).
    pub fn install_file(&mut self, path: &str, bytes: &[u8]) {
        self.format();
        let entry = self.install_parents(path);
        let existing = self.visible.find(entry.directory, &entry.name);
        let file = existing
            .filter(|&inode| self.visible[inode].pages().is_some())
            .unwrap_or_else(|| self.install(entry, Content::File(Default::default()), 0o600));
        self.unwritten.forget(file);
        // A node may tell by its time that a file has been replaced, even within the instant in which it last looked.
        let same_instant = self.installed_at..self.installed_at + Duration::from_micros(1);
        let former = existing.filter(|&inode| inode == file).map(|_| self.visible[file].modified);
        let modified = match former.filter(|time| same_instant.contains(time)) {
            Some(time) => time + Duration::from_nanos(1),
            None => self.installed_at,
        };
        for tree in [&mut self.visible, &mut self.durable] {
            tree.inodes.entry(file).and_modify(|inode| inode.installs += 1);
        }
        self.apply_durably(&Change::Attribute(file, Attribute::Length(0)));
        for (offset, part) in pages::split(0, bytes) {
            self.apply_durably(&Change::Data(file, offset, part.into()));
        }
        self.apply_durably(&Change::Attribute(
            file,
            Attribute::Times { accessed: self.installed_at, modified },
        ));
    }

    /// Has `install` stamp its changes with this reading of the node's calendar.
    pub(super) fn as_of(&mut self, calendar: Duration, install: impl FnOnce(&mut Self)) {
        self.format();
        self.installed_at = calendar;
        install(self);
        self.installed_at = INSTALLED;
    }

    /// The inodes whose unsynced operations could undo a file at this path: each directory in which the next name has changed,
    /// and the file itself.
    pub fn unsettled_along(&self, path: &str) -> Vec<InodeId> {
        let (mut unsettled, mut next) = (Vec::new(), Some(InodeId::ROOT));
        for name in names(path) {
            let Some(directory) = next else { break };
            let mut changed = self.unsynced.values().flat_map(|(change, _)| change.entries());
            if changed.any(|(entry, _)| entry.directory == directory && entry.name == name.as_bytes()) {
                unsettled.push(directory);
            }
            next = self.visible.find(directory, name.as_bytes());
        }
        unsettled.into_iter().chain(next).collect()
    }

    /// Puts the files of an image on the disk durably, unless it has had them already. They replace those of an earlier
    /// image, but none that the scenario or the node has written. `/proc/self/exe` then leads to `program`.
    pub(super) fn install_image(&mut self, image: Image<'_>, program: &str) -> Result<(), &'static str> {
        if self.image != Some(image.name) {
            self.remove_image();
            for (path, packed) in image.files {
                self.image_files.push((path, packed, image.modified));
                self.install_packed(path, packed, image.modified)?;
            }
            self.image = Some(image.name);
        }
        let entry = self.install_parents("/proc/self/exe");
        self.install(entry, Content::Symlink(program.into()), 0o777);
        Ok(())
    }

    pub(super) fn install_packed(
        &mut self,
        path: &'static str,
        packed: Packed,
        modified: Duration,
    ) -> Result<(), &'static str> {
        let (mut directory, mut end) = (InodeId::ROOT, 0);
        for name in names(path) {
            end += 1 + name.len();
            let (is_last, entry) = (end == path.len(), || Entry { directory, name: name.into() });
            let is_directory = !is_last || matches!(packed, Packed::Directory(_));
            directory = match self.visible.find(directory, name.as_bytes()) {
                Some(inode) if self.visible[inode].entries().is_some() != is_directory => {
                    return Err(&path[..end]);
                }
                Some(inode) => inode,
                None if is_last => {
                    let (content, mode) = match packed {
                        Packed::File(bytes, mode) => (Content::File(Pages::of_image(bytes)), mode),
                        Packed::Directory(mode) => (Content::Directory(BTreeMap::new()), mode),
                        Packed::Link(target) => (Content::Symlink(target.into()), 0o777),
                    };
                    self.install_as_of(entry(), content, mode, modified)
                }
                None => self.install(entry(), Content::Directory(BTreeMap::new()), 0o755),
            };
        }
        Ok(())
    }

    /// Removes the files that are still as the image has them, and the directories that this leaves empty.
    fn remove_image(&mut self) {
        self.image = None;
        for (mut path, packed, _) in std::mem::take(&mut self.image_files) {
            while let Some((parent, name)) = path.rsplit_once('/').filter(|_| !DIRECTORIES.contains(&path)) {
                if let Some((directory, inode)) =
                    self.visible.inode_at(parent).zip(self.visible.inode_at(path))
                {
                    match (&self.visible[inode].content, packed) {
                        (Content::File(pages), _) if pages.packed().is_some() => {}
                        (Content::Symlink(target), Packed::Link(own)) if **target == *own.as_bytes() => {}
                        (Content::Directory(entries), _) if entries.is_empty() => {}
                        _ => break,
                    }
                    self.apply_durably(&Change::Entries(vec![(
                        Entry { directory, name: name.into() },
                        None,
                    )]));
                }
                path = parent;
            }
        }
    }

    /// Installs the directories above a file, and returns its place in the last.
    fn install_parents(&mut self, path: &str) -> Entry {
        let mut names = names(path);
        let name = names.next_back().expect("a file's path ends in its name").into();
        Entry { directory: self.install_directories(names), name }
    }

    fn install_directories<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> InodeId {
        names.fold(InodeId::ROOT, |directory, name| {
            let existing = self.visible.find(directory, name.as_bytes());
            existing
                .filter(|&inode| self.visible[inode].entries().is_some())
                .unwrap_or_else(|| self.install_directory(Entry { directory, name: name.into() }))
        })
    }

    /// If the rest of a paused turn makes a directory there, this is that one, so that it has the files of both.
    fn install_directory(&mut self, entry: Entry) -> InodeId {
        let is_new = |inode: &Inode| inode.entries().is_some() && inode.name.is_empty();
        let later = self.unsynced.values().flat_map(|(change, _)| change.entries());
        let mut later = later.filter_map(|(made, inode)| inode.filter(|_| *made == entry));
        let Some(inode) = later.find(|inode| self.visible.inodes.get(inode).is_some_and(is_new)) else {
            return self.install(entry, Content::Directory(BTreeMap::new()), 0o755);
        };
        self.apply_durably(&Change::Entries(vec![(entry, Some(inode))]));
        inode
    }

    fn install(&mut self, entry: Entry, content: Content, mode: u32) -> InodeId {
        self.install_as_of(entry, content, mode, self.installed_at)
    }

    fn install_as_of(&mut self, entry: Entry, content: Content, mode: u32, time: Duration) -> InodeId {
        let inode = self.add_inode(Inode::new(content, mode, entry.directory, time));
        self.apply_durably(&Change::Entries(vec![(entry, Some(inode))]));
        inode
    }

    fn apply_durably(&mut self, change: &Change) {
        for tree in [&mut self.visible, &mut self.durable] {
            tree.apply(change, self.installed_at, u64::MAX);
        }
    }

    /// Shows the files as the node saw them after this many operations. Any later ones are in the rest of its turn.
    pub fn look_after<R>(&self, count: u64, look: impl FnOnce(&Tree) -> R) -> R {
        if count >= self.operations {
            return look(&self.visible);
        }
        let kept =
            self.rewound.take().filter(|it| it.later.start <= count && it.later.end == self.operations);
        let Rewound { mut tree, later } = kept.unwrap_or_else(|| {
            let mut disk = self.clone();
            disk.rewind(count);
            Rewound { tree: disk.visible, later: count..self.operations }
        });
        self.unsynced
            .range(later.start..count)
            .for_each(|(_, (change, time))| tree.apply(change, *time, u64::MAX));
        let seen = look(&tree);
        self.rewound.replace(Some(Rewound { tree, later: count..later.end }));
        seen
    }
}

impl Tree {
    /// The bytes that the node would read at this path, which may not lead through a symbolic link.
    pub(crate) fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        Some(self[self.inode_at(path)?].pages()?.read(0..u64::MAX))
    }

    /// The path of every regular file, apart from those that are still as an image has them.
    pub(crate) fn file_paths(&self) -> Vec<String> {
        self.files_below(InodeId::ROOT)
    }
}
