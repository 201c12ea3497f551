//! Removing background nodes.
//!
//! Plain deletion stalls once behaviour depends on routing tables: without the others, the nodes
//! that failed never talk. So their conversation is extracted first, with prompts standing in for
//! whatever led to it. Where that changes too much, a search among the few nodes finds the same
//! failure again, which is cheap because they are few.

use super::deletion;
use super::extraction::extract;
use super::trial::{Case, Trials};
use seedbed_format::schedule::{Action, Decision};
use seedbed_format::{NodeId, Schedule};

/// With this few removable nodes, deletion is as quick as anything.
const FEW: usize = 4;
/// How many of the failing nodes' latest contacts are kept with them, in successive tries.
const CONTACTS: [usize; 4] = [1, 3, 8, 24];

/// Gets from a large network to a small one in a few attempts, or returns the case as it is.
pub(super) fn narrow<E>(trials: &mut Trials<'_, E>, search: &mut Search, mut case: Case) -> Result<Case, E> {
    if case.removable.len() <= FEW {
        return Ok(case);
    }
    let suspects = [&case.fixed[..], &case.failure.nodes].concat();
    let Some(survey) = trials.survey(&case, &suspects)? else { return Ok(case) };
    if let Some(small) = extract(trials, &case, &suspects, &survey)? {
        return Ok(small);
    }
    let alone = keeping(&case, &suspects);
    if trials.improve(&mut case, alone)? {
        return Ok(case);
    }
    if let Some(small) = trials.within(case.events.max(100_000), |trials| search.next(trials, &case))? {
        return Ok(small);
    }
    let with_contacts =
        |count: usize| [&suspects[..], &survey.contacts[..count.min(survey.contacts.len())]].concat();
    let Some(wider) = trials.survey(&case, &with_contacts(CONTACTS[CONTACTS.len() - 1]))? else {
        return Ok(case);
    };
    for count in CONTACTS {
        let share = trials.events / 16;
        if let Some(small) =
            trials.within(share, |trials| extract(trials, &case, &with_contacts(count), &wider))?
        {
            return Ok(small);
        }
    }
    let share = trials.events / 2;
    Ok(trials.within(share, |trials| search.next(trials, &case))?.unwrap_or(case))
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

/// Looks for the same failure among the failing nodes and up to three others.
#[derive(Default)]
pub(super) struct Search {
    salt: u64,
}

impl Search {
    /// The next case that it finds before the budget is spent.
    pub fn next<E>(&mut self, trials: &mut Trials<'_, E>, case: &Case) -> Result<Option<Case>, E> {
        while !trials.is_spent() {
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

pub(super) fn absent_but(case: &Case, kept: &[NodeId]) -> Vec<NodeId> {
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
pub(super) fn confined(mut decision: Decision, absent: &[NodeId]) -> Option<Decision> {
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
