//! What hooks remember during an attempt.

use std::cell::RefCell;
use std::collections::HashMap;

use foldhash::fast::FixedState;

use super::input::Input;
use super::switch::IS_ON;
use crate::seal::memory::heap::Heap;
use crate::seal::state::is_sealed;
use crate::seal::traps::probe::probe;

/// About how much memory a generation takes when it is full.
const GENERATION_BYTES: usize = 4 << 20;

/// Values by the exact bytes of their keys. [`table!`](crate::table) declares one.
///
/// It forgets what has not been used for long, so its memory is bounded. It finds and keeps nothing while sharing is off,
/// or outside an attempt.
pub struct Table<V>(RefCell<Generations<V>>);

// SAFETY: the cell is used only inside the seal, where a single thread runs.
unsafe impl<V> Sync for Table<V> {}

impl<V: Copy> Table<V> {
    /// # Safety
    /// It must be a static in the seal's section.
    #[doc(hidden)]
    pub const unsafe fn new() -> Self {
        Self(RefCell::new(Generations::new()))
    }

    /// The value under this key.
    pub fn get(&self, key: &impl Input) -> Option<V> {
        self.with_key(key, Generations::get).flatten()
    }

    /// Keeps a value under this key.
    pub fn insert(&self, key: &impl Input, value: V) {
        self.with_key(key, |generations| generations.insert(value));
    }

    fn with_key<R>(&self, key: &impl Input, code: impl FnOnce(&mut Generations<V>) -> R) -> Option<R> {
        let run = || {
            let generations = &mut *self.0.borrow_mut();
            generations.key.clear();
            // The compiler may pass garbage for an argument that a function never reads. That call is not shared.
            // SAFETY: writing a key only appends bytes.
            unsafe { probe(|| key.write(&mut generations.key)) }.then(|| code(generations))
        };
        (is_sealed() && IS_ON.get()).then(|| Heap::SIMULATOR.during(run)).flatten()
    }
}

/// Two maps, of which the older is dropped when the newer fills.
struct Generations<V> {
    /// The key that is being looked up or inserted.
    key: Vec<u8>,
    newer: HashMap<Box<[u8]>, V, FixedState>,
    newer_bytes: usize,
    older: HashMap<Box<[u8]>, V, FixedState>,
}

impl<V: Copy> Generations<V> {
    const fn new() -> Self {
        let [newer, older] = [FixedState::with_seed(0), FixedState::with_seed(0)];
        Self {
            key: Vec::new(),
            newer: HashMap::with_hasher(newer),
            newer_bytes: 0,
            older: HashMap::with_hasher(older),
        }
    }

    fn get(&mut self) -> Option<V> {
        self.newer.get(self.key.as_slice()).copied().or_else(|| {
            let value = self.older.remove(self.key.as_slice())?;
            self.insert(value);
            Some(value)
        })
    }

    fn insert(&mut self, value: V) {
        if self.newer_bytes > GENERATION_BYTES {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.newer_bytes = 0;
        }
        if self.newer.insert(self.key.as_slice().into(), value).is_none() {
            self.newer_bytes += self.key.len() + size_of::<(Box<[u8]>, V)>();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_in_use_outlasts_those_that_are_not() {
        let mut table = Generations::new();
        let key = |number: u8| vec![number; GENERATION_BYTES / 4];
        for number in 0..20 {
            table.key = key(number);
            table.insert(number);
            table.key = key(0);
            assert_eq!(table.get(), Some(0));
        }
        table.key = key(1);
        assert_eq!(table.get(), None);
        assert!(table.newer.len() + table.older.len() <= 8);
    }
}
