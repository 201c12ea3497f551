//! Twin runs: one run is executed on the last good build too, and the two logs are compared.
//!
//! Their hashes are compared first. If those differ, both builds [stream](streams) what their nodes do, to the end. A run
//! is only said to be compared if one of the two has been done whole. `docs/internals/twins.md` states the rules.
//!
//! This finds the differences of one run. Whether one is a change is for the sweep to say, since a harmless edit that does
//! the same things in another order gives differences too.

mod example;
mod instants;
mod leaves;
mod likeness;
mod naming;
mod pairing;
mod parting;
mod salts;
mod streams;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeSet;

use seedbed_format::log::Executed;
use seedbed_format::protocol::{SentFailure, Usage};
use seedbed_format::{
    Attempt, Choices, Conclusion, Digest, Divergence, Ending, Evidence, Failure, NodeId, Run, RunOutcome,
    Strategy, Twin, Twins, Until, Verdict,
};

use self::leaves::Way;
use self::parting::Sighting;
use self::salts::Inquiries;
use self::streams::{Compared, in_old_build, is_outside_the_run, replay_of, side_by_side};
use crate::alarms::contradicts;
use crate::build::Build;
use crate::divergence::Execution;
use crate::error::{Error, unless_hopeless};
use crate::judge::JudgedRun;
use crate::options::Options;
use crate::runner::{On, Runner, decided};
use crate::tries::TRIES;

/// The most memory that comparing two logs takes in the runner's own process, besides that of two attempts at once.
pub const COMPARISON_BYTES: u64 = (2 * instants::WINDOW_BYTES + salts::PLACES_BYTES) as u64;

/// One in so many runs with equal logs, of up to so many events, is streamed all the same. That shows which families of
/// outputs such runs have, which an accepted difference may hide in the others.
const SAMPLE_ONE_IN: u8 = 8;
const SAMPLE_EVENTS_MAX: u64 = 100_000;

/// How many characters a reason may have.
const REASON_LENGTH_MAX: usize = 300;

/// Why a run has no comparison.
enum Stop {
    Error(Error),
    /// The new build has not repeated the run's own log.
    Diverged(Box<Divergence>),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl Runner {
    /// Gives the verdict of a run of this build its [twin](Verdict::twin) on `old`, in up to [`TRIES`] tries.
    ///
    /// This build executes the run again for that. If it then has another log, the verdict becomes `diverged`, which
    /// [`noting_differences`](Self::noting_differences) hears of. Nothing else that goes wrong changes the verdict.
    ///
    /// # Errors
    /// Only if the runner is cancelled. Whatever else goes wrong is the twin's reason.
    pub fn twin(&mut self, old: &Build, judged: JudgedRun) -> Result<JudgedRun, Error> {
        let mut tries = 1;
        loop {
            match self.try_twin(old, &judged, drop) {
                Err(Error::Cancelled) => return Err(Error::Cancelled),
                Err(_) if tries < TRIES => tries += 1,
                Err(error) => return Ok(judged.not_compared(&error)),
                twinned => return twinned,
            }
        }
    }

    /// One try of [`twin`](Self::twin). It calls `on_alarm` with the hash so far as soon as a check fails that did not in the run.
    ///
    /// # Errors
    /// If it is cancelled, or if another try or another machine might do better: an attempt was interrupted, or a build
    /// did not start. Any other error is the twin's reason.
    pub fn try_twin(
        &mut self,
        old: &Build,
        judged: &JudgedRun,
        mut on_alarm: impl FnMut(Digest),
    ) -> Result<JudgedRun, Error> {
        let outcome = judged.verdict.outcome;
        if !matches!(outcome, RunOutcome::Pass | RunOutcome::Fail) {
            return Ok(judged.clone().not_compared(&Error::Input(format!("its verdict is `{outcome}`"))));
        }
        let twins = self.with_runner_of(old, |new, old| Ok(new.compare_with(old, judged, &mut on_alarm)));
        let twin = match twins.map_err(Stop::from).flatten() {
            Ok(twins) => Twin::Compared(twins.into()),
            Err(Stop::Diverged(divergence)) => {
                let diverged = JudgedRun::from(self.trace(&judged.trace.run, Evidence::Diverged(divergence)));
                let Verdict { cpu, wall, shards, memory, counted_memory, coverage, .. } =
                    judged.verdict.clone();
                let verdict =
                    Verdict { cpu, wall, shards, memory, counted_memory, coverage, ..diverged.verdict };
                let why = Twin::NotCompared("this build did not repeat the run".into());
                return Ok(with_twin(JudgedRun { verdict, ..diverged }, why));
            }
            Err(Stop::Error(error)) if is_outside_the_run(&error) => return Err(error),
            Err(Stop::Error(Error::Unfinished(why))) if why.is_interruption => {
                return Err(Error::Unfinished(why));
            }
            Err(Stop::Error(error)) => return Ok(judged.clone().not_compared(&error)),
        };
        Ok(with_twin(judged.clone(), twin))
    }

    /// What twins have used on both builds since the last call, whether or not they finished. No other count includes that.
    pub fn take_twin_usage(&mut self) -> Usage {
        std::mem::take(&mut self.twin_usage)
    }

    /// Lends `work` this runner and one of `old`, which stays running for the next call. What they use is counted apart.
    fn with_runner_of<T>(
        &mut self,
        old: &Build,
        work: impl FnOnce(&mut Self, &mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut old = match self.of_old_build.take().filter(|kept| kept.build.digest() == old.digest()) {
            Some(kept) => kept,
            None => Box::new(Self::start(old, Options { progress: None, ..self.options.clone() })?),
        };
        old.stored_limits = self.stored_limits;
        let (usage, _) = (self.take_usage(), old.take_usage());
        let result = work(self, &mut old);
        [self.usage, old.usage].into_iter().for_each(|used| self.twin_usage.add(used));
        (self.usage, self.of_old_build) = (usage, Some(old));
        result
    }

    fn compare_with(
        &mut self,
        old: &mut Self,
        judged: &JudgedRun,
        on_alarm: &mut dyn FnMut(Digest),
    ) -> Result<Twins, Stop> {
        let JudgedRun { verdict, trace, .. } = judged;
        let run = &trace.run;
        old.check_is_recent()
            .and_then(|()| old.check_names(&run.scenario, run.parameters.keys()))
            .map_err(in_old_build)?;
        let twins = if run.strategy == Strategy::Exhaustive {
            let was = old.try_run(run).map_err(in_old_build)?;
            if was.trace.executed.is_none() || was.trace.executed != trace.executed {
                return Err(Error::Input(
                    "the two searches differ, and only sampled runs can show how".into(),
                )
                .into());
            }
            let measurements = [&was.verdict, verdict].map(|it| it.coverage.all_measurements(it.datagrams));
            Twins { measurements, is_whole: true, ..Twins::default() }
        } else {
            self.compare_attempts(old, judged, on_alarm)?
        };
        Ok(Twins { cpu: self.cpu() + old.cpu(), ..twins })
    }

    fn compare_attempts(
        &mut self,
        old: &mut Self,
        judged: &JudgedRun,
        on_alarm: &mut dyn FnMut(Digest),
    ) -> Result<Twins, Stop> {
        let run = &judged.trace.run;
        let was =
            old.execute(On::First, &old.whole(run), &mut drop).and_then(decided).map_err(in_old_build)?;
        let is = self.repeat_whole(judged, on_alarm)?;
        // Decisions that were made for another build disturb it less, so these come from each one's own.
        let twins = Twins {
            measurements: [&was, &is].map(|it| it.coverage.all_measurements(it.datagrams)),
            old_failures: failures(&was).iter().map(|it| it.signature().group()).collect(),
            ..Twins::default()
        };
        let has_deeds = was.rules == is.rules && old.has_deeds() && self.has_deeds();
        let is_equal =
            was.log_hash == is.log_hash && was.labels.zip(is.labels).is_none_or(|(was, is)| was == is);
        let is_sample = is.events <= SAMPLE_EVENTS_MAX && lot(run)[1].is_multiple_of(SAMPLE_ONE_IN);
        if is_equal && !(is_sample && has_deeds) {
            let outputs = 2 * is.labels.map_or(is.datagrams, |labels| labels.outputs);
            return Ok(Twins { outputs, compared: outputs, is_whole: true, ..twins });
        }
        if !has_deeds {
            let why = "the logs differ, and only builds of this release of seedbed can show how; compile the last good \
                       commit with this one";
            return Err(Error::Input(why.into()).into());
        }

        let own = [was, is];
        let (Compared { mut parting, endings }, attempts, inquiries) =
            self.under_same_decisions(old, run, &own)?;
        if attempts[1].choices == Choices::Strategy {
            self.check_repeats(run, Execution::new("the run", &attempts[1], &own[1]), &endings[1])?;
        }
        if attempts[0].choices == Choices::Strategy && endings[0].log_hash != own[0].log_hash {
            return Err(Error::Input("the last good build did not repeat the run".into()).into());
        }
        // No verdict tells of a check that fails only under the other build's decisions.
        let told =
            BTreeSet::from_iter([&endings[0], &own[1]].into_iter().flat_map(failures).map(|it| &it.check));
        for Failure { check, nodes, .. } in
            failures(&endings[1]).iter().filter(|it| !told.contains(&it.check))
        {
            let node = nodes.first().copied().unwrap_or(NodeId(0));
            let sighting = Sighting { time: endings[1].time, node, peer: None, index: endings[1].events };
            parting.note(sighting, "the other build's faults", [(format!("failure {check}"), Way::More)]);
        }
        let excused = inquiries.drawn([old, self], &attempts)?;
        Ok(Twins {
            differences: parting.differences(),
            is_whole: !parting.is_full,
            is_shuffled: parting.is_shuffled,
            excused,
            outputs: parting.outputs,
            compared: parting.compared,
            families: parting.families(),
            ..twins
        })
    }

    /// The attempt that executes `run` past any failures, and gives what a comparison of hashes needs.
    fn whole(&self, run: &Run) -> Attempt {
        Attempt {
            until: Until::End,
            wants_labels: self.has_deeds(),
            ..Attempt::new(run.clone(), Choices::Strategy)
        }
    }

    /// Executes a run again, which must have the log of its verdict.
    fn repeat_whole(
        &mut self,
        JudgedRun { verdict, trace, .. }: &JudgedRun,
        on_alarm: &mut dyn FnMut(Digest),
    ) -> Result<Ending, Stop> {
        let (attempt, mut other_failure) = (self.whole(&trace.run), None);
        let ending = self.execute_listening(On::First, &attempt, &mut |sent: &SentFailure| {
            if other_failure.is_none() && contradicts(sent, trace, verdict) {
                on_alarm(sent.log_hash.unwrap_or_default());
                other_failure = Some((sent.failure.check.clone(), sent.log_hash));
            }
        });
        let ending = match (ending, other_failure) {
            // Another try must not make that undone.
            (Err(Error::Unfinished(why)), Some((check, log_hash))) => {
                self.other_log = log_hash;
                return Err(Error::Input(format!(
                    "when it was repeated it failed `{check}`, and then {why}"
                ))
                .into());
            }
            (ending, _) => ending?,
        };
        let first = || trace.log().expect("a pass and a failure have a log");
        match (&trace.executed, ending.sightings.first()) {
            (Some(Executed::Continued { log, .. }), _) => {
                self.check_repeats(&trace.run, Execution::new("the run", &attempt, log.clone()), &ending)?;
            }
            // The verdict has no log of what came after its first failure.
            (_, Some(sighting))
                if verdict.outcome == RunOutcome::Fail && sighting.log.hash == first().hash => {}
            _ => {
                self.check_repeats(&trace.run, Execution::new("the run", &attempt, first().clone()), &ending)?
            }
        }
        Ok(decided(ending)?)
    }

    fn check_repeats(&mut self, run: &Run, first: Execution, again: &Ending) -> Result<(), Stop> {
        let again = Execution::new("its repeat beside the last good build", &self.whole(run), again);
        self.compare(&first, &again)?.map_or(Ok(()), |divergence| Err(Stop::Diverged(divergence)))
    }

    /// Compares the deeds of two builds whose `own` attempts had these endings. It gives the attempts that it has executed.
    ///
    /// The strategy aims at what is no output too, such as a write, and one other choice shifts all that follow. So if it
    /// decided otherwise for them, one follows the other's decisions. The seed says which one leads. Faults are then aimed
    /// both at what an edit adds and at what it removes.
    fn under_same_decisions(
        &mut self,
        old: &mut Self,
        run: &Run,
        own: &[Ending; 2],
    ) -> Result<(Compared, [Attempt; 2], Inquiries), Error> {
        let plain = [(); 2].map(|()| Attempt::new(run.clone(), Choices::Strategy));
        let mut compare = |attempts: [Attempt; 2]| {
            let mut inquiries = Inquiries::default();
            let Compared { parting, endings: [was, is] } =
                side_by_side([old, self], attempts.each_ref(), &mut |it| inquiries.ask(it))?;
            let endings = [decided(was).map_err(in_old_build)?, decided(is)?];
            Ok((Compared { parting, endings }, attempts, inquiries))
        };
        if own[0].schedule != own[1].schedule {
            let leader = usize::from(lot(run)[0] % 2);
            let mut attempts = plain.clone();
            attempts[1 - leader] = replay_of(run, &own[leader]);
            // If it cannot follow, it is compared as far as its own decisions are the same.
            if let Some(compared) = unless_hopeless(compare(attempts))? {
                return Ok(compared);
            }
        }
        compare(plain)
    }
}

/// Bytes that the run's seed decides, and that nothing in the run depends on.
fn lot(run: &Run) -> [u8; 32] {
    blake3::hash(&run.seed.to_le_bytes()).into()
}

fn failures(ending: &Ending) -> &[Failure] {
    if let Conclusion::Failed(failures) = &ending.conclusion { failures } else { &[] }
}

fn with_twin(judged: JudgedRun, twin: Twin) -> JudgedRun {
    JudgedRun { verdict: Verdict { twin: Some(twin), ..judged.verdict }, ..judged }
}

impl JudgedRun {
    /// Gives the verdict a twin that ended with `error`.
    #[must_use]
    pub fn not_compared(self, error: &Error) -> Self {
        with_twin(self, Twin::NotCompared(error.to_string().chars().take(REASON_LENGTH_MAX).collect()))
    }
}
