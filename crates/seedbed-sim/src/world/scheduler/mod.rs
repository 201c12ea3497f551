//! The schedule of an attempt, as it is made or followed.
//!
//! A strategy, the scenario or a recorded schedule proposes faults. The scheduler trims them to what is allowed, keeps
//! them until their moment, and records those that take effect as the attempt's decisions.

mod applied;
mod choices;
mod commands;
mod declarations;
mod fates;
mod offers;
mod replay;
mod steps;

pub(super) use steps::StepSource;

use super::network::Network;
use super::timeline::Timeline;
use crate::faults::{Allowance, Faults};
use crate::strategy::Move;
use applied::Applied;
use seedbed_format::schedule::{Action, Prompt, Step};
use seedbed_format::{EventId, VirtualTime};

pub(crate) struct Scheduler {
    pub allowance: Allowance,
    pub has_prompter: bool,
    /// Whether the scenario's checks hold for any workload, so that shrinking may change the steps that it declares.
    pub any_workload: bool,
    pub(super) steps: steps::Steps,
    pub commands: commands::Commands,
    /// When the strategy's latest long outage ends.
    long_outage_end: VirtualTime,
    is_strategy_active: bool,
    /// Whether any fault has been allowed so far.
    has_allowed_faults: bool,
    /// The decisions that have taken effect.
    applied: Applied,
    /// Present if the attempt follows a schedule.
    replay: Option<replay::Replay>,
    declarations: declarations::Declarations,
    held: fates::HeldDatagrams,
    pub(super) offers: offers::Offers,
}

impl Scheduler {
    pub(super) fn new(faults: Faults) -> Self {
        Self {
            allowance: Allowance::new(faults),
            has_prompter: false,
            any_workload: false,
            steps: steps::Steps::default(),
            commands: commands::Commands::default(),
            long_outage_end: VirtualTime::ZERO,
            is_strategy_active: !faults.is_empty(),
            has_allowed_faults: !faults.is_empty(),
            applied: Applied::default(),
            replay: None,
            declarations: declarations::Declarations::default(),
            held: fates::HeldDatagrams::default(),
            offers: offers::Offers::default(),
        }
    }

    /// Whether the strategy is told of sends and inputs. Unless it replays, that begins when a fault is first allowed,
    /// or a command's moment is first left open.
    #[inline]
    pub(super) fn is_strategy_active(&self) -> bool {
        self.is_strategy_active
    }

    pub(super) fn allow(&mut self, faults: Faults, timeline: &mut Timeline) {
        self.allowance.faults = faults;
        if !faults.is_empty() {
            (self.is_strategy_active, self.has_allowed_faults) = (true, true);
            // The faults may be allowed for less time than the strategy would have slept.
            timeline.wake_strategy_at(timeline.now());
        }
    }

    /// Carries out what the strategy proposed while the event `during` was handled.
    #[inline]
    pub(super) fn make_moves(
        &mut self,
        moves: Vec<Move>,
        during: EventId,
        network: &Network,
        timeline: &mut Timeline,
    ) {
        for chosen in moves {
            match chosen {
                Move::Fate(_) => unreachable!("a strategy gives fates only when a datagram is sent"),
                Move::Stall(_) => unreachable!("a strategy plans stalls only before an event"),
                Move::Release(id) => self.release(id, Some(during), network, timeline),
                Move::Step(step) => self.steps.add(step, StepSource::Chosen, timeline),
                Move::Prompt { id, when, node, peer, draw } => {
                    let action = Action::Prompt(Prompt { node, peer, request: Vec::new() });
                    self.steps.add(Step { id, when, action }, StepSource::Invented(draw), timeline);
                }
                Move::LongOutage(step) => self.steps.add(step, StepSource::LongOutage, timeline),
                Move::Command { node, id, at } => self.commands.move_to(at, node, id, timeline),
                Move::Wake(time) => timeline.wake_strategy_at(time),
            }
        }
    }

    /// Releases the datagrams and starts the steps that waited for a node to handle this event.
    #[inline]
    pub(super) fn after_event(&mut self, event: EventId, network: &Network, timeline: &mut Timeline) {
        self.release_behind(event, network, timeline);
        self.steps.trigger(event, timeline);
    }

    /// Takes the decisions that have taken effect, once the attempt has ended.
    pub fn take_applied(&mut self) -> Applied {
        std::mem::take(&mut self.applied)
    }
}
