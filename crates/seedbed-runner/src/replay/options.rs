//! Trying the other options of a schedule's choices.
//!
//! An edit that adds a step moves a bug to the next option of a choice such as "the step before the crash". New schedules
//! keep the seed and so its choices, and other seeds seldom have the schedule's faults.

use std::collections::BTreeSet;

use seedbed_format::schedule::Decision;
use seedbed_format::{Attempt, Choices, EventId, Horizon, Schedule};

use super::nearby::cost;
use super::wanted::Wanted;
use crate::{Error, Runner};

/// Only this many of the last choices are varied.
const CHOICES_MAX: usize = 16;
/// Each of them gets this many options in any case, and more while it has used fewer than [`EVENTS`].
const OPTIONS_MIN: u64 = 32;
const EVENTS: u64 = 1_500_000;

impl Runner {
    /// A replay that has the wanted failure because one of its choices takes another option.
    pub(super) fn search_options(&mut self, wanted: &Wanted<'_>) -> Result<Option<Attempt>, Error> {
        let listed = wanted.schedule.decisions.iter().filter_map(choice_of);
        // A choice of the first option is no decision.
        let told = wanted.artifact.referents.choices.iter().map(|&(id, _)| id);
        let (ids, mut seen) = (Vec::from_iter(told.chain(listed)), BTreeSet::new());
        for id in ids.into_iter().rev().filter(|&id| seen.insert(id)).take(CHOICES_MAX) {
            let (mut first, mut spent) = (None, 0);
            for option in 0.. {
                let attempt = with_option(wanted, id, option);
                let ending = self.try_near(&attempt)?;
                // A replay takes the first option in place of one that does not exist.
                if first == Some(ending.log_hash) || (option >= OPTIONS_MIN && spent >= EVENTS) {
                    break;
                }
                first.get_or_insert(ending.log_hash);
                spent += cost(&ending);
                if let found @ Some(_) = self.replay_if_own(wanted, &attempt, ending, &mut spent)? {
                    return Ok(found);
                }
            }
        }
        Ok(None)
    }
}

fn choice_of(decision: &Decision) -> Option<EventId> {
    if let Decision::Choice { id, .. } = decision { Some(*id) } else { None }
}

fn with_option(wanted: &Wanted<'_>, id: EventId, option: u64) -> Attempt {
    let others = wanted.schedule.decisions.stream().filter(|decision| choice_of(decision) != Some(id));
    let decisions = others.chain((option > 0).then_some(Decision::Choice { id, option })).collect();
    let schedule = Schedule { decisions, ..wanted.schedule.clone() };
    if !wanted.has_declared_workload() {
        return wanted.attempt(Choices::Recorded(schedule));
    }
    // With another option the scenario may declare other nodes and steps, and rely on those.
    let attempt = wanted.attempt(Choices::Recorded(Schedule { absent: Vec::new(), ..schedule }));
    Attempt { horizon: Some(Horizon::default()), ..attempt }
}
