//! Syncing a tree's `blobs/` directory, which lsm-tree 3.1.10 forgets to do.
//!
//! It creates a blob file, names it in a new manifest, and then deletes the journal or the older blob files that
//! held the same values. If a power cut loses the new file's name, the database cannot be opened. The directory
//! must therefore be synced before each manifest is written, on fjall's own threads. The only code of ours that
//! those call at that point is the logger, so this module is the process's logger.
//!
//! lsm-tree 3.1.14 syncs the directory itself. Delete this module when moving to it.

use std::path::Path;
use std::sync::LazyLock;

use log::{Level, LevelFilter, Log, Metadata, Record};

use crate::durable::sync_directory;
use crate::ledger::StoreError;

/// This module logs one line, "Persisting version N in DIRECTORY", before it writes a manifest.
const MANIFEST_WRITER: &str = "lsm_tree::version::persist";

/// Makes sure that the blob directories under `database` will be synced.
pub fn enable_for(database: &Path) -> Result<(), StoreError> {
    static INSTALLED: LazyLock<bool> = LazyLock::new(|| log::set_logger(&BlobSync).is_ok());
    if !*INSTALLED {
        return Err(StoreError::Unusable(
            "the ledger cannot run in a process that has set a `log` logger".into(),
        ));
    }
    if std::path::absolute(database)?.to_str().is_none() {
        return Err(StoreError::Unusable(format!("move {} to a path that is UTF-8", database.display())));
    }
    log::set_max_level(LevelFilter::Trace);
    Ok(())
}

struct BlobSync;

impl Log for BlobSync {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.target() == MANIFEST_WRITER || metadata.level() <= Level::Warn
    }

    fn log(&self, record: &Record) {
        if record.target() == MANIFEST_WRITER {
            let line = record.args().to_string();
            let (_, tree) = line.split_once(" in ").expect("the pinned lsm-tree names the directory");
            let blobs = Path::new(tree).join("blobs");
            if blobs.exists() {
                // A panic is the only way to keep the manifest from being written.
                sync_directory(&blobs)
                    .unwrap_or_else(|error| panic!("cannot sync {}: {error}", blobs.display()));
            }
        } else if record.level() <= Level::Warn {
            tracing::debug!("{}: {}", record.target(), record.args());
        }
    }

    fn flush(&self) {}
}
