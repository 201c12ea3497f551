//! Making directory entries survive a power cut. Syncing a file does not sync its name.

use std::fs::{self, File};
use std::io::{self, Write};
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
    walkdir::WalkDir::new(root).into_iter().try_for_each(|entry| {
        let path = entry?.into_path();
        // Linux reports a page that it could not write only once, and tries again only if the page is written again.
        File::open(&path)?.sync_all().inspect_err(|_| drop(write_again(&path)))
    })
}

fn write_again(path: &Path) -> io::Result<()> {
    File::options().write(true).open(path)?.write_all(&fs::read(path)?)
}
