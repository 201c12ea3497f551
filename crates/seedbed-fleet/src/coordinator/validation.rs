//! Checks that a worker's report is a true result of its job, before anything is saved.

use seedbed_format::{Digest, RunOutcome, Trace, Verdict};

use super::submission::Submission;
use crate::ledger::AuditFinding;
use crate::protocol::work::{Job, JobReport, JobResult, VERDICT_BYTES_MAX};
use crate::wire::encoded_size;

pub(super) const REASON_BYTES_MAX: usize = 4 << 10;

/// Bounds a report's text, and turns one that is not a true result of its job into an unfinished attempt.
pub(super) fn validate(JobReport { job, result }: &mut JobReport, submission: &Submission) {
    let (objection, uses_try) = match result {
        JobResult::Unfinished { reason, .. } => return clip(reason, REASON_BYTES_MAX),
        JobResult::Audited(AuditFinding::Match) | JobResult::Disputed(_) if job.is_audit() => return,
        JobResult::Verdict { verdict, .. } if encoded_size(verdict) > VERDICT_BYTES_MAX => {
            (format!("its failure message and counts take more than {VERDICT_BYTES_MAX} bytes"), true)
        }
        JobResult::Verdict { verdict, trace } if is_evidence(trace, verdict, *job, submission) => {
            return;
        }
        _ => ("the worker reported a result that does not belong to this run".to_owned(), false),
    };
    *result = JobResult::unfinished(objection, uses_try);
}

/// Whether `file` is a trace of this very run that says what `verdict` says.
fn is_evidence(file: &[u8], verdict: &Verdict, job: Job, submission: &Submission) -> bool {
    // A worker may not report `inconclusive`, because only the leader knows when a run's tries are used up.
    verdict.outcome != RunOutcome::Inconclusive
        && verdict.checksum == Digest::of(file)
        && Trace::decode(file).is_ok_and(|trace| {
            trace.build == submission.sweep.spec.build
                && trace.supports(verdict)
                && Some(trace.run) == submission.plan.run(job.run)
        })
}

pub(super) fn clip(text: &mut String, bytes: usize) {
    text.truncate(text.floor_char_boundary(bytes));
}
