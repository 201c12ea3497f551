//! Cutting off a write that a power failure tore.
//!
//! fjall drops an incomplete batch at the end of its journal, but refuses to open if a batch's end reached the
//! disk and a sector in its middle did not. That batch was never synced, so nothing was acknowledged on it.
//! Calling it damage would be wrong, and costly: a power cut that tore writes on two coordinators would leave
//! two blank disks, and stall the cluster.
//!
//! This reads the journal format of the pinned version of fjall. A test tears a real journal.

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;

use twox_hash::XxHash3_64;

use super::inspect::list;

const SECTOR_BYTES: usize = 512;

/// A tag, the number of items, and a sequence number.
const START_BYTES: usize = 1 + 4 + 8;
/// A tag, a type, a compression, a keyspace, and the lengths of the key, the value and the stored value.
const ITEM_BYTES: usize = 1 + 1 + 1 + 8 + 2 + 4 + 4;
const KEY_LENGTH_AT: usize = 11;
const STORED_LENGTH_AT: usize = 17;
/// A tag, a checksum of the items, and a magic number.
const END_BYTES: usize = 1 + 8 + 4;
const ITEM_TAG: u8 = 2;

/// Truncates the newest journal in `directory` before its first bad batch, if that has an unwritten sector.
/// Returns whether it did.
pub fn cut_torn_write(directory: &Path) -> io::Result<bool> {
    let number = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok();
    let journals = list(directory)?.into_iter().filter_map(|path| Some((number(&path)?, path)));
    let Some((_, path)) = journals.max() else { return Ok(false) };
    let journal = fs::read(&path)?;
    let mut start = 0;
    while let Some((end, is_sound)) = batch_at(&journal, start) {
        if !is_sound {
            let sectors =
                journal[start.next_multiple_of(SECTOR_BYTES).min(end)..end].chunks_exact(SECTOR_BYTES);
            if sectors.into_iter().all(|sector| sector != [0; SECTOR_BYTES]) {
                break;
            }
            let file = OpenOptions::new().write(true).open(path)?;
            file.set_len(start as u64)?;
            return file.sync_all().map(|()| true);
        }
        start = end;
    }
    Ok(false)
}

/// Where the batch at `start` ends, and whether it matches its checksum.
fn batch_at(journal: &[u8], start: usize) -> Option<(usize, bool)> {
    fn field<const N: usize>(journal: &[u8], at: usize) -> Option<[u8; N]> {
        journal.get(at..)?.first_chunk().copied()
    }
    let items = start + START_BYTES;
    let mut at = items;
    while *journal.get(at)? == ITEM_TAG {
        let key = u16::from_le_bytes(field(journal, at + KEY_LENGTH_AT)?);
        let value = u32::from_le_bytes(field(journal, at + STORED_LENGTH_AT)?);
        at += ITEM_BYTES + key as usize + value as usize;
    }
    let end: [u8; END_BYTES] = field(journal, at)?;
    Some((at + END_BYTES, end[1..9] == XxHash3_64::oneshot(&journal[items..at]).to_le_bytes()))
}
