//! The unshrunk files of a sweep's failing runs.
//!
//! A worker sends only the name of a failed check ahead of its verdict. So the client executes one run of each check itself.
//! It uses the build that is kept beside the files, since the submitted one may have been compiled again.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::Context;
use seedbed_fleet::ledger::SweepSpec;
use seedbed_format::{Run, Strategy};
use seedbed_report::Reporter;
use seedbed_runner::{Build, Cancel, Failing, Options, Runner};

use crate::out::OutFolder;

/// The most checks for which a run is executed.
const CHECKS_MAX: usize = 20;

/// A failure with the build that gave it, unless the run passed here.
type Sighting = anyhow::Result<Option<(Failing, Build)>>;

/// Executes failing runs in the background, one at a time. Dropping it stops it.
pub struct Witness<'a> {
    folder: &'a OutFolder,
    checks: BTreeSet<String>,
    runs: Sender<(u64, Run)>,
    seen: Receiver<(u64, Run, Sighting)>,
    cancel: Cancel,
}

impl<'a> Witness<'a> {
    pub fn start(folder: &'a OutFolder, spec: &SweepSpec) -> Self {
        let ((runs, waiting), (tell, seen)) = (mpsc::channel::<(u64, Run)>(), mpsc::channel());
        let (cancel, spec, directory) = (Cancel::default(), spec.clone(), folder.path().to_owned());
        let usual = Options { cancel: cancel.clone(), ..Options::default() };
        thread::spawn(move || {
            for (number, run) in waiting {
                let table = spec.tables.of(number).map(|(_, table)| table);
                let options = Options {
                    wall_limit: table.and_then(|it| it.wall_limit).or(spec.wall_limit),
                    memory_limit: table.and_then(|it| it.memory_limit).unwrap_or(spec.memory_limit),
                    ..usual.clone()
                };
                let sighting = sight(&directory, &spec, &run, options);
                if tell.send((number, run, sighting)).is_err() {
                    return;
                }
            }
        });
        Self { folder, checks: BTreeSet::new(), runs, seen, cancel }
    }

    /// Has `run` executed, unless another that failed this check has been. A search's first attempt may well pass.
    pub fn ask(&mut self, number: u64, run: &Run, check: &str) {
        if run.strategy != Strategy::Exhaustive
            && self.checks.len() < CHECKS_MAX
            && self.checks.insert(check.into())
        {
            _ = self.runs.send((number, run.clone()));
        }
    }

    /// Saves and reports the files that are ready.
    pub fn report(&self, reporter: &mut Reporter) {
        for (number, run, sighting) in self.seen.try_iter() {
            match sighting {
                Ok(Some((failing, build))) => {
                    self.folder.report_failing(reporter, number, &run, failing, &build)
                }
                Ok(None) => {}
                // The run is still reported, with the command that repeats it.
                Err(error) => reporter.say(&format!("warning: run {number} has no unshrunk file: {error:#}")),
            }
        }
    }
}

fn sight(directory: &Path, spec: &SweepSpec, run: &Run, options: Options) -> Sighting {
    let build = Build::kept_in(directory, spec.build)?.context("its build could not be saved")?;
    let mut runner = Runner::start(&build, options)?;
    runner.set_known(spec.known.symptoms_for(&run.scenario));
    Ok(runner.sight(run)?.map(|failing| (failing, build)))
}

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}
