//! `--against`: the last good build, the examples of changes, and their replay.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use futures_util::FutureExt;
use seedbed_format::{Digest, GroupId, Trace};
use seedbed_report::json::{self, ReplayLine};
use seedbed_report::{FoundChange, Reporter, Status, say, story};
use seedbed_runner::{Build, Cancel, Error, Options, Presence, Runner};
use tokio::sync::oneshot;

use crate::args::{BuildArgs, TraceArgs};
use crate::exit::BadInput;
use crate::out::OutFolder;

/// How many changes of one sweep get an example.
const EXAMPLES_MAX: usize = 20;
/// The processor time for measuring how often the new build has a failure. One that is too rare for that gets no answer.
const EFFORT: Duration = Duration::from_secs(10);

/// `--against FILE`.
#[derive(clap::Args, Clone, Debug)]
pub struct AgainstArgs {
    // It shows regressions that no check sees. It is off because it needs the last good build, and a run then costs about
    // three times as much. Use it for pull requests and nights. See `journal/twin-runs.md`.
    /// Execute each run on this build too, and report how the nodes have changed since. Give a copy of the last
    /// good build
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
}

impl AgainstArgs {
    /// Reads the build, if one is named, and checks that it starts.
    pub fn open(&self) -> anyhow::Result<Option<Build>> {
        let open = |path: &Path| {
            let build = Build::open_named(path)?;
            Runner::start(&build, Options::default()).map(|_| build)
        };
        self.against.as_deref().map(open).transpose().context("cannot compare with the last good build")
    }
}

/// Refuses a last good build in whose place cargo puts the `new` one. They would always be the same.
pub fn check_apart(old: Option<&Build>, new: &Build, named: &BuildArgs) -> Result<(), BadInput> {
    let place = |build: &Build| build.path().canonicalize().ok();
    if named.build.is_none() && old.is_some_and(|old| place(old) == place(new)) {
        let why = "--against names the file that cargo has just compiled the current code into; compile the last good \
                   commit again, and copy its build elsewhere";
        return Err(BadInput(why.into()));
    }
    Ok(())
}

/// The example of a change, unless none of its runs showed it again.
type Shrunk = Result<Option<Trace>, Error>;

/// What work in the background will give.
type Answer<T> = oneshot::Receiver<T>;

/// Finds the examples of a report's changes, one at a time, beside its runs. Dropping it stops it.
pub struct Examples<'a> {
    /// Where they go, with the old build and the new, or why those cannot be executed.
    builds: Result<(&'a OutFolder, [Build; 2]), String>,
    options: Options,
    waiting: VecDeque<FoundChange>,
    under_way: Option<(GroupId, Answer<Shrunk>)>,
    started: usize,
}

impl Drop for Examples<'_> {
    fn drop(&mut self) {
        self.options.cancel.cancel();
    }
}

impl<'a> Examples<'a> {
    /// Their attempts keep to the limits of `options`.
    pub fn new(builds: Result<(&'a OutFolder, [Build; 2]), String>, options: &Options) -> Self {
        let Options { wall_limit, memory_limit, is_memory_limit_chosen, .. } = *options;
        let cancel = Cancel::default();
        let options =
            Options { wall_limit, memory_limit, is_memory_limit_chosen, cancel, ..Options::default() };
        Self { builds, options, waiting: VecDeque::new(), under_way: None, started: 0 }
    }

    /// Starts on the changes that the report has found since the last call.
    pub fn start(&mut self, reporter: &mut Reporter) -> std::io::Result<()> {
        self.waiting.extend(reporter.take_found_changes());
        while self.under_way.is_none()
            && let Some(FoundChange { difference, runs }) = self.waiting.pop_front()
        {
            let id = difference.id();
            match self.builds.clone() {
                Err(why) => reporter.change(id, Err(why))?,
                Ok(_) if self.started == EXAMPLES_MAX => {
                    reporter.change(id, Err(format!("only the first {EXAMPLES_MAX} changes get one")))?
                }
                Ok((_, [old, new])) => {
                    let (runs, options) =
                        (Vec::from_iter(runs.into_iter().map(|(_, run)| run)), self.options.clone());
                    let shrink =
                        move || Runner::start(&new, options)?.example_of_change(&old, &difference, &runs);
                    (self.under_way, self.started) = (Some((id, in_background(shrink))), self.started + 1);
                }
            }
        }
        Ok(())
    }

    /// Waits until the work on an example has ended, which is never if there is none. Dropping the future loses nothing.
    pub async fn next(&mut self) -> (GroupId, Shrunk) {
        let Some((id, answer)) = &mut self.under_way else { return std::future::pending().await };
        let ended = (*id, answer.await.expect("shrinking does not panic"));
        self.under_way = None;
        ended
    }

    /// Starts on new changes, and reports the examples that are ready, without waiting for any.
    pub fn poll(&mut self, reporter: &mut Reporter) -> std::io::Result<()> {
        self.start(reporter)?;
        self.next().now_or_never().map_or(Ok(()), |ended| self.report(reporter, ended))
    }

    /// Saves and reports what [`next`](Self::next) gave, and starts on another.
    pub fn report(
        &mut self,
        reporter: &mut Reporter,
        (id, example): (GroupId, Shrunk),
    ) -> std::io::Result<()> {
        let saved = example.map_err(anyhow::Error::from).and_then(|trace| {
            let trace = trace
                .ok_or_else(|| anyhow::anyhow!("none of its runs showed it under a recorded schedule"))?;
            let (folder, [old, new]) = self.builds.as_ref().expect("they have been executed");
            folder.will_keep(old.digest())?;
            old.keep_in(folder.path())?;
            let file = folder.save(&trace.clone().into(), new)?;
            Ok((trace, file))
        });
        reporter.change(id, saved.map_err(|error| format!("{error:#}")))?;
        self.start(reporter)
    }

    /// Once every run is in, gives each change its example, and tries each new group on the last good build.
    pub async fn finish(&mut self, reporter: &mut Reporter) -> std::io::Result<()> {
        if !reporter.has_twins() {
            return Ok(());
        }
        reporter.settle_twins();
        self.start(reporter)?;
        while self.under_way.is_some() {
            let ended = self.next().await;
            self.report(reporter, ended)?;
        }
        for example in reporter.tally().examples().into_iter().filter(|example| !example.is_known) {
            let Some(Ok(trace)) = example.file.as_deref().map(Trace::read) else { continue };
            let Some(signature) = trace.artifact().map(|it| it.original.failure.signature().group()) else {
                continue;
            };
            let (builds, options) = (self.builds.clone().map(|(_, builds)| builds), self.options.clone());
            let fails = in_background(move || {
                is_in_old_build(&builds?, &options, trace).map_err(|it| it.to_string())
            });
            reporter.old_build(example.group, signature, fails.await.expect("an attempt does not panic"));
        }
        Ok(())
    }
}

/// Whether the old build has the bug of a failure of the new one. It is the trial that `--bisect` makes, with less effort.
fn is_in_old_build([old, new]: &[Build; 2], options: &Options, mut trace: Trace) -> Result<bool, Error> {
    let mut runner = Runner::start(old, options.clone())?;
    runner.check_is_recent()?;
    runner.look_back();
    let measure = |trace: &mut Trace| Runner::start(new, options.clone())?.measure(trace, EFFORT);
    Ok(runner.look_for(&mut trace, &BTreeMap::new(), measure)? == Presence::Found)
}

/// The runtime would wait for one of its own threads, even after Ctrl-C.
fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Answer<T> {
    let (sender, answer) = oneshot::channel();
    thread::spawn(move || sender.send(work()));
    answer
}

/// `seedbed replay` of a change's file. With `is_adapted`, the build that is named or compiled takes the new one's place.
pub fn replay(stored: &TraceArgs, trace: &Trace, is_adapted: bool, json: bool) -> anyhow::Result<ExitCode> {
    let change = trace.change.as_ref().expect("the caller has seen it");
    let old = beside(&stored.file, change.against)?;
    let new =
        if is_adapted { stored.build.resolve()? } else { stored.build.resolve_for(&stored.file, trace)? };
    if !is_adapted && new.digest() != trace.build {
        return Err(Error::WrongBuild { expected: trace.build, found: new.digest() }.into());
    }
    let again = stored.limits.start(&new)?.replay_change(&old, trace)?;
    let (outcome, status) = match &again {
        Some(again) if is_adapted || again.evidence == trace.evidence => {
            say(&story(again, Some(&*stored.file).filter(|_| !is_adapted)));
            say("Reproduced: under this schedule the two builds differ in this way again.");
            ("changed", Status::Changed)
        }
        None if is_adapted => {
            say(
                "STALE the builds do not differ in this way under this schedule. One schedule does not show that the \
                 change is gone, so run the seeds again with --against.",
            );
            ("stale", Status::Inconclusive)
        }
        _ => {
            say("DIVERGED the replay has other event logs than the file");
            ("diverged", Status::Diverged)
        }
    };
    if json {
        let log_hash = again.as_ref().and_then(Trace::log).map(|log| log.hash);
        json::print(&ReplayLine { outcome, check: None, log_hash, reproduced: status == Status::Changed })?;
    }
    Ok(status.into())
}

fn beside(file: &Path, build: Digest) -> anyhow::Result<Build> {
    let missing = || {
        let file = file.display();
        BadInput(format!(
            "build {build:.12}, the last good one, is not in `builds/` beside {file}; copy that folder with the file"
        ))
    };
    Ok(Build::kept_in(file.parent().unwrap_or(Path::new("")), build)?.ok_or_else(missing)?)
}
