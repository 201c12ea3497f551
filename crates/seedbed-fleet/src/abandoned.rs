//! Removing the temporary files and directories of commands that were killed. They may hold keys.

use std::fs::{self, File};
use std::path::Path;

/// Removes those in `parent` whose names start with `prefix`, unless their commands still have them locked.
pub fn remove_abandoned(parent: &Path, prefix: &str) {
    // The next command tries again to remove what this one cannot.
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path();
        // A command locks one before it puts anything there.
        let is_filled = || match fs::read_dir(&path) {
            Ok(mut contents) => contents.next().is_some(),
            Err(_) => entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0),
        };
        if entry.file_name().to_string_lossy().starts_with(prefix)
            && is_filled()
            && File::open(&path).is_ok_and(|it| it.try_lock().is_ok())
        {
            let _ = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        }
    }
}
