//! The builds that a worker's jobs need: those that are here, and those on their way.
//!
//! A build is obtained when a job first needs it, and let go some time after the last. Downloads carry on
//! without a leader, which is needed only to name a source.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seedbed_format::Digest;
use seedbed_runner::Build;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};

use crate::builds::{CachedBuild, Depot, Manifest, PackError, Source};
use crate::protocol::work::{FromWorker, Lease};

/// How long a build is kept ready, or kept downloading for the workers beneath, when no job needs it.
const LINGER: Duration = Duration::from_secs(10);

/// A worker that cannot store builds would otherwise fail leases as fast as the leader grants them.
const FAILURE_DELAY: Duration = Duration::from_millis(500);

/// A build that is ready to start.
pub(super) struct Executable {
    pub build: Build,
    _cached: CachedBuild,
}

/// Something for the worker to act on.
pub(super) enum News {
    /// A download needs this sent to the leader.
    Question(FromWorker),
    /// A build has become ready.
    Arrived,
    /// A build cannot be had.
    Failed(Digest, PackError),
}

pub(super) struct Stock {
    depot: Depot,
    builds: HashMap<Digest, Item>,
    downloads: JoinSet<(Digest, Result<Executable, PackError>)>,
    asking: (mpsc::UnboundedSender<Question>, mpsc::UnboundedReceiver<Question>),
    unanswered: Vec<Question>,
}

struct Item {
    needed_at: Instant,
    download: AbortHandle,
    executable: Option<Arc<Executable>>,
}

struct Question {
    build_file: Digest,
    last_source_failed: bool,
    asked_at: Instant,
    answer: oneshot::Sender<(Manifest, Source)>,
}

impl Question {
    fn message(&self) -> FromWorker {
        FromWorker::WantBuild { build_file: self.build_file, last_source_failed: self.last_source_failed }
    }
}

impl Stock {
    pub fn new(depot: Depot) -> Self {
        let asking = mpsc::unbounded_channel();
        Self { depot, builds: HashMap::new(), downloads: JoinSet::new(), asking, unanswered: Vec::new() }
    }

    /// Starts obtaining a lease's build, unless it is here or on its way.
    pub fn need(&mut self, &Lease { build, build_file, .. }: &Lease, now: Instant) {
        let item = self.builds.entry(build).or_insert_with(|| {
            let download = obtain(self.depot.clone(), build, build_file, self.asking.0.clone());
            let download = self.downloads.spawn(async move { (build, download.await) });
            Item { needed_at: now, download, executable: None }
        });
        item.needed_at = now;
    }

    pub fn get(&self, build: Digest) -> Option<&Arc<Executable>> {
        self.builds.get(&build)?.executable.as_ref()
    }

    /// Has a ready build checked against its digest again before its next use.
    pub fn distrust(&mut self, build: Digest) {
        if self.get(build).is_some() {
            self.builds.remove(&build);
        }
    }

    /// Lets go of the builds that have not been needed lately.
    pub fn tidy(&mut self, now: Instant) {
        self.builds
            .extract_if(|_, item| now - item.needed_at > LINGER)
            .for_each(|(_, item)| item.download.abort());
        self.unanswered.retain(|question| !question.answer.is_closed());
    }

    /// The questions that the leader has left unanswered for at least `age`, to be asked again.
    pub fn questions(&self, age: Duration) -> impl Iterator<Item = FromWorker> {
        self.unanswered
            .iter()
            .filter(move |question| question.asked_at.elapsed() >= age)
            .map(Question::message)
    }

    /// Passes on the leader's answer to a question.
    pub fn answer(&mut self, build_file: Digest, manifest: &Manifest, source: Source) {
        for question in self.unanswered.extract_if(.., |question| question.build_file == build_file) {
            // The download may have been let go meanwhile.
            let _ = question.answer.send((manifest.clone(), source));
        }
    }

    /// Waits for news. Dropping the future loses nothing.
    pub async fn next(&mut self) -> News {
        loop {
            tokio::select! {
                Some(question) = self.asking.1.recv() => {
                    let message = question.message();
                    self.unanswered.push(question);
                    return News::Question(message);
                }
                Some(ended) = self.downloads.join_next() => match ended {
                    Ok((build, Ok(executable))) => {
                        self.builds.entry(build).and_modify(|item| item.executable = Some(executable.into()));
                        return News::Arrived;
                    }
                    Ok((build, Err(error))) => {
                        self.builds.remove(&build);
                        return News::Failed(build, error);
                    }
                    Err(error) => assert!(error.is_cancelled(), "a download panicked: {error}"),
                },
            }
        }
    }
}

async fn obtain(
    depot: Depot,
    build: Digest,
    build_file: Digest,
    asking: mpsc::UnboundedSender<Question>,
) -> Result<Executable, PackError> {
    let ask = |last_source_failed| {
        let (answer, answered) = oneshot::channel();
        let _ = asking.send(Question { build_file, last_source_failed, asked_at: Instant::now(), answer });
        async {
            match answered.await {
                Ok(answer) => answer,
                // The stock is gone, and this task is being aborted.
                Err(_) => std::future::pending().await,
            }
        }
    };
    let opened = async {
        let cached = depot.obtain(build, build_file, ask).await?;
        let open = move || Build::open(cached.path()).map(|build| Executable { build, _cached: cached });
        Ok(spawn_blocking(open).await.map_err(std::io::Error::from)?.map_err(std::io::Error::other)?)
    };
    let opened = opened.await;
    if opened.is_err() {
        tokio::time::sleep(FAILURE_DELAY).await;
    }
    opened
}
