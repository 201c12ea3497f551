//! What the report files of a finished sweep are made from.

use super::plots::Plots;
use crate::progress::say;
use crate::text::printable;
use crate::{Tally, view};
use seedbed_format::Trace;
use std::path::Path;
use std::time::Duration;

/// How many artifacts are opened, to tell their stories.
const OPENED_MAX: usize = 50;

/// The artifact of a group's smallest example, or of a run that diverged.
pub(crate) struct OpenedArtifact<'a> {
    pub number: u64,
    pub file: &'a Path,
    pub trace: Trace,
}

impl<'a> OpenedArtifact<'a> {
    /// Reads those that are on this machine. One that cannot be read gets a warning, and the report omits its story.
    pub fn read(tally: &'a Tally) -> Vec<Self> {
        let examples =
            tally.groups.sorted().into_iter().map(|group| &group.smallest).chain(tally.undecided());
        let files = examples.filter_map(|example| Some((example.number, example.artifact.as_deref()?)));
        let read = |(number, file)| {
            let trace = Trace::read(file).inspect_err(|error| say(&printable(&format!("warning: {error}"))));
            Some(Self { number, file, trace: trace.ok()? })
        };
        files.take(OPENED_MAX).filter_map(read).collect()
    }

    /// The name of its page, if it has events to show. It holds no text from the user, so it is a safe file name.
    pub fn page_name(&self) -> Option<String> {
        (!view::Timeline::stored(&self.trace).is_empty()).then(|| format!("run-{}.html", self.number))
    }
}

/// Everything that the report files show.
pub(crate) struct SweepResults<'a> {
    pub id: Option<&'a str>,
    pub tally: &'a Tally,
    /// Wall time, as this command saw it.
    pub elapsed: Duration,
    pub plots: &'a Plots,
    pub smallest: &'a [OpenedArtifact<'a>],
}

impl SweepResults<'_> {
    pub fn smallest_of(&self, number: u64) -> Option<&OpenedArtifact<'_>> {
        self.smallest.iter().find(|smallest| smallest.number == number)
    }
}
