//! The settings of fjall's trees.
//!
//! They keep fjall from merging tables and from rewriting files of large values, since it never asks whether there is room.
//! The store does both itself. A tree keeps the settings with which it was made, so those of an earlier release are changed.

use std::path::Path;

use fjall::compaction::Leveled;
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{AbstractTree, CompressionType, KeyspaceCreateOptions, KvSeparationOptions};
use lsm_tree::{Guard, SeqNo, SequenceNumberCounter};

/// The tree in which fjall keeps the settings of the others. They pass through no journal.
pub const SETTINGS_TREE: &str = "keyspaces/0";

pub const MEMTABLE_BYTES: u64 = 16 << 20;
const COMPRESSED_BLOCK_BYTES: u32 = 16 << 10;
/// With these, no level ever seems full.
const FIRST_LEVEL_TABLES: u8 = u8::MAX;
const TABLE_BYTES: u64 = 1 << 50;
/// The share of the partly dead files of large values that a compaction rewrites.
const REWRITTEN_SHARE: f32 = 0.0;

/// What a tree's values are like, which decides how they are stored.
#[derive(Clone, Copy)]
pub enum Values {
    /// Read one at a time: small blocks, as they are.
    Small,
    /// Much alike, and read in order: large blocks, compressed.
    Repetitive,
    /// Kept out of the tree, and so out of its compactions.
    Large,
}

pub fn for_new_tree(values: Values) -> KeyspaceCreateOptions {
    let never = Leveled::default().with_l0_threshold(FIRST_LEVEL_TABLES).with_table_target_size(TABLE_BYTES);
    // A large table's filter, in one piece, does not stay in the cache and is read again for every key.
    let options = KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .compaction_strategy(std::sync::Arc::new(never))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]));
    match values {
        Values::Small => options.data_block_compression_policy(CompressionPolicy::disabled()),
        Values::Repetitive => options
            .data_block_size_policy(BlockSizePolicy::all(COMPRESSED_BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4)),
        Values::Large => options.with_kv_separation(Some(
            KvSeparationOptions::default()
                .compression(CompressionType::None)
                .age_cutoff(REWRITTEN_SHARE)
                .file_target_size(MEMTABLE_BYTES),
        )),
    }
}

/// Gives the trees of the closed database in `directory` the settings for compactions that a new one has.
pub fn update(directory: &Path) -> lsm_tree::Result<()> {
    let wanted: [(&str, &[u8]); 4] = [
        ("leveled_l0_threshold", &[FIRST_LEVEL_TABLES]),
        ("leveled_target_size", &TABLE_BYTES.to_le_bytes()),
        ("blob_age_cutoff", &REWRITTEN_SHARE.to_le_bytes()),
        ("blob_file_target_size", &MEMTABLE_BYTES.to_le_bytes()),
    ];
    let next = SequenceNumberCounter::default();
    let tree =
        lsm_tree::Config::new(directory.join(SETTINGS_TREE), next.clone(), Default::default()).open()?;
    next.set(tree.get_highest_seqno().map_or(0, |last| last + 1));
    let mut changes = Vec::new();
    for row in tree.iter(SeqNo::MAX, None) {
        let (key, stored) = row.into_inner()?;
        let change = wanted.iter().find(|(name, value)| key.ends_with(name.as_bytes()) && *stored != **value);
        changes.extend(change.map(|&(_, value)| (key, value)));
    }
    if changes.is_empty() {
        return Ok(());
    }
    let mut ingestion = tree.ingestion()?;
    changes.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
    ingestion.finish()
}
