//! What becomes of an audit that matches on the machine that gave its run's verdict.
//!
//! A mismatch there counts like any other. But a match says nothing of other machines, so it stands only if the sweep has
//! had no other. Otherwise the audit is abandoned, and the sweep is not green. On the only machine, a match on the run's own
//! worker is repeated once if there is another worker by then.

use super::audits::finding_of_match;
use super::effects::{Context, found};
use super::pending::{OpenReport, Write};
use super::state::Leader;
use super::unfinished::Unfinished;
use crate::dispatch::WorkerLocation;
use crate::ledger::{AuditFinding, LedgerView, StoreError};
use crate::protocol::work::{Job, machine_of};

const REASON: &str = "it matched only on its run's own machine, though the sweep has had another";

impl Leader {
    /// Once an audit has been queued again, a match that is resent, or that beat its cancellation, is not that repeat's.
    /// Only a worker on the run's own machine could send one that would be taken for it.
    pub(super) fn discount_matches(&mut self, jobs: &[Job], from: WorkerLocation) {
        for job in jobs.iter().filter(|job| job.is_audit()) {
            if let Some(machines) = self.machines.get_mut(&job.sweep) {
                for requeued in [&mut machines.requeued, &mut machines.requeued_for_a_worker] {
                    if requeued.get(&job.run).is_some_and(|own| own.shares_machine_with(from)) {
                        requeued.remove(&job.run);
                    }
                }
            }
        }
    }

    /// Whether a job's sweep has, or has had, another machine than that of `here`.
    pub(super) fn has_had_another_machine(
        &mut self,
        job: Job,
        here: WorkerLocation,
        ledger: &LedgerView,
    ) -> Result<bool, StoreError> {
        let is_elsewhere = |other: WorkerLocation| !other.shares_machine_with(here);
        if self.sessions.locations().any(is_elsewhere) {
            return Ok(true);
        }
        let machines = self.machines.entry(job.sweep).or_default();
        found(machines.recall(ledger, job))?;
        Ok(machines.seen.names().iter().map(|name| WorkerLocation::named(name)).any(is_elsewhere))
    }

    /// Saves that an audit has matched, if that proves enough.
    pub(super) fn take_match(&mut self, report: OpenReport, context: Context) -> Result<(), StoreError> {
        let (job @ Job { sweep, run, .. }, here) = (report.job, report.worker.location);
        let is_elsewhere = |other: WorkerLocation| !other.shares_machine_with(here);
        let saved = found(context.ledger.verdict(sweep, run))?.flatten();
        let author = saved.map(|saved| WorkerLocation::named(&saved.worker));
        let finding = found(finding_of_match(context.ledger, job))?.unwrap_or(AuditFinding::Match);
        // The ledger keeps an earlier finding whatever this one is.
        if author.is_none_or(is_elsewhere) || found(context.ledger.audit(sweep, run))?.flatten().is_some() {
            self.save_finding(report, finding);
            return Ok(());
        }
        let has_another_now = self.sessions.locations().any(is_elsewhere);
        let has_had_another = self.has_had_another_machine(job, here, context.ledger)?;
        let seen = self.machines.get(&sweep).into_iter().flat_map(|machines| machines.seen.names());
        let mut others = seen.filter(|name| is_elsewhere(WorkerLocation::named(name)));
        let is_expected = match others.any(|name| !self.evicted.contains(machine_of(name))) || has_another_now
        {
            true => self.dispatcher.expect_missing_machine(context.now),
            false => self.dispatcher.expects_machines(context.now),
        };
        let may_get_another = is_expected || has_another_now;
        let may_get_further = self.dispatcher.expects_machines(context.now)
            || author == Some(here) && self.sessions.locations().any(|other| other != here);
        let machines = self.machines.entry(sweep).or_default();
        let is_requeued = match has_had_another {
            true => may_get_another && machines.requeued.insert(run, here).is_none(),
            false => may_get_further && machines.requeued_for_a_worker.insert(run, here).is_none(),
        };
        if is_requeued {
            // The other may have joined, or got well, since this attempt began, or may yet come back.
            self.confirm(report);
            found(self.pursue_audit(job, context))?;
        } else if has_had_another {
            let listed = Unfinished::blameless(self.random.u64(..), REASON.into());
            self.commit(listed.into_command(job, &report.worker), Write::Note);
            self.save_finding(report, AuditFinding::Abandoned { reason: REASON.into() });
        } else {
            self.save_finding(report, finding);
        }
        Ok(())
    }
}
