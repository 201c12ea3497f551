//! Noticing that an open database's files were removed or replaced.
//!
//! Writing and syncing a file whose name is gone succeeds, and nothing of it is left after a restart.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::inspect::or_empty;
use super::journal::journals;
use crate::ledger::StoreError;

/// A database's directory and its newest journal. They are held open, so that no other file gets their inodes.
pub struct Anchor {
    path: PathBuf,
    directory: File,
    journal: Option<(u64, File)>,
}

impl Anchor {
    pub fn new(path: &Path) -> Result<Anchor, StoreError> {
        let mut anchor = Anchor { path: path.into(), directory: File::open(path)?, journal: None };
        anchor.check().map(|()| anchor)
    }

    /// Fails unless opening the database again would find the journal that is being written.
    pub fn check(&mut self) -> Result<(), StoreError> {
        if or_empty(self.holds())? {
            return Ok(());
        }
        Err(StoreError::Failed(format!("{} was emptied or replaced while in use", self.path.display())))
    }

    fn holds(&mut self) -> io::Result<bool> {
        let Some((number, newest)) = journals(&self.path)?.pop() else { return Ok(false) };
        if self.journal.as_ref().is_none_or(|(held, _)| number > *held) {
            self.journal = Some((number, File::open(&newest)?));
        }
        let (held, journal) = self.journal.as_ref().expect("it was set above");
        // fjall may have begun another journal and removed this one since they were listed.
        let has_moved_on = || Ok::<_, io::Error>(journals(&self.path)?.last().is_some_and(|it| it.0 > *held));
        Ok(is_at(&self.directory, &self.path)? && (or_empty(is_at(journal, &newest))? || has_moved_on()?))
    }
}

fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let (open, named) = (file.metadata()?, fs::metadata(path)?);
    Ok((open.dev(), open.ino()) == (named.dev(), named.ino()))
}
