//! Applying edits to a configuration file while its process runs. Only addresses and revoked keys are applied.

use std::path::{Path, PathBuf};
use std::time::Duration;

use super::roles::read_membership;
use crate::wire::{Endpoint, Reloader};

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Reads the file again every second, for as long as `endpoint` or a clone of it lives.
pub(super) fn follow_edits(path: &Path, endpoint: &Endpoint) {
    // A pipe can be read only once.
    if path.is_file() {
        let (path, reloader) = (path.to_owned(), endpoint.reloader());
        std::thread::spawn(move || reload_while_used(path, reloader));
    }
}

fn reload_while_used(path: PathBuf, reloader: Reloader) {
    let mut last_problem = None;
    while reloader.is_in_use() {
        std::thread::sleep(READ_INTERVAL);
        let problem = match read_membership(&path) {
            Ok(membership) => {
                reloader.reload(&membership).err().map(|error| format!("{}: {error}", path.display()))
            }
            // A file may be deleted once it has been read, to keep its key off the disk.
            Err(error) => path.exists().then(|| error.to_string()),
        };
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::warn!("ignoring an edit: {problem}");
        }
        last_problem = problem;
    }
}
