//! Removing background nodes.
//!
//! Plain deletion stalls once behaviour depends on routing tables: without the others, the nodes
//! that failed never talk. So their conversation is extracted first, with prompts standing in for
//! whatever led to it. Where that changes too much, a search among the few nodes finds the same
//! failure again, which is cheap because they are few.

use super::deletion;
use super::trial::{Case, Trials};
use seedbed_format::schedule::{Action, Decision, Prompt, Step, Trigger};
use seedbed_format::{NodeId, Schedule, Survey};
use std::time::Duration;

/// With this few removable nodes, deletion is as quick as anything.
const FEW: usize = 4;
/// How many of the failing nodes' latest contacts are kept with them, in successive tries.
const CONTACTS: [usize; 4] = [1, 3, 8, 24];
/// How far before the failure a conversation is taken from, in successive tries.
const LOOKBACKS: [Duration; 4] =
    [Duration::MAX, Duration::from_secs(12), Duration::from_secs(5), Duration::from_secs(2)];

/// Gets from a large network to a small one in a few attempts, or returns the case as it is.
pub(super) fn narrow<E>(trials: &mut Trials<'_, E>, mut case: Case) -> Result<Case, E> {
    if case.removable.len() <= FEW {
        return Ok(case);
    }
    let suspects = [&case.fixed[..], &case.failure.nodes].concat();
    let alone = keeping(&case, &suspects);
    if trials.improve(&mut case, alone)? {
        return Ok(case);
    }
    let survey = trials.survey(&case, &suspects)?;
    if let Some(small) = extract(trials, &case, &suspects, &survey)? {
        return Ok(small);
    }
    let mut search = Search::default();
    if let Some(small) = search.next(trials, &case, case.events.max(50_000))? {
        return Ok(small);
    }
    let with_contacts =
        |count: usize| [&suspects[..], &survey.contacts[..count.min(survey.contacts.len())]].concat();
    let wider = trials.survey(&case, &with_contacts(CONTACTS[CONTACTS.len() - 1]))?;
    for count in CONTACTS {
        if let Some(small) = extract(trials, &case, &with_contacts(count), &wider)? {
            return Ok(small);
        }
    }
    let share = trials.events / 2;
    Ok(search.next(trials, &case, share)?.unwrap_or(case))
}

pub(super) fn delete<E>(trials: &mut Trials<'_, E>, case: Case) -> Result<Case, E> {
    deletion::delete(
        trials,
        case,
        |case| case.removable.len(),
        |case, range| {
            let mut kept = case.present();
            kept.drain(case.fixed.len() + range.start..case.fixed.len() + range.end);
            keeping(case, &kept)
        },
    )
}

/// Tries the kept nodes alone, with stand-ins for what the others led them to do.
fn extract<E>(
    trials: &mut Trials<'_, E>,
    case: &Case,
    kept: &[NodeId],
    survey: &Survey,
) -> Result<Option<Case>, E> {
    let mut whole = keeping(case, kept);
    let absent = whole.absent.clone();
    // The events that its decisions waited for may have come from the others.
    whole.decisions =
        survey.timed.iter().filter_map(|decision| confined(decision.clone(), &absent)).collect();
    // Among few nodes, a lookup would send them requests that it never did among many.
    let mut direct = whole.clone();
    direct.decisions.retain(|decision| {
        !matches!(decision, Decision::Step(Step { action: Action::Prompt(Prompt { peer: None, .. }), .. }))
    });
    for schedule in [&mut whole, &mut direct] {
        let stand_ins = survey.stand_ins.iter().cloned().map(Decision::Step);
        schedule.decisions.extend(stand_ins.filter_map(|stand_in| confined(stand_in, &absent)));
    }
    let mut tried = Vec::new();
    for lookback in LOOKBACKS {
        for schedule in [&whole, &direct] {
            let mut schedule = schedule.clone();
            schedule.decisions.retain(|decision| match decision {
                Decision::Step(Step { when: Trigger::At(at) | Trigger::InPlaceOf { at, .. }, .. }) => {
                    case.time - *at <= lookback
                }
                _ => true,
            });
            if tried.contains(&schedule) {
                continue;
            }
            tried.push(schedule.clone());
            if let Some(small) = trials.replay(case, schedule)? {
                return Ok(Some(small));
            }
        }
    }
    Ok(None)
}

/// Looks for the same failure among the failing nodes and up to three others.
#[derive(Default)]
pub(super) struct Search {
    salt: u64,
}

impl Search {
    /// The next case that it finds within `events`.
    pub fn next<E>(
        &mut self,
        trials: &mut Trials<'_, E>,
        case: &Case,
        events: u64,
    ) -> Result<Option<Case>, E> {
        let floor = trials.events.saturating_sub(events);
        while trials.events > floor {
            self.salt += 1;
            // The first nodes declared are the likeliest to be those that the others start from.
            let others = case.removable.iter().filter(|node| !case.failure.nodes.contains(node));
            let others =
                others.take(self.salt as usize % 4 + 2usize.saturating_sub(case.failure.nodes.len()));
            let kept: Vec<_> = case.failure.nodes.iter().chain(others).copied().collect();
            let network = Schedule {
                latency: case.schedule.latency,
                absent: absent_but(case, &kept),
                decisions: Vec::new(),
            };
            if let Some(found) = trials.search(network, self.salt)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

fn absent_but(case: &Case, kept: &[NodeId]) -> Vec<NodeId> {
    let removed = case.removable.iter().filter(|node| !kept.contains(node));
    let mut absent: Vec<_> = case.schedule.absent.iter().chain(removed).copied().collect();
    absent.sort_unstable();
    absent
}

/// The case's schedule with every other background node left out.
fn keeping(case: &Case, kept: &[NodeId]) -> Schedule {
    let absent = absent_but(case, kept);
    let decisions =
        case.schedule.decisions.iter().filter_map(|decision| confined(decision.clone(), &absent)).collect();
    Schedule { latency: case.schedule.latency, absent, decisions }
}

/// What is left of a decision once these nodes are gone.
fn confined(mut decision: Decision, absent: &[NodeId]) -> Option<Decision> {
    let present = |node: &NodeId| absent.binary_search(node).is_err();
    let applies = match &mut decision {
        Decision::Datagram { from, to, .. } => present(from) && present(to),
        Decision::Step(step) => match &mut step.action {
            Action::Prompt(prompt) => present(&prompt.node) && prompt.peer.as_ref().is_none_or(present),
            Action::Restart { node, .. } | Action::Pause { node, .. } => present(node),
            Action::Partition { from, to, .. } => {
                from.retain(present);
                to.retain(present);
                !from.is_empty() && !to.is_empty()
            }
        },
    };
    applies.then_some(decision)
}
