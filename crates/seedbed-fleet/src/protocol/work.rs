//! What a worker and the leader say to each other.
//!
//! A session opens with [`FromWorker::Join`]. The leader then pushes leases, enough to fill the worker's
//! slots and a short queue behind them, and the worker starts them in the order given. A worker keeps each
//! report until it is confirmed, and sends it again in every new session.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seedbed_format::{Digest, Outcome, Run, Verdict};
use seedbed_runner::{Alarm, Dispute};
use serde::{Deserialize, Serialize};

use crate::builds::{Manifest, Source};
use crate::ledger::{Finding, SweepId};
use crate::wire::encoded_size;

/// The largest trace or artifact that a worker may report.
pub const TRACE_BYTES_MAX: usize = 48 << 20;

/// The largest verdict that a worker may report.
pub const VERDICT_BYTES_MAX: usize = 1 << 20;
/// Stands in a verdict's coverage for the names that [`cut_to_fit`] removed, and counts them.
const NAMES_CUT: &str = "names cut from a run's report";

/// Removes names from a verdict's coverage until the verdict is small enough, so that it is not lost for their
/// sake. A pass keeps its checks and its `sometimes`, since they decide whether its sweep is green.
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
        if verdict.outcome != Outcome::Pass {
            removed += halve(&mut coverage.exercised) + halve(&mut coverage.sometimes);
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
    /// Whether the run is to be repeated, and compared with its verdict.
    pub audit: bool,
}

/// A message to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message of every session.
    Join(Join),
    /// Jobs that have ended.
    Reports(Vec<Report>),
    /// Asks where to download a build. The answer is [`ToWorker::BuildSource`].
    WantBuild {
        /// The lease's `build_file`.
        build_file: Digest,
        /// Whether the source last named for it let this worker down.
        last_source_failed: bool,
    },
    /// A running job has failed or diverged, and its report will follow. No later attempt may pass it.
    Alarm(Job, Alarm),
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
    /// Jobs from earlier sessions: those awaiting confirmation, then those running, then those queued.
    pub held: Vec<Job>,
}

impl Join {
    /// What verdicts and logs call the worker.
    pub fn name(&self) -> String {
        format!("{}/{:08x}", self.machine, self.process)
    }
}

/// How a job ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The job.
    pub job: Job,
    /// Its result.
    pub result: JobResult,
}

/// The result of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobResult {
    /// A run ended in a pass, a failure or a divergence.
    Verdict {
        /// The verdict.
        verdict: Box<Verdict>,
        /// The trace or artifact that its checksum names, of at most [`TRACE_BYTES_MAX`].
        trace: Bytes,
    },
    /// An audit ended without a mismatch.
    Audited(Finding),
    /// An audit gave another log hash, or took a step towards the first event that differs.
    Disputed(Box<Dispute>),
    /// A run or an audit did not end.
    Unfinished {
        /// Drawn at random, and kept when the report is sent again, so that it counts once.
        id: u64,
        /// For people.
        reason: String,
        /// True if the run itself hung or died; false if the worker was at fault.
        uses_try: bool,
    },
}

/// A message to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// More work. A lease for a job that the worker holds already is to be ignored.
    Leases(Vec<Lease>),
    /// These jobs' reports are durable, or will never be needed.
    Confirmed(Vec<Job>),
    /// These jobs are to be dropped, queued or running, without a report.
    Cancel(Vec<Job>),
    /// Where to download a build.
    BuildSource {
        /// The file that was asked for.
        build_file: Digest,
        /// What the build consists of.
        manifest: Manifest,
        /// Who has it, or soon will.
        source: Source,
    },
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
    /// The run.
    pub run: Run,
    /// The wall time that one attempt may take.
    pub wall_limit: Duration,
    /// The bytes of memory that one attempt may take.
    pub memory_limit: u64,
    /// How many bytes the attempt is expected to use.
    pub memory: u64,
    /// Present for an audit, unless its run has no verdict yet. It is then executed and reported like a run.
    pub audited: Option<Audited>,
}

/// What an audit starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Audited {
    /// The saved trace or artifact, to compare with.
    Trace(Bytes),
    /// A mismatch in which it is this worker's turn.
    Dispute(Box<Dispute>),
}
