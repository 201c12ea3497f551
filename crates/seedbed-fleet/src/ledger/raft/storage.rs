//! The store as openraft's log and state machine.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use openraft::{LogState, RaftLogReader, RaftSnapshotBuilder};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::timing::ElectionBackoff;
use crate::ledger::raft_types::{
    LogId, MESSAGE_BYTES, RaftEntry, SnapshotMeta, StoredMembership, Types, Vote, payload_bytes,
};
use crate::ledger::snapshot::Snapshot;
use crate::ledger::stalls::{DiskPace, watch_disk};
use crate::ledger::store::Store;
use crate::ledger::store_error::StoreError;

/// Entries are applied together up to about this size. More would only delay the first one's answer.
const BATCH_BYTES: u64 = 512 << 10;

#[derive(Clone)]
pub struct Storage {
    pub store: Arc<Store>,
    pub backoff: Arc<ElectionBackoff>,
    pub pace: Arc<DiskPace>,
    pub in_use: TaskTrackerToken,
}

impl Storage {
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
    ) -> io::Result<T> {
        let in_use = self.in_use.clone();
        let work = move |store: &Store| {
            let _until_it_is_done = in_use;
            work(store)
        };
        self.store.run(work).await.map_err(io::Error::other)
    }

    async fn write_log(
        &self,
        what: &str,
        write: impl FnOnce(&Store) -> Result<(), StoreError> + Send + 'static,
    ) -> io::Result<()> {
        watch_disk(&self.store.hangs, &self.pace, what, self.run(write)).await
    }
}

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index + 1,
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.run(move |store| store.log.view()?.entries(start..end, usize::MAX)).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<RaftEntry>> {
        self.run(move |store| store.log.view()?.entries(start..end, MESSAGE_BYTES)).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        self.run(|store| Ok(store.log.view()?.head.vote)).await
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Storage;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let head = self.run(|store| Ok(store.log.view()?.head)).await?;
        Ok(LogState { last_purged_log_id: head.purged, last_log_id: head.last })
    }

    async fn get_log_reader(&mut self) -> Storage {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let vote = *vote;
        let save = self.write_log("syncing a vote", move |store| store.log.save_vote(vote));
        self.backoff.while_voting(save).await
    }

    /// Waits for the sync, though openraft would let it return sooner: entries become readable when this
    /// returns. A leader whose disk hangs thereby also stops its heartbeats, and is replaced: see
    /// `upkeep::probe_disk`.
    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        // The reply tells the leader what room is left.
        let append = move |store: &Store| store.log.append(&entries).inspect(|()| _ = store.space());
        self.write_log("syncing new entries", append).await?;
        flushed.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write_log("truncating the log", move |store| store.log.truncate_after(last)).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write_log("purging the log", move |store| store.log.purge(through)).await
    }
}

impl RaftStateMachine<Types> for Storage {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = Storage;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.run(|store| store.state().view().meta()).await?;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut committed: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        loop {
            let mut entries = Vec::new();
            let mut responders = Vec::new();
            let mut bytes = 0;
            while bytes < BATCH_BYTES
                && let Some((entry, responder)) = committed.try_next().await?
            {
                bytes += payload_bytes(&entry);
                entries.push(entry);
                responders.push(responder);
            }
            if entries.is_empty() {
                return Ok(());
            }
            let apply = move |store: &Store| {
                let answers = store.state().apply(&entries)?;
                store.applied_bytes.fetch_add(bytes, Ordering::Relaxed);
                store.announce().map(|()| answers)
            };
            for (answers, responder) in self.run(apply).await?.into_iter().zip(responders) {
                if let Some(responder) = responder {
                    responder.send(answers);
                }
            }
        }
    }

    async fn get_snapshot_builder(&mut self) -> Storage {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, snapshot: Snapshot) -> io::Result<()> {
        self.run(move |store| store.install(snapshot.state)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for Storage {
    type SnapshotData = Snapshot;

    /// Copies nothing. The sync is what allows the log to be purged up to this point.
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        self.run(|store| {
            let snapshot = Snapshot::of(store.state());
            snapshot.state.sync()?;
            Ok(SnapshotOf::<Types, _> { meta: snapshot.view.meta()?, snapshot })
        })
        .await
    }
}
