//! What must be done to fjall's journals before it can be trusted with them.
//!
//! fjall cuts a journal at the first thing that it cannot read, with no error, whatever follows. It refuses to open
//! only if a batch's end reached the disk and a sector in its middle did not. Neither answer is always right, so
//! the store decides where each journal ends:
//!
//! - A batch that was torn by a power cut was never synced, so nothing was acknowledged on it. Calling it damage
//!   would be costly: a power cut that tore writes on two coordinators would leave two blank disks, and stall the
//!   cluster.
//! - Where each batch is synced before the next is written, one that has a sound batch after it was not torn.
//! - A read that fails says nothing of what is stored.
//!
//! This reads the journal format of the pinned version of fjall. Tests tear and damage real journals.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_64;

use super::listing::list;

const SECTOR_BYTES: usize = 512;

/// A tag, the number of items, and a sequence number.
pub const START_BYTES: usize = 1 + 4 + 8;
/// A tag, a type, a compression, a keyspace, and the lengths of the key, the value and the stored value.
const ITEM_BYTES: usize = 1 + 1 + 1 + 8 + 2 + 4 + 4;
const KEY_LENGTH_AT: usize = 11;
const STORED_LENGTH_AT: usize = 17;
/// A tag, a checksum of the items, and a magic number.
const END_BYTES: usize = 1 + 8 + 4;
const START_TAG: u8 = 1;
const SEQUENCE_NUMBER_AT: usize = 5;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;

/// The last bytes of a batch, which hold its checksum.
pub type BatchEnd = [u8; END_BYTES];

/// The size of a batch whose items' keys and values have these sizes together.
pub fn batch_bytes(items: &[usize]) -> u64 {
    (START_BYTES + items.iter().map(|bytes| ITEM_BYTES + bytes).sum::<usize>() + END_BYTES) as u64
}

/// The end of the batch that ends after `length` bytes of a journal, if one does.
pub fn batch_end(journal: &File, length: u64) -> io::Result<Option<BatchEnd>> {
    let (Some(at), mut end) = (length.checked_sub(END_BYTES as u64), [0; END_BYTES]) else { return Ok(None) };
    match journal.read_exact_at(&mut end, at) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| is_end(&end).then_some(end)),
    }
}

/// Whether the bytes at `at` are like the start of an item, which is not compressed, and whose keyspace has a small number.
pub fn may_have_item_at(journal: &File, at: u64) -> io::Result<bool> {
    let mut start = [0; KEY_LENGTH_AT];
    match journal.read_exact_at(&mut start, at) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| matches!(start, [ITEM_TAG, _, 0, _, _, 0, 0, 0, 0, 0, 0])),
    }
}

fn is_end(end: &BatchEnd) -> bool {
    end[0] == END_TAG && end.ends_with(b"FJL\x03")
}

/// The journals in `directory` with their numbers, oldest first.
pub fn journals(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let number = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok();
    let mut journals: Vec<_> =
        list(directory)?.into_iter().filter_map(|it| Some((number(&it)?, it))).collect();
    journals.sort_unstable();
    Ok(journals)
}

/// A journal without the zeros that fill its unused end.
pub fn read_used(path: &Path) -> io::Result<Vec<u8>> {
    let mut journal = fs::read(path)?;
    let sectors = journal.chunks(SECTOR_BYTES).rposition(|sector| sector != [0; SECTOR_BYTES]);
    journal.truncate(sectors.map_or(0, |last| (last + 1) * SECTOR_BYTES));
    journal.truncate(journal.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    Ok(journal)
}

/// Writes a journal's sound `batches` over it, cuts off the rest, and syncs it. Linux takes a page to be clean once writing it
/// has failed, so after a failed sync the page cache holds bytes that the disk lacks, and that no later sync would write.
pub fn write_again(path: &Path, batches: &[u8]) -> io::Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    file.write_all_at(batches, 0)?;
    file.set_len(batches.len() as u64)?;
    file.sync_all()
}

/// The sequence number of a journal's first batch, if that is sound.
pub fn first_sequence_number(path: &Path) -> io::Result<Option<u64>> {
    let journal = read_used(path)?;
    let number = field(&journal, SEQUENCE_NUMBER_AT).map(u64::from_le_bytes);
    Ok(number.filter(|_| matches!(batch_at(&journal, 0), Some((_, true)))))
}

/// The sound batches with which a journal begins.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Batches {
    pub length: u64,
    /// The sum of the hashes of their starts, which their own checksums do not cover.
    starts: u64,
}

impl Batches {
    pub fn of(journal: &[u8]) -> Batches {
        let mut batches = Batches::default();
        while let Some((end, true)) = batch_at(journal, batches.length as usize) {
            let start = batches.length as usize;
            batches.add(&journal[start..][..START_BYTES], (end - start) as u64);
        }
        batches
    }

    /// Adds the batch of `bytes` that has just been written after these.
    pub fn follow(&mut self, journal: &File, bytes: u64) -> io::Result<()> {
        let mut start = [0; START_BYTES];
        journal.read_exact_at(&mut start, self.length).map(|()| self.add(&start, bytes))
    }

    fn add(&mut self, start: &[u8], bytes: u64) {
        self.starts = self.starts.wrapping_add(XxHash3_64::oneshot(start));
        self.length += bytes;
    }
}

/// Whether a sound batch follows one that is not.
pub fn has_hole(journal: &[u8]) -> bool {
    let number_at = |start| field(journal, start + SEQUENCE_NUMBER_AT).map(u64::from_le_bytes);
    let (mut start, mut latest) = (0, None);
    while let Some((end, true)) = batch_at(journal, start) {
        (start, latest) = (end, number_at(start));
    }
    // After a crash, some file systems show an older journal's blocks in place of those that were not written.
    (start..journal.len())
        .any(|at| matches!(batch_at(journal, at), Some((_, true))) && number_at(at) > latest)
}

/// The sound batches with which a journal begins, unless the next was written to its end and does not match its checksum. In the
/// journal that `is_newest`, such a one may have an unwritten sector.
pub fn sound_batches(journal: &[u8], is_newest: bool) -> Option<&[u8]> {
    let start = Batches::of(journal).length as usize;
    let has_end = |end: &usize| field(journal, end - END_BYTES).is_some_and(|it| is_end(&it));
    let is_torn = |end: usize| {
        let mut sectors =
            journal[start.next_multiple_of(SECTOR_BYTES).min(end)..end].chunks_exact(SECTOR_BYTES);
        is_newest && sectors.any(|sector| sector == [0; SECTOR_BYTES])
    };
    batch_at(journal, start)
        .map(|(end, _)| end)
        .filter(has_end)
        .is_none_or(is_torn)
        .then(|| &journal[..start])
}

/// Where the batch at `start` ends, and whether it matches its checksum.
fn batch_at(journal: &[u8], start: usize) -> Option<(usize, bool)> {
    journal.get(start).filter(|&&tag| tag == START_TAG)?;
    let items = start + START_BYTES;
    let mut at = items;
    while *journal.get(at)? == ITEM_TAG {
        let key = u16::from_le_bytes(field(journal, at + KEY_LENGTH_AT)?);
        let value = u32::from_le_bytes(field(journal, at + STORED_LENGTH_AT)?);
        at += ITEM_BYTES + key as usize + value as usize;
    }
    let end: BatchEnd = field(journal, at)?;
    let checksum = || XxHash3_64::oneshot(&journal[items..at]).to_le_bytes();
    Some((at + END_BYTES, is_end(&end) && end[1..9] == checksum()))
}

fn field<const N: usize>(journal: &[u8], at: usize) -> Option<[u8; N]> {
    journal.get(at..)?.first_chunk().copied()
}
