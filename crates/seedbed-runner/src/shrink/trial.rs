//! Trying candidates within the budget.

use super::control::{Baseline, Needs};
use seedbed_format::schedule::Decision;
use seedbed_format::{
    Attempt, Choices, Conclusion, Control, Ending, Failure, Horizon, NodeId, Run, Schedule, Sketch, Strategy,
    Survey, VirtualTime, Workload,
};
use std::time::Duration;

/// What starting an attempt costs, in events.
const ATTEMPT_COST: u64 = 600;
/// The budget grows by this many replays of the original, so that a long run can be surveyed at all.
const ORIGINAL_REPLAYS: u64 = 4;
/// A run with more events than this is long.
const LONG_EVENTS: u64 = 100_000;
/// How much later than the original a candidate may fail.
const SLACK: Duration = Duration::from_secs(10);

/// A schedule that is known to fail.
#[derive(Clone)]
pub(super) struct Case {
    pub schedule: Schedule,
    pub failure: Failure,
    pub time: VirtualTime,
    pub events: u64,
    /// How many nodes booted.
    pub nodes: u32,
    /// The background nodes that are still present.
    pub removable: Vec<NodeId>,
    /// The nodes that the scenario always starts.
    pub fixed: Vec<NodeId>,
    pub workload: Option<Workload>,
    horizon: Option<Horizon>,
}

impl Case {
    pub fn of(ending: Ending) -> Option<Self> {
        let failure = ending.conclusion.failure()?.clone();
        let ids = |removable| {
            ending.participants.iter().filter(move |node| node.removable == removable).map(|node| node.id)
        };
        Some(Self {
            horizon: ending.horizon(),
            removable: ids(true).collect(),
            fixed: ids(false).collect(),
            schedule: ending.schedule?,
            workload: ending.workload,
            failure,
            time: ending.time,
            events: ending.events,
            nodes: ending.nodes,
        })
    }

    /// Whether the decision is a step that the scenario declared, and that its checks may rely on.
    pub fn declares(&self, decision: &Decision) -> bool {
        matches!((&self.workload, decision), (Some(Workload::Declared { steps, .. }), Decision::Step(step)) if steps.contains(&step.id))
    }

    /// How much there is to read. A node is about as much as four decisions.
    pub fn weight(&self) -> usize {
        4 * self.nodes as usize + self.schedule.decisions.len()
    }

    /// Whether listing every datagram of the run would cost more than it could gain.
    pub fn is_long(&self) -> bool {
        self.events > LONG_EVENTS
    }

    /// The participants, the removable ones last.
    pub fn present(&self) -> Vec<NodeId> {
        [&self.fixed[..], &self.removable].concat()
    }
}

pub(super) struct Trials<'a, E> {
    run: &'a Run,
    wanted: Failure,
    /// What is left of the budget.
    pub events: u64,
    /// What the deleting passes must leave.
    pub needs: Needs,
    /// If there is one, a candidate counts only if it passes with nothing but what this baseline keeps.
    pub baseline: Option<Baseline>,
    /// The latest control that passed. Most candidates differ only in their faults, and so have the same one.
    passed: Option<Attempt>,
    attempt: &'a mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
}

impl<'a, E> Trials<'a, E> {
    pub fn new(
        run: &'a Run,
        original: &Case,
        budget: u64,
        attempt: &'a mut dyn FnMut(&Attempt) -> Result<Option<Ending>, E>,
    ) -> Self {
        let events = budget.saturating_add(ORIGINAL_REPLAYS * original.events);
        Self {
            run,
            wanted: original.failure.clone(),
            events,
            needs: Needs::default(),
            baseline: None,
            passed: None,
            attempt,
        }
    }

    pub fn is_spent(&self) -> bool {
        self.events == 0
    }

    /// The case that `schedule`, a variation of `parent`'s, gives if it fails in the same way.
    pub fn replay(&mut self, parent: &Case, schedule: Schedule) -> Result<Option<Case>, E> {
        self.vary(parent, Choices::Recorded(schedule))
    }

    /// Likewise for a sketch.
    pub fn follow(&mut self, parent: &Case, sketch: Sketch) -> Result<Option<Case>, E> {
        self.vary(parent, Choices::Sketched(sketch))
    }

    fn vary(&mut self, parent: &Case, choices: Choices) -> Result<Option<Case>, E> {
        let attempt = Attempt::new(self.run.clone(), choices);
        self.judge(&Attempt { give_up_at: parent.time + SLACK, horizon: parent.horizon, ..attempt })
    }

    /// Replaces `case` if `schedule` fails in the same way, and says whether it did.
    pub fn improve(&mut self, case: &mut Case, schedule: Schedule) -> Result<bool, E> {
        Ok(self.replay(case, schedule)?.map(|better| *case = better).is_some())
    }

    /// Lets the best strategy loose on a small network, for at most this long.
    pub fn search(&mut self, network: Schedule, salt: u64, length: Duration) -> Result<Option<Case>, E> {
        let run = Run { strategy: Strategy::Guided, ..self.run.clone() };
        let attempt = Attempt::new(run, Choices::Search { network, salt });
        self.judge(&Attempt { give_up_at: VirtualTime::ZERO + length, ..attempt })
    }

    /// Replays a case to describe the conversation among `nodes`. `None` if it did not fail in the same way.
    pub fn survey(&mut self, case: &Case, nodes: &[NodeId]) -> Result<Option<Survey>, E> {
        let mut attempt = Attempt::new(self.run.clone(), Choices::Recorded(case.schedule.clone()));
        attempt.survey = Some(nodes.into());
        Ok(self.execute(&attempt)?.and_then(|ending| ending.survey))
    }

    /// Lets `pass` use at most this many events of the budget.
    pub fn within<T>(&mut self, events: u64, pass: impl FnOnce(&mut Self) -> T) -> T {
        let saved = self.events.saturating_sub(events);
        self.events -= saved;
        let result = pass(self);
        self.events += saved;
        result
    }

    /// How a case ends with only what `baseline` keeps of it, if all datagrams are lost from `silent_from` on.
    /// This is not charged to the budget, since no shrinking is safe without the answer.
    pub fn control(
        &mut self,
        case: &Case,
        baseline: Baseline,
        silent_from: VirtualTime,
    ) -> Result<Option<Ending>, E> {
        let attempt = self.control_attempt(case, baseline, silent_from);
        (self.attempt)(&attempt)
    }

    fn control_attempt(&self, case: &Case, baseline: Baseline, silent_from: VirtualTime) -> Attempt {
        let attempt = Attempt::new(self.run.clone(), Choices::Recorded(baseline.of(case)));
        Attempt { horizon: case.horizon, control: Some(Control { silent_from }), ..attempt }
    }

    /// Whether the attempt failed the same check as the original, with the same cause and at the same line.
    pub fn is_same_failure(&self, ending: &Ending) -> bool {
        let Failure { check, cause, location, .. } = &self.wanted;
        (ending.conclusion.failure()).is_some_and(|failure| {
            (&failure.check, &failure.cause, &failure.location) == (check, cause, location)
        })
    }

    fn judge(&mut self, attempt: &Attempt) -> Result<Option<Case>, E> {
        let Some(case) = self.execute(attempt)?.and_then(Case::of) else { return Ok(None) };
        Ok(self.passes_control(&case)?.then_some(case))
    }

    fn passes_control(&mut self, case: &Case) -> Result<bool, E> {
        let Some(baseline) = self.baseline else { return Ok(true) };
        let control = self.control_attempt(case, baseline, VirtualTime::NEVER);
        if self.passed.as_ref() == Some(&control) {
            return Ok(true);
        }
        let passes = self.spend(&control)?.is_some_and(|ending| ending.conclusion == Conclusion::Passed);
        if passes {
            self.passed = Some(control);
        }
        Ok(passes)
    }

    /// The attempt's ending, if it failed in the same way.
    fn execute(&mut self, attempt: &Attempt) -> Result<Option<Ending>, E> {
        Ok(self.spend(attempt)?.filter(|ending| self.is_same_failure(ending)))
    }

    /// Executes an attempt at the budget's expense.
    fn spend(&mut self, attempt: &Attempt) -> Result<Option<Ending>, E> {
        if self.is_spent() {
            return Ok(None);
        }
        let ending = (self.attempt)(attempt)?;
        // An attempt that hung took a whole time limit; a few of those must use up the budget.
        let cost = ending.as_ref().map_or(self.events / 2 + 1_000_000, |ending| ending.events);
        // A schedule must be sent and loaded, however soon the attempt ends.
        let decisions = attempt.choices.schedule().map_or(0, |schedule| schedule.decisions.len());
        self.events = self.events.saturating_sub(cost + ATTEMPT_COST + decisions as u64 / 4);
        Ok(ending)
    }
}
