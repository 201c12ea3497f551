//! Making directory entries survive a power cut. Syncing a file does not sync its name.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Makes the names in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates `directory` and its missing ancestors, durably.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&directory)?;
    directory.ancestors().skip(1).take(missing).try_for_each(sync_directory)
}

/// Makes every file under `root` durable.
pub fn sync_tree(root: &Path) -> io::Result<()> {
    walkdir::WalkDir::new(root).into_iter().try_for_each(|entry| File::open(entry?.path())?.sync_all())
}
