//! What the ledger keeps about sweeps and runs.

use std::fmt;
use std::num::{NonZeroUsize, ParseIntError};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use seedbed_format::{
    Against, Digest, FaultyRegression, KnownFailures, Provenance, RunOutcome, Tables, Verdict,
};
use seedbed_runner::{FailureAlarm, LaterFailure};
use serde::{Deserialize, Serialize};

use super::store_error::StoreError;
use crate::protocol::work::{Job, machine_of};
use crate::wire::KeyId;

/// Names a sweep, as 16 hex digits. The client draws it, so that a retried submission is one sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SweepId(pub u64);

impl fmt::Display for SweepId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for SweepId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(SweepId)
    }
}

/// What a client says about a sweep, besides its plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepSpec {
    /// For people: usually the suite's file name.
    pub name: String,
    /// The digest of the executable.
    pub build: Digest,
    /// The sealed file that holds the executable, packed. It is kept as long as the sweep.
    pub build_file: Digest,
    /// How many runs in a thousand are audited.
    pub audits_per_thousand: u16,
    /// Ends the sweep at this many failed or diverged runs, counting the passes that have a mismatch.
    pub stop_after_failures: Option<u64>,
    /// The wall time that one attempt may take. If it is `None`, the scenario's own limit or the default applies.
    pub wall_limit: Option<Duration>,
    /// The memory that one attempt may hold, in bytes.
    pub memory_limit: u64,
    /// Seconds since 1970 on the client's clock. Shown to people, and never compared.
    pub submitted_at: u64,
    /// Runs that are audited besides that share, in order.
    #[serde(default)]
    pub always_audited: Vec<u64>,
    /// The suite's known failures, for the reports of whoever follows the sweep.
    #[serde(default)]
    pub known: Box<KnownFailures>,
    /// What the executable was compiled from, for those reports too.
    #[serde(default)]
    pub provenance: Box<Provenance>,
    /// The key that submitted it. The leader sets this, whatever the client says. Data format 3 did not store it.
    #[serde(default)]
    pub submitter: Option<KeyId>,
    /// The suite's tables. Without a time limit, the [plain](seedbed_format::Table::is_plain) ones may be left out.
    #[serde(default)]
    pub tables: Tables,
    /// No run starts once the sweep has been open under leaders for this long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_limit: Option<Duration>,
    /// Ends the sweep once its [verdicts and their files](SweepTotals::stored_bytes) take this many bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_limit: Option<u64>,
    /// The build on which each run has a twin.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub against: Option<Box<OldBuild>>,
    /// The kept regressions that did not pass on its build, which its submitter tried first. They are for the reports too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regressions: Vec<FaultyRegression>,
}

/// The last good build of a sweep with twin runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldBuild {
    /// Its digest, and the changes since that the suite accepts.
    pub against: Against,
    /// Like [`SweepSpec::build_file`].
    pub build_file: Digest,
}

impl SweepSpec {
    /// The digest and the file of its build, and then those of its last good build if it has one.
    pub fn builds(&self) -> impl Iterator<Item = (Digest, Digest)> + use<> {
        let old = self.against.as_ref().map(|old| (old.against.build, old.build_file));
        [(self.build, self.build_file)].into_iter().chain(old)
    }

    /// The limits on the time and the memory of an attempt at `run`: its table's, or else the sweep's.
    pub fn limits_of(&self, run: u64) -> (Option<Duration>, u64) {
        let (time, memory) =
            self.tables.of(run).map_or((None, None), |(_, it)| (it.wall_limit, it.memory_limit));
        (time.or(self.wall_limit), memory.unwrap_or(self.memory_limit))
    }

    /// When it was submitted. A client may send any number, so this stops at the last second that a date can show.
    pub fn submission_time(&self) -> SystemTime {
        const END_OF_YEAR_9999: u64 = 253_402_300_799;
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.submitted_at.min(END_OF_YEAR_9999))
    }
}

/// A sweep and how far it has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// Its name.
    pub id: SweepId,
    /// Its place among all submissions, from 0.
    pub number: u64,
    /// As submitted.
    pub spec: SweepSpec,
    /// Whether it still takes results.
    pub state: SweepState,
    /// Its verdicts so far, counted.
    pub totals: SweepTotals,
    /// The ledger's clock when it ended.
    pub(super) ended_at: Option<Duration>,
    /// Its place among the sweeps that have ended, from 1, since the clock moves too seldom to tell. It is 0 if the
    /// sweep ended in an earlier data format.
    #[serde(default)]
    pub(super) ending: u64,
    /// How many of its passes have a mismatch.
    #[serde(default)]
    pub(super) passes_contradicted: u64,
    /// How far it has come, if it has a time limit.
    #[serde(default)]
    pub admitted: Admitted,
    /// Data format 4 did not store these.
    #[serde(default)]
    pub(crate) witnesses: Witnesses,
}

/// The names of workers on different machines that were connected while a sweep was open. There are two at most, since one
/// of any two is not an audit's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witnesses(Vec<String>);

impl Witnesses {
    /// Returns whether that was news.
    pub fn add(&mut self, worker: &str) -> bool {
        let is_news = !self.are_enough() && self.0.iter().all(|it| machine_of(it) != machine_of(worker));
        self.0.extend(is_news.then(|| worker.into()));
        is_news
    }

    pub fn are_enough(&self) -> bool {
        self.0.len() == 2
    }

    pub fn names(&self) -> &[String] {
        &self.0
    }
}

/// Which runs of a sweep with a time limit may have started. A leader leases a run only once the ledger has this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// How many, from the start of the [rotation](Tables::turn_of).
    pub runs: u64,
    /// How much of the time has been used. Once it all has, `runs` is final, and each of them needs a verdict.
    pub elapsed: Duration,
}

impl Sweep {
    /// Whether it has a time limit, and that has passed.
    pub fn is_out_of_time(&self) -> bool {
        self.spec.time_limit.is_some_and(|limit| self.admitted.elapsed >= limit)
    }

    /// Whether `run` may be started.
    pub fn admits(&self, run: u64) -> bool {
        self.spec.time_limit.is_none()
            || self.spec.tables.turn_of(run).is_some_and(|turn| turn < self.admitted.runs)
    }

    /// Whether `run` is attempted a second time, if it passes or fails.
    pub fn audits(&self, run: u64) -> bool {
        seedbed_runner::is_in_audit_sample(run, self.id.0, self.spec.audits_per_thousand)
            || self.spec.always_audited.binary_search(&run).is_ok()
    }
}

/// Which ended sweeps the ledger keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// How many, if an operator has set a limit. Format 3 stored a `keep_sweeps` here, which nobody had asked for.
    #[serde(default)]
    pub max_ended_sweeps: Option<NonZeroUsize>,
    /// For how long, on the ledger's clock.
    pub keep_for: Duration,
}

/// Whether a sweep still takes results. Once it has left `Open`, it takes only audit mismatches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SweepState {
    /// Verdicts or audits are pending.
    Open,
    /// Every run has its verdict, and every audit its result.
    Finished,
    /// Cut short by a client.
    Cancelled,
    /// Cut short by its own limit on failures.
    Stopped,
    /// It was open when its cluster was backed up, and waits in the restored one until an operator resumes it.
    Paused,
    /// Cut short by its limit on storage.
    Full,
}

/// A sweep's running counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepTotals {
    /// Runs in the plan.
    pub planned: u64,
    /// Verdicts of `pass`.
    pub pass: u64,
    /// Verdicts of `fail`.
    pub fail: u64,
    /// Verdicts of `diverged`.
    pub diverged: u64,
    /// Verdicts of `inconclusive`.
    pub inconclusive: u64,
    /// Attempts that gave no verdict.
    pub unfinished_attempts: u64,
    /// Saved verdicts that await their audit.
    pub audits_pending: u64,
    /// Audits that gave the verdict's log hash.
    pub audit_matches: u64,
    /// Runs for which a second attempt gave another log hash.
    pub audit_mismatches: u64,
    /// Audits that could not be finished.
    pub audits_abandoned: u64,
    /// The size of the saved traces and artifacts.
    pub trace_bytes: u64,
    /// The size of the verdicts, if it has a limit on storage. No sweep had one before data format 4.
    #[serde(default)]
    pub verdict_bytes: u64,
    /// Runs for which its time limit left no time. They are counted when that passes.
    #[serde(default)]
    pub not_started: u64,
    /// The processor time of its audits, since data format 4.
    #[serde(default)]
    pub audit_cpu: Duration,
}

impl SweepTotals {
    /// Runs that have a verdict. This is also the cursor after the newest verdict.
    pub fn saved(&self) -> u64 {
        self.pass + self.fail + self.diverged + self.inconclusive
    }

    /// What the verdicts and their files take.
    pub fn stored_bytes(&self) -> u64 {
        self.verdict_bytes + self.trace_bytes
    }

    /// Runs that still need a verdict.
    pub fn pending(&self) -> u64 {
        self.planned - self.saved() - self.not_started
    }
}

/// A [`Verdict`] that stays encoded, beside the few fields that the ledger acts on. Its coverage is dozens of
/// small strings, and rebuilding those at every hop would be most of a coordinator's work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedVerdict {
    /// As in the verdict.
    pub outcome: RunOutcome,
    /// As in the verdict.
    pub log_hash: Option<Digest>,
    /// As in the verdict.
    pub checksum: Digest,
    pub(super) encoded: Bytes,
}

impl PackedVerdict {
    pub(crate) fn of(verdict: &Verdict) -> PackedVerdict {
        let Verdict { outcome, log_hash, checksum, .. } = *verdict;
        PackedVerdict { outcome, log_hash, checksum, encoded: verdict.encode().into() }
    }

    /// The length of the verdict's encoding.
    pub(crate) fn size(&self) -> usize {
        self.encoded.len()
    }

    /// As in the verdict.
    pub(super) fn continued(&self) -> Option<Digest> {
        (self.outcome == RunOutcome::Fail).then(|| self.unpack().ok()?.continued)?
    }

    /// The whole verdict. This fails only if another version of seedbed packed it.
    pub fn unpack(&self) -> Result<Verdict, StoreError> {
        Verdict::decode(&self.encoded).map_err(|error| {
            StoreError::Failed(format!("the verdict was written by another version of seedbed: {error}"))
        })
    }
}

impl From<Verdict> for PackedVerdict {
    fn from(verdict: Verdict) -> PackedVerdict {
        PackedVerdict::of(&verdict)
    }
}

/// Whether another attempt must give the same log hash.
pub(crate) fn is_repeatable(outcome: RunOutcome) -> bool {
    matches!(outcome, RunOutcome::Pass | RunOutcome::Fail)
}

/// A verdict as the ledger keeps it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedVerdict {
    /// The run's place in the plan.
    pub run: u64,
    /// As reported.
    pub verdict: PackedVerdict,
    /// The worker that ran it.
    pub worker: String,
    /// How many attempts at the run were listed as unfinished before this one.
    pub unfinished_attempts: u32,
    /// The processor time of those.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub unfinished_cpu: Duration,
}

/// An attempt that gave no verdict, and is listed as inconclusive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfinishedAttempt {
    /// The run's place in the plan.
    pub run: u64,
    /// Tells this attempt from the run's others, so that a resent report counts once.
    pub id: u64,
    /// The worker that held it.
    pub worker: String,
    /// For people.
    pub reason: String,
    /// True if the run itself hung or died; false if its machine was lost or paused.
    pub uses_try: bool,
    /// Whether it was an attempt at the run's audit, which has tries of its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_audit: bool,
    /// The processor time that it took, if its worker lived to say.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub cpu: Duration,
    /// Whether only the run's twin did not finish. That has tries of its own, which the leader counts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub of_twin: bool,
    /// Whether it [found a fault of sharing](seedbed_runner::blames_sharing), after which its run cannot be green.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub blames_sharing: bool,
}

/// The jobs that a worker has started, for a later leader to list if that worker never comes back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningJobs {
    /// The worker.
    pub worker: String,
    /// The id with which the attempts would be listed, so that they count once.
    pub id: u64,
    /// The jobs. Without any, the record is removed.
    pub jobs: Vec<Job>,
}

/// The workers that a leader has, or expects back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Expected {
    /// No worker has ever joined the cluster.
    #[default]
    Nobody,
    /// They all have one host name.
    OneMachine,
    /// They have several.
    Machines,
}

/// How an audit ended that began before its run had a verdict, or a second copy of the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyResult {
    /// As in a verdict.
    pub outcome: RunOutcome,
    /// As in a verdict.
    pub log_hash: Option<Digest>,
    /// As in a verdict. An audit that has more to do has none yet, and releases before 0.4.0 did not keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<Digest>,
    /// As in a verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub continued: Option<Digest>,
    /// The worker that made the attempt.
    pub worker: String,
}

impl EarlyResult {
    /// Whether it gave the very file that `verdict` has.
    pub fn agrees_with(&self, verdict: &PackedVerdict) -> bool {
        self.checksum == Some(verdict.checksum)
    }
}

/// A worker's notice that a run failed or diverged, sent before it has replayed and shrunk the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaisedAlarm {
    /// What it saw.
    pub alarm: FailureAlarm,
    /// The worker.
    pub worker: String,
    /// Whether the attempt was an audit. Its alarm then contradicts a pass, but does not prevent one.
    pub by_audit: bool,
    /// The failures that it saw behind the first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<LaterFailure>,
}

/// The result of a second attempt at a run that has a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The run's place in the plan.
    pub run: u64,
    /// The worker that made the second attempt.
    pub worker: String,
    /// What it found.
    pub finding: AuditFinding,
}

impl Audit {
    /// Whether the two attempts differed.
    pub fn is_mismatch(&self) -> bool {
        matches!(self.finding, AuditFinding::Mismatch { .. })
    }

    /// Whether they differed, and where is still being looked for.
    pub fn is_provisional(&self) -> bool {
        matches!(self.finding, AuditFinding::Mismatch { provisional: true, .. })
    }
}

/// How a second attempt compares with the verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditFinding {
    /// The same log hash.
    Match,
    /// Another log hash.
    Mismatch {
        /// The second attempt's.
        log_hash: Digest,
        /// Where the two logs first differ, for people.
        difference: String,
        /// Whether the first differing event is still being looked for. The audit is pending until then.
        provisional: bool,
    },
    /// No second attempt could be finished.
    Abandoned {
        /// For people.
        reason: String,
    },
}

/// What is left to do in a sweep: all that a new leader needs in order to dispatch it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pending {
    /// The runs that have no verdict, in order.
    pub runs: Vec<std::ops::Range<u64>>,
    /// The runs whose verdicts await an audit.
    pub audits: Vec<u64>,
}

/// A point in the ledger's history. A client keeps the highest that it was given and presents it later,
/// so that a ledger that has lost confirmed history is found out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The write's place in the replicated log. The default, 0, is in every history.
    pub(super) index: u64,
    /// The random id of the incarnation that proposed the write. A coordinator has a new one whenever it opens
    /// its disk or wins an election.
    #[serde(rename = "tenure")]
    pub(super) incarnation: u64,
}
