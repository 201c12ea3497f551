//! Trying candidates within the budget.

use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{
    Attempt, Choices, Ending, EventId, Excess, Failure, NodeId, Run, Schedule, Sketch, Strategy, Survey,
    VirtualTime,
};
use std::collections::BTreeMap;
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
    /// The faults that the scenario declared beyond what it allows a strategy, and their moments.
    excesses: BTreeMap<EventId, (Excess, Trigger)>,
}

impl Case {
    pub fn of(ending: Ending) -> Option<Self> {
        let failure = ending.conclusion.failure()?.clone();
        let ids = |removable| {
            ending.participants.iter().filter(move |node| node.removable == removable).map(|node| node.id)
        };
        let schedule = ending.schedule?;
        let excess = |decision: &Decision| match decision {
            Decision::Step(Step { id, when, .. }) => Some((*id, (*ending.excesses.get(id)?, *when))),
            Decision::Datagram { .. } => None,
        };
        Some(Self {
            excesses: schedule.decisions.iter().filter_map(excess).collect(),
            removable: ids(true).collect(),
            fixed: ids(false).collect(),
            schedule,
            failure,
            time: ending.time,
            events: ending.events,
            nodes: ending.nodes,
        })
    }

    /// Whether each fault is one that the scenario allows at its moment, or declared for that moment.
    /// One that it declared for longer than a strategy may keeps its length wherever its kind is allowed.
    fn is_legal_variation_of(&self, parent: &Self) -> bool {
        self.excesses.iter().all(|(id, (excess, when))| {
            parent
                .excesses
                .get(id)
                .is_some_and(|declared| *excess == Excess::Length || *declared == (*excess, *when))
        })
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
        Self { run, wanted: original.failure.clone(), events, attempt }
    }

    pub fn is_spent(&self) -> bool {
        self.events == 0
    }

    /// The case that `schedule`, a variation of `parent`'s, gives if it is legal and fails in the same way.
    pub fn replay(&mut self, parent: &Case, schedule: Schedule) -> Result<Option<Case>, E> {
        self.vary(parent, Choices::Recorded(schedule))
    }

    /// Likewise for a sketch.
    pub fn follow(&mut self, parent: &Case, sketch: Sketch) -> Result<Option<Case>, E> {
        self.vary(parent, Choices::Sketched(sketch))
    }

    fn vary(&mut self, parent: &Case, choices: Choices) -> Result<Option<Case>, E> {
        let mut attempt = Attempt::new(self.run.clone(), choices);
        attempt.give_up_at = parent.time + SLACK;
        Ok(self.judge(&attempt)?.filter(|case| case.is_legal_variation_of(parent)))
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

    fn judge(&mut self, attempt: &Attempt) -> Result<Option<Case>, E> {
        Ok(self.execute(attempt)?.and_then(Case::of))
    }

    /// The attempt's ending, if it failed in the same way.
    fn execute(&mut self, attempt: &Attempt) -> Result<Option<Ending>, E> {
        if self.is_spent() {
            return Ok(None);
        }
        let ending = (self.attempt)(attempt)?;
        // An attempt that hung took a whole time limit; a few of those must use up the budget.
        let cost = ending.as_ref().map_or(self.events / 2 + 1_000_000, |ending| ending.events);
        // A schedule must be sent and loaded, however soon the attempt ends.
        let decisions = attempt.choices.schedule().map_or(0, |schedule| schedule.decisions.len());
        self.events = self.events.saturating_sub(cost + ATTEMPT_COST + decisions as u64 / 4);
        let wanted = (&self.wanted.check, &self.wanted.cause, &self.wanted.location);
        Ok(ending.filter(|ending| {
            ending
                .conclusion
                .failure()
                .is_some_and(|failure| (&failure.check, &failure.cause, &failure.location) == wanted)
        }))
    }
}
