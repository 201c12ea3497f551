//! What `sweep` and `run --suite` share: the checks before a suite starts, its terms, and how its report judges it.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use seedbed_fleet::client::first_runs;
use seedbed_fleet::ledger::SweepSpec;
use seedbed_format::protocol::Limits;
use seedbed_format::{Against, Attempt, Choices, Plan, RaisedLimits, Suite, VirtualTime};
use seedbed_report::{Output, Reporter, Subject, Tally};
use seedbed_runner::{Build, Error, Options, Runner};

use crate::args::LimitArgs;
use crate::compare::subject;
use crate::kept::KeptTrials;
use crate::out::OutFolder;

/// The most time spent on checking parameters' values before the first run.
const CHECK_TIME: Duration = Duration::from_secs(1);

/// The percentage of a suite's runs that is audited.
pub const AUDIT_DEFAULT: &str = "5";

/// Parses a percentage.
pub fn per_thousand(text: &str) -> Result<u16, &'static str> {
    match text.trim().trim_end_matches('%').parse::<f64>() {
        // Rounding up keeps a small share from becoming none.
        Ok(percent @ 0.0..=100.0) => Ok((percent * 10.0).ceil() as u16),
        _ => Err("give a percentage from 0 to 100"),
    }
}

/// A suite, its file, and the build that is to execute it.
#[derive(Clone, Copy)]
pub struct BuiltSuite<'a> {
    pub file: &'a Path,
    pub suite: &'a Suite,
    pub build: &'a Build,
}

impl<'a> BuiltSuite<'a> {
    /// Checks its names and values against the build, and starts to try its kept regressions on these `cores`.
    pub fn begin(
        self,
        limits: &LimitArgs,
        cores: NonZeroUsize,
        folder: &'a OutFolder,
    ) -> anyhow::Result<KeptTrials<'a>> {
        let runner = limits.start_for_runs(self.build)?;
        self.suite.check(runner.scenarios())?;
        self.check_values(limits)?;
        KeptTrials::start((self.suite, self.file), (self.build, &runner), (limits.options(), cores), folder)
    }

    /// Only a scenario knows which values its parameters take, so this starts each table's first run, and
    /// those at the ends of its ranges, and gives them no virtual time. Otherwise a typing mistake would
    /// close runs as inconclusive.
    fn check_values(&self, limits: &LimitArgs) -> anyhow::Result<()> {
        let Self { suite, build, .. } = self;
        let mut runner =
            Runner::start(build, LimitArgs { wall_limit: Some(CHECK_TIME), ..limits.clone() }.options())?;
        let started = Instant::now();
        let number = |run| 1 + suite.tables().of(run).expect("every run is in a table").0;
        let tables = || suite.plan().series().map(|(runs, series)| (number(runs.start), series));
        let with_values = tables().filter(|(_, series)| !series.settings.is_empty());
        let firsts = with_values.map(|(table, series)| (table, series.run(series.seeds.first())));
        let extremes = tables().flat_map(|(table, series)| series.extremes().map(move |run| (table, run)));
        for (table, run) in firsts.chain(extremes).take_while(|_| started.elapsed() < CHECK_TIME) {
            let values: Vec<_> =
                run.parameters.iter().map(|(name, value)| format!("{name}={value}")).collect();
            let attempt = Attempt::new(run, Choices::Strategy);
            if let Err(error @ Error::Input(_)) =
                runner.attempt(&Attempt { give_up_at: VirtualTime::default(), ..attempt }, drop)
            {
                return Err(error).context(format!(
                    "{}, [[runs]] table {table}, with {}",
                    self.file.display(),
                    values.join(" ")
                ));
            }
        }
        Ok(())
    }
}

/// The terms of a suite that starts now, with all its tables.
pub fn spec_of(suite: &Suite, build: &Build, limits: &LimitArgs, time_limit: Option<Duration>) -> SweepSpec {
    let Options { wall_limit, memory_limit, .. } = limits.options();
    SweepSpec {
        build: build.digest(),
        wall_limit,
        memory_limit,
        submitted_at: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
        always_audited: first_runs(suite.tables().0.iter().map(|table| table.runs.clone())),
        known: suite.known.clone().into(),
        provenance: build.provenance().clone().into(),
        tables: suite.tables().clone(),
        time_limit,
        ..SweepSpec::default()
    }
}

/// Starts the report on a suite's `plan`.
pub fn start_report(spec: &SweepSpec, plan: &Plan, against: Option<Against>, output: Output) -> Reporter {
    let limits = highest_limits(spec);
    let subject = Subject { limits, ..subject(spec.submission_time(), spec.build, &spec.provenance, plan) };
    let tally = Tally::new(plan.len()).with_known(*spec.known.clone()).expecting(spec.tables.clone());
    let tally = tally.tolerating(plan, &spec.tables).against(against);
    let tally = if spec.time_limit.is_some() { tally.with_tables(spec.tables.clone()) } else { tally };
    let mut reporter = Reporter::start(tally, output).about(subject);
    spec.regressions.iter().for_each(|it| reporter.add_regression(it.clone()));
    reporter
}

/// Limits within which any of the sweep's runs had to stay.
pub fn highest_limits(spec: &SweepSpec) -> RaisedLimits {
    let usual = spec.wall_limit.unwrap_or(Limits::default().cpu);
    let longest =
        spec.tables.0.iter().filter_map(|table| table.wall_limit).filter(|&time| time > usual).max();
    RaisedLimits::new(longest.or(spec.wall_limit), spec.memory_limit.max(spec.tables.memory_max()))
}
