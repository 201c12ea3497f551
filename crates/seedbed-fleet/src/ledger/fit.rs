//! What a follower is sent once the ledger has outgrown its disk.
//!
//! Such a disk has only its spare room left. Were that spent on the first of the entries that it lacks, it could take neither
//! the deletions that follow them, nor the small state that those leave. So:
//!
//! - A leader **withholds** what a follower has no room for, while a majority has room without it. The follower keeps its vote.
//! - That follower **rejoins** once the ledger has become smaller than its own copy, and every peer answers.
//! - A coordinator that rejoins is sent the entries if they **all fit**, or else the state if that does, or else nothing.
//!
//! This only ever makes a coordinator wait, and has no part in the rejoin rule.

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use super::command::Command;
use super::disk_space::DiskSpace;
use super::raft_types::{LogId, MESSAGE_BYTES, RaftEntry, payload_bytes};
use super::store::{LogView, MEMTABLE_BYTES};
use super::store_error::StoreError;
use super::stored::Storable;

/// An entry is written to a journal and to a table, for the log and for the state. The entries before it may not have been
/// applied yet.
const WRITES_OF_AN_ENTRY: u64 = 8;
/// A disk keeps this much for a later state, or half of its room, unless the cluster has no leader and so may need it.
const KEPT_BYTES_MAX: u64 = 32 << 20;

/// What a follower says of its disk when it accepts entries or a heartbeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FollowerRoom {
    pub space: DiskSpace,
    /// How much of that its flushes will take.
    pub unflushed_bytes: u64,
    /// The index after its last entry. A leader sends again what it has copied while it rejoined.
    pub log_end: u64,
}

impl FollowerRoom {
    pub fn fits(&self, bytes: u64) -> bool {
        self.space.without(self.unflushed_bytes).free_bytes >= bytes
    }

    /// Whether it has room for those entries of one message that it lacks.
    pub fn fits_entries(&self, entries: &[RaftEntry]) -> bool {
        let lacking = || entries.iter().filter(|entry| entry.log_id.index >= self.log_end);
        self.fits(WRITES_OF_AN_ENTRY * lacking().map(payload_bytes).sum::<u64>())
            || !lacking().any(takes_room)
    }
}

/// What a coordinator that rejoins has room for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CopyRoom {
    /// The free bytes of its disk, with its spare room.
    pub bytes: u64,
    /// Its last entry.
    pub last: Option<LogId>,
}

impl CopyRoom {
    /// Whether it can store and apply all that it lacks of `log`.
    pub fn fits_entries(self, log: &LogView, is_led: bool) -> Result<bool, StoreError> {
        let room = self.bytes - if is_led { KEPT_BYTES_MAX.min(self.bytes / 2) } else { 0 };
        let (mut next, mut bytes) = (self.last.next_index(), 0);
        while let entries @ [.., end] = &log.entries(next..u64::MAX, MESSAGE_BYTES)?[..] {
            bytes += entries.iter().filter(|entry| takes_room(entry)).map(payload_bytes).sum::<u64>();
            if room_for_a_backlog(bytes) > room {
                return Ok(false);
            }
            next = end.log_id.index + 1;
        }
        Ok(true)
    }
}

/// It lies in the log and in the state. Once it is flushed, it also stays in their journals for a while.
pub fn room_for_a_backlog(bytes: u64) -> u64 {
    2 * bytes + bytes.saturating_sub(MEMTABLE_BYTES)
}

/// Whether an entry brings a file or a verdict. The others are small, or free space.
fn takes_room(entry: &RaftEntry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    let adds =
        |it: &Command| matches!(it, Command::PutChunk { .. } | Command::Save { .. } | Command::OfFormat(..));
    Vec::<Command>::decode(&proposal.commands).is_ok_and(|commands| commands.iter().any(adds))
}
