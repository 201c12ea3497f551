//! Keeps a second command out of a folder, where its reports would replace the first one's.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::exit::BadInput;

/// A locked file in the folder. The folder's own lock is left to programs such as `flock`.
pub struct Claim {
    path: PathBuf,
    /// Some network file systems have no locks.
    locked: Option<File>,
}

impl Claim {
    pub fn take(folder: &Path) -> anyhow::Result<Self> {
        let path = folder.join(".seedbed-lock");
        loop {
            let file = File::options().create(true).append(true).open(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    return Err(
                        BadInput("another command is using it; give each its own --out".into()).into()
                    );
                }
                Err(TryLockError::Error(_)) => return Ok(Self { path, locked: None }),
                Ok(()) if file.metadata()?.nlink() > 0 => return Ok(Self { path, locked: Some(file) }),
                // A command that was ending has removed this one.
                Ok(()) => {}
            }
        }
    }

    pub fn is_locked(&self) -> bool {
        self.locked.is_some()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
