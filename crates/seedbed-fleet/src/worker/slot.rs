//! A thread that executes one job at a time, in the sandbox.
//!
//! Every task gets exactly one answer, whatever goes wrong. The build stays running between tasks, since
//! starting it costs more than a short run.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use nix::sys::signal::Signal;
use seedbed_format::Trace;
use seedbed_format::protocol::{ProtocolError, Usage};
use seedbed_runner::{Cancel, Dispute, Error, Failing, FailureAlarm, Options, Runner, Triage, Tried};

use super::disk_watch::Disk;
use super::local_builds::ReadyBuild;
use super::twin;
use crate::builds::{Glibc, GlibcTooOld};
use crate::protocol::early::EarlyFile;
use crate::protocol::work::{Alarm, AuditStage, JobResult, Lease, TRACE_BYTES_MAX, add_twin, cut_to_fit};

/// An idle slot stops its build after this long, which lets the cache evict it.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// How long a cancelled attempt goes on. One that ended while the worker was paused is read meanwhile.
const CANCEL_DELAY: Duration = Duration::from_millis(200);

/// The handle of a slot's thread. Dropping it ends the attempt in progress and then the thread.
pub(super) struct Slot {
    tasks: mpsc::Sender<SlotTask>,
    cancel: Arc<Cancel>,
    /// That of the attempt which was interrupted last, and may not have ended yet.
    interrupted: Arc<Cancel>,
}

/// What a task has to say before its result.
pub(super) enum Notice {
    Alarm(Alarm),
    File(EarlyFile),
}

struct SlotTask {
    lease: Lease,
    executable: Arc<ReadyBuild>,
    against: Option<Arc<ReadyBuild>>,
    cancel: Arc<Cancel>,
}

impl Slot {
    /// Starts a thread that starts each build with these `options`, apart from the limits, and passes each result to `done`,
    /// which may answer with another lease for the same build. A run that fails or diverges first gives notice to `tell`.
    pub fn new(
        options: Options,
        disk: Arc<Disk>,
        tell: impl Fn(Notice) + Send + 'static,
        done: impl Fn(JobResult) -> Option<Lease> + Send + 'static,
    ) -> Self {
        let (tasks, inbox) = mpsc::channel::<SlotTask>();
        std::thread::spawn(move || {
            // The signals that stop a worker may go to its whole group or service, and a build that died of one would
            // use a try. Builds inherit this, and finish or end with the worker.
            (Signal::SIGTERM | Signal::SIGINT).thread_block().expect("these signals can be blocked");
            let mut started = None;
            loop {
                match inbox.recv_timeout(IDLE_MAX) {
                    Ok(mut task) => loop {
                        let result = disk.watching(|| execute(&mut started, &task, &options, &tell));
                        let Some(next) = done(result) else { break };
                        task.lease = next;
                    },
                    Err(mpsc::RecvTimeoutError::Timeout) => started = None,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        Self { tasks, cancel: Arc::default(), interrupted: Arc::default() }
    }

    pub fn start(&self, lease: Lease, executable: Arc<ReadyBuild>, against: Option<Arc<ReadyBuild>>) {
        let task = SlotTask { lease, executable, against, cancel: self.cancel.clone() };
        self.tasks.send(task).expect("a slot's thread outlives its handle");
    }

    /// Ends the attempt in progress, which then answers as unfinished unless it has its result.
    pub fn interrupt(&mut self) {
        let cancel = std::mem::take(&mut self.cancel);
        self.interrupted = cancel.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CANCEL_DELAY).await;
            cancel.cancel();
        });
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.cancel.cancel();
        self.interrupted.cancel();
    }
}

/// A running build, and what it was started with.
struct Started {
    runner: Runner,
    executable: Arc<ReadyBuild>,
    /// The last good build, if the runner may have started that too.
    against: Option<Arc<ReadyBuild>>,
    cancel: Arc<Cancel>,
    limits: (Option<Duration>, u64),
}

impl Started {
    fn new(SlotTask { lease, executable, cancel, .. }: &SlotTask, options: &Options) -> Result<Self, Error> {
        let limits @ (wall_limit, memory_limit) = limits_of(lease);
        let options = Options { wall_limit, memory_limit, cancel: Cancel::clone(cancel), ..options.clone() };
        let runner = Runner::start(&executable.build, options)?;
        Ok(Self { runner, executable: executable.clone(), against: None, cancel: cancel.clone(), limits })
    }

    fn suits(&self, task: &SlotTask) -> bool {
        Arc::ptr_eq(&self.executable, &task.executable)
            && self.against.iter().zip(&task.against).all(|(own, wanted)| Arc::ptr_eq(own, wanted))
            && Arc::ptr_eq(&self.cancel, &task.cancel)
            && self.limits == limits_of(&task.lease)
    }
}

/// The limits are the sweep's and not the worker's, so that a machine's size never decides a verdict.
fn limits_of(lease: &Lease) -> (Option<Duration>, u64) {
    (lease.wall_limit, lease.memory_limit)
}

fn execute(
    kept: &mut Option<Started>,
    task: &SlotTask,
    options: &Options,
    tell: impl Fn(Notice),
) -> JobResult {
    let alarm = |alarm| tell(Notice::Alarm(alarm));
    let [mut usage, mut twin_usage] = [Usage::default(); 2];
    let began = task.against.is_some().then(twin::own_time);
    let attempt = || {
        let mut started = match kept.take().filter(|started| started.suits(task)) {
            Some(started) => started,
            None => Started::new(task, options)?,
        };
        started.runner.set_known(task.lease.known.clone());
        started.runner.set_ranges(task.lease.ranges.clone());
        let result = started.runner.proving(task.lease.proves, |runner| match &task.lease.audited {
            Some(AuditStage::Trace(saved)) => audit(runner, saved, &task.lease, alarm),
            Some(AuditStage::Dispute(dispute)) => {
                let dispute = runner.continue_dispute(&task.lease.run, Dispute::clone(dispute));
                dispute.map(|dispute| JobResult::Disputed(dispute.into()))
            }
            None => run(runner, &task.lease, task.against.as_deref(), &tell),
        });
        started.against = task.against.clone().or(started.against);
        (usage, twin_usage) = (started.runner.take_usage(), started.runner.take_twin_usage());
        // A sweep of a build that is too old has every try refused, and must not start it for each.
        if result
            .as_ref()
            .map_or_else(|error| matches!(error, Error::Input(_)), |it| it.why_unfinished().is_none())
        {
            *kept = Some(started);
        }
        result.map_err(|error| match error {
            // The build has started, and would say the same on any worker of this release.
            Error::Protocol(_, error @ (ProtocolError::Malformed(_) | ProtocolError::Refused(_))) => {
                Error::unfinished(format!("the worker cannot use the build: {error}"))
            }
            other => other,
        })
    };
    // A build's answers are a submitter's input, and must not be able to take a slot out of service.
    let result = match catch_unwind(AssertUnwindSafe(attempt)) {
        Ok(Ok(result)) => result,
        Ok(Err(Error::Unfinished(reason))) => JobResult::unfinished(reason, true),
        Ok(Err(error @ (Error::NoScenario(_) | Error::Input(_)))) => JobResult::unfinished(error, true),
        Ok(Err(Error::Protocol(path, error))) => not_started("the build", &path, error),
        Ok(Err(error)) => JobResult::unfinished(error, false),
        Err(_) => JobResult::unfinished("the runner panicked; the worker's log has the message", true),
    };
    twin_usage.cpu += began.map_or(Duration::ZERO, |began| twin::own_time().saturating_sub(began));
    result.having_used(usage, twin_usage)
}

/// Blames this machine for a build that did not start, if it is certainly at fault.
pub(super) fn not_started(name: &str, build: &Path, error: ProtocolError) -> JobResult {
    if let Err(denied) = rustix::fs::access(build, rustix::fs::Access::EXEC_OK) {
        return JobResult::unfinished(
            format!("the worker cannot execute {}: {denied}", build.display()),
            false,
        );
    }
    let needed = std::fs::read(build).ok().and_then(|executable| Glibc::needed_by(&executable));
    let reason = match (GlibcTooOld::check(needed, Glibc::of_this_machine()), error) {
        (Err(too_old), _) => return JobResult::unfinished(too_old, false),
        // The submitter has started this build, so it is one.
        (Ok(()), ProtocolError::NotABuild) => {
            format!("{name} did not start; the worker's log may say why, such as a missing shared library")
        }
        (Ok(()), error) => format!("{name} did not start: {error}"),
    };
    JobResult::NotStarted { id: fastrand::u64(..), reason }
}

fn run(
    runner: &mut Runner,
    lease: &Lease,
    old: Option<&ReadyBuild>,
    tell: impl Fn(Notice),
) -> Result<JobResult, Error> {
    let alarm = |alarm| tell(Notice::Alarm(alarm));
    let on_shrunk = &|trace: Trace| {
        EarlyFile::new(lease.job.sweep, lease.job.run, &trace).into_iter().map(Notice::File).for_each(&tell)
    };
    let on_unshrunk = &|failing: Failing| failing.unshrunk.into_iter().for_each(|trace| on_shrunk(*trace));
    let triage = Triage { may_wait: &|| lease.may_wait, on_unshrunk, on_shrunk };
    let raise = |seen: &FailureAlarm, later| alarm(Alarm { later, ..Alarm::new(lease.job, seen.clone()) });
    let tell_pass = |log_hash| alarm(Alarm::of_pass(lease.job, log_hash));
    let mut judged = if lease.job.is_audit() {
        // An audit is made only for its log. A failure is audited once it has its verdict.
        let judged = match runner.try_run_unless_it_fails(&lease.run, raise, tell_pass) {
            Err(Error::Unconfirmed(..)) => return Ok(JobResult::Later(Usage::default())),
            judged => judged?,
        };
        raising_any_difference(runner, lease, alarm, |runner| runner.check_unshared(judged))?
    } else {
        // The log of a run is told apart from its verdict only if that does not follow at once.
        let mut untold = None;
        let tried = runner.try_run_with_notices(&lease.run, raise, |hash| untold = Some(hash), Some(triage));
        match tried.inspect_err(|_| untold.into_iter().for_each(tell_pass))? {
            Tried::Judged(judged) => *judged,
            Tried::Postponed(postponed) => return Ok(JobResult::Later(postponed.usage)),
        }
    };
    judged.verdict.shrink_cpu += lease.earlier_cpu;
    if let Some(old) = old {
        judged = match twin::give(runner, lease, &old.build, judged, alarm)? {
            ControlFlow::Continue(judged) => judged,
            ControlFlow::Break(unfinished) => return Ok(unfinished),
        };
    }
    let twin = judged.verdict.twin.take();
    let (outcome, size) = (judged.verdict.outcome, seedbed_format::Trace::size_of(&judged.file));
    if size > TRACE_BYTES_MAX {
        let reason = format!(
            "its outcome was `{outcome}`, but its file has {size} bytes and the limit is {TRACE_BYTES_MAX}"
        );
        return Err(Error::unfinished(reason));
    }
    cut_to_fit(&mut judged.verdict);
    twin.into_iter().for_each(|twin| add_twin(&mut judged.verdict, twin));
    Ok(JobResult::verdict(judged.verdict, judged.file))
}

fn audit(
    runner: &mut Runner,
    saved: &[u8],
    lease: &Lease,
    alarm: impl Fn(Alarm),
) -> Result<JobResult, Error> {
    let saved = Trace::decode(saved).map_err(|error| Error::Input(format!("the saved trace: {error}")))?;
    let dispute = raising_any_difference(runner, lease, &alarm, |runner| {
        runner.audit_with_alarm(&saved, |seen| alarm(Alarm::new(lease.job, seen.clone())))
    })?;
    Ok(dispute.map_or(JobResult::matched(), |dispute| JobResult::Disputed(dispute.into())))
}

/// Unlike a report, an alarm outlives this process and the cancellation of its job.
pub(super) fn raising_any_difference<T>(
    runner: &mut Runner,
    lease: &Lease,
    alarm: impl Fn(Alarm),
    compare: impl FnOnce(&mut Runner) -> T,
) -> T {
    let (result, other_log) = runner.noting_differences(compare);
    if let Some(log_hash) = other_log {
        alarm(Alarm::new(lease.job, FailureAlarm { check: None, log_hash }));
    }
    result
}
