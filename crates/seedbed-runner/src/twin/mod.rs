//! Twin runs: one run is executed on the last good build too, and the two logs are compared.
//!
//! This finds the differences of one run. Whether one is a change is for the sweep to say, since a harmless edit that does
//! the same things in another order gives differences too.

mod example;
mod instants;
mod likeness;
mod parting;
mod redraws;
mod slots;
#[cfg(test)]
mod tests;
mod wording;

use std::collections::HashSet;

use seedbed_format::log::{Entry, Filter};
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Run, Strategy, Twin, Twins, Until, VirtualTime};

use self::instants::Instants;
use self::parting::Parting;
use crate::build::Build;
use crate::error::{Error, unless_hopeless};
use crate::runner::{On, Runner, decided};
use crate::tries::TRIES;

/// How many entries of a log are compared. Both logs are held in memory, at about 200 bytes for each.
const ENTRIES_MAX: u64 = 1_000_000;
/// How many characters a reason may have.
const REASON_LENGTH_MAX: usize = 300;

/// An attempt's ending, and what its nodes did.
struct Logged {
    ending: Ending,
    instants: Instants,
}

impl Logged {
    /// Compares this, the old build's, with the new one's.
    fn compare(&self, new: &Self) -> Parting {
        let is_whole = |side: &Self| side.instants.entries >= side.ending.events;
        let last = |side: &Self| if is_whole(side) { side.ending.time } else { side.instants.time };
        // The last instant of a log that ends before the other may lack some of what its nodes would have done.
        let end_alike = is_whole(self) && is_whole(new) && last(self) == last(new);
        let ends = if end_alike { [VirtualTime::NEVER; 2] } else { [last(self), last(new)] };
        let nodes: HashSet<_> = new.ending.participants.iter().map(|node| node.name.as_str()).collect();
        let mut parting = parting::compare(&self.instants.all, &new.instants.all, ends, &nodes);
        // Beyond the entries that were kept, there are taken to be as many outputs for each.
        let (all, kept) =
            (self.ending.events + new.ending.events, self.instants.entries + new.instants.entries);
        parting.outputs = (u128::from(parting.outputs) * u128::from(all) / u128::from(kept.max(1))) as u64;
        if self.ending.log_hash == new.ending.log_hash {
            parting.compared = parting.outputs;
            parting.families.values_mut().for_each(|is_compared| *is_compared = true);
        }
        parting
    }
}

/// Both builds' logs under the same decisions, the old one's first.
struct Sides {
    logs: [Logged; 2],
    /// What executes the old one's again.
    attempt: Attempt,
}

impl Runner {
    /// Executes `run` on this build and on `old`, past any failures, and compares what their nodes did.
    ///
    /// # Errors
    /// Only if the runner is cancelled. Whatever else goes wrong is the twin's reason.
    pub fn twin(&mut self, old: &Build, run: &Run) -> Result<Twin, Error> {
        let mut tries = 1;
        loop {
            match self.with_runner_of(old, |new, old| new.try_twin(old, run)) {
                Ok(twins) => return Ok(Twin::Compared(twins.into())),
                Err(Error::Cancelled) => return Err(Error::Cancelled),
                Err(Error::Unfinished(why)) if why.is_interruption && tries < TRIES => tries += 1,
                // The old build may have died or been silent as it started.
                Err(Error::Protocol(..)) if tries < TRIES => tries += 1,
                Err(error) => {
                    return Ok(Twin::NotCompared(
                        error.to_string().chars().take(REASON_LENGTH_MAX).collect(),
                    ));
                }
            }
        }
    }

    /// Lends `work` this runner and one of `old`, which stays running for the next call. What they use is not counted.
    fn with_runner_of<T>(
        &mut self,
        old: &Build,
        work: impl FnOnce(&mut Self, &mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut old = match self.of_old_build.take().filter(|kept| kept.build.digest() == old.digest()) {
            Some(kept) => kept,
            None => Box::new(Self::start(old, crate::Options { progress: None, ..self.options.clone() })?),
        };
        old.stored_limits = self.stored_limits;
        let (usage, _) = (self.take_usage(), old.take_usage());
        let result = work(self, &mut old);
        (self.usage, self.of_old_build) = (usage, Some(old));
        result
    }

    fn try_twin(&mut self, old: &mut Self, run: &Run) -> Result<Twins, Error> {
        let in_old_build = |error| match error {
            Error::Unfinished(mut why) => {
                why.text = format!("on the last good build, {}", why.text);
                Error::Unfinished(why)
            }
            Error::Cancelled => Error::Cancelled,
            other => Error::Input(format!("on the last good build: {other}")),
        };
        old.check_is_recent()
            .and_then(|()| old.check_names(&run.scenario, run.parameters.keys()))
            .map_err(in_old_build)?;
        if run.strategy == Strategy::Exhaustive {
            let (was, is) = (old.try_run(run).map_err(in_old_build)?, self.try_run(run)?);
            let measurements =
                [&was, &is].map(|it| it.verdict.coverage.all_measurements(it.verdict.datagrams));
            return match (was.trace.executed, is.trace.executed) {
                (Some(was), Some(is)) if was == is => {
                    Ok(Twins { measurements, cpu: self.cpu() + old.cpu(), ..Twins::default() })
                }
                _ => Err(Error::Input("the two searches differ, and only sampled runs can show how".into())),
            };
        }
        let attempt = Attempt::new(run.clone(), Choices::Strategy);
        let was = old.logged(&attempt, &mut |_| {}).and_then(finished).map_err(in_old_build)?;
        let is = finished(self.logged(&attempt, &mut |_| {})?)?;
        // Decisions that were made for another build disturb it less, so these come from each one's own.
        let measurements =
            [&was, &is].map(|side| side.ending.coverage.all_measurements(side.ending.datagrams));
        let old_failures = match &was.ending.conclusion {
            Conclusion::Failed(failures) => failures.iter().map(|it| it.signature().group()).collect(),
            _ => Default::default(),
        };
        let Sides { logs: [was, is], attempt } = self.with_same_decisions(old, run, [was, is])?;
        let parting = was.compare(&is);
        if was.ending.rules != is.ending.rules
            && (parting.compared < parting.outputs || !parting.sightings.is_empty())
        {
            let why = "the logs differ, and so do the releases of seedbed that made the two builds; compile the last good \
                       commit with this one";
            return Err(Error::Input(why.into()));
        }
        let drawn = old.redraw(&parting, &attempt, &was).map_err(in_old_build)?;
        let Parting { sightings, is_shuffled, outputs, compared, families, .. } = parting;
        Ok(Twins {
            differences: sightings.into_iter().map(|it| (it.difference, it.index)).collect(),
            is_shuffled,
            drawn,
            outputs,
            compared,
            families,
            old_failures,
            measurements,
            cpu: self.cpu() + old.cpu(),
        })
    }

    /// Takes both builds' `logs` under the run's strategy. That aims at what is no output too, such as a write, and one other
    /// choice shifts all that follow. So if it decided otherwise for them, one is executed again with the other's decisions.
    ///
    /// The seed says which one leads. Faults are then aimed both at what an edit adds and at what it removes.
    fn with_same_decisions(
        &mut self,
        old: &mut Self,
        run: &Run,
        mut logs: [Logged; 2],
    ) -> Result<Sides, Error> {
        let replay = |of: &Logged| {
            let choices = of.ending.schedule.clone().map_or(Choices::Strategy, Choices::Recorded);
            Attempt { horizon: of.ending.horizon(), ..Attempt::new(run.clone(), choices) }
        };
        if logs[0].ending.schedule != logs[1].ending.schedule {
            let leader = usize::from(blake3::hash(&run.seed.to_le_bytes()).as_bytes()[0] % 2);
            let (follower, attempt) = (if leader == 0 { self } else { old }, replay(&logs[leader]));
            // If it cannot follow, it is compared as far as its own decisions are the same.
            let followed = unless_hopeless(follower.logged(&attempt, &mut |_| {}))?;
            if let Some(Ok(followed)) = followed.map(finished) {
                logs[1 - leader] = followed;
                return Ok(Sides { logs, attempt });
            }
        }
        Ok(Sides { attempt: replay(&logs[0]), logs })
    }

    /// Executes `attempt` past any failures, whatever its conclusion. `on_entry` is shown its log.
    fn logged(&mut self, attempt: &Attempt, on_entry: &mut dyn FnMut(&Entry)) -> Result<Logged, Error> {
        let log = Some(Filter { indices: 0..ENTRIES_MAX, ..Filter::default() });
        let (attempt, mut instants) =
            (Attempt { log, until: Until::End, ..attempt.clone() }, Instants::default());
        let ending = self.execute(On::First, &attempt, &mut |entry| {
            on_entry(&entry);
            instants.push(entry);
        })?;
        Ok(Logged { ending, instants })
    }
}

/// The same, if it is a pass or a failure.
fn finished(Logged { ending, instants }: Logged) -> Result<Logged, Error> {
    Ok(Logged { ending: decided(ending)?, instants })
}
