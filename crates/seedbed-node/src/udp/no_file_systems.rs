//! Stands in for `file_systems.rs` on systems that cannot say whether a flush of all files has worked.

use std::io::{self, ErrorKind};
use std::path::Path;

pub enum FileSystems {}

impl FileSystems {
    pub fn open(_: &Path) -> io::Result<Self> {
        Err(io::Error::new(
            ErrorKind::Unsupported,
            "only Linux reports a failed flush; turn `syncs_files` off",
        ))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        match *self {}
    }
}
