//! What a command tells its reporter of twin runs.

use std::io;
use std::path::PathBuf;

use seedbed_format::{GroupId, Run, Trace, Twin};

use super::Reporter;
use crate::text::printable;
use crate::twin::json::ChangeLine;
use crate::twin::{FoundChange, TwinTally};

impl Reporter {
    /// Whether its runs are compared with another build.
    pub fn has_twins(&self) -> bool {
        self.tally.twins.is_some()
    }

    /// Counts the twin of a run, unless that has been done.
    pub fn twin(&mut self, number: u64, run: &Run, twin: &Twin) {
        let is_planted = self.tally.expects_failure(number);
        let is_new = self.tally.twins.as_mut().is_some_and(|twins| twins.add(number, run, twin, is_planted));
        if let (true, Twin::Compared(twins)) = (is_new, twin) {
            self.tally.tolerances.add(number, run.seed, &twins.measurements);
        }
    }

    /// Decides the changes, once every twin is in. Until then they are looked for from time to time, and may be withdrawn.
    pub fn settle_twins(&mut self) {
        self.tally.twins.iter_mut().for_each(TwinTally::settle);
    }

    /// The changes that have been found since the last call. Each is to be given to [`change`](Self::change).
    pub fn take_found_changes(&mut self) -> Vec<FoundChange> {
        self.tally.twins.as_mut().map(TwinTally::take_found).unwrap_or_default()
    }

    /// Prints a change, which has this example in this file, or none for this reason.
    pub fn change(&mut self, id: GroupId, example: Result<(Trace, PathBuf), String>) -> io::Result<()> {
        let Some(twins) = &mut self.tally.twins else { return Ok(()) };
        let Some(place) = twins.set_example(id, example) else { return Ok(()) };
        let change = &twins.changes[place];
        if change.accepted.is_none() {
            self.progress.say(&printable(&format!("CHANGED {}", twins.title(change))));
        }
        let line = serde_json::to_value(ChangeLine::new(twins, change))?;
        self.print(&line)
    }

    /// Notes whether the last good build `fails` as a group does, whose failure had `signature` before it was shrunk.
    pub fn old_build(&mut self, group: GroupId, signature: GroupId, fails: Result<bool, String>) {
        self.tally.twins.iter_mut().for_each(|twins| twins.set_old_build(group, signature, fails.clone()));
    }

    /// Prints the changes whose examples the command did not wait for.
    pub(super) fn close_changes(&mut self) -> io::Result<()> {
        self.settle_twins();
        let twins = self.tally.twins.iter();
        let open = twins
            .flat_map(|twins| twins.changes.iter().filter(|it| it.example.is_none()).map(|it| twins.id(it)));
        Vec::from_iter(open)
            .into_iter()
            .try_for_each(|id| self.change(id, Err("the command ended first".into())))
    }
}
