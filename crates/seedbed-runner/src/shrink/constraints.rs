//! What a smaller schedule must keep, and what it is compared with. [`control`](super::control) decides both.

use super::case::Case;
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{Schedule, VirtualTime};

/// What a control keeps of a schedule: all that the scenario asked for, and none of the strategy's faults.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Baseline {
    WithoutChosenPrompts,
    WithChosenPrompts,
}

impl Baseline {
    pub fn of(self, case: &Case) -> Schedule {
        let is_kept = |decision: &Decision| match decision {
            Decision::Choice { .. } | Decision::Moment { .. } | Decision::Order { .. } => true,
            _ => case.declares(decision) || (self == Self::WithChosenPrompts && is_prompt(decision)),
        };
        case.schedule_with(is_kept)
    }
}

/// A control that has passed, and which every candidate must therefore pass.
#[derive(Clone, Copy)]
pub(super) struct Standard {
    pub baseline: Baseline,
    /// A control that is still running at this time has not passed.
    pub give_up_at: VirtualTime,
}

/// The decisions that may not be deleted, because correct code may need them in order to pass.
#[derive(Clone, Copy, Default)]
pub(super) enum Needs {
    #[default]
    DeclaredSteps,
    DeclaredStepsAndPrompts,
    AllSteps,
}

impl Needs {
    pub fn decision(self, case: &Case, decision: &Decision) -> bool {
        match self {
            Self::DeclaredSteps => case.declares(decision),
            Self::DeclaredStepsAndPrompts => case.declares(decision) || is_prompt(decision),
            Self::AllSteps => matches!(decision, Decision::Step(_)),
        }
    }
}

pub(super) fn is_prompt(decision: &Decision) -> bool {
    matches!(decision, Decision::Step(Step { action: Action::Prompt(_), .. }))
}
