//! The twin of a run that has its verdict, within the same lease.
//!
//! A twin takes longer than its run, and the job may be cancelled or lost meanwhile. So the leader first gets a note of the verdict.
//! And why a twin was not compared is saved for good, so that must not be one machine's fault: a twin that is interrupted ends the
//! job as unfinished, and the run goes to another worker.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use seedbed_format::protocol::ProtocolError;
use seedbed_runner::{Build, Error, FailureAlarm, JudgedRun, Runner};

use super::slot::{not_started, raising_any_difference};
use crate::protocol::work::{Alarm, JobResult, Lease};

/// Gives a verdict its twin on `old`, or breaks with the result of a job that is to be tried again.
pub(super) fn give(
    runner: &mut Runner,
    lease: &Lease,
    old: &Build,
    judged: JudgedRun,
    alarm: impl Fn(Alarm),
) -> Result<ControlFlow<JobResult, JudgedRun>, Error> {
    Alarm::of_verdict(lease.job, &judged.verdict).into_iter().for_each(&alarm);
    let on_alarm = |log_hash| alarm(Alarm::new(lease.job, FailureAlarm { check: None, log_hash }));
    match raising_any_difference(runner, lease, &alarm, |runner| runner.try_twin(old, &judged, on_alarm)) {
        Ok(twinned) => Ok(Continue(twinned)),
        Err(
            error @ (Error::Unfinished(_)
            | Error::Protocol(_, ProtocolError::Malformed(_) | ProtocolError::Refused(_))),
        ) => Ok(match lease.is_twins_last_try {
            true => Continue(judged.not_compared(&error)),
            false => Break(JobResult::unfinished_twin(&error)),
        }),
        Err(Error::Protocol(path, error)) if path == old.path() => {
            Ok(Break(not_started("the last good build", &path, error)))
        }
        Err(error) => Err(error),
    }
}

/// The processor time of this thread so far. In a job that has a twin, nearly all of it goes into comparing the logs.
pub(super) fn own_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
