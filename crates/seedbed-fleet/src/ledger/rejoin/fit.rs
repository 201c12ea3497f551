//! Choosing a way to catch up that the disk has room for.
//!
//! A disk that the ledger has outgrown has only its spare room left. Were that spent on the first of the entries that it
//! lacks, it could take neither the deletions that follow them, nor the small state that those leave. So it takes all or
//! nothing. This only ever makes a coordinator wait, and has no part in the rejoin rule.

use openraft::LogIdOptionExt;

use crate::ledger::disk_space::{DiskSpace, takes_room};
use crate::ledger::raft_types::{LogId, MESSAGE_BYTES, payload_bytes};
use crate::ledger::store::Store;
use crate::ledger::store_error::StoreError;
use crate::ledger::survey::Weights;

/// An entry lies in the log, in the state and in a journal.
const COPIES_OF_AN_ENTRY: u64 = 3;
const COUNTED_BYTES_MAX: u64 = 64 << 20;

/// What to copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Entries,
    State,
}

/// How far it is worth counting the entries for a disk with this much `room`.
pub fn counted_bytes(room: u64) -> u64 {
    COUNTED_BYTES_MAX.min(room / COPIES_OF_AN_ENTRY)
}

/// Answers a peer that has applied `after`, and whose log ends at `last`. Beyond `counted_bytes`, the whole log counts.
pub fn weigh(
    store: &Store,
    after: Option<LogId>,
    last: Option<LogId>,
    counted_bytes: u64,
    is_led: bool,
) -> Result<Weights, StoreError> {
    let (log, mut entry_bytes) = (store.log.view()?, None);
    if log.holds(after)? {
        let (mut next, mut bytes) = (last.next_index(), 0);
        while let entries @ [.., end] = &log.entries(next..u64::MAX, MESSAGE_BYTES)?[..] {
            bytes += entries.iter().filter(|entry| takes_room(entry)).map(payload_bytes).sum::<u64>();
            if bytes > counted_bytes {
                bytes = bytes.max(store.log.0.stored_bytes());
                break;
            }
            next = end.log_id.index + 1;
        }
        entry_bytes = Some(bytes);
    }
    let is_state_ahead = entry_bytes.is_none() || store.applied()? > after;
    Ok(Weights { entry_bytes, state_bytes: store.state().stored_bytes(), is_state_ahead, is_led })
}

/// The way for a disk whose state takes `own_bytes`, unless it must wait. `room` includes the spare room, and `space` does not.
pub fn choose(weights: Weights, space: DiskSpace, room: u64, own_bytes: u64) -> Option<Way> {
    let entries = weights.entry_bytes.map(|bytes| (Way::Entries, bytes * COPIES_OF_AN_ENTRY));
    let ways = entries.into_iter().chain(weights.is_state_ahead.then_some((Way::State, weights.state_bytes)));
    let is_easy = |&(_, bytes): &(Way, u64)| bytes == 0 || space.without(bytes).has_room_for_verdicts();
    let is_worth_the_spare_room = |&(way, bytes): &(Way, u64)| {
        let leaves_room =
            way == Way::State && space.without(bytes.saturating_sub(own_bytes)).has_room_for_verdicts();
        bytes <= room && (leaves_room || weights.state_bytes < own_bytes || !weights.is_led)
    };
    let chosen = ways
        .clone()
        .find(is_easy)
        .or_else(|| ways.filter(is_worth_the_spare_room).min_by_key(|&(_, bytes)| bytes));
    chosen.map(|(way, _)| way)
}

#[test]
fn the_spare_room_goes_only_to_a_whole_copy_that_frees_space_or_that_the_cluster_needs() {
    let choice = |free: u64, entries: Option<u64>, state: u64, is_led| {
        let weights = Weights {
            entry_bytes: entries.map(|mib| mib << 20),
            state_bytes: state << 20,
            is_state_ahead: true,
            is_led,
        };
        choose(
            weights,
            DiskSpace { total_bytes: 1 << 30, free_bytes: free << 20 },
            (free + 90) << 20,
            500 << 20,
        )
    };
    assert_eq!(choice(400, Some(100), 600, true), Some(Way::Entries));
    assert_eq!(choice(0, Some(0), 500, true), Some(Way::Entries));
    assert_eq!(choice(0, Some(10), 510, true), None);
    assert_eq!(choice(0, Some(10), 510, false), Some(Way::Entries));
    assert_eq!(choice(0, Some(10), 300, true), Some(Way::Entries));
    assert_eq!(choice(0, Some(100), 300, false), None);
    assert_eq!(choice(0, Some(100), 20, true), Some(Way::State));
    assert_eq!(choice(0, None, 20, true), Some(Way::State));
    assert_eq!(choice(450, None, 510, true), Some(Way::State));
}
