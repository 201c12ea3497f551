//! Noticing that an open database's files were removed, replaced or overwritten.
//!
//! Writing and syncing succeed all the same, and a restart then finds none of it, or an old copy's files around it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use fjall::{AbstractTree, Keyspace};
use rustix::fs::{Advice, fadvise};

use super::journal::{BatchEnd, Batches, batch_end, journals, read_used};
use super::listing::or_empty;
use crate::ledger::store_error::StoreError;

const WRITE_BACK_BYTES: u64 = 1 << 20;

/// A database's directory, and the place of its latest batch. They are held open, so that no other file gets their
/// inodes.
pub struct Anchor {
    path: PathBuf,
    directory: File,
    /// If this is removed, nothing keeps a second process out.
    lock: File,
    journal: Journal,
    /// What each journal held at the opening, and has been given since.
    written: BTreeMap<u64, Batches>,
    /// The number of the oldest journal at the latest check.
    oldest: u64,
}

struct Journal {
    number: u64,
    file: File,
    /// How far it has been written, and the last of those bytes.
    length: u64,
    end: Option<BatchEnd>,
}

impl Journal {
    /// fjall has either just made it, full of zeros, or cut it after its last batch.
    fn open((number, path): &(u64, PathBuf)) -> io::Result<Journal> {
        let file = File::open(path)?;
        let length = if is_unused(&file)? { 0 } else { file.metadata()?.len() };
        Ok(Journal { number: *number, end: batch_end(&file, length)?, file, length })
    }

    fn is_intact(&self) -> io::Result<bool> {
        Ok(batch_end(&self.file, self.length)? == self.end)
    }
}

impl Anchor {
    pub fn new(path: &Path) -> Result<Anchor, StoreError> {
        let journals = journals(path)?;
        let read = |(number, path): &(u64, PathBuf)| Ok((*number, Batches::of(&read_used(path)?)));
        Ok(Anchor {
            path: path.into(),
            directory: File::open(path)?,
            lock: File::open(path.join("lock"))?,
            journal: Journal::open(journals.last().ok_or_else(|| removed(path))?)?,
            written: journals.iter().map(read).collect::<io::Result<_>>()?,
            oldest: 0,
        })
    }

    /// The batches of each journal, by its number.
    pub fn written(&mut self) -> BTreeMap<u64, Batches> {
        self.written.retain(|&number, _| number >= self.oldest);
        self.written.clone()
    }

    /// Fails unless the batch of `bytes` that was just written follows the one before it.
    pub fn follow(&mut self, bytes: u64) -> Result<(), StoreError> {
        let length = self.journal.length + bytes;
        let end = batch_end(&self.journal.file, length)?;
        // This comes second, so that a copy which has not reached the earlier batch yet is found by the next check.
        if !self.journal.is_intact()? {
            return Err(overwritten(&self.path));
        }
        if end.is_some() {
            (self.journal.length, self.journal.end) = (length, end);
            return self.note_batch(bytes);
        }
        // fjall may have begun another journal.
        let number = self.journal.number + 1;
        let next = journals(&self.path)?.into_iter().find(|it| it.0 == number);
        let file = File::open(next.ok_or_else(|| overwritten(&self.path))?.1)?;
        let end = batch_end(&file, bytes)?.ok_or_else(|| overwritten(&self.path))?;
        self.journal = Journal { number, file, length: bytes, end: Some(end) };
        self.note_batch(bytes)
    }

    fn note_batch(&mut self, bytes: u64) -> Result<(), StoreError> {
        Ok(self.written.entry(self.journal.number).or_default().follow(&self.journal.file, bytes)?)
    }

    /// Has the disk start on each whole MiB of the journal that the latest batch, of `bytes`, has completed. fjall takes no
    /// write while it syncs the journal before a flush, and that is then soon over.
    pub fn start_writing_back(&self, bytes: u64) {
        let Journal { file, length, .. } = &self.journal;
        let [start, end] = [length - bytes, *length].map(|at| at - at % WRITE_BACK_BYTES);
        if let Some(length) = NonZeroU64::new(end - start) {
            // Linux answers this by writing the dirty pages, without waiting. fjall's own sync reports any failure.
            let _ = fadvise(file, start, Some(length), Advice::DontNeed);
        }
    }

    /// Fails unless opening the database again would find its `trees`, and every batch that was followed. No batch may
    /// be written meanwhile.
    pub fn check<'a>(&mut self, trees: impl Iterator<Item = &'a Keyspace>) -> Result<(), StoreError> {
        if !or_empty(self.is_in_place())? {
            return Err(removed(&self.path));
        }
        let mut is_intact = self.journal.is_intact()? && self.has_only_its_own_journals()?;
        for tree in trees {
            is_intact &= names_its_manifest(tree)?;
        }
        if is_intact { Ok(()) } else { Err(overwritten(&self.path)) }
    }

    fn is_in_place(&self) -> io::Result<bool> {
        let held = self.path.join(format!("{}.jnl", self.journal.number));
        // fjall may have begun another journal and removed this one.
        let has_moved_on =
            || Ok::<_, io::Error>(journals(&self.path)?.last().is_some_and(|it| it.0 > self.journal.number));
        Ok(is_at(&self.directory, &self.path)?
            && is_at(&self.lock, &self.path.join("lock"))?
            && (or_empty(is_at(&self.journal.file, &held))? || has_moved_on()?))
    }

    /// A copy may bring back a journal that fjall has removed, or add one that it has not reached.
    fn has_only_its_own_journals(&mut self) -> io::Result<bool> {
        let journals = journals(&self.path)?;
        let oldest = journals.first().map_or(self.oldest, |it| it.0);
        let mut is_own = std::mem::replace(&mut self.oldest, oldest) <= oldest;
        for (_, later) in journals.iter().filter(|it| it.0 > self.journal.number) {
            is_own &= is_unused(&File::open(later)?)?;
        }
        Ok(is_own)
    }
}

/// A tree's `current` file gives the number of its manifest, and changes just before the tree does.
fn names_its_manifest(tree: &Keyspace) -> io::Result<bool> {
    let least = tree.tree.current_version().id();
    let current = fs::read(tree.path().join("current"))?;
    let expected = least..=tree.tree.current_version().id() + 1;
    Ok(current.first_chunk().is_some_and(|number| expected.contains(&u64::from_le_bytes(*number))))
}

fn is_unused(journal: &File) -> io::Result<bool> {
    let mut first = [0];
    journal.read_at(&mut first, 0).map(|_| first == [0])
}

fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let (open, named) = (file.metadata()?, fs::metadata(path)?);
    Ok((open.dev(), open.ino()) == (named.dev(), named.ino()))
}

fn removed(path: &Path) -> StoreError {
    StoreError::Failed(format!("{} was emptied or replaced while in use", path.display()))
}

/// The files are now a mixture of two times, which opening them might not notice.
fn overwritten(path: &Path) -> StoreError {
    StoreError::Damaged(format!("{} was overwritten while in use", path.display()))
}
