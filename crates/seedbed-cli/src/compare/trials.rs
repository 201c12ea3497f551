//! Trying the examples of two sweeps on each other's builds, on all cores and with the most telling first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use seedbed_format::protocol::ProtocolError;
use seedbed_format::{Artifact, Digest, Parameter, RaisedLimits, Run, Series, Setting, Trace};
use seedbed_report::{Comparison, Search, SweepFolder, SweepRecord, Trial};
use seedbed_runner::{
    Activity, Build, Error, Executor, Options, Order, Presence, Priority, Runner, Staleness, Worker,
};

use super::absent::AbsentExamples;
use crate::changed::is_out_of_time;

/// What a trial can show. If time runs out, the later kinds are left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    NewGroup,
    HiddenBug,
    GoneGroup,
}

/// An example's file, the sweep on whose build it is tried, and how.
type Question<'a> = (PathBuf, &'a SweepFolder, Search);

pub(super) struct Trials {
    options: Options,
    effort: Duration,
    /// The builds that have been read, by their paths.
    builds: Mutex<BTreeMap<PathBuf, Option<Build>>>,
    absent: AbsentExamples,
}

impl Trials {
    pub fn new(options: Options, effort: Duration) -> Self {
        Self { options, effort, builds: Mutex::default(), absent: AbsentExamples::default() }
    }

    /// Which trials a comparison needs depends on the results of others. So it is repeated until it asks for no more.
    pub fn compare(&self, old: &SweepFolder, new: &SweepFolder) -> Comparison {
        let mut answers = BTreeMap::<_, Trial>::new();
        loop {
            let mut open = BTreeMap::<_, Vec<_>>::new();
            let comparison = Comparison::new(old, new, |file, other, search| {
                answers.get(&(file.clone(), search)).cloned().unwrap_or_else(|| {
                    let purpose = match search {
                        Search::Exact | Search::Close => Purpose::HiddenBug,
                        Search::Wide if other.path == old.path => Purpose::NewGroup,
                        Search::Wide => Purpose::GoneGroup,
                    };
                    open.entry(purpose).or_default().push((file, other, search));
                    // This leads to no further question.
                    Trial::Fails
                })
            });
            let Some((purpose, questions)) = open.pop_first() else { return comparison };
            answers.extend(self.answer(purpose, &questions, [old, new]));
        }
    }

    fn answer(
        &self,
        purpose: Purpose,
        questions: &[Question<'_>],
        [old, new]: [&SweepFolder; 2],
    ) -> BTreeMap<(PathBuf, Search), Trial> {
        let what = match purpose {
            Purpose::NewGroup => "groups that only the new sweep has",
            Purpose::HiddenBug => "examples of groups that both sweeps have",
            Purpose::GoneGroup => "groups that only the old sweep has",
        };
        let tell = |done| self.options.activity.set(format!("tried {done} of {} {what}", questions.len()));
        tell(0);
        let try_one = |worker: &mut Worker, (file, other, search): &Question<'_>| {
            let own = if other.path == old.path { new } else { old };
            let tried = self.try_on(file, [own, other], *search, worker.options().clone());
            ((file.clone(), *search), tried.unwrap_or_else(|error| trial_after(&error, purpose)))
        };
        let mut answers = BTreeMap::new();
        let take = |(question, trial)| {
            answers.insert(question, trial);
            tell(answers.len());
            ControlFlow::<()>::Continue(())
        };
        let options = Options { activity: Activity::default(), ..self.options.clone() };
        // This fails only when the time is up.
        _ = Executor::new(options, Priority::Tasks).each(questions, Order::Arrival, try_one, take);
        for (file, _, search) in questions {
            answers.entry((file.clone(), *search)).or_insert(Trial::OutOfTime);
        }
        answers
    }

    fn build_in(&self, folder: &Path, digest: Digest) -> Result<Option<Build>, Error> {
        let mut builds = self.builds.lock().unwrap_or_else(PoisonError::into_inner);
        let path = Build::kept_path(folder, digest);
        if !builds.contains_key(&path) {
            builds.insert(path.clone(), Build::kept_in(folder, digest)?);
        }
        Ok(builds[&path].clone())
    }

    /// Whether the failure in `file` also happens with the build and the parameters of another sweep.
    fn try_on(
        &self,
        file: &Path,
        [own_sweep, sweep]: [&SweepFolder; 2],
        search: Search,
        options: Options,
    ) -> anyhow::Result<Trial> {
        let its_build = || Ok(self.build_in(&own_sweep.path, own_sweep.record.subject.build.parse()?)?);
        let mut stored = self.absent.read(file, own_sweep, its_build, &options)?;
        let (folder, digest) = (file.parent().unwrap_or(Path::new("")), stored.build);
        let own_build = || self.build_in(folder, digest);
        let subject = &sweep.record.subject;
        let build = self.build_in(&sweep.path, subject.build.parse()?)?;
        let build = build.with_context(|| format!("it is not in {}", sweep.path.join("builds").display()))?;
        ensure!(!stored.artifact().is_some_and(|artifact| artifact.is_counted), "it was never shrunk");
        let mut trace = as_in(&sweep.record, &stored);
        // A schedule belongs to one network and workload, so in another its passing would say nothing about the code.
        let is_alike = differences(&trace.run.parameters, &stored.run.parameters) == 0;
        ensure!(search == Search::Wide || is_alike, "its parameters differ");
        let is_fair = is_alike || has_edited_table(&own_sweep.record, &sweep.record, &stored.run);
        let changes =
            String::from_iter(differing(&trace.run.parameters, &stored.run.parameters).map(|name| {
                let [is, was] =
                    [&trace, &stored].map(|it| it.run.parameters.get(name).map_or("its default", |it| it));
                format!("; `{name}` was {was}, and was tried as {is}")
            }));
        let mut runner = Runner::start(&build, options.clone())?;
        // That says nothing about its code, as a missing scenario would.
        runner.check_is_recent().map_err(|error| anyhow!("{error}"))?;
        if search != Search::Wide {
            let author = || {
                let own = own_build()?.context("its own build is not beside it")?;
                Ok(Runner::start(&own, options.clone())?)
            };
            let fails = has_race(&mut runner, search, (&stored, &sweep.record), author)?;
            return Ok(if fails { Trial::Fails } else { Trial::Passes });
        }
        let own = own_build()?;
        let presence = runner.look_for(&mut trace, &BTreeMap::new(), |trace| {
            own.map_or(Ok(()), |own| Runner::start(&own, options)?.measure(&mut stored, self.effort))?;
            trace.evidence = stored.evidence;
            forget_defaults(trace);
            Ok(())
        });
        if !is_fair && matches!(presence, Ok(Presence::Absent(_)) | Err(Error::Undecided(_))) {
            return Ok(Trial::Prevented("no table of that sweep has its parameters".into()));
        }
        Ok(match presence? {
            Presence::Found if is_alike => Trial::Fails,
            Presence::Found => Trial::FailsWith(changes),
            Presence::Absent(ruled_out) => Trial::RuledOut(format!("{ruled_out:#}{changes}")),
        })
    }
}

/// Whether the build of `runner`, which is that of the `other` sweep, has the very bug of a run's failure. Shrinking may have
/// gone on to another bug of the group, so the `author` of the failure may have to give its run's own schedule.
fn has_race(
    runner: &mut Runner,
    search: Search,
    (stored, other): (&Trace, &SweepRecord),
    author: impl FnOnce() -> anyhow::Result<Runner>,
) -> anyhow::Result<bool> {
    let shrunk = as_in(other, stored);
    if search == Search::Exact {
        return Ok(runner.fails_under_schedule(&shrunk)?
            && runner.fails_under_schedule(&as_in(other, &author()?.with_own_schedule(stored)?))?);
    }
    if !stored.artifact().is_some_and(Artifact::has_changed_words) {
        return Ok(runner.fails_in_same_race(&shrunk)?);
    }
    let mut author = author()?;
    if runner.fails_under_schedule(&as_in(other, &author.with_own_schedule(stored)?))? {
        return Ok(true);
    }
    let own = author.in_own_words(stored)?.context("it does not shrink in its run's own words")?;
    Ok(runner.fails_in_same_race(&as_in(other, &own))?)
}

/// What a trial that ended with this error has shown.
fn trial_after(error: &anyhow::Error, purpose: Purpose) -> Trial {
    match error.downcast_ref() {
        _ if is_out_of_time(error) => Trial::OutOfTime,
        _ if is_unfinished(error) => Trial::Unfinished(format!("{error:#}")),
        // The group itself is not there, and is not ruled out.
        Some(Error::Undecided(Staleness::Sibling(_))) => Trial::Passes,
        // Older code may never have done what the failure needs.
        Some(Error::Undecided(Staleness::Silenced(_))) if purpose == Purpose::NewGroup => Trial::Passes,
        Some(Error::Undecided(Staleness::Alike(other))) => Trial::Alike(other.clone()),
        Some(Error::Undecided(_) | Error::NoScenario(_) | Error::Input(_)) => {
            Trial::Untried(format!("{error:#}"))
        }
        _ => Trial::Prevented(format!("{error:#}")),
    }
}

/// Whether a build or an attempt died or hung, so that it might yet have failed.
fn is_unfinished(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(
            Error::Unfinished(_)
                | Error::Undecided(Staleness::Unfinished(_))
                | Error::Protocol(_, ProtocolError::Closed | ProtocolError::NotABuild | ProtocolError::Io(_))
        )
    )
}

/// A failure with the parameters and the limits that another sweep would give its run.
fn as_in(sweep: &SweepRecord, stored: &Trace) -> Trace {
    let mut trace = stored.clone();
    if let Some(series) = nearest_series(sweep, &trace.run) {
        trace.run.parameters = parameters_in(series, &trace.run);
        trace.ranges.retain(|name, range| series.settings.get(name) == Some(range));
    }
    forget_defaults(&mut trace);
    let (own, other) = (trace.limits, sweep.subject.limits);
    trace.limits = RaisedLimits { time: own.time.max(other.time), memory: own.memory.max(other.memory) };
    trace
}

/// The question is whether the other sweep has the bug, with whatever defaults it has.
fn forget_defaults(trace: &mut Trace) {
    trace.artifact_mut().into_iter().flat_map(|it| &mut it.exposure).for_each(|it| it.defaults.clear());
}

/// Of a sweep's ordinary series that have the scenario of `run`, the one that agrees with it most.
fn nearest_series<'a>(sweep: &'a SweepRecord, run: &Run) -> Option<&'a Series> {
    let series = sweep.ordinary_series().filter(|series| series.scenario == run.scenario);
    series.min_by_key(|series| differences(&parameters_in(series, run), &run.parameters))
}

/// The parameters that `series` would give to `run`, which keeps every value that the series could have drawn.
fn parameters_in(series: &Series, run: &Run) -> BTreeMap<String, String> {
    let value = |(name, setting): (&String, &Setting)| {
        let own = run.parameters.get(name).filter(|own| setting.includes(own));
        (name.clone(), own.cloned().unwrap_or_else(|| setting.value(name, run.seed)))
    };
    series.settings.iter().map(value).collect()
}

/// Whether the `other` sweep has fixed values in place of the fixed ones of `run`, so that a trial with them speaks for it. No
/// value speaks for a range, and nor does a table that the run's `own` sweep has as well.
fn has_edited_table(own: &SweepRecord, other: &SweepRecord, run: &Run) -> bool {
    nearest_series(other, run).is_some_and(|tried| {
        let parameters = parameters_in(tried, run);
        let is_drawn = |name: &String| {
            let mut tables = nearest_series(own, run).into_iter().chain([tried]);
            tables.any(|table| matches!(table.settings.get(name), Some(Setting::Drawn { .. })))
        };
        !differing(&parameters, &run.parameters).any(is_drawn)
            && own
                .ordinary_series()
                .all(|it| (&it.scenario, &it.settings) != (&tried.scenario, &tried.settings))
    })
}

/// The parameters in which two runs differ. Sharing changes no run, and earlier releases left it out of their files.
fn differing<'a>(
    one: &'a BTreeMap<String, String>,
    other: &'a BTreeMap<String, String>,
) -> impl Iterator<Item = &'a String> {
    let names = BTreeSet::from_iter(one.keys().chain(other.keys())).into_iter();
    names.filter(|&name| name != Parameter::SHARING && one.get(name) != other.get(name))
}

/// How far apart they are. Another value counts for more than none.
fn differences(one: &BTreeMap<String, String>, other: &BTreeMap<String, String>) -> usize {
    differing(one, other)
        .map(|name| usize::from(one.contains_key(name)) + usize::from(other.contains_key(name)))
        .sum()
}
