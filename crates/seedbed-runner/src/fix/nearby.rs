//! Looking for a stored failure near its schedule, once changed code no longer fails under the schedule itself.
//!
//! A decision names its event by what caused it. An edit as small as a wait at boot changes those names, and moves the
//! nodes' timers against the schedule's steps, while the bug stays where it was. The search tries, in this order:
//!
//! 1. the schedule itself, going on past any other failure;
//! 2. the schedule with its decisions passed to similar datagrams, and with its steps moved a little;
//! 3. the schedule with its faults [at other times](super::retiming);
//! 4. the schedule with other outcomes and moments of its crashes, if one of them keeps a write.
//!
//! Only a failure of the same group counts, and finding none shows nothing. The budget is counted in events, so the result
//! is the same on every machine. An attempt that hangs or dies ends the search with [`Error::Unfinished`].

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use fastrand::Rng;
use seedbed_format::schedule::Decision;
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Schedule, Until, Workload};

use super::ruled_out::RuledOut;
use super::trial::Finding;
use super::wanted::Wanted;
use crate::confirm::replay_of;
use crate::runner::On;
use crate::{Error, Runner};

/// How many events may be spent on moving the schedule.
const MOVING_EVENTS: u64 = 50_000;
/// The same for other outcomes of its crashes.
const CRASH_EVENTS: u64 = 600_000;
/// What starting an attempt costs, in events.
const ATTEMPT_COST: u64 = 600;

/// What an attempt is charged.
pub(super) fn cost(ending: &Ending) -> u64 {
    ending.events + ending.calls_of_executables() + ATTEMPT_COST
}

impl Runner {
    /// Looks for the wanted failure near its schedule, which rules nothing out.
    pub(super) fn search_near(&mut self, wanted: &mut Wanted<'_>) -> Result<Finding, Error> {
        // The others give up soon after the time of the failure, which may now come much later.
        let (whole, mut rng) = (wanted.whole(), Rng::with_seed(wanted.run.seed));
        let ending = self.try_near(&whole)?;
        if let Some(found) = self.replay_if_own(wanted, &whole, ending, &mut 0)? {
            return Ok(Finding::Found(found.into()));
        }
        self.options.activity.set("trying the schedule with its faults moved");
        let mut found =
            self.first_failing(wanted, (0..).map(|step| wanted.moved(step, &mut rng)), MOVING_EVENTS)?;
        if found.is_none() {
            found = self.search_retimed(wanted)?;
        }
        if found.is_none() && wanted.keeps_writes() {
            found = self.first_failing(wanted, (1..).map(|salt| wanted.other_crashes(salt)), CRASH_EVENTS)?;
        }
        if let Some(found) = found {
            match self.without_need(wanted, &found)? {
                Some(alike) => wanted.lookalikes.insert(alike),
                None => return Ok(Finding::Found(found.into())),
            };
        }
        Ok(Finding::Absent(RuledOut::default()))
    }

    /// Executes attempts until one has the wanted failure or they have used `budget` events. Returns its replay.
    pub(super) fn first_failing(
        &mut self,
        wanted: &Wanted<'_>,
        attempts: impl IntoIterator<Item = Attempt, IntoIter: Send>,
        budget: u64,
    ) -> Result<Option<Attempt>, Error> {
        let mut spent = 0;
        let try_one = |runner: &mut Self, attempt: Attempt| {
            let ending = runner.try_near(&attempt)?;
            let mut cost = cost(&ending);
            // With its faults moved, the schedule may reach a bug that does need a spare step.
            let judge =
                if wanted.stored.spare_steps.is_empty() { Self::replay_if_own } else { Self::same_group };
            Ok((judge(runner, wanted, &attempt, ending, &mut cost)?, cost))
        };
        let found = self.execute_each(attempts, 0, try_one, |(found, cost)| {
            spent += cost;
            if found.is_some() || spent >= budget {
                ControlFlow::Break(found)
            } else {
                ControlFlow::Continue(())
            }
        })?;
        Ok(found.flatten())
    }

    /// The replay of an attempt, if it has the wanted failure and not another bug's with that signature.
    fn replay_if_own(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: &Attempt,
        ending: Ending,
        spent: &mut u64,
    ) -> Result<Option<Attempt>, Error> {
        // The stored schedule may hold a declared fault that it does not need, so its own failure counts as it is.
        if wording_in(wanted, &ending) == Some(wanted.stored.wording()) {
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
        let mut without = |ending: &Ending, keeps_declared: bool, is_unwanted: &dyn Fn(&str) -> bool| {
            let schedule = ending.schedule.clone().unwrap_or_default();
            // The scenario's checks may rely on a fault that it declares.
            let is_declared = |decision: &Decision| matches!((&ending.workload, decision), (Some(Workload::Declared { steps, .. }), Decision::Step(step)) if steps.contains(&step.id));
            let is_kept = |decision: &Decision| {
                (keeps_declared && is_declared(decision)) || !decision.need().is_some_and(is_unwanted)
            };
            let decisions: Vec<_> = schedule.decisions.stream().filter(is_kept).collect();
            if decisions.len() == schedule.decisions.len() {
                return Ok(None);
            }
            let choices = Choices::Recorded(Schedule { decisions: decisions.into(), ..schedule });
            let (until, horizon) = (
                Until::Failure(wanted.stored.failure.signature()),
                ending.horizon().filter(|_| keeps_declared),
            );
            let fewer =
                self.try_near(&Attempt { choices, until, horizon, wants_path: false, ..attempt.clone() })?;
            *spent += cost(&fewer);
            Ok::<_, Error>(Some(fewer))
        };
        ending = without(&ending, true, &|need| !needs.contains(need))?.unwrap_or(ending);
        // A declared fault stays in the replay, but a failure that needs it is of another group.
        let bare = without(&ending, false, &|need| !needs.contains(need))?;
        if bare.is_some_and(|bare| wording_in(wanted, &bare) != wording_in(wanted, &ending)) {
            return Ok(None);
        }
        if let Some(needed) = wanted.stored.needed_fault().filter(|_| wanted.failure_in(&ending).is_some())
            && let fewer = without(&ending, true, &|need| need == needed)?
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
        Some(replay_of(&attempt.run, ending.schedule?, until))
    }

    pub(super) fn try_near(&mut self, attempt: &Attempt) -> Result<Ending, Error> {
        let ending = self.execute(On::First, attempt, &mut drop)?;
        match ending.conclusion {
            Conclusion::Rejected(why) => Err(Error::Input(why)),
            _ => Ok(ending),
        }
    }
}

/// The wording of the failure that has the wanted signature, if there is one.
pub(super) fn wording_in(wanted: &Wanted<'_>, ending: &Ending) -> Option<BTreeSet<String>> {
    Some(wanted.failure_in(ending)?.wording(&ending.participants))
}

fn has_need(ending: &Ending, need: &str) -> bool {
    ending.schedule.iter().flat_map(|schedule| schedule.decisions.iter()).any(|it| it.need() == Some(need))
}
