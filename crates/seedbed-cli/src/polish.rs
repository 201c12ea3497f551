//! The second stage of shrinking: each group's smallest example is polished.
//!
//! The result is a file of its own beside the run's, so no verdict, file or checksum changes. Polishing may begin while
//! verdicts still arrive, but only the final examples' results are used, unless an earlier one did not replay.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::FutureExt;
use futures_util::future::select_all;
use seedbed_format::Trace;
use seedbed_report::{GroupExample, Reporter};
use seedbed_runner::{Build, Cancel, Error, Options, Runner};
use tokio::sync::oneshot;

use crate::out::{OutFolder, save_as};

/// How often a sweep's examples are looked at. Its first ones are soon replaced by smaller ones.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// It is `None` if the example needed no polishing.
type Polished = anyhow::Result<Option<(Trace, Build)>>;

/// All that the result of polishing depends on, and the number of its run.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Task {
    number: u64,
    file: PathBuf,
    is_leading: bool,
}

impl Task {
    fn of(example: &GroupExample) -> Option<Task> {
        Some(Task { number: example.number, file: example.file.clone()?, is_leading: example.is_leading })
    }
}

/// A task that is under way. Dropping it stops it.
struct Job {
    result: oneshot::Receiver<Polished>,
    cancel: Cancel,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}

/// Polishes the examples of one report.
pub struct Polisher {
    cores: NonZeroUsize,
    polish: fn(&Task, Cancel) -> Polished,
    running: BTreeMap<Task, Job>,
    done: BTreeMap<Task, Polished>,
    /// The runs that did not replay, and that the report has been told of.
    reported: BTreeSet<u64>,
    reviewed_at: Instant,
}

impl Polisher {
    pub fn new(cores: NonZeroUsize) -> Self {
        Self {
            cores,
            polish,
            running: BTreeMap::new(),
            done: BTreeMap::new(),
            reported: BTreeSet::new(),
            reviewed_at: Instant::now(),
        }
    }

    /// Works ahead on the examples so far. Call it as verdicts arrive.
    pub fn anticipate(&mut self, reporter: &mut Reporter) {
        if self.reviewed_at.elapsed() >= REVIEW_INTERVAL {
            self.work_ahead(&Vec::from_iter(reporter.tally().examples().iter().filter_map(Task::of)));
            self.report_divergences(reporter);
            self.reviewed_at = Instant::now();
        }
    }

    /// Gives each example to the report, polished. One that does not replay counts as an audit that gave another hash.
    pub async fn finish(mut self, reporter: &mut Reporter, folder: &OutFolder) {
        reporter.polishing();
        let examples = reporter.tally().examples().into_iter().filter_map(|it| Some((Task::of(&it)?, it)));
        let (mut tasks, mut examples): (Vec<_>, Vec<_>) = examples.unzip();
        self.forget_setbacks();
        while let Some((index, Task { file, .. }, polished)) = self.take_next(&mut tasks).await {
            let example = examples.remove(index);
            let Err(error) = save(reporter, folder, &example, &file, polished) else { continue };
            match is_divergence(&error) {
                true => reporter.example_diverged(&example, &error),
                false => reporter.left_unpolished(&example, &format!("{error:#}")),
            }
        }
        self.report_divergences(reporter);
    }

    /// A run that did not replay is not excused by a smaller example, or by Ctrl-C.
    fn report_divergences(&mut self, reporter: &mut Reporter) {
        for (Task { number, file, .. }, result) in &self.done {
            if let Err(error) = result
                && is_divergence(error)
                && self.reported.insert(*number)
            {
                reporter.mismatch(*number, &format!("replayed for polishing\n{error}\n{}", file.display()));
            }
        }
    }

    /// Half of the cores are left, since the sweep's workers may be on this machine.
    fn work_ahead(&mut self, wanted: &[Task]) {
        self.work_on(wanted, self.cores.get().div_ceil(2));
    }

    /// Stops the tasks that are not `wanted`, and starts the first of the others, until there are so many `jobs`.
    fn work_on(&mut self, wanted: &[Task], jobs: usize) {
        self.running.retain(|task, job| match Pin::new(&mut job.result).now_or_never() {
            Some(result) => {
                self.done.insert(task.clone(), result.expect("polishing does not panic"));
                false
            }
            None => wanted.contains(task),
        });
        self.done.retain(|task, result| wanted.contains(task) || result.as_ref().is_err_and(is_divergence));
        for task in wanted {
            if self.running.len() < jobs && !self.running.contains_key(task) && !self.done.contains_key(task)
            {
                let ((sender, result), cancel) = (oneshot::channel(), Cancel::default());
                self.running.insert(task.clone(), Job { result, cancel: cancel.clone() });
                // The runtime would wait for one of its own threads, even after Ctrl-C.
                let (polish, task) = (self.polish, task.clone());
                thread::spawn(move || _ = sender.send(polish(&task, cancel)));
            }
        }
    }

    /// Lets the tasks that have failed be tried again, since the sweep may have left them too little of the machine.
    fn forget_setbacks(&mut self) {
        self.done.retain(|_, result| result.as_ref().err().is_none_or(is_divergence));
    }

    /// Waits until one of the `wanted` tasks is done, and removes it. Returns where it stood too.
    async fn take_next(&mut self, wanted: &mut Vec<Task>) -> Option<(usize, Task, Polished)> {
        while !wanted.is_empty() {
            self.work_on(wanted, self.cores.get());
            let mut places = wanted.iter().enumerate();
            if let Some((index, result)) = places.find_map(|(index, it)| Some((index, self.done.remove(it)?)))
            {
                return Some((index, wanted.remove(index), result));
            }
            let (result, index, _) = select_all(self.running.values_mut().map(|job| &mut job.result)).await;
            let task = self.running.keys().nth(index).expect("it was running").clone();
            self.running.remove(&task);
            self.done.insert(task, result.expect("polishing does not panic"));
        }
        None
    }
}

/// Polishes the examples of a report whose verdicts are all in, `jobs` at once.
pub async fn examples(reporter: &mut Reporter, folder: &OutFolder, jobs: NonZeroUsize) {
    Polisher::new(jobs).finish(reporter, folder).await
}

fn is_divergence(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::LogMismatch { .. }))
}

fn save(
    reporter: &mut Reporter,
    folder: &OutFolder,
    example: &GroupExample,
    file: &Path,
    polished: Polished,
) -> anyhow::Result<()> {
    let Some((trace, build)) = polished? else { return Ok(()) };
    let beside = file.with_extension(format!("polished.{}", Trace::EXTENSION));
    folder.will_write(&beside)?;
    save_as(&beside, &trace, &build)?;
    reporter.polished(example, &trace, &beside);
    Ok(())
}

fn polish(Task { file, is_leading, .. }: &Task, cancel: Cancel) -> Polished {
    let trace = Trace::read(file)?;
    if !trace.artifact().is_some_and(|artifact| artifact.is_unpolished()) {
        return Ok(None);
    }
    let build = Build::beside(file, &trace)?.context("its build is not beside it")?;
    let mut runner = Runner::start(&build, Options { cancel, ..Options::default() })?;
    let polish = if *is_leading { Runner::polish } else { Runner::polish_briefly };
    Ok(Some((polish(&mut runner, &trace)?, build)))
}

#[cfg(test)]
mod tests;
