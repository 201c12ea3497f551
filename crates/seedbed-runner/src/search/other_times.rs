//! Trying whole orders again at other times.
//!
//! Times can decide what the search does not order: the events that come long after a searched part, and a deadline that
//! a node keeps to itself. So its orders are made again at their earliest times, their latest, and some that the seed
//! draws. Where two attempts of one order differ in their events, the times halfway between are tried too. That finds
//! a narrow window between two wide ones. See `journal/other-times.md`.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::iter::repeat;
use std::rc::Rc;

use fastrand::Rng;
use seedbed_format::schedule::Decision;

use super::Branch;
use super::doubts::Doubts;
use super::prefix::Name;
use super::times::Lean;

/// How many of the orders with one number of faults are tried again.
const ORDERS_MAX: usize = 1024;
/// They share this many draws, but each gets no fewer and no more than these.
const DRAWS: usize = 256;
const DRAWS_PER_ORDER: (usize, usize) = (2, 32);
/// The most attempts that lie halfway between two others, and the most of either kind.
const HALVINGS_MAX: usize = 256;
const ATTEMPTS_MAX: usize = 10_000;
/// Times that are this many nanoseconds apart, or less, are not halved.
const RESOLUTION: u64 = 10_000;

/// The times of an attempt, and a name for the events that it had.
#[derive(Clone)]
struct Point {
    times: Rc<[i64]>,
    events: Name,
}

/// An attempt to make.
struct Retiming {
    /// The branch that ends the order.
    order: Rc<Branch>,
    times: Rc<[i64]>,
    /// The attempts that it lies halfway between, if it was not drawn.
    between: Option<[Point; 2]>,
}

pub(super) struct OtherTimes {
    rng: Rng,
    /// For each number of faults, an even sample of the orders that have had no draws, each under its lot.
    orders: BTreeMap<u32, BTreeMap<u64, Rc<Branch>>>,
    wanted: VecDeque<Retiming>,
    running: Vec<Retiming>,
    /// The latest draw of each order, by the name of its prefix.
    latest: HashMap<Name, Point>,
    /// The pairs of events between which times have been halved.
    parted: HashSet<[Name; 2]>,
    halvings: usize,
    attempts: usize,
}

impl OtherTimes {
    pub fn new(seed: u64) -> Self {
        let (orders, wanted, running, latest, parted, halvings, attempts) = Default::default();
        Self { rng: Rng::with_seed(seed), orders, wanted, running, latest, parted, halvings, attempts }
    }

    /// Notes a branch with which the run ends.
    pub fn add(&mut self, order: Branch) {
        let orders = self.orders.entry(order.faults).or_default();
        orders.insert(self.rng.u64(..), Rc::new(order));
        if orders.len() > ORDERS_MAX {
            orders.pop_last();
        }
    }

    /// The decisions of up to `size` attempts. There are none once it has finished.
    pub fn next_batch(&mut self, size: usize, doubts: &Doubts) -> Vec<Vec<Decision>> {
        for orders in std::mem::take(&mut self.orders).into_values() {
            let count = (DRAWS / orders.len()).clamp(DRAWS_PER_ORDER.0, DRAWS_PER_ORDER.1);
            orders.values().for_each(|order| self.draw(order, count, doubts));
        }
        let mut batch = Vec::new();
        while batch.len() < size
            && self.attempts < ATTEMPTS_MAX
            && let Some(retiming) = self.wanted.pop_front()
        {
            let Some(table) = retiming.order.timetable(doubts) else { continue };
            batch.push(retiming.order.with_options(table.decisions_at(&retiming.times)));
            self.running.push(retiming);
            self.attempts += 1;
        }
        batch
    }

    /// Wants an attempt for each of `count` draws, unless the order has only one set of times.
    fn draw(&mut self, order: &Rc<Branch>, count: usize, doubts: &Doubts) {
        let Some(table) = order.timetable(doubts) else { return };
        let mut draw = |lean| Rc::<[i64]>::from(table.draw(lean, &mut self.rng));
        if draw(Lean::Earliest) == draw(Lean::Latest) {
            return;
        }
        // The search's own attempt was at nearly the earliest times.
        let leans = [Lean::Latest, Lean::Anywhere, Lean::Earliest].into_iter().chain(repeat(Lean::Anywhere));
        let mut drawn = HashSet::new();
        for times in leans.take(count).map(draw) {
            if drawn.insert(times.clone()) {
                self.wanted.push_back(Retiming { order: order.clone(), times, between: None });
            }
        }
    }

    /// Whether the latest batch is its own.
    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Takes a name for the events of each attempt of the latest batch.
    pub fn learn(&mut self, names: impl IntoIterator<Item = Name>) {
        for (Retiming { order, times, between }, events) in
            std::mem::take(&mut self.running).into_iter().zip(names)
        {
            let point = Point { times, events };
            let (others, is_new) = match between {
                Some(ends) => (Vec::from(ends.clone()), ends.iter().all(|end| end.events != events)),
                None => (Vec::from_iter(self.latest.insert(order.name(), point.clone())), true),
            };
            for other in others.into_iter().filter(|other| other.events != events) {
                if !is_new || self.parted.insert([events.min(other.events), events.max(other.events)]) {
                    self.halve(&order, [other, point.clone()]);
                }
            }
        }
    }

    /// Wants the attempt halfway between two. It keeps their order, since their constraints are all differences.
    fn halve(&mut self, order: &Rc<Branch>, ends: [Point; 2]) {
        let pairs = || ends[0].times.iter().zip(&*ends[1].times);
        if self.halvings < HALVINGS_MAX && pairs().any(|(one, other)| one.abs_diff(*other) > RESOLUTION) {
            let times = pairs().map(|(one, other)| one.midpoint(*other)).collect();
            self.wanted.push_back(Retiming { order: order.clone(), times, between: Some(ends) });
            self.halvings += 1;
        }
    }
}
