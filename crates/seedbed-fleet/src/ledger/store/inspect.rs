//! Getting a database's files ready for fjall, and finding the damage that it would not report as such.
//!
//! It sizes allocations by counts that it has not yet checked, and panics at some of what only a compaction reads. So
//! one flipped bit could abort the process at every start, and no repair would ever begin. This reads the file formats
//! of the pinned versions of lsm-tree and sfa.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use twox_hash::XxHash3_128;

use super::durability::Durability;
use super::journal::{self, journals};
use super::listing::{list, or_empty};
use crate::ledger::store_error::StoreError;

/// A magic number, two versions, a checksum, and the position and length of the table of contents.
const TRAILER_BYTES: usize = 4 + 2 + 16 + 8 + 8;
const CONTENTS_POSITION_AT: usize = 22;
/// A sound file has fewer than ten.
const SECTIONS_MAX: u32 = 1000;

/// Checks the database in `directory`, whose batches are written with `durability`, and makes its journals durable.
/// Damaged files are left as they are.
pub fn prepare(directory: &Path, durability: Durability) -> Result<(), StoreError> {
    let damaged = |file: &Path| StoreError::Damaged(format!("{} is missing or corrupt", file.display()));
    let _lock = lock(directory)?;
    let (trees, journals) = (list(&directory.join("keyspaces"))?, journals(directory)?);
    let version = directory.join("version");
    if trees.is_empty() {
        // A creation that was cut short leaves files that fjall can neither open nor replace.
        for (_, path) in &journals {
            if !journal::read_used(path)?.is_empty() {
                return Err(damaged(&directory.join("keyspaces")));
            }
        }
        let mut files = [version].into_iter().chain(journals.into_iter().map(|(_, path)| path));
        return Ok(files.try_for_each(|path| or_empty(fs::remove_file(path)))?);
    }
    // fjall would take the directory for a new one, and fail for ever on the files that are in its way.
    if !version.exists() {
        return Err(damaged(&version));
    }
    // fjall would number its writes from zero again, and the rows in its tables would come back as the later ones.
    if journals.is_empty() {
        return Err(damaged(&directory.join("*.jnl")));
    }
    if let Some(file) = trees.par_iter().find_map_first(|tree| damaged_file(tree).transpose()) {
        return Err(damaged(&file?));
    }
    for (_, path) in journals {
        let contents = journal::read_used(&path)?;
        if durability == Durability::Synced && journal::has_hole(&contents) {
            return Err(damaged(&path));
        }
        journal::write_again(&path, &contents)?;
    }
    Ok(())
}

/// Takes fjall's own lock, so that files which another process is writing are neither judged nor touched.
fn lock(directory: &Path) -> Result<Option<File>, StoreError> {
    let Some(file) = or_empty(File::open(directory.join("lock")).map(Some))? else { return Ok(None) };
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Err(fjall::Error::Locked.into()),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// A tree's `current` file gives the number and checksum of its manifest, and that gives the checksum of each table.
/// fjall ignores both.
fn damaged_file(tree: &Path) -> io::Result<Option<PathBuf>> {
    // fjall panics at such a name, and again as it unwinds.
    if tree.is_dir() && tree.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok()).is_none() {
        return Ok(Some(tree.to_owned()));
    }
    let current = or_empty(fs::read(tree.join("current")))?;
    if let Some((number, checksum)) = current.split_first_chunk() {
        let manifest = tree.join(format!("v{}", u64::from_le_bytes(*number)));
        if !checksum.starts_with(&checksum_of(&manifest)?) {
            return Ok(Some(manifest));
        }
        let found = tables_in(&manifest)?.into_par_iter().find_map_first(|(id, checksum)| {
            let table = tree.join(format!("tables/{id}"));
            checksum_of(&table).map(|actual| (actual != checksum).then_some(table)).transpose()
        });
        if found.is_some() {
            return found.transpose();
        }
    }
    let files = [list(&tree.join("tables"))?, list(&tree.join("blobs"))?].concat();
    Ok(files.into_iter().find(|file| section_count(file).is_some_and(|count| count > SECTIONS_MAX)))
}

/// A missing file counts as an empty one.
fn checksum_of(path: &Path) -> io::Result<[u8; 16]> {
    let (mut hasher, mut buffer) = (XxHash3_128::new(), vec![0; 1 << 16]);
    if let Some(mut file) = or_empty(File::open(path).map(Some))? {
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.write(&buffer[..length]);
        }
    }
    Ok(hasher.finish_128().to_le_bytes())
}

/// The id and checksum of each table that a sound manifest lists. They are in runs, and the runs in levels.
fn tables_in(manifest: &Path) -> io::Result<Vec<(u64, [u8; 16])>> {
    fn next<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        reader.read_exact(&mut bytes).map(|()| bytes)
    }
    let archive = sfa::Reader::new(manifest).map_err(io::Error::other)?;
    let section = archive.toc().section(b"tables").ok_or(io::ErrorKind::InvalidData)?;
    let (reader, mut tables) = (&mut section.buf_reader(manifest)?, Vec::new());
    for _level in 0..u8::from_le_bytes(next(reader)?) {
        for _run in 0..u8::from_le_bytes(next(reader)?) {
            for _table in 0..u32::from_le_bytes(next(reader)?) {
                let (id, _kind, checksum) = (next(reader)?, next::<1>(reader)?, next(reader)?);
                let _sequence_number = next::<8>(reader)?;
                tables.push((u64::from_le_bytes(id), checksum));
            }
        }
    }
    Ok(tables)
}

/// `None` if the file is unfinished, which is harmless, or broken in a way that fjall will report.
fn section_count(path: &Path) -> Option<u32> {
    let file = File::open(path).ok()?;
    let (mut trailer, mut contents) = ([0; TRAILER_BYTES], [0; 8]);
    file.read_exact_at(&mut trailer, file.metadata().ok()?.len().checked_sub(TRAILER_BYTES as u64)?).ok()?;
    file.read_exact_at(&mut contents, u64::from_le_bytes(*trailer[CONTENTS_POSITION_AT..].first_chunk()?))
        .ok()?;
    let count = contents.strip_prefix(b"TOC!").filter(|_| trailer.starts_with(b"SFA!"))?;
    Some(u32::from_le_bytes(*count.first_chunk()?))
}
