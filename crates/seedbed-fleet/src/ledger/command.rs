//! Everything that can be asked of the ledger, and what it answers.
//!
//! Every command is idempotent: a caller that does not know whether one was applied sends it again.

use std::time::Duration;

use bytes::Bytes;
use seedbed_format::encoding::compact;
use seedbed_format::{Digest, Plan};
use serde::{Deserialize, Serialize};

use super::record::{
    Admitted, Audit, EarlyResult, Expected, PackedVerdict, RaisedAlarm, Retention, RunningJobs, SweepId,
    SweepSpec, UnfinishedAttempt,
};
use crate::protocol::work::Job;

/// The size of every chunk of a file but its last.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The largest trace that may travel with its verdict. A larger one is uploaded as a file first.
pub const INLINE_BYTES_MAX: usize = CHUNK_BYTES;
/// The largest file.
pub const FILE_BYTES_MAX: u64 = 1 << 30;
/// The most that the commands of one write may take, encoded.
pub const WRITE_BYTES_MAX: usize = 8 << 20;

/// One change to the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Stores one chunk of a file that is not yet sealed. Chunks may come in any order.
    PutChunk {
        /// The digest of the whole file.
        file: Digest,
        /// Counts from 0.
        index: u32,
        /// [`CHUNK_BYTES`] bytes, or fewer in the last chunk.
        bytes: Bytes,
    },
    /// Checks a file's chunks against its digest. Only a sealed file can be read or referred to.
    SealFile {
        /// The digest of the whole file.
        file: Digest,
        /// Its length.
        bytes: u64,
    },
    /// Creates a sweep, unless it exists.
    Submit {
        /// Chosen by the client, once for all its retries.
        sweep: SweepId,
        /// Its build must be sealed already.
        spec: SweepSpec,
        /// The runs.
        plan: Plan,
    },
    /// Gives a run its verdict, unless it has one.
    Save {
        /// The run's sweep.
        sweep: SweepId,
        /// The run's place in the plan.
        run: u64,
        /// Its checksum must be the trace's.
        verdict: PackedVerdict,
        /// The worker that ran it.
        worker: String,
        /// The trace or artifact; `None` if it is the sealed file named by the verdict's checksum.
        trace: Option<Bytes>,
    },
    /// Lists an attempt that gave no verdict.
    Unfinished {
        /// The run's sweep.
        sweep: SweepId,
        /// The attempt.
        attempt: UnfinishedAttempt,
    },
    /// Stores the result of a run's second attempt beside its verdict.
    Audit {
        /// The run's sweep.
        sweep: SweepId,
        /// The result.
        audit: Audit,
    },
    /// Ends a sweep, keeping its verdicts.
    Cancel(SweepId),
    /// Removes a sweep, and its build unless another sweep has that too. Its id is never accepted again.
    #[serde(rename = "Remove")]
    Delete(SweepId),
    /// Removes a sweep, but keeps its build for another hour. That is what `Delete` meant in data format 1.
    #[serde(rename = "Delete")]
    DeleteKeepingBuild(SweepId),
    /// Advances the ledger's clock, expires what is old and frees some space. The leader sends this itself,
    /// and again while the answer is [`CommandEffect::New`].
    #[serde(rename = "Tidy")]
    CollectGarbage {
        /// The time since this leader last sent one, on its own monotonic clock.
        elapsed: Duration,
        /// How long an ended sweep is kept.
        keep_for: Duration,
        /// How many ended sweeps are kept. Since data format 4 it is `usize::MAX` unless an operator has set a limit.
        keep_sweeps: usize,
    },
    /// Makes each file that nothing holds expire within this time, unless it is uploaded again. The leader sends this
    /// itself, while there is no room for new sweeps.
    HastenExpiry(Duration),
    /// Notes that an attempt failed or diverged. The run can then never pass, and a verdict that says
    /// otherwise gets a mismatch.
    Alarm {
        /// The run's sweep.
        sweep: SweepId,
        /// The run's place in the plan.
        run: u64,
        /// What was seen.
        raised: RaisedAlarm,
    },
    /// Carries out a command only if a sweep is open. That is what `Save` and `Audit` meant in data format 1.
    WhileOpen(SweepId, Box<Command>),
    /// Sets an open sweep aside until it is resumed or cancelled.
    Pause(SweepId),
    /// Opens a paused sweep again.
    Resume(SweepId),
    /// Changes nothing, and is refused unless the sweep exists. Unlike a local read, it takes a quorum to answer.
    Probe(SweepId),
    /// Stores the result of an audit that began before its run had a verdict. One that differs from the verdict,
    /// whichever comes first, is a mismatch.
    EarlyAudit {
        /// The run's sweep.
        sweep: SweepId,
        /// The run's place in the plan.
        run: u64,
        /// The result.
        result: EarlyResult,
    },
    /// Replaces the record of what a worker has started. Nearly every verdict brings one, so it is stored by position.
    #[serde(rename = "Started", with = "compact")]
    Running(RunningJobs),
    /// Carries out a command by the rules of this earlier data format, in which it was stored.
    OfFormat(u32, Box<Command>),
    /// Lets more runs of a sweep with a time limit start, and counts its time. The first that uses up the time says how
    /// many did start, which may be fewer than were admitted.
    Admit(SweepId, Admitted),
    /// Makes a sealed file of uploaded ones, without copying them. Builds that differ little so share most of their bytes.
    JoinFile {
        /// The digest of the whole file.
        file: Digest,
        /// The files whose contents it has, in order. None may be empty, or joined itself.
        parts: Vec<Digest>,
    },
    /// Carries out a command that stores an audit's result. If that is new, the sweep counts this processor time.
    Costing(SweepId, Duration, Box<Command>),
    /// [`Running`](Self::Running), as it was stored before data format 4.
    #[serde(rename = "Running")]
    RunningByName(RunningJobs),
    /// Notes that the worker of this name was connected while a sweep was open.
    Witness(SweepId, String),
    /// Replaces the record of the workers that a new leader should wait for.
    Expect(Expected),
    /// Lets none of these files expire within this time. The leader sends this itself, for the uploads under way.
    KeepFiles(Vec<Digest>, Duration),
    /// Notes that attempts at these jobs are about to be stopped for another sweep's sake.
    MakeWay(Vec<Job>),
    /// Removes the submitter from every sweep. A restored cluster has none of those keys.
    ForgetSubmitters,
    /// Keeps all work from the machine with this host name, or lets it have work again.
    SetEvicted(String, bool),
}

impl Command {
    /// The commands that upload `contents` as a file: its chunks, then its seal.
    pub fn upload(contents: Bytes) -> impl Iterator<Item = Command> {
        let (file, len) = (Digest::of(&contents), contents.len());
        let chunks = (0..len).step_by(CHUNK_BYTES).zip(0..).map(move |(start, index)| Command::PutChunk {
            file,
            index,
            bytes: contents.slice(start..len.min(start + CHUNK_BYTES)),
        });
        chunks.chain([Command::SealFile { file, bytes: len as u64 }])
    }

    /// The command that collects garbage. It also stores the retention.
    pub(super) fn collection(
        elapsed: Duration,
        Retention { max_ended_sweeps, keep_for }: Retention,
    ) -> Command {
        Command::CollectGarbage {
            elapsed,
            keep_for,
            keep_sweeps: max_ended_sweeps.map_or(usize::MAX, usize::from),
        }
    }
}

/// What the ledger says to one command.
pub type CommandResult = Result<CommandEffect, Refusal>;

/// A command was accepted, and what it asked for is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandEffect {
    /// The command changed the ledger.
    New,
    /// It was done already. For a verdict or an attempt: the run has its verdict.
    Repeat,
    /// An unfinished attempt is listed, and its run still needs a verdict.
    Listed {
        /// How many tries the run has used.
        tries: u32,
    },
}

/// Why a command changed nothing. Sending it again will not help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Refusal {
    #[error("there is no sweep {0}")]
    NoSuchSweep(SweepId),
    #[error("sweep {0} was deleted")]
    Deleted(SweepId),
    #[error("sweep {0} has ended")]
    Ended(SweepId),
    #[error("sweep {0} already exists, with another build or suite")]
    IdTaken(SweepId),
    #[error("the sweep has no run {0}")]
    NoSuchRun(u64),
    #[error("run {0} has no verdict yet")]
    NoVerdict(u64),
    #[error("the trace of run {0} does not match its verdict's checksum")]
    WrongChecksum(u64),
    #[error("file {0} has not been uploaded, or its sweep was deleted")]
    NoSuchFile(Digest),
    #[error("file {file} lacks chunk {index}")]
    MissingChunk { file: Digest, index: u32 },
    #[error("the chunks of file {0} do not match its digest")]
    WrongContents(Digest),
    #[error("{what} is larger than the limit of {limit} bytes")]
    TooLarge { what: String, limit: u64 },
    #[error("run {0} cannot pass, because an earlier attempt failed, diverged or found a fault of sharing")]
    PassAfterAlarm(u64),
    #[error(
        "a coordinator's disk has only {} MiB free, and sweeps are not deleted early to make room; delete some sweeps, \
         or lower `keep_days`",
        free_bytes >> 20
    )]
    NoRoom { free_bytes: u64 },
}
