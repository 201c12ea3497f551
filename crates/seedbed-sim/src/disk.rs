//! A node's disk: named values, of which a crash keeps only those that a finished sync covered.
//!
//! The values are kept beside the node, in a [`Disk`]. The world only counts the writes, in [`Syncs`], and tells the
//! node's side how many of them are durable.

use seedbed_format::EventId;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Disk {
    durable: BTreeMap<String, Vec<u8>>,
    /// How many writes of this boot are among the durable values.
    durable_writes: usize,
    /// The later writes, oldest first.
    unsynced: VecDeque<(String, Vec<u8>)>,
}

impl Disk {
    pub fn read(&self, name: &str) -> Option<&[u8]> {
        let latest = self.unsynced.iter().rfind(|(written, _)| written == name).map(|(_, value)| value);
        latest.or_else(|| self.durable.get(name)).map(Vec::as_slice)
    }

    pub fn write(&mut self, name: &str, value: &[u8]) {
        self.unsynced.push_back((name.into(), value.into()));
    }

    /// Makes the first `writes` of this boot durable.
    #[inline]
    pub fn make_durable(&mut self, writes: usize) {
        if writes > self.durable_writes {
            self.durable.extend(self.unsynced.drain(..writes - self.durable_writes));
            self.durable_writes = writes;
        }
    }

    /// Keeps the first `kept` writes of this boot, and loses the rest.
    pub fn crash(&mut self, kept: usize) {
        self.make_durable(kept);
        self.unsynced.clear();
        self.durable_writes = 0;
    }
}

/// What the world knows of one boot's writes.
#[derive(Default)]
pub(crate) struct Syncs {
    pub writes: usize,
    /// How many of the writes a finished sync has covered.
    pub durable_writes: usize,
    under_way: Vec<Sync>,
}

struct Sync {
    id: EventId,
    token: u64,
    /// How many writes came before it.
    covers: usize,
}

impl Syncs {
    pub fn has_unsynced(&self) -> bool {
        self.writes > self.durable_writes
    }

    pub fn start_sync(&mut self, id: EventId, token: u64) {
        self.under_way.push(Sync { id, token, covers: self.writes });
    }

    /// Makes the sync's writes durable and returns its token, unless it belongs to an earlier boot.
    pub fn finish_sync(&mut self, id: EventId) -> Option<u64> {
        let sync = self.under_way.remove(self.under_way.iter().position(|sync| sync.id == id)?);
        self.durable_writes = self.durable_writes.max(sync.covers);
        Some(sync.token)
    }
}
