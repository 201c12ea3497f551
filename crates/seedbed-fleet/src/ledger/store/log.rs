//! The replicated log and the vote, on disk.
//!
//! Every change is one batch that is synced before anyone can read it, on leaders too. The rejoin rule's
//! model assumes that: a survey must see every entry on which a leader may count an acknowledgement.

use std::ops::Range;
use std::path::Path;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::database::{Database, DatabaseView, Storage, Tree};
use super::durability::Durability;
use super::owner::Owner;
use super::settings::Values;
use crate::ledger::machine::rows::Rows;
use crate::ledger::machine::rows::{Changes, Key};
use crate::ledger::raft_types::{LogId, RaftEntry, Vote, payload_bytes};
use crate::ledger::ranks::Remembered;
use crate::ledger::roster::Roster;
use crate::ledger::store_error::StoreError;
use crate::ledger::stored::FORMAT;
use crate::ledger::stored::storable::Storable;
use crate::wire::{ClusterIdentity, KeyId, Revocation};

const TREES: [Tree; 1] = [Tree { first_tag: 0, values: Values::Large }];

/// The vote and the log's bounds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LogHead {
    pub vote: Option<Vote>,
    /// Entries up to this one are gone, and only the state has their effects.
    pub purged: Option<LogId>,
    /// The last entry, or `purged` if there is none.
    pub last: Option<LogId>,
}

/// Written once a disk has a whole history. A disk without one is *blank*: new, emptied, or still catching up.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskIdentity {
    pub format: u32,
    pub cluster: ClusterIdentity,
}

impl Storable for LogHead {}
impl Storable for Vec<KeyId> {}
impl Storable for Vec<Revocation> {}
impl Storable for DiskIdentity {}

fn identity_key() -> Key<DiskIdentity> {
    Key::new(0)
}

fn head_key() -> Key<LogHead> {
    Key::new(1)
}

/// Which directory holds the current state.
fn generation_key() -> Key<u64> {
    Key::new(2)
}

fn entry_key(index: u64) -> Key<RaftEntry> {
    Key::new(3).at(index)
}

/// The id of the cluster from which a blank disk is copying.
fn copying_key() -> Key<String> {
    Key::new(4)
}

/// The rosters among the log's entries, in order, so that the latest is found without reading them all.
fn rosters_key() -> Key<Vec<Roster>> {
    Key::new(5)
}

/// Every key that this coordinator has refused, so that an old configuration file brings none back.
fn revoked_key() -> Key<Vec<KeyId>> {
    Key::new(6)
}

/// The same as [`revoked_key`], for the keys of coordinators.
fn revocations_key() -> Key<Vec<Revocation>> {
    Key::new(8)
}

/// The highest rank of each coordinator. Rows 7, 9 and 10 had its forerunners up to format 6, and are left unread.
fn ranks_key() -> Key<Remembered> {
    Key::new(11)
}

/// The open log. Only one task at a time may change its entries or its vote.
pub struct LogStore<S = Database>(pub S);

/// The log at one instant.
pub struct LogView<V = DatabaseView> {
    pub head: LogHead,
    view: V,
}

impl LogStore {
    /// Opens or creates the log and checks every entry. Also returns their size.
    pub fn open(directory: &Path, open: TaskTrackerToken) -> Result<(LogStore, u64), StoreError> {
        let log = LogStore(Database::open(directory, &TREES, Durability::Synced, open)?);
        let view = log.view()?;
        let (mut previous, mut bytes) = (view.head.purged, 0);
        for row in view.view.scan(entry_key(0).bytes..entry_key(u64::MAX).bytes) {
            let (_, value) = row?;
            let entry = RaftEntry::decode(&value)?;
            let id = entry.log_id;
            if id.index != previous.next_index() || Some(id) < previous {
                return Err(StoreError::Damaged(format!("the log has a gap before entry {}", id.index)));
            }
            previous = Some(id);
            bytes += payload_bytes(&entry);
        }
        if previous != view.head.last {
            return Err(StoreError::Damaged("the end of the log is missing".into()));
        }
        // After a crash the system may hold entries that never reached the disk.
        log.0.sync()?;
        Ok((log, bytes))
    }
}

impl<S: Storage> LogStore<S> {
    pub fn view(&self) -> Result<LogView<S::View>, StoreError> {
        let view = self.0.view();
        Ok(LogView { head: (&view as &dyn Rows).row(&head_key())?.unwrap_or_default(), view })
    }

    pub fn save_vote(&self, vote: Vote) -> Result<(), StoreError> {
        self.change_head(|head, _, _| head.vote = Some(vote))
    }

    /// Stores consecutive entries, in place of everything from the first one's index on.
    pub fn append(&self, entries: &[RaftEntry]) -> Result<(), StoreError> {
        let Some(last) = entries.last() else { return Ok(()) };
        self.change_head(|head, rosters, changes| {
            remove(changes, last.log_id.index + 1..head.last.next_index());
            rosters.retain(|roster| roster.entry.next_index() <= entries[0].log_id.index);
            rosters.extend(entries.iter().filter_map(Roster::of_entry));
            for entry in entries {
                changes.put(entry_key(entry.log_id.index), entry);
            }
            head.last = Some(last.log_id);
        })
    }

    pub fn truncate_after(&self, last: Option<LogId>) -> Result<(), StoreError> {
        self.change_head(|head, _, changes| {
            if last.next_index() < head.last.next_index() {
                remove(changes, last.next_index()..head.last.next_index());
                head.last = last.max(head.purged);
            }
        })
    }

    /// Drops the entries up to `through`. The state must hold their effects durably.
    pub fn purge(&self, through: LogId) -> Result<(), StoreError> {
        self.change_head(|head, _, changes| {
            remove(changes, head.purged.next_index()..head.last.next_index().min(through.index + 1));
            head.purged = head.purged.max(Some(through));
            head.last = head.last.max(head.purged);
        })
    }

    /// Makes the log continue a state that has applied `applied`. If the log lacks that entry, then all that
    /// it holds is either covered by the state or in conflict with it.
    pub fn continue_from(&self, applied: Option<LogId>) -> Result<(), StoreError> {
        if self.view()?.holds(applied)? {
            return Ok(());
        }
        self.change_head(|head, _, changes| {
            remove(changes, head.purged.next_index()..head.last.next_index());
            head.purged = applied;
            head.last = applied;
        })
    }

    pub fn save_identity(&self, identity: &DiskIdentity) -> Result<(), StoreError> {
        self.change(|changes| changes.put(identity_key(), identity))
    }

    pub fn save_copying_from(&self, cluster: &String) -> Result<(), StoreError> {
        self.change(|changes| changes.put(copying_key(), cluster))
    }

    pub fn save_revoked(&self, keys: &Vec<KeyId>) -> Result<(), StoreError> {
        self.change(|changes| changes.put(revoked_key(), keys))
    }

    pub fn save_revocations(&self, revocations: &Vec<Revocation>) -> Result<(), StoreError> {
        self.change(|changes| changes.put(revocations_key(), revocations))
    }

    pub fn save_ranks(&self, ranks: &Remembered) -> Result<(), StoreError> {
        self.change(|changes| changes.put(ranks_key(), ranks))
    }

    pub fn save_generation(&self, generation: u64) -> Result<(), StoreError> {
        self.change(|changes| changes.put(generation_key(), &generation))
    }

    /// Also forgets the rosters that fall outside the log's new bounds.
    fn change_head(
        &self,
        change: impl FnOnce(&mut LogHead, &mut Vec<Roster>, &mut Changes),
    ) -> Result<(), StoreError> {
        let view = self.view()?;
        let (mut head, before) = (view.head, view.rosters()?);
        self.change(|changes| {
            let mut rosters = before.clone();
            change(&mut head, &mut rosters, changes);
            changes.put(head_key(), &head);
            let indexes = head.purged.next_index()..head.last.next_index();
            rosters.retain(|roster| roster.entry.is_some_and(|entry| indexes.contains(&entry.index)));
            if rosters != before {
                changes.put(rosters_key(), &rosters);
            }
        })
    }

    fn change(&self, change: impl FnOnce(&mut Changes)) -> Result<(), StoreError> {
        let view = self.0.view();
        let mut changes = Changes::new(&view);
        change(&mut changes);
        self.0.write(changes.into_writes(), Durability::Synced)
    }
}

fn remove(changes: &mut Changes, indexes: Range<u64>) {
    indexes.for_each(|index| changes.remove(&entry_key(index).bytes));
}

impl<V: Rows> LogView<V> {
    fn rows(&self) -> &dyn Rows {
        &self.view
    }

    pub fn identity(&self) -> Result<Option<DiskIdentity>, StoreError> {
        self.rows().row(&identity_key())
    }

    /// Whose history it has, whole or partly copied.
    pub(super) fn owner(&self) -> Result<Option<Owner>, StoreError> {
        Ok(match self.identity()? {
            Some(DiskIdentity { format, cluster }) => Some(Owner { cluster: cluster.id, format }),
            None if self.head.last.is_none() => None,
            None => self.rows().row(&copying_key())?.map(|cluster| Owner { cluster, format: FORMAT }),
        })
    }

    pub fn generation(&self) -> Result<Option<u64>, StoreError> {
        self.rows().row(&generation_key())
    }

    pub fn revoked(&self) -> Result<Vec<KeyId>, StoreError> {
        Ok(self.rows().row(&revoked_key())?.unwrap_or_default())
    }

    pub fn revocations(&self) -> Result<Vec<Revocation>, StoreError> {
        Ok(self.rows().row(&revocations_key())?.unwrap_or_default())
    }

    pub fn ranks(&self) -> Result<Remembered, StoreError> {
        Ok(self.rows().row(&ranks_key())?.unwrap_or_default())
    }

    pub fn rosters(&self) -> Result<Vec<Roster>, StoreError> {
        Ok(self.rows().row(&rosters_key())?.unwrap_or_default())
    }

    /// Whether the log can be read from just after `id`: it has that entry, or was purged exactly that far.
    pub fn holds(&self, id: Option<LogId>) -> Result<bool, StoreError> {
        let stored = id.map(|id| self.rows().row(&entry_key(id.index))).transpose()?.flatten();
        Ok(id == self.head.purged || stored.is_some_and(|entry| Some(entry.log_id) == id))
    }

    /// Those of the entries at `indexes` that the log has, ending with the one that exceeds `bytes_max`.
    pub fn entries(&self, indexes: Range<u64>, bytes_max: usize) -> Result<Vec<RaftEntry>, StoreError> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let start = indexes.start.max(self.head.purged.next_index());
        for index in start..indexes.end.min(self.head.last.next_index()) {
            let stored = self.view.get(&entry_key(index).bytes)?;
            let stored = stored.ok_or_else(|| StoreError::Damaged(format!("the log lacks entry {index}")))?;
            entries.push(RaftEntry::decode(&stored)?);
            bytes += stored.len();
            if bytes > bytes_max {
                break;
            }
        }
        Ok(entries)
    }
}
