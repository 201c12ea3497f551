//! Auditing a long run while it is under way.
//!
//! An audit that waited for its run's verdict would take as long again, and those of the longest runs would end the
//! sweep. So it starts beside the run, and the two results are compared.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Dispatcher;
use super::holder::HeldLease;
use super::location::WorkerKey;

/// A shorter run's audit can wait. Should the run fail, that saves shrinking it twice.
const AUDIT_EARLY_AFTER: Duration = Duration::from_secs(1);

impl Dispatcher {
    pub(super) fn start_early_audits(&mut self, inspected: &[WorkerKey], now: Instant) {
        // With one slot, nothing can run beside a run.
        if self.slots < 2 {
            return;
        }
        let mut audited = BTreeSet::new();
        for holder in inspected.iter().map(|worker| &self.holders[worker]) {
            let is_long = |held: &&HeldLease| !held.job.is_audit() && now - held.since > AUDIT_EARLY_AFTER;
            for HeldLease { job, .. } in holder.running.iter().filter(is_long) {
                let backlog = self.backlogs.get_mut(&job.sweep).expect("a leased job's sweep is open");
                if backlog.may_audit_early(job.run) {
                    backlog.audit(job.run, holder.location);
                    audited.insert(job.sweep);
                }
            }
        }
        audited.into_iter().for_each(|sweep| self.line_up(sweep));
    }
}
