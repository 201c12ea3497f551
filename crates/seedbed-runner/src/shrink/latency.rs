//! Replacing the seeded latency with a constant, so that no delay or reordering hides in the seed.

use super::case::Case;
use super::decisions;
use super::trials::Trials;
use seedbed_format::schedule::{Arrival, Decision, Fate};
use seedbed_format::{Schedule, Survey};
use std::time::Duration;

/// Tries a few constants alone, and failing that, lists every latency and deletes what it can.
/// `constants` picks them from the latencies of the case, which are sorted and not empty.
pub(super) fn make_constant<E>(
    trials: &mut Trials<'_, E>,
    mut case: Case,
    constants: fn(&[Duration]) -> Vec<Duration>,
) -> Result<Case, E> {
    if case.schedule.latency.is_some() || case.is_long() {
        return Ok(case);
    }
    let Some(Survey { latencies: overrides, .. }) = trials.survey(&case, &case.present())? else {
        return Ok(case);
    };
    let mut seen: Vec<_> = overrides.iter().filter_map(latency_of).collect();
    seen.sort_unstable();
    if seen.is_empty() {
        return Ok(case);
    }
    let constants = constants(&seen);
    for latency in constants.iter().copied().map(Some) {
        let schedule = Schedule { latency, ..case.schedule.clone() };
        if trials.improve(&mut case, schedule)? {
            return Ok(case);
        }
    }
    let mut schedule = Schedule { latency: constants.first().copied(), ..case.schedule.clone() };
    schedule.decisions.extend(overrides);
    let Some(listed) = trials.replay(&case, schedule)? else { return Ok(case) };
    let listed = decisions::delete(trials, listed)?;
    // A budget that ran out part-way would leave a longer list than before.
    Ok(if trials.is_spent() { case } else { listed })
}

fn latency_of(decision: &Decision) -> Option<Duration> {
    match decision {
        Decision::Datagram { fate: Fate::Arrive(Arrival::After(latency)), .. } => Some(*latency),
        _ => None,
    }
}

/// Only the least latency, which makes no datagram later than it was.
pub(super) fn least(seen: &[Duration]) -> Vec<Duration> {
    vec![seen[0]]
}

/// The median, least and greatest latency, in whole milliseconds where that stays within their range.
pub(super) fn typical(seen: &[Duration]) -> Vec<Duration> {
    let (least, most) = (seen[0], seen[seen.len() - 1]);
    let round = |latency: Duration| Duration::from_millis(latency.as_millis() as u64).clamp(least, most);
    let mut constants = [seen[seen.len() / 2], least + Duration::from_millis(1), most].map(round).to_vec();
    constants.dedup();
    constants
}
