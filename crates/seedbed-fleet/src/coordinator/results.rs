//! From a worker's report to a durable record.
//!
//! The dispatcher hears of a report at once, so that the slot is filled again without waiting for a disk.
//! The worker hears only when a quorum has synced it. Until then it keeps the report, so a leader that dies
//! at any point here loses nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use metrics::counter;
use seedbed_format::{Digest, Outcome, Trace, Verdict};
use seedbed_runner::{Alarm, Dispute, Party, TRIES, Tries};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::term::{Submission, Term, UNSAVED_BYTES_MAX};
use super::workers::Worker;
use crate::dispatch::{Origin, TICK};
use crate::ledger::{
    Answer, Applied, Audit, Command, Finding, INLINE_BYTES_MAX, LedgerError, RaisedAlarm, ReadError, Refusal,
    SweepId, SweepState, Unfinished, View, is_repeatable,
};
use crate::protocol::work::{Job, JobResult, Report, ToWorker, VERDICT_BYTES_MAX};
use crate::wire::{WireError, encoded_size};

const REASON_BYTES_MAX: usize = 4 << 10;
const DIFFERENCE_BYTES_MAX: usize = 8 << 10;
/// How many of a run's attempts an inconclusive trace gives reasons for.
const REASONS_MAX: usize = 1000;

/// Takes in a worker's reports, and returns as soon as there is memory for more.
pub(super) async fn accept(term: &Arc<Term>, worker: &Worker, mut reports: Vec<Report>) {
    discard_overruled(term, worker, &mut reports);
    let bytes = encoded_size(&reports).min(UNSAVED_BYTES_MAX) as u32;
    let room = term.unsaved_bytes.clone().acquire_many_owned(bytes).await.expect("it is never closed");
    let sweeps = sweeps_of(term, &reports).await;
    for (report, submission) in reports.iter_mut().zip(&sweeps) {
        if let Some(submission) = submission {
            vet(report, submission);
        }
    }

    let key = worker.origin.worker;
    term.at_desk(|desk, now| {
        for Report { job, result } in &mut reports {
            match result {
                JobResult::Verdict { .. } if job.audit => desk.dispatcher.finished_early(key, *job, now),
                JobResult::Verdict { verdict, .. } => desk.dispatcher.finished(key, *job, Some(verdict), now),
                JobResult::Audited(_) | JobResult::Disputed(_) => {
                    desk.dispatcher.finished(key, *job, None, now)
                }
                JobResult::Unfinished { reason, uses_try, .. } => {
                    // The ledger counts a run's tries. An audit's are not worth a write.
                    if desk.dispatcher.unfinished(key, *job, *uses_try, now) >= TRIES as usize && job.audit {
                        *result = JobResult::Audited(Finding::Abandoned { reason: std::mem::take(reason) });
                    }
                }
            }
        }
        desk.dispatcher.top_up(key, now);
    });

    // An early audit waits for another worker's verdict, and must hold up nothing meanwhile.
    let is_early =
        |(report, _): &Vetted| report.job.audit && matches!(report.result, JobResult::Verdict { .. });
    let (early, others): (Vec<_>, _) = reports.into_iter().zip(sweeps).partition(is_early);
    early.into_iter().for_each(|report| record_and_confirm(term, worker, vec![report], None));
    if !others.is_empty() {
        record_and_confirm(term, worker, others, Some(room));
    }
}

/// The sweep of each report, unless it was deleted. One that has ended is read from the ledger, since a late
/// report may contradict a verdict.
async fn sweeps_of(term: &Term, reports: &[Report]) -> Vec<Option<Arc<Submission>>> {
    let mut sweeps = HashMap::new();
    for id in reports.iter().map(|report| report.job.sweep) {
        let Entry::Vacant(unknown) = sweeps.entry(id) else { continue };
        let read = move |view: &View| Ok(Submission { sweep: view.sweep(id)?, plan: view.plan(id)?.into() });
        unknown.insert(match term.at_desk(|desk, _| desk.sweeps.get(&id).cloned()) {
            Some(submission) => Some(submission),
            None => term.ledger.read_local(read).await.ok().map(Arc::new),
        });
    }
    reports.iter().map(|report| sweeps[&report.job.sweep].clone()).collect()
}

/// Returns once the alarm is durable, so that the worker's next report cannot overtake it.
pub(super) async fn note_alarm(term: &Term, worker: &Worker, job: Job, mut alarm: Alarm) {
    term.at_desk(|desk, now| desk.dispatcher.alarm(worker.origin.worker, job, now));
    alarm.check.iter_mut().for_each(|check| clip(check, REASON_BYTES_MAX));
    let raised = RaisedAlarm { alarm, worker: worker.name.to_string(), by_audit: job.audit };
    let _the_sweep_may_have_ended =
        term.commits.commit(Command::Alarm { sweep: job.sweep, run: job.run, raised }).await;
}

/// A report, and its sweep unless that was deleted.
type Vetted = (Report, Option<Arc<Submission>>);

fn record_and_confirm(
    term: &Arc<Term>,
    worker: &Worker,
    reports: Vec<Vetted>,
    room: Option<OwnedSemaphorePermit>,
) {
    let (leader, worker) = (term.clone(), worker.clone());
    term.spawn(async move {
        let jobs: Vec<Job> = reports.iter().map(|(report, _)| report.job).collect();
        let (term, worker) = (&*leader, &worker);
        let records = reports.into_iter().map(|(Report { job, result }, submission)| async move {
            let Some(submission) = &submission else { return Next::Retire };
            Recorder { term, worker, submission, job }.record(result).await
        });
        let next = join_all(records).await;
        drop(room);
        term.at_desk(|desk, now| {
            for (&job, next) in jobs.iter().zip(next) {
                match next {
                    Next::Retire => desk.dispatcher.retire(job, now),
                    Next::Requeue => desk.dispatcher.requeue(job),
                    Next::Reopen => desk.dispatcher.reopen(job),
                    Next::AuditAgain(author) => {
                        desk.dispatcher.audit_again(worker.origin.worker, job, author, now)
                    }
                    Next::Summon(witness, dispute) => desk.dispatcher.summon(job, witness, dispute, now),
                }
            }
            desk.sessions.tell(worker.origin.worker, ToWorker::Confirmed(jobs));
        });
    });
}

/// Saving such a pass would cancel the attempt that is about to show the run to be nondeterministic.
fn discard_overruled(term: &Term, worker: &Worker, reports: &mut Vec<Report>) {
    let key = worker.origin.worker;
    term.at_desk(|desk, now| {
        let overruled = reports.extract_if(.., |Report { job, result }| {
            matches!(result, JobResult::Verdict { verdict, .. } if verdict.outcome == Outcome::Pass)
                && desk.dispatcher.overrule_pass(key, *job, now)
        });
        let jobs: Vec<Job> = overruled.map(|report| report.job).collect();
        if !jobs.is_empty() {
            desk.sessions.tell(key, ToWorker::Confirmed(jobs));
        }
    });
}

/// Lists the attempts that a lost worker had started.
pub(super) async fn list_lost(term: &Term, worker: &Worker, started: Vec<Job>, error: &WireError) {
    let listings = started.into_iter().filter(|job| !job.audit).map(|job| {
        let reason = format!("worker {} was lost: {error}", worker.name);
        list(term, worker, job, fastrand::u64(..), reason, false)
    });
    join_all(listings).await;
}

async fn list(term: &Term, worker: &Worker, job: Job, id: u64, reason: String, uses_try: bool) -> Answer {
    counter!("seedbed_unfinished_attempts_total").increment(1);
    let attempt = Unfinished { run: job.run, id, worker: worker.name.to_string(), reason, uses_try };
    term.commits.commit(Command::Unfinished { sweep: job.sweep, attempt }).await
}

/// Bounds a report's text, and turns one that is not a true result of its job into an unfinished attempt.
fn vet(Report { job, result }: &mut Report, submission: &Submission) {
    let (objection, uses_try) = match result {
        JobResult::Unfinished { reason, .. } => return clip(reason, REASON_BYTES_MAX),
        JobResult::Audited(Finding::Match) | JobResult::Disputed(_) if job.audit => return,
        JobResult::Verdict { verdict, .. } if encoded_size(verdict) > VERDICT_BYTES_MAX => {
            (format!("its failure message and counts take more than {VERDICT_BYTES_MAX} bytes"), true)
        }
        JobResult::Verdict { verdict, trace } if is_evidence(trace, verdict, *job, submission) => {
            return;
        }
        _ => ("the worker reported a result that does not belong to this run".to_owned(), false),
    };
    *result = JobResult::Unfinished { id: fastrand::u64(..), reason: objection, uses_try };
}

fn clip(text: &mut String, bytes: usize) {
    text.truncate(text.floor_char_boundary(bytes));
}

/// Whether `file` is a trace of this very run that says what `verdict` says.
fn is_evidence(file: &[u8], verdict: &Verdict, job: Job, submission: &Submission) -> bool {
    // Only the leader knows when the tries are used up.
    verdict.outcome != Outcome::Inconclusive
        && verdict.checksum == Digest::of(file)
        && Trace::decode(file).is_ok_and(|trace| {
            trace.build == submission.sweep.spec.build
                && trace.supports(verdict)
                && Some(trace.run) == submission.plan.run(job.run)
        })
}

/// What becomes of a job once its result is recorded.
enum Next {
    Retire,
    Requeue,
    /// The dispatcher took the job for done, but the ledger refused its verdict.
    Reopen,
    /// Away from this author.
    AuditAgain(Origin),
    Summon(Origin, Option<Box<Dispute>>),
}

/// The workers that have given a log for one run.
pub(super) struct Parties {
    pub(super) author: Origin,
    /// The first whose log was not the author's.
    pub(super) dissenter: Option<Origin>,
}

impl Parties {
    /// `None` if the run has no verdict.
    pub(super) fn read(view: &View, sweep: SweepId, run: u64) -> Result<Option<Parties>, ReadError> {
        let mismatch = view.audit(sweep, run)?.filter(Audit::is_mismatch);
        let dissenter = mismatch.map(|audit| Origin::named(&audit.worker));
        Ok(view.verdict(sweep, run)?.map(|saved| Parties { author: Origin::named(&saved.worker), dissenter }))
    }
}

/// Writes one job's result to the ledger.
struct Recorder<'a> {
    term: &'a Term,
    worker: &'a Worker,
    submission: &'a Submission,
    job: Job,
}

impl Recorder<'_> {
    async fn record(self, result: JobResult) -> Next {
        let job = self.job;
        let answer = match result {
            JobResult::Verdict { verdict, trace } if job.audit => return self.compare(*verdict, trace).await,
            JobResult::Verdict { verdict, trace } => match self.save(*verdict, trace).await {
                Err(refusal @ Refusal::PassAfterAlarm(_)) => {
                    let reason = self.tries().await.ok().and_then(|tries| tries.admit(Outcome::Pass).err());
                    return match self
                        .retry(fastrand::u64(..), reason.unwrap_or(refusal.to_string()), true)
                        .await
                    {
                        Next::Requeue => Next::Reopen,
                        next => next,
                    };
                }
                answer => answer,
            },
            JobResult::Audited(finding) => self.save_audit(finding).await,
            JobResult::Disputed(dispute) => {
                let saved = self.save_audit(mismatch(&dispute)).await;
                match self.witness(&dispute).await {
                    Some(witness) if saved.is_ok() => return Next::Summon(witness, Some(dispute)),
                    _ => saved,
                }
            }
            JobResult::Unfinished { .. } if job.audit => return Next::Requeue,
            JobResult::Unfinished { id, reason, uses_try } => return self.retry(id, reason, uses_try).await,
        };
        self.conclude(answer)
    }

    /// Lists an attempt that gave no verdict, and closes the run if that was its last try.
    async fn retry(&self, id: u64, reason: String, uses_try: bool) -> Next {
        let answer = match list(self.term, self.worker, self.job, id, reason, uses_try).await {
            Ok(Applied::Listed { tries: ..TRIES }) => return Next::Requeue,
            Ok(Applied::Listed { .. }) => self.close_as_inconclusive().await,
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

    fn conclude(&self, answer: Answer) -> Next {
        let Self { term, worker, .. } = self;
        match answer {
            // An early audit may be abandoned before there is a verdict. Another will follow that.
            Ok(_) | Err(Refusal::NoVerdict(_)) => {}
            Err(Refusal::Ended(_) | Refusal::Deleted(_)) => term.sweeps_changed.notify_one(),
            Err(refusal) => tracing::warn!("the ledger refused a result from {}: {refusal}", worker.name),
        }
        Next::Retire
    }

    /// Compares an early audit's result with its run's verdict, once there is one.
    async fn compare(&self, second: Verdict, file: Bytes) -> Next {
        let Job { sweep, run, .. } = self.job;
        let first = loop {
            let read = self
                .term
                .ledger
                .read_local(move |view| Ok((view.sweep(sweep)?.state, view.verdict(sweep, run)?)));
            match read.await {
                Ok((_, Some(first))) if is_repeatable(first.verdict.outcome) => break first,
                Ok((SweepState::Open, None)) | Err(LedgerError::NotLeader) => sleep(TICK).await,
                _ => return Next::Retire,
            }
        };
        if (first.verdict.outcome, first.verdict.log_hash) != (second.outcome, second.log_hash) {
            // The ledger keeps a second verdict that differs as a mismatch, and an ordinary audit locates it.
            return match self.save(second, file).await {
                Ok(_) => Next::Summon(self.worker.origin, None),
                refused => self.conclude(refused),
            };
        }
        let author = Origin::named(&first.worker);
        if author.shares_machine_with(self.worker.origin) {
            // The run moved after its audit had begun.
            return Next::AuditAgain(author);
        }
        self.conclude(self.save_audit(Finding::Match).await)
    }

    async fn save(&self, verdict: Verdict, file: Bytes) -> Answer {
        let Self { term, worker, job: Job { sweep, run, .. }, .. } = *self;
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
        if applied == Applied::New {
            counter!("seedbed_verdicts_total", "outcome" => outcome.to_string()).increment(1);
            if self.submission.sweep.audits(run) {
                term.at_desk(|desk, now| match is_repeatable(outcome) {
                    true => desk.dispatcher.audit(sweep, run, worker.origin),
                    false => desk.dispatcher.retire(Job { sweep, run, audit: true }, now),
                });
            }
        }
        Ok(applied)
    }

    async fn save_audit(&self, finding: Finding) -> Answer {
        let label = match finding {
            Finding::Match => "match",
            Finding::Mismatch { provisional: true, .. } => "disputed",
            Finding::Mismatch { .. } => "mismatch",
            Finding::Abandoned { .. } => "abandoned",
        };
        counter!("seedbed_audits_total", "finding" => label).increment(1);
        let audit = Audit { run: self.job.run, worker: self.worker.name.to_string(), finding };
        self.term.commits.commit(Command::Audit { sweep: self.job.sweep, audit }).await
    }

    /// Whose turn it is in a dispute, unless that has ended.
    async fn witness(&self, dispute: &Dispute) -> Option<Origin> {
        let (turn, Job { sweep, run, .. }) = (dispute.turn()?, self.job);
        let parties =
            self.term.ledger.read_local(move |view| Parties::read(view, sweep, run)).await.ok()??;
        match turn {
            Party::Author => Some(parties.author),
            Party::Dissenter => parties.dissenter,
        }
    }

    async fn close_as_inconclusive(&self) -> Answer {
        let Self { submission, job, .. } = *self;
        let trace = Trace {
            build: submission.sweep.spec.build,
            run: submission.plan.run(job.run).ok_or(Refusal::NoSuchRun(job.run))?,
            end: self.tries().await?.end(),
        };
        let (verdict, file) = trace.verdict();
        self.save(verdict, file.into()).await
    }
}

/// What is known of a dispute so far, as the ledger keeps it.
fn mismatch(dispute: &Dispute) -> Finding {
    let mut difference = seedbed_report::difference(&dispute.divergence);
    clip(&mut difference, DIFFERENCE_BYTES_MAX);
    let log_hash = dispute.divergence.second.log.hash;
    Finding::Mismatch { log_hash, difference, provisional: dispute.turn().is_some() }
}
