//! How the built-in strategies stall threads.
//!
//! A stall names the nth point of some kind in a turn, and must be planned before that turn. A *blind* draw guesses how
//! many points there will be. An *aimed* one expects as many as the node's previous turn with such an input had.

use super::interface::{Move, Strategy};
use super::view::{HandledEvent, HandledInput, Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use rustc_hash::FxHashMap;
use seedbed_format::schedule::{Point, Stall};
use seedbed_format::{Kind, NodeId, VirtualTime};
use seedbed_machine::points::PointCounts;
use seedbed_node::{micros, millis, secs};
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::time::Duration;

/// How many turns in a thousand get a blind draw from the strategies that do not aim.
const BLIND_RATE: u64 = 200;
/// A blind draw expects up to `2^n` points, with each `n` below this as likely as any other.
const BLIND_DOUBLINGS: u64 = 9;
/// Under `guided`, each node has one of these rates at a time. The quiet stretches let liveness checks apply.
const AIMED_RATES: [u64; 6] = [0, 0, 50, 200, 500, 900];
/// How long a node keeps its rate.
const STRETCH: Range<Duration> = millis(100)..secs(2);
/// The rate is this many times lower for a lone thread, which races only with time. So it is for the turn that ends a
/// stall, since shrinking cannot free a stall there from the one before.
const DISCOUNT: u64 = 10;
/// A boot, and any other input that a node has never had, gets a blind draw at each kind of point at this rate. Such
/// turns start threads and fill caches, and do not come again.
const FIRST_TIME_RATE: u64 = 300;
/// A turn has far more blocks than other points, and a gap may be one block long. So an aimed draw also preempts at one
/// block in this many, up to a limit.
const BLOCKS_PER_PREEMPTION: u32 = 50;
const BLOCK_PREEMPTIONS_MAX: u32 = 16;
/// Which of a strategy's streams of random choices is for stalls. The strategies use the first few themselves.
const STREAM: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Aiming {
    Blind,
    Aimed,
}

/// Adds stalls to the faults that a strategy chooses.
pub(super) struct WithStalls<S> {
    strategy: S,
    dice: Dice,
    /// Present if the stalls are aimed.
    aim: Option<Aim>,
}

/// Inputs of one class tend to lead through the same points.
type InputClass = (NodeId, Discriminant<HandledInput>, Option<Kind>);

#[derive(Default)]
struct Aim {
    latest: FxHashMap<InputClass, PointCounts>,
    /// Whether a stall is planned for the turn that is under way.
    is_turn_disturbed: bool,
    /// Each node's rate, and when it is drawn again.
    rates: FxHashMap<NodeId, (u64, VirtualTime)>,
}

fn class_of(event: &HandledEvent) -> InputClass {
    let kind = if let HandledInput::Datagram { label, .. } = event.input { Some(label.kind) } else { None };
    (event.node, discriminant(&event.input), kind)
}

impl<S> WithStalls<S> {
    pub fn new(strategy: S, dice: &Dice, aiming: Aiming) -> Self {
        Self { strategy, dice: dice.fork(STREAM), aim: (aiming == Aiming::Aimed).then(Aim::default) }
    }
}

impl Aim {
    fn rate(&mut self, node: NodeId, now: VirtualTime, dice: &mut Dice) -> u64 {
        let (rate, until) = self.rates.entry(node).or_insert((0, now));
        if *until <= now {
            *rate = *dice.pick(&AIMED_RATES).expect("there are rates");
            *until = now + dice.spread(STRETCH);
        }
        *rate
    }
}

fn draw_blind(point: Point, dice: &mut Dice, view: &dyn RunView) -> Move {
    let expected = 1 << dice.below(BLIND_DOUBLINGS);
    Move::Stall(Stall { point, nth: dice.below(expected) as u32, duration: draw_duration(dice, view) })
}

/// Each kind of point is as likely as any other, so that a turn's one clock read is not lost among its allocations.
fn draw_aimed(expected: &PointCounts, dice: &mut Dice, view: &dyn RunView) -> Option<Move> {
    let kinds: Vec<_> = Point::ALL.into_iter().filter(|&point| expected.of(point) > 0).collect();
    let point = *dice.pick(&kinds)?;
    let nth = dice.below(expected.of(point).into()) as u32;
    Some(Move::Stall(Stall { point, nth, duration: draw_duration(dice, view) }))
}

fn draw_blocks(expected: u32, dice: &mut Dice) -> impl Iterator<Item = Move> {
    (0..expected.div_ceil(BLOCKS_PER_PREEMPTION).min(BLOCK_PREEMPTIONS_MAX)).map(move |_| {
        Move::Stall(Stall {
            point: Point::Block,
            nth: dice.below(expected.into()) as u32,
            duration: Duration::ZERO,
        })
    })
}

/// No time at all lets the threads that can run go first. About a datagram's latency lets the node's next input overtake.
fn draw_duration(dice: &mut Dice, view: &dyn RunView) -> Duration {
    match dice.below(8) {
        0..3 => Duration::ZERO,
        3..6 => dice.duration(Duration::ZERO..view.links().latency.end),
        _ => dice.spread(micros(100)..view.longest_fault().max(millis(1))),
    }
}

impl<S: Strategy> Strategy for WithStalls<S> {
    fn before_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        let Self { dice, aim, .. } = self;
        let Some(aim) = aim else {
            let point = *dice.pick(&Point::ALL).expect("there are points");
            return moves.extend(dice.chance(BLIND_RATE, 1000).then(|| draw_blind(point, dice, view)));
        };
        let rate = aim.rate(event.node, view.now(), dice);
        let Some(expected) = aim.latest.get(&class_of(event)) else {
            let draw = |point| dice.chance(FIRST_TIME_RATE, 1000).then(|| draw_blind(point, dice, view));
            return moves.extend(Point::ALL.into_iter().filter_map(draw));
        };
        let out_of = if expected.threads > 1 && event.input != HandledInput::EndOfStall {
            1000
        } else {
            1000 * DISCOUNT
        };
        // Some races need a second stall in the same turn. Each further one is half as likely again.
        let mut further = 1;
        while dice.chance(rate, out_of * further) {
            moves.extend(draw_aimed(expected, dice, view));
            moves.extend(draw_blocks(expected.of(Point::Block), dice));
            further *= 2;
        }
        aim.is_turn_disturbed = !moves.is_empty();
    }

    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.strategy.on_send(datagram, view, moves);
    }

    fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        if let Some(aim) = self.aim.as_mut().filter(|_| view.allowed().contains(Faults::PREEMPT)) {
            // A stall cuts its turn short. Learning from such turns would draw every later stall towards the start.
            let expected = aim.latest.entry(class_of(event)).or_default();
            *expected = if aim.is_turn_disturbed { expected.max(&event.points) } else { event.points };
        }
        self.strategy.after_event(event, view, moves);
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.strategy.on_wake(view, moves);
    }
}
