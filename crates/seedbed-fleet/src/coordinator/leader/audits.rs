//! Records what audits find, and passes a dispute between its two workers until they find the first event that
//! differs.

use std::time::Instant;

use bytes::Bytes;
use metrics::counter;
use seedbed_format::Verdict;
use seedbed_runner::{Dispute, DisputeRole, TRIES};

use super::reports::OpenReport;
use super::validation::clip;
use super::writes::{SaveOf, Write};
use super::{Context, Leader, found};
use crate::dispatch::WorkerLocation;
use crate::ledger::{
    Audit, AuditFinding, Command, CommandResult, LedgerView, QueryError, Refusal, SavedVerdict, StoreError,
    SweepId, is_repeatable,
};
use crate::protocol::work::Job;

const DIFFERENCE_BYTES_MAX: usize = 8 << 10;

/// The result of an audit that began before its run had a verdict.
pub(super) struct EarlyResult {
    report: OpenReport,
    verdict: Verdict,
    trace: Bytes,
}

/// The workers that have given a log for one run.
pub(super) struct Parties {
    /// The worker that gave the verdict.
    pub author: WorkerLocation,
    /// The first worker whose log differed from the author's.
    pub auditor: Option<WorkerLocation>,
}

impl Parties {
    pub fn read(ledger: &LedgerView, sweep: SweepId, run: u64) -> Result<Parties, QueryError> {
        let saved = ledger.verdict(sweep, run)?.ok_or(Refusal::NoVerdict(run))?;
        let mismatch = ledger.audit(sweep, run)?.filter(Audit::is_mismatch);
        Ok(Parties {
            author: WorkerLocation::named(&saved.worker),
            auditor: mismatch.map(|audit| WorkerLocation::named(&audit.worker)),
        })
    }
}

impl Leader {
    /// Requeues an audit that did not finish, or abandons it. Unlike a run's tries, its `tries` are counted only in
    /// memory.
    pub(super) fn retry_audit(
        &mut self,
        report: OpenReport,
        tries: usize,
        reason: String,
        context: Context,
    ) -> Result<(), StoreError> {
        if tries < TRIES as usize {
            self.dispatcher.requeue(report.job);
            self.confirm(report);
            return Ok(());
        }
        let saved = found(context.ledger.verdict(report.job.sweep, report.job.run))?.flatten();
        if saved.is_some_and(|saved| is_repeatable(saved.verdict.outcome)) {
            self.save_finding(report, AuditFinding::Abandoned { reason });
        } else {
            // This was an early audit. Its run may never need one, and if it does, saving its verdict queues another.
            self.confirm_and_drop_job(report, context.now);
        }
        Ok(())
    }

    pub(super) fn save_finding(&mut self, report: OpenReport, finding: AuditFinding) {
        self.commit(audit_command(&report, finding), Write::Finding(report));
    }

    /// Saves a mismatch as far as it has been located.
    pub(super) fn save_dispute(&mut self, report: OpenReport, dispute: Box<Dispute>) {
        let mut difference = seedbed_report::difference(&dispute.divergence);
        clip(&mut difference, DIFFERENCE_BYTES_MAX);
        let log_hash = dispute.divergence.second.log.hash;
        let finding = AuditFinding::Mismatch { log_hash, difference, provisional: dispute.turn().is_some() };
        self.commit(audit_command(&report, finding), Write::Dispute(report, dispute));
    }

    /// Asks for the next step in a dispute, if there is one.
    pub(super) fn dispute_saved(
        &mut self,
        report: OpenReport,
        dispute: Box<Dispute>,
        answer: CommandResult,
        Context { ledger, now }: Context,
    ) -> Result<(), StoreError> {
        let parties = found(Parties::read(ledger, report.job.sweep, report.job.run))?;
        let assignee = dispute.turn().zip(parties).and_then(|(turn, parties)| match turn {
            DisputeRole::Author => Some(parties.author),
            DisputeRole::Auditor => parties.auditor,
        });
        match assignee {
            Some(assignee) if answer.is_ok() => {
                self.dispatcher.continue_dispute(report.job, assignee, Some(dispute), now);
                self.confirm(report);
            }
            _ => self.conclude(report, answer, now),
        }
        Ok(())
    }

    /// Keeps an early audit's result, unconfirmed, until its run has a verdict to compare it with.
    pub(super) fn take_early_result(
        &mut self,
        mut report: OpenReport,
        verdict: Verdict,
        trace: Bytes,
        context: Context,
    ) -> Result<(), StoreError> {
        // The verdict's own report needs memory too, and must not wait for this one's.
        report.reservation = None;
        let audit = report.job;
        let waiting = self.early_results.entry(audit).or_default();
        waiting.retain(|earlier| earlier.report.worker_key() != report.worker_key());
        waiting.push(EarlyResult { report, verdict, trace });
        self.compare_early_results(audit, context)
    }

    /// Deals with the early results of an audit, unless its run may still get a verdict.
    pub(super) fn compare_early_results(&mut self, audit: Job, context: Context) -> Result<(), StoreError> {
        if !self.early_results.contains_key(&audit) {
            return Ok(());
        }
        let saved = found(context.ledger.verdict(audit.sweep, audit.run))?;
        if saved == Some(None) && self.sweeps.contains_key(&audit.sweep) {
            return Ok(());
        }
        let saved = saved.flatten().filter(|saved| is_repeatable(saved.verdict.outcome));
        for early in self.early_results.remove(&audit).into_iter().flatten() {
            match &saved {
                Some(saved) => self.compare(early, saved, context.now),
                None => self.confirm_and_drop_job(early.report, context.now),
            }
        }
        Ok(())
    }

    fn compare(
        &mut self,
        EarlyResult { report, verdict, trace }: EarlyResult,
        saved: &SavedVerdict,
        now: Instant,
    ) {
        let author = WorkerLocation::named(&saved.worker);
        if (saved.verdict.outcome, saved.verdict.log_hash) != (verdict.outcome, verdict.log_hash) {
            self.save(report, verdict, trace, SaveOf::EarlyAudit);
        } else if author.shares_machine_with(report.worker.location) {
            // The verdict came from the audit's own machine after all, so the audit proves too little.
            self.dispatcher.audit_again(report.worker_key(), report.job, author, now);
            self.confirm(report);
        } else {
            self.save_finding(report, AuditFinding::Match);
        }
    }

    /// Asks for an ordinary audit, to locate the mismatch that an early one has found.
    pub(super) fn early_mismatch_saved(&mut self, report: OpenReport, answer: CommandResult, now: Instant) {
        if answer.is_err() {
            return self.conclude(report, answer, now);
        }
        self.dispatcher.continue_dispute(report.job, report.worker.location, None, now);
        self.confirm(report);
    }
}

fn audit_command(report: &OpenReport, finding: AuditFinding) -> Command {
    let label = match finding {
        AuditFinding::Match => "match",
        AuditFinding::Mismatch { provisional: true, .. } => "disputed",
        AuditFinding::Mismatch { .. } => "mismatch",
        AuditFinding::Abandoned { .. } => "abandoned",
    };
    counter!("seedbed_audits_total", "finding" => label).increment(1);
    let audit = Audit { run: report.job.run, worker: report.worker.name.to_string(), finding };
    Command::Audit { sweep: report.job.sweep, audit }
}
