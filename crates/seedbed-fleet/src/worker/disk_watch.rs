//! Noticing that the file system of a worker's builds has stopped answering.
//!
//! A slot that waits for it is beyond every limit and cancellation, so only a thread of its own can find out. A build that
//! waits for one of its own pages does reach its limit, and looks like a run that hangs.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use seedbed_format::protocol::Usage;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::protocol::work::JobResult;

/// It hangs once no look-up has ended for this many checks. They are counted and not timed, since the process may be paused.
const CHECKS_MAX: u32 = 3;

/// The file system that has the builds.
pub(super) struct Disk {
    directory: PathBuf,
    /// How many checks have found it hanging.
    hangs: AtomicU64,
    /// How many checks there have been since a look-up ended, be it a slot's or the watch's.
    silent_checks: AtomicU32,
}

impl Disk {
    /// Executes a job. If that does not finish, and the file system has hung meanwhile or hangs now, it uses no try.
    pub fn watching(&self, job: impl FnOnce() -> JobResult) -> JobResult {
        let hangs = self.hangs.load(Ordering::Relaxed);
        let result = job();
        let Some(reason) = result.why_unfinished() else { return result };
        self.look_up();
        if self.hangs.load(Ordering::Relaxed) == hangs {
            return result;
        }
        JobResult::unfinished(format!("the worker's file system hung: {reason}"), false)
            .having_used(Usage { cpu: result.cpu(), ..Usage::default() }, Usage::default())
    }

    fn look_up(&self) {
        // No cache can answer for a new name.
        drop(self.directory.join(format!("{:016x}", fastrand::u64(..))).metadata());
        self.silent_checks.store(0, Ordering::Relaxed);
    }
}

pub(super) struct DiskWatch {
    pub disk: Arc<Disk>,
    /// The latest look-up.
    look_up: Option<JoinHandle<()>>,
}

impl DiskWatch {
    pub fn new(directory: PathBuf) -> DiskWatch {
        DiskWatch { disk: Disk { directory, hangs: 0.into(), silent_checks: 0.into() }.into(), look_up: None }
    }

    /// Starts a look-up, unless the last has not ended.
    pub fn check(&mut self) {
        match &mut self.look_up {
            Some(task) if !task.is_finished() => _ = self.disk.silent_checks.fetch_add(1, Ordering::Relaxed),
            _ => {
                let disk = self.disk.clone();
                disk.silent_checks.store(0, Ordering::Relaxed);
                self.look_up = Some(spawn_blocking(move || disk.look_up()));
            }
        }
        self.disk.hangs.fetch_add(self.hangs().into(), Ordering::Relaxed);
    }

    pub fn hangs(&self) -> bool {
        self.disk.silent_checks.load(Ordering::Relaxed) >= CHECKS_MAX
    }
}
