//! A disk in memory, which can lose power.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use crate::ledger::StoreError;
use crate::ledger::machine::rows::{Rows, Scan, Writes};
use crate::ledger::store::database::Storage;
use crate::ledger::store::durability::Durability;

/// Clones are handles on one disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct Disk(Rc<RefCell<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    synced: BTreeMap<Vec<u8>, Bytes>,
    unsynced: Writes,
}

impl Disk {
    /// Another disk with the same contents.
    pub fn copy(&self) -> Disk {
        Disk(Rc::new(RefCell::clone(&self.0)))
    }

    /// Forgets every write that was not synced.
    pub fn lose_power(&self) {
        self.0.borrow_mut().unsynced.clear();
    }

    pub(super) fn sync(&self) {
        let Contents { synced, unsynced } = &mut *self.0.borrow_mut();
        for (key, value) in std::mem::take(unsynced) {
            match value {
                Some(value) => synced.insert(key, value),
                None => synced.remove(&key),
            };
        }
    }
}

impl Storage for Disk {
    /// Nothing else runs while a view is being read, so the disk itself will do.
    type View = Disk;

    fn view(&self) -> Disk {
        self.clone()
    }

    fn write(&self, writes: Writes, durability: Durability) -> Result<(), StoreError> {
        self.0.borrow_mut().unsynced.extend(writes);
        if let Durability::Synced = durability {
            self.sync();
        }
        Ok(())
    }
}

impl Rows for Disk {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let Contents { synced, unsynced } = &*self.0.borrow();
        Ok(unsynced.get(key).cloned().unwrap_or_else(|| synced.get(key).cloned()))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let whole = self.copy();
        whole.sync();
        let rows = whole.0.take().synced.into_iter().filter(move |(key, _)| keys.contains(key));
        Box::new(rows.map(|(key, value)| Ok((key.into(), value))))
    }
}
