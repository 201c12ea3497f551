//! The kept regressions of a suite's build, whichever scenarios the suite names.
//!
//! They are in the package, which only the client has. Each is an objection until its trial has passed.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread;

use seedbed_format::protocol::BuildOrigin;
use seedbed_format::{FaultyRegression, KnownFailures, Suite, Trace};
use seedbed_report::{Reporter, Status, json, printable, say, shell_word, story};
use seedbed_runner::{
    Asker, Build, Cancel, Cores, Error, JudgedRun, Kept, KeptTrial, Options, Package, Regressions, Relapse,
    Runner,
};
use tokio::sync::mpsc;

use crate::out::OutFolder;

/// The part of the cores that the trials take while runs want them too.
pub fn beside_runs(cores: NonZeroUsize) -> NonZeroUsize {
    NonZeroUsize::new(cores.get() / 4).unwrap_or(NonZeroUsize::MIN)
}

/// The trials that are under way. Dropping it stops them.
pub struct KeptTrials<'a> {
    folder: &'a OutFolder,
    /// The files whose results have not been taken, of which the last comes next.
    untaken: Vec<PathBuf>,
    results: mpsc::UnboundedReceiver<Result<Option<Relapse>, Error>>,
    cancel: Cancel,
    /// Those that did not pass.
    faults: Vec<FaultyRegression>,
    lacks_package: bool,
}

impl<'a> KeptTrials<'a> {
    /// Reads the regressions and starts to try them. `suite` comes with its file, and `runner` has started `build`.
    pub fn start(
        suite: (&Suite, &Path),
        (build, runner): (&Build, &Runner),
        (options, cores): (Options, NonZeroUsize),
        folder: &'a OutFolder,
    ) -> anyhow::Result<Self> {
        let Duties { files, known, lacks_package } = Duties::read(suite, runner)?;
        let untaken = files.iter().rev().map(|(file, _)| file.clone()).collect();
        let cancel = Cancel::default();
        let (options, build) =
            (Options { cancel: cancel.clone(), cores: Cores::new(cores), ..options }, build.clone());
        let (tell, results) = mpsc::unbounded_channel();
        thread::spawn(move || {
            files.into_iter().try_for_each(|(file, duty)| {
                let trial =
                    KeptTrial { file: &file, known: &known, fails: None, say: |it| say(&printable(it)) };
                let judge = |(trace, origin)| trial.judge(&trace, (&build, &origin), &options);
                tell.send(duty.map_err(Error::Input).and_then(judge)).ok()
            })
        });
        Ok(Self { folder, untaken, results, cancel, faults: Vec::new(), lacks_package })
    }

    /// Tells of each trial as it ends. Dropping the future loses no result.
    pub async fn follow(&mut self, json: bool) -> anyhow::Result<()> {
        while let Some(result) = self.results.recv().await {
            let file = self.untaken.pop().expect("each file has one result");
            let (outcome, artifact) = self.take(&file, result)?;
            if json {
                let (file, artifact) =
                    (file.to_string_lossy(), artifact.as_deref().map(Path::to_string_lossy));
                json::print(
                    &serde_json::json!({"type": "regression", "file": file, "outcome": outcome, "artifact": artifact}),
                )?;
            }
        }
        anyhow::ensure!(self.untaken.is_empty(), "the trial of a kept regression panicked");
        Ok(())
    }

    /// Whether a trial so far has not passed.
    pub fn has_faults(&self) -> bool {
        !self.faults.is_empty()
    }

    /// Each regression that has not passed, or not yet.
    pub fn faults(&self) -> Vec<FaultyRegression> {
        let untried = self.untaken.iter().map(|file| fault(file, false, " was not tried to its end", ""));
        self.faults.iter().cloned().chain(untried).collect()
    }

    /// Adds those to a report.
    pub fn add_to(&self, reporter: &mut Reporter) {
        self.faults().into_iter().for_each(|fault| reporter.add_regression(fault));
        if self.lacks_package {
            reporter.lacks_package();
        }
    }

    /// What they make of the exit status.
    pub fn status(&self) -> Status {
        let status =
            |fault: &FaultyRegression| if fault.has_failed { Status::Failed } else { Status::Inconclusive };
        self.faults().iter().map(status).max().unwrap_or(Status::Passed)
    }

    /// Notes one result, and returns its outcome and the file of any failure.
    fn take(
        &mut self,
        file: &Path,
        result: Result<Option<Relapse>, Error>,
    ) -> anyhow::Result<(&'static str, Option<PathBuf>)> {
        let name = printable(&format!("the kept regression {}", file.display()));
        let (why, advice) = match result {
            Ok(None) => {
                say(&format!("PASS {name}"));
                return Ok(("pass", None));
            }
            Ok(Some(Relapse { trace, build, what })) => {
                let command =
                    format!("seedbed replay {} --shrunk --adapt", shell_word(&file.to_string_lossy()));
                self.faults.push(fault(file, true, what, &command));
                let artifact = self.folder.save(&JudgedRun::from(trace.clone()), &build)?;
                say(&format!("FAIL {name}{what}\n\n{}", story(&trace, Some(&artifact))));
                return Ok(("fail", Some(artifact)));
            }
            Err(Error::Undecided(why)) => (why.to_string(), why.advice()),
            Err(error) => (error.to_string(), "Mend that, or keep a fresh failure in its place."),
        };
        let what = format!(" cannot show that its bug is gone: {why}");
        say(&format!("INCONCLUSIVE {name}{}", printable(&what)));
        self.faults.push(fault(file, false, &what, advice));
        Ok(("stale", None))
    }
}

fn fault(file: &Path, has_failed: bool, what: &str, next_step: &str) -> FaultyRegression {
    let name = file.file_name().unwrap_or_default().to_string_lossy().into();
    FaultyRegression { name, has_failed, what: what.into(), next_step: next_step.into() }
}

impl Drop for KeptTrials<'_> {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}

/// A regression's failure and the origin of its test target, or why nothing tries it.
type Duty = Result<(Trace, BuildOrigin), String>;

/// The regressions that a suite answers for.
struct Duties {
    files: Vec<(PathBuf, Duty)>,
    /// The failures that the suite or their test target lists.
    known: KnownFailures,
    /// Whether a package was found neither by cargo nor by its regressions.
    lacks_package: bool,
}

impl Duties {
    fn read((suite, file): (&Suite, &Path), runner: &Runner) -> anyhow::Result<Self> {
        let mut duties = Self { files: Vec::new(), known: suite.known.clone(), lacks_package: false };
        let places = [fs::canonicalize(".")?, fs::canonicalize(file).unwrap_or_default()];
        let mut contents = BTreeSet::new();
        for package in BTreeSet::from_iter(runner.scenarios().iter().map(|it| &it.origin.package)) {
            let homes = homes_of(package.as_deref(), &places);
            duties.lacks_package |= homes.is_empty();
            let origins =
                || runner.scenarios().iter().map(|it| &it.origin).filter(|it| it.package == *package);
            let any = origins().next().expect("the package is a scenario's");
            for home in homes {
                let Kept { own, of_other_features, untried, .. } = Kept::survey(&home, Asker::Suite(runner))?;
                // Two checkouts have most of their files in common.
                let tried =
                    own.into_iter().chain(of_other_features).filter(|it| contents.insert(it.1.encode()));
                duties.files.extend(tried.map(|(file, trace)| {
                    let origin = runner.scenario(&trace.run.scenario).map_or(any, |it| &it.origin).clone();
                    (file, Ok((trace, origin)))
                }));
                duties.files.extend(untried.into_iter().map(|(file, why)| (file, Err(why))));
                for target in BTreeSet::from_iter(origins().map(|it| &it.target)) {
                    if !duties.files.is_empty() {
                        duties.known.0.extend(Regressions::of(&home, target).known()?.0);
                    }
                }
            }
        }
        Ok(duties)
    }
}

/// The folders of a package around the current folder and the suite, which may be in two checkouts.
fn homes_of(package: Option<&str>, places: &[PathBuf; 2]) -> BTreeSet<PathBuf> {
    let [here, of_suite] =
        places.each_ref().map(|it| BTreeSet::from_iter(Regressions::homes_around(it, package)));
    // A build that was compiled elsewhere needs no cargo here, nor the package's folder as the current one.
    let mut homes = Package::find(package).map_or_else(|_| here.clone(), |it| [it.directory().into()].into());
    if of_suite != here {
        homes.extend(of_suite);
    }
    homes
}
