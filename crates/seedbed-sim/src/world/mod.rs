//! The state of a run and the loop that advances it. It knows bytes, not the nodes' types.
//!
//! Each call of [`World::step`] does one thing, such as starting a turn or applying one of its effects, so that
//! monitors and the scenario see the world as it is at each entry of the log. `docs/order.md` has the rules.

mod choices;
mod declarations;
mod gates;
mod later;
mod lives;
mod network;
mod occurrences;
mod pauses;
mod prefetch;
mod replay;
mod steps;
mod strategy_view;
mod turns;

pub(crate) use gates::{GateState, Treatment};
pub(crate) use lives::NodeState;
pub(crate) use steps::{Prompts, StepSource};
pub(crate) use turns::{Handled, InputKind};

use crate::applied::Applied;
use crate::bytes::Span;
use crate::cuts::Cuts;
use crate::faults::{Allowance, Faults, Links};
use crate::flights::{Flight, Flights};
use crate::local_nodes::LocalNodes;
use crate::log::Log;
use crate::log_hash::fold;
use crate::queue::{Due, Queue, Task};
use crate::record::{NO_NODE, Record, RecordKind};
use crate::strategy::{Move, Strategy};
use crate::timers::Timers;
use crate::turn::{Effects, Nodes};
use crate::{Host, address};
use seedbed_format::{Conclusion, EventId, Failure, NodeId, VirtualTime};
use std::cell::RefCell;

/// More events than this at one instant is a livelock.
const INSTANT_EVENTS_MAX: u32 = 2_000_000;
/// More pending events than this is a flood.
const QUEUE_MAX: usize = 4_000_000;

pub(crate) struct World {
    pub now: VirtualTime,
    /// The cause of everything that has no other.
    pub root: EventId,
    pub host: Box<dyn Host>,
    pub nodes: Vec<NodeState>,
    pub timers: Timers,
    pub links: Links,
    pub allowance: Allowance,
    pub network: network::Network,
    pub flights: Flights,
    pub cuts: Cuts,
    pub gates: Vec<GateState>,
    /// The nodes' code and disks.
    pub processes: Box<dyn Nodes>,
    pub log: Log,
    /// The decisions that have taken effect.
    pub applied: Applied,
    /// Present if the attempt follows a schedule.
    pub replay: Option<replay::Replay>,
    pub declarations: declarations::Declarations,
    pub occurrences: occurrences::Occurrences,
    /// Set once, by whatever ends the run early.
    pub conclusion: Option<Conclusion>,
    pub has_prompter: bool,
    /// Whether the strategy hears of sends and inputs. It has nothing to say until a fault is first allowed, unless it replays.
    pub strategy_is_active: bool,
    /// The unfinished turn, and its effects.
    turn: Option<turns::OpenTurn>,
    effects: Effects,
    queue: Queue,
    later: later::Later,
    /// The node that has just resumed, until it has handled what waited.
    resumed: Option<NodeId>,
    steps: steps::Steps,
    effect_ids: turns::EffectIds,
    strategy: RefCell<Box<dyn Strategy>>,
    /// What the strategy has just proposed.
    moves: RefCell<Vec<Move>>,
    instant_events: u32,
}

impl World {
    pub fn new(root: EventId, faults: Faults, strategy: Box<dyn Strategy>, host: Box<dyn Host>) -> Self {
        Self {
            now: VirtualTime::ZERO,
            root,
            host,
            nodes: Vec::new(),
            timers: Timers::default(),
            links: Links::default(),
            allowance: Allowance::new(faults),
            network: network::Network::default(),
            cuts: Cuts::default(),
            flights: Flights::default(),
            gates: Vec::new(),
            processes: Box::new(LocalNodes::default()),
            log: Log::new(),
            applied: Applied::default(),
            replay: None,
            declarations: declarations::Declarations::default(),
            occurrences: occurrences::Occurrences::default(),
            conclusion: None,
            has_prompter: false,
            strategy_is_active: !faults.is_empty(),
            turn: None,
            effects: Effects::default(),
            queue: Queue::default(),
            later: later::Later::default(),
            resumed: None,
            steps: steps::Steps::default(),
            effect_ids: turns::EffectIds::default(),
            strategy: RefCell::new(strategy),
            moves: RefCell::default(),
            instant_events: 0,
        }
    }

    /// Carries on with the unfinished turn, or else does the next thing that is due before `limit`.
    /// Says whether there was anything to do.
    #[inline]
    pub fn step(&mut self, limit: VirtualTime, prompts: &dyn Prompts) -> bool {
        if self.continue_turn() {
            return true;
        }
        if self.now >= limit {
            return false;
        }
        if let Some(step) = self.steps.urgent.pop_front() {
            self.take_step(step, prompts);
        } else if !self.take_waiting_input() {
            let Some(due) = self.queue.pop_before(limit) else { return false };
            self.prefetch_datagrams();
            self.set_time(due.time);
            self.handle(due, prompts);
        }
        self.instant_events += 1;
        if self.instant_events > INSTANT_EVENTS_MAX || self.is_flooded() {
            self.give_up_on_runaway();
        }
        true
    }

    #[inline]
    pub fn set_time(&mut self, time: VirtualTime) {
        if time > self.now {
            (self.now, self.instant_events) = (time, 0);
        }
    }

    #[inline]
    fn handle(&mut self, due: Due, prompts: &dyn Prompts) {
        match due.task {
            Task::Arrive(slot) => self.arrive(slot),
            Task::HoldExpires => self.release_held(due.id, None),
            Task::Timer(node, number) => self.fire_timer(due, node, number),
            Task::Promote => self.sift(due.time),
            Task::Sync(node) => self.finish_sync(node, due.id),
            Task::Boot(node) => self.boot_if_awaited(node, due.id),
            Task::Resume(node) => self.resume_if_awaited(node, due.id),
            Task::Heal => self.heal(due.id),
            Task::Wake => self.wake_strategy(),
            Task::Step(step) => self.take_step(step, prompts),
        }
    }

    #[inline]
    fn is_flooded(&self) -> bool {
        self.queue.len() + self.later.len() > QUEUE_MAX
    }

    #[cold]
    fn give_up_on_runaway(&mut self) {
        let reason = if self.is_flooded() {
            format!("more than {QUEUE_MAX} events were pending at {}", self.now)
        } else {
            format!("livelock: more than {INSTANT_EVENTS_MAX} events at the instant {}", self.now)
        };
        self.conclusion.get_or_insert(Conclusion::Unfinished(reason));
    }

    /// Frees the strategy once the attempt has ended. That of a long replay holds millions of fates.
    pub fn drop_strategy(&mut self) {
        self.strategy = RefCell::new(crate::strategy::idle());
    }

    /// Asks the strategy something, and says whether that left any moves in `self.moves`.
    #[inline]
    fn consult(&self, ask: impl FnOnce(&mut dyn Strategy, &World, &mut Vec<Move>)) -> bool {
        let mut moves = self.moves.borrow_mut();
        // A replay does not call the strategy, so nothing that it does may show in the scenario's map orders.
        self.host.run_outside(|| ask(&mut **self.strategy.borrow_mut(), self, &mut moves));
        !moves.is_empty()
    }

    /// Adds an entry to the log.
    #[inline]
    pub fn record(
        &mut self,
        id: EventId,
        cause: Option<EventId>,
        node: NodeId,
        decided: bool,
        kind: RecordKind,
    ) {
        let of = |span: Span| self.log.bytes.get(span);
        let detail = match kind {
            RecordKind::Send(slot) => {
                let Flight { datagram, payload, .. } = &self.flights[slot];
                fold(address::bits(&datagram.destination) ^ u64::from(datagram.source.port()) << 48, payload)
            }
            RecordKind::Drop(_, loss) => loss as u64,
            RecordKind::Delay(_, latency) => latency.as_nanos() as u64,
            RecordKind::Timer(token, _) | RecordKind::Synced(token) => token,
            RecordKind::Publish(name, value, _) => fold(fold(0, of(name)), of(value)),
            RecordKind::Boot(address) => address::bits(&address),
            RecordKind::Command(bytes)
            | RecordKind::Kept(bytes)
            | RecordKind::Event(bytes)
            | RecordKind::WindowOpen(bytes)
            | RecordKind::CheckHeld(bytes)
            | RecordKind::CheckFailed(bytes) => fold(0, of(bytes)),
            _ => 0,
        };
        if !self.occurrences.awaited.is_empty() {
            self.note_faults(id, decided, kind);
        }
        let boot = self.nodes.get(node.index()).map_or(0, |node| node.boots);
        self.log.push(Record { time: self.now, id, cause, node, boot, decided, kind }, detail);
    }

    /// Adds an entry about the check called `name`.
    pub fn record_check(&mut self, name: &str, kind: fn(Span) -> RecordKind) {
        let name = self.log.bytes.store(name.as_bytes());
        self.record(self.root, None, NO_NODE, false, kind(name));
    }

    /// Ends the run with this failure, unless it has ended already.
    pub fn fail(&mut self, failure: Failure) {
        if self.conclusion.is_none() {
            let name = self.log.bytes.store(failure.check.as_bytes());
            let cause = self.log.latest().map(|latest| latest.cause.unwrap_or(latest.id));
            self.record(self.root, cause, NO_NODE, false, RecordKind::CheckFailed(name));
            self.conclusion = Some(Conclusion::failed(failure));
        }
    }

    /// Forgets the log's older entries, and frees the flights that only they referred to.
    pub fn forget_older_entries(&mut self) {
        self.log.forget_older();
        self.flights.recycle();
    }
}
