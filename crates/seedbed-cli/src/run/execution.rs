//! Executing a plan on this machine, and reporting on it however that ends.

use std::panic::resume_unwind;
use std::pin::pin;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{FusedFuture, OptionFuture};
use seedbed_format::{Plan, RunOutcome, Trace};
use seedbed_report::{Audits, Reporter, Saved, difference};
use seedbed_runner::{Audit, Build, Error, Failing, Finding, Jobs, JudgedRun, Options, RunNews};
use tokio::sync::mpsc;

use crate::early;
use crate::exit::{Interrupted, after_report};
use crate::explain::Explainer;
use crate::fleet::stop_signal;
use crate::kept::KeptTrials;
use crate::out::OutFolder;
use crate::twin::Examples;

/// How often the virtual times of long runs are shown. Each of them has reported at least once in this time.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// How long a signal may take to get here from the thread that listens for it.
const SIGNAL_DELAY_MAX: Duration = Duration::from_secs(1);

/// A plan that has been checked, and all that it needs.
pub struct Execution<'a> {
    pub jobs: Jobs,
    pub options: Options,
    pub plan: Plan,
    pub build: &'a Build,
    pub folder: &'a OutFolder,
    /// The regressions of a suite.
    pub kept: Option<KeptTrials<'a>>,
    /// Whether the user asked for each run of the plan. With `--for` alone, it has as many seeds as there may be time for.
    pub is_bounded: bool,
    pub json: bool,
    /// Whether passes get files too.
    pub traces: bool,
}

impl Execution<'_> {
    /// Executes the plan, writes the reports, and returns the exit status.
    pub fn report(mut self, mut reporter: Reporter) -> anyhow::Result<ExitCode> {
        let (uncalled, planned, mut has_failed_fast) =
            (self.options.uncalled.clone(), self.plan.len(), false);
        let (stopping, Self { build, folder, traces, .. }) = (self.jobs.clone(), &self);
        let (build, folder, traces) = (*build, *folder, *traces);
        let ended = execute_until_stopped(&mut self, &mut reporter, |reporter, number, judged| {
            let JudgedRun { verdict, trace, unfinished, .. } = &judged;
            has_failed_fast |= stopping.stops_at(number, &judged);
            unfinished.iter().for_each(|reason| reporter.unfinished(number, reason));
            let wanted = traces || verdict.outcome != RunOutcome::Pass;
            let file = wanted.then(|| folder.save(&judged, build)).transpose();
            // A verdict counts even if its file cannot be written.
            let artifact = file.as_ref().ok().and_then(Option::as_deref);
            let saved = Saved { number, run: &trace.run, verdict, artifact };
            reporter.new_failures(saved).and(reporter.verdict(saved))?;
            if let (Some(file), RunOutcome::Pass) = (file?, verdict.outcome) {
                reporter.say(&format!("PASS seed {}: {}", trace.run.seed, file.display()));
            }
            Ok(())
        });
        self.kept.iter().for_each(|kept| kept.add_to(&mut reporter));
        let is_blank = reporter.tally().totals().done() == 0 && reporter.tally().failing().is_empty();
        let is_blank = is_blank && self.kept.as_ref().is_none_or(|kept| !kept.has_faults());
        let ended = if is_blank { Ok(ended?) } else { ended };
        match &ended {
            Err(error) => reporter.fail(error),
            Ok(Ended::Interrupted) if reporter.tally().totals().done() == planned => {
                reporter.fail(&"interrupted")
            }
            Ok(_) => {}
        }
        if matches!(ended, Ok(Ended::Finished)) {
            // With fewer jobs, the seeds behind the one that stopped it would not have started.
            reporter.forget_failing();
        }
        if (!matches!(ended, Ok(Ended::Finished)) || has_failed_fast)
            && reporter.tally().totals().done() < planned
        {
            reporter.stop_early(match ended {
                Ok(Ended::Finished) => "--fail-fast stopped at a run that did not pass",
                Ok(Ended::Interrupted) => "the command was interrupted",
                Err(_) => "the command ended with an error",
            });
        }
        if self.is_bounded && matches!(ended, Ok(Ended::Finished)) && !has_failed_fast {
            reporter.not_started(planned - reporter.tally().totals().done());
        }
        uncalled.warnings().iter().for_each(|warning| reporter.say(warning));
        if folder.for_reports().is_none() {
            build.prune(folder.path());
        }
        let ended = ended.and_then(|ended| match ended {
            Ended::Finished => Ok(()),
            Ended::Interrupted => Err(Interrupted(String::new()).into()),
        });
        Ok(after_report(ended, reporter))
    }
}

enum Ended {
    Finished,
    Interrupted,
}

/// Like [`Jobs::execute`], beside the trials of the `kept` regressions. It then polishes the examples, and returns early on Ctrl-C or SIGTERM. Runs in progress then end with the process.
#[tokio::main(flavor = "current_thread")]
async fn execute_until_stopped(
    Execution { jobs, options, plan, build, folder, kept, json, .. }: &mut Execution<'_>,
    reporter: &mut Reporter,
    mut on_verdict: impl FnMut(&mut Reporter, u64, JudgedRun) -> anyhow::Result<()>,
) -> anyhow::Result<Ended> {
    let (jobs, build, folder, is_suite) = (jobs.clone(), *build, *folder, kept.is_some());
    let mut trials = pin!(OptionFuture::from(kept.as_mut().map(|kept| kept.follow(*json).fuse())));
    let mut stop = pin!(stop_signal()?);
    let (sender, mut news) = mpsc::channel(jobs.count.get());
    let send = move |number, news| sender.blocking_send((number, news)).map_err(|_| Error::Cancelled);
    let (progress, long_runs) = std::sync::mpsc::channel();
    let options = Options { progress: Some(progress), ..options.clone() };
    let mut ticks = tokio::time::interval(PROGRESS_INTERVAL);
    let (count, digest, time_limit) = (jobs.count, build.digest(), jobs.time_limit);
    let mut explainer = Explainer::on_idle_cores(folder, count, plan.len());
    let builds = jobs.against.clone().map(|old| (folder, [old, build.clone()]));
    let mut examples = Examples::new(builds.ok_or_else(|| "there is no --against".into()), &options);
    let executing = thread::spawn({
        let (build, plan) = (build.clone(), plan.clone());
        move || jobs.execute_with_news(&build, &options, &plan, send)
    });
    let mut audits = Audits::default();
    let mut tell = |reporter: &mut Reporter, number, news| {
        match news {
            RunNews::Failing(Failing { unshrunk: Some(trace), .. }) | RunNews::Caught(trace) => {
                let save = || folder.save(&JudgedRun::from(Trace::clone(&trace)), build);
                early::report(reporter, number, &trace, save)?;
            }
            RunNews::Failing(Failing { check, unshrunk: None }) => reporter.failing(
                number,
                &plan.run(number).expect("only planned runs are executed"),
                &check,
                None,
            ),
            RunNews::Queued => reporter.queued(number),
            RunNews::Audited(audit) => report_audit(reporter, number, audit, &mut audits),
            RunNews::Twin(_) | RunNews::Judged(_) => {}
        }
        anyhow::Ok(())
    };
    let is_interrupted = loop {
        tokio::select! {
            biased;
            () = &mut stop => break true,
            example = examples.next() => examples.report(reporter, example)?,
            Some(tried) = &mut trials, if !trials.is_terminated() => tried?,
            _ = ticks.tick() => {
                reporter.long_runs(&long_runs.try_iter().collect());
                explainer.iter_mut().for_each(|explainer| explainer.advance(reporter));
                if is_suite {
                    reporter.update_reports();
                }
            }
            news = news.recv() => {
                let reported = match news {
                    Some((number, RunNews::Judged(judged))) => on_verdict(reporter, number, *judged),
                    Some((number, RunNews::Twin(twin))) => {
                        reporter.twin(number, &plan.run(number).expect("only planned runs are executed"), &twin);
                        Ok(examples.start(reporter)?)
                    }
                    Some((number, other)) => tell(reporter, number, other),
                    None => break false,
                };
                match reported {
                    // The signal also ends a write to a stalled reader, and the reports are still due.
                    Err(_) if stop.as_mut().now_or_never().is_some() => break true,
                    reported => reported?,
                }
            }
        }
    };
    if is_interrupted {
        news.close();
        while let Ok((number, unread)) = news.try_recv() {
            // The interruption is the error to show.
            _ = tell(reporter, number, unread);
        }
        return Ok(Ended::Interrupted);
    }
    drop(explainer);
    let executed = executing.join().unwrap_or_else(|panic| resume_unwind(panic));
    // Ctrl-C reaches the builds too, and one's death can be heard of before the signal.
    if executed.is_err() && tokio::time::timeout(SIGNAL_DELAY_MAX, &mut stop).await.is_ok() {
        return Ok(Ended::Interrupted);
    }
    executed?;
    let last_work = async {
        if !trials.is_terminated() {
            trials.await.transpose()?;
        }
        crate::polish::examples(reporter, folder, digest, count, time_limit).await;
        anyhow::Ok(examples.finish(reporter).await?)
    };
    tokio::select! {
        biased;
        () = stop => Ok(Ended::Interrupted),
        finished = last_work => finished.map(|()| Ended::Finished),
    }
}

/// Adds one audit to the `total`, and tells the report.
fn report_audit(reporter: &mut Reporter, number: u64, audit: Audit, total: &mut Audits) {
    audit.unfinished.iter().for_each(|reason| reporter.unfinished(number, &format!("its audit: {reason}")));
    total.cpu += audit.cpu;
    *if matches!(audit.finding, Finding::Abandoned) { &mut total.abandoned } else { &mut total.done } += 1;
    if let Finding::Mismatch(divergence) = audit.finding {
        let difference = divergence.as_deref().map(difference);
        let difference = difference.as_deref().unwrap_or("a try that did not finish had another log");
        reporter.mismatch(number, &format!("repeated on this machine\n{difference}"));
    }
    reporter.audits(*total);
}
