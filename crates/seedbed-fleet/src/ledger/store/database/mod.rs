//! One fjall database as checksummed [`Rows`] that are written in atomic batches.
//!
//! Each value ends in a checksum of its key and itself, which every read checks. fjall checks its own
//! blocks too, but not that a value belongs to its key, nor anything that it holds in memory.

mod compaction;
mod relocation;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::iter::Peekable;
use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use fjall::{AbstractTree, CompressionType, Keyspace, PersistMode, Readable};
use rayon::prelude::*;
use tokio_util::task::task_tracker::TaskTrackerToken;
use twox_hash::XxHash3_64;

pub use self::relocation::Relocated;
use self::relocation::Relocation;
use super::anchor::Anchor;
use super::durability::Durability;
use super::journal::batch_bytes;
use super::listing::list;
use super::receipt::Receipt;
use super::scrub::Scrubber;
use super::settings::{self, Values};
use super::{inspect, uncut};
use crate::descriptors::DescriptorBudget;
use crate::durable::sync_directory;
use crate::ledger::machine::rows::{Key, Rows, Scan, Writes};
use crate::ledger::store_error::StoreError;
use crate::ledger::stored::storable::Storable;

const CHECKSUM_BYTES: usize = size_of::<u64>();
/// They flush, and move whole tables. The first only flushes, and spins while moves wait for the others.
const WORKER_THREADS: usize = 3;
const CACHE_BYTES: u64 = 16 << 20;
/// The smallest journal that fjall allows. It bounds how much is replayed on opening.
const JOURNAL_BYTES: u64 = 64 << 20;
/// fjall holds up a write at 4 sealed memtables, and never lets it go if its workers have failed. So writes wait here
/// instead, a little sooner.
const SEALED_MEMTABLES_MAX: usize = 2;

/// A range of keys that gets a tree of its own, so that compacting one never rewrites another.
pub struct Tree {
    /// The first byte of its least key. It holds all keys up to the next tree's.
    pub first_tag: u8,
    pub values: Values,
}

/// What the log needs of a database. The seeded histories provide it in memory.
pub trait Storage {
    type View: Rows;

    /// The rows after the latest batch.
    fn view(&self) -> Self::View;

    /// Stores all of `writes` or none.
    fn write(&self, writes: Writes, durability: Durability) -> Result<(), StoreError>;
}

impl Storage for Database {
    type View = DatabaseView;

    fn view(&self) -> DatabaseView {
        Database::view(self)
    }

    fn write(&self, writes: Writes, durability: Durability) -> Result<(), StoreError> {
        Database::write(self, writes, durability)
    }
}

/// An open database.
pub struct Database {
    /// fjall can show part of a batch that is being written, so readers only get views taken between batches.
    latest: Mutex<DatabaseView>,
    /// Held while writing. It is `None` unless every batch is synced.
    receipt: Mutex<Option<Receipt>>,
    anchor: Mutex<Anchor>,
    scrubber: Mutex<Scrubber>,
    durability: Durability,
    /// For each tree, held while it is compacted.
    turns: Vec<Mutex<()>>,
    is_congested: AtomicBool,
    relocations: Vec<Arc<Relocation>>,
    shared: Arc<OpenDatabase>,
}

struct OpenDatabase {
    trees: Vec<(u8, Keyspace)>,
    database: fjall::Database,
    /// Dropped last: whoever waits on it may then move or reopen the directory.
    _open: TaskTrackerToken,
}

/// A database at one instant.
#[derive(Clone)]
pub struct DatabaseView {
    snapshot: fjall::Snapshot,
    shared: Arc<OpenDatabase>,
}

impl Database {
    /// Opens or creates the database in `directory`. It holds `open` until its files are closed. If all its
    /// batches have the `durability` of `Synced`, then losing any of them is found to be damage.
    pub fn open(
        directory: &Path,
        trees: &[Tree],
        durability: Durability,
        open: TaskTrackerToken,
    ) -> Result<Database, StoreError> {
        inspect::prepare(directory, durability)?;
        let (relocations, turns): (Vec<Arc<Relocation>>, Vec<Mutex<()>>) =
            trees.iter().map(|_| (Arc::default(), Mutex::default())).unzip();
        let database = uncut::open(directory, || {
            let names = trees.iter().map(|tree| tree.first_tag.to_string());
            let by_name = BTreeMap::from_iter(names.zip(relocations.clone()));
            fjall::Database::builder(directory)
                .with_compaction_filter_factories(Arc::new(move |name| Some(by_name.get(name)?.clone())))
                .worker_threads(WORKER_THREADS)
                .cache_size(CACHE_BYTES)
                .max_cached_files(Some(DescriptorBudget::of_this_process().cached_files))
                .max_journaling_size(JOURNAL_BYTES)
                .journal_compression(CompressionType::None)
                .open()
        })?;
        // A batch's checksum does not cover its sequence number, and with an absurd one every write panics.
        if database.seqno() > u64::MAX / 4 {
            return Err(StoreError::Damaged("a journal has an impossible sequence number".into()));
        }
        let trees = trees.iter().map(|tree| {
            Ok((
                tree.first_tag,
                database.keyspace(&tree.first_tag.to_string(), || settings::for_new_tree(tree.values))?,
            ))
        });
        let trees = trees.collect::<Result<_, StoreError>>()?;
        let shared = Arc::new(OpenDatabase { trees, database, _open: open });
        let latest = DatabaseView { snapshot: shared.database.snapshot(), shared: shared.clone() };
        let batches = (&latest as &dyn Rows).row(&batches_key())?.unwrap_or(0);
        let receipt =
            (durability == Durability::Synced).then(|| Receipt::open(directory, batches)).transpose()?;
        // fjall does not sync the name of a new tree, nor that of its `blobs/`.
        let keyspaces = directory.join("keyspaces");
        let parents = [list(&keyspaces)?, vec![keyspaces, directory.into()]].concat();
        parents.iter().try_for_each(|directory| sync_directory(directory))?;
        let mut anchor = Anchor::new(directory)?;
        let scrubber = Scrubber::new(directory, &anchor.written())?.into();
        Ok(Database {
            latest: latest.into(),
            receipt: receipt.into(),
            anchor: anchor.into(),
            scrubber,
            turns,
            is_congested: AtomicBool::default(),
            relocations,
            durability,
            shared,
        })
    }

    /// From now on, a synced write also waits for the sync of its [`Receipt`].
    pub fn sync_receipts(&self) {
        self.receipt.lock().unwrap().iter_mut().for_each(|receipt| receipt.is_synced = true);
    }

    /// Checks those of its files that are due.
    pub fn scrub(&self) -> Result<(), StoreError> {
        let written = self.anchor.lock().unwrap().written();
        let mut scrubber = self.scrubber.lock().unwrap();
        scrubber.count_journals(|| self.shared.database.journal_count())?;
        scrubber.pass(&written)
    }

    /// The database after its latest batch.
    pub fn view(&self) -> DatabaseView {
        self.latest.lock().unwrap().clone()
    }

    /// Stores all of `writes` or none.
    pub fn write(&self, writes: Writes, durability: Durability) -> Result<(), StoreError> {
        let mut batch = self.shared.database.batch().durability(Some(match durability {
            Durability::Synced => PersistMode::SyncData,
            Durability::Later => PersistMode::Buffer,
        }));
        let mut sizes = Vec::new();
        let mut add = |key: Vec<u8>, value: Option<Bytes>| {
            let value = value.map(|value| with_checksum(&key, &value));
            sizes.push(key.len() + value.as_ref().map_or(0, Vec::len));
            match value {
                Some(value) => batch.insert(self.shared.tree(&key), &key[..], value),
                None => batch.remove(self.shared.tree(&key), &key[..]),
            }
        };
        writes.into_iter().for_each(|(key, value)| add(key, value));
        let mut receipt = self.receipt.lock().unwrap();
        self.wait_while(|tree| tree.sealed_memtable_count() >= SEALED_MEMTABLES_MAX)?;
        self.limit_runs()?;
        let receipt = receipt.as_mut().filter(|_| durability == Durability::Synced);
        if let Some(receipt) = &receipt {
            add(batches_key().bytes, Some(receipt.next().encode()));
        }
        if !sizes.is_empty() {
            let mut anchor = self.anchor.lock().unwrap();
            batch.commit()?;
            let bytes = batch_bytes(&sizes);
            anchor.follow(bytes)?;
            if durability == Durability::Later {
                anchor.start_writing_back(bytes);
            }
        }
        if let Some(receipt) = receipt {
            self.check_in_place()?;
            receipt.advance()?;
        }
        self.publish();
        Ok(())
    }

    /// Waits for fjall's workers, unless they have failed.
    fn wait_while(&self, is_behind: impl Fn(&Keyspace) -> bool) -> Result<(), StoreError> {
        while self.shared.trees.iter().any(|(_, tree)| is_behind(tree)) {
            self.shared.database.persist(PersistMode::Buffer)?;
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Fails if what is written would not be found after a restart, because something else has changed the files.
    pub fn check_in_place(&self) -> Result<(), StoreError> {
        self.anchor.lock().unwrap().check(self.shared.trees.iter().map(|(_, tree)| tree))
    }

    /// Fills an empty database from rows in key order, durably, without passing them through its journal.
    pub fn fill(&self, mut rows: Peekable<impl Iterator<Item = (Bytes, Bytes)>>) -> Result<(), StoreError> {
        while let Some((first, _)) = rows.peek() {
            let tree = self.shared.tree(first);
            let mut ingestion = tree.start_ingestion()?;
            while let Some((key, value)) = rows.next_if(|(key, _)| self.shared.tree(key) == tree) {
                ingestion.write(&key[..], with_checksum(&key, &value))?;
            }
            ingestion.finish()?;
        }
        self.publish();
        Ok(())
    }

    /// Makes every earlier batch durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        self.shared.database.persist(PersistMode::SyncData)?;
        self.check_in_place()
    }

    /// Has every idle tree flushed, if there are more than `journals_max`. fjall keeps a journal until each tree's
    /// tables show a later write, and its own flushes and compactions can drop a removal that was the last.
    pub fn release_journals(&self, journals_max: usize) -> Result<(), StoreError> {
        let is_idle = |tree: &Keyspace| tree.tree.get_highest_memtable_seqno().is_none();
        if self.shared.database.journal_count() > journals_max {
            let mut idle = self.shared.trees.iter().filter(|(_, tree)| is_idle(tree));
            idle.try_for_each(|(first_tag, _)| self.seal_memtable(*first_tag))?;
        }
        Ok(())
    }

    /// fjall lets go of what no view needs only when it seals a memtable, and seals only one that was written.
    pub fn forget_old_versions(&self) -> Result<(), StoreError> {
        self.seal_memtable(0)
    }

    /// Removes a key that no row has from the tree that holds `tag`, and has that flushed.
    fn seal_memtable(&self, tag: u8) -> Result<(), StoreError> {
        let unused_key = [tag, u8::MAX];
        self.write(Writes::from([(unused_key.to_vec(), None)]), self.durability)?;
        Ok(self.shared.tree(&unused_key).rotate_memtable().map(drop)?)
    }

    /// The size of one tree's files.
    pub fn disk_bytes(&self, tree: usize) -> u64 {
        self.shared.trees[tree].1.disk_space()
    }

    /// The size of one tree of large values, in files and in memory, without those that are known to be dead.
    pub fn large_value_bytes(&self, tree: usize) -> u64 {
        let tree = &self.shared.trees[tree].1;
        (tree.disk_space() + tree.tree.active_memtable().size()).saturating_sub(tree.fragmented_blob_bytes())
    }

    /// The size of all its trees, in files and in memory.
    pub fn stored_bytes(&self) -> u64 {
        self.unflushed_bytes() + self.shared.trees.iter().map(|(_, tree)| tree.disk_space()).sum::<u64>()
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.shared.database.write_buffer_size()
    }

    fn publish(&self) {
        self.latest.lock().unwrap().snapshot = self.shared.database.snapshot();
    }
}

impl OpenDatabase {
    fn tree(&self, key: &[u8]) -> &Keyspace {
        let tree = self.trees.iter().rfind(|(first_tag, _)| *first_tag <= key[0]);
        &tree.expect("the first tree starts at tag 0").1
    }
}

impl DatabaseView {
    /// Every row, in key order.
    pub fn all(&self) -> impl Iterator<Item = Result<(Bytes, Bytes), StoreError>> {
        self.shared.trees.iter().flat_map(|(_, tree)| self.snapshot.iter(tree)).map(checked_row)
    }

    /// Checks every row, on all cores, and adds up the checksums of those whose keys `count`.
    pub fn sum_checksums(&self, count: impl Fn(&[u8]) -> bool + Sync) -> Result<u64, StoreError> {
        let parts = self.shared.trees.iter().flat_map(|(_, tree)| split(tree).map(move |keys| (tree, keys)));
        let sums = Vec::from_iter(parts).into_par_iter().with_max_len(1).map(|(tree, keys)| {
            self.snapshot.range(tree, keys).try_fold(0, |sum: u64, row| {
                let (key, stored) = row.into_inner()?;
                let checksum = verify(&key, &stored)?;
                Ok(if count(&key) { sum.wrapping_add(checksum) } else { sum })
            })
        });
        sums.try_reduce(|| 0, |one, other| Ok(one.wrapping_add(other)))
    }
}

/// Divides all possible keys into ranges, each of which has at most one table of every run in `tree`.
fn split(tree: &Keyspace) -> impl Iterator<Item = (Bound<fjall::Slice>, Bound<fjall::Slice>)> {
    let version = tree.tree.current_version();
    let cuts = BTreeSet::from_iter(version.iter_tables().map(|table| table.metadata.key_range.min().clone()));
    let starts = [Bound::Unbounded].into_iter().chain(cuts.clone().into_iter().map(Bound::Included));
    starts.zip(cuts.into_iter().map(Bound::Excluded).chain([Bound::Unbounded]))
}

impl Rows for DatabaseView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.snapshot.get(self.shared.tree(key), key)?.map(|stored| checked(key, stored)).transpose()
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.snapshot.range(self.shared.tree(&keys.start), keys).map(checked_row))
    }
}

/// How many batches have been synced, for comparison with the [`Receipt`].
fn batches_key() -> Key<u64> {
    Key::new(0).with(b"batches")
}

/// A row's checksum.
pub fn checksum(key: &[u8], value: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(key), value)
}

fn with_checksum(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &checksum(key, value).to_le_bytes()].concat()
}

fn checked(key: &[u8], stored: fjall::Slice) -> Result<Bytes, StoreError> {
    verify(key, &stored)?;
    let length = stored.len() - CHECKSUM_BYTES;
    Ok(Bytes::from_owner(stored).slice(..length))
}

/// The checksum that ends a stored value, if it is right.
fn verify(key: &[u8], stored: &[u8]) -> Result<u64, StoreError> {
    match stored.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((value, sum)) if *sum == checksum(key, value).to_le_bytes() => Ok(u64::from_le_bytes(*sum)),
        _ => Err(StoreError::Damaged(format!("row {key:02x?} does not match its checksum"))),
    }
}

fn checked_row(row: fjall::Guard) -> Result<(Bytes, Bytes), StoreError> {
    let (key, stored) = row.into_inner()?;
    let value = checked(&key, stored)?;
    Ok((Bytes::from_owner(key), value))
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> StoreError {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => match error.kind()
            {
                ErrorKind::NotFound
                | ErrorKind::UnexpectedEof
                | ErrorKind::InvalidData
                | ErrorKind::InvalidInput => StoreError::Damaged(error.to_string()),
                _ => error.into(),
            },
            fjall::Error::Poisoned => StoreError::Failed("a write or sync failed".into()),
            fjall::Error::Locked => StoreError::Failed("another process has the data open".into()),
            other => StoreError::Damaged(format!("{other:?}")),
        }
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> StoreError {
        StoreError::Failed(error.to_string())
    }
}

/// Otherwise fjall would keep the journal that has the tree's last write, and every later one.
#[test]
fn a_tree_that_a_compaction_empties_still_shows_a_later_write_than_its_last() {
    let directory = tempfile::tempdir().unwrap();
    let trees = [0, 1].map(|first_tag| Tree { first_tag, values: Values::Small });
    let open = tokio_util::task::TaskTracker::new().token();
    let database = Database::open(directory.path(), &trees, Durability::Later, open).unwrap();
    for value in [Some(Bytes::from("a row")), None] {
        database.write(Writes::from([(vec![1, 1], value)]), Durability::Later).unwrap();
    }
    let tree = &database.shared.trees[1].1.tree;
    let last_write = tree.get_highest_seqno();

    database.compact(1).unwrap();

    database.wait_while(|tree| tree.sealed_memtable_count() > 0).unwrap();
    assert!(tree.get_highest_persisted_seqno() > last_write);
}

#[test]
fn a_tree_that_fjall_has_emptied_by_itself_shows_a_later_write_once_journals_pile_up() {
    let directory = tempfile::tempdir().unwrap();
    let trees = [0, 1].map(|first_tag| Tree { first_tag, values: Values::Small });
    let open = tokio_util::task::TaskTracker::new().token();
    let database = Database::open(directory.path(), &trees, Durability::Later, open).unwrap();
    let (tree, is_flushing) =
        (&database.shared.trees[1].1, |tree: &Keyspace| tree.sealed_memtable_count() > 0);
    database.seal_memtable(1).and_then(|()| database.wait_while(is_flushing)).unwrap();
    let last_write = tree.tree.get_highest_seqno();
    tree.major_compact().unwrap();

    database.release_journals(0).unwrap();

    database.wait_while(is_flushing).unwrap();
    assert!(tree.tree.get_highest_persisted_seqno() > last_write);
}

#[test]
fn the_checksums_of_all_rows_are_added_once_however_the_tables_overlap() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let trees = [0, 1].map(|first_tag| Tree { first_tag, values: Values::Small });
    let open = tokio_util::task::TaskTracker::new().token();
    let database = Database::open(directory.path(), &trees, Durability::Later, open).unwrap();
    let mut rows = Writes::new();
    for round in 0..12 {
        let change =
            |_| (vec![random.u8(..2), random.u8(..30)], (random.u8(..4) > 0).then(|| vec![round].into()));
        let writes = Writes::from_iter((0..10).map(change));
        rows.extend(writes.clone());
        database.write(writes, Durability::Later).unwrap();
        database.seal_memtable(round % 2).unwrap();
        database.wait_while(|tree| tree.sealed_memtable_count() > 0).unwrap();

        let checksums = rows.iter().filter_map(|(key, value)| Some(checksum(key, value.as_ref()?)));
        assert_eq!(database.view().sum_checksums(|_| true), Ok(checksums.fold(0, u64::wrapping_add)));
    }

    database.shared.trees[1].1.insert([1, 7], with_checksum(&[1, 8], b"of another key")).unwrap();
    database.publish();
    assert!(matches!(database.view().sum_checksums(|_| false), Err(StoreError::Damaged(_))));
}
