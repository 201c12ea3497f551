//! Reads packed builds from the ledger, a chunk at a time.
//!
//! Only manifests are kept, and no pack is ever in memory whole. A fixed number of reads and of downloads go on at once, so the
//! memory that builds take does not depend on how many are in flight, how large they are, or how many workers ask.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::stream::{Stream, TryStreamExt, try_unfold};
use seedbed_format::Digest;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::builds::{Manifest, PackLayout};
use crate::ledger::{Ledger, LedgerError, Refusal};

/// Each takes a thread, and up to 1.5 MiB.
const READS_AT_ONCE: usize = 8;
/// Each holds a chunk while its worker receives it. A coordinator serves two workers for each build, unless workers
/// cannot reach each other. Further callers wait, and hear heartbeats.
const DOWNLOADS_AT_ONCE: usize = 256;
/// A manifest has 20 KB for each 100 MB of its build. One that has been dropped costs a single read.
const MANIFESTS_KEPT: usize = 512;
/// A follower may be asked for a build a moment before it has applied the upload.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(2);

/// Clones share the limits and the manifests.
#[derive(Clone)]
pub(super) struct Packs {
    ledger: Ledger,
    reads: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
    manifests: Arc<Mutex<BTreeMap<Digest, Manifest>>>,
}

impl Packs {
    pub(super) fn new(ledger: Ledger) -> Packs {
        let [reads, downloads] =
            [READS_AT_ONCE, DOWNLOADS_AT_ONCE].map(|count| Arc::new(Semaphore::new(count)));
        Packs { ledger, reads, downloads, manifests: Arc::default() }
    }

    /// The manifest of the pack that the ledger stores as `file`.
    pub(super) async fn manifest(&self, file: Digest) -> Result<Manifest> {
        let kept = self.manifests().get(&file).cloned();
        match kept {
            Some(manifest) => Ok(manifest),
            None => Ok(self.layout(file).await?.manifest),
        }
    }

    /// Like [`manifest`](Self::manifest), once every chunk has been checked against it.
    pub(super) async fn verify(&self, file: Digest) -> Result<Manifest> {
        let layout = self.layout(file).await?;
        let manifest = layout.manifest.clone();
        self.chunks(file, layout, 0).try_for_each(async |_| Ok(())).await?;
        Ok(manifest)
    }

    /// A pack's chunks from `first` on, for a worker.
    pub(super) async fn download(
        &self,
        file: Digest,
        first: usize,
    ) -> Result<impl Stream<Item = Result<Bytes>>> {
        let mut changes = self.ledger.changes();
        let place = self.downloads.acquire().await?;
        let arrival = async {
            while self.ledger.read_local(move |view| view.file_len(file)).await?.is_none() {
                changes.changed().await?;
            }
            anyhow::Ok(())
        };
        timeout(ARRIVAL_LIMIT, arrival).await.map_err(|_| LedgerError::from(Refusal::NoSuchFile(file)))??;
        Ok(self.chunks(file, self.layout(file).await?, first).inspect_ok(move |_| {
            let _held_until_the_end = &place;
        }))
    }

    async fn layout(&self, file: Digest) -> Result<PackLayout> {
        let _place = self.reads.acquire().await?;
        let layout = self.ledger.read_local(move |view| {
            let head = view.file_part(file, 0..PackLayout::HEAD_BYTES)?;
            Ok(PackLayout::parse(&head, view.file_len(file)?.unwrap_or_default()))
        });
        let layout = layout.await??;
        let mut manifests = self.manifests();
        manifests.insert(file, layout.manifest.clone());
        if manifests.len() > MANIFESTS_KEPT {
            let any = *manifests.keys().nth(fastrand::usize(..MANIFESTS_KEPT)).expect("there are more");
            manifests.remove(&any);
        }
        Ok(layout)
    }

    fn manifests(&self) -> MutexGuard<'_, BTreeMap<Digest, Manifest>> {
        self.manifests.lock().expect("nothing panics under this lock")
    }

    fn chunks(&self, file: Digest, layout: PackLayout, first: usize) -> impl Stream<Item = Result<Bytes>> {
        try_unfold((layout, first), move |(layout, index)| async move {
            let Some(place) = layout.chunk(index) else { return Ok(None) };
            let chunk = layout.check(index, self.read(file, place).await?)?;
            Ok(Some((chunk, (layout, index + 1))))
        })
    }

    async fn read(&self, file: Digest, bytes: Range<u64>) -> Result<Bytes> {
        let _place = self.reads.acquire().await?;
        Ok(self.ledger.read_local(move |view| view.file_part(file, bytes)).await?)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::builds::{Pack, sample_build};
    use crate::ledger::Command;
    use crate::ledger::tests::cluster::Cluster;

    async fn store(cluster: &Cluster, bytes: Vec<u8>) -> Digest {
        let file = Digest::of(&bytes);
        cluster.write(Command::upload(bytes.into()).collect()).await;
        file
    }

    /// A submitter then uploads it again, where any other error would mean that its build is unusable.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_build_that_has_gone_is_refused_as_missing() {
        let cluster = Cluster::new(1).await;
        let file = Digest::of(b"deleted since it was sealed");

        let error = Packs::new(cluster.ledger(1)).verify(file).await.unwrap_err();

        assert_eq!(error.downcast_ref(), Some(&LedgerError::Refused(Refusal::NoSuchFile(file))));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_download_gives_the_chunks_from_any_index_on() {
        let cluster = Cluster::new(1).await;
        let (packs, pack) = (Packs::new(cluster.ledger(1)), Pack::new(&sample_build(1, 3 << 20)).unwrap());
        let file = store(&cluster, pack.bytes()).await;

        assert_eq!(&packs.verify(file).await.unwrap(), pack.manifest());
        let count = pack.parts().len() - 1;
        for first in [0, 1, count - 1, count, usize::MAX] {
            let chunks: Vec<_> = packs.download(file, first).await.unwrap().try_collect().await.unwrap();
            assert_eq!(chunks.len(), count.saturating_sub(first));
            assert!(pack.bytes().ends_with(&chunks.concat()));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_manifest_is_read_without_its_chunks_which_are_checked_when_they_are_read() {
        let cluster = Cluster::new(1).await;
        let (packs, pack) = (Packs::new(cluster.ledger(1)), Pack::new(&sample_build(1, 3 << 20)).unwrap());
        let mut damaged = pack.bytes();
        *damaged.last_mut().unwrap() ^= 1;
        let file = store(&cluster, damaged).await;

        assert_eq!(&packs.manifest(file).await.unwrap(), pack.manifest());
        assert!(packs.verify(file).await.unwrap_err().to_string().contains("differs from its digest"));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_download_beyond_the_limit_waits_for_another_to_end_and_holds_up_no_manifest() {
        let cluster = Cluster::new(1).await;
        let packs = Packs::new(cluster.ledger(1));
        let file = store(&cluster, Pack::new(b"a build").unwrap().bytes()).await;
        let mut downloads = Vec::new();
        for _ in 0..DOWNLOADS_AT_ONCE {
            downloads.push(packs.download(file, 0).await.unwrap());
        }

        assert!(packs.downloads.acquire().now_or_never().is_none());
        packs.manifest(file).await.unwrap();
        downloads.pop();
        assert!(packs.download(file, 0).await.is_ok());
    }
}
