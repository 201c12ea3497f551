//! Sends a pack's chunks over one connection, also while they are still arriving.
//!
//! The receiver sends a [`Pull`] and checks each chunk of the answer against its own manifest. A sender with
//! nothing to send yet sends heartbeats. So when a machine stalls, only those directly beneath it hear
//! silence and move, and the rest of their subtree stays in place.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::stream::{Stream, StreamExt, iter, try_unfold};
use seedbed_format::Digest;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::pack::{ChunkName, Manifest, Pack};
use crate::wire::{Connection, Sender};

const BEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Either end gives up on a chunk of which nothing moves for this long, heartbeats or not.
const STALL_LIMIT: Duration = Duration::from_secs(20);

/// A source's rate is judged once it has had this long.
const TRIAL_TIME: Duration = Duration::from_secs(5);

/// A source was left because another may be quicker.
#[derive(Debug, thiserror::Error)]
#[error("it sends only {0} bytes a second")]
pub(super) struct TooSlow(u64);

/// Asks for the chunks of the pack that the ledger stores as `file`.
#[derive(Serialize, Deserialize)]
pub(super) struct Pull {
    file: Digest,
    from_chunk: usize,
    /// The indices of those that the caller has from other builds, which are not sent.
    #[serde(default)]
    pub(super) held: BTreeSet<usize>,
}

/// Answers one caller of the builds service with the pack that `find` has for the file that it asks for.
pub async fn serve_pack<F>(connection: Connection, find: impl FnOnce(Digest) -> F) -> Result<()>
where
    F: Future<Output = Option<Arc<Pack>>>,
{
    let whole = |pack: Arc<Pack>| ReceivedChunks { chunks: pack.chunks.clone(), complete: true };
    serve(connection, async |file| Some(Relay(watch::Sender::new(whole(find(file).await?))))).await
}

/// Answers one caller from a relay, sending each chunk as soon as it is there.
pub(super) async fn serve<F>(connection: Connection, find: impl FnOnce(Digest) -> F) -> Result<()>
where
    F: Future<Output = Option<Relay>>,
{
    serve_chunks(connection, async |file, from_chunk| {
        // Holding the relay itself would keep the caller waiting for a transfer that was abandoned.
        let progress = find(file).await.context("no such build here")?.0.subscribe();
        Ok(try_unfold((progress, from_chunk), async |(mut progress, index)| {
            let arrived = progress.wait_for(|progress| progress.complete || index < progress.chunks.len());
            let chunk = arrived.await.context("the transfer was abandoned")?.chunks.get(index).cloned();
            Ok(chunk.map(|chunk| (chunk, (progress, index + 1))))
        }))
    })
    .await
}

/// Answers one caller with the chunks that `open` gives for a file, from an index on. It takes one at a time.
pub(crate) async fn serve_chunks<F, S>(
    mut connection: Connection,
    open: impl FnOnce(Digest, usize) -> F,
) -> Result<()>
where
    F: Future<Output = Result<S>>,
    S: Stream<Item = Result<Bytes>>,
{
    let Pull { file, from_chunk, held } = connection.receiver.recv_unless_silent(STALL_LIMIT).await?;
    let all = with_heartbeats(&mut connection.sender, open(file, from_chunk))
        .await??
        .zip(iter(from_chunk..usize::MAX));
    let wanted = all.filter(|(chunk, index)| ready(chunk.is_err() || !held.contains(index)));
    let mut chunks = std::pin::pin!(wanted.map(|(chunk, _)| chunk));
    while let Some(chunk) = with_heartbeats(&mut connection.sender, chunks.next()).await? {
        connection.send_unless_stalled(&chunk?, STALL_LIMIT).await?;
    }
    Ok(())
}

async fn with_heartbeats<T>(sender: &mut Sender, work: impl Future<Output = T>) -> Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        match timeout(BEAT_INTERVAL, &mut work).await {
            Ok(result) => return Ok(result),
            Err(_) => sender.beat().await?,
        }
    }
}

/// The checked chunks of one pack that have arrived so far. Clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct Relay(watch::Sender<ReceivedChunks>);

#[derive(Debug, Default)]
struct ReceivedChunks {
    chunks: Vec<Bytes>,
    complete: bool,
}

impl Relay {
    /// Pulls the chunks that are neither here nor `cached`. After an error the good ones are kept, and another source can carry on.
    pub async fn receive(
        &self,
        mut source: Connection,
        file: Digest,
        manifest: &Manifest,
        cached: &BTreeMap<usize, Bytes>,
        silence_max: Duration,
        bytes_per_second_min: u64,
    ) -> Result<Pack> {
        let from_chunk = self.0.borrow().chunks.len();
        source.send(&Pull { file, from_chunk, held: cached.keys().copied().collect() }).await?;
        source.receiver.limit_silence(silence_max);
        let (began, mut received) = (Instant::now(), 0);
        for (index, name) in manifest.chunks.iter().enumerate().skip(from_chunk) {
            let chunk = match cached.get(&index) {
                Some(chunk) => chunk.clone(),
                None => {
                    if began.elapsed() >= TRIAL_TIME {
                        let rate = received / began.elapsed().as_secs();
                        ensure!(rate >= bytes_per_second_min, TooSlow(rate));
                    }
                    let chunk: Bytes = source.receiver.recv_unless_stuck(STALL_LIMIT).await?;
                    received += chunk.len() as u64;
                    chunk
                }
            };
            ensure!(ChunkName::of(&chunk) == *name, "a chunk arrived damaged");
            self.0.send_modify(|progress| progress.chunks.push(chunk));
        }
        self.0.send_modify(|progress| progress.complete = true);
        Ok(Pack { manifest: manifest.clone(), chunks: self.0.borrow().chunks.clone() })
    }
}
