//! Two things that a tick does about long runs which are under way.
//!
//! - **Early audits.** An audit that waited for its run's verdict would take as long again, and those of the
//!   longest runs would end the sweep. So it starts beside the run, and the two results are compared.
//! - **Making way.** On a small fleet, long runs can hold every slot when another sweep arrives. If none comes
//!   free, the youngest are put back, once for each sweep that arrives. The oldest go on, so all finish in the end.

use std::time::{Duration, Instant};

use super::Dispatcher;
use super::holder::HeldLease;
use super::location::WorkerKey;
use crate::protocol::work::Job;

/// A shorter run's audit can wait. Should the run fail, that saves shrinking it twice.
const AUDIT_EARLY_AFTER: Duration = Duration::from_secs(1);
/// How long a sweep waits for its first slot to come free.
const WAIT_FOR_A_SLOT: Duration = Duration::from_secs(1);
/// What a run of unknown cost is taken to need, in judging whether it is halfway.
const TIME_IF_UNKNOWN: Duration = Duration::from_secs(10);

impl Dispatcher {
    pub(super) fn start_early_audits(&mut self, now: Instant) {
        for holder in self.holders.values() {
            let is_long = |held: &&HeldLease| !held.job.is_audit() && now - held.since > AUDIT_EARLY_AFTER;
            for HeldLease { job, .. } in holder.running.iter().filter(is_long) {
                let backlog = self.backlogs.get_mut(&job.sweep).expect("a leased job's sweep is open");
                // Only on another machine is an early audit sure to be as good as any later one.
                if backlog.may_audit_early(job.run)
                    && self.holders.values().any(|other| !other.location.shares_machine_with(holder.location))
                {
                    backlog.audit(job.run, holder.location);
                }
            }
        }
    }

    pub(super) fn make_way(&mut self, now: Instant) {
        let slots: usize = self.holders.values().map(|holder| holder.slots).sum();
        let share = slots / self.backlogs.len();
        let overdue = self.backlogs.values_mut().map(|backlog| backlog.take_overdue(WAIT_FOR_A_SLOT, now));
        let wanted: usize = overdue.map(|runs| share.min(runs as usize)).sum();
        if wanted == 0 {
            return;
        }
        for (worker, job) in self.least_advanced(now).into_iter().take(wanted) {
            self.cancel(worker, job, now);
            self.requeue(job);
        }
    }

    /// The running leases that are not yet halfway and have found nothing: youngest first, then shortest.
    fn least_advanced(&self, now: Instant) -> Vec<(WorkerKey, Job)> {
        let mut leases = Vec::new();
        for (&worker, holder) in &self.holders {
            for &HeldLease { job, class, since, .. } in &holder.running {
                let progress = self.backlogs[&job.sweep].progress(job).expect("a leased job has progress");
                let time = self.costs.estimate(class).time.unwrap_or(TIME_IF_UNKNOWN);
                if now - since < time / 2 && progress.alarmed.is_empty() && progress.assignee.is_none() {
                    leases.push(((now - since).as_secs(), time, worker, job));
                }
            }
        }
        leases.sort_unstable();
        leases.into_iter().map(|(_, _, worker, job)| (worker, job)).collect()
    }
}
