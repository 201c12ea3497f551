//! What a worker and the leader say to each other.
//!
//! A session opens with [`FromWorker::Join`]. The leader then pushes leases, enough to fill the worker's
//! slots and a short queue behind them, and the worker starts them in the order given. A worker keeps each
//! report and each alarm until it is confirmed, and sends it again in every new session. A confirmation answers one
//! of them, in the session that carried it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seedbed_format::protocol::Usage;
use seedbed_format::{Digest, Ranges, Run, RunOutcome, Symptoms, Twin, Until, Verdict};
use seedbed_runner::{Dispute, FailureAlarm, LaterFailure};
use serde::{Deserialize, Serialize};

use super::early::EarlyFile;
use crate::builds::{BuildSource, Glibc, Manifest};
use crate::ledger::record::{AuditFinding, SweepId, is_repeatable};
use crate::wire::{KeyId, encoded_size};

/// The largest trace or artifact that a worker may report.
pub const TRACE_BYTES_MAX: usize = 48 << 20;

/// The largest verdict that a worker may report.
pub const VERDICT_BYTES_MAX: usize = 1 << 20;
/// The coverage name that counts how many names [`cut_to_fit`] removed from a verdict.
const NAMES_CUT: &str = "names cut from a run's report";

/// The unmet `sometimes` that stands for those which [`cut_to_fit`] removed.
const SOMETIMES_CUT: &str = "every `sometimes` fits in its run's report";

/// The longest reason, or name of a check, that the leader stores.
pub(crate) const REASON_BYTES_MAX: usize = 4 << 10;

pub(crate) fn clip(text: &mut String, bytes: usize) {
    text.truncate(text.floor_char_boundary(bytes));
}

/// Gives a verdict its twin, if there is room for that too.
pub fn add_twin(verdict: &mut Verdict, twin: Twin) {
    verdict.twin = Some(twin);
    if encoded_size(verdict) > VERDICT_BYTES_MAX {
        verdict.twin = None;
    }
}

/// Removes names from a verdict's coverage until the verdict is small enough, so that it is not lost for their
/// sake. Its `sometimes` decide whether its sweep is green, so a pass keeps them all. A failure, which may be known,
/// loses them last and gets an unmet one in their place.
pub fn cut_to_fit(verdict: &mut Verdict) {
    fn halve<T>(names: &mut BTreeMap<String, T>) -> u64 {
        let middle = names.keys().nth(names.len() / 2).cloned();
        middle.map_or(0, |middle| names.split_off(&middle).len() as u64)
    }
    let mut cut = 0;
    while encoded_size(verdict) > VERDICT_BYTES_MAX {
        let coverage = &mut verdict.coverage;
        coverage.reached.remove(NAMES_CUT);
        let mut removed = halve(&mut coverage.reached);
        if removed == 0 {
            removed = halve(&mut coverage.exercised);
        }
        if verdict.outcome != RunOutcome::Pass {
            if removed == 0
                && let Some(middle) =
                    coverage.open_windows.iter().nth(coverage.open_windows.len() / 2).cloned()
            {
                removed = coverage.open_windows.split_off(&middle).len() as u64;
            }
            if removed == 0 {
                coverage.sometimes.remove(SOMETIMES_CUT);
                removed = halve(&mut coverage.sometimes);
                coverage.sometimes.insert(SOMETIMES_CUT.into(), false);
            }
        }
        if removed == 0 {
            return;
        }
        cut += removed;
        coverage.reached.insert(NAMES_CUT.into(), cut);
    }
}

/// One thing that a worker can be asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Job {
    /// The run's sweep.
    pub sweep: SweepId,
    /// The run's place in the plan.
    pub run: u64,
    /// Whether the job gives the run its verdict, or checks that verdict.
    #[serde(rename = "audit")]
    pub kind: JobKind,
}

impl Job {
    /// The job that gives `run` its verdict.
    pub fn run(sweep: SweepId, run: u64) -> Job {
        Job { sweep, run, kind: JobKind::Run }
    }

    /// The job that checks the verdict of `run`.
    pub fn audit(sweep: SweepId, run: u64) -> Job {
        Job { sweep, run, kind: JobKind::Audit }
    }

    /// Whether this job checks a verdict.
    pub fn is_audit(self) -> bool {
        self.kind == JobKind::Audit
    }
}

impl std::fmt::Display for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let kind = if self.is_audit() { "the audit of " } else { "" };
        write!(f, "{kind}run {} of sweep {}", self.run, self.sweep)
    }
}

/// The two jobs that a run can have. On the wire this is a flag, which is set for an audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "bool", into = "bool")]
pub enum JobKind {
    /// Executes the run, and reports its verdict.
    Run,
    /// Repeats the run, so that the two logs can be compared. An audit stays one job through all of its stages,
    /// and each lease's [`AuditStage`] says which stage is due.
    Audit,
}

impl From<bool> for JobKind {
    fn from(is_audit: bool) -> JobKind {
        if is_audit { JobKind::Audit } else { JobKind::Run }
    }
}

impl From<JobKind> for bool {
    fn from(kind: JobKind) -> bool {
        kind == JobKind::Audit
    }
}

/// A message to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message of every session.
    Join(Join),
    /// Jobs that have ended.
    Reports(Vec<JobReport>),
    /// Asks where to download a build. The answer is [`ToWorker::BuildSource`].
    WantBuild {
        /// The lease's `build_file`.
        build_file: Digest,
        /// Whether the source last named for it let this worker down.
        last_source_failed: bool,
    },
    /// An attempt has failed or diverged. Its report follows, unless it is cancelled or its worker dies.
    Alarm(Alarm),
    /// The worker is draining. It will report these jobs, has dropped all others, and ignores further leases.
    Drain(Vec<Job>),
    /// A failure, for the clients that follow its sweep. It gets no answer.
    Early(EarlyFile),
    /// A job's attempt could use several cores, and expects to need this much more processor time. Any answer is a
    /// [`ToWorker::Keep`], or the job's cancellation.
    Wish(Job, Duration),
}

/// Notice that an attempt has failed or diverged. No later attempt may pass its run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// Drawn at random. [`ToWorker::AlarmSaved`] names it.
    pub id: u64,
    /// The attempt's job.
    pub job: Job,
    /// What the attempt saw.
    pub seen: FailureAlarm,
    /// The failures that it saw behind the first.
    #[serde(default)]
    pub later: Vec<LaterFailure>,
    /// Whether it only tells of a result whose report is far off, and may never come. That may contradict the run's verdict too.
    /// It is a pass unless `seen` names a check.
    #[serde(default, rename = "is_pass")]
    pub is_note: bool,
    /// For a note, as in a verdict.
    #[serde(default)]
    pub continued: Option<Digest>,
}

impl Alarm {
    /// A new alarm, with no failures behind the first.
    pub fn new(job: Job, seen: FailureAlarm) -> Alarm {
        Alarm { id: fastrand::u64(..), job, seen, later: Vec::new(), is_note: false, continued: None }
    }

    /// The note of a pass with this hash.
    pub fn of_pass(job: Job, log_hash: Digest) -> Alarm {
        Alarm { is_note: true, ..Alarm::new(job, FailureAlarm { check: None, log_hash }) }
    }

    /// The note of a verdict, if that is a pass or a failure.
    pub fn of_verdict(job: Job, verdict: &Verdict) -> Option<Alarm> {
        let log_hash = verdict.log_hash.filter(|_| is_repeatable(verdict.outcome))?;
        let seen = FailureAlarm { check: verdict.failure().map(|it| it.check.clone()), log_hash };
        Some(Alarm { is_note: true, continued: verdict.continued, ..Alarm::new(job, seen) })
    }

    /// Cuts what the build has given it, so that it fits a message.
    #[must_use]
    pub fn bounded(mut self) -> Alarm {
        self.later.truncate(Until::FAILURES_MAX);
        let checks =
            self.seen.check.iter_mut().chain(self.later.iter_mut().map(|failure| &mut failure.check));
        checks.for_each(|check| clip(check, REASON_BYTES_MAX));
        self
    }
}

/// A worker's description of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// The machine's name. Audits and retries go to another machine where there is one.
    pub machine: String,
    /// Drawn at random when the process starts.
    pub process: u32,
    /// The port on which it serves builds, at the address from which it calls.
    pub port: u16,
    /// How many attempts it executes at once.
    pub slots: u32,
    /// How many bytes they may use together.
    pub memory: u64,
    /// Its C library, if it knows.
    pub glibc: Option<Glibc>,
    /// Jobs from earlier sessions: those awaiting confirmation, then those running, then those queued.
    pub held: Vec<Job>,
    /// How long each of those that are running has run.
    #[serde(default)]
    pub ages: Vec<(Job, Duration)>,
    /// How many of them are queued.
    #[serde(default)]
    pub not_started: usize,
}

impl Join {
    /// The jobs of which it may have an attempt from an earlier session.
    pub fn started(&self) -> &[Job] {
        &self.held[..self.held.len().saturating_sub(self.not_started)]
    }

    /// What verdicts and logs call the worker.
    pub fn name(&self) -> String {
        format!("{}/{:08x}", self.machine, self.process)
    }
}

/// The machine's part of a worker's [name](Join::name).
pub fn machine_of(worker: &str) -> &str {
    worker.rsplit_once('/').map_or(worker, |(machine, _)| machine)
}

/// How a job ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobReport {
    /// The job.
    pub job: Job,
    /// Its result.
    #[serde(with = "separately")]
    pub result: JobResult,
}

/// Encodes a result apart from the message that carries it. One that the leader cannot read then ends its own
/// attempt. Were the whole message refused, the worker would send it again in every session.
mod separately {
    use bytes::Bytes;
    use seedbed_format::encoding::tagged;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::JobResult;

    pub fn serialize<S: Serializer>(result: &JobResult, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&tagged::encode(result))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<JobResult, D::Error> {
        Ok(tagged::decode(&Bytes::deserialize(deserializer)?).unwrap_or_else(|error| {
            JobResult::unfinished(format!("the leader cannot read the worker's report: {error}"), true)
        }))
    }
}

/// The result of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobResult {
    /// A run ended in a pass, a failure or a divergence.
    Verdict {
        /// Drawn at random, and kept when the report is sent again, so that a pass which is refused uses one try.
        id: u64,
        /// The verdict.
        verdict: Box<Verdict>,
        /// The trace or artifact that its checksum names, of at most [`TRACE_BYTES_MAX`].
        trace: Bytes,
        /// What its twin took, whether or not that could be compared.
        #[serde(default, skip_serializing_if = "is_nothing")]
        twin_usage: Usage,
    },
    /// An audit ended without a mismatch, after this much processor time.
    Audited(AuditFinding, Duration),
    /// An audit gave another log hash, or took a step towards the first event that differs.
    Disputed(Box<Dispute>),
    /// A run or an audit did not end.
    Unfinished {
        /// Drawn at random, and kept when the report is sent again, so that it counts once.
        id: u64,
        /// Why it did not end, for people to read.
        reason: String,
        /// True if the run itself hung or died; false if the worker was at fault.
        uses_try: bool,
        /// What it took until then.
        #[serde(default)]
        usage: Usage,
        /// Whether only the run's twin did not end. The try is then one of the twin's own.
        #[serde(default)]
        of_twin: bool,
    },
    /// The build ended before it greeted the worker. Either may be at fault, and only the leader can tell which.
    NotStarted {
        /// As in [`Unfinished`](Self::Unfinished).
        id: u64,
        /// For people.
        reason: String,
    },
    /// A run that [may wait](Lease::may_wait) has failed only in ways that look known, after using this much. Its alarms have
    /// been raised, and it is to be leased again later. So is an early audit whose run has failed in any way.
    Later(Usage),
}

fn is_nothing(usage: &Usage) -> bool {
    *usage == Usage::default()
}

impl JobResult {
    /// The result of a new attempt that has ended.
    pub fn verdict(verdict: Verdict, trace: impl Into<Bytes>) -> JobResult {
        JobResult::Verdict {
            id: fastrand::u64(..),
            verdict: verdict.into(),
            trace: trace.into(),
            twin_usage: Usage::default(),
        }
    }

    /// Why the job has no result, if it has none.
    pub fn why_unfinished(&self) -> Option<&str> {
        match self {
            JobResult::Unfinished { reason, .. } | JobResult::NotStarted { reason, .. } => Some(reason),
            JobResult::Verdict { .. } | JobResult::Audited(..) | JobResult::Disputed(_) => None,
            JobResult::Later(_) => None,
        }
    }

    /// An attempt that did not finish, with a new id.
    pub fn unfinished(reason: impl ToString, uses_try: bool) -> JobResult {
        JobResult::Unfinished {
            id: fastrand::u64(..),
            reason: reason.to_string(),
            uses_try,
            usage: Usage::default(),
            of_twin: false,
        }
    }

    /// An attempt of which only the twin did not finish.
    pub fn unfinished_twin(why: impl std::fmt::Display) -> JobResult {
        JobResult::Unfinished {
            id: fastrand::u64(..),
            reason: format!("its twin: {why}"),
            uses_try: true,
            usage: Usage::default(),
            of_twin: true,
        }
    }

    /// An audit that matched.
    pub fn matched() -> JobResult {
        JobResult::Audited(AuditFinding::Match, Duration::ZERO)
    }

    /// The processor time that the job took, if the result says.
    pub fn cpu(&self) -> Duration {
        match self {
            JobResult::Verdict { verdict, twin_usage, .. } => {
                verdict.cpu.saturating_add(verdict.shrink_cpu).saturating_add(twin_usage.cpu)
            }
            JobResult::Audited(_, cpu) | JobResult::Unfinished { usage: Usage { cpu, .. }, .. } => *cpu,
            JobResult::Later(usage) => usage.cpu,
            JobResult::Disputed(_) | JobResult::NotStarted { .. } => Duration::ZERO,
        }
    }

    /// Says what all of the job's attempts took, and apart from those what its twin did.
    #[must_use]
    pub fn having_used(mut self, used: Usage, of_twin: Usage) -> JobResult {
        match &mut self {
            JobResult::Unfinished { usage, .. } | JobResult::Later(usage) => {
                *usage = used;
                usage.add(of_twin);
            }
            JobResult::Audited(_, cpu) => *cpu = used.cpu,
            // An early audit goes on after it has its verdict.
            JobResult::Verdict { verdict, twin_usage, .. } => {
                verdict.shrink_cpu = verdict.shrink_cpu.max(used.cpu.saturating_sub(verdict.cpu));
                *twin_usage = of_twin;
            }
            JobResult::Disputed(_) | JobResult::NotStarted { .. } => {}
        }
        self
    }
}

/// A message to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// More work. A lease for a job that the worker holds already is to be ignored.
    Leases(Vec<Lease>),
    /// These jobs' reports are durable, or will never be needed.
    Confirmed(Vec<Job>),
    /// The alarm with this id is durable, or will never be needed.
    AlarmSaved(u64),
    /// These jobs are to be dropped, queued or running. What their attempts have found by then is still sent.
    Cancel(Vec<Job>),
    /// Where to download a build.
    BuildSource {
        /// The file that was asked for.
        build_file: Digest,
        /// What the build consists of.
        manifest: Manifest,
        /// Who has it, or soon will.
        source: BuildSource,
    },
    /// These keys are to be refused by the worker too, since it passes builds on.
    Revoked(Vec<KeyId>),
    /// A running job's new number of [further cores](Lease::shards).
    Keep(Job, u16),
}

/// A job and everything needed to do it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    /// The job.
    pub job: Job,
    /// The executable's digest.
    pub build: Digest,
    /// The digest of the executable's pack, by which it is downloaded.
    pub build_file: Digest,
    /// The same two for the last good build, if the run is to have a twin on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub against: Option<(Digest, Digest)>,
    /// Whether a twin that does not finish is to be saved as not compared. Otherwise the job ends as unfinished.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_twins_last_try: bool,
    /// The run.
    pub run: Run,
    /// The wall time that one attempt may take. If it is `None`, the scenario's own limit or the default applies.
    pub wall_limit: Option<Duration>,
    /// The bytes of memory that one attempt may take.
    pub memory_limit: u64,
    /// How many bytes the attempt is expected to use.
    pub memory: u64,
    /// The stage of an audit. It is `None` for a run, and for an early audit, which begins before its run has a
    /// verdict and is executed and reported like a run.
    pub audited: Option<AuditStage>,
    /// Whether the job passes the queue, and shares a core with a running attempt if every slot is taken.
    #[serde(default)]
    pub at_once: bool,
    /// How many further cores are kept for it. It starts once they are free.
    #[serde(default)]
    pub shards: u16,
    /// Whether an audit [proves](seedbed_runner::Runner::proving) the results that its run shares.
    #[serde(default)]
    pub proves: bool,
    /// The ids that the sweep lists as known in the run's scenario.
    #[serde(default)]
    pub known: Symptoms,
    /// The ranges from which the run has drawn its parameters.
    #[serde(default, skip_serializing_if = "Ranges::is_empty")]
    pub ranges: Ranges,
    /// Whether the run may be handed back as [`JobResult::Later`].
    #[serde(default)]
    pub may_wait: bool,
    /// The processor time of the execution after which it was handed back, if it was. Its verdict counts that too.
    #[serde(default)]
    pub earlier_cpu: Duration,
}

impl Lease {
    /// The digest and the pack of each build that it needs.
    pub fn builds(&self) -> impl Iterator<Item = (Digest, Digest)> + use<> {
        [(self.build, self.build_file)].into_iter().chain(self.against)
    }
}

/// What an audit must do once its run has a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AuditStage {
    /// Repeat the run, and compare it with this saved trace or artifact.
    Trace(Bytes),
    /// Take the next step in finding the first event at which two logs differ.
    Dispute(Box<Dispute>),
}

#[cfg(test)]
mod tests {
    use seedbed_format::encoding::tagged;

    use super::*;

    #[test]
    fn an_unreadable_result_uses_a_try_and_spoils_no_other_report() {
        #[derive(Serialize)]
        struct RawReport {
            job: Job,
            result: Bytes,
        }
        let job = Job::audit(SweepId(1), 2);
        let results = [tagged::encode(&"nonsense"), tagged::encode(&JobResult::matched())];
        let message =
            tagged::encode(&Vec::from(results.map(|result| RawReport { job, result: result.into() })));

        let reports: Vec<JobReport> = tagged::decode(&message).unwrap();

        assert_eq!(reports[0].job, job);
        assert!(matches!(reports[0].result, JobResult::Unfinished { uses_try: true, .. }));
        assert!(matches!(reports[1].result, JobResult::Audited(AuditFinding::Match, _)));
    }
}
