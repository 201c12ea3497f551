//! Notes that last for a whole run, for code that watches a node from inside it.
//!
//! A [`Classifier`](crate::Classifier) is part of its node, and so loses its memory at each crash. What it must know of
//! earlier boots it can keep here, without touching the node's disk. All nodes share one notebook. The code under test
//! must not use it, since no real node has one. Outside a run it stays empty.

use std::cell::RefCell;
use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::seal::interruptibility::uninterrupted;
use crate::seal::outside::outside;
use crate::seal::state::{is_sealed, seal_state};

seal_state! {
    static NOTES: RefCell<HashMap<Box<[u8]>, Vec<u8>, FixedState>> =
        RefCell::new(HashMap::with_hasher(FixedState::with_seed(0)));
}

/// Replaces the note under `name`.
pub fn write(name: &[u8], note: &[u8]) {
    if is_sealed() {
        uninterrupted(|| outside(|| drop(NOTES.borrow_mut().insert(name.into(), note.into()))));
    }
}

/// The note last written under `name` in this run.
pub fn read(name: &[u8]) -> Option<Vec<u8>> {
    is_sealed().then(|| uninterrupted(|| NOTES.borrow().get(name).cloned()))?
}
