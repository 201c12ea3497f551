//! The trials of one defect, strategy and size.
//!
//! A cell is one stream of seeds, and each catch ends a trial. Seeds run in parallel but are
//! counted in order, each with the processor time of its own attempt, so a trial costs what it
//! would on one core.

use anyhow::{Result, bail};
use seedbed_format::{Attempt, Choices, Conclusion, Run, Shrunk, Strategy, Which};
use seedbed_runner::{Build, Error, Options, Runner};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, mpsc};

/// A cell stops once this many of its trials have been capped.
const CAPPED_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Limits {
    #[arg(long, default_value_t = 20)]
    trials: usize,
    /// Core-seconds after which a trial stops, and counts as that many
    #[arg(long, default_value_t = 600.0)]
    cap: f64,
    /// Use another for figures than the one that tuning used
    #[arg(long, default_value_t = 1_000_000)]
    first_seed: u64,
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, Into::into))]
    pub jobs: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Cell {
    pub defect: String,
    pub strategy: Strategy,
    pub nodes: u32,
    pub trials: Vec<Trial>,
}

#[derive(Serialize, Deserialize)]
pub struct Trial {
    pub seconds: f64,
    /// `None` if the trial was capped.
    pub catch: Option<Catch>,
}

#[derive(Serialize, Deserialize)]
pub struct Catch {
    pub seed: u64,
    pub check: String,
    /// How many nodes the failure named.
    pub culprits: usize,
    pub shrinking: Option<Shrinking>,
}

#[derive(Serialize, Deserialize)]
pub struct Shrinking {
    /// Includes replaying both schedules.
    pub seconds: f64,
    pub shrunk: Shrunk,
    /// Whether the shrunk schedule fails with the defect off too, which would be a false alarm.
    pub fails_without_defect: bool,
}

impl Cell {
    pub fn measure(&mut self, build: &Build, limits: &Limits) -> Result<()> {
        let (next_seed, options) = (&AtomicU64::new(limits.first_seed), &Options::default());
        let (results, received) = mpsc::channel();
        let cell = &*self;
        let trials = std::thread::scope(|scope| {
            for results in vec![results; limits.jobs] {
                scope.spawn(move || {
                    let mut runner = Runner::start(build, options.clone()).expect("the build starts");
                    loop {
                        let seed = next_seed.fetch_add(1, Relaxed);
                        if results.send((seed, cell.try_seed(&mut runner, seed))).is_err() {
                            break;
                        }
                    }
                });
            }
            let trials = count(received, limits);
            options.cancel.cancel();
            trials
        });
        self.trials = trials?;
        Ok(())
    }

    /// Shrinks the failure that ended each trial.
    pub fn shrink_catches(&mut self, build: &Build, jobs: usize) -> Result<()> {
        let mut trials = std::mem::take(&mut self.trials);
        let catches = Mutex::new(trials.iter_mut().filter_map(|trial| trial.catch.as_mut()));
        let work = || -> Result<()> {
            let mut runner = Runner::start(build, Options::default())?;
            while let Some(catch) = { catches.lock().expect("no holder panics").next() } {
                catch.shrinking = Some(self.shrink(&mut runner, &self.run(catch.seed, &self.defect))?);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("no worker panics"))
        })?;
        self.trials = trials;
        Ok(())
    }

    fn run(&self, seed: u64, defect: &str) -> Run {
        let parameters = [("nodes".into(), self.nodes.to_string()), ("defect".into(), defect.into())].into();
        Run { scenario: "network".into(), parameters, strategy: self.strategy, seed }
    }

    fn try_seed(&self, runner: &mut Runner, seed: u64) -> Result<Trial> {
        let (run, before) = (self.run(seed, &self.defect), runner.cpu());
        let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop);
        let seconds = (runner.cpu() - before).as_secs_f64();
        let failure = match ending.map(|ending| ending.conclusion) {
            Ok(Conclusion::Failed(failures)) => failures.first().clone(),
            Ok(_) | Err(Error::Unfinished(_)) => return Ok(Trial { seconds, catch: None }),
            Err(error) => return Err(error.into()),
        };
        let catch = Catch { seed, check: failure.check, culprits: failure.nodes.len(), shrinking: None };
        Ok(Trial { seconds, catch: Some(catch) })
    }

    fn shrink(&self, runner: &mut Runner, run: &Run) -> Result<Shrinking> {
        let judged = runner.try_run(run)?;
        let Some(failure) = judged.verdict.failure().cloned() else {
            bail!("seed {} failed once and then ended as {}", run.seed, judged.verdict.outcome)
        };
        let (shrunk, _) = runner.recorded(&judged.trace, Which::Shrunk)?;
        let fixed = Attempt { run: self.run(run.seed, "none"), ..shrunk };
        Ok(Shrinking {
            seconds: judged.verdict.shrink_cpu.as_secs_f64(),
            shrunk: failure.shrunk.expect("no failure is known"),
            fails_without_defect: runner.attempt(&fixed, drop)?.conclusion != Conclusion::Passed,
        })
    }
}

/// Cuts the stream of seeds into trials.
fn count(received: mpsc::Receiver<(u64, Result<Trial>)>, limits: &Limits) -> Result<Vec<Trial>> {
    let (mut early, mut trials, mut seconds) = (BTreeMap::new(), Vec::<Trial>::new(), 0.0);
    for seed in limits.first_seed.. {
        while !early.contains_key(&seed) {
            early.extend([received.recv()?]);
        }
        let run = early.remove(&seed).expect("it has arrived")?;
        seconds += run.seconds;
        if seconds > limits.cap {
            trials.push(Trial { seconds: limits.cap, catch: None });
        } else if run.catch.is_some() {
            trials.push(Trial { seconds, ..run });
        } else {
            continue;
        }
        seconds = 0.0;
        if trials.len() == limits.trials
            || trials.iter().filter(|trial| trial.catch.is_none()).count() == CAPPED_MAX
        {
            break;
        }
    }
    Ok(trials)
}
