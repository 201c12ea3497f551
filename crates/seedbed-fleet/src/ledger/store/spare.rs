//! Room that is held back, so that a disk which has filled can still apply a deletion.
//!
//! Another program may fill it. So may the store itself: flushes and compactions write long after their rows were let in.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{FallocateFlags, fallocate};

use super::DiskSpace;

/// Enough to open a small store again, and to write a few deletions.
const BYTES_MIN: u64 = 2 << 20;
/// Enough to flush what the log and the state can hold in memory. A small disk gives an eighth.
const BYTES_MAX: u64 = 128 << 20;

/// A file without a name. Its space comes back when its store closes, as it does after a write has failed.
#[derive(Default)]
pub struct SpareRoom {
    file: OnceLock<File>,
    missing_bytes: AtomicU64,
}

impl SpareRoom {
    /// Follows the `stored` bytes, which bound what a flush or a deletion can write. It never makes the disk low.
    pub fn adjust(&self, data: &Path, stored: u64, space: &DiskSpace) -> io::Result<()> {
        let wanted =
            (BYTES_MIN + stored).next_multiple_of(BYTES_MIN).min(BYTES_MAX).min(space.total_bytes / 8);
        let held = self.file.get().map_or(Ok(0), |file| file.metadata().map(|it| it.len()))?;
        let left = DiskSpace { free_bytes: (space.free_bytes + held).saturating_sub(wanted), ..*space };
        let is_missing = held == 0 && !left.has_room_for_sweeps();
        self.missing_bytes.store(if is_missing { wanted } else { 0 }, Ordering::Relaxed);
        match self.file.get() {
            Some(file) if wanted < held => file.set_len(wanted),
            _ if wanted == held || !left.has_room_for_sweeps() => Ok(()),
            Some(file) => Ok(fallocate(file, FallocateFlags::empty(), 0, wanted)?),
            None => {
                let file = tempfile::tempfile_in(data)?;
                Ok(fallocate(self.file.get_or_init(|| file), FallocateFlags::empty(), 0, wanted)?)
            }
        }
    }

    /// The room that could not be held back. It is for deletions all the same, so it does not count as free.
    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes.load(Ordering::Relaxed)
    }
}
