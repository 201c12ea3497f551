//! The unshrunk files of a sweep's failing runs.
//!
//! A worker sends only the name of a failed check ahead of its verdict. So the client executes one run of each check itself.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use seedbed_fleet::ledger::SweepSpec;
use seedbed_format::{Run, Strategy};
use seedbed_report::Reporter;
use seedbed_runner::{Build, Cancel, Failing, Options, Runner};

use crate::out::OutFolder;

/// The most checks for which a run is executed.
const CHECKS_MAX: usize = 20;

/// Executes failing runs in the background, one at a time. Dropping it stops it.
pub struct Witness<'a> {
    folder: &'a OutFolder,
    build: &'a Build,
    checks: BTreeSet<String>,
    runs: Sender<(u64, Run)>,
    seen: Receiver<(u64, Run, Failing)>,
    cancel: Cancel,
}

impl<'a> Witness<'a> {
    pub fn start(folder: &'a OutFolder, build: &'a Build, spec: &SweepSpec) -> Self {
        let ((runs, waiting), (tell, seen)) = (mpsc::channel::<(u64, Run)>(), mpsc::channel());
        let (cancel, spec, own) = (Cancel::default(), spec.clone(), build.clone());
        let usual = Options { cancel: cancel.clone(), ..Options::default() };
        thread::spawn(move || {
            for (number, run) in waiting {
                let table = spec.tables.of(number).map(|(_, table)| table);
                let options = Options {
                    wall_limit: table.and_then(|it| it.wall_limit).or(spec.wall_limit),
                    memory_limit: table.and_then(|it| it.memory_limit).unwrap_or(spec.memory_limit),
                    ..usual.clone()
                };
                // Without a file the run is still reported, with the command that repeats it.
                let Ok(mut runner) = Runner::start(&own, options) else { return };
                runner.set_known(spec.known.symptoms_for(&run.scenario));
                if let Ok(Some(failing)) = runner.sight(&run) {
                    _ = tell.send((number, run, failing));
                }
            }
        });
        Self { folder, build, checks: BTreeSet::new(), runs, seen, cancel }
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
        for (number, run, failing) in self.seen.try_iter() {
            self.folder.report_failing(reporter, number, &run, failing, self.build);
        }
    }
}

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}
