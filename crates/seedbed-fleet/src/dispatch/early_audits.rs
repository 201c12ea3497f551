//! Auditing a long run while it is under way.
//!
//! An audit that waited for its run's verdict would take as long again, and those of the longest runs would end the
//! sweep. So it starts beside the run, and the two results are compared.
//!
//! Either may be started again beside the other, as when a worker is lost. A match there would not count, so the audit moves
//! away as soon as it can, and not only after the verdict.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Dispatcher;
use super::holder::HeldLease;
use super::location::{WorkerKey, WorkerLocation};
use crate::protocol::work::Job;

/// A shorter run's audit can wait. Should the run fail, that saves executing it twice.
const AUDIT_EARLY_AFTER: Duration = Duration::from_secs(1);

impl Dispatcher {
    pub(super) fn start_early_audits(&mut self, inspected: &[WorkerKey], now: Instant) {
        // With one slot, nothing can run beside a run.
        if self.slots < 2 {
            return;
        }
        let (mut audited, mut under_way) = (BTreeSet::new(), Vec::new());
        for holder in inspected.iter().map(|worker| &self.holders[worker]) {
            let is_long = |held: &&HeldLease| !held.job.is_audit() && now - held.since > AUDIT_EARLY_AFTER;
            for HeldLease { job, .. } in holder.running.iter().filter(is_long) {
                let backlog = self.backlogs.get_mut(&job.sweep).expect("a leased job's sweep is open");
                if backlog.may_audit_early(job.run) {
                    backlog.audit(job.run, holder.location, &self.costs);
                    audited.insert(job.sweep);
                } else if backlog.progress(*job).is_some_and(|it| it.holders.len() == 1) {
                    under_way.push((Job::audit(job.sweep, job.run), holder.location));
                }
            }
        }
        audited.into_iter().for_each(|sweep| self.line_up(sweep));
        under_way.into_iter().for_each(|(audit, author)| self.keep_away(audit, author, now));
    }

    /// Takes an early audit, if there is one, from each worker that is nearer to its run's only one than it need be.
    fn keep_away(&mut self, audit: Job, author: WorkerLocation, now: Instant) {
        let backlog = self.backlogs.get_mut(&audit.sweep).expect("a leased job's sweep is open");
        let Some(progress) = backlog.touch(audit).filter(|it| it.alarmed.is_empty()) else { return };
        progress.author = Some(author);
        let cost = self.costs.estimate(progress.class);
        let is_too_near = |worker: &WorkerKey| {
            let auditor = &self.holders[worker];
            auditor.location.shares_machine_with(author)
                && self.holders.values().any(|other| {
                    author.distance_to(other.location) > author.distance_to(auditor.location)
                        && other.serves(audit.sweep, now)
                        && other.may_try(cost)
                        && other.fitness(progress, cost) > auditor.fitness(progress, cost)
                })
        };
        for worker in Vec::from_iter(progress.holders.iter().copied().filter(is_too_near)) {
            self.cancel(worker, audit, now);
            self.requeue(audit);
        }
    }
}
