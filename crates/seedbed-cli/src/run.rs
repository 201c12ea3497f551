//! `seedbed run`.

mod execution;

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use seedbed_fleet::client::always_audited;
use seedbed_fleet::protocol::sweeps::TooLittleMemory;
use seedbed_fleet::worker::Capacity;
use seedbed_format::{
    AcceptedChange, Against, KnownFailures, Plan, RaisedLimits, Seeds, Series, Strategy, Suite,
};
use seedbed_report::{Output, Reporter, Subject, Tally, say};
use seedbed_runner::{Build, Jobs, Options, SuiteTerms};

use crate::args::{BuildArgs, CoresArg, LimitArgs, OffsetArgs, SetArgs, positive_duration};
use crate::compare::subject;
use crate::exit::BadInput;
use crate::kept::beside_runs;
use crate::out::OutFolder;
use crate::suite::{AUDIT_DEFAULT, BuiltSuite, per_thousand, spec_of, start_report};
use crate::twin::{AgainstArgs, check_apart};
use execution::Execution;

const EXAMPLES: &str = "\
Examples:
  seedbed run network --package larkspur --seeds 0..500 --set nodes=50..91
  seedbed run network --package larkspur --set defect=crossed-handshake-keys --fail-fast
  seedbed run network --package larkspur --for 10m --known suites/nightly.toml
  seedbed run network --package larkspur --seed 17 --traces --json
  seedbed run --suite suites/nightly.toml --for 6h --out night";

/// How many seeds are run unless the user chooses them, or a length of time.
const SEEDS_DEFAULT: u64 = 100;

/// Run a scenario or a suite on this machine, and shrink its failures
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The scenario, as `seedbed list` names it
    #[arg(required_unless_present = "suite")]
    scenario: Option<String>,
    /// Run this suite, and judge it as `sweep` does, with no cluster
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["scenario", "seed", "seeds", "known", "assignments", "strategy"])]
    suite: Option<PathBuf>,
    /// The share of a suite's runs to execute again, comparing hashes
    #[arg(long, value_name = "PERCENT", default_value = AUDIT_DEFAULT, value_parser = per_thousand)]
    #[arg(conflicts_with = "scenario")]
    audit: u16,
    /// Run this one seed
    #[arg(long, value_name = "N", value_parser = Seeds::parse_one, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B. A count N means 0..N [default: 0..100, one for `exhaustive`, or with --for as many as there is time for]
    #[arg(long, value_name = "A..B")]
    seeds: Option<Seeds>,
    #[command(flatten)]
    offset: OffsetArgs,
    // This and `--fail-fast` end the command sooner. They are off because fewer runs find fewer bugs, so use them at a
    // desk and not at night. The gain was not measured, and no journal entry has it.
    /// Stop starting seeds after this long, such as 10m. Runs that have started are finished, which can take five minutes
    /// more if many have known failures
    #[arg(long = "for", value_name = "TIME", value_parser = positive_duration)]
    time_limit: Option<Duration>,
    /// Tolerate the failures that the [[known]] tables of this file list, and the changes that it has [[accepted]]. It may be a suite
    #[arg(long, value_name = "FILE")]
    known: Option<PathBuf>,
    #[command(flatten)]
    set: SetArgs,
    // `dense`, `pct` and `plain` share no assumption with `guided`. They are not the default because a catch costs 4.2
    // times as much with `dense`, and over 1,800 times with `plain`, at 50 nodes. Use them for a second opinion. See
    // `journal/strategies.md` and `journal/figures-of-0.1.0.md`.
    /// What chooses the faults: guided, dense, pct, plain, exhaustive, or a `#[seedbed::strategy]` of the build
    #[arg(long, value_name = "NAME", default_value_t)]
    strategy: Strategy,
    /// How many runs execute at once [default: the number of cores, divided by any --cores]
    #[arg(long, short, value_name = "N")]
    jobs: Option<NonZeroU16>,
    #[command(flatten)]
    cores: CoresArg,
    /// Stop at the lowest seed that does not pass, unless its failures are known. Those may be left unshrunk
    #[arg(long)]
    fail_fast: bool,
    /// Write artifacts here, and HTML, JUnit and Markdown reports too [default: only artifacts, in target/seedbed]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    // A pass can then be read with `log` and `view`. It is off because it writes a file for each run, although of only
    // a few hundred bytes. Turn it on to look into a pass. See `journal/traces.md`.
    /// Also save the traces of runs that pass, for `log` and `view`
    #[arg(long)]
    traces: bool,
    #[command(flatten)]
    against: AgainstArgs,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    build: BuildArgs,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let folder = OutFolder::prepare(self.out.as_deref())?;
        let output = Output { sweep: None, json, folder: folder.for_reports() };
        match (&self.suite, &self.scenario) {
            (Some(file), _) => self.run_suite(file, &folder, output),
            (None, scenario) => {
                self.run_scenario(scenario.as_deref().expect("one of them is required"), &folder, output)
            }
        }
    }

    fn run_scenario(&self, scenario: &str, folder: &OutFolder, output: Output) -> anyhow::Result<ExitCode> {
        let known = self.known.as_deref().map(KnownFailures::read).transpose()?.unwrap_or_default();
        let (seeds, settings) = (self.seeds().offset_by(self.offset.seed_offset)?, self.set.settings());
        let series = Series { scenario: scenario.into(), seeds, strategy: self.strategy, settings };
        let plan = Plan::new(vec![series.clone()])?;
        let accepted = self.known.as_deref().map(AcceptedChange::read_all).transpose()?.unwrap_or_default();
        let against = self.against.open()?;
        let build = self.build.resolve()?;
        check_apart(against.as_ref(), &build, &self.build)?;
        let runner = self.limits.start_for_runs(&build)?;
        runner.check_names(scenario, series.settings.keys())?;
        runner.check_strategy(scenario, series.strategy)?;
        for entry in &known.0 {
            if let Some(Err(error)) = entry.scenario.as_deref().map(|name| runner.scenario(name)) {
                say(&format!("warning: the known failure {} matches nothing: {error}", entry.group));
            }
        }
        let known = known.of_scenario(scenario);
        drop(runner);
        self.make_room(folder, &build, against.as_ref())?;

        let is_bounded = self.time_limit.is_none() || self.seeds.is_some() || self.seed.is_some();
        let tally = if is_bounded { Tally::new(plan.len()) } else { Tally::open_ended() };
        let tally = tally.with_known(known.clone());
        let tally = tally.against(against.as_ref().map(|old| Against { build: old.digest(), accepted }));
        // A `sometimes` is a claim about many seeds, which one chosen seed cannot refute.
        let tally = if self.seed.is_some() { tally.excusing_sometimes() } else { tally };
        let (jobs, options) = (Jobs { known, against, ..self.jobs()? }, self.options());
        let limits = RaisedLimits::new(options.wall_limit, options.memory_limit);
        let subject =
            Subject { limits, ..subject(SystemTime::now(), build.digest(), build.provenance(), &plan) };
        let (json, traces, build) = (output.json, self.traces, &build);
        let reporter = Reporter::start(tally, output).about(subject);
        Execution { jobs, options, plan, build, folder, kept: None, is_bounded, json, traces }
            .report(reporter)
    }

    fn run_suite(&self, file: &Path, folder: &OutFolder, output: Output) -> anyhow::Result<ExitCode> {
        let mut suite = Suite::read(file)?;
        suite.offset_seeds(self.offset.seed_offset)?;
        let against = self.against.open()?;
        let (build, jobs) = (&self.build.resolve_for_suite(&suite)?, self.jobs()?);
        check_apart(against.as_ref(), build, &self.build)?;
        let (spec, plan) = (spec_of(&suite, build, &self.limits, self.time_limit), suite.plan().clone());
        let memory = Capacity::of_this_machine()?.memory;
        TooLittleMemory::check(&spec, Some(memory)).map_err(|why| BadInput(why.to_string()))?;
        let kept = Some(BuiltSuite { file, suite: &suite, build }.begin(
            &self.limits,
            beside_runs(jobs.count),
            folder,
        )?);
        self.make_room(folder, build, against.as_ref())?;

        let (json, traces) = (output.json, self.traces);
        let old =
            against.as_ref().map(|old| Against { build: old.digest(), accepted: suite.accepted.clone() });
        let reporter = start_report(&spec, &plan, old, output);
        let terms = SuiteTerms {
            always_audited: always_audited(&plan, &spec.always_audited),
            tables: spec.tables,
            audits_per_thousand: self.audit,
            memory,
        };
        let jobs = Jobs { known: suite.known.clone(), against, suite: Some(terms), ..jobs };
        Execution { jobs, options: self.options(), plan, build, folder, kept, is_bounded: true, json, traces }
            .report(reporter)
    }

    fn make_room(&self, folder: &OutFolder, build: &Build, against: Option<&Build>) -> anyhow::Result<()> {
        folder.check_room_for_reports()?;
        folder.remove_other_builds([build].into_iter().chain(against).map(Build::digest))?;
        if self.out.is_some() {
            // `seedbed compare` tries other sweeps' failures on it, so it is needed even if every run passes.
            folder.will_keep(build.digest())?;
            build.keep_in(folder.path())?;
        }
        Ok(())
    }

    fn jobs(&self) -> std::io::Result<Jobs> {
        let count = self.jobs.map_or_else(|| self.cores.jobs(), |jobs| Ok(jobs.into()))?;
        Ok(Jobs {
            fail_fast: self.fail_fast,
            new_first: true,
            time_limit: self.time_limit,
            ..Jobs::new(count)
        })
    }

    fn options(&self) -> Options {
        Options { attempt_cores: self.cores.attempt_cores(), ..self.limits.options() }
    }

    fn seeds(&self) -> Seeds {
        let count = match (self.time_limit, self.strategy) {
            (Some(_), _) => Plan::RUNS_MAX,
            (None, Strategy::Exhaustive) => 1,
            (None, _) => SEEDS_DEFAULT,
        };
        let chosen = self.seed.map(Seeds::only).or(self.seeds);
        chosen.unwrap_or_else(|| Seeds::new(0..count).expect("the range is not empty"))
    }
}
