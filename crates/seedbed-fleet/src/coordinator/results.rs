//! Takes in workers' reports, has each written to the ledger, and confirms them.
//!
//! The dispatcher hears of a report at once, so that the slot is filled again without waiting for a disk.
//! The worker hears only when a quorum has synced it. Until then it keeps the report, so a leader that dies
//! at any point here loses nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use futures_util::future::join_all;
use seedbed_format::RunOutcome;
use seedbed_runner::{FailureAlarm, TRIES};
use tokio::sync::OwnedSemaphorePermit;

use super::sessions::WorkerName;
use super::submission::Submission;
use super::term::{Term, UNSAVED_BYTES_MAX};
use super::validation::{REASON_BYTES_MAX, clip, validate};
use super::writer::{NextAction, ResultWriter, list_unfinished};
use crate::ledger::{AuditFinding, Command, LedgerView, RaisedAlarm};
use crate::protocol::work::{Job, JobKind, JobReport, JobResult, ToWorker};
use crate::wire::{WireError, encoded_size};

/// Takes in a worker's reports, and returns as soon as there is memory for more.
pub(super) async fn accept(term: &Arc<Term>, worker: &WorkerName, mut reports: Vec<JobReport>) {
    discard_contradicted_passes(term, worker, &mut reports);
    let bytes = encoded_size(&reports).min(UNSAVED_BYTES_MAX) as u32;
    let room = term.unsaved_bytes.clone().acquire_many_owned(bytes).await.expect("it is never closed");
    let sweeps = sweeps_of(term, &reports).await;
    for (report, submission) in reports.iter_mut().zip(&sweeps) {
        if let Some(submission) = submission {
            validate(report, submission);
        }
    }

    let key = worker.location.worker;
    term.with_state(|state, now| {
        for JobReport { job, result } in &mut reports {
            match result {
                JobResult::Verdict { .. } if job.is_audit() => {
                    state.dispatcher.finished_early_audit(key, *job, now)
                }
                JobResult::Verdict { verdict, .. } => {
                    state.dispatcher.finished(key, *job, Some(verdict), now)
                }
                JobResult::Audited(_) | JobResult::Disputed(_) => {
                    state.dispatcher.finished(key, *job, None, now)
                }
                JobResult::Unfinished { reason, uses_try, .. } => {
                    // The ledger counts the tries of a run. Those of an audit are counted only in memory.
                    let tries = state.dispatcher.unfinished(key, *job, *uses_try, now);
                    if job.is_audit() && tries >= TRIES as usize {
                        *result =
                            JobResult::Audited(AuditFinding::Abandoned { reason: std::mem::take(reason) });
                    }
                }
            }
        }
        state.dispatcher.top_up(key, now);
    });

    // An early audit's result waits for its run's verdict, so it is recorded apart and holds up no other.
    let is_early = |(report, _): &ValidatedReport| report.is_early_audit();
    let (early, others): (Vec<_>, _) = reports.into_iter().zip(sweeps).partition(is_early);
    early.into_iter().for_each(|report| record_and_confirm(term, worker, vec![report], None));
    if !others.is_empty() {
        record_and_confirm(term, worker, others, Some(room));
    }
}

/// The sweep of each report, unless it was deleted. One that has ended is read from the ledger, since a late
/// report may contradict a verdict.
async fn sweeps_of(term: &Term, reports: &[JobReport]) -> Vec<Option<Arc<Submission>>> {
    let mut sweeps = HashMap::new();
    for id in reports.iter().map(|report| report.job.sweep) {
        let Entry::Vacant(unknown) = sweeps.entry(id) else { continue };
        let read =
            move |view: &LedgerView| Ok(Submission { sweep: view.sweep(id)?, plan: view.plan(id)?.into() });
        unknown.insert(match term.with_state(|state, _| state.sweeps.get(&id).cloned()) {
            Some(submission) => Some(submission),
            None => term.ledger.read_local(read).await.ok().map(Arc::new),
        });
    }
    reports.iter().map(|report| sweeps[&report.job.sweep].clone()).collect()
}

/// Records that a worker has seen a run fail or diverge. It returns once that is durable, so that the worker's next
/// report cannot overtake it.
pub(super) async fn note_alarm(term: &Term, worker: &WorkerName, job: Job, mut alarm: FailureAlarm) {
    term.with_state(|state, now| state.dispatcher.alarm(worker.location.worker, job, now));
    alarm.check.iter_mut().for_each(|check| clip(check, REASON_BYTES_MAX));
    let raised = RaisedAlarm { alarm, worker: worker.name.to_string(), by_audit: job.is_audit() };
    let _the_sweep_may_have_ended =
        term.commits.commit(Command::Alarm { sweep: job.sweep, run: job.run, raised }).await;
}

/// A report, and its sweep unless that was deleted.
type ValidatedReport = (JobReport, Option<Arc<Submission>>);

/// Writes `reports` to the ledger in the background, then tells the dispatcher what is next and confirms them.
fn record_and_confirm(
    term: &Arc<Term>,
    worker: &WorkerName,
    reports: Vec<ValidatedReport>,
    room: Option<OwnedSemaphorePermit>,
) {
    let (leader, worker) = (term.clone(), worker.clone());
    term.spawn(async move {
        let jobs: Vec<Job> = reports.iter().map(|(report, _)| report.job).collect();
        let (term, worker) = (&*leader, &worker);
        let records = reports.into_iter().map(|(JobReport { job, result }, submission)| async move {
            let Some(submission) = &submission else { return NextAction::Retire };
            record(ResultWriter { term, worker, submission, job }, result).await
        });
        let next = join_all(records).await;
        drop(room);
        term.with_state(|state, now| {
            for (&job, next) in jobs.iter().zip(next) {
                match next {
                    NextAction::Retire => state.dispatcher.retire(job, now),
                    NextAction::Requeue => state.dispatcher.requeue(job),
                    NextAction::Reopen => state.dispatcher.reopen(job),
                    NextAction::AuditAgain(author) => {
                        state.dispatcher.audit_again(worker.location.worker, job, author, now)
                    }
                    NextAction::ContinueDispute(assignee, dispute) => {
                        state.dispatcher.continue_dispute(job, assignee, dispute, now)
                    }
                }
            }
            state.sessions.send(worker.location.worker, ToWorker::Confirmed(jobs));
        });
    });
}

async fn record(writer: ResultWriter<'_>, result: JobResult) -> NextAction {
    match (writer.job.kind, result) {
        (JobKind::Run, JobResult::Verdict { verdict, trace }) => writer.record_verdict(*verdict, trace).await,
        (JobKind::Run, JobResult::Unfinished { id, reason, uses_try }) => {
            writer.retry(id, reason, uses_try).await
        }
        (JobKind::Audit, JobResult::Verdict { verdict, trace }) => {
            writer.record_early_audit(*verdict, trace).await
        }
        (JobKind::Audit, JobResult::Unfinished { .. }) => NextAction::Requeue,
        (_, JobResult::Audited(finding)) => writer.record_finding(finding).await,
        (_, JobResult::Disputed(dispute)) => writer.record_dispute(dispute).await,
    }
}

/// Drops each pass of a run that another worker has already seen fail or diverge. Saving the pass would cancel that
/// worker's attempt, which is about to show that the run is nondeterministic.
fn discard_contradicted_passes(term: &Term, worker: &WorkerName, reports: &mut Vec<JobReport>) {
    let key = worker.location.worker;
    term.with_state(|state, now| {
        let contradicted = reports.extract_if(.., |JobReport { job, result }| {
            matches!(result, JobResult::Verdict { verdict, .. } if verdict.outcome == RunOutcome::Pass)
                && state.dispatcher.discard_contradicted_pass(key, *job, now)
        });
        let jobs: Vec<Job> = contradicted.map(|report| report.job).collect();
        if !jobs.is_empty() {
            state.sessions.send(key, ToWorker::Confirmed(jobs));
        }
    });
}

/// Lists the attempts that a lost worker had started.
pub(super) async fn list_lost(term: &Term, worker: &WorkerName, started: Vec<Job>, error: &WireError) {
    let listings = started.into_iter().filter(|job| !job.is_audit()).map(|job| {
        let reason = format!("worker {} was lost: {error}", worker.name);
        list_unfinished(term, worker, job, fastrand::u64(..), reason, false)
    });
    join_all(listings).await;
}
