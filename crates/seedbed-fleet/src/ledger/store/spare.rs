//! Room that is held back, so that a disk which has filled can still apply a deletion.
//!
//! Another program may fill it. So may the store itself: flushes and compactions write long after their rows were let in.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{FallocateFlags, fallocate};

use super::DiskSpace;
use super::inspect::or_empty;
use super::layout::SPARE_ROOM;
use crate::durable::{create_directory, sync_directory};

/// Enough to open a small store again, and to write a few deletions.
const BYTES_MIN: u64 = 2 << 20;
/// Enough to flush what the log and the state can hold in memory. A small disk gives an eighth.
const BYTES_MAX: u64 = 128 << 20;

/// A file of zeros. Its space comes back when its store closes, as it does after a write has failed.
pub struct SpareRoom {
    path: PathBuf,
    file: File,
    missing_bytes: AtomicU64,
}

impl SpareRoom {
    /// Frees what a process that was killed held back in `data`, since opening the store may need it.
    pub fn new(data: &Path) -> io::Result<SpareRoom> {
        let directory = data.join(SPARE_ROOM);
        let path = directory.join("zeros");
        or_empty(fs::remove_file(&path))?;
        create_directory(&directory)?;
        let file = File::create_new(&path)?;
        sync_directory(&directory)?;
        Ok(SpareRoom { path, file, missing_bytes: AtomicU64::new(0) })
    }

    /// Follows the `stored` bytes, which bound what a flush or a deletion can write. It never makes the disk low.
    pub fn adjust(&self, stored: u64, space: &DiskSpace) -> io::Result<()> {
        let wanted =
            (BYTES_MIN + stored).next_multiple_of(BYTES_MIN).min(BYTES_MAX).min(space.total_bytes / 8);
        let held = self.file.metadata()?.len();
        let left = DiskSpace { free_bytes: (space.free_bytes + held).saturating_sub(wanted), ..*space };
        let is_missing = held == 0 && !left.has_room_for_sweeps();
        self.missing_bytes.store(if is_missing { wanted } else { 0 }, Ordering::Relaxed);
        if wanted < held {
            self.file.set_len(wanted)?;
        } else if wanted > held && left.has_room_for_sweeps() {
            fallocate(&self.file, FallocateFlags::empty(), 0, wanted)?;
        }
        Ok(())
    }

    /// The room that could not be held back. It is for deletions all the same, so it does not count as free.
    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for SpareRoom {
    fn drop(&mut self) {
        // If this fails, so does the next opening, which says why.
        let _ = fs::remove_file(&self.path);
    }
}
