//! The few packed builds that a coordinator keeps in memory, for workers to download.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seedbed_format::Digest;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::builds::Pack;
use crate::ledger::{Ledger, LedgerError, Refusal};

const PACKS_KEPT: usize = 4;
/// A follower may be asked for a build a moment before it has applied the upload.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(2);

type CachedPack = Arc<OnceCell<Arc<Pack>>>;

/// Clones share one cache.
#[derive(Clone)]
pub(super) struct Packs {
    ledger: Ledger,
    newest_first: Arc<Mutex<VecDeque<(Digest, CachedPack)>>>,
}

impl Packs {
    pub(super) fn new(ledger: Ledger) -> Packs {
        Packs { ledger, newest_first: Arc::default() }
    }

    /// The pack that the ledger stores as `file`. Callers who ask together share one read.
    pub(super) async fn get(&self, file: Digest) -> anyhow::Result<Arc<Pack>> {
        self.slot(file).get_or_try_init(|| self.read(file)).await.cloned()
    }

    fn slot(&self, file: Digest) -> CachedPack {
        let mut slots = self.newest_first.lock().expect("nothing panics under this lock");
        let known = slots.iter().position(|(name, _)| *name == file).and_then(|index| slots.remove(index));
        slots.push_front(known.unwrap_or((file, CachedPack::default())));
        slots.truncate(PACKS_KEPT);
        slots[0].1.clone()
    }

    async fn read(&self, file: Digest) -> anyhow::Result<Arc<Pack>> {
        let mut changes = self.ledger.changes();
        let arrival = async {
            while self.ledger.read_local(move |view| view.file_len(file)).await?.is_none() {
                changes.changed().await?;
            }
            anyhow::Ok(())
        };
        timeout(ARRIVAL_LIMIT, arrival).await.map_err(|_| LedgerError::from(Refusal::NoSuchFile(file)))??;
        Ok(Arc::new(self.ledger.read_local(move |view| Ok(Pack::parse(view.file(file)?))).await??))
    }
}

/// A submitter then uploads it again, where any other error would mean that its build is unusable.
#[tokio::test(flavor = "multi_thread")]
async fn a_build_that_has_gone_is_refused_as_missing() {
    let cluster = crate::ledger::tests::cluster::Cluster::new(1).await;
    let file = Digest::of(b"deleted since it was sealed");

    let error = Packs::new(cluster.ledger(1)).get(file).await.unwrap_err();

    assert_eq!(error.downcast_ref(), Some(&LedgerError::Refused(Refusal::NoSuchFile(file))));
}
