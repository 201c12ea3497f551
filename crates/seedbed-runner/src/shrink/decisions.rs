//! Removing decisions, and making those that remain plainer and earlier.

use super::case::Case;
use super::deletion;
use super::draft::time_of;
use super::trials::Trials;
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{Schedule, VirtualTime};
use std::ops::Range;
use std::time::Duration;

const STALL_WORTH_SHORTENING: Duration = Duration::from_micros(100);

pub(super) fn delete<E>(trials: &mut Trials<'_, E>, case: Case) -> Result<Case, E> {
    let needs = trials.needs;
    let places = |case: &Case| {
        let decisions = case.schedule.decisions.iter().enumerate();
        decisions.filter(|(_, decision)| !needs.decision(case, decision)).map(|(place, _)| place).collect()
    };
    deletion::delete(trials, case, places, |case, places: &[usize]| {
        let Schedule { latency, absent, decisions } = &case.schedule;
        let kept = decisions.iter().enumerate().filter(|(place, _)| places.binary_search(place).is_err());
        let decisions = kept.map(|(_, decision)| decision.clone()).collect();
        Schedule { latency: *latency, absent: absent.clone(), decisions }
    })
}

/// Replaces each decision by plainer ones for as long as the failure stays.
pub(super) fn simplify<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    let (mut index, mut tried) = (0, 0);
    while index < case.schedule.decisions.len() && !trials.is_spent() {
        let decision = &case.schedule.decisions[index];
        let Some(plainer) = plainer(decision, tried).filter(|_| !trials.needs.decision(&case, decision))
        else {
            (index, tried) = (index + 1, 0);
            continue;
        };
        let mut schedule = case.schedule.clone();
        schedule.decisions[index] = plainer.clone();
        match trials.replay(&case, schedule)? {
            Some(simpler) if simpler.schedule.decisions.get(index) == Some(&plainer) => {
                case = simpler;
                // A shorter list of writes has other stretches.
                if matches!(plainer, Decision::Kept { .. }) {
                    tried = 0;
                }
            }
            _ => tried += 1,
        }
    }
    Ok(case)
}

/// The decision with an earlier option, or without its `nth` optional part: a wipe or move, some kept writes, or a datagram that goes first.
/// For a stall, it is the `nth` way to make it shorter.
fn plainer(decision: &Decision, nth: usize) -> Option<Decision> {
    let mut decision = decision.clone();
    match &mut decision {
        Decision::Step(Step { action: Action::Restart { wiped, moved, .. }, .. }) => {
            *[wiped, moved].into_iter().filter(|part| **part).nth(nth)? = false;
        }
        Decision::Kept { writes, .. } => _ = writes.drain(stretches(writes.len()).nth(nth)?),
        Decision::Choice { option, .. } => *option = Some(nth as u64 + 1).filter(|lower| lower < option)?,
        Decision::Order { first, .. } if nth < first.len() => _ = first.remove(first.len() - 1 - nth),
        Decision::Stall { stall, .. } => {
            let shorter = [Duration::ZERO, stall.duration / 8, stall.duration / 2];
            stall.duration = *shorter.get(nth).filter(|_| stall.duration >= STALL_WORTH_SHORTENING)?;
        }
        _ => return None,
    }
    Some(decision)
}

/// The stretches of a list to try leaving out: its halves, its quarters and so on, down to single items.
fn stretches(length: usize) -> impl Iterator<Item = Range<usize>> {
    let sizes =
        std::iter::successors(Some(length.div_ceil(2).max(1)), |&size| (size > 1).then(|| size.div_ceil(2)));
    sizes.flat_map(move |size| (0..length).step_by(size).map(move |start| start..length.min(start + size)))
}

/// Drops the idle time before the steps.
pub(super) fn move_earlier<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    let movable = |case: &Case| case.schedule_with(|decision| !case.declares(decision));
    let mut seconds = first_time(&mut movable(&case)).map_or(0, |time| time.elapsed().as_secs());
    while seconds > 0 {
        let mut schedule = movable(&case);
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
