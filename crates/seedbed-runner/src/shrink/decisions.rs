//! Removing decisions, and making those that remain plainer and earlier.

use super::deletion;
use super::draft::time_of;
use super::trial::{Case, Trials};
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{Schedule, VirtualTime};
use std::time::Duration;

pub(super) fn delete<E>(trials: &mut Trials<'_, E>, case: Case) -> Result<Case, E> {
    deletion::delete(
        trials,
        case,
        |case| case.schedule.decisions.len(),
        |case, range| {
            let mut schedule = case.schedule.clone();
            schedule.decisions.drain(range);
            schedule
        },
    )
}

/// Drops the wipes and moves that a failure does not need, then the idle time before its steps.
pub(super) fn simplify<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    for index in 0..case.schedule.decisions.len() {
        if trials.is_spent() {
            return Ok(case);
        }
        for [keep_wipe, keep_move] in [[false, true], [true, false]] {
            let Some(mut plainer) = case.schedule.decisions.get(index).cloned() else { break };
            if let Decision::Step(Step { action: Action::Restart { wiped, moved, .. }, .. }) = &mut plainer {
                *wiped &= keep_wipe;
                *moved &= keep_move;
            }
            if plainer != case.schedule.decisions[index] {
                let mut schedule = case.schedule.clone();
                schedule.decisions[index] = plainer;
                trials.improve(&mut case, schedule)?;
            }
        }
    }
    let mut seconds = first_time(&mut case.schedule).map_or(0, |time| time.elapsed().as_secs());
    while seconds > 0 {
        let mut schedule = case.schedule.clone();
        times(&mut schedule).for_each(|time| *time = *time - Duration::from_secs(seconds));
        if let Some(earlier) = trials.replay(&case, schedule)?.filter(|earlier| earlier.time < case.time) {
            case = earlier;
        }
        seconds /= 2;
    }
    Ok(case)
}

fn first_time(schedule: &mut Schedule) -> Option<VirtualTime> {
    times(schedule).map(|time| *time).min()
}

fn times(schedule: &mut Schedule) -> impl Iterator<Item = &mut VirtualTime> {
    schedule.decisions.iter_mut().filter_map(time_of)
}
