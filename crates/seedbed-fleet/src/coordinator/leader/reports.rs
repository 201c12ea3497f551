//! Takes in workers' reports and alarms, and confirms them.
//!
//! The dispatcher hears of a report at once, so that the slot is filled again without waiting for a disk.
//! The worker hears only when a quorum has synced it. Until then it keeps the report, so a leader that dies
//! at any point here loses nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use seedbed_format::RunOutcome;

use super::effects::{Context, LeaderEffect, Reservation, SessionId};
use super::pending::{OpenReport, Write};
use super::runs::note;
use super::state::Leader;
use super::unfinished::Unfinished;
use super::validation::InspectedReport;
use crate::ledger::{Command, CommandResult, PackedVerdict, RaisedAlarm, Refusal, StoreError};
use crate::protocol::work::{Alarm, JobKind, JobResult, ToWorker};

impl Leader {
    /// Records that a worker has seen a run fail or diverge.
    pub(super) fn take_alarm(&mut self, id: SessionId, alarm: Alarm, now: Instant) {
        let Alarm { id: alarm_id, job, seen: alarm, later, is_note, continued } = alarm.bounded();
        let Some(session) = self.sessions.get_mut(id) else { return };
        // A note and a verdict are compared in either order, so no report waits for it.
        if is_note {
            let outcome = if alarm.check.is_some() { RunOutcome::Fail } else { RunOutcome::Pass };
            let command = note(job, outcome, Some(alarm.log_hash), continued, &session.worker);
            return self.commit(command, Write::WorkersNote(id, alarm_id));
        }
        session.unsaved_alarms += 1;
        self.dispatcher.alarm(session.worker.location.worker, job, now);
        let raised =
            RaisedAlarm { alarm, worker: session.worker.name.to_string(), by_audit: job.is_audit(), later };
        self.commit(Command::Alarm { sweep: job.sweep, run: job.run, raised }, Write::Alarm(id, alarm_id));
    }

    pub(super) fn note_saved(&mut self, id: SessionId, alarm: u64) {
        if self.sessions.get_mut(id).is_some() {
            self.effects.push(LeaderEffect::Send(id, ToWorker::AlarmSaved(alarm)));
        }
    }

    /// Confirms an alarm, and takes in the reports that waited for it.
    pub(super) fn alarm_saved(
        &mut self,
        id: SessionId,
        alarm: u64,
        context: Context,
    ) -> Result<(), StoreError> {
        let Some(session) = self.sessions.get_mut(id) else { return Ok(()) };
        session.unsaved_alarms -= 1;
        self.effects.push(LeaderEffect::Send(id, ToWorker::AlarmSaved(alarm)));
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
                Entry::Vacant(unknown) => {
                    self.mismatches.watch(job.sweep, context)?;
                    unknown.insert(self.submission(job.sweep, context.ledger)?)
                }
            };
            let Some(submission) = submission.clone() else {
                // The sweep may have been submitted to a later leader, of which this one has not heard.
                self.commit(Command::Probe(job.sweep), Write::Probe(id, report.into(), reservation.clone()));
                continue;
            };
            let (result, packed) = report.validate(&submission, &mut self.random);
            let report = OpenReport {
                job,
                worker: worker.clone(),
                submission,
                cpu: result.cpu(),
                _reservation: reservation.clone(),
                session: id,
            };
            self.take_result(report, result, packed, context)?;
        }
        self.dispatcher.top_up(worker.location.worker, context.now);
        Ok(())
    }

    fn take_result(
        &mut self,
        report: OpenReport,
        result: JobResult,
        packed: Option<PackedVerdict>,
        context: Context,
    ) -> Result<(), StoreError> {
        let (worker, job, now) = (report.worker_key(), report.job, context.now);
        tracing::debug!("{} reported {job}, after {:.1?} of processor time", report.worker.name, report.cpu);
        // Saving a pass would cancel another worker's attempt, which is about to show that the run is not
        // deterministic.
        if let JobResult::Verdict { verdict, .. } = &result
            && verdict.outcome == RunOutcome::Pass
            && self.dispatcher.discard_contradicted_pass(worker, job, now)
        {
            self.commit(
                note(job, verdict.outcome, verdict.log_hash, verdict.continued, &report.worker),
                Write::UnsavedPass(report, None),
            );
            return Ok(());
        }
        match (job.kind, result) {
            (JobKind::Run, JobResult::Verdict { id, verdict, trace, twin_usage }) => {
                self.dispatcher.finished(worker, job, Some((&verdict, twin_usage)), now);
                self.save(report, id, packed.expect("validation packs every verdict"), trace);
            }
            (JobKind::Audit, JobResult::Verdict { verdict, .. }) => {
                self.dispatcher.finished_early_audit(worker, job, now);
                self.save_early_result(report, &verdict);
            }
            (_, JobResult::Unfinished { id, reason, uses_try, usage, of_twin }) => {
                self.dispatcher.learn_memory(job, usage.peak_memory);
                self.list(report, Unfinished { id, reason, uses_try, cpu: usage.cpu, of_twin }, now)
            }
            (_, JobResult::NotStarted { id, reason }) => {
                let uses_try = self.dispatcher.did_not_start(worker, job);
                self.list(report, Unfinished { uses_try, ..Unfinished::blameless(id, reason) }, now);
            }
            (JobKind::Audit, JobResult::Later(_)) => self.await_verdict(report, context)?,
            // The ledger has the run's alarms, and still counts it as pending. A new leader needs no more.
            (JobKind::Run, JobResult::Later(usage)) => {
                self.dispatcher.postpone(worker, job, usage, now);
                self.confirm(report);
            }
            // Validation lets no other finding than a match through.
            (_, JobResult::Audited(..)) => {
                if !self.dispatcher.holds(worker, job) {
                    self.discount_matches(&[job], report.worker.location);
                }
                self.dispatcher.finished(worker, job, None, now);
                self.take_match(report, context)?;
            }
            (_, JobResult::Disputed(dispute)) => {
                self.dispatcher.finished(worker, job, None, now);
                self.save_dispute(report, dispute);
            }
        }
        Ok(())
    }

    fn list(&mut self, report: OpenReport, attempt: Unfinished, now: Instant) {
        self.dispatcher.unfinished(report.worker_key(), report.job, attempt.uses_try, now);
        self.commit(attempt.into_command(report.job, &report.worker), Write::Unfinished(report));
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
        self.dispatcher.repeat_lease(report.worker_key(), report.job);
        self.confirmations.entry(report.session).or_default().push(report.job);
    }
}
