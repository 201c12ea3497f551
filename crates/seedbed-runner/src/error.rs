//! Why a runner has no verdict to give. A failed check is a verdict, unless the caller chose not to confirm it.

use std::io;
use std::ops::Deref;
use std::path::PathBuf;

use seedbed_format::protocol::ProtocolError;
use seedbed_format::{Digest, ReadError};

use crate::fix::stale::Staleness;
use crate::tries::FailureAlarm;

/// Why a run, a replay or a compilation did not produce its result.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An attempt hung or died, for this reason. The runner is still usable, and the run may be tried again.
    #[error("the attempt did not finish: {0}")]
    Unfinished(Reason),
    /// A stored failure did not happen on another build, but that does not show that the build lacks its bug.
    #[error("the failure's schedule shows nothing: {0}")]
    Undecided(Staleness),
    /// The run with this seed cannot pass, and was left at that, as by [`Jobs::stop_at_alarm`](crate::Jobs::stop_at_alarm).
    #[error("in seed {0}, {1}; the run was neither replayed nor shrunk")]
    Unconfirmed(u64, FailureAlarm),
    /// [`Cancel::cancel`](crate::Cancel::cancel) was called.
    #[error("cancelled")]
    Cancelled,
    /// The build has no scenario of that name, as the text explains.
    #[error("{0}")]
    NoScenario(String),
    /// A package, target or parameter is wrong, as the text explains. Trying again will not help.
    #[error("{0}")]
    Input(String),
    /// Cargo failed, and has printed why.
    #[error("cargo could not build `{0}`")]
    Compile(String),
    /// The executable could not be read.
    #[error("cannot use the build {}: {}", .0.display(), .1)]
    Unusable(PathBuf, io::Error),
    /// The file could not be executed.
    #[error("cannot start the build {}: {}; a build is an executable, as printed by `seedbed build`", .0.display(), .1)]
    Unstartable(PathBuf, io::Error),
    /// The executable does not speak this release's protocol.
    #[error("cannot use the build {}: {}", .0.display(), .1)]
    Protocol(PathBuf, ProtocolError),
    /// The executable was replaced after its digest was taken.
    #[error("the build {} was replaced while it was in use; run the command again", .0.display())]
    Replaced(PathBuf),
    /// A trace was given to a build other than its own.
    #[error(
        "wrong build: the file was made by build {expected:.12}, and this is build {found:.12}\n\
         leave the build out to use the one kept beside the file, or apply a failure's schedule to changed \
         code with `seedbed replay --adapt`"
    )]
    WrongBuild {
        /// The trace's build.
        expected: Digest,
        /// The runner's build.
        found: Digest,
    },
    /// A regenerated event log is not the one that the trace describes.
    #[error(
        "the regenerated event log has hash {found:.12}, and the trace says {expected:.12}; \
         `seedbed replay` shows where they differ"
    )]
    LogMismatch {
        /// The trace's hash.
        expected: Digest,
        /// The regenerated log's hash.
        found: Digest,
    },
    /// A regenerated schedule does not have the digest that the artifact holds in its place.
    #[error("the run's strategy gives the file's event log, but not its schedule; rerun its seed")]
    ScheduleMismatch,
    /// A kept regression cannot be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A file or directory could not be written or listed.
    #[error("cannot use {}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
}

impl Error {
    /// Work that did not finish, and would not on any machine.
    pub fn unfinished(why: impl Into<String>) -> Self {
        Self::Unfinished(Reason { text: why.into(), is_interruption: false })
    }
}

/// Why an attempt did not finish, as a clause.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{text}")]
pub struct Reason {
    pub(crate) text: String,
    /// Whether it might have finished on a better machine, so that no verdict may do without it.
    pub(crate) is_interruption: bool,
}

impl Deref for Reason {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl From<Reason> for String {
    fn from(reason: Reason) -> Self {
        reason.text
    }
}

/// Gives `None` for an attempt that could not have finished on any machine. An [interrupted](crate::interruption) one
/// stays an error.
pub(crate) fn unless_hopeless<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    or_why_hopeless(result).map(Result::ok)
}

/// The same, with the reason in place of `None`.
pub(crate) fn or_why_hopeless<T>(result: Result<T, Error>) -> Result<Result<T, String>, Error> {
    match result {
        Err(Error::Unfinished(Reason { text, is_interruption: false })) => Ok(Err(text)),
        other => other.map(Ok),
    }
}
