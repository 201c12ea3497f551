//! A closed database as it is now, kept within its directory, so that whatever an opening does can be undone.
//!
//! Only the journals are copied. fjall changes no other file in place, so those are linked. The caller holds the
//! database's lock.

use std::path::Path;
use std::{fs, io};

use walkdir::WalkDir;

use super::journal::journals;
use super::listing::{list, or_empty};
use crate::durable::{sync_directory, sync_tree};

const WHOLE: &str = "checkpoint";
/// One that is being made or removed.
const PARTIAL: &str = "checkpoint.partial";

pub fn make(directory: &Path) -> io::Result<()> {
    let partial = directory.join(PARTIAL);
    let copy = |path: &Path| partial.join(path.strip_prefix(directory).expect("it lies within"));
    let fill = || {
        for entry in WalkDir::new(directory.join("keyspaces")) {
            let path = entry?.into_path();
            if path.is_dir() { fs::create_dir_all(copy(&path))? } else { fs::hard_link(&path, copy(&path))? }
        }
        journals(directory)?.iter().try_for_each(|(_, path)| fs::copy(path, copy(path)).map(drop))?;
        sync_tree(&partial)
    };
    fill().inspect_err(|_| drop(fs::remove_dir_all(&partial)))?;
    fs::rename(&partial, directory.join(WHOLE))?;
    sync_directory(directory)
}

/// Goes back to the checkpoint, if there is one. It takes no room, and can be done again if it is cut short.
pub fn go_back(directory: &Path) -> io::Result<()> {
    for kept in list(&directory.join(WHOLE))? {
        let path = directory.join(kept.file_name().expect("it has a name"));
        if kept.is_dir() {
            or_empty(fs::remove_dir_all(&path))?;
        }
        fs::rename(kept, path)?;
    }
    discard(directory)
}

/// Must come before the first write, which going back would undo.
pub fn discard(directory: &Path) -> io::Result<()> {
    let (whole, partial) = (directory.join(WHOLE), directory.join(PARTIAL));
    or_empty(fs::remove_dir_all(&partial))?;
    if whole.try_exists()? {
        fs::rename(whole, &partial)?;
        sync_directory(directory)?;
        fs::remove_dir_all(partial)?;
    }
    Ok(())
}
