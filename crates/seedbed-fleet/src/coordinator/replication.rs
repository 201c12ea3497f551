//! A separate tokio runtime for the ledger.
//!
//! A runtime serves its tasks in turn, so on a small machine a Raft heartbeat would wait behind a thousand
//! workers' reports or handshakes, and the followers would depose a leader that was only busy. Between
//! threads the kernel shares the processor instead, and favours the one that has been asleep.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

const THREADS: usize = 2;

/// A runtime that, unlike tokio's own, may be dropped inside another.
pub(super) struct Replication(Option<Runtime>);

impl Replication {
    pub(super) fn start() -> io::Result<Replication> {
        let runtime =
            Builder::new_multi_thread().worker_threads(THREADS).thread_name("ledger").enable_all().build()?;
        Ok(Replication(Some(runtime)))
    }

    pub(super) fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.0.as_ref().expect("it is taken only on dropping").spawn(task)
    }
}

impl Drop for Replication {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
