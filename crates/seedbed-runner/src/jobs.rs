//! The runs of a plan, several at a time, on this machine.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use seedbed_format::{KnownFailures, Plan};

use crate::build::Build;
use crate::error::Error;
use crate::judge::JudgedRun;
use crate::options::Options;
use crate::repeats::Repeats;
use crate::runner::Runner;
use crate::server::Cancel;
use crate::unshrunk::Failing;

/// What there is to tell of a run.
#[derive(Debug)]
pub enum RunNews {
    /// It has failed a check, and has no verdict yet.
    Failing(Failing),
    /// Its verdict, after which nothing more is told of it.
    Judged(Box<JudgedRun>),
}

/// How to work through a plan.
#[derive(Clone, Debug)]
pub struct Jobs {
    /// How many runs execute at once.
    pub count: NonZeroUsize,
    /// Whether to stop at the first run that does not pass. Verdicts then come in the plan's order,
    /// so that the run found is the same on every machine.
    pub fail_fast: bool,
    /// The failures at which `fail_fast` does not stop.
    pub known: KnownFailures,
    /// Whether to end with [`Error::Unconfirmed`] as soon as any run fails a check, and with [`Error::Unfinished`] as
    /// soon as one hangs. No failure is then replayed, shrunk or tried again, and `known` excuses none.
    pub stop_at_alarm: bool,
    /// No run starts after this long, except the first. Those that have started are finished.
    pub time_limit: Option<Duration>,
}

impl Jobs {
    /// Executes every run, this many at once.
    pub fn new(count: NonZeroUsize) -> Self {
        Self {
            count,
            fail_fast: false,
            known: KnownFailures::default(),
            stop_at_alarm: false,
            time_limit: None,
        }
    }

    /// Executes `plan`, and passes each run's index and verdict to `on_verdict`, on this thread.
    /// The first error, from either side, ends every run in progress. `options.cancel` is not used.
    pub fn execute<E: From<Error>>(
        &self,
        build: &Build,
        options: &Options,
        plan: &Plan,
        mut on_verdict: impl FnMut(u64, JudgedRun) -> Result<(), E>,
    ) -> Result<(), E> {
        self.execute_with_news(build, options, plan, |index, news| match news {
            RunNews::Failing(_) => Ok(()),
            RunNews::Judged(judged) => on_verdict(index, *judged),
        })
    }

    /// Like [`execute`](Self::execute), and passes on each failure as it happens, in no order.
    pub fn execute_with_news<E: From<Error>>(
        &self,
        build: &Build,
        options: &Options,
        plan: &Plan,
        mut on_news: impl FnMut(u64, RunNews) -> Result<(), E>,
    ) -> Result<(), E> {
        // With fewer runs than jobs, the runs share the cores that would be idle.
        let share =
            NonZeroUsize::new(self.count.get() / plan.len().max(1) as usize).unwrap_or(NonZeroUsize::MIN);
        let options =
            &Options { cancel: Cancel::default(), cores: options.cores.max(share), ..options.clone() };
        let (started, next) = (Instant::now(), &AtomicU64::new(0));
        let repeats = &Repeats::new(plan.len() < self.count.get() as u64);
        let (sender, results) = mpsc::sync_channel(self.count.get());

        let job = |sender: &mpsc::SyncSender<_>| {
            let mut runner = Runner::start(build, options.clone())?;
            loop {
                if self.time_limit.is_some_and(|limit| started.elapsed() >= limit)
                    && next.load(Ordering::Relaxed) > 0
                {
                    return Ok(());
                }
                let index = next.fetch_add(1, Ordering::Relaxed);
                let Some(run) = plan.run(index) else { return Ok(()) };
                runner.set_known(self.known.symptoms_for(&run.scenario));
                let judged = if self.stop_at_alarm {
                    // The collector cancels this try, and every other, once it has the error.
                    let judged = runner.try_run_with_alarm(&run, |alarm| {
                        _ = sender.send(Err(Error::Unconfirmed(run.seed, alarm.clone())));
                    })?;
                    repeats.check(&mut runner, index, judged, None)?
                } else {
                    let on_failing = |failing| _ = sender.send(Ok((index, Ok(RunNews::Failing(failing)))));
                    match repeats.run(&mut runner, index, &run, &on_failing) {
                        // An earlier seed may yet fail, and then this one would not have been run with one job.
                        Err(error) if self.fail_fast => {
                            next.store(plan.len(), Ordering::Relaxed);
                            return sender.send(Ok((index, Err(error)))).map_err(|_| Error::Cancelled);
                        }
                        other => other?,
                    }
                };
                runner.print_run(&judged.trace)?;
                if self.stops_at(&judged) {
                    next.store(plan.len(), Ordering::Relaxed);
                }
                sender.send(Ok((index, Ok(RunNews::Judged(judged.into()))))).map_err(|_| Error::Cancelled)?;
            }
        };
        let collect = move || {
            let mut early = BTreeMap::new();
            let mut delivered = 0;
            for result in results {
                let (index, news): (u64, Result<_, Error>) = result?;
                match news {
                    Ok(RunNews::Judged(judged)) => _ = early.insert(index, Ok(judged)),
                    Ok(failing) => on_news(index, failing)?,
                    Err(error) => _ = early.insert(index, Err(error)),
                }
                while let Some(first) =
                    early.first_entry().filter(|e| !self.fail_fast || *e.key() == delivered)
                {
                    let (index, judged) = first.remove_entry();
                    let judged = judged?;
                    let stop = self.stops_at(&judged);
                    on_news(index, RunNews::Judged(judged))?;
                    if stop {
                        return Ok(());
                    }
                    delivered += 1;
                }
            }
            Ok(())
        };

        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, self.count.get().min(plan.len() as usize)) {
                // A send fails only after the collector has returned, and then its result is no longer wanted.
                scope.spawn(move || {
                    job(&sender).or_else(|error: Error| sender.send(Err(error)).map_err(drop))
                });
            }
            let collected = collect();
            options.cancel.cancel();
            collected
        })
    }

    /// Whether no further run starts after this one.
    pub fn stops_at(&self, judged: &JudgedRun) -> bool {
        self.fail_fast && !self.known.accepts(&judged.trace.run.scenario, &judged.verdict)
    }
}
