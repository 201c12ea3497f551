//! Opening a database without letting fjall cut its journals.
//!
//! fjall takes a failed read of an item's third byte for a torn end, and truncates the file there. The journals that it is
//! given hold only sound batches, so any cut is wrong, and the kernel is told to refuse it. Where it cannot be told, the
//! opening has a [`checkpoint`] to go back to.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

use super::journal::{journals, may_have_item_at};
use super::{checkpoint, inspect, opening};
use crate::ledger::store_error::StoreError;

/// fjall gives a new journal this length, with the call that also cuts one.
const NEW_JOURNAL_BYTES: u64 = 64 << 20;

/// Has fjall `open` the database in `directory`, which must have been [prepared](inspect::prepare).
pub fn open(
    directory: &Path,
    open: impl FnOnce() -> fjall::Result<fjall::Database> + Send,
) -> Result<fjall::Database, StoreError> {
    let journals = journals(directory)?.into_iter().map(|(_, path)| Journal::open(path));
    let journals = journals.collect::<io::Result<Vec<_>>>()?;
    let database = opening::on_a_thread(|| {
        let is_guarded = journals.iter().all(|it| !it.has_item_at_new_length) && refuse_cuts().is_ok();
        if !is_guarded && !journals.is_empty() {
            let _lock = inspect::lock(directory)?;
            checkpoint::make(directory)?;
        }
        Ok::<_, StoreError>(open()?)
    })??;
    for Journal { path, file, length, .. } in journals {
        if file.metadata()?.len() < length {
            return Err(StoreError::Failed(format!("{} could not be read to its end", path.display())));
        }
    }
    checkpoint::discard(directory)?;
    Ok(database)
}

struct Journal {
    path: PathBuf,
    /// fjall may remove a journal that it has read.
    file: File,
    length: u64,
    /// Whether a cut could look like the making of a new journal.
    has_item_at_new_length: bool,
}

impl Journal {
    fn open(path: PathBuf) -> io::Result<Journal> {
        let file = File::open(&path)?;
        let has_item_at_new_length = may_have_item_at(&file, NEW_JOURNAL_BYTES)?;
        Ok(Journal { path, length: file.metadata()?.len(), file, has_item_at_new_length })
    }
}

/// It binds this thread for good, and those that fjall starts from it.
fn refuse_cuts() -> anyhow::Result<()> {
    let is_cut = SeccompCondition::new(1, SeccompCmpArgLen::Qword, SeccompCmpOp::Ne, NEW_JOURNAL_BYTES)?;
    refuse(libc::SYS_ftruncate, vec![SeccompRule::new(vec![is_cut])?])
}

fn refuse(call: i64, when: Vec<SeccompRule>) -> anyhow::Result<()> {
    let (rules, fail) = (BTreeMap::from([(call, when)]), SeccompAction::Errno(libc::EIO as u32));
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, fail, std::env::consts::ARCH.try_into()?)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use fjall::{AbstractTree, CompressionType};

    use super::*;
    use crate::ledger::store::durability::Durability;
    use crate::ledger::store::journal::{START_BYTES, batch_bytes, read_used};

    fn builder(directory: &Path) -> fjall::DatabaseBuilder<fjall::Database> {
        fjall::Database::builder(directory)
            .journal_compression(CompressionType::None)
            .worker_threads_unchecked(0)
    }

    fn tree(database: &fjall::Database) -> fjall::Keyspace {
        database.keyspace("0", Default::default).unwrap()
    }

    /// Writes three batches, of which the second begins at `second`. The third may get a journal of its own.
    fn write_three(directory: &Path, second: u64, is_sealed: bool) {
        let database = builder(directory).open().unwrap();
        for (key, length) in [(1, second - batch_bytes(&[1])), (2, 0), (3, 0)] {
            tree(&database).insert([key], vec![7; length as usize]).unwrap();
        }
        drop(database);
        if is_sealed {
            let mut first = read_used(&directory.join("0.jnl")).unwrap();
            let third = first.split_off((second + batch_bytes(&[1])) as usize);
            fs::write(directory.join("0.jnl"), first).and(fs::write(directory.join("1.jnl"), third)).unwrap();
        }
    }

    /// Opens the database while fjall cannot make sense of the third byte of the item at `item`, just as if reading it had
    /// failed. What it has read is then flushed, and the process may die.
    fn misread(directory: &Path, item: u64, dies: bool) {
        inspect::prepare(directory, Durability::Later).unwrap();
        let journal = File::options().write(true).open(directory.join("0.jnl")).unwrap();
        let opening = || {
            journal.write_all_at(&[0xff], item + 2).unwrap();
            let opened = builder(directory).open();
            if journal.metadata().unwrap().len() > item {
                journal.write_all_at(&[0], item + 2).unwrap();
            }
            opened.iter().for_each(|database| tree(database).tree.flush_active_memtable(0).unwrap());
            if dies { std::panic::resume_unwind(Box::new("it dies")) } else { opened }
        };
        let opened = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| open(directory, opening)));
        assert!(matches!(opened, Err(_) | Ok(Err(StoreError::Failed(_)))));
    }

    #[test]
    fn a_failed_read_at_an_opening_loses_nothing_even_if_the_process_dies() {
        let at_new_length = NEW_JOURNAL_BYTES - START_BYTES as u64;
        for (second, is_sealed, has_seccomp, dies) in [
            (100, false, true, true),
            (100, false, true, false),
            (100, true, true, true),
            (100, false, false, true),
            (100, false, false, false),
            (100, true, false, true),
            (at_new_length, false, true, true),
        ] {
            let story = move || {
                let directory = tempfile::tempdir().unwrap();
                let (directory, item) = (directory.path(), second + START_BYTES as u64);
                write_three(directory, second, is_sealed);
                (!has_seccomp).then(|| refuse(libc::SYS_seccomp, Vec::new()).unwrap());

                misread(directory, item, dies);

                // No later opening goes back on what was written after an earlier one.
                for rows in 3..5 {
                    inspect::prepare(directory, Durability::Later).unwrap();
                    let database = open(directory, || builder(directory).open()).unwrap();
                    assert_eq!(
                        tree(&database).len().unwrap(),
                        rows,
                        "{:?}",
                        (second, is_sealed, has_seccomp, dies)
                    );
                    tree(&database).insert([4], []).unwrap();
                }
            };
            std::thread::spawn(story).join().unwrap();
        }
    }
}
