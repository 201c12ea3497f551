//! Room that is held back from other programs, so that a disk which they have filled can still apply a deletion.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

/// Enough to open a small store again, and to write a few deletions.
const BYTES_MIN: u64 = 2 << 20;

/// A file without a name. Its space comes back when its store closes, as it does after a write has failed.
#[derive(Default)]
pub struct SpareRoom {
    file: Option<File>,
    bytes: u64,
}

impl SpareRoom {
    /// Grows with the `stored` bytes, which bound what a flush or a deletion can write, up to `bytes_max`.
    pub fn grow(&mut self, data: &Path, stored: u64, bytes_max: u64) -> io::Result<()> {
        let bytes = (BYTES_MIN + stored).next_multiple_of(BYTES_MIN).min(bytes_max);
        if bytes > self.bytes {
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(tempfile::tempfile_in(data)?),
            };
            fallocate(file, FallocateFlags::empty(), 0, bytes)?;
            self.bytes = bytes;
        }
        Ok(())
    }
}
