//! Finding out how much of a failure can go without its bug going too.
//!
//! A smaller schedule can fail the same check for another reason. A wait for three replies times out once only two
//! peers are left, even on correct code. Only the faulty code is at hand, so nodes stay unless both of these hold:
//!
//! 1. The run passes without the strategy's faults, and so does every candidate. Such an attempt is a *control*.
//! 2. The check cannot fail from [silence](super::silence), which is all that a missing node is to the others.
//!
//! No attempt can show that correct code does without a declared step, since the bug may be that the step is ignored.
//! So those always stay, unless the scenario allows any workload.
//!
//! # The exact rules
//!
//! - A *control* keeps the declared steps and the scenario's own choices, moments and orders of release, and has none
//!   of the strategy's faults. If the run's control passes, every candidate's must pass too. A control that has not
//!   ended 85 virtual minutes after the failure, or within the budget, has not passed.
//! - In *silence*, every datagram is lost from some moment on. A missed wait, a missing witness, a window that never
//!   opened and a gate that caught nothing can always come from silence. For any other check, the control is tried with
//!   the earliest silence that lets the scenario reach the check.
//! - A result that has lost nodes is tried in silence with its faults too, from that earliest moment and from each
//!   fault. If the check then fails, the nodes are put back.
//! - They are put back too if the check still fails once the duplicates, forgeries and stalls are taken out and each
//!   delayed or damaged datagram is lost. A failure that needs only restarts, pauses, partitions and losses cannot be
//!   told from one that the missing nodes cause.
//!
//! | The control passes | Can fail from silence | What shrinking does |
//! | --- | --- | --- |
//! | Yes | No | Every pass |
//! | Yes | Yes | Deletes the strategy's faults, and its prompts if the control passes without them |
//! | No | No | Deletes the strategy's faults and prompts |
//! | No | Yes | Deletes the strategy's faults |
//!
//! So nodes go only if the check says that something wrong never happens, and the failure needs a datagram that comes
//! late, twice or forged, or a stalled thread. Such a check is taken to hold among fewer nodes. Use `start` for a node
//! without which it would not. Where shrinking only deletes, it also tries the least latency, and simplifies decisions.
//! An escape or a deadlock that needs no fault gets every pass. Under `exhaustive` or a strategy of your own, nodes and
//! decisions are deleted and no fault is added or left behind the end of a searched part, since the test may claim
//! nothing beyond what that strategy does.
//!
//! A scenario whose checks hold with any subset of its nodes and steps, and with any prompt at any time, says so with
//! `sim.allow_any_workload()`. The stock scenario does this. It then gets every pass and no controls, except for the
//! four failures that always count as silence. Those keep their nodes, unless they come after `sim.calm()` and the
//! control passes. The shrinker looks for such a *failure to recover* in whole runs of two nodes, and now and then
//! more, and gives what it finds every pass.

use super::case::Case;
use super::constraints::{Baseline, Needs, Standard, is_prompt};
use super::silence;
use super::trials::{SLACK, Trials};
use seedbed_format::{Failure, VirtualTime, Workload};

/// The checks that a correct node passes whichever other nodes are present. It may well panic for want of a quorum.
pub(super) const UNCONDITIONAL: [&str; 2] = [Failure::NO_ESCAPE, Failure::NO_DEADLOCK];
/// A control may go on for this many times [`SLACK`] after the failure, in successive tries. The last is 85 minutes.
const CONTROL_LENGTHS: [u32; 4] = [1, 8, 64, 512];

/// How the shrinker may change a failure.
#[derive(Clone, Copy)]
pub(super) enum AllowedChanges {
    /// It may look for any schedule that fails in the same way.
    Anything,
    /// The same, but the result keeps its missing nodes only if it cannot fail from silence.
    AnythingThatSilenceCannotFail(Standard),
    /// Any schedule will do, but only an attempt as long as the original can have the failure.
    AnyWholeRun,
    /// It may only delete decisions, and must keep these.
    Deletion(Needs),
}

/// Decides how the original may be changed, and which control each candidate must pass.
pub(super) fn examine<E>(
    trials: &mut Trials<'_, E>,
    original: &Case,
) -> Result<(AllowedChanges, Option<Standard>), E> {
    let allows_any_workload = match original.workload {
        // A version 1 build has no controls, and does not say which steps were declared.
        None => return Ok((AllowedChanges::Deletion(Needs::AllSteps), None)),
        Some(Workload::Any) if !is_overdue(original) => return Ok((AllowedChanges::Anything, None)),
        Some(ref workload) => *workload == Workload::Any,
    };
    let has_chosen_prompts =
        original.schedule.decisions.stream().any(|each| is_prompt(&each) && !original.declares(&each));
    let without = passing(trials, original, Baseline::WithoutChosenPrompts)?;
    let with = match has_chosen_prompts {
        true => passing(trials, original, Baseline::WithChosenPrompts)?,
        false => without.map(|same| Standard { baseline: Baseline::WithChosenPrompts, ..same }),
    };

    let Some(most) = with.or(without) else {
        if UNCONDITIONAL.contains(&original.failure.check.as_str()) {
            return Ok((AllowedChanges::Anything, None));
        }
        let unmet = Standard { baseline: Baseline::WithChosenPrompts, give_up_at: original.time + SLACK };
        let needs_prompts = has_chosen_prompts && needs_peers(trials, original, unmet)?;
        let needs = if needs_prompts { Needs::DeclaredStepsAndPrompts } else { Needs::DeclaredSteps };
        return Ok((AllowedChanges::Deletion(needs), None));
    };
    Ok(match without {
        Some(_) if allows_any_workload && original.is_calm_again && trials.may_add_faults() => {
            (AllowedChanges::AnyWholeRun, without)
        }
        _ if !needs_peers(trials, original, most)? => {
            (AllowedChanges::AnythingThatSilenceCannotFail(most), Some(most))
        }
        Some(_) => (AllowedChanges::Deletion(Needs::DeclaredSteps), without),
        None => (AllowedChanges::Deletion(Needs::DeclaredStepsAndPrompts), with),
    })
}

pub(super) fn is_overdue(case: &Case) -> bool {
    case.failure.is_overdue()
}

fn needs_peers<E>(trials: &mut Trials<'_, E>, case: &Case, standard: Standard) -> Result<bool, E> {
    Ok(is_overdue(case) || silence::fails_without_faults(trials, case, standard)?)
}

/// The standard that the case sets with this baseline, if it passes.
///
/// Without its faults a scenario may never end, and an attempt can be limited only in virtual time. So the control is
/// given ever longer, for as long as one attempt would fit in the budget.
fn passing<E>(trials: &mut Trials<'_, E>, case: &Case, baseline: Baseline) -> Result<Option<Standard>, E> {
    let mut affordable = VirtualTime::NEVER;
    for give_up_at in CONTROL_LENGTHS.map(|length| case.time + SLACK * length) {
        if give_up_at > affordable {
            break;
        }
        let Some(ending) = trials.control(case, Standard { baseline, give_up_at })? else { break };
        if ending.time < give_up_at {
            let give_up_at = ending.time.max(case.time) + SLACK;
            return Ok(trials.passes(&ending).then_some(Standard { baseline, give_up_at }));
        }
        affordable = VirtualTime((give_up_at.0 / ending.events.max(1)).saturating_mul(trials.budget));
    }
    Ok(None)
}
