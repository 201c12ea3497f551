//! The directories that Linux keeps in memory, each as a file system of its own.

use super::state::Disk;
use super::tree::{Content, InodeId, Tree};

const IN_MEMORY: [&str; 2] = ["/dev/shm", "/run"];

/// Whether a loss of power takes the file at this path, synced or not.
pub(crate) fn is_in_memory(path: &str) -> bool {
    IN_MEMORY.iter().any(|directory| std::path::Path::new("/").join(path).starts_with(directory))
}

impl Tree {
    /// The top directory of the file system that holds this inode. No move or link leads from one to another.
    pub fn file_system_of(&self, inode: InodeId) -> InodeId {
        let is_top = IN_MEMORY.iter().any(|path| self.inode_at(path) == Some(inode));
        if is_top { inode } else { self.inodes.get(&inode).map_or(InodeId::ROOT, |inode| inode.file_system) }
    }

    /// Whether this inode is on the disk, and so meets its faults.
    pub fn is_on_disk(&self, inode: InodeId) -> bool {
        self.file_system_of(inode) == InodeId::ROOT
    }
}

impl Disk {
    /// Empties those directories in the durable tree.
    pub(super) fn lose_memory(&mut self) {
        for top in IN_MEMORY.map(|path| self.durable.inode_at(path)).into_iter().flatten() {
            if let Some(Content::Directory(entries)) =
                self.durable.inodes.get_mut(&top).map(|top| &mut top.content)
            {
                entries.clear();
            }
        }
    }

    /// Puts back the image's files in those directories, which are empty.
    pub(super) fn restore_image_in_memory(&mut self) {
        let lost = Vec::from_iter(self.image_files.iter().copied().filter(|(path, ..)| is_in_memory(path)));
        for (path, packed, modified) in lost {
            // It fails only if the node has put a file in place of such a directory.
            _ = self.install_packed(path, packed, modified);
        }
    }
}
