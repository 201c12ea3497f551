//! Checks that a worker's report is a true result of its job, before anything is saved.

use fastrand::Rng;
use seedbed_format::protocol::Usage;
use seedbed_format::{Digest, Run, RunOutcome, Trace, Verdict};

use super::submission::Submission;
use crate::ledger::{AuditFinding, PackedVerdict};
use crate::protocol::work::{Job, JobReport, JobResult, REASON_BYTES_MAX, VERDICT_BYTES_MAX, clip};

/// A report whose trace has been read, and whose verdict has been packed. That is most of the work of taking it in,
/// and needs nothing of the leader's state, so sessions do it side by side.
pub(crate) struct InspectedReport {
    report: JobReport,
    trace: Inspection,
}

enum Inspection {
    /// The trace says what the verdict says, about this run of this build.
    Supports { build: Digest, run: Box<Run>, packed: PackedVerdict },
    /// The verdict is too large to save.
    TooLarge,
    /// There is no trace, or it does not support the verdict.
    NoEvidence,
}

impl From<JobReport> for InspectedReport {
    fn from(mut report: JobReport) -> InspectedReport {
        let trace = match &mut report.result {
            JobResult::Verdict { verdict, trace, .. } => inspect(verdict, trace),
            _ => Inspection::NoEvidence,
        };
        InspectedReport { report, trace }
    }
}

fn inspect(verdict: &mut Verdict, file: &[u8]) -> Inspection {
    let packed = PackedVerdict::of(verdict);
    // The leader has no use for its dozens of strings, and would be slow to free what this thread has allocated.
    let coverage = std::mem::take(&mut verdict.coverage);
    if packed.size() > VERDICT_BYTES_MAX {
        return Inspection::TooLarge;
    }
    // A worker may not report `inconclusive`, because only the leader knows when a run's tries are used up.
    // The exceptions are a search that was cut short and traffic that was not carried, since every try would end so.
    let is_given_up = verdict.outcome == RunOutcome::Inconclusive
        && coverage.search.is_none()
        && coverage.unheard.is_empty();
    if is_given_up || verdict.checksum != Digest::of(file) {
        return Inspection::NoEvidence;
    }
    match Trace::decode(file) {
        Ok(trace) if trace.supports(verdict) => {
            Inspection::Supports { build: trace.build, run: trace.run.into(), packed }
        }
        _ => Inspection::NoEvidence,
    }
}

impl InspectedReport {
    pub(super) fn job(&self) -> Job {
        self.report.job
    }

    /// The result, with its text bounded. One that is not a true result of its job becomes an unfinished attempt.
    /// A verdict comes packed too, and only that copy has its coverage.
    pub(super) fn validate(
        self,
        submission: &Submission,
        random: &mut Rng,
    ) -> (JobResult, Option<PackedVerdict>) {
        let JobReport { job, mut result } = self.report;
        let (reason, uses_try) = match (&mut result, self.trace) {
            (JobResult::Unfinished { reason, .. } | JobResult::NotStarted { reason, .. }, _) => {
                clip(reason, REASON_BYTES_MAX);
                return (result, None);
            }
            (JobResult::Audited(AuditFinding::Match, _) | JobResult::Disputed(_), _) if job.is_audit() => {
                return (result, None);
            }
            (JobResult::Later(_), _) => return (result, None),
            (_, Inspection::Supports { build, run, packed })
                if build == submission.sweep.spec.build
                    && submission.plan.run(job.run).is_some_and(|planned| planned == *run) =>
            {
                return (result, Some(packed));
            }
            (_, Inspection::TooLarge) => {
                (format!("its failure message and counts take more than {VERDICT_BYTES_MAX} bytes"), true)
            }
            _ => ("the worker reported a result that does not belong to this run".to_owned(), false),
        };
        let usage = Usage { cpu: result.cpu(), ..Usage::default() };
        (JobResult::Unfinished { id: random.u64(..), reason, uses_try, usage, of_twin: false }, None)
    }
}
