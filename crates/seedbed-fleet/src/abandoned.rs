//! Removing the temporary directories of commands that were killed. They may hold keys.

use std::fs::{self, File};
use std::path::Path;

/// Removes those in `parent` whose names start with `prefix`, unless their commands still have them locked.
pub fn remove_abandoned(parent: &Path, prefix: &str) {
    // The next command tries again to remove what this one cannot.
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        // A command locks its directory before it puts anything there.
        if entry.file_name().to_string_lossy().starts_with(prefix)
            && fs::read_dir(entry.path()).is_ok_and(|mut contents| contents.next().is_some())
            && File::open(entry.path()).is_ok_and(|directory| directory.try_lock().is_ok())
        {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}
