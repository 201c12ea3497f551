//! Writes a run's verdict to the ledger. An attempt that gave none is *listed* there instead, with its reason.

use bytes::Bytes;
use metrics::counter;
use seedbed_format::{Digest, RunOutcome, Trace, Verdict};
use seedbed_runner::{TRIES, Tries};

use super::effects::{Context, REASONS_MAX, found};
use super::pending::{OpenReport, Saving, Write};
use super::state::Leader;
use super::unfinished::Unfinished;
use super::workers::WorkerName;
use crate::ledger::{
    Command, CommandEffect, CommandResult, EarlyResult, INLINE_BYTES_MAX, LedgerView, PackedVerdict,
    QueryError, Refusal, StoreError,
};
use crate::protocol::work::Job;

/// How often a trace's upload begins again, before its run is repeated instead.
const UPLOADS_MAX: u32 = 3;

impl Leader {
    /// Saves a verdict. A large trace is uploaded first.
    pub(super) fn save(&mut self, report: OpenReport, attempt: u64, verdict: PackedVerdict, file: Bytes) {
        let (mut commands, trace) = match file.len() <= INLINE_BYTES_MAX {
            true => (Vec::new(), Some(file)),
            false => (Command::upload(file).collect(), None),
        };
        let Job { sweep, run, .. } = report.job;
        let (outcome, log_hash, worker) = (verdict.outcome, verdict.log_hash, report.worker.name.to_string());
        commands.push(Command::Save { sweep, run, verdict, worker, trace });
        self.take_step(Saving { report, attempt, outcome, log_hash, commands, step: 0, uploads: 1 });
    }

    fn take_step(&mut self, saving: Saving) {
        self.commit(saving.commands[saving.step].clone(), Write::Save(saving));
    }

    pub(super) fn continue_saving(
        &mut self,
        saving: Saving,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        let (Job { sweep, run, .. }, last) = (saving.report.job, saving.commands.len() - 1);
        match answer {
            // A second verdict is compared with the first even without its file.
            Err(Refusal::NoRoom { .. }) if found(context.ledger.verdict(sweep, run))?.flatten().is_some() => {
                self.take_step(Saving { step: last, ..saving })
            }
            Ok(_) if saving.step < last => self.take_step(Saving { step: saving.step + 1, ..saving }),
            // Another sweep had the same file, and took it along when it was deleted.
            Err(Refusal::MissingChunk { .. } | Refusal::NoSuchFile(_)) if saving.uploads < UPLOADS_MAX => {
                self.take_step(Saving { step: 0, uploads: saving.uploads + 1, ..saving })
            }
            _ => self.verdict_saved(saving, answer, context)?,
        }
        Ok(())
    }

    fn verdict_saved(
        &mut self,
        Saving { report, attempt, outcome, log_hash, .. }: Saving,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        let Job { sweep, run, .. } = report.job;
        if let Err(refusal @ Refusal::PassAfterAlarm(_)) = answer {
            let objection =
                found(tries(context.ledger, report.job))?.and_then(|tries| tries.admit(outcome).err());
            let reason = objection.unwrap_or(refusal.to_string());
            let attempt = Unfinished { id: attempt, reason, uses_try: true, cpu: report.cpu, of_twin: false };
            self.commit(
                note(report.job, outcome, log_hash, None, &report.worker),
                Write::UnsavedPass(report, Some(attempt)),
            );
            return Ok(());
        }
        if let Err(Refusal::NoRoom { .. }) = answer {
            self.awaiting_room.insert(sweep);
            self.refused_runs.entry(sweep).or_default().insert(run, report.cpu);
        }
        let (audit, is_new) = (Job::audit(sweep, run), answer == Ok(CommandEffect::New));
        if is_new {
            self.refused_runs.entry(sweep).and_modify(|runs| _ = runs.remove(&run));
            counter!("seedbed_verdicts_total", "outcome" => outcome.to_string()).increment(1);
        }
        // A write that was sent twice is answered as a repeat, and an early result may be waiting for it.
        let is_due = is_new && report.submission.sweep.audits(run) || self.dispatcher.is_parked(audit);
        self.conclude(report, answer, context.now);
        if is_due {
            found(self.pursue_audit(audit, context))?;
        }
        Ok(())
    }

    /// Requeues a job whose attempt has been listed, or closes it if that was its last try.
    pub(super) fn attempt_listed(
        &mut self,
        report: OpenReport,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        match answer {
            Ok(CommandEffect::Listed { tries: ..TRIES }) => {
                self.dispatcher.requeue(report.job);
                self.confirm(report);
            }
            // That copy's own report decides. If it is lost, the job is requeued.
            Ok(CommandEffect::Listed { .. }) if self.dispatcher.awaits_a_copy(report.job) => {
                self.confirm(report)
            }
            Ok(CommandEffect::Listed { .. }) if report.job.is_audit() => {
                self.abandon_audit(report, context)?
            }
            Ok(CommandEffect::Listed { .. }) => match found(inconclusive(context.ledger, &report))? {
                Some((verdict, file)) => {
                    let attempt = self.random.u64(..);
                    self.save(report, attempt, verdict.into(), file.into())
                }
                None => self.confirm_and_drop_job(report, context.now),
            },
            _ => self.conclude(report, answer, context.now),
        }
        Ok(())
    }

    /// Like [`attempt_listed`](Self::attempt_listed), for a pass that the ledger refused. The dispatcher has
    /// already counted that run as finished.
    pub(super) fn refused_pass_listed(
        &mut self,
        report: OpenReport,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        if let Ok(CommandEffect::Listed { tries: ..TRIES }) = answer {
            self.dispatcher.reopen(report.job);
        }
        self.attempt_listed(report, answer, context)
    }
}

/// Keeps a result that is neither a verdict nor a whole audit, for the ledger to compare with the run's verdict.
pub(super) fn note(
    job: Job,
    outcome: RunOutcome,
    log_hash: Option<Digest>,
    continued: Option<Digest>,
    worker: &WorkerName,
) -> Command {
    let worker = worker.name.to_string();
    let result = EarlyResult { outcome, log_hash, checksum: None, continued, worker };
    Command::EarlyAudit { sweep: job.sweep, run: job.run, result }
}

/// What the ledger knows of a run's earlier attempts.
fn tries(ledger: &LedgerView, Job { sweep, run, .. }: Job) -> Result<Tries, QueryError> {
    let attempts = ledger.unfinished(sweep, run..run + 1, REASONS_MAX)?;
    let own = attempts.into_iter().filter(|attempt| !attempt.by_audit && !attempt.of_twin);
    Ok(Tries::new(own.map(|attempt| attempt.reason).collect(), ledger.alarm(sweep, run)?))
}

/// The verdict and trace of a run whose tries are used up.
fn inconclusive(ledger: &LedgerView, report: &OpenReport) -> Result<(Verdict, Vec<u8>), QueryError> {
    let OpenReport { job, submission, .. } = report;
    let run = submission.plan.run(job.run).ok_or(Refusal::NoSuchRun(job.run))?;
    let trace = Trace::new(submission.sweep.spec.build, run, tries(ledger, *job)?.evidence());
    let (time, memory) = submission.sweep.spec.limits_of(job.run);
    Ok(Trace { limits: seedbed_format::RaisedLimits::raised_or_lowered(time, memory), ..trace }.verdict())
}
