//! The ledger's state as typed rows in one ordered map of bytes.
//!
//! The state machine sees storage only through [`Rows`], and changes it only by collecting [`Changes`], so
//! it does no I/O of its own and runs as well on a `BTreeMap` as on a disk.

use std::any::Any;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;

use bytes::Bytes;

use crate::ledger::store_error::StoreError;
use crate::ledger::stored::storable::Storable;

/// Keys and values, in key order.
pub type Scan<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes), StoreError>> + 'a>;

/// Values to store by key; `None` removes the key.
pub type Writes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// An ordered map that does not change while it is being read.
pub trait Rows {
    /// The value at `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// The rows in `keys`, whose bounds start with the same byte.
    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_>;

    /// What the value at `key` would decode to, if that is at hand.
    fn decoded(&self, _key: &[u8]) -> Option<&dyn Any> {
        None
    }
}

/// The key of a row that holds a `T`, or the start of such keys. Numbers are big-endian, so they sort.
pub struct Key<T> {
    pub bytes: Vec<u8>,
    value: PhantomData<fn() -> T>,
}

impl<T> Key<T> {
    /// The start of every key of one kind.
    pub fn new(tag: u8) -> Key<T> {
        let mut bytes = Vec::with_capacity(48);
        bytes.push(tag);
        Key { bytes, value: PhantomData }
    }

    /// This key with `part` appended.
    pub fn with(mut self, part: &[u8]) -> Key<T> {
        self.bytes.extend(part);
        self
    }

    /// This key with `number` appended.
    pub fn at(self, number: u64) -> Key<T> {
        self.with(&number.to_be_bytes())
    }

    /// Every key that starts with this one.
    pub fn all(&self) -> Range<Vec<u8>> {
        const LONGER_THAN_ANY_KEY: [u8; 48] = [u8::MAX; 48];
        self.bytes.clone()..[&self.bytes[..], &LONGER_THAN_ANY_KEY].concat()
    }
}

impl dyn Rows + '_ {
    /// The row at `key`.
    pub fn row<T: Storable>(&self, key: &Key<T>) -> Result<Option<T>, StoreError> {
        self.get(&key.bytes)?.map(|value| T::decode(&value)).transpose()
    }

    /// Like `row`, and quicker after [`Changes::put_decoded`].
    pub fn decoded_row<T: Storable + Clone + 'static>(&self, key: &Key<T>) -> Result<Option<T>, StoreError> {
        match self.decoded(&key.bytes).and_then(|value| value.downcast_ref::<T>()) {
            Some(value) => Ok(Some(value.clone())),
            None => self.row(key),
        }
    }

    /// The row at `key`, to which another row refers.
    pub fn required<T: Storable>(&self, key: &Key<T>) -> Result<T, StoreError> {
        self.row(key)?.ok_or_else(|| StoreError::Damaged(format!("row {:02x?} is missing", key.bytes)))
    }

    /// The rows whose keys continue `prefix` with a number from `start` on, each with that number.
    pub fn rows_from<T: Storable>(
        &self,
        prefix: Key<T>,
        start: u64,
    ) -> impl Iterator<Item = Result<(u64, T), StoreError>> {
        let (offset, end) = (prefix.bytes.len(), prefix.all().end);
        self.scan(prefix.at(start).bytes..end).map(move |row| {
            let (key, value) = row?;
            let number = key[offset..].first_chunk().expect("a number follows this prefix");
            Ok((u64::from_be_bytes(*number), T::decode(&value)?))
        })
    }
}

/// Writes that are not stored yet, over the rows that are. Reading it shows both.
pub struct Changes<'a> {
    stored: &'a dyn Rows,
    writes: BTreeMap<Vec<u8>, Change>,
}

enum Change {
    Removed,
    Encoded(Bytes),
    Decoded(Box<dyn Encodable>),
}

impl Change {
    fn value(&self) -> Option<Bytes> {
        match self {
            Change::Removed => None,
            Change::Encoded(value) => Some(value.clone()),
            Change::Decoded(value) => Some(value.encoded()),
        }
    }

    fn into_value(self) -> Option<Bytes> {
        if let Change::Encoded(value) = self { Some(value) } else { self.value() }
    }
}

/// A [`Storable`] of any type.
trait Encodable: Any {
    fn encoded(&self) -> Bytes;
}

impl<T: Storable + 'static> Encodable for T {
    fn encoded(&self) -> Bytes {
        self.encode()
    }
}

impl<'a> Changes<'a> {
    /// No changes yet.
    pub fn new(stored: &'a dyn Rows) -> Changes<'a> {
        Changes { stored, writes: BTreeMap::new() }
    }

    /// The rows as they will be.
    pub fn rows(&self) -> &dyn Rows {
        self
    }

    /// Sets a row.
    pub fn put<T: Storable>(&mut self, key: Key<T>, value: &T) {
        self.writes.insert(key.bytes, Change::Encoded(value.encode()));
    }

    /// Sets a row that nearly every command reads and replaces. Only its last value need ever be encoded.
    pub fn put_decoded<T: Storable + 'static>(&mut self, key: Key<T>, value: T) {
        self.writes.insert(key.bytes, Change::Decoded(Box::new(value)));
    }

    /// Removes a row, if it exists.
    pub fn remove(&mut self, key: &[u8]) {
        self.writes.insert(key.to_vec(), Change::Removed);
    }

    /// What must be stored, all at once.
    pub fn into_writes(self) -> Writes {
        self.writes.into_iter().map(|(key, change)| (key, change.into_value())).collect()
    }
}

impl Rows for Changes<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.writes.get(key).map_or_else(|| self.stored.get(key), |written| Ok(written.value()))
    }

    fn decoded(&self, key: &[u8]) -> Option<&dyn Any> {
        if let Change::Decoded(value) = self.writes.get(key)? { Some(&**value) } else { None }
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let mut written = self.writes.range(keys.clone()).peekable();
        let mut stored = self.stored.scan(keys).peekable();
        Box::new(std::iter::from_fn(move || {
            loop {
                let order = match (stored.peek(), written.peek()) {
                    (Some(Ok((old, _))), Some((new, _))) => old[..].cmp(new),
                    (None, Some(_)) => Ordering::Greater,
                    _ => Ordering::Less,
                };
                match order {
                    Ordering::Less => return stored.next(),
                    Ordering::Equal => drop(stored.next()),
                    Ordering::Greater => {}
                }
                if let Some((key, change)) = written.next()
                    && let Some(value) = change.value()
                {
                    return Some(Ok((Bytes::copy_from_slice(key), value)));
                }
            }
        }))
    }
}
