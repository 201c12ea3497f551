//! A node's disk: named values, of which a crash keeps those that a finished sync covered, and any subset of the rest.
//!
//! The values are kept beside the node, in a [`Disk`]. The world has only a [`DiskLog`] of the operations. It tells
//! the node's side how many of them are durable and, at a crash, which of the others survive.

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

    /// Keeps the writes of this boot that survive, and loses the rest.
    pub fn crash(&mut self, survivors: &Survivors) {
        self.make_durable(survivors.durable_writes);
        let unsynced = self.unsynced.drain(..).enumerate();
        let kept = unsynced.filter(|(place, _)| survivors.unsynced.binary_search(place).is_ok());
        self.durable.extend(kept.map(|(_, write)| write));
        self.durable_writes = 0;
    }
}

/// The writes of a boot that outlast it.
pub(crate) struct Survivors {
    /// How many of the first writes were durable.
    pub durable_writes: usize,
    /// The places of the others that are kept, counted from the first unsynced write, in ascending order.
    pub unsynced: Vec<usize>,
}

/// What the world knows of one boot's operations.
#[derive(Default)]
pub(crate) struct DiskLog {
    /// How many writes a finished sync has covered.
    pub durable_writes: usize,
    /// The later writes, oldest first.
    pub unsynced: Vec<Write>,
    under_way: Vec<Sync>,
}

pub(crate) struct Write {
    pub id: EventId,
    pub name: String,
    pub length: u64,
}

struct Sync {
    id: EventId,
    token: u64,
    /// How many writes came before it.
    covers: usize,
}

impl DiskLog {
    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn start_sync(&mut self, id: EventId, token: u64) {
        self.under_way.push(Sync { id, token, covers: self.durable_writes + self.unsynced.len() });
    }

    /// Makes the sync's writes durable and returns its token, unless it belongs to an earlier boot.
    pub fn finish_sync(&mut self, id: EventId) -> Option<u64> {
        let sync = self.under_way.remove(self.under_way.iter().position(|sync| sync.id == id)?);
        self.durable_writes += self.unsynced.drain(..sync.covers.saturating_sub(self.durable_writes)).len();
        Some(sync.token)
    }
}
