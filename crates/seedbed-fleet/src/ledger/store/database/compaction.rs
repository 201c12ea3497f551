//! Merging a database's tables, and giving back the space of removed rows, within the [`Room`] that there is.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fjall::{AbstractTree, Keyspace, PersistMode};
use lsm_tree::compaction::{Choice, CompactionStrategy, Leveled, PullDown};

use super::Database;
use crate::ledger::store::room::Room;
use crate::ledger::store::settings::MEMTABLE_BYTES;
use crate::ledger::store_error::StoreError;

/// fjall slows writes down at 20 runs in level 0, and holds them up for good at 30.
const RUNS_MAX: usize = 20;
/// Level 0 may grow to this while there is no room to merge it with the next.
const UNMERGED_BYTES_MAX: u64 = 3 * MEMTABLE_BYTES;
/// More than a row takes in a table beyond its key and value, together with a sixty-fourth of those.
const ROW_OVERHEAD_BYTES: u64 = 32;

impl Database {
    /// Does each tree's next merge, as fjall would, if there is room for it. Returns whether it did any.
    pub fn merge_tables(&self, room: &Room) -> Result<bool, StoreError> {
        let (strategy, mut has_merged, mut is_congested) = (Arc::new(Leveled::default()), false, false);
        for ((_, tree), turn) in self.shared.trees.iter().zip(&self.turns) {
            let Ok(_turn) = turn.try_lock() else { continue };
            let version = tree.tree.current_version();
            let merged = match strategy.choose(&version, tree.tree.tree_config(), &Default::default()) {
                Choice::DoNothing => continue,
                Choice::Merge(input) => input.table_ids,
                _ => Default::default(),
            };
            let merged = version.iter_tables().filter(|table| merged.contains(&table.id()));
            match room.claim(merged.map(|table| table.metadata.file_size).sum()) {
                Some(_claim) => has_merged = self.run(tree, strategy.clone()).map(|()| true)?,
                None => is_congested |= version.l0().size() > UNMERGED_BYTES_MAX,
            }
        }
        self.is_congested.store(is_congested, Ordering::Relaxed);
        Ok(has_merged)
    }

    /// Whether it should be given no more rows until there is room to merge those that it has.
    pub fn is_congested(&self) -> bool {
        self.is_congested.load(Ordering::Relaxed)
    }

    /// Merges the runs of a tree's level 0 with each other if they are too many, which takes the least room.
    pub(super) fn limit_runs(&self) -> Result<(), StoreError> {
        for ((_, tree), turn) in self.shared.trees.iter().zip(&self.turns) {
            let are_too_many = || tree.tree.l0_run_count() >= RUNS_MAX;
            if are_too_many() {
                // The result would be taken for newer than a run that was flushed meanwhile.
                let _alone = (turn.lock().unwrap(), tree.tree.get_flush_lock());
                are_too_many().then(|| self.run(tree, Arc::new(PullDown(0, 0)))).transpose()?;
            }
        }
        Ok(())
    }

    fn run(&self, tree: &Keyspace, strategy: Arc<dyn CompactionStrategy>) -> Result<(), StoreError> {
        let unseen_before = self.shared.database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
        Ok(tree.tree.compact(strategy, unseen_before).map_err(fjall::Error::from)?)
    }

    /// Deletes the tables of one tree whose rows have all been removed, which takes no room. Returns their size. It is not
    /// for a tree of large values.
    pub fn drop_dead_tables(&self, index: usize) -> Result<u64, StoreError> {
        let (tree, mut freed) = (&self.shared.trees[index].1, 0);
        let ranges =
            Vec::from_iter(tree.tree.current_version().iter_tables().map(|it| it.metadata.key_range.clone()));
        for range in ranges {
            let _alone = (self.turns[index].lock().unwrap(), tree.tree.get_flush_lock());
            let (version, keys) = (tree.tree.current_version(), range.min().clone()..=range.max().clone());
            let within = || {
                version.iter_tables().map(|it| &it.metadata).filter(|it| range.contains_range(&it.key_range))
            };
            // A table that marks removals must stay, or older rows would come back.
            if within().all(|table| table.tombstone_count == 0) && tree.range(keys.clone()).next().is_none() {
                // A power cut must not undo the removals.
                self.shared.database.persist(PersistMode::SyncData)?;
                tree.tree.drop_range(keys).map_err(fjall::Error::from)?;
                freed += within().map(|table| table.file_size).sum::<u64>();
            }
        }
        if freed > 0 {
            self.forget_old_versions()?;
        }
        Ok(freed)
    }

    /// [Compacts](Self::compact) one tree if there is room for all its tables, and returns whether there was.
    pub fn compact_within(&self, index: usize, room: &Room) -> Result<bool, StoreError> {
        let Some(_claim) = room.claim(self.rewritten_bytes(index)) else { return Ok(false) };
        self.compact(index).map(|()| true)
    }

    /// Rewrites one tree without its removed rows. Left alone, their space comes back only as new rows push the
    /// removals down its levels, which is no help on a disk too full to take any.
    pub fn compact(&self, index: usize) -> Result<(), StoreError> {
        let (first_tag, tree) = &self.shared.trees[index];
        self.forget_old_versions()?;
        tree.rotate_memtable()?;
        self.wait_while(|it| it == tree && it.sealed_memtable_count() > 0)?;
        let latest_write = tree.tree.get_highest_persisted_seqno();
        self.rewrite(index, Default::default())?;
        // fjall keeps a journal until each tree's tables show a later write, and those may just have gone.
        if tree.tree.get_highest_persisted_seqno() < latest_write {
            self.seal_memtable(*first_tag)?;
        }
        Ok(())
    }

    /// Rewrites one tree's tables, and the large values of the keys that are `moved`.
    pub(super) fn rewrite(&self, index: usize, moved: super::relocation::Keys) -> Result<(), StoreError> {
        let (tree, turn) = (&self.shared.trees[index].1, self.turns[index].lock().unwrap());
        *self.relocations[index].0.lock().unwrap() = moved;
        tree.major_compact()?;
        // One compaction only finds out which large values are dead. The next deletes the files that hold nothing else.
        if tree.fragmented_blob_bytes() > 0 {
            tree.major_compact()?;
        }
        drop(turn);
        self.forget_old_versions()
    }

    /// The most that compacting one tree can write. What it has in memory is written twice.
    fn rewritten_bytes(&self, index: usize) -> u64 {
        self.table_bytes(index) + self.flushed_bytes(index)
    }

    pub(super) fn table_bytes(&self, index: usize) -> u64 {
        self.shared.trees[index].1.tree.current_version().iter_tables().map(|it| it.metadata.file_size).sum()
    }

    fn flushed_bytes(&self, index: usize) -> u64 {
        let tree = &self.shared.trees[index].1;
        tree.tree.active_memtable().size() * if tree.is_kv_separated() { 1 } else { 2 }
    }

    /// The most that compacting one tree can write, as told by reading all its rows.
    pub fn measure_compaction(&self, index: usize) -> Result<u64, StoreError> {
        let tree = &self.shared.trees[index].1;
        tree.iter().try_fold(tree.tree.active_memtable().size(), |sum, row| {
            let (key, value) = row.into_inner()?;
            let bytes = (key.len() + value.len()) as u64;
            Ok(sum + bytes + bytes / 64 + ROW_OVERHEAD_BYTES)
        })
    }

    /// About how much of one tree's tables is rows that have been removed.
    pub fn estimate_removed_bytes(&self, index: usize) -> Result<u64, StoreError> {
        let tree = &self.shared.trees[index].1;
        self.wait_while(|it| it == tree && it.sealed_memtable_count() > 0)?;
        let version = tree.tree.current_version();
        let rows: u64 =
            version.iter_tables().map(|it| it.metadata.item_count - it.metadata.tombstone_count).sum();
        let in_memory =
            tree.tree.active_memtable().iter().filter(|row| row.key.value_type.is_tombstone()).count();
        let removals = rows.min(tree.tree.tombstone_count() + in_memory as u64);
        Ok(self.table_bytes(index) / rows.max(1) * removals)
    }
}
