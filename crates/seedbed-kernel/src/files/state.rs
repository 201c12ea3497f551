//! What the kernel remembers of files, and of each open one.

use std::collections::BTreeMap;
use std::rc::Rc;

use seedbed_machine::disk::{Files as Disk, InodeId};

use super::lock_table::Locks;
use super::mappings::table::Mappings;
use super::private_mappings::PrivateMappings;
use super::sync_table::{Reported, Syncs};

/// What one boot has to do with the file system.
pub(crate) struct Files {
    pub(super) working_directory: InodeId,
    /// The permission bits that new files do not get.
    pub(super) umask: u32,
    /// How many open files use each inode. The working directory counts too. An inode without a name lives
    /// as long as it is held.
    holds: BTreeMap<InodeId, usize>,
    /// The inodes whose last hold has gone since the disk was last used.
    pub(super) unheld: Vec<InodeId>,
    /// The inodes that have been made for the machine's fixed files, by path.
    pub(super) system_files: BTreeMap<Vec<u8>, InodeId>,
    /// Whether the process is an executable from an image.
    pub runs_image: bool,
    /// The files that such a process has mapped shared. It would see no change to them.
    pub(super) shared: Vec<InodeId>,
    pub(super) private: PrivateMappings,
    pub(super) locks: Locks,
    pub(super) mappings: Mappings,
    pub(super) syncs: Syncs,
}

impl Default for Files {
    fn default() -> Self {
        Self {
            working_directory: InodeId::ROOT,
            umask: 0o022,
            holds: BTreeMap::new(),
            unheld: Vec::new(),
            system_files: BTreeMap::new(),
            runs_image: false,
            shared: Vec::new(),
            private: PrivateMappings::default(),
            locks: Locks::default(),
            mappings: Mappings::default(),
            syncs: Syncs::default(),
        }
    }
}

impl Files {
    pub(super) fn hold(&mut self, inode: InodeId) {
        *self.holds.entry(inode).or_default() += 1;
    }

    pub(super) fn holds_any(&self) -> bool {
        !self.holds.is_empty()
    }

    pub(super) fn let_go(&mut self, inode: InodeId) {
        match self.holds.get_mut(&inode) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.holds.remove(&inode);
                self.unheld.push(inode);
            }
        }
    }

    /// Frees an inode that has just lost a name, unless it has another or is held.
    pub(super) fn release_if_unused(&self, disk: &mut Disk<'_>, inode: InodeId) {
        if !self.holds.contains_key(&inode) {
            disk.release(inode);
        }
    }
}

/// An open file or directory.
pub(crate) struct OpenFile {
    pub(super) inode: InodeId,
    /// For a directory, this counts the entries of its `listing`.
    pub(super) offset: u64,
    /// A directory's names, as they were when it was read from its start.
    pub(super) listing: Vec<Vec<u8>>,
    /// A sync that is under way shares it, since the file may be closed meanwhile.
    pub(super) reported: Rc<Reported>,
}
