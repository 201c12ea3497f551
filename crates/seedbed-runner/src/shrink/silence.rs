//! Asking whether a check can fail from silence: an attempt in which every datagram is lost from some moment on.
//!
//! If it can, correct code may need any node in order to pass. Where the attempts cannot tell, the answer is that it can.

use super::case::Case;
use super::constraints::{Standard, is_prompt};
use super::control::UNCONDITIONAL;
use super::draft::Draft;
use super::trials::Trials;
use seedbed_format::schedule::{Decision, Fate};
use seedbed_format::streams::StreamFault;
use seedbed_format::{Conclusion, Schedule, VirtualTime};
use std::time::Duration;

/// How many steps of bisection look for the moment from which datagrams are lost.
const BISECTIONS: usize = 10;
/// A schedule with more faults than this is not tried with a silence from each, and so cannot be cleared.
const FAULTS_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Fails,
    Holds,
    /// The scenario did not get as far as the check.
    NotJudged,
}

/// Whether silence fails the check when none of the strategy's faults happen.
pub(super) fn fails_without_faults<E>(
    trials: &mut Trials<'_, E>,
    case: &Case,
    Standard { baseline, give_up_at }: Standard,
) -> Result<bool, E> {
    Silence { case, schedule: baseline.of(case), give_up_at }.earliest_fails(trials)
}

/// Whether silence fails the check when the case's faults do happen. A node may need its peers only after a fault.
///
/// A check may also expect nothing of a node that has never been answered, so a silence begins at each fault too.
pub(super) fn fails_with_faults<E>(
    trials: &mut Trials<'_, E>,
    case: &Case,
    Standard { give_up_at, .. }: Standard,
) -> Result<bool, E> {
    if case.is_long() {
        return Ok(true);
    }
    let Some(survey) = trials.survey(case, &case.present())? else { return Ok(true) };
    // A fault that waited for a datagram now has a plain time, so that it happens in silence too.
    let draft = Draft::with_declared_steps(case, &survey);
    let faults = draft.decisions.iter().filter(|(_, decision)| !is_prompt(decision));
    // A fault of a connection happens only if the segment that carries it is not lost.
    let start = |(at, decision): &(VirtualTime, Decision)| match decision {
        Decision::Datagram { fate: Fate::Stream(_), .. } => *at + Duration::from_nanos(1),
        _ => *at,
    };
    let starts: Vec<_> = faults.map(start).collect();
    let silence = Silence { case, schedule: draft.sketch(Duration::ZERO).schedule, give_up_at };
    if starts.len() > FAULTS_MAX || silence.earliest_fails(trials)? {
        return Ok(true);
    }
    for start in starts {
        if silence.effect(trials, start)? == Effect::Fails {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the check fails although every fault of the case only takes something away, as a restart or a loss does.
///
/// A missing node is one more such fault, so correct code may fail too. No silence shows that if the check is made when
/// a datagram comes from a node that stays.
pub(super) fn fails_from_losses<E>(
    trials: &mut Trials<'_, E>,
    case: &Case,
    Standard { give_up_at, .. }: Standard,
) -> Result<bool, E> {
    if UNCONDITIONAL.contains(&case.failure.check.as_str()) {
        return Ok(false);
    }
    let as_loss = |decision| match decision {
        Decision::Datagram { fate: Fate::Stream(StreamFault::Reset | StreamFault::SmallBuffers), .. } => {
            Some(decision)
        }
        Decision::Datagram { fate: Fate::Duplicate(_) | Fate::Forge(..) | Fate::Stream(_), .. } => None,
        Decision::Datagram { id, from, to, .. } => {
            Some(Decision::Datagram { id, from, to, fate: Fate::Drop })
        }
        Decision::Stall { .. } => None,
        other => Some(other),
    };
    let decisions = case.schedule.decisions.stream().filter_map(as_loss).collect();
    let silence = Silence { case, schedule: Schedule { decisions, ..case.schedule.clone() }, give_up_at };
    Ok(silence.effect(trials, VirtualTime::NEVER)? == Effect::Fails)
}

struct Silence<'a> {
    case: &'a Case,
    schedule: Schedule,
    give_up_at: VirtualTime,
}

impl Silence<'_> {
    /// A silence from the very start may fail an earlier check, such as a wait for the network to form. So this
    /// looks for the earliest silence that the earlier checks survive, and says whether that one fails.
    fn earliest_fails<E>(&self, trials: &mut Trials<'_, E>) -> Result<bool, E> {
        let (mut too_early, mut late_enough, mut fails) = (VirtualTime::ZERO, self.case.time, true);
        let mut start = too_early;
        for _ in 0..=BISECTIONS {
            match self.effect(trials, start)? {
                Effect::Fails => return Ok(true),
                Effect::Holds => (late_enough, fails) = (start, false),
                Effect::NotJudged => too_early = start,
            }
            if late_enough == too_early {
                break;
            }
            start = too_early + (late_enough - too_early) / 2;
        }
        Ok(fails)
    }

    fn effect<E>(&self, trials: &mut Trials<'_, E>, start: VirtualTime) -> Result<Effect, E> {
        let Case { failure: wanted, time, is_counted, .. } = self.case;
        let Some(ending) = trials.in_silence(self.schedule.clone(), start, self.give_up_at)? else {
            return Ok(Effect::Fails);
        };
        // The circumstances differ when a node gives up on a timer, and not on a reply.
        let mut failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
        let is_reached = !is_counted || ending.coverage.exercised.contains_key(&wanted.check);
        Ok(if failures.any(|each| (&each.check, &each.cause) == (&wanted.check, &wanted.cause)) {
            Effect::Fails
        } else if is_reached && (ending.time >= *time || ending.conclusion == Conclusion::Passed) {
            Effect::Holds
        } else {
            Effect::NotJudged
        })
    }
}
