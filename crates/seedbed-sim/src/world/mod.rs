//! The state of a run and the loop that advances it. It knows bytes, not the nodes' types.
//!
//! Each call of [`World::step`] handles one due event and leaves [`Fact`]s for the monitors.

mod later;
mod lives;
mod network;
mod rules;
mod steps;
mod turns;

pub(crate) use lives::NodeState;
pub(crate) use rules::{Rule, Treatment};
pub(crate) use steps::{Origin, Prompts};
pub(crate) use turns::{Cue, Handled};

use crate::applied::Applied;
use crate::bytes::{Bytes, Span};
use crate::cuts::Cuts;
use crate::dice::mix;
use crate::fact::{Deed, Fact, NOBODY, TAGS};
use crate::faults::{Allowance, Faults, Links};
use crate::flights::{Flight, Flights};
use crate::local_nodes::LocalNodes;
use crate::log_hash::{LogHash, fold};
use crate::queue::{Due, Queue, Task};
use crate::strategy::{Move, Strategy};
use crate::timers::Timers;
use crate::turn::{Effects, Nodes};
use crate::xxh3::Xxh3;
use crate::{Host, address};
use seedbed_format::{Conclusion, EventId, Excess, Failure, NodeId, VirtualTime};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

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
    pub rules: Vec<Rule>,
    /// The nodes' code and disks.
    pub processes: Box<dyn Nodes>,
    /// The names and messages that facts refer to.
    pub outbox: Bytes,
    pub facts: Vec<Fact>,
    /// While a new monitor catches up, how many of the facts it has still to be shown. Otherwise 0.
    pub unseen: Cell<usize>,
    pub counts: [u64; TAGS],
    pub hash: LogHash,
    /// The decisions that have taken effect.
    pub applied: Applied,
    /// Those among them that were declared or replayed beyond the allowance.
    pub excesses: Vec<(EventId, Excess)>,
    /// Set once, by whatever ends the run early.
    pub conclusion: Option<Conclusion>,
    /// Whether the latest input was a stand-in for another event.
    pub standing_in: bool,
    pub has_prompter: bool,
    /// Whether the strategy hears of sends and inputs. It has nothing to say until a fault is first allowed, unless it replays.
    pub strategy_is_active: bool,
    effects: Effects,
    xxh3: Xxh3,
    queue: Queue,
    later: later::Later,
    /// Inputs of nodes that have just resumed, in the order in which they fell due.
    resumed: VecDeque<(NodeId, lives::Deferred)>,
    steps: steps::Steps,
    siblings: turns::Siblings,
    strategy: RefCell<Box<dyn Strategy>>,
    /// What the strategy has just proposed.
    moves: RefCell<Vec<Move>>,
    instant_events: u32,
    /// When the flight that a rule let go last arrives.
    last_release: VirtualTime,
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
            rules: Vec::new(),
            processes: Box::new(LocalNodes::default()),
            outbox: Bytes::default(),
            facts: Vec::new(),
            unseen: Cell::new(0),
            counts: [0; TAGS],
            hash: LogHash::new(),
            applied: Applied::default(),
            excesses: Vec::new(),
            conclusion: None,
            standing_in: false,
            has_prompter: false,
            strategy_is_active: strategy.replays() || !faults.is_empty(),
            effects: Effects::default(),
            xxh3: Xxh3::new(),
            queue: Queue::default(),
            later: later::Later::default(),
            resumed: VecDeque::new(),
            steps: steps::Steps::default(),
            siblings: turns::Siblings::default(),
            strategy: RefCell::new(strategy),
            moves: RefCell::default(),
            instant_events: 0,
            last_release: VirtualTime::ZERO,
        }
    }

    /// Handles the next event if it is due before `limit`, and says whether there was one.
    #[inline]
    pub fn step(&mut self, limit: VirtualTime, prompts: &dyn Prompts) -> bool {
        if self.now >= limit {
            return false;
        }
        if let Some(step) = self.steps.urgent.pop_front() {
            self.take_step(step, prompts);
        } else if let Some((_, deferred)) = self.resumed.pop_front() {
            self.handle_deferred(deferred);
        } else if let Some(due) = self.queue.pop_before(limit) {
            self.set_time(due.time);
            self.handle(due, prompts);
        } else {
            return false;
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
            Task::Unhold => self.release_held(due.id, None),
            Task::Timer(node, number) => self.fire_timer(due, node, number),
            Task::Sift => self.sift(due.time),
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

    /// Asks the strategy something, and says whether that left any moves in `self.moves`.
    #[inline]
    fn consult(&self, ask: impl FnOnce(&mut dyn Strategy, &World, &mut Vec<Move>)) -> bool {
        let mut moves = self.moves.borrow_mut();
        ask(&mut **self.strategy.borrow_mut(), self, &mut moves);
        !moves.is_empty()
    }

    /// Adds an entry to the log.
    #[inline(always)] // Each caller then keeps one arm, and builds its fact in place.
    pub fn record(&mut self, id: EventId, cause: Option<EventId>, node: NodeId, decided: bool, deed: Deed) {
        let of = |span: Span| self.outbox.get(span);
        let detail = match deed {
            Deed::Send(slot) => {
                let Flight { datagram, payload, .. } = &self.flights[slot];
                mix(
                    self.xxh3.hash(payload),
                    address::bits(&datagram.destination) ^ u64::from(datagram.source.port()) << 48,
                )
            }
            Deed::Lose(_, loss) => loss as u64,
            Deed::Delay(_, latency) => latency.as_nanos() as u64,
            Deed::Timer(token, _) | Deed::Synced(token) => token,
            Deed::Publish(name, value) => fold(fold(0, of(name)), of(value)),
            Deed::Boot(address) => address::bits(&address),
            Deed::Command(bytes)
            | Deed::Event(bytes)
            | Deed::WindowOpen(bytes)
            | Deed::CheckHeld(bytes)
            | Deed::CheckFailed(bytes) => fold(0, of(bytes)),
            _ => 0,
        };
        let tag = deed.tag();
        self.counts[tag] += 1;
        self.hash.push([tag as u64 | u64::from(node.0) << 32, self.now.0, id.0, detail]);
        let boot = self.nodes.get(node.index()).map_or(0, |node| node.boots);
        self.facts.push(Fact { id, cause, node, boot, decided, deed });
    }

    /// Adds an entry about the check called `name`.
    pub fn record_check(&mut self, name: &str, deed: fn(Span) -> Deed) {
        let name = self.outbox.store(name.as_bytes());
        self.record(self.root, None, NOBODY, false, deed(name));
    }

    /// Ends the run with this failure, unless it has ended already.
    pub fn fail(&mut self, failure: Failure) {
        if self.conclusion.is_none() {
            let name = self.outbox.store(failure.check.as_bytes());
            let cause = self.facts.last().map(|latest| latest.cause.unwrap_or(latest.id));
            self.record(self.root, cause, NOBODY, false, Deed::CheckFailed(name));
            self.conclusion = Some(Conclusion::failed(failure));
        }
    }

    /// Forgets the facts, and frees the bytes and flights that they kept alive.
    #[inline]
    pub fn clear_facts(&mut self) {
        self.facts.clear();
        self.outbox.clear();
        self.flights.recycle();
    }
}
