//! What a smaller schedule must keep, and what it is compared with. [`control`](super::control) decides both.

use super::case::Case;
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{NodeId, Schedule};
use std::collections::BTreeSet;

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

/// The nodes and decisions that may not be deleted, because correct code may need them in order to pass.
#[derive(Clone, Default)]
pub(super) struct Needs {
    pub nodes: BTreeSet<NodeId>,
    pub declared_prompts: bool,
    pub chosen_prompts: bool,
    pub declared_faults: bool,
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

fn is_prompt(decision: &Decision) -> bool {
    matches!(decision, Decision::Step(Step { action: Action::Prompt(_), .. }))
}
