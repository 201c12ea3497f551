//! The counters from which new hash maps get their keys.
//!
//! The standard library and foldhash, which `hashbrown` uses, each keep a counter that every new map advances.
//! The seal sets them at the start of each turn, so that a map's order depends on the event that made it and not
//! on how many maps came before: shrinking can then remove an earlier event. It also puts them back after code
//! that runs in only some attempts. ahash lets us supply its keys, which come from the turn's entropy.

use std::cell::Cell;
use std::hash::RandomState;
use std::hint::black_box;
use std::ops::Range;
use std::ptr;

use super::allocator_counters;
use super::thread_record::Record;
use crate::seal::current;
use crate::seal::state::seal_state;

const HASHERS: usize = 3;

/// For each hasher that has a counter, a function that advances it.
const NEW_MAP: [fn(); HASHERS] = [
    || _ = black_box(RandomState::new()),
    || _ = black_box(foldhash::fast::RandomState::default()),
    || _ = black_box(foldhash01::fast::RandomState::default()),
];

/// The value of each counter.
pub(super) type Keys = [u64; HASHERS];

seal_state! {
    /// Null for a counter that was not found. Runs then still repeat, but shrink less well.
    static COUNTERS: Cell<[*mut u64; HASHERS]> = Cell::new([ptr::null_mut(); HASHERS]);
}

struct FromEntropy;

impl ahash::random_state::RandomSource for FromEntropy {
    fn gen_hasher_seed(&self) -> usize {
        current::random() as usize
    }
}

/// Finds each counter as the word of `statics` that changes when a second map is made, and leaves the statics as
/// they were.
///
/// # Safety
/// The ranges must be mapped, and only this thread may use them.
pub(crate) unsafe fn locate(statics: &[Range<usize>]) {
    let words = statics.iter().flat_map(|range| (range.start / 8 * 8..range.end).step_by(8));
    let words = words.filter(|&address| !allocator_counters::has(address)).map(|address| address as *mut u64);
    // SAFETY: the caller's promise.
    let read = || Vec::from_iter(words.clone().map(|word| unsafe { word.read_volatile() }));
    let changes_since = |before: Vec<u64>| {
        // SAFETY: the caller's promise.
        words.clone().zip(before).filter(|&(word, before)| unsafe { word.read_volatile() } != before)
    };
    let untouched = read();
    COUNTERS.set(NEW_MAP.map(|new_map| {
        new_map();
        let before = read();
        new_map();
        changes_since(before).next().map_or(ptr::null_mut(), |(word, _)| word)
    }));
    for (word, before) in changes_since(untouched) {
        // SAFETY: only the hashers' seeds and counters changed, and they own nothing.
        unsafe { word.write_volatile(before) };
    }
    ahash::random_state::set_random_source(FromEntropy).expect("the server has not used ahash");
}

/// Has each hasher make its global seed now, from the present addresses, time and entropy. Otherwise that would
/// be left to the first map, which may be made by code that runs in only some attempts.
pub(crate) fn initialise() {
    NEW_MAP.iter().for_each(|new_map| new_map());
    black_box(ahash::RandomState::new());
}

/// The counters of the thread that is running.
fn counters() -> [*mut u64; HASHERS] {
    let record = Record::selected();
    COUNTERS.get().map(|counter| record.own_copy_of(counter as usize) as _)
}

/// The values of the counters.
pub(crate) fn get() -> Keys {
    // SAFETY: each pointer is null or names a counter.
    counters().map(|counter| unsafe { counter.as_ref() }.map_or(0, |value| *value))
}

/// Sets the counters.
pub(crate) fn set(keys: Keys) {
    for (counter, key) in counters().into_iter().zip(keys) {
        // SAFETY: the pointer is null or names a counter, for which any value is valid.
        if let Some(counter) = unsafe { counter.as_mut() } {
            *counter = key;
        }
    }
}

/// Sets every counter to `key`.
pub(crate) fn reset(key: u64) {
    set([key; HASHERS]);
}
