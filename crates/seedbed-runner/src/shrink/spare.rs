//! Finding the declared faults that a failure does not need.
//!
//! They stay in its schedule, for correct code may need them. But a group is named after the fault that its failures
//! need, and must not be named after one of these.

use super::case::Case;
use super::constraints::is_prompt;
use super::trials::Trials;
use seedbed_format::EventId;
use seedbed_format::schedule::{Decision, Step};
use std::collections::BTreeSet;
use std::mem::discriminant;

/// The ids of the case's spare faults. Only the kind of fault counts for a group, so each kind is left out as a whole.
pub(super) fn steps<E>(trials: &mut Trials<'_, E>, case: &Case) -> Result<BTreeSet<EventId>, E> {
    let declared = case.schedule.decisions.stream().filter(|each| case.declares(each) && !is_prompt(each));
    let mut faults: Vec<Step> = Vec::from_iter(
        declared.filter_map(|each| if let Decision::Step(step) = each { Some(step) } else { None }),
    );
    let mut spare = BTreeSet::new();
    while let Some(kind) = faults.first().map(|step| discriminant(&step.action)) {
        let mut more = spare.clone();
        more.extend(faults.extract_if(.., |step| discriminant(&step.action) == kind).map(|step| step.id));
        let without =
            case.schedule_with(|each| !matches!(each, Decision::Step(step) if more.contains(&step.id)));
        // In other words it may be another bug, which needs no such fault.
        let rest = trials.apart(1, |trials| trials.replay_as_listed(case, without))?;
        if rest.is_some_and(|rest| rest.wording == case.wording) {
            spare = more;
        }
    }
    Ok(spare)
}
