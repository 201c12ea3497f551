//! `seedbed compare`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use seedbed_format::{Digest, Parameter, Plan, Provenance, RaisedLimits, Run, Trace};
use seedbed_report::{Comparison, Search, Subject, SweepFolder, SweepRecord, Trial, json, say};
use seedbed_runner::{Build, Presence, Runner};

use crate::args::LimitArgs;
use crate::changed::EffortArgs;
use crate::exit::BadInput;

const EXAMPLE: &str = "\
Example:
  seedbed sweep suites/nightly.toml --out tuesday
  seedbed compare monday tuesday";

/// Tell which groups of failures are new, gone and still there between two sweeps
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    /// The earlier sweep's --out folder
    old: PathBuf,
    /// The later sweep's
    new: PathBuf,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    effort: EffortArgs,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let (old, new) = (open(&self.old)?, open(&self.new)?);
        let comparison = Comparison::new(&old, &new, |file, other, search| {
            self.try_on(&file, other, search).unwrap_or_else(|error| Trial::Untried(format!("{error:#}")))
        });
        say(&comparison.to_string());
        if json {
            comparison.measurements.iter().try_for_each(json::print)?;
            comparison.groups.iter().try_for_each(json::print)?;
        }
        Ok(comparison.status().into())
    }

    /// Whether the failure in `file` also happens with the build and the parameters of another sweep.
    fn try_on(&self, file: &Path, sweep: &SweepFolder, search: Search) -> anyhow::Result<Trial> {
        let (mut stored, options) = (Trace::read(file)?, self.effort.options(&self.limits));
        if stored.artifact().is_some_and(|artifact| artifact.is_counted) {
            let own =
                Build::beside(file, &stored)?.context("it was only counted, and its own build is gone")?;
            Runner::start(&own, options.clone())?.shrink_if_counted(&mut stored)?;
        }
        let mut trace = stored.clone();
        let subject = &sweep.record.subject;
        let build = Build::kept_in(&sweep.path, subject.build.parse()?)?;
        let build = build.with_context(|| format!("it is not in {}", sweep.path.join("builds").display()))?;
        if let Some(parameters) = nearest_parameters(&subject.plan, &trace.run) {
            // A schedule belongs to one network and workload, so in another its passing would say nothing about the code.
            let is_alike = differences(&parameters, &trace.run.parameters) == 0;
            ensure!(search == Search::Wide || is_alike, "its parameters differ");
            trace.run.parameters = parameters;
        }
        forget_defaults(&mut trace);
        let (own, other) = (trace.limits, subject.limits);
        trace.limits = RaisedLimits { time: own.time.max(other.time), memory: own.memory.max(other.memory) };
        let mut runner = Runner::start(&build, options.clone())?;
        if search == Search::Close {
            return Ok(if runner.fails_in_same_race(&trace)? { Trial::Fails } else { Trial::Passes });
        }
        let own = Build::beside(file, &stored)?;
        let presence = runner.look_for(&mut trace, &BTreeMap::new(), |trace| {
            own.map_or(Ok(()), |own| Runner::start(&own, options)?.measure(&mut stored, self.effort.time()))?;
            trace.evidence = stored.evidence;
            forget_defaults(trace);
            Ok(())
        })?;
        Ok(match presence {
            Presence::Found => Trial::Fails,
            Presence::Absent(ruled_out) => Trial::RuledOut(format!("{ruled_out:#}")),
        })
    }
}

/// The question is whether the other sweep has the bug, with whatever defaults it has.
fn forget_defaults(trace: &mut Trace) {
    trace.artifact_mut().into_iter().flat_map(|it| &mut it.exposure).for_each(|it| it.defaults.clear());
}

/// What the reports of a sweep that began at `date` say about it, for people and for a later comparison.
pub fn subject(date: SystemTime, build: Digest, provenance: &Provenance, plan: &Plan) -> Subject {
    let limits = RaisedLimits::default();
    let date = humantime::format_rfc3339_seconds(date).to_string();
    Subject { date, build: build.to_string(), provenance: provenance.clone(), plan: plan.clone(), limits }
}

fn open(folder: &Path) -> Result<SweepFolder, BadInput> {
    match SweepRecord::read(folder) {
        Ok(record) => Ok(SweepFolder { path: folder.into(), record }),
        Err(error) => {
            Err(BadInput(format!("{error}; give a folder that `run`, `sweep` or `wait` wrote with --out")))
        }
    }
}

/// The parameters that `plan` would give to the scenario and seed of `run`. If several of its series have that
/// scenario, the one that agrees with `run` most is taken.
fn nearest_parameters(plan: &Plan, run: &Run) -> Option<BTreeMap<String, String>> {
    let series = plan.series().filter(|(_, series)| series.scenario == run.scenario);
    series
        .map(|(_, series)| series.run(run.seed).parameters)
        .min_by_key(|it| differences(it, &run.parameters))
}

/// How far apart two runs' parameters are. Sharing changes no run, and earlier releases left it out of their files.
fn differences(one: &BTreeMap<String, String>, other: &BTreeMap<String, String>) -> usize {
    let names = one.keys().chain(other.keys()).filter(|&name| name != Parameter::SHARING);
    names.filter(|&name| one.get(name) != other.get(name)).count()
}
