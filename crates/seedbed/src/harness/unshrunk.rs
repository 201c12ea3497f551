//! Telling and saving a test's failure at once. A signal ends a test without a word, and shrinking can take minutes.

use std::collections::BTreeMap;
use std::path::PathBuf;

use seedbed_format::Run;
use seedbed_report::Tally;
use seedbed_runner::Failing;

use super::environment::Environment;
use super::red::warn;

/// The unshrunk files of a test's runs, by number. Dropping it removes them.
#[derive(Default)]
pub(super) struct Unshrunk(BTreeMap<u64, PathBuf>);

impl Unshrunk {
    /// Saves the file of a run that is failing, if it has one, and tells the first such failure.
    pub fn add(
        &mut self,
        environment: &Environment,
        tally: &mut Tally,
        number: u64,
        run: &Run,
        failing: Failing,
    ) {
        // If this cannot be saved, neither can the artifact, and that is told.
        let Some(file) =
            failing.unshrunk.map(|trace| environment.build.save_with(&trace, &environment.out).ok())
        else {
            return;
        };
        if let Some(failing) = tally.add_failing(number, run, &failing.check, file.as_deref())
            && self.0.is_empty()
        {
            warn(&failing.notice());
        }
        self.0.extend(file.map(|file| (number, file)));
    }

    /// Removes the file of a run whose failures are all known.
    pub fn remove(&mut self, number: u64) {
        _ = self.0.remove(&number).map(std::fs::remove_file);
    }
}

impl Drop for Unshrunk {
    fn drop(&mut self) {
        self.0.values().for_each(|file| _ = std::fs::remove_file(file));
    }
}
