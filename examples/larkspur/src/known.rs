//! Valid records, each held once for all the nodes that share a run.
//!
//! A storm relays a few hundred records ten million times. With one copy of each, they stay in the cache, and tables,
//! lookups and replies hold only pointers. The pool takes only what the run's memo returned, so it stays empty on real
//! UDP and when sharing is off. Like the memo it is keyed on exact bytes: a damaged record meets the real check.

use std::cell::RefCell;
use std::rc::Rc;

use hashbrown::HashTable;

use crate::node::Context;
use crate::shared;
use crate::wire::record::{self, Record};

/// Beyond this many records the pool starts afresh. Those in use stay valid, as copies of their own.
const POOL_MAX: usize = 1 << 16;

/// A record whose signature was checked or just made. Equal records need not be the same pointer.
pub type Known = Rc<Record>;

thread_local! {
    static POOL: RefCell<HashTable<Known>> = const { RefCell::new(HashTable::new()) };
}

/// The record in `bytes`, if it is valid.
#[inline]
pub fn verify(cx: &mut Context, bytes: &[u8]) -> Option<Known> {
    pooled(bytes).or_else(|| verify_unpooled(cx, bytes))
}

#[cold]
fn verify_unpooled(cx: &mut Context, bytes: &[u8]) -> Option<Known> {
    let is_shared = shared::has_checked(cx, bytes);
    let known = Rc::new(shared::verify_record(cx, bytes)?.keep());
    if is_shared {
        add_to_pool(known.clone());
    }
    Some(known)
}

#[inline]
fn pooled(bytes: &[u8]) -> Option<Known> {
    POOL.with_borrow(|pool| pool.find(record::fingerprint(bytes), |held| *held.bytes == *bytes).cloned())
}

fn add_to_pool(known: Known) {
    POOL.with_borrow_mut(|pool| {
        if pool.len() == POOL_MAX {
            pool.clear();
        }
        let hash = |held: &Known| record::fingerprint(&held.bytes);
        pool.insert_unique(hash(&known), known, hash);
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::curve::KeyPair;

    #[test]
    fn only_a_records_exact_bytes_find_it() {
        let record = Record::sign(&KeyPair::new([1; 32]), 1, ([127, 0, 0, 1], 1).into(), b"data").unwrap();
        add_to_pool(record.clone().into());
        assert_eq!(pooled(&record.bytes).as_deref(), Some(&record));
        for position in 0..record.bytes.len() {
            let mut damaged = record.bytes.clone();
            damaged[position] ^= 1;
            assert_eq!((pooled(&damaged), pooled(&record.bytes[..position])), (None, None));
        }
    }
}
