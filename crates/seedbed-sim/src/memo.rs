//! Results of pure functions, shared among the nodes of a run and keyed on exact bytes.
//!
//! Memory is bounded by keeping two generations and dropping the older when the newer fills.

use hashbrown::HashTable;
use twox_hash::XxHash3_64;

const GENERATION_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
struct Stored {
    hash: u64,
    start: u32,
    key: u32,
    result: u32,
}

#[derive(Default)]
struct Generation {
    index: HashTable<Stored>,
    bytes: Vec<u8>,
}

impl Generation {
    #[inline]
    fn get(&self, hash: u64, key: &[u8]) -> Option<&[u8]> {
        let split = |stored: &Stored| self.bytes[stored.start as usize..].split_at(stored.key as usize);
        let stored = self.index.find(hash, |stored| stored.hash == hash && split(stored).0 == key)?;
        Some(&split(stored).1[..stored.result as usize])
    }
}

#[derive(Default)]
pub(crate) struct Memo {
    pub disabled: bool,
    newer: Generation,
    older: Generation,
}

impl Memo {
    /// Appends the key to `out`. Lengths are included, so different inputs never run together.
    #[inline]
    pub fn write_key(function: &str, inputs: &[&[u8]], out: &mut Vec<u8>) {
        for part in std::iter::once(function.as_bytes()).chain(inputs.iter().copied()) {
            out.extend_from_slice(&(part.len() as u32).to_le_bytes());
            out.extend_from_slice(part);
        }
    }

    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let hash = XxHash3_64::oneshot(key);
        self.newer.get(hash, key).or_else(|| self.older.get(hash, key))
    }

    pub fn insert(&mut self, key: &[u8], result: &[u8]) {
        let hash = XxHash3_64::oneshot(key);
        if self.disabled || self.newer.get(hash, key).is_some() {
            return;
        }
        if self.newer.bytes.len() > GENERATION_BYTES {
            self.older = std::mem::take(&mut self.newer);
        }
        let Generation { index, bytes } = &mut self.newer;
        let stored =
            Stored { hash, start: bytes.len() as u32, key: key.len() as u32, result: result.len() as u32 };
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(result);
        index.insert_unique(hash, stored, |stored| stored.hash);
    }
}
