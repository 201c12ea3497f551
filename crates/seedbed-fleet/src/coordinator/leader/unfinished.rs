//! An attempt that is about to be listed.

use std::time::Duration;

use metrics::counter;

use super::workers::WorkerName;
use crate::ledger::{Command, UnfinishedAttempt};
use crate::protocol::work::Job;

/// An attempt that gave no verdict, as in [`UnfinishedAttempt`].
pub(super) struct Unfinished {
    pub id: u64,
    pub reason: String,
    pub uses_try: bool,
    pub cpu: Duration,
}

impl Unfinished {
    /// One for which its run is not to blame, and whose cost is unknown.
    pub fn blameless(id: u64, reason: String) -> Unfinished {
        Unfinished { id, reason, uses_try: false, cpu: Duration::ZERO }
    }

    /// The command that lists it.
    pub fn into_command(self, job: Job, worker: &WorkerName) -> Command {
        counter!("seedbed_unfinished_attempts_total").increment(1);
        let Unfinished { id, reason, uses_try, cpu } = self;
        let attempt = UnfinishedAttempt {
            run: job.run,
            id,
            worker: worker.name.to_string(),
            reason,
            uses_try,
            by_audit: job.is_audit(),
            cpu,
        };
        Command::Unfinished { sweep: job.sweep, attempt }
    }
}
