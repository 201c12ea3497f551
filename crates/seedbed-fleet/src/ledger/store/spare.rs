//! Room that is held back, so that a disk which has filled can still apply a deletion.
//!
//! Another program may fill it. So may the store itself: flushes and compactions write long after their rows were let in.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{FallocateFlags, fallocate};

use super::layout::SPARE_ROOM;
use crate::durable::{create_directory, sync_directory};
use crate::ledger::disk_space::{DiskSpace, on_the_ledgers_disk};

/// Enough to open a small store again, and to write a few deletions.
const BYTES_MIN: u64 = 2 << 20;
/// Enough to flush what the log and the state can hold in memory. A small disk gives an eighth.
const BYTES_MAX: u64 = 128 << 20;

/// A file of zeros. Its space comes back when its store closes, as it does after a write has failed.
pub struct SpareRoom {
    directory: PathBuf,
    file: OnceLock<File>,
    missing_bytes: AtomicU64,
}

impl SpareRoom {
    /// Frees what a process that was killed held back in `data`, since opening the store may need it.
    pub fn new(data: &Path) -> SpareRoom {
        let (file, missing_bytes) = Default::default();
        let spare = SpareRoom { directory: on_the_ledgers_disk(data).join(SPARE_ROOM), file, missing_bytes };
        // The store can do without, and `adjust` tries again.
        let _ = spare.file();
        spare
    }

    /// The lock keeps a second process on the same data from emptying the first one's file.
    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        create_directory(&self.directory)?;
        let file =
            File::options().write(true).create(true).truncate(false).open(self.directory.join("zeros"))?;
        file.try_lock()?;
        file.set_len(0)?;
        file.sync_all()?;
        sync_directory(&self.directory)?;
        Ok(self.file.get_or_init(|| file))
    }

    /// Follows the `stored` bytes, which bound what a flush or a deletion can write. It never makes the disk low.
    pub fn adjust(&self, stored: u64, space: &DiskSpace) -> io::Result<()> {
        let wanted =
            (BYTES_MIN + stored).next_multiple_of(BYTES_MIN).min(BYTES_MAX).min(space.total_bytes / 8);
        let file = self.file()?;
        let held = file.metadata()?.len();
        let left = DiskSpace { free_bytes: (space.free_bytes + held).saturating_sub(wanted), ..*space };
        let is_missing = held == 0 && !left.has_room_for_sweeps();
        self.missing_bytes.store(if is_missing { wanted } else { 0 }, Ordering::Relaxed);
        if wanted < held {
            file.set_len(wanted)?;
        } else if wanted > held && left.has_room_for_sweeps() {
            fallocate(file, FallocateFlags::empty(), 0, wanted)?;
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> u64 {
        self.file.get().and_then(|file| file.metadata().ok()).map_or(0, |it| it.len())
    }

    /// Frees all the room, if that is at least `bytes`, and returns whether it did.
    pub fn give_up(&self, bytes: u64) -> bool {
        let Some(file) = self.file.get() else { return false };
        let held = self.held_bytes();
        let is_freed = held >= bytes && file.set_len(0).is_ok();
        if is_freed {
            self.missing_bytes.store(held, Ordering::Relaxed);
        }
        is_freed
    }

    /// The room that could not be held back. It is for deletions all the same, so it does not count as free.
    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for SpareRoom {
    fn drop(&mut self) {
        // If this fails, the next opening tries again.
        let _ = self.file.get().map(|file| file.set_len(0));
    }
}
