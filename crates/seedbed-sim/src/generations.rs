//! Values by the exact bytes of their keys, in about as much memory as those that are in use need.
//!
//! There are two generations. The older is dropped when the newer fills, and a value that is found in it moves to the newer.
//! Generations grow only while many values do that. So results that are used once, such as those of handshakes, do not
//! make a long run need more memory than a short one.

use hashbrown::HashTable;
use twox_hash::XxHash3_64;

use seedbed_machine::prefetch::prefetch;

/// The least and the most that a full generation takes, without the gaps in its index.
const ROOM_MIN: usize = 256 << 10;
const ROOM_MAX: usize = 4 << 20;
/// The room doubles if more than one in this many of a generation's values came from the one before.
const REVIVED_DIVISOR: usize = 32;

#[derive(Clone, Copy)]
struct Entry {
    /// Where its key, and then its tail, lie in [`Generation::bytes`].
    start: u32,
    key: u32,
    tail: u32,
    /// The place of its value.
    number: u32,
}

impl Entry {
    #[inline]
    fn key_and_tail(self, bytes: &[u8]) -> (&[u8], &[u8]) {
        bytes[self.start as usize..][..(self.key + self.tail) as usize].split_at(self.key as usize)
    }
}

struct Generation<V> {
    /// An entry says where everything else is, so that all of that can be fetched at once.
    index: HashTable<Entry>,
    values: Vec<V>,
    bytes: Vec<u8>,
}

impl<V: Copy> Generation<V> {
    const EMPTY: Self = Self { index: HashTable::new(), values: Vec::new(), bytes: Vec::new() };

    #[inline]
    fn find(&self, hash: u64, key: &[u8]) -> Option<Entry> {
        let has_key = |entry: &Entry| {
            let (its_key, tail) = entry.key_and_tail(&self.bytes);
            tail.last().into_iter().for_each(prefetch);
            its_key == key
        };
        self.index.find(hash, has_key).copied()
    }

    #[inline]
    fn read(&self, entry: Entry) -> (V, &[u8]) {
        (self.values[entry.number as usize], entry.key_and_tail(&self.bytes).1)
    }

    fn insert(&mut self, hash: u64, key: &[u8], value: V, tail: &[u8]) -> Entry {
        let Self { index, values, bytes } = self;
        let (start, number) = (bytes.len() as u32, values.len() as u32);
        let entry = Entry { start, key: key.len() as u32, tail: tail.len() as u32, number };
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(tail);
        values.push(value);
        let key_of = |entry: &Entry| entry.key_and_tail(bytes).0;
        index
            .entry(hash, |other| key_of(other) == key, |other| XxHash3_64::oneshot(key_of(other)))
            .insert(entry);
        entry
    }
}

/// Each key has a value, and a *tail* of bytes for what has no fixed size.
pub struct Generations<V> {
    newer: Generation<V>,
    older: Generation<V>,
    room: usize,
    revived: usize,
}

impl<V: Copy> Generations<V> {
    /// It has no keys.
    pub const EMPTY: Self =
        Self { newer: Generation::EMPTY, older: Generation::EMPTY, room: ROOM_MIN, revived: 0 };

    /// The value and the tail under this key, unless they have been forgotten.
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Option<(V, &[u8])> {
        let hash = XxHash3_64::oneshot(key);
        let entry = self.newer.find(hash, key).or_else(|| {
            let (value, tail) = self.older.read(self.older.find(hash, key)?);
            self.revived += 1;
            Some(self.newer.insert(hash, key, value, tail))
        })?;
        Some(self.newer.read(entry))
    }

    /// Keeps a value and a tail under this key.
    pub fn insert(&mut self, key: &[u8], value: V, tail: &[u8]) {
        let count = self.newer.values.len();
        // A few large values would be forgotten before any could show that it is in use.
        let room = if count < REVIVED_DIVISOR.pow(2) { ROOM_MAX } else { self.room };
        if self.newer.bytes.len() + count * size_of::<(Entry, V)>() > room {
            if std::mem::take(&mut self.revived) * REVIVED_DIVISOR > count {
                self.room = ROOM_MAX.min(2 * self.room);
            }
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.index.clear();
            self.newer.values.clear();
            self.newer.bytes.clear();
        }
        self.newer.insert(XxHash3_64::oneshot(key), key, value, tail);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dice;

    #[test]
    fn values_that_are_used_once_take_little_room_and_push_out_none_that_is_in_use() {
        let mut table = Generations::EMPTY;
        table.insert(b"in use", 0, b"tail");
        for number in 1..200_000u64 {
            table.insert(&number.to_le_bytes(), number, &[]);
            assert_eq!(table.get(&number.to_le_bytes()), Some((number, &[][..])));
            assert_eq!(table.get(b"in use"), Some((0, &b"tail"[..])));
        }
        assert_eq!((table.room, table.get(&1u64.to_le_bytes())), (ROOM_MIN, None));
    }

    #[test]
    fn the_room_grows_to_hold_many_values_that_are_in_use() {
        let (mut table, mut dice) = (Generations::EMPTY, Dice::new(1, "keys"));
        let mut misses = |_: &u32| {
            let key = [dice.below(10_000).to_le_bytes(); 16];
            table
                .get(key.as_flattened())
                .is_none()
                .then(|| table.insert(key.as_flattened(), (), &[]))
                .is_some()
        };
        let [_, late] = [0, 1].map(|_| (0..150_000).filter(&mut misses).count());
        assert!(late < 100, "{late}");
    }
}
