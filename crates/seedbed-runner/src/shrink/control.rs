//! Finding out how much of a failure can go without its bug going too.
//!
//! A smaller schedule can fail the same check for a reason of its own. A wait for three replies is missed once only
//! two peers are left, and it would be missed on correct code as well. So before anything is removed, controls ask
//! two questions. Does the run pass without its faults? Then every candidate must pass without its own. Does the same
//! check fail when the nodes merely stop hearing from each other? Then it may fail for want of a peer, even one that
//! the faulty code never turns to, and no node may go.

use super::trial::{Case, Trials};
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{Conclusion, NodeId, Schedule, VirtualTime, Workload};
use std::collections::BTreeSet;

/// The causes with which the simulator's own checks say that something did not happen in time.
const OVERDUE: [&str; 4] =
    ["the deadline passed", "it had no witness", "its window never opened", "a gate caught nothing"];
/// The checks that a correct node passes whatever company it has.
const UNCONDITIONAL: [&str; 2] = ["no-panic", "no-escape"];
/// How many times the moment at which the silence begins is refined.
const SILENCES: usize = 10;

/// What a control keeps of a schedule. It keeps no fault.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Baseline {
    DeclaredPrompts,
    AllPrompts,
}

impl Baseline {
    pub fn of(self, case: &Case) -> Schedule {
        let kept = |decision: &Decision| match decision {
            Decision::Order { oldest, .. } => Some(Decision::Order { oldest: *oldest, first: Vec::new() }),
            _ if is_prompt(decision) && (self == Self::AllPrompts || case.declares(decision)) => {
                Some(decision.clone())
            }
            _ => None,
        };
        let Schedule { latency, absent, decisions } = &case.schedule;
        Schedule {
            latency: *latency,
            absent: absent.clone(),
            decisions: decisions.stream().filter_map(|decision| kept(&decision)).collect(),
        }
    }
}

/// What correct code may need in order to pass.
#[derive(Clone, Default)]
pub(super) struct Needs {
    nodes: BTreeSet<NodeId>,
    declared_prompts: bool,
    chosen_prompts: bool,
    declared_faults: bool,
}

impl Needs {
    pub fn node(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub fn decision(&self, case: &Case, decision: &Decision) -> bool {
        match (is_prompt(decision), case.declares(decision)) {
            (true, true) => self.declared_prompts,
            (true, false) => self.chosen_prompts,
            (false, true) => self.declared_faults,
            (false, false) => false,
        }
    }
}

/// How the shrinker may change a failure.
pub(super) enum Latitude {
    /// It may look for any schedule that fails in the same way.
    Anything,
    /// It may only delete, and must leave these things.
    Deletion(Needs),
}

/// Decides how the original may be changed, and which control each candidate must pass.
pub(super) fn examine<E>(
    trials: &mut Trials<'_, E>,
    original: &Case,
) -> Result<(Latitude, Option<Baseline>), E> {
    let is_overdue = OVERDUE.contains(&original.failure.cause.as_str());
    let everything = Needs {
        nodes: original.present().into_iter().collect(),
        declared_prompts: true,
        chosen_prompts: true,
        declared_faults: true,
    };
    match original.workload {
        // A version 1 build has no controls, and would take a step wherever it was moved to.
        None if is_overdue => return Ok((Latitude::Deletion(everything), None)),
        None => return Ok((Latitude::Deletion(Needs::default()), None)),
        Some(Workload::Any) if !is_overdue => return Ok((Latitude::Anything, None)),
        Some(_) => {}
    }

    let passing = passing_baselines(trials, original)?;
    let (least, most) = (passing.first().copied(), passing.last().copied());
    if passing.is_empty() && UNCONDITIONAL.contains(&original.failure.check.as_str()) {
        return Ok((Latitude::Anything, None));
    }
    let needs_peers = is_overdue || fails_in_silence(trials, original, most.unwrap_or(Baseline::AllPrompts))?;
    Ok(match (needs_peers, least) {
        (false, Some(_)) => (Latitude::Anything, most),
        (true, Some(baseline)) => {
            let chosen_prompts = baseline == Baseline::AllPrompts;
            (Latitude::Deletion(Needs { chosen_prompts, declared_faults: false, ..everything }), least)
        }
        (true, None) => (Latitude::Deletion(everything), None),
        // No control could tell if a prompt that sets the scene were missing.
        (false, None) => {
            let needs = Needs { nodes: prompted_nodes(original), declared_prompts: true, ..Needs::default() };
            (Latitude::Deletion(needs), None)
        }
    })
}

/// The baselines with which the case passes, the one that keeps least first.
fn passing_baselines<E>(trials: &mut Trials<'_, E>, case: &Case) -> Result<Vec<Baseline>, E> {
    let mut passing = Vec::new();
    for baseline in [Baseline::DeclaredPrompts, Baseline::AllPrompts] {
        let ending = trials.control(case, baseline, VirtualTime::NEVER)?;
        passing.extend(ending.filter(|ending| ending.conclusion == Conclusion::Passed).map(|_| baseline));
    }
    Ok(passing)
}

/// Whether the failure can come from nodes hearing nothing, or it is impossible to tell.
///
/// A silence from the very start may fail an earlier check, such as a wait for the network to form. So this
/// looks for the earliest silence that the earlier checks survive.
fn fails_in_silence<E>(trials: &mut Trials<'_, E>, case: &Case, baseline: Baseline) -> Result<bool, E> {
    let (mut too_early, mut late_enough, mut fails) = (VirtualTime::ZERO, case.time, true);
    let mut start = too_early;
    for _ in 0..=SILENCES {
        let Some(ending) = trials.control(case, baseline, start)? else { return Ok(true) };
        let is_same = trials.is_same_failure(&ending);
        if is_same || ending.conclusion == Conclusion::Passed || ending.time > case.time {
            (late_enough, fails) = (start, is_same);
        } else {
            too_early = start;
        }
        if late_enough == too_early {
            break;
        }
        start = too_early + (late_enough - too_early) / 2;
    }
    Ok(fails)
}

/// The nodes that a declared prompt concerns.
fn prompted_nodes(case: &Case) -> BTreeSet<NodeId> {
    let declared = case.schedule.decisions.stream().filter(|decision| case.declares(decision));
    let concerned = declared.flat_map(|decision| match decision {
        Decision::Step(Step { action: Action::Prompt(prompt), .. }) => [Some(prompt.node), prompt.peer],
        _ => [None, None],
    });
    concerned.flatten().collect()
}

fn is_prompt(decision: &Decision) -> bool {
    matches!(decision, Decision::Step(Step { action: Action::Prompt(_), .. }))
}
