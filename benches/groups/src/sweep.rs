//! One sweep with several defects on, and which of them each failure shows.

use anyhow::Result;
use seedbed_format::{Attempt, Conclusion, Failure, FailureSummary, Run, Strategy, Trace, Until, Which};
use seedbed_runner::{Build, Error, Options, Runner};
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// How much later a replay with one defect may fail than the schedule did with all of them.
const SLACK: Duration = Duration::from_secs(1);

pub struct Sweep<'a> {
    pub defects: &'a [String],
    pub runs: u64,
    pub nodes: u32,
}

/// A reported failure, with the defects that are to blame for it.
pub struct Blamed {
    pub seed: u64,
    pub summary: FailureSummary,
    /// Each of these is enough for the shrunk schedule to fail the same check.
    pub shrunk_shows: Vec<String>,
    /// Each of these is enough for the original schedule to have the very same failure. Replaying it is costly, so
    /// this is filled in only for a run's first failure.
    pub original_shows: Vec<String>,
}

impl Sweep<'_> {
    /// Every failure of every run.
    pub fn failures(&self, build: &Build, jobs: NonZeroUsize) -> Result<Vec<Blamed>> {
        let next_seed = AtomicU64::new(0);
        let work = || -> Result<Vec<Blamed>> {
            let mut runner = Runner::start(build, Options::default())?;
            let mut failures = Vec::new();
            let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Relaxed));
            for seed in seeds.take_while(|&seed| seed < self.runs) {
                let trace = runner.run(&self.run(seed, &self.defects.join(",")))?.trace;
                for (index, alone) in (0..).map_while(|index| trace.of_failure(index)).enumerate() {
                    failures.push(self.blame(&mut runner, &alone, index == 0)?);
                }
            }
            Ok(failures)
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..jobs.get()).map(|_| scope.spawn(work)).collect();
            let mut failures = Vec::new();
            for worker in workers {
                failures.extend(worker.join().expect("no worker panics")?);
            }
            Ok(failures)
        })
    }

    fn run(&self, seed: u64, defects: &str) -> Run {
        let parameters = [("nodes".into(), self.nodes.to_string()), ("defect".into(), defects.into())].into();
        Run { scenario: "network".into(), parameters, strategy: Strategy::default(), seed }
    }

    fn blame(&self, runner: &mut Runner, trace: &Trace, is_first: bool) -> Result<Blamed> {
        let artifact = trace.artifact().expect("the trace is of a failure");
        let same_check = |failure: &Failure| failure.check == artifact.shrunk.failure.check;
        let same_message = |failure: &Failure| failure.message == artifact.original.failure.message;
        Ok(Blamed {
            seed: trace.run.seed,
            summary: artifact.into(),
            shrunk_shows: self.enough_alone(runner, trace, Which::Shrunk, same_check)?,
            original_shows: if is_first {
                self.enough_alone(runner, trace, Which::Original, same_message)?
            } else {
                Vec::new()
            },
        })
    }

    /// The defects with each of which, alone, a schedule has a failure that `counts`.
    fn enough_alone(
        &self,
        runner: &mut Runner,
        trace: &Trace,
        which: Which,
        counts: impl Fn(&Failure) -> bool,
    ) -> Result<Vec<String>> {
        let (recorded, log) = runner.recorded(trace, which)?;
        let give_up_at = log.time + SLACK;
        let mut enough = Vec::new();
        for defect in self.defects {
            let run = self.run(trace.run.seed, defect);
            let attempt = Attempt { run, until: Until::End, give_up_at, ..recorded.clone() };
            match runner.attempt(&attempt, drop).map(|ending| ending.conclusion) {
                Ok(Conclusion::Failed(failures)) if failures.iter().any(&counts) => {
                    enough.push(defect.clone())
                }
                Ok(_) | Err(Error::Unfinished(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(enough)
    }
}
