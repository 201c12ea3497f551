//! Writes a run's verdict, or an attempt that gave none, to the ledger.

use bytes::Bytes;
use futures_util::future::join_all;
use metrics::counter;
use seedbed_format::{RunOutcome, Trace, Verdict};
use seedbed_runner::{Dispute, TRIES, Tries};

use super::sessions::WorkerName;
use super::submission::Submission;
use super::term::Term;
use crate::dispatch::WorkerLocation;
use crate::ledger::{
    Command, CommandEffect, CommandResult, INLINE_BYTES_MAX, Refusal, UnfinishedAttempt, is_repeatable,
};
use crate::protocol::work::Job;

/// How many of a run's attempts an inconclusive trace gives reasons for.
const REASONS_MAX: usize = 1000;

/// What becomes of a job once its result is recorded.
pub(super) enum NextAction {
    /// The job needs nothing more.
    Retire,
    /// The job must be tried again.
    Requeue,
    /// The dispatcher took the job for done, but the ledger refused its verdict.
    Reopen,
    /// The audit must be repeated, on another machine than that of this worker, which gave the verdict.
    AuditAgain(WorkerLocation),
    /// This worker must take the next step in locating a mismatch.
    ContinueDispute(WorkerLocation, Option<Box<Dispute>>),
}

/// Writes one job's result to the ledger.
pub(super) struct ResultWriter<'a> {
    pub(super) term: &'a Term,
    pub(super) worker: &'a WorkerName,
    pub(super) submission: &'a Submission,
    pub(super) job: Job,
}

impl ResultWriter<'_> {
    /// Saves a run's verdict. The ledger refuses a pass after an alarm, and that attempt then uses a try.
    pub(super) async fn record_verdict(&self, verdict: Verdict, file: Bytes) -> NextAction {
        let answer = self.save(verdict, file).await;
        let Err(refusal @ Refusal::PassAfterAlarm(_)) = answer else { return self.conclude(answer) };
        let reason = self.tries().await.ok().and_then(|tries| tries.admit(RunOutcome::Pass).err());
        match self.retry(fastrand::u64(..), reason.unwrap_or(refusal.to_string()), true).await {
            NextAction::Requeue => NextAction::Reopen,
            next => next,
        }
    }

    /// Lists an attempt that gave no verdict, and closes the run if that was its last try.
    pub(super) async fn retry(&self, id: u64, reason: String, uses_try: bool) -> NextAction {
        let answer = match list_unfinished(self.term, self.worker, self.job, id, reason, uses_try).await {
            Ok(CommandEffect::Listed { tries: ..TRIES }) => return NextAction::Requeue,
            Ok(CommandEffect::Listed { .. }) => self.close_as_inconclusive().await,
            other => other,
        };
        self.conclude(answer)
    }

    /// What the ledger knows of the run's earlier attempts.
    async fn tries(&self) -> Result<Tries, Refusal> {
        let Job { sweep, run, .. } = self.job;
        let read = self.term.ledger.read_local(move |view| {
            let attempts = view.unfinished(sweep, run..run + 1, REASONS_MAX)?;
            Ok(Tries::new(
                attempts.into_iter().map(|attempt| attempt.reason).collect(),
                view.alarm(sweep, run)?,
            ))
        });
        read.await.map_err(|_| Refusal::NoSuchRun(run))
    }

    /// Retires the job, and deals with the ledger's refusal if there was one.
    pub(super) fn conclude(&self, answer: CommandResult) -> NextAction {
        let Self { term, worker, .. } = self;
        match answer {
            // An early audit may be abandoned before its run has a verdict. Saving the verdict queues a new audit.
            Ok(_) | Err(Refusal::NoVerdict(_)) => {}
            Err(Refusal::Ended(_) | Refusal::Deleted(_)) => term.sweeps_changed.notify_one(),
            Err(refusal) => tracing::warn!("the ledger refused a result from {}: {refusal}", worker.name),
        }
        NextAction::Retire
    }

    pub(super) async fn save(&self, verdict: Verdict, file: Bytes) -> CommandResult {
        let Self { term, worker, job, .. } = *self;
        let Job { sweep, run, .. } = job;
        let trace = if file.len() <= INLINE_BYTES_MAX {
            Some(file)
        } else {
            let mut upload: Vec<Command> = Command::upload(file).collect();
            let seal = upload.pop().expect("an upload ends with its seal");
            join_all(upload.into_iter().map(|chunk| term.commits.commit(chunk))).await;
            term.commits.commit(seal).await?;
            None
        };
        let outcome = verdict.outcome;
        let save =
            Command::Save { sweep, run, verdict: verdict.into(), worker: worker.name.to_string(), trace };
        let applied = term.commits.commit(save).await?;
        if applied == CommandEffect::New {
            counter!("seedbed_verdicts_total", "outcome" => outcome.to_string()).increment(1);
            if self.submission.sweep.audits(run) {
                term.with_state(|state, now| match is_repeatable(outcome) {
                    true => state.dispatcher.audit(sweep, run, worker.location),
                    false => state.dispatcher.retire(Job::audit(sweep, run), now),
                });
            }
        }
        Ok(applied)
    }

    async fn close_as_inconclusive(&self) -> CommandResult {
        let Self { submission, job, .. } = *self;
        let trace = Trace {
            build: submission.sweep.spec.build,
            run: submission.plan.run(job.run).ok_or(Refusal::NoSuchRun(job.run))?,
            evidence: self.tries().await?.evidence(),
        };
        let (verdict, file) = trace.verdict();
        self.save(verdict, file.into()).await
    }
}

/// Lists an attempt that gave no verdict.
pub(super) async fn list_unfinished(
    term: &Term,
    worker: &WorkerName,
    job: Job,
    id: u64,
    reason: String,
    uses_try: bool,
) -> CommandResult {
    counter!("seedbed_unfinished_attempts_total").increment(1);
    let attempt = UnfinishedAttempt { run: job.run, id, worker: worker.name.to_string(), reason, uses_try };
    term.commits.commit(Command::Unfinished { sweep: job.sweep, attempt }).await
}
