//! Early notice of what a try finds, so that one that is lost or comes second hides none of it.
//!
//! A failure is raised when the build sends it, and not when its attempt ends, since the attempt may never end.

use seedbed_format::protocol::SentFailure;
use seedbed_format::{Digest, Run, Strategy, Trace, Until, Verdict};

use crate::error::Error;
use crate::tries::{FailureAlarm, LaterFailure};
use crate::unshrunk::Failing;

/// The alarms of one try.
pub(crate) struct Alarms<'a> {
    raise: &'a mut dyn FnMut(&FailureAlarm, Vec<LaterFailure>),
    /// Gets the try's first unshrunk file, if that is wanted.
    on_unshrunk: Option<&'a dyn Fn(Failing)>,
    /// That of the first failure.
    first: Option<FailureAlarm>,
    /// The distinct failures so far.
    raised: Vec<LaterFailure>,
    /// Whether the try leaves its failures unconfirmed.
    ends_the_try: bool,
}

impl<'a> Alarms<'a> {
    pub fn new(raise: &'a mut dyn FnMut(&FailureAlarm, Vec<LaterFailure>)) -> Self {
        Self { raise, on_unshrunk: None, first: None, raised: Vec::new(), ends_the_try: false }
    }

    pub fn ending_the_try(self) -> Self {
        Self { ends_the_try: true, ..self }
    }

    /// Checks that the try is to replay and shrink the failures of `run`.
    pub fn check_goes_on(&self, run: &Run) -> Result<(), Error> {
        let last_word = self.first.clone().filter(|_| self.ends_the_try);
        last_word.map_or(Ok(()), |alarm| Err(Error::Unconfirmed(run.seed, alarm)))
    }

    pub fn with_unshrunk(self, on_unshrunk: Option<&'a dyn Fn(Failing)>) -> Self {
        Self { on_unshrunk, ..self }
    }

    /// Passes on the file that `make` gives, unless none is wanted or the try has given one.
    pub fn offer_unshrunk(&mut self, make: impl FnOnce() -> Option<Failing>) {
        if let Some(on_unshrunk) = self.on_unshrunk
            && let Some(failing) = make()
        {
            on_unshrunk(failing);
            self.on_unshrunk = None;
        }
    }

    pub fn first(&self) -> Option<&FailureAlarm> {
        self.first.as_ref()
    }

    /// Raises the alarm at the try's first failure, and again with each new check or cause.
    pub fn hear(&mut self, SentFailure { failure, log_hash }: &SentFailure) {
        if self.first.is_none() {
            let (check, log_hash) = (Some(failure.check.clone()), log_hash.unwrap_or_default());
            (self.raise)(self.first.insert(FailureAlarm { check, log_hash }), Vec::new());
            self.raised = LaterFailure::each_of([failure]);
        }
        self.raise_new(LaterFailure::each_of([failure]));
    }

    /// Hears the attempt whose failures a verdict will list one by one, so that two of one check and cause count as two.
    /// Those of a search may shrink into one group.
    pub fn hear_each(&mut self) -> impl FnMut(&SentFailure) {
        let mut failures = Vec::new();
        move |sent| {
            if failures.is_empty() {
                self.hear(sent);
            }
            failures.push(sent.failure.clone());
            self.raise_new(LaterFailure::each_of(&failures));
        }
    }

    /// Raises it again with those of these failures that are new.
    pub fn raise_new(&mut self, failures: impl IntoIterator<Item = LaterFailure>) {
        let known = self.raised.len();
        for failure in failures {
            // No verdict lists so many failures, so one of those that were raised will contradict it.
            if !self.raised.contains(&failure) && self.raised.len() <= Until::FAILURES_MAX {
                self.raised.push(failure);
            }
        }
        if let Some(first) = self.first.as_ref().filter(|_| self.raised.len() > known) {
            (self.raise)(first, self.raised[known..].to_vec());
        }
    }

    /// Raises the alarm that an attempt with this hash and its repeat had different logs, and returns it.
    pub fn raise_difference(&mut self, log_hash: Digest) -> FailureAlarm {
        let alarm = FailureAlarm { check: None, log_hash };
        (self.raise)(&alarm, Vec::new());
        alarm
    }
}

/// Whether a repeat of a run has had a failure that its `trace` and `verdict` say it does not have.
pub(crate) fn contradicts(sent: &SentFailure, trace: &Trace, verdict: &Verdict) -> bool {
    let has_other_log = |hash| trace.artifacts().iter().all(|artifact| artifact.original.log.hash != hash);
    match sent.log_hash.filter(|_| trace.run.strategy != Strategy::Exhaustive) {
        _ if verdict.failures.is_empty() => true,
        Some(hash) => verdict.shortfall().is_none() && has_other_log(hash),
        None => LaterFailure::each_of([&sent.failure]).iter().any(|failure| failure.is_hidden_by(verdict)),
    }
}
