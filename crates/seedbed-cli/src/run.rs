//! `seedbed run`.

use std::num::NonZeroUsize;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::thread;

use anyhow::ensure;
use seedbed_format::{Plan, RunOutcome, Seeds, Series, Strategy};
use seedbed_report::{Output, Reporter, Saved, Tally};
use seedbed_runner::{Build, Error, Jobs, JudgedRun, Options};
use tokio::sync::mpsc;

use crate::args::{BuildArgs, LimitArgs, SetArgs};
use crate::fleet::stop_signal;
use crate::out::OutFolder;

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
    /// What chooses the faults: guided, dense, pct, plain, or a `#[seedbed::strategy]` of the build
    #[arg(long, value_name = "NAME", default_value_t)]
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

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let folder = OutFolder::prepare(self.out.as_deref())?;
        let seeds = self.seed.map_or(self.seeds, Seeds::only);
        let settings = self.set.settings();
        let series = Series { scenario: self.scenario.clone(), seeds, strategy: self.strategy, settings };
        let plan = Plan::new(vec![series.clone()])?;
        let build = self.build.resolve()?;
        let runner = self.limits.start(&build)?;
        runner.check_names(&series.scenario, series.settings.keys())?;
        runner.check_strategy(&series.scenario, series.strategy)?;
        drop(runner);
        folder.remove_other_builds(build.digest())?;

        let tally = Tally::new(plan.len());
        // A `sometimes` is a claim about many seeds, which one chosen seed cannot refute.
        let tally = if self.seed.is_some() { tally.excusing_sometimes() } else { tally };
        let count = self.jobs.map_or_else(thread::available_parallelism, Ok)?;
        let jobs = Jobs { count, fail_fast: self.fail_fast };
        let mut reporter = Reporter::start(tally, Output { sweep: None, json, folder: folder.for_reports() });
        let ended = execute_until_stopped(jobs, &build, self.limits.options(), plan, |number, judged| {
            let JudgedRun { verdict, trace, unfinished, .. } = &judged;
            unfinished.iter().for_each(|reason| reporter.unfinished(number, reason));
            let wanted = self.traces || verdict.outcome != RunOutcome::Pass;
            let file = wanted.then(|| folder.save(&judged, &build)).transpose()?;
            reporter.verdict(Saved { number, run: &trace.run, verdict, artifact: file.as_deref() })?;
            if let (Some(file), RunOutcome::Pass) = (file, verdict.outcome) {
                reporter.say(&format!("PASS seed {}: {}", trace.run.seed, file.display()));
            }
            Ok(())
        })?;
        if self.out.is_none() {
            build.prune(folder.path());
        }
        let status = reporter.finish()?;
        ensure!(ended == Ended::Finished, "interrupted");
        Ok(status.into())
    }
}

#[derive(PartialEq)]
enum Ended {
    Finished,
    Interrupted,
}

/// Like [`Jobs::execute`], but also returns on Ctrl-C or SIGTERM. Runs in progress then end with the process.
#[tokio::main(flavor = "current_thread")]
async fn execute_until_stopped(
    jobs: Jobs,
    build: &Build,
    options: Options,
    plan: Plan,
    mut on_verdict: impl FnMut(u64, JudgedRun) -> anyhow::Result<()>,
) -> anyhow::Result<Ended> {
    let mut stop = pin!(stop_signal()?);
    let (build, (sender, mut verdicts)) = (build.clone(), mpsc::channel(jobs.count.get()));
    let send = move |number, judged| sender.blocking_send((number, judged)).map_err(|_| Error::Cancelled);
    let executing = thread::spawn(move || jobs.execute(&build, &options, &plan, send));
    loop {
        tokio::select! {
            biased;
            () = &mut stop => return Ok(Ended::Interrupted),
            verdict = verdicts.recv() => match verdict {
                Some((number, judged)) => on_verdict(number, judged)?,
                None => break,
            },
        }
    }
    executing.join().unwrap_or_else(|panic| resume_unwind(panic))?;
    Ok(Ended::Finished)
}
