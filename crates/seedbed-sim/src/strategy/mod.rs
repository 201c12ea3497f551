//! What chooses faults. Replaying a schedule is one more strategy.
//!
//! A strategy proposes moves; the world trims them to what the scenario allows and records those
//! that take effect. Strategies see labels, timers and lives, never payloads or defects.

mod guided;
mod holds;
mod outages;
mod pct;
mod random;
mod recorded;
mod sketched;
mod ticks;

use crate::Dice;
use crate::flights::Flight;
use crate::world::{Handled, World};
use seedbed_format::schedule::{Fate, Step, Trigger};
use seedbed_format::{Choices, EventId, NodeId, Run, VirtualTime};

pub(crate) enum Move {
    /// Only for the datagram being sent.
    Fate(Fate),
    /// Lets a held datagram arrive just after the event being handled. Not from `on_wake`.
    Release(EventId),
    Step(Step),
    /// A prompt whose request the scenario's prompter invents from `draw` when it fires.
    Prompt {
        id: EventId,
        when: Trigger,
        node: NodeId,
        peer: Option<NodeId>,
        draw: u64,
    },
    Wake(VirtualTime),
}

pub(crate) trait Strategy {
    /// Whether it follows a schedule, which may set latencies although no fault is allowed.
    fn replays(&self) -> bool {
        false
    }

    /// A datagram has left, while its sender handled `cause`. It has a receiver, which may be declared only later.
    fn on_send(&mut self, world: &World, flight: &Flight, cause: EventId, moves: &mut Vec<Move>);

    /// A node has handled an event, and its sends have been decided.
    fn after(&mut self, _world: &World, _handled: &Handled, _moves: &mut Vec<Move>) {}

    /// The run has begun, the scenario has allowed faults, or a `Move::Wake` is due.
    fn on_wake(&mut self, _world: &World, _moves: &mut Vec<Move>) {}
}

pub(crate) fn of(run: &Run, choices: &Choices) -> Box<dyn Strategy> {
    let dice = Dice::new(run.seed, "strategy");
    let dice = match choices {
        Choices::Recorded(schedule) => return Box::new(recorded::Recorded::new(schedule)),
        Choices::Sketched(sketch) => return Box::new(sketched::Sketched::new(sketch)),
        Choices::Strategy => dice,
        Choices::Search { salt, .. } => dice.fork(*salt),
    };
    match run.strategy {
        seedbed_format::Strategy::Plain => Box::new(random::Random::new(random::PLAIN, dice)),
        seedbed_format::Strategy::Dense => Box::new(random::Random::new(random::DENSE, dice)),
        seedbed_format::Strategy::Pct => Box::new(pct::Pct::new(dice)),
        seedbed_format::Strategy::Guided => Box::new(guided::Guided::new(dice)),
    }
}

/// A strategy that decides nothing.
pub(crate) fn idle() -> Box<dyn Strategy> {
    Box::new(recorded::Recorded::new(&seedbed_format::Schedule::default()))
}
