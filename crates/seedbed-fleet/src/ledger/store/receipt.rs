//! A note of how many batches a database has synced, kept outside its journal.
//!
//! A journal whose end is damaged or gone looks like one whose last write a power cut tore. The receipt tells them
//! apart. It is written after each sync, so it can be behind the journal but never ahead. Only a lone coordinator syncs
//! it too. With peers, a disk that has lost writes unnoticed is an old copy, and catches up.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use twox_hash::XxHash3_64;

use crate::ledger::store_error::StoreError;

pub struct Receipt {
    file: File,
    batches: u64,
    pub is_synced: bool,
}

impl Receipt {
    /// Fails if the database in `directory`, which has `batches`, has synced more than that.
    pub fn open(directory: &Path, batches: u64) -> Result<Receipt, StoreError> {
        let path = directory.join("receipt");
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut stored = [0; 16];
        file.read_at(&mut stored, 0)?;
        let synced = u64::from_le_bytes(*stored.first_chunk().expect("it is longer"));
        // One that is new or torn says nothing.
        if stored[..] == encode(synced) && synced > batches {
            let (lost, directory) = (synced - batches, directory.display());
            return Err(StoreError::Damaged(format!("{directory} lacks its last {lost} synced writes")));
        }
        Ok(Receipt { file, batches, is_synced: false })
    }

    /// The number of the next batch, which that batch must store.
    pub fn next(&self) -> u64 {
        self.batches + 1
    }

    /// Notes that the next batch has been synced.
    pub fn advance(&mut self) -> io::Result<()> {
        self.batches += 1;
        self.file.write_all_at(&encode(self.batches), 0)?;
        if self.is_synced { self.file.sync_data() } else { Ok(()) }
    }
}

fn encode(batches: u64) -> Vec<u8> {
    [batches, XxHash3_64::oneshot(&batches.to_le_bytes())].map(u64::to_le_bytes).concat()
}
