//! What an attempt may use: the user's limits, those that a stored run had, and the extra that follows a failure.
//!
//! Once a check has failed, the time limit grows with the time used so far. That has a bound which does not depend on the
//! machine, so whoever executes a stored failure again can allow as much as its run did.

use std::time::Duration;

use seedbed_format::protocol::{Limits, Usage};
use seedbed_format::{Attempt, Evidence, RaisedLimits, Trace, Until, parse_duration};

use crate::{Error, Runner};

/// What a replay needs to hold one decision, index it and record it again.
const DECISION_BYTES: u64 = 512;

/// The memory for an attempt of a run that has this `limit`. A schedule, a survey and a log are seedbed's own needs, so a
/// run that fits must not lose its replay to them. The last two grow with the run, and get as much again as it has.
fn memory_for(attempt: &Attempt, limit: u64) -> u64 {
    let decisions = attempt.choices.schedule().map_or(0, |schedule| schedule.decisions.len() as u64);
    let description = if attempt.survey.is_some() || attempt.log.is_some() { limit } else { 0 };
    limit.saturating_add(decisions * DECISION_BYTES).saturating_add(description)
}

/// The limits that a run's attempts met. Releases up to 0.4.0 stored a lowered one only in these sentences.
fn limits_met(reasons: &[String]) -> RaisedLimits {
    let between = |before, after| {
        reasons.iter().filter_map(move |it| it.strip_prefix::<&str>(before)?.strip_suffix::<&str>(after))
    };
    let times =
        between("still running after ", " of processor time").chain(between("made no progress for ", ""));
    let sizes = between("needed more than ", " MiB of memory");
    RaisedLimits {
        time: times.filter_map(|it| parse_duration(it).ok()).min(),
        memory: sizes.filter_map(|it| it.parse::<u64>().ok()?.checked_mul(1 << 20)).min(),
    }
}

impl Runner {
    /// What the attempts have used since the last call, or since the latest run began.
    pub fn take_usage(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }

    /// The limits on an attempt.
    pub(crate) fn limits(&self, attempt: &Attempt) -> Limits {
        let scenario = &attempt.run.scenario;
        let time = self.options.wall_limit.or(self.stored_limits.time);
        Limits {
            cpu: self.time_limit(scenario).saturating_add(self.extra_cpu),
            stuck: time.unwrap_or(Limits::default().stuck),
            memory: memory_for(attempt, self.memory_limit()),
        }
    }

    /// The limits that a trace of this scenario must carry.
    pub(crate) fn raised_limits(&self, scenario: &str) -> RaisedLimits {
        let time = self.options.wall_limit.or(self.stored_limits.time);
        RaisedLimits::new(time.filter(|&time| time > self.usual_time_limit(scenario)), self.memory_limit())
    }

    /// The limits that the trace of a run that did not finish must carry, since lower ones may be the reason.
    pub(crate) fn unusual_limits(&self) -> RaisedLimits {
        RaisedLimits::raised_or_lowered(
            self.options.wall_limit.or(self.stored_limits.time),
            self.memory_limit(),
        )
    }

    fn memory_limit(&self) -> u64 {
        let is_chosen = |&own: &u64| self.options.is_memory_limit_chosen || own != Limits::default().memory;
        let own = Some(self.options.memory_limit).filter(is_chosen);
        own.max(self.stored_limits.memory).unwrap_or(self.options.memory_limit)
    }

    /// Raises the time limit for the attempts that follow a failure. A replay also has to load its schedule, so a run that
    /// barely met the limit needs a longer one.
    pub(crate) fn extend_time_limit(&mut self, scenario: &str) {
        self.extra_cpu = self.extra_after(self.usage.cpu).min(self.extra_for_confirming(scenario));
    }

    /// The extra time once attempts have used this much. A hang takes time to recognise, however short the limit is.
    fn extra_after(&self, used: Duration) -> Duration {
        used.saturating_mul(2).saturating_add(self.options.shortest_hang * 5 / 4)
    }

    /// The most extra time that a run gets to go on past its first failure.
    fn extra_for_going_on(&self, scenario: &str) -> Duration {
        self.extra_after(self.time_limit(scenario))
    }

    /// The most extra time that any attempt gets.
    pub(crate) fn extra_for_confirming(&self, scenario: &str) -> Duration {
        let both_limits = self.time_limit(scenario).saturating_mul(2);
        self.extra_after(both_limits.saturating_add(self.extra_for_going_on(scenario)))
    }

    pub(crate) fn time_limit(&self, scenario: &str) -> Duration {
        self.options.wall_limit.or(self.stored_limits.time).unwrap_or_else(|| self.usual_time_limit(scenario))
    }

    fn usual_time_limit(&self, scenario: &str) -> Duration {
        self.scenario(scenario).ok().and_then(|listing| listing.wall_limit).unwrap_or(Limits::default().cpu)
    }

    /// Prepares to execute a trace again exactly. The build must be its own, and gets all that the run was allowed.
    pub(crate) fn adopt(&mut self, trace: &Trace) -> Result<(), Error> {
        let (expected, found) = (trace.build, self.build.digest());
        if expected != found {
            return Err(Error::WrongBuild { expected, found });
        }
        self.stored_limits = trace.limits;
        if let Evidence::Inconclusive(reasons) = &trace.evidence {
            let (met, usual) = (limits_met(reasons), self.usual_time_limit(&trace.run.scenario));
            self.stored_limits = RaisedLimits {
                time: trace.limits.time.or(met.time.filter(|&it| it < usual.min(Limits::default().stuck))),
                memory: trace.limits.memory.or(met.memory.filter(|&it| it < Limits::default().memory)),
            };
        }
        let has_failed = trace.artifact().is_some();
        self.extra_cpu =
            if has_failed { self.extra_for_confirming(&trace.run.scenario) } else { Duration::ZERO };
        Ok(())
    }

    /// Prepares to try a trace's first failure on code that may have changed. That gets what the run was allowed up to
    /// the failure, and no more, since it may hang.
    pub(crate) fn adopt_limits(&mut self, trace: &Trace) {
        let is_later =
            trace.artifact().is_some_and(|artifact| artifact.original.until != Until::FirstFailure);
        self.stored_limits = trace.limits;
        self.extra_cpu = if is_later { self.extra_for_going_on(&trace.run.scenario) } else { Duration::ZERO };
    }
}
