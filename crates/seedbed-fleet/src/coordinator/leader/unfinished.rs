//! An attempt that is about to be listed.

use std::time::Duration;

use metrics::counter;
use seedbed_runner::blames_sharing;

use super::workers::WorkerName;
use crate::ledger::{Command, UnfinishedAttempt};
use crate::protocol::work::Job;

/// An attempt that gave no verdict, as in [`UnfinishedAttempt`].
pub(super) struct Unfinished {
    pub id: u64,
    pub reason: String,
    /// Whether it uses one of its job's tries, or else of its twin's.
    pub uses_try: bool,
    pub cpu: Duration,
    pub of_twin: bool,
}

impl Unfinished {
    /// One for which its run is not to blame, and whose cost is unknown.
    pub fn blameless(id: u64, reason: String) -> Unfinished {
        Unfinished { id, reason, uses_try: false, cpu: Duration::ZERO, of_twin: false }
    }

    /// The command that lists it.
    pub fn into_command(self, job: Job, worker: &WorkerName) -> Command {
        counter!("seedbed_unfinished_attempts_total").increment(1);
        let Unfinished { id, reason, uses_try, cpu, of_twin } = self;
        let attempt = UnfinishedAttempt {
            run: job.run,
            id,
            worker: worker.name.to_string(),
            blames_sharing: !of_twin && blames_sharing(&reason),
            reason,
            uses_try: uses_try && !of_twin,
            of_twin,
            by_audit: job.is_audit(),
            cpu,
        };
        Command::Unfinished { sweep: job.sweep, attempt }
    }
}
