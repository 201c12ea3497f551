//! How a test fails or warns.

use std::io;
use std::io::Write;

use seedbed_report::without_ci_commands;

/// Why a test is red, as it is shown.
pub(super) struct Red(pub String);

impl<E: std::error::Error> From<E> for Red {
    fn from(error: E) -> Self {
        Self(format!("error: {error}"))
    }
}

/// Writes past libtest's capture, which hides everything that a passing test prints.
pub(super) fn warn(text: &str) {
    // There is nowhere left to report a failure to write to stderr.
    let _ = writeln!(io::stderr(), "{}", without_ci_commands(text));
}
