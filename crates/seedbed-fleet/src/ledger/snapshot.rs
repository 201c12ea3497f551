//! Streaming the state from one coordinator to another, a page at a time.
//!
//! Neither side holds more than a few pages. The receiver fills a new generation beside its current one, so
//! a transfer that is cut short changes nothing. That takes dozens of syncs, during which it reads nothing, so it sends
//! heartbeats to show that its disk is only slow.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::forks::have_forked;
use super::peers::{PeerError, within};
use super::store::Store;
use super::store::state::{StateStore, StateView};
use super::store_error::StoreError;
use crate::wire::{BEAT_INTERVAL, Connection, Receiver, Sender};

const PAGE_BYTES: usize = 1 << 20;
const PAGES_QUEUED: usize = 2;
/// How long either end may show no sign of life. A page may take any time on a slow link.
const STALL_LIMIT: Duration = Duration::from_secs(10);
/// A receiver that has stored nothing for this long hangs, even if only on one file. Making a generation takes about 60 syncs,
/// and each may take 5 s.
const STEP_LIMIT: Duration = Duration::from_secs(400);

/// One instant of a generation, which stays on disk while this exists.
pub struct Snapshot {
    pub view: StateView,
    pub state: Arc<StateStore>,
    _no_compactions: Arc<()>,
}

impl Snapshot {
    pub fn of(state: Arc<StateStore>) -> Snapshot {
        Snapshot { _no_compactions: state.put_off_compactions(), view: state.view(), state }
    }
}

#[derive(Serialize, Deserialize)]
enum SnapshotPage {
    Rows(Vec<(Bytes, Bytes)>),
    End,
}

/// Sends every row of `snapshot`, which belongs to `store`.
pub async fn send(
    connection: &mut Connection,
    store: &Arc<Store>,
    snapshot: Snapshot,
) -> Result<(), PeerError> {
    let (pages, mut queue) = mpsc::channel(PAGES_QUEUED);
    let read = store.run(move |_| {
        let snapshot = snapshot;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        snapshot.view.read_all(|key, value| {
            bytes += key.len() + value.len();
            rows.push((key, value));
            if bytes < PAGE_BYTES {
                return true;
            }
            bytes = 0;
            pages.blocking_send(SnapshotPage::Rows(std::mem::take(&mut rows))).is_ok()
        })?;
        // If nobody is listening any more, `write` has the error.
        let _ = pages
            .blocking_send(SnapshotPage::Rows(rows))
            .and_then(|()| pages.blocking_send(SnapshotPage::End));
        Ok(())
    });
    let write = async move {
        while let Some(page) = queue.recv().await {
            connection.send_unless_stalled(&page, STALL_LIMIT).await?;
            store.note_copy();
        }
        Ok(())
    };
    let (read, write) = tokio::join!(read, write);
    read.map_err(PeerError::from).and(write)
}

/// Receives the next page's rows, or `None` after the last.
pub async fn receive_rows(receiver: &mut Receiver) -> Result<Option<Vec<(Bytes, Bytes)>>, PeerError> {
    Ok(match receiver.recv_unless_silent(STALL_LIMIT).await? {
        SnapshotPage::Rows(rows) => Some(rows),
        SnapshotPage::End => None,
    })
}

/// Receives a whole state into a new generation of `store`, synced but not installed. It fails if that is of another history
/// than the current one. `on_end` is told how much it has taken, whole or not.
pub async fn receive(
    receiver: &mut Receiver,
    store: &Arc<Store>,
    on_end: impl FnOnce(u64) + Send + 'static,
) -> Result<Arc<StateStore>, PeerError> {
    let (pages, mut queue) = mpsc::channel(PAGES_QUEUED);
    let (filling, filled) = tokio::sync::oneshot::channel::<()>();
    let fill = store.run(move |store| {
        let (_filling, _loan) = (filling, store.lend_spare_room());
        let rows = std::iter::from_fn(|| queue.blocking_recv()).flatten();
        let filled = store.new_generation().and_then(|state| {
            let is_whole = state.fill(rows);
            on_end(state.taken_bytes());
            Ok(is_whole?.then_some(state))
        });
        // Whatever went wrong with the new generation, the current one is not damaged.
        filled.map_err(|error| StoreError::Failed(format!("cannot store a snapshot: {error}")))
    });
    let read = async move {
        while let Some(rows) = receive_rows(receiver).await? {
            let taken = store.hangs.watch_for(STEP_LIMIT, "storing a snapshot", pages.send(rows)).await;
            taken.map_err(|_| PeerError::Unexpected)?;
        }
        drop(pages);
        let _ = store.hangs.watch_for(STEP_LIMIT, "storing a snapshot", filled).await;
        Ok::<_, PeerError>(())
    };
    let (state, read) = tokio::join!(fill, read);
    read?;
    let state = state?.map(Arc::new).ok_or(PeerError::Unexpected)?;
    let unless_forked = move |store: &Store| Ok((!have_forked(&store.state(), &state)?).then_some(state));
    store.run(unless_forked).await?.ok_or(PeerError::Forked)
}

/// Does `work` on `store`, and keeps the other end waiting for as long as the disk does not hang. Gives up if that end
/// has gone.
pub async fn while_awaited<T>(
    sender: &mut Sender,
    store: &Store,
    work: impl Future<Output = T>,
) -> Result<T, PeerError> {
    let mut work = pin!(work);
    loop {
        match timeout(BEAT_INTERVAL, &mut work).await {
            Ok(done) => return Ok(done),
            Err(_) if store.hangs.any() => {}
            Err(_) => within(STALL_LIMIT, sender.beat()).await?,
        }
    }
}

/// Like [`while_awaited`], but finishes `work` even if the other end has gone.
pub async fn to_the_end<T>(sender: &mut Sender, store: &Store, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    match while_awaited(sender, store, &mut work).await {
        Ok(done) => done,
        Err(_) => work.await,
    }
}
