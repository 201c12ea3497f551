//! A node's disk: named values, of which a crash keeps only those that a finished sync covered.

use seedbed_format::EventId;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
#[repr(C)] // The first field is read after every input.
pub(crate) struct Disk {
    /// Writes that are not durable yet, oldest first.
    unsynced: VecDeque<(String, Vec<u8>)>,
    durable: BTreeMap<String, Vec<u8>>,
    /// How many writes of this boot have become durable.
    settled: usize,
    syncs: Vec<Sync>,
}

struct Sync {
    id: EventId,
    token: u64,
    /// How many writes of this boot came before it.
    covers: usize,
}

impl Disk {
    pub fn read(&self, name: &str) -> Option<&[u8]> {
        let latest = self.unsynced.iter().rfind(|(written, _)| written == name).map(|(_, value)| value);
        latest.or_else(|| self.durable.get(name)).map(Vec::as_slice)
    }

    pub fn write(&mut self, name: &str, value: &[u8]) {
        self.unsynced.push_back((name.into(), value.into()));
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn start_sync(&mut self, id: EventId, token: u64) {
        self.syncs.push(Sync { id, token, covers: self.settled + self.unsynced.len() });
    }

    /// Makes the sync's writes durable and returns its token, unless a crash came first.
    pub fn finish_sync(&mut self, id: EventId) -> Option<u64> {
        let sync = self.syncs.remove(self.syncs.iter().position(|sync| sync.id == id)?);
        let count = sync.covers.saturating_sub(self.settled);
        self.durable.extend(self.unsynced.drain(..count));
        self.settled += count;
        Some(sync.token)
    }

    pub fn crash(&mut self) {
        *self = Self { durable: std::mem::take(&mut self.durable), ..Self::default() };
    }
}
