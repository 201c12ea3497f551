//! Listing a directory that may not exist.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// What is in `directory`, if it exists.
pub fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    or_empty(fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()))
}

/// The default value, in place of a file that does not exist.
pub fn or_empty<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}
