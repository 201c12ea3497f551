//! The state machine's rows, on disk.
//!
//! The state is its own snapshot: a view of it, streamed row by row. It is not synced as it is written, since
//! the log can always rebuild what is missing, but it is synced before the log is purged.
//!
//! A row's checksum cannot show that the row itself is gone, which a damaged journal can cause without any
//! error. So the state keeps the sum of all its rows' checksums, and compares it whenever it reads them all:
//! on opening, and on sending or receiving a snapshot.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::database::{Database, DatabaseView, Relocated, Tree, checksum};
use super::durability::Durability;
use super::room::Room;
use super::settings::Values;
use crate::ledger::command::CommandResult;
use crate::ledger::disk_space::{StateSize, space_taken_by};
use crate::ledger::machine::StateMachine;
use crate::ledger::machine::rows::{Key, Rows, Scan};
use crate::ledger::machine::schema::tag;
use crate::ledger::raft_types::{RaftEntry, SnapshotMeta, StoredMembership};
use crate::ledger::record::Position;
use crate::ledger::store_error::StoreError;
use crate::ledger::stored::storable::Storable;

const TREES: [Tree; 4] = [
    Tree { first_tag: 0, values: Values::Small },
    Tree { first_tag: tag::VERDICT, values: Values::Repetitive },
    Tree { first_tag: tag::TRACE, values: Values::Repetitive },
    Tree { first_tag: tag::CHUNK, values: Values::Large },
];

/// Less than this is never worth a compaction.
const COMPACT_BYTES_MIN: u64 = 1 << 20;

/// The one that is being written, and those that may wait for flushes.
const JOURNALS_MAX: usize = 3;

/// Written with every batch.
#[derive(Default, Serialize, Deserialize)]
struct StateHead {
    meta: SnapshotMeta,
    /// The wrapping sum of the checksums of all other rows.
    sum: u64,
}

impl Storable for StateHead {}

impl StateHead {
    fn index(&self) -> u64 {
        self.meta.last_log_id.map_or(0, |id| id.index)
    }
}

fn head_key() -> Key<StateHead> {
    Key::new(0)
}

/// The place in [`TREES`] of the tree that holds the keys that start with `tag`.
fn tree_of(tag: u8) -> usize {
    TREES.partition_point(|tree| tree.first_tag <= tag) - 1
}

/// One generation of the state. Installing a snapshot starts another.
pub struct StateStore {
    database: Database,
    pub generation: u64,
    /// For each tree, the size of the rows removed since it was compacted.
    removed_bytes: [AtomicU64; TREES.len()],
    /// As in [`StateSize`].
    freed_at: AtomicU64,
    /// For each tree, what the last attempt to compact it has found. There is none before the first.
    findings: Mutex<[Option<Finding>; TREES.len()]>,
    /// Each snapshot has a clone.
    snapshots: Arc<()>,
    directory: Directory,
}

/// What stays true of a tree until more is removed from it.
#[derive(Clone, Copy, Default)]
struct Finding {
    removed_bytes: u64,
    /// The room that compacting it takes, if that was too much.
    needed_bytes: u64,
    /// Whether it has no partly dead file of large values.
    is_tidy: bool,
}

/// A directory that is removed once it is closed, unless it is to be kept.
struct Directory {
    path: PathBuf,
    keep: AtomicBool,
    /// The store is not closed until the removal is done.
    _open: TaskTrackerToken,
}

impl Drop for Directory {
    fn drop(&mut self) {
        if !*self.keep.get_mut() {
            // What cannot be removed now is removed when the store is next opened.
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

impl StateStore {
    /// Opens or creates one generation under `root`.
    pub fn open(root: &Path, generation: u64, open: TaskTrackerToken) -> Result<StateStore, StoreError> {
        let path = super::layout::state(root, generation);
        let database = Database::open(&path, &TREES, Durability::Later, open.clone())?;
        let directory = Directory { path, keep: AtomicBool::new(true), _open: open };
        let (removed_bytes, findings, snapshots) = Default::default();
        let freed_at = StateView(database.view()).head()?.index().into();
        Ok(StateStore { database, generation, removed_bytes, freed_at, findings, snapshots, directory })
    }

    /// Decides whether this generation stays on disk after it is dropped.
    pub fn keep(&self, keep: bool) {
        self.directory.keep.store(keep, Ordering::Relaxed);
    }

    /// The state now. The view must be dropped before `self`.
    pub fn view(&self) -> StateView {
        StateView(self.database.view())
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.database.sync()
    }

    pub fn forget_old_versions(&self) -> Result<(), StoreError> {
        self.database.forget_old_versions()
    }

    pub fn release_journals(&self) -> Result<(), StoreError> {
        self.database.release_journals(JOURNALS_MAX)
    }

    pub fn check_in_place(&self) -> Result<(), StoreError> {
        self.database.check_in_place()
    }

    pub fn scrub(&self) -> Result<(), StoreError> {
        self.database.scrub()
    }

    /// Puts off compactions while the result lives. A view keeps its rows' files, so they would free nothing.
    pub fn put_off_compactions(&self) -> Arc<()> {
        self.snapshots.clone()
    }

    /// The size of its tables and of the files of its large values.
    pub fn disk_bytes(&self) -> u64 {
        (0..TREES.len()).map(|tree| self.database.disk_bytes(tree)).sum()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.database.stored_bytes()
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.database.unflushed_bytes()
    }

    /// Tables also hold rows that have been replaced, and rows in memory have yet to be compressed. Neither is so of chunks.
    pub fn size(&self) -> StateSize {
        let of_tree = |tree: usize| {
            let removed = self.removed_bytes[tree].load(Ordering::Relaxed);
            match tree == tree_of(tag::CHUNK) {
                true => self.database.large_value_bytes(tree).saturating_sub(removed),
                false => self.database.disk_bytes(tree).saturating_sub(removed) / 4 * 3,
            }
        };
        StateSize {
            freed_at: self.freed_at.load(Ordering::Relaxed),
            copy_bytes: (0..TREES.len()).map(of_tree).sum(),
        }
    }

    /// All that its directory takes, even in files that are unfinished.
    pub fn taken_bytes(&self) -> u64 {
        space_taken_by(&self.directory.path)
    }

    pub fn removed_bytes(&self) -> u64 {
        self.removed_bytes.iter().map(|bytes| bytes.load(Ordering::Relaxed)).sum()
    }

    pub fn merge_tables(&self, room: &Room) -> Result<bool, StoreError> {
        self.database.merge_tables(room)
    }

    pub fn is_congested(&self) -> bool {
        self.database.is_congested()
    }

    /// Gives some of the space of removed rows back, where that is worth the work and `room` allows it. Reads and writes go
    /// on meanwhile. Returns whether it did, and so may have more to give.
    pub fn compact(&self, room: &Room) -> Result<bool, StoreError> {
        let mut has_freed = false;
        // Files go first, which may make room for the rest.
        for (tree, finding) in self.findings.lock().unwrap().iter_mut().enumerate().rev() {
            if self.is_put_off() {
                break;
            }
            has_freed |= match tree == tree_of(tag::CHUNK) {
                true => self.compact_files(tree, finding, room)?,
                false => self.compact_rows(tree, finding, room)?,
            };
        }
        Ok(has_freed)
    }

    fn is_put_off(&self) -> bool {
        Arc::strong_count(&self.snapshots) > 1
    }

    /// Chunks are kept outside their tree, so compacting that is cheap. It is also done at first, since an earlier
    /// incarnation may have removed files, and then stopped or run out of room.
    fn compact_files(
        &self,
        tree: usize,
        finding: &mut Option<Finding>,
        room: &Room,
    ) -> Result<bool, StoreError> {
        let removed = self.removed_bytes[tree].load(Ordering::Relaxed);
        let mut has_freed = false;
        if (finding.is_none() || removed > COMPACT_BYTES_MIN) && self.database.compact_within(tree, room)? {
            self.note_freed(tree, removed);
            (*finding, has_freed) = (Some(Finding::default()), removed > COMPACT_BYTES_MIN);
        }
        if let Some(finding) = finding.as_mut().filter(|it| !it.is_tidy) {
            let relocated = self.database.relocate(tree, room)?;
            finding.is_tidy = relocated == Relocated::NothingLeft;
            has_freed |= relocated == Relocated::Some;
        }
        Ok(has_freed)
    }

    fn compact_rows(
        &self,
        tree: usize,
        finding: &mut Option<Finding>,
        room: &Room,
    ) -> Result<bool, StoreError> {
        let removed = || self.removed_bytes[tree].load(Ordering::Relaxed);
        if finding.is_none() {
            self.removed_bytes[tree]
                .fetch_max(self.database.estimate_removed_bytes(tree)?, Ordering::Relaxed);
        }
        let mut dropped = 0;
        if finding.is_none_or(|it| removed() > it.removed_bytes + COMPACT_BYTES_MIN) {
            dropped = self.database.drop_dead_tables(tree)?;
            self.note_freed(tree, dropped.min(removed()));
            *finding = None;
        }
        let (removed, size) = (removed(), self.database.disk_bytes(tree));
        let finding = finding.get_or_insert(Finding { removed_bytes: removed, ..Finding::default() });
        // The tree is rewritten whole, so that waits until the work is at most four times what was removed.
        if removed <= COMPACT_BYTES_MIN.max(size / 4) || room.claim(finding.needed_bytes).is_none() {
            return Ok(dropped > 0);
        }
        if !self.database.compact_within(tree, room)? {
            finding.needed_bytes = self.database.measure_compaction(tree)?;
            let Some(_claim) = room.claim(finding.needed_bytes) else { return Ok(dropped > 0) };
            self.database.compact(tree)?;
        }
        self.note_freed(tree, removed);
        *finding = Finding::default();
        Ok(true)
    }

    fn note_freed(&self, tree: usize, bytes: u64) {
        // A snapshot that began meanwhile keeps the old files, and they go only with a later compaction.
        if !self.is_put_off() {
            self.removed_bytes[tree].fetch_sub(bytes, Ordering::Relaxed);
        }
    }

    #[cfg(test)]
    pub fn compact_all(&self) -> Result<(), StoreError> {
        (0..TREES.len()).try_for_each(|tree| self.database.compact(tree))
    }

    /// Applies committed entries in one batch, and answers each.
    pub fn apply(&self, entries: &[RaftEntry]) -> Result<Vec<Vec<CommandResult>>, StoreError> {
        let stored = self.view();
        let mut head = stored.head()?;
        let rows = SummarizingRows { stored: stored.rows(), summaries: RefCell::default() };
        let mut machine = StateMachine::new(&rows)?;
        let mut answers = Vec::with_capacity(entries.len());
        for entry in entries {
            head.meta.last_log_id = Some(entry.log_id);
            answers.push(match &entry.payload {
                EntryPayload::Normal(proposal) => {
                    let position = Position { index: entry.log_id.index, incarnation: proposal.incarnation };
                    machine.apply(position, Storable::decode(&proposal.commands)?)?
                }
                EntryPayload::Membership(members) => {
                    head.meta.last_membership = StoredMembership::new(Some(entry.log_id), members.clone());
                    Vec::new()
                }
                EntryPayload::Blank => Vec::new(),
            });
        }
        let mut writes = machine.finish();
        for (key, new) in &writes {
            let old = rows.summary_of(key)?;
            head.sum = head.sum.wrapping_sub(old.checksum).wrapping_add(RowSummary::of(key, new).checksum);
            if new.is_none() {
                self.removed_bytes[tree_of(key[0])].fetch_add(old.bytes, Ordering::Relaxed);
                self.freed_at
                    .fetch_max(if key[0] >= tag::VERDICT { head.index() } else { 0 }, Ordering::Relaxed);
            }
        }
        writes.insert(head_key().bytes, Some(head.encode()));
        self.database.write(writes, Durability::Later)?;
        Ok(answers)
    }

    /// Fills this empty generation with another coordinator's rows. Returns whether they were all there.
    pub fn fill(&self, rows: impl Iterator<Item = (Bytes, Bytes)>) -> Result<bool, StoreError> {
        let mut sum = ChecksumTotal::default();
        self.database.fill(rows.inspect(|(key, value)| sum.add(key, value)).peekable())?;
        let head = self.view().head()?;
        self.freed_at.store(head.index(), Ordering::Relaxed);
        Ok(head.meta.last_log_id.is_some() && head.sum == sum.0)
    }
}

/// The state at one instant.
pub struct StateView(DatabaseView);

impl StateView {
    pub fn rows(&self) -> &dyn Rows {
        &self.0
    }

    /// What has been applied.
    pub fn meta(&self) -> Result<SnapshotMeta, StoreError> {
        Ok(self.head()?.meta)
    }

    /// Checks every row and hands it to `take`, until that returns false. Fails if any is missing.
    pub fn read_all(&self, mut take: impl FnMut(Bytes, Bytes) -> bool) -> Result<(), StoreError> {
        let mut sum = ChecksumTotal::default();
        for row in self.0.all() {
            let (key, value) = row?;
            sum.add(&key, &value);
            if !take(key, value) {
                return Ok(());
            }
        }
        self.compare_sum(sum.0)
    }

    /// Checks what [`read_all`](Self::read_all) does, on all cores.
    pub fn check_all(&self) -> Result<(), StoreError> {
        self.compare_sum(self.0.sum_checksums(is_summed)?)
    }

    fn compare_sum(&self, sum: u64) -> Result<(), StoreError> {
        if sum != self.head()?.sum {
            return Err(StoreError::Damaged("rows of the state are missing or out of date".into()));
        }
        Ok(())
    }

    fn head(&self) -> Result<StateHead, StoreError> {
        Ok(self.rows().row(&head_key())?.unwrap_or_default())
    }
}

/// Whether a row is the state machine's, rather than the store's own.
fn is_summed(key: &[u8]) -> bool {
    key[0] >= tag::GLOBALS
}

#[derive(Default)]
struct ChecksumTotal(u64);

impl ChecksumTotal {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        if is_summed(key) {
            self.0 = self.0.wrapping_add(checksum(key, value));
        }
    }
}

/// What one row adds to the state's sum and size.
#[derive(Clone, Copy, Default)]
struct RowSummary {
    checksum: u64,
    bytes: u64,
}

impl RowSummary {
    fn of(key: &[u8], value: &Option<Bytes>) -> RowSummary {
        let present = |value: &Bytes| RowSummary {
            checksum: checksum(key, value),
            bytes: (key.len() + value.len()) as u64,
        };
        value.as_ref().map(present).unwrap_or_default()
    }
}

/// Rows that remember the summary of each one that is read, so that replacing it needs no second look-up.
struct SummarizingRows<'a> {
    stored: &'a dyn Rows,
    summaries: RefCell<HashMap<Vec<u8>, RowSummary>>,
}

impl SummarizingRows<'_> {
    fn summary_of(&self, key: &[u8]) -> Result<RowSummary, StoreError> {
        match self.summaries.borrow().get(key) {
            Some(&summary) => Ok(summary),
            None => Ok(RowSummary::of(key, &self.stored.get(key)?)),
        }
    }
}

impl Rows for SummarizingRows<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let value = self.stored.get(key)?;
        self.summaries.borrow_mut().insert(key.to_vec(), RowSummary::of(key, &value));
        Ok(value)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        self.stored.scan(keys)
    }
}
