//! What the leader remembers of each command until the ledger answers it.

use std::sync::Arc;
use std::time::Duration;

use seedbed_format::{Digest, RunOutcome};
use seedbed_runner::Dispute;

use super::effects::{Reservation, SessionId};
use super::submission::Submission;
use super::unfinished::Unfinished;
use super::validation::InspectedReport;
use super::workers::WorkerName;
use crate::dispatch::WorkerKey;
use crate::ledger::{Command, Expected, SweepId};
use crate::protocol::work::Job;

/// A report that has been taken in, and not yet confirmed.
pub(super) struct OpenReport {
    pub job: Job,
    pub worker: WorkerName,
    pub submission: Arc<Submission>,
    /// The processor time that the job took.
    pub cpu: Duration,
    pub(super) _reservation: Reservation,
    pub(super) session: SessionId,
}

impl OpenReport {
    /// Adds an audit's cost to the command that stores its result.
    pub fn costing(&self, command: Command) -> Command {
        Command::Costing(self.job.sweep, self.cpu, command.into())
    }

    pub fn worker_key(&self) -> WorkerKey {
        self.worker.location.worker
    }
}

/// A verdict on its way to the ledger, by commands that are sent one at a time.
pub(super) struct Saving {
    pub report: OpenReport,
    /// The id with which the attempt is listed, if the ledger refuses its pass.
    pub(super) attempt: u64,
    pub(super) outcome: RunOutcome,
    pub(super) log_hash: Option<Digest>,
    pub(super) commands: Vec<Command>,
    /// The command that is under way.
    pub(super) step: usize,
    pub(super) uploads: u32,
}

/// Why a command was sent.
pub(super) enum Write {
    /// It notes the alarm with this id, from this session.
    Alarm(SessionId, u64),
    /// The same, for one that is only a [note](crate::protocol::work::Alarm::is_note).
    WorkersNote(SessionId, u64),
    /// It records what this worker has started.
    Running(WorkerKey),
    /// It asks a quorum whether the sweep of this session's report exists.
    Probe(SessionId, Box<InspectedReport>, Reservation),
    /// It notes something that nothing waits for, such as an attempt whose worker was lost.
    Note,
    /// It records which workers the next leader should wait for.
    Expected(Expected),
    /// It lists an attempt that did not finish.
    Unfinished(OpenReport),
    /// It notes a pass that cannot be the verdict. Its attempt is then listed, if it is given.
    UnsavedPass(OpenReport, Option<Unfinished>),
    /// It lists a pass that the ledger refused, because an earlier attempt had failed.
    RefusedPass(OpenReport),
    /// It saves a verdict, or uploads its trace.
    Save(Saving),
    /// It stores the result of an early audit.
    EarlyResult(OpenReport),
    /// It saves that such a result matches its run's verdict.
    EarlyMatch(Job),
    /// It saves what an audit found.
    Finding(OpenReport),
    /// It saves a mismatch as far as it has been located.
    Dispute(OpenReport, Box<Dispute>),
    /// It admits runs of this sweep.
    Admission(SweepId),
    /// The attempts that then make way.
    Stops(Vec<(crate::dispatch::WorkerKey, Job)>),
}

impl Write {
    /// The job whose result it stores.
    pub(super) fn job(&self) -> Option<Job> {
        match self {
            Write::Alarm(..)
            | Write::WorkersNote(..)
            | Write::Running(_)
            | Write::Probe(..)
            | Write::Note
            | Write::Stops(_)
            | Write::Expected(_)
            | Write::Admission(_) => None,
            Write::EarlyMatch(job) => Some(*job),
            Write::Unfinished(report)
            | Write::UnsavedPass(report, _)
            | Write::RefusedPass(report)
            | Write::Save(Saving { report, .. })
            | Write::EarlyResult(report)
            | Write::Finding(report)
            | Write::Dispute(report, _) => Some(report.job),
        }
    }
}
