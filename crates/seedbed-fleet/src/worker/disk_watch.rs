//! Noticing that the file system of a worker's builds has stopped answering.
//!
//! A slot that waits for it is beyond every limit and cancellation, so only a thread of its own can find out.

use std::path::PathBuf;

use tokio::task::{JoinHandle, spawn_blocking};

/// A look-up hangs once it has outlasted this many checks. They are counted and not timed, since the process may be paused.
const CHECKS_MAX: u32 = 3;

pub(super) struct DiskWatch {
    directory: PathBuf,
    /// The latest look-up, and how many checks it has outlasted.
    look_up: Option<(JoinHandle<()>, u32)>,
}

impl DiskWatch {
    pub fn new(directory: PathBuf) -> DiskWatch {
        DiskWatch { directory, look_up: None }
    }

    /// Starts a look-up, unless the last has not ended.
    pub fn check(&mut self) {
        match &mut self.look_up {
            Some((task, checks)) if !task.is_finished() => *checks += 1,
            _ => {
                // No cache can answer for a new name.
                let absent = self.directory.join(format!("{:016x}", fastrand::u64(..)));
                self.look_up = Some((spawn_blocking(move || drop(absent.metadata())), 0));
            }
        }
    }

    pub fn hangs(&self) -> bool {
        self.look_up.as_ref().is_some_and(|(task, checks)| *checks >= CHECKS_MAX && !task.is_finished())
    }
}
