//! Takes in workers' reports and alarms, and confirms the reports.
//!
//! The dispatcher hears of a report at once, so that the slot is filled again without waiting for a disk.
//! The worker hears only when a quorum has synced it. Until then it keeps the report, so a leader that dies
//! at any point here loses nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use seedbed_format::RunOutcome;
use seedbed_runner::FailureAlarm;

use super::runs::Unfinished;
use super::sessions::{SessionId, WorkerName};
use super::sweeps::Submission;
use super::validation::{InspectedReport, REASON_BYTES_MAX, clip};
use super::writes::{SaveOf, Write};
use super::{Context, Leader, Reservation};
use crate::dispatch::WorkerKey;
use crate::ledger::{Command, CommandResult, RaisedAlarm, Refusal, StoreError};
use crate::protocol::work::{Job, JobKind, JobResult};

/// A report that has been taken in, and not yet confirmed.
pub(super) struct OpenReport {
    pub job: Job,
    pub worker: WorkerName,
    pub submission: Arc<Submission>,
    pub reservation: Option<Reservation>,
    session: SessionId,
}

impl OpenReport {
    pub fn worker_key(&self) -> WorkerKey {
        self.worker.location.worker
    }
}

impl Leader {
    /// Records that a worker has seen a run fail or diverge.
    pub(super) fn take_alarm(&mut self, id: SessionId, job: Job, mut alarm: FailureAlarm, now: Instant) {
        let Some(session) = self.sessions.get_mut(id) else { return };
        session.unsaved_alarms += 1;
        self.dispatcher.alarm(session.worker.location.worker, job, now);
        alarm.check.iter_mut().for_each(|check| clip(check, REASON_BYTES_MAX));
        let raised = RaisedAlarm { alarm, worker: session.worker.name.to_string(), by_audit: job.is_audit() };
        self.commit(Command::Alarm { sweep: job.sweep, run: job.run, raised }, Write::Alarm(id));
    }

    /// Takes in the reports that waited for an alarm.
    pub(super) fn alarm_saved(&mut self, id: SessionId, context: Context) -> Result<(), StoreError> {
        let Some(session) = self.sessions.get_mut(id) else { return Ok(()) };
        session.unsaved_alarms -= 1;
        for (reports, reservation) in std::mem::take(&mut session.deferred) {
            self.take_reports(id, reports, reservation, context)?;
        }
        Ok(())
    }

    pub(super) fn take_reports(
        &mut self,
        id: SessionId,
        reports: Vec<InspectedReport>,
        reservation: Reservation,
        context: Context,
    ) -> Result<(), StoreError> {
        let Some(session) = self.sessions.get_mut(id) else { return Ok(()) };
        if session.unsaved_alarms > 0 {
            // A report may let its run be tried again, so it must not overtake the alarm that forbids a pass.
            session.deferred.push((reports, reservation));
            return Ok(());
        }
        let worker = session.worker.clone();
        let mut submissions = HashMap::new();
        for report in reports {
            let job = report.job();
            let submission = match submissions.entry(job.sweep) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => unknown.insert(self.submission(job.sweep, context.ledger)?),
            };
            let Some(submission) = submission.clone() else {
                self.confirmations.entry(id).or_default().push(job);
                continue;
            };
            let result = report.validate(&submission, &mut self.random);
            let reservation = Some(reservation.clone());
            let report = OpenReport { job, worker: worker.clone(), submission, reservation, session: id };
            self.take_result(report, result, context)?;
        }
        self.dispatcher.top_up(worker.location.worker, context.now);
        Ok(())
    }

    fn take_result(
        &mut self,
        report: OpenReport,
        result: JobResult,
        context: Context,
    ) -> Result<(), StoreError> {
        let (worker, job, now) = (report.worker_key(), report.job, context.now);
        // Saving a pass would cancel another worker's attempt, which is about to show that the run is not
        // deterministic.
        if matches!(&result, JobResult::Verdict { verdict, .. } if verdict.outcome == RunOutcome::Pass)
            && self.dispatcher.discard_contradicted_pass(worker, job, now)
        {
            self.confirm(report);
            return Ok(());
        }
        match (job.kind, result) {
            (JobKind::Run, JobResult::Verdict { verdict, trace }) => {
                self.dispatcher.finished(worker, job, Some(&verdict), now);
                self.save(report, *verdict, trace, SaveOf::Run);
            }
            (JobKind::Run, JobResult::Unfinished { id, reason, uses_try }) => {
                self.dispatcher.unfinished(worker, job, uses_try, now);
                let listing = Unfinished { id, reason, uses_try }.into_command(job, &report.worker);
                self.commit(listing, Write::Unfinished(report));
            }
            (JobKind::Audit, JobResult::Verdict { verdict, trace }) => {
                self.dispatcher.finished_early_audit(worker, job, now);
                self.take_early_result(report, *verdict, trace, context)?;
            }
            (JobKind::Audit, JobResult::Unfinished { reason, uses_try, .. }) => {
                let tries = self.dispatcher.unfinished(worker, job, uses_try, now);
                self.retry_audit(report, tries, reason, context)?;
            }
            (_, JobResult::Audited(finding)) => {
                self.dispatcher.finished(worker, job, None, now);
                self.save_finding(report, finding);
            }
            (_, JobResult::Disputed(dispute)) => {
                self.dispatcher.finished(worker, job, None, now);
                self.save_dispute(report, dispute);
            }
        }
        Ok(())
    }

    /// Confirms a report whose job needs nothing more, and deals with the ledger's refusal if there was one.
    pub(super) fn conclude(&mut self, report: OpenReport, answer: CommandResult, now: Instant) {
        match answer {
            Ok(_) => {}
            Err(Refusal::Ended(_) | Refusal::Deleted(_)) => self.refresh_at = now,
            Err(refusal) => {
                tracing::warn!("the ledger refused a result from {}: {refusal}", report.worker.name)
            }
        }
        self.confirm_and_drop_job(report, now);
    }

    /// Confirms a report, and stops trying its job.
    pub(super) fn confirm_and_drop_job(&mut self, report: OpenReport, now: Instant) {
        self.dispatcher.drop_job(report.job, now);
        self.confirm(report);
    }

    /// Lets the worker forget a report. If its session has ended, the worker sends the report again in the next.
    pub(super) fn confirm(&mut self, report: OpenReport) {
        self.confirmations.entry(report.session).or_default().push(report.job);
    }
}
