//! Getting a database's files ready for fjall, and finding the damage that it would not report as such.
//!
//! It sizes allocations by counts that it has not yet checked, and panics at some of what only a compaction reads. So
//! one flipped bit could abort the process at every start, and no repair would ever begin.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use super::checkpoint;
use super::durability::Durability;
use super::journal::{self, journals};
use super::listing::{list, or_empty};
use super::manifest::{Manifest, has_absurd_sections, trees};
use super::settings::{self, SETTINGS_TREE};
use crate::ledger::store_error::StoreError;

/// Checks the database in `directory`, whose batches are written with `durability`, and leaves its journals durable,
/// with only their sound batches. Damaged files are left as they are.
pub fn prepare(directory: &Path, durability: Durability) -> Result<(), StoreError> {
    let damaged = |file: &Path| StoreError::Damaged(format!("{} is missing or corrupt", file.display()));
    let _lock = lock(directory)?;
    checkpoint::go_back(directory)?;
    let (trees, journals) = (trees(directory)?, journals(directory)?);
    let version = directory.join("version");
    if trees.is_empty() {
        // A creation that was cut short leaves files that fjall can neither open nor replace.
        for (_, path) in &journals {
            if !journal::read_used(path)?.is_empty() {
                return Err(damaged(&directory.join("keyspaces")));
            }
        }
        let mut files = [version].into_iter().chain(journals.into_iter().map(|(_, path)| path));
        files.try_for_each(|path| or_empty(fs::remove_file(path)))?;
        return Ok(());
    }
    // fjall would take the directory for a new one, and fail for ever on the files that are in its way.
    if !version.try_exists()? {
        return Err(damaged(&version));
    }
    // fjall would number its writes from zero again, and the rows in its tables would come back as the later ones.
    if journals.is_empty() {
        return Err(damaged(&directory.join("*.jnl")));
    }
    if let Some(file) = trees.par_iter().find_map_first(|tree| damaged_file(tree, &journals[0].1).transpose())
    {
        return Err(damaged(&file?));
    }
    for (index, (_, path)) in journals.iter().enumerate() {
        let contents = journal::read_used(path)?;
        if durability == Durability::Synced && journal::has_hole(&contents) {
            return Err(damaged(path));
        }
        let batches = journal::sound_batches(&contents, index + 1 == journals.len());
        journal::write_again(path, batches.ok_or_else(|| damaged(path))?)?;
    }
    trees.iter().try_for_each(|tree| remove_unlisted(tree))?;
    // The old settings work too, and the room for the new ones may only come as the state is opened.
    if Manifest::current(&directory.join(SETTINGS_TREE))?.is_some()
        && let Err(error) = settings::update(directory)
    {
        tracing::warn!(
            "cannot update the settings of {} until it is next opened: {error}",
            directory.display()
        );
    }
    Ok(())
}

/// Removes what a compaction that failed has left, which may be all the room that there was.
fn remove_unlisted(tree: &Path) -> io::Result<()> {
    let Some(manifest) = Manifest::current(tree)? else { return Ok(()) };
    let contents = manifest.contents()?;
    let listed = BTreeSet::from_iter(contents.files().map(|file| &file.path));
    stored_files(tree)?.iter().filter(|file| !listed.contains(file)).try_for_each(fs::remove_file)
}

fn stored_files(tree: &Path) -> io::Result<Vec<PathBuf>> {
    let files = [list(&tree.join("tables"))?, list(&tree.join("blobs"))?].concat();
    Ok(files.into_iter().filter(|path| path.is_file()).collect())
}

/// Whether no row was ever written to the database in `directory`.
pub fn is_unused(directory: &Path) -> io::Result<bool> {
    let mut is_unused = true;
    for (_, path) in journals(directory)? {
        is_unused &= journal::read_used(&path)?.is_empty();
    }
    for tree in trees(directory)? {
        is_unused &= tree.ends_with(SETTINGS_TREE) || list(&tree.join("tables"))?.is_empty();
    }
    Ok(is_unused)
}

/// Takes fjall's own lock, so that files which another process is writing are neither judged nor touched.
pub fn lock(directory: &Path) -> Result<Option<File>, StoreError> {
    // fjall would take a missing one for damage.
    let opened = File::options().append(true).create(true).open(directory.join("lock"));
    let Some(file) = or_empty(opened.map(Some))? else { return Ok(None) };
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Err(fjall::Error::Locked.into()),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Large values are not read here, since every row is checked once the database is open.
fn damaged_file(tree: &Path, oldest_journal: &Path) -> io::Result<Option<PathBuf>> {
    // fjall panics at such a name, and again as it unwinds.
    if tree.is_dir() && tree.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok()).is_none() {
        return Ok(Some(tree.to_owned()));
    }
    if let Some(file) = stored_files(tree)?.into_iter().find(|file| has_absurd_sections(file)) {
        return Ok(Some(file));
    }
    let Some(manifest) = Manifest::current(tree)? else { return Ok(None) };
    if !manifest.file.is_sound()? {
        let journaled_from = journal::first_sequence_number(oldest_journal)?.unwrap_or(u64::MAX);
        let is_mended = !tree.ends_with(SETTINGS_TREE) && manifest.step_back(journaled_from)?;
        return Ok((!is_mended).then_some(manifest.file.path));
    }
    let tables = manifest.contents()?.tables.into_par_iter();
    tables
        .find_map_first(|it| it.is_sound().map(|is_sound| (!is_sound).then_some(it.path)).transpose())
        .transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_looked_up_is_not_taken_for_missing() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join(SETTINGS_TREE)).unwrap();
        std::os::unix::fs::symlink("version", directory.path().join("version")).unwrap();

        assert!(matches!(prepare(directory.path(), Durability::Synced), Err(StoreError::Failed(_))));
    }
}
