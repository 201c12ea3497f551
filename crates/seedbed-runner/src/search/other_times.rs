//! Trying whole orders again at other times.
//!
//! Times can decide what the search does not order: the events that come long after a searched part, and a deadline that
//! a node keeps to itself. So each of its orders is made again at its latest times, and at some that the seed
//! draws. Where two attempts of one order differ in their events, the times halfway between are tried too. That finds
//! a narrow window between two wide ones. See `journal/other-times.md`.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::iter::repeat;
use std::rc::Rc;

use fastrand::Rng;
use seedbed_format::schedule::Decision;
use seedbed_format::search::Sampling;

use super::Branch;
use super::doubts::Doubts;
use super::prefix::Name;
use super::times::Lean;

/// The orders with one number of faults share this many draws, but each gets no fewer and no more than these.
const DRAWS: usize = 256;
const DRAWS_PER_ORDER: (usize, usize) = (2, 32);
/// The most attempts that lie halfway between two others.
const HALVINGS_MAX: u64 = 256;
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
    /// For each number of faults, the orders that have had no draws. Each has a lot, so that the seed decides which
    /// come first and get the halvings.
    orders: BTreeMap<u32, Vec<(u64, Rc<Branch>)>>,
    wanted: VecDeque<Retiming>,
    running: Vec<Retiming>,
    /// The latest draw of each order, by the name of its prefix.
    latest: HashMap<Name, Point>,
    /// The pairs of events between which times have been halved.
    parted: HashSet<[Name; 2]>,
    /// About how many bytes the orders take.
    pub bytes: usize,
    /// What it has tried.
    pub sampling: Sampling,
}

impl OtherTimes {
    pub fn new(seed: u64) -> Self {
        let (orders, wanted, running, latest, parted, bytes, sampling) = Default::default();
        Self { rng: Rng::with_seed(seed), orders, wanted, running, latest, parted, bytes, sampling }
    }

    /// Notes a branch with which the run ends.
    pub fn add(&mut self, order: Branch) {
        self.sampling.orders += 1;
        self.bytes += order.bytes();
        self.orders.entry(order.faults).or_default().push((self.rng.u64(..), Rc::new(order)));
    }

    /// The decisions of up to `size` attempts. There are none once it has finished.
    pub fn next_batch(&mut self, size: usize, doubts: &Doubts) -> Vec<Vec<Decision>> {
        for mut orders in std::mem::take(&mut self.orders).into_values() {
            let count = (DRAWS / orders.len()).clamp(DRAWS_PER_ORDER.0, DRAWS_PER_ORDER.1);
            orders.sort_by_key(|(lot, _)| *lot);
            orders.iter().for_each(|(_, order)| self.draw(order, count, doubts));
        }
        let mut batch = Vec::new();
        while batch.len() < size
            && let Some(retiming) = self.wanted.pop_front()
        {
            let Some(table) = retiming.order.timetable(doubts) else { continue };
            batch.push(retiming.order.with_options(table.decisions_at(&retiming.times)));
            self.running.push(retiming);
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
        self.sampling.retimed_orders = self.latest.len() as u64;
    }

    /// Wants the attempt halfway between two. It keeps their order, since their constraints are all differences.
    fn halve(&mut self, order: &Rc<Branch>, ends: [Point; 2]) {
        let pairs = || ends[0].times.iter().zip(&*ends[1].times);
        if pairs().all(|(one, other)| one.abs_diff(*other) <= RESOLUTION) {
            return;
        }
        if self.sampling.halvings == HALVINGS_MAX {
            self.sampling.unhalved += 1;
        } else {
            let times = pairs().map(|(one, other)| one.midpoint(*other)).collect();
            self.wanted.push_back(Retiming { order: order.clone(), times, between: Some(ends) });
            self.sampling.halvings += 1;
        }
    }
}
