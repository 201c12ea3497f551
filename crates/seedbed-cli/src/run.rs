//! `seedbed run`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use seedbed_format::{Outcome, Plan, Seeds, Series, Strategy};
use seedbed_report::{Output, Reporter, Saved, Tally};
use seedbed_runner::{Jobs, Judged};

use crate::args::{BuildArgs, LimitArgs, OUT_DEFAULT, SetArgs};

const EXAMPLES: &str = "\
Examples:
  seedbed run network --package larkspur --seeds 0..500 --set nodes=50..91
  seedbed run network --package larkspur --set defect=crossed-handshake-keys --fail-fast
  seedbed run network --package larkspur --seed 17 --traces --json";

/// Run a scenario on this machine, and shrink its failures
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The scenario, as `seedbed list` names it
    scenario: String,
    /// Run this one seed
    #[arg(long, value_name = "N", value_parser = Seeds::parse_one, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B. A count N means 0..N
    #[arg(long, value_name = "A..B", default_value = "0..100")]
    seeds: Seeds,
    #[command(flatten)]
    set: SetArgs,
    /// What chooses the faults
    #[arg(long, value_name = "NAME", default_value_t, value_parser = strategy())]
    strategy: Strategy,
    /// How many runs execute at once [default: the number of cores]
    #[arg(long, short, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Stop at the lowest seed that does not pass
    #[arg(long)]
    fail_fast: bool,
    /// Write artifacts here, and HTML, JUnit and Markdown reports too [default: only artifacts, in target/seedbed]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Also save the traces of runs that pass, for `log` and `view`
    #[arg(long)]
    traces: bool,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    build: BuildArgs,
}

fn strategy() -> impl TypedValueParser<Value = Strategy> {
    PossibleValuesParser::new(Strategy::ALL.map(Strategy::name)).try_map(|name| name.parse())
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let seeds = self.seed.map_or(self.seeds, Seeds::only);
        let settings = self.set.settings();
        let series = Series { scenario: self.scenario.clone(), seeds, strategy: self.strategy, settings };
        let plan = Plan::new(vec![series.clone()])?;
        let build = self.build.resolve()?;
        self.limits.start(&build)?.check_names(&series.scenario, series.settings.keys())?;

        let directory = self.out.as_deref().unwrap_or(Path::new(OUT_DEFAULT));
        let tally = Tally::new(plan.len());
        // A `sometimes` is a claim about many seeds, which one chosen seed cannot refute.
        let tally = if self.seed.is_some() { tally.excusing_sometimes() } else { tally };
        let mut reporter = Reporter::start(tally, Output { sweep: None, json, folder: self.out.clone() });
        let count = self.jobs.map_or_else(thread::available_parallelism, Ok)?;
        Jobs { count, fail_fast: self.fail_fast }.execute(
            &build,
            &self.limits.options(),
            &plan,
            |number, judged| {
                let Judged { verdict, trace, unfinished, .. } = &judged;
                unfinished.iter().for_each(|reason| reporter.unfinished(number, reason));
                let wanted = self.traces || verdict.outcome != Outcome::Pass;
                let file = wanted.then(|| build.save_with(trace, directory)).transpose()?;
                reporter.verdict(Saved { number, run: &trace.run, verdict, artifact: file.as_deref() })?;
                if let (Some(file), Outcome::Pass) = (file, verdict.outcome) {
                    reporter.say(&format!("PASS seed {}: {}", trace.run.seed, file.display()));
                }
                anyhow::Ok(())
            },
        )?;
        if self.out.is_none() {
            build.prune(directory);
        }
        Ok(reporter.finish()?.into())
    }
}
