//! What a tally is told about each run.

use seedbed_format::{Run, Verdict};
use std::path::Path;

/// A verdict and the run that it belongs to.
#[derive(Clone, Copy, Debug)]
pub struct Saved<'a> {
    /// The run's place in the suite, from 0.
    pub number: u64,
    /// The run.
    pub run: &'a Run,
    /// Its verdict.
    pub verdict: &'a Verdict,
    /// Where its artifact is on this machine, if it has one here.
    pub artifact: Option<&'a Path>,
}
