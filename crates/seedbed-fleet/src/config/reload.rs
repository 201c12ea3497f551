//! Applying edits to a configuration file while its process runs. Only addresses, revoked keys and a longer retention
//! are applied.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;

use super::roles::read;
use crate::ledger::config::LedgerSettings;
use crate::wire::{Endpoint, Membership, Reloader};

const READ_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Edited {
    cluster: Membership,
    /// A mistake in it must not hold up a revocation.
    #[serde(default)]
    ledger: toml::Table,
}

/// Reads the file again every second, for as long as `endpoint` or a clone of it lives. A coordinator has `settings`.
pub(super) fn follow_edits(path: &Path, endpoint: &Endpoint, settings: Option<LedgerSettings>) {
    // A pipe can be read only once.
    if path.is_file() {
        let (path, reloader) = (path.to_owned(), endpoint.reloader());
        std::thread::spawn(move || reload_while_used(path, reloader, settings));
    }
}

fn reload_while_used(path: PathBuf, reloader: Reloader, settings: Option<LedgerSettings>) {
    let mut last_problem = None;
    while reloader.is_in_use() {
        std::thread::sleep(READ_INTERVAL);
        let problem = match read(&path, "file") {
            Ok(edited) => apply(edited, &reloader, settings.as_ref())
                .map(|problem| format!("{}: {problem}", path.display())),
            // A file may be deleted once it has been read, to keep its key off the disk.
            Err(error) => path.exists().then(|| error.to_string()),
        };
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::warn!("ignoring an edit: {problem}");
        }
        last_problem = problem;
    }
}

/// Says what it has not applied.
fn apply(edited: Edited, reloader: &Reloader, settings: Option<&LedgerSettings>) -> Option<String> {
    let reloaded = reloader.reload(&edited.cluster).map_err(|error| error.to_string());
    let retained = settings.map_or(Ok(()), |settings| {
        let edited = edited.ledger.try_into().map_err(|error: toml::de::Error| error.message().to_owned())?;
        match settings.take_edits(&edited).join("` and `") {
            names if names.is_empty() => Ok(()),
            names => Err(format!("this change of `{names}` needs a restart")),
        }
    });
    reloaded.and(retained).err()
}
