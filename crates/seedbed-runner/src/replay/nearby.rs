//! Looking for a stored failure near its schedule, once changed code no longer fails under the schedule itself.
//!
//! A decision names its event by what caused it. An edit as small as a wait at boot changes those names, and moves the
//! nodes' timers against the schedule's steps, while the bug stays where it was. The search tries, in this order:
//!
//! 1. the schedule itself, going on past any other failure;
//! 2. the schedule with its decisions passed to similar datagrams, and with its steps moved a little;
//! 3. the schedule with other outcomes and moments of its crashes, if one of them keeps a write, and with other options
//!    for its choices;
//! 4. new schedules among the same nodes, from the run's own strategy, so that they have only faults that its test makes;
//! 5. the same under other seeds;
//! 6. the run's seed, with all its nodes.
//!
//! For a failure that an exhaustive search found, [that search](super::searched) takes the place of the last three.
//!
//! Only a failure of the same group counts. The budget is counted in events, so the result is the same on every machine.
//! An attempt that hangs or dies ends the search with [`Error::Unfinished`].

use std::collections::BTreeSet;

use fastrand::Rng;
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::protocol::Version;
use seedbed_format::schedule::Decision;
use seedbed_format::{
    Attempt, Choices, Conclusion, Ending, Extent, Failure, Schedule, Strategy, Until, Varied, VirtualTime,
    Workload,
};

use super::Staleness;
use super::luck::Tries;
use super::wanted::Wanted;
use crate::confirm::replay_of;
use crate::later_failures::extent_of;
use crate::runner::On;
use crate::stored_events::is_input;
use crate::{Error, Runner};

/// How many events may be spent on moving the schedule.
const MOVING_EVENTS: u64 = 50_000;
/// How many events may be spent on new schedules. Other seeds get half as many again.
const SEARCH_EVENTS: u64 = 500_000;
/// The same, for a brief search.
const BRIEF_SEARCH_EVENTS: u64 = 100_000;
/// What starting an attempt costs, in events.
const ATTEMPT_COST: u64 = 600;

/// How far a search goes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    /// Only the schedule, as it is and moved. A new schedule might find another bug of the same group.
    Moved,
    /// Few new schedules, and not the seed. This is for a schedule that still fits, so its bug is most likely fixed.
    Brief,
    /// Every stage.
    Full,
}

/// What an attempt is charged.
pub(super) fn cost(ending: &Ending) -> u64 {
    ending.events + ATTEMPT_COST
}

impl Runner {
    /// A replay that has the wanted failure, if the search finds one.
    pub(super) fn search_near(
        &mut self,
        wanted: &Wanted<'_>,
        reach: Reach,
    ) -> Result<Option<Attempt>, Error> {
        let mut rng = Rng::with_seed(wanted.run.seed);
        let moved = std::iter::once(wanted.itself()).chain((0..).map(|step| wanted.moved(step, &mut rng)));
        let mut found = self.first_failing(wanted, moved, MOVING_EVENTS)?;
        if found.is_some() || reach == Reach::Moved {
            return Ok(found);
        }
        if let found @ Some(_) = self.other_crash(wanted)? {
            return Ok(found);
        }
        if let found @ Some(_) = self.search_options(wanted)? {
            return Ok(found);
        }
        if wanted.run.strategy == Strategy::Exhaustive {
            return self.search_again(wanted);
        }
        let budget = if reach == Reach::Full { SEARCH_EVENTS } else { BRIEF_SEARCH_EVENTS };
        found = self.first_failing(wanted, (1..).map(|salt| wanted.new_schedule(salt)), budget)?;
        // A schedule that no strategy had a part in owes everything to its seed.
        let is_of_strategy =
            |decision: &Decision| matches!(decision, Decision::Datagram { .. } | Decision::Step(_));
        if found.is_none() && (reach == Reach::Full || !wanted.schedule.decisions.iter().any(is_of_strategy))
        {
            found = self.first_failing(wanted, (1..).map(|number| wanted.other_seed(number)), budget / 2)?;
        }
        if found.is_none() && reach == Reach::Full {
            found = self.first_failing(wanted, [wanted.whole_run()], 0)?;
        }
        Ok(found)
    }

    /// A replay that has the wanted failure because its crashes keep other writes.
    fn other_crash(&mut self, wanted: &Wanted<'_>) -> Result<Option<Attempt>, Error> {
        if !wanted.keeps_writes() || !self.knows_salts(wanted)? {
            return Ok(None);
        }
        let (tries, mut made, mut spent) = (Tries::of_crashes(wanted.artifact), 0, 0);
        while tries.go_on(made, spent) {
            made += 1;
            let attempt = wanted.salted(Varied::Crashes, made);
            let ending = self.try_near(&attempt)?;
            spent += cost(&ending);
            if let found @ Some(_) = self.replay_if_own(wanted, &attempt, ending, &mut spent)? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// What keeps the stored schedule from getting as far as its failure, which it no longer has.
    pub(super) fn obstacle(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        let time = wanted.stored.log.time;
        let so_far = self.try_near(&Attempt { give_up_at: time, ..wanted.itself() })?;
        let Conclusion::Failed(failures) = &so_far.conclusion else {
            return Ok(match so_far.conclusion {
                Conclusion::Unfinished(why) if so_far.time < time => Some(Staleness::Unfinished(why)),
                _ => None,
            });
        };
        // A panic is a crash too, and may take the race's events with it.
        if let Some(panic) = failures.iter().find(|failure| failure.check == Failure::NO_PANIC)
            && !self.has_last_input(wanted)?
        {
            return Ok(Some(Staleness::Preempted(panic.check.clone())));
        }
        let came_after_others = wanted.stored.until != Until::FirstFailure && so_far.time >= time;
        let goes_on = came_after_others || {
            let whole = self.try_near(&Attempt { give_up_at: VirtualTime::NEVER, ..wanted.itself() })?;
            extent_of(&whole) == Extent::Whole
        };
        Ok((!goes_on).then(|| Staleness::Preempted(failures.last().check.clone())))
    }

    /// Whether the stored schedule still leads to the last input that a node handled before the failure.
    pub(super) fn has_last_input(&mut self, wanted: &Wanted<'_>) -> Result<bool, Error> {
        let Some(input) = wanted.artifact.last_events.iter().rfind(|entry| is_input(entry)) else {
            return Ok(false);
        };
        let log = Some(Filter { nodes: input.node.into_iter().collect(), ..Filter::default() });
        // One more timer takes the id of the next.
        let token = |entry: &Entry| if let What::Timer(token, _) = entry.what { Some(token) } else { None };
        let mut is_there = false;
        self.execute(On::First, &self.as_understood(Attempt { log, ..wanted.itself() }), &mut |entry| {
            is_there |= entry.id == input.id && is_input(&entry) && token(&entry) == token(input);
        })?;
        Ok(is_there)
    }

    /// Executes attempts until one has the wanted failure or they have used `budget` events. Returns its replay.
    pub(super) fn first_failing(
        &mut self,
        wanted: &Wanted<'_>,
        attempts: impl IntoIterator<Item = Attempt>,
        budget: u64,
    ) -> Result<Option<Attempt>, Error> {
        let mut spent = 0;
        for attempt in attempts {
            let ending = self.try_near(&attempt)?;
            spent += cost(&ending);
            let found = self.replay_if_own(wanted, &attempt, ending, &mut spent)?;
            if found.is_some() || spent >= budget {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The replay of an attempt, if it has the wanted failure and not another bug's with that signature.
    pub(super) fn replay_if_own(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: &Attempt,
        ending: Ending,
        spent: &mut u64,
    ) -> Result<Option<Attempt>, Error> {
        wanted.note_alike(&ending);
        // The stored schedule may hold a declared fault that it does not need, so its own failure counts as it is.
        if attempt.choices.schedule().is_some()
            && wording_in(wanted, &ending) == Some(wanted.stored.wording())
        {
            return Ok(self.replay_if_wanted(wanted, attempt, ending));
        }
        self.same_group(wanted, attempt, ending, spent)
    }

    /// The replay of a new schedule, if its failure is of the wanted group. Such a schedule has stray faults, so where the
    /// group names a needed fault, it must fail without the other kinds, and not in the same words without that one.
    pub(super) fn same_group(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: &Attempt,
        mut ending: Ending,
        spent: &mut u64,
    ) -> Result<Option<Attempt>, Error> {
        let Some(needs) = wanted.needs().filter(|_| wanted.failure_in(&ending).is_some()) else {
            return Ok(self.replay_if_wanted(wanted, attempt, ending));
        };
        let mut without = |ending: &Ending, is_unwanted: &dyn Fn(&str) -> bool| {
            let schedule = ending.schedule.clone().unwrap_or_default();
            // The scenario's checks may rely on a fault that it declares.
            let is_declared = |decision: &Decision| matches!((&ending.workload, decision), (Some(Workload::Declared { steps, .. }), Decision::Step(step)) if steps.contains(&step.id));
            let is_kept =
                |decision: &Decision| is_declared(decision) || !decision.need().is_some_and(is_unwanted);
            let decisions: Vec<_> = schedule.decisions.stream().filter(is_kept).collect();
            if decisions.len() == schedule.decisions.len() {
                return Ok(None);
            }
            let choices = Choices::Recorded(Schedule { decisions: decisions.into(), ..schedule });
            let (until, horizon) = (Until::Failure(wanted.stored.failure.signature()), ending.horizon());
            let fewer =
                self.try_near(&Attempt { choices, until, horizon, wants_path: false, ..attempt.clone() })?;
            *spent += cost(&fewer);
            Ok::<_, Error>(Some(fewer))
        };
        ending = without(&ending, &|need| !needs.contains(need))?.unwrap_or(ending);
        if let Some(needed) = wanted.stored.needed_fault().filter(|_| wanted.failure_in(&ending).is_some())
            && let fewer = without(&ending, &|need| need == needed)?
            && fewer.map_or_else(
                || !has_need(&ending, needed),
                |fewer| wording_in(wanted, &fewer) == wording_in(wanted, &ending),
            )
        {
            return Ok(None);
        }
        Ok(self.replay_if_wanted(wanted, attempt, ending))
    }

    /// The replay of `attempt` up to its failure with the wanted signature, if it had one.
    fn replay_if_wanted(&self, wanted: &Wanted<'_>, attempt: &Attempt, ending: Ending) -> Option<Attempt> {
        let until = Until::Failure(wanted.failure_in(&ending)?.signature());
        Some(self.as_understood(replay_of(&attempt.run, ending.schedule?, until)))
    }

    pub(super) fn try_near(&mut self, attempt: &Attempt) -> Result<Ending, Error> {
        let ending = self.execute(On::First, &self.as_understood(attempt.clone()), &mut drop)?;
        match ending.conclusion {
            Conclusion::Rejected(why) => Err(Error::Input(why)),
            _ => Ok(ending),
        }
    }

    /// The attempt without what a build of version 1 would refuse, if this is one.
    pub(super) fn as_understood(&self, attempt: Attempt) -> Attempt {
        match self.version() {
            Version::First => Attempt { until: Until::FirstFailure, horizon: None, ..attempt },
            _ => attempt,
        }
    }
}

/// The wording of the failure that has the wanted signature, if there is one.
fn wording_in(wanted: &Wanted<'_>, ending: &Ending) -> Option<BTreeSet<String>> {
    Some(wanted.failure_in(ending)?.wording(&ending.participants))
}

fn has_need(ending: &Ending, need: &str) -> bool {
    ending.schedule.iter().flat_map(|schedule| schedule.decisions.iter()).any(|it| it.need() == Some(need))
}
