//! Removing background nodes: nearly all at once if that works, and otherwise by deletion.

use super::case::{Case, absent_except, without_nodes};
use super::deletion;
use super::extraction::extract;
use super::search::Search;
use super::trials::{ORDINARY_PASS, QUICK_PASS, Trials};
use seedbed_format::{Ending, NodeId, Schedule};

/// With this few removable nodes, deletion is as quick as anything.
const FEW: usize = 4;
/// How many of the failing nodes' latest contacts are kept with them, in successive tries.
const CONTACTS: [usize; 4] = [1, 3, 8, 24];
/// A search this short is tried before the larger extractions, which need another replay of the whole run.
const FIRST_SEARCH_EVENTS: u64 = 100_000;

/// The nodes whose conversation the shrinker's first attempt asks for, unless the network is small already.
pub(crate) fn first_survey(failed: &Ending) -> Option<Vec<NodeId>> {
    let failure = failed.conclusion.failure()?;
    let fixed = Vec::from_iter(failed.participants.iter().filter(|node| !node.removable).map(|node| node.id));
    (failed.participants.len() - fixed.len() > FEW).then(|| [&fixed[..], &failure.nodes].concat())
}

/// Gets from a large network to a small one in a few attempts, or returns the case as it is.
pub(super) fn narrow<E>(
    trials: &mut Trials<'_, E>,
    search: &mut Search,
    mut case: Case,
    suspects: Option<Vec<NodeId>>,
) -> Result<Case, E> {
    let Some(suspects) = suspects else { return Ok(case) };
    let Some(survey) = trials.survey(&case, &suspects)? else { return Ok(case) };
    if let Some(small) =
        trials.within_share(QUICK_PASS, |trials| extract(trials, &case, &suspects, &survey))?
    {
        return Ok(small);
    }
    let alone = keeping(&case, &suspects);
    if trials.improve(&mut case, alone)? {
        return Ok(case);
    }
    if let Some(small) =
        trials.within(case.events.max(FIRST_SEARCH_EVENTS), |trials| search.next(trials, &case))?
    {
        return Ok(small);
    }
    let with_contacts =
        |count: usize| [&suspects[..], &survey.contacts[..count.min(survey.contacts.len())]].concat();
    let Some(wider) = trials.survey(&case, &with_contacts(CONTACTS[CONTACTS.len() - 1]))? else {
        return Ok(case);
    };
    for count in CONTACTS {
        // More nodes make each attempt dearer, so each contact adds 1/32 of the budget, up to a quarter.
        let share = trials.budget / 32 * count.min(8) as u64;
        if let Some(small) =
            trials.within(share, |trials| extract(trials, &case, &with_contacts(count), &wider))?
        {
            return Ok(small);
        }
    }
    Ok(trials.within_share(ORDINARY_PASS, |trials| search.next(trials, &case))?.unwrap_or(case))
}

pub(super) fn delete<E>(trials: &mut Trials<'_, E>, case: Case) -> Result<Case, E> {
    let needs = trials.needs.clone();
    let spare = |case: &Case| case.removable.iter().copied().filter(|&node| !needs.node(node)).collect();
    deletion::delete(trials, case, spare, |case, gone: &[NodeId]| {
        let mut kept = case.present();
        kept.retain(|node| gone.binary_search(node).is_err());
        keeping(case, &kept)
    })
}

/// The case's schedule with every other background node left out.
fn keeping(case: &Case, kept: &[NodeId]) -> Schedule {
    let absent = absent_except(case, kept);
    let decisions =
        case.schedule.decisions.stream().filter_map(|decision| without_nodes(decision, &absent)).collect();
    Schedule { latency: case.schedule.latency, absent, decisions }
}
