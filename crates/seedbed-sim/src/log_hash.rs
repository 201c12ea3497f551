//! The hash of the event log. `docs/internals/simulator.md` states the encoding.
//!
//! Each entry is 32 bytes, and entries are fed to BLAKE3 in large blocks, where it is fastest.
//! Bytes of any length (payloads, events) enter an entry as their XXH3-64.

use seedbed_format::{Checkpoint, Digest};
use twox_hash::XxHash3_64;

const ENTRY: usize = 32;
const BLOCK_ENTRIES: usize = 1024;
const CHECKPOINTS_MAX: usize = 16;

#[inline]
pub(crate) fn fold(seed: u64, bytes: &[u8]) -> u64 {
    crate::dice::mix(XxHash3_64::oneshot(bytes), seed)
}

pub(crate) struct LogHash {
    hasher: blake3::Hasher,
    block: Vec<[u8; ENTRY]>,
    entries: u64,
    checkpoints: Vec<Checkpoint>,
    /// Entries between checkpoints. It doubles whenever there are too many.
    stride: u64,
}

impl LogHash {
    pub fn new() -> Self {
        Self {
            hasher: blake3::Hasher::new(),
            block: Vec::with_capacity(BLOCK_ENTRIES),
            entries: 0,
            checkpoints: Vec::new(),
            stride: BLOCK_ENTRIES as u64,
        }
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    #[inline]
    pub fn push(&mut self, words: [u64; 4]) {
        let mut entry = [0; ENTRY];
        entry.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        self.block.push(entry);
        self.entries += 1;
        if self.block.len() == BLOCK_ENTRIES {
            self.flush();
        }
    }

    #[cold]
    fn flush(&mut self) {
        self.hasher.update(self.block.as_flattened());
        self.block.clear();
        if !self.entries.is_multiple_of(self.stride) {
            return;
        }
        self.checkpoints.push(self.checkpoint());
        if self.checkpoints.len() == CHECKPOINTS_MAX {
            self.stride *= 2;
            self.checkpoints.retain(|checkpoint| checkpoint.events.is_multiple_of(self.stride));
        }
    }

    /// The hash of the entries so far.
    pub fn checkpoint(&self) -> Checkpoint {
        let mut hash = [0; 8];
        self.hasher.clone().update(self.block.as_flattened()).finalize_xof().fill(&mut hash);
        Checkpoint { events: self.entries, hash }
    }

    /// The hash of the log if it ends here, and its checkpoints.
    pub fn finish(&self) -> (Digest, Vec<Checkpoint>) {
        (self.hasher.clone().update(self.block.as_flattened()).finalize().into(), self.checkpoints.clone())
    }
}
