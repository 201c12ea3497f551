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
        let tops = IN_MEMORY.map(|path| self.inode_at(path));
        self.upwards_from(inode).find(|&above| tops.contains(&Some(above))).unwrap_or(InodeId::ROOT)
    }
}

impl Disk {
    /// Empties those directories in the durable tree. An image that has files there is installed again.
    pub(super) fn lose_memory(&mut self) {
        for top in IN_MEMORY.map(|path| self.durable.inode_at(path)).into_iter().flatten() {
            if let Some(Content::Directory(entries)) =
                self.durable.inodes.get_mut(&top).map(|top| &mut top.content)
            {
                entries.clear();
            }
        }
        self.image.take_if(|_| self.image_paths.iter().any(|path| is_in_memory(path)));
    }
}
