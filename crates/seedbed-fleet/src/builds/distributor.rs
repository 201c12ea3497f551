//! A worker's end of build distribution: it fetches builds into the cache, and serves them on the way.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use seedbed_format::Digest;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use super::transfer::{self, Relay, TooSlow};
use super::{BuildSource, Cache, CachedBuild, Manifest, Pack, PackError, TREE_LIFETIME};
use crate::wire::{Accepted, Connection, Endpoint, Listener, Service};

/// How long a source may send nothing. It grows by this much with each source that fails.
const SILENCE_STEP: Duration = Duration::from_millis(1500);
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// A source that sends fewer bytes a second is left for the next. They halve with each that is, since all may be slow. Leaving
/// a worker adds to the load on the coordinators, so one is given more patience.
const COORDINATOR_RATE_MIN: u64 = 1 << 20;
const WORKER_RATE_MIN: u64 = 64 << 10;

/// Grows with each source that fails, so that a worker which reaches none does not hammer the leader.
const RETRY_STEP_MS: u64 = 20;
const RETRY_MS_MAX: u64 = 2000;

/// How many bytes of downloaded packs stay in memory, for workers that ask late. The newest stays whatever its size.
const KEPT_BYTES_MAX: usize = 64 << 20;

/// How long checking or storing a build may take, before its jobs are given back.
const DISK_TIME_MAX: Duration = Duration::from_secs(30);

/// Fetches and serves builds. Clones share the transfers in progress.
#[derive(Clone)]
pub struct Distributor {
    endpoint: Endpoint,
    cache: Cache,
    /// The transfers in progress, by the digest of the pack's file in the ledger.
    relays: Arc<Mutex<HashMap<Digest, std::sync::Weak<Relay>>>>,
    /// The finished transfers that are still offered, oldest first.
    kept: Arc<Mutex<VecDeque<Finished>>>,
    /// The work on the cache that has taken too long, and has not ended.
    overdue: TaskTracker,
}

struct Finished {
    relay: Arc<Relay>,
    bytes: usize,
}

impl Distributor {
    /// A distributor that downloads into `cache`.
    pub fn new(endpoint: Endpoint, cache: Cache) -> Self {
        Self { endpoint, cache, relays: Arc::default(), kept: Arc::default(), overdue: TaskTracker::new() }
    }

    /// Serves other workers, for ever.
    pub async fn serve(self, mut listener: Listener) {
        loop {
            let Accepted { connection, caller, .. } = listener.accept().await;
            let relays = self.relays.clone();
            let find = async move |file| Some(Relay::clone(&*relays.lock().unwrap().get(&file)?.upgrade()?));
            let endpoint = self.endpoint.clone();
            tokio::spawn(async move {
                if let Err(error) = endpoint.until_revoked(caller, transfer::serve(connection, find)).await {
                    tracing::debug!("stopped serving a build to {}: {error}", caller.address);
                }
            });
        }
    }

    /// The executable with the digest `build`, from the cache or else from the pack stored as `file`.
    ///
    /// `ask` gets a source from the leader, telling it whether the last one failed. Sources are tried until
    /// one works or the future is dropped. An error means that the pack or this machine's disk is bad.
    pub async fn obtain<F>(
        &self,
        build: Digest,
        file: Digest,
        ask: impl FnMut(bool) -> F,
    ) -> Result<CachedBuild, PackError>
    where
        F: Future<Output = (Manifest, BuildSource)>,
    {
        let cache = self.cache.clone();
        if let Some(cached) = self.on_disk(move || cache.get(build)).await? {
            return Ok(cached);
        }
        let pack = self.download(file, ask).await?;
        if pack.manifest().digest != build {
            return Err(PackError::Damaged("it holds another build"));
        }
        let cache = self.cache.clone();
        self.on_disk(move || cache.insert(&pack)).await?
    }

    /// Does `work`, unless the disk hangs. Until it answers again, all further work fails at once.
    async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        if self.overdue.is_empty() {
            let mut task = spawn_blocking(work);
            if let Ok(done) = timeout(DISK_TIME_MAX, &mut task).await {
                return Ok(done?);
            }
            self.overdue.spawn(task);
        }
        Err(io::Error::new(
            io::ErrorKind::TimedOut,
            format!("the cache's disk has not answered for {DISK_TIME_MAX:?}"),
        ))
    }

    async fn download<F>(&self, file: Digest, mut ask: impl FnMut(bool) -> F) -> io::Result<Pack>
    where
        F: Future<Output = (Manifest, BuildSource)>,
    {
        // The leader may offer this worker to others from the moment that it asks.
        let relay = self.offer(file);
        let mut calls = JoinSet::new();
        let (mut failures, mut slow_sources) = (0, 0);
        loop {
            let (manifest, source) = ask(failures > 0).await;
            let (cache, wanted) = (self.cache.clone(), manifest.clone());
            let cached = self.on_disk(move || cache.chunks_of(&wanted)).await?;
            calls.spawn(call(self.endpoint.clone(), source));
            // After several silent sources, the likelier cause is a slow network.
            let silence_max = SILENCE_MAX.min(SILENCE_STEP * (1 + failures));
            let receive = async {
                // A frozen machine and a slow first packet look alike. So an unanswered call stays open
                // beside the next, and whichever source answers first is used.
                let answer = timeout(silence_max, calls.join_next()).await;
                let answer =
                    answer.with_context(|| format!("{source} has not answered in {silence_max:?}"))?;
                let (source, connection) = answer.expect("a call was just made")??;
                calls = JoinSet::new();
                let rate_min = match source {
                    BuildSource::Coordinator(_) => COORDINATOR_RATE_MIN,
                    BuildSource::Worker(_) => WORKER_RATE_MIN,
                } >> slow_sources;
                relay
                    .receive(connection, file, &manifest, &cached, silence_max, rate_min)
                    .await
                    .context(source)
            };
            match receive.await {
                Ok(pack) => {
                    self.keep_offering(relay, pack.chunks.iter().map(|chunk| chunk.len()).sum());
                    return Ok(pack);
                }
                Err(error) => {
                    tracing::info!("cannot get build {:.8} yet: {error:#}", manifest.digest);
                    slow_sources += u32::from(error.is::<TooSlow>());
                }
            }
            let retry_ms = RETRY_MS_MAX.min(RETRY_STEP_MS * u64::from(failures));
            sleep(Duration::from_millis(fastrand::u64(retry_ms / 2..=retry_ms))).await;
            failures += 1;
        }
    }

    /// Offers a finished transfer until its tree ends, or newer ones need the memory.
    pub(super) fn keep_offering(&self, relay: Arc<Relay>, bytes: usize) {
        let offered = Arc::downgrade(&relay);
        let mut kept = self.kept.lock().unwrap();
        kept.push_back(Finished { relay, bytes });
        while kept.len() > 1 && kept.iter().map(|finished| finished.bytes).sum::<usize>() > KEPT_BYTES_MAX {
            kept.pop_front();
        }
        let kept = self.kept.clone();
        tokio::spawn(async move {
            sleep(TREE_LIFETIME).await;
            kept.lock().unwrap().retain(|finished| Arc::as_ptr(&finished.relay) != offered.as_ptr());
        });
    }

    /// Serves `file` to other workers while the returned relay lives.
    fn offer(&self, file: Digest) -> Arc<Relay> {
        let relay = Arc::default();
        let mut relays = self.relays.lock().unwrap();
        relays.retain(|_, relay| relay.strong_count() > 0);
        relays.insert(file, Arc::downgrade(&relay));
        relay
    }
}

async fn call(endpoint: Endpoint, source: BuildSource) -> Result<(BuildSource, Connection)> {
    let connection = match source {
        BuildSource::Coordinator(id) => endpoint.connect(id, Service::Builds).await,
        BuildSource::Worker(address) => endpoint.connect_worker(address).await,
    };
    Ok((source, connection.context(source)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{self, Layout, WorkerConfig};

    #[tokio::test(start_paused = true)]
    async fn a_cache_that_hangs_fails_its_builds_until_it_answers() {
        let directory = tempfile::tempdir().unwrap();
        let files =
            config::init(directory.path(), &Layout { coordinators: vec!["127.0.0.1:0".into()] }).unwrap();
        let endpoint = WorkerConfig::load(&files.worker()).unwrap().1;
        let distributor = Distributor::new(endpoint, Cache::new(directory.path().into(), 0));
        let (mend, mended) = std::sync::mpsc::channel::<()>();

        let (hung, ()) = tokio::join!(biased; distributor.on_disk(move || mended.recv()), tokio::time::advance(DISK_TIME_MAX * 2));

        assert_eq!(hung.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(distributor.on_disk(|| ()).await.is_err());
        drop(mend);
        distributor.overdue.close();
        distributor.overdue.wait().await;
        assert!(distributor.on_disk(|| ()).await.is_ok());
    }
}
