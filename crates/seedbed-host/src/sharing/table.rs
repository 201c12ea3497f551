//! What hooks remember during an attempt.

use std::cell::RefCell;

use seedbed_sim::generations::Generations;

use super::input::Input;
use super::switch::IS_ON;
use crate::seal::memory::heap::Heap;
use crate::seal::state::is_sealed;
use crate::seal::traps::probe::probe;

/// Values by the exact bytes of their keys. [`table!`](crate::table) declares one.
///
/// It forgets what has not been used for long, so its memory is bounded. It finds and keeps nothing while sharing is off,
/// or outside an attempt.
pub struct Table<V>(RefCell<(Generations<V>, Vec<u8>)>);

// SAFETY: the cell is used only inside the seal, where a single thread runs.
unsafe impl<V> Sync for Table<V> {}

impl<V: Copy> Table<V> {
    /// # Safety
    /// It must be a static in the seal's section.
    #[doc(hidden)]
    pub const unsafe fn new() -> Self {
        Self(RefCell::new((Generations::EMPTY, Vec::new())))
    }

    /// The value under this key.
    pub fn get(&self, key: &impl Input) -> Option<V> {
        self.with_key(key, |values, key| Some(values.get(key)?.0)).flatten()
    }

    /// Keeps a value under this key.
    pub fn insert(&self, key: &impl Input, value: V) {
        self.with_key(key, |values, key| values.insert(key, value, &[]));
    }

    fn with_key<R>(&self, key: &impl Input, code: impl FnOnce(&mut Generations<V>, &[u8]) -> R) -> Option<R> {
        let run = || {
            let (values, bytes) = &mut *self.0.borrow_mut();
            bytes.clear();
            // The compiler may pass garbage for an argument that a function never reads. That call is not shared.
            // SAFETY: writing a key only appends bytes.
            unsafe { probe(|| key.write(bytes)) }.then(|| code(values, bytes))
        };
        (is_sealed() && IS_ON.get()).then(|| Heap::SIMULATOR.during(run)).flatten()
    }
}
