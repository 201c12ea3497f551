//! The exit status of a command that ended in an error. Verdicts have theirs in `seedbed_report::Status`.

use std::io;
use std::process::ExitCode;

use seedbed_fleet::client::ClientError;
use seedbed_fleet::config::ConfigError;
use seedbed_fleet::protocol::sweeps::Rejection;
use seedbed_format::{DecodeError, ReadError, SettingError, SuiteError, TooManyRuns};
use seedbed_report::{Reporter, Status, say};
use seedbed_runner::Error;

const OTHER: u8 = 1;
const BAD_INPUT: u8 = 2;
const NOTHING_SELECTED: u8 = 4;
const BUILD_FAILED: u8 = 101;

/// A mistake in what the user typed or supplied. The command exits with status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// A signal has stopped a command that judges runs.
#[derive(Debug, thiserror::Error)]
#[error("interrupted{0}")]
pub struct Interrupted(pub String);

/// Finishes the reports of a command that has `ended` so, and returns its status. An error that has no status of its own,
/// such as an interruption or a full disk, hides no failure.
pub fn after_report(ended: anyhow::Result<()>, reporter: Reporter) -> ExitCode {
    let status = reporter.tally().status();
    let reported = reporter.finish().map(drop).map_err(anyhow::Error::from);
    let errors = [ended, reported].map(|result| result.err().as_ref().map(tell));
    match errors.into_iter().flatten().next() {
        Some(code) if code != OTHER || status < Status::Failed => code.into(),
        _ => status.into(),
    }
}

/// Prints `error`, and returns the status for it.
pub fn report(error: &anyhow::Error) -> ExitCode {
    tell(error).into()
}

/// Prints `error`, and chooses the status by the outermost of its causes that has one.
fn tell(error: &anyhow::Error) -> u8 {
    // `seedbed log | head` is no mistake, though the command did not finish.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        say(&format!("error: {error:#}"));
    }
    error.chain().find_map(status).unwrap_or(OTHER)
}

fn status(cause: &(dyn std::error::Error + 'static)) -> Option<u8> {
    if let Some(error) = cause.downcast_ref() {
        return Some(match error {
            Error::NoScenario(_) => NOTHING_SELECTED,
            Error::Compile(_) => BUILD_FAILED,
            Error::Unfinished(_) | Error::Unconfirmed(..) | Error::Undecided(_) => {
                Status::Inconclusive.code()
            }
            Error::LogMismatch { .. } | Error::ScheduleMismatch => Status::Diverged.code(),
            Error::Input(_)
            | Error::Unusable(..)
            | Error::Unstartable(..)
            | Error::Protocol(..)
            | Error::WrongBuild { .. }
            | Error::Read(_) => BAD_INPUT,
            Error::Cancelled | Error::Replaced(_) | Error::Io(..) => OTHER,
        });
    }
    let bad_input = cause.is::<BadInput>()
        || is_bad_fleet_input(cause)
        || cause.is::<SuiteError>()
        || cause.is::<SettingError>()
        || cause.is::<TooManyRuns>()
        || cause.is::<ReadError>()
        || cause.is::<DecodeError>();
    bad_input.then_some(BAD_INPUT)
}

/// Whether a fleet command failed because of what the user typed or supplied.
fn is_bad_fleet_input(cause: &(dyn std::error::Error + 'static)) -> bool {
    let refused = matches!(
        cause.downcast_ref(),
        Some(
            ClientError::Rejected(Rejection::Refused(_) | Rejection::BadBuild(_) | Rejection::Memory(_))
                | ClientError::Pack(_)
                | ClientError::Refused(_)
        )
    );
    refused || cause.is::<ConfigError>()
}
