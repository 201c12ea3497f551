//! Finding times at which an order can happen, and the decisions that bring those times about.
//!
//! Every event has a time. A datagram's lies in a range after its send, a timer's at a fixed distance from the turn that
//! set it, and dependent events keep their order. All of these say that one time is at least another plus a constant.
//! Such a system of difference constraints has a solution unless it has a cycle of positive length, and Bellman and
//! Ford's algorithm finds the earliest one. One rule has several cases, which are tried in turn when it is broken: an event
//! comes within its own range, or directly after a datagram that is ahead of it, or at once if it is created too late.

mod draws;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seedbed_format::schedule::{Action, Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::search::{Choice, Footprint, Hidden, Pending, Precedence, Timing};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::doubts::{Doubt, Doubts, Guess, separation, tolerance};
use super::prefix::Prefix;

pub(super) use draws::Lean;

/// Ordered events are kept this many nanoseconds apart where the links allow, and else the next distance. The first
/// outlasts a runtime's rounding of its timers to milliseconds.
const MARGINS: [i64; 2] = [2_000_000, 1];

/// An event is put off in whole milliseconds, which disturb a runtime least, and by up to this many bits' worth of them.
const LEAD_BITS: u32 = 20;
const MILLISECOND: i64 = 1_000_000;

/// The fixed events that a later attempt has shown to fall due at another time than was first seen.
pub(super) type Corrections = BTreeMap<EventId, Pending>;

/// The event numbered `later` comes at least `gap` nanoseconds after the one numbered `earlier`. The gap can be negative.
#[derive(Clone, Copy)]
struct Constraint {
    earlier: usize,
    later: usize,
    gap: i64,
}

impl Constraint {
    fn holds(&self, times: &[i64]) -> bool {
        times[self.earlier].saturating_add(self.gap) <= times[self.later]
    }
}

struct Event<'a> {
    pending: &'a Pending,
    /// The numbers of its anchor, and of the event whose transition created it.
    anchor: usize,
    creator: usize,
    /// The number of the earliest event from which it keeps a fixed distance.
    root: usize,
    /// Times that it cannot precede or exceed, which let most impossible orders be rejected early.
    least: i64,
    bound: i64,
    /// How long its transition took.
    duration: i64,
}

/// A pending event, and whether it is due at the very instant of a transition. Otherwise it is due later.
pub(super) type Tie = (EventId, bool);

/// The tie that an option of a choice stands for, if it does.
pub(super) fn tie(choice: &Choice, option: usize) -> Option<Tie> {
    Some((choice.tie?, option > 0))
}

/// What is known of a branch's deadlines, besides what its prefix says.
#[derive(Clone, Copy)]
pub(super) struct Lessons<'a> {
    pub doubts: &'a Doubts,
    pub corrections: &'a Corrections,
    /// The ties that the input's transition is to have, or to lack.
    pub ties: &'a [Tie],
}

/// What can be done about the deadlines of a prefix whose anchors are in doubt.
pub(super) enum Inquiry<'a> {
    /// The guesses that are left agree, however the prefix is timed.
    Settled,
    /// An attempt at these times refutes some of them.
    Probe(Box<Timetable<'a>>),
    /// A deadline has moved in a way that no guess explains.
    Erratic,
}

/// When the events of a table are due.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reading {
    /// When the likeliest guess says.
    #[default]
    Exact,
    /// At any time that some guess allows.
    Loose,
    /// As `Exact`, give or take a runtime's rounding.
    Rounded,
}

static START: Pending = Pending::START;
/// An event that stands for the moment after a prefix.
static AFTERWARDS: Pending = {
    let mut event = Pending::START;
    (event.id, event.latest, event.precedence) = (EventId(1), None, Precedence::Expiry(0));
    event
};

/// The events of a prefix and of the input that is to follow it, with the constraints on their times.
#[derive(Default)]
pub(super) struct Timetable<'a> {
    events: Vec<Event<'a>>,
    numbers: BTreeMap<EventId, usize>,
    constraints: Vec<Constraint>,
    /// Lists of constraints of which at least one must hold.
    alternatives: Vec<Vec<Constraint>>,
    /// The events whose guesses could differ.
    doubtful: Vec<(usize, &'a Doubt)>,
    reading: Reading,
    /// The indices of the constraints that only keep two events in order.
    orderings: Vec<usize>,
    /// The events that have happened, in order.
    taken: Vec<usize>,
    /// The events that still must happen.
    waiting: BTreeSet<usize>,
    /// The latest event that touched the whole world, that was observed, and that happened at each node.
    world: Option<usize>,
    observed: Option<usize>,
    nodes: BTreeMap<NodeId, usize>,
    /// The events since the latest observed one that a monitor could read.
    readable: Vec<usize>,
    /// The time of each event, in nanoseconds.
    times: Vec<i64>,
}

/// Anything longer than these 146 years counts as this long, so that a time plus a length is exact. A sum that saturated
/// would contradict the length, and so rule out every order.
pub(super) const NANOS_MAX: i64 = i64::MAX / 2;

pub(super) fn nanos(duration: Duration) -> i64 {
    duration.as_nanos().min(NANOS_MAX as u128) as i64
}

impl<'a> Timetable<'a> {
    /// The earliest times at which `input` is the next thing to happen after `prefix`, if there are any.
    pub fn new(prefix: &'a Prefix, input: EventId, lessons: Lessons<'a>) -> Option<Self> {
        Self::of(prefix, lessons, Reading::Exact).then(prefix, input, lessons.ties)
    }

    /// Whether `input` might come next if some deadline has another anchor than the search takes it to have.
    pub fn might_allow(prefix: &'a Prefix, input: EventId, lessons: Lessons<'a>) -> bool {
        let table = Self::of(prefix, lessons, Reading::Loose);
        prefix.is_settled.set(table.doubtful.is_empty());
        !table.doubtful.is_empty() && table.then(prefix, input, lessons.ties).is_some()
    }

    /// Whether `input`, which cannot come next by the search's times, might if a runtime rounded its timers otherwise.
    pub fn hangs_on_rounding(prefix: &'a Prefix, input: EventId, lessons: Lessons<'a>) -> bool {
        // Nothing happens at a horizon, so its own place does not matter.
        let is_horizon =
            |event: &Pending| event.node.is_none() && matches!(event.precedence, Precedence::Expiry(_));
        // Nor does that of a silent timer among the events of other nodes.
        let next = prefix.event(input);
        let is_beside = |other: &Pending| {
            next.node.zip(other.node).is_some_and(|(one, other)| one != other)
                && (lessons.doubts.is_silent(input) || lessons.doubts.is_silent(other.id))
        };
        let allows = |reading, is_ignored: &dyn Fn(&Pending) -> bool| {
            let mut table = Self::of(prefix, lessons, reading);
            table.waiting.retain(|&number| !is_ignored(table.events[number].pending));
            table.then(prefix, input, lessons.ties).is_some()
        };
        let mut events = prefix.transitions.iter().flat_map(|(transition, _)| &transition.created);
        events.any(|event| event.leeway != [Duration::ZERO; 2])
            && !is_horizon(next)
            && allows(Reading::Rounded, &|_| false)
            && !allows(Reading::Exact, &|other| is_horizon(other) || is_beside(other))
    }

    /// Puts `input` as late as possible, and says so, if that would show a timer which every attempt so far has hidden.
    /// The turn of `input` could cancel such a timer, which would then leave no trace.
    pub fn expose_hidden_timer(&mut self, prefix: &Prefix, input: EventId, doubts: &Doubts) -> bool {
        let (next, now) = (prefix.event(input), Guess { anchor: input, after: 0 });
        for shown in prefix.pending().filter(|event| next.node.is_none_or(|node| event.node == Some(node))) {
            let is_behind_it = |hidden: &&Hidden| hidden.behind == shown.id;
            let mut latest_first = prefix.transitions.iter().rev();
            let Some((turn, name)) =
                latest_first.find(|(each, _)| each.hidden.iter().any(|each| is_behind_it(&each)))
            else {
                continue;
            };
            for soonest in
                turn.hidden.iter().filter(is_behind_it).filter_map(|&hidden| doubts.soonest(*name, hidden))
            {
                let mut lead = tolerance(shown) + MILLISECOND;
                if self.impose(now, [soonest], lead) {
                    for step in (0..LEAD_BITS).rev().map(|bit| MILLISECOND << bit) {
                        lead += if self.impose(now, [soonest], lead + step) { step } else { 0 };
                    }
                    return true;
                }
            }
        }
        false
    }

    /// Looks for times of the prefix at which the guesses about its deadlines differ.
    pub fn inquire(prefix: &'a Prefix, lessons: Lessons<'a>) -> Inquiry<'a> {
        let Some(mut table) = Self::of(prefix, lessons, Reading::Exact).then_nothing() else {
            // It was visited under a guess that has since been refuted.
            return Inquiry::Settled;
        };
        let (mut differs, mut is_erratic) = (false, false);
        for (number, doubt) in std::mem::take(&mut table.doubtful) {
            let (first, apart) = (doubt.guesses[0], separation(table.events[number].pending));
            is_erratic |= doubt.is_erratic;
            for &other in doubt.guesses[1..].iter().filter(|_| !doubt.is_erratic) {
                // Guesses whose times have both passed when the event is created would look the same.
                let creator =
                    Guess { anchor: table.events[table.events[number].creator].pending.id, after: 0 };
                differs |= table.impose(first, [other, creator], apart)
                    || table.impose(other, [first, creator], apart);
            }
        }
        match (differs, is_erratic) {
            (true, _) => Inquiry::Probe(Box::new(table)),
            (false, true) => Inquiry::Erratic,
            (false, false) => Inquiry::Settled,
        }
    }

    /// Whether the prefix ends with a timer, and another that the node then showed might have been due before it.
    pub fn might_hide_a_race(prefix: &'a Prefix, lessons: Lessons<'a>) -> bool {
        let Some((last, name)) = prefix.transitions.last() else { return false };
        if last.created.iter().all(|event| event.node.is_none() || event.other_anchors.is_empty()) {
            return false;
        }
        let Some(mut table) = Self::of(prefix, lessons, Reading::Exact).then_nothing() else { return false };
        let fired = table.events[table.numbers[&last.input]].pending;
        let now = Guess { anchor: fired.id, after: 0 };
        let is_timer = fired.node.is_some() && fired.timing == Timing::Fixed && fired.behind.is_none();
        last.created.iter().filter(|event| is_timer && event.node == fired.node).any(|event| {
            let guesses = lessons.doubts.get((*name, event.id)).into_iter().flat_map(|doubt| &doubt.guesses);
            guesses.into_iter().any(|&guess| {
                // A runtime fires in one turn the timers that it has rounded to one time.
                let root = |guess: Guess| table.events[table.number(guess.anchor)].root;
                let apart = if event.is_rounded && root(guess) != root(now) {
                    -tolerance(event)
                } else {
                    separation(event)
                };
                table.impose(now, [guess], apart)
            })
        })
    }

    /// Has the time of one guess lie this far after those of others, if that is possible. Says whether it is.
    fn impose<const N: usize>(&mut self, later: Guess, earlier: [Guess; N], apart: i64) -> bool {
        let count = self.constraints.len();
        for earlier in earlier {
            let gap = earlier.after.saturating_sub(later.after).saturating_add(apart);
            self.require(self.number(earlier.anchor), self.number(later.anchor), gap);
        }
        let solution = self.solve(self.times.clone());
        if solution.is_none() {
            self.constraints.truncate(count);
        }
        solution.map(|times| self.times = times).is_some()
    }

    /// The constraints of a prefix, whatever follows it.
    fn of(prefix: &'a Prefix, lessons: Lessons<'a>, reading: Reading) -> Self {
        let mut table = Self { reading, ..Self::default() };
        table.add(&START, 0, None);
        for (transition, name) in &prefix.transitions {
            let number = table.take(transition.input, transition.footprint);
            table.events[number].duration = nanos(transition.duration);
            let ties = transition.choices.iter().filter_map(|choice| tie(choice, choice.taken));
            ties.for_each(|tie| table.require_tie(number, tie));
            for id in &transition.cancelled {
                let cancelled = table.numbers[id];
                if table.waiting.remove(&cancelled) {
                    table.keep_order(number, cancelled, 0);
                }
            }
            for event in &transition.created {
                let doubt = lessons.doubts.get((*name, event.id));
                let corrected = lessons.corrections.get(&event.id).filter(|corrected| {
                    let is_refuted =
                        |doubt: &Doubt| !doubt.is_erratic && doubt.guesses[0].anchor != corrected.anchor;
                    table.numbers.contains_key(&corrected.anchor) && !doubt.is_some_and(is_refuted)
                });
                match corrected.filter(|_| reading != Reading::Loose) {
                    Some(corrected) => {
                        table.add(corrected, number, None);
                        table.note_doubt(doubt);
                    }
                    None => table.add(event, number, doubt),
                }
            }
        }
        table
    }

    /// Finds the times at which `input` is the next thing to happen.
    fn then(mut self, prefix: &Prefix, input: EventId, ties: &[Tie]) -> Option<Self> {
        if prefix.event(input).ahead().any(|ahead| prefix.pending().any(|event| event.id == ahead)) {
            return None;
        }
        let last = self.take(input, Footprint::World);
        ties.iter().for_each(|&tie| self.require_tie(last, tie));
        let is_queued = |event: &Pending| event.precedence == Precedence::Queue;
        if is_queued(prefix.event(input)) && prefix.pending().any(|event| event.leaves_ties_to_seed) {
            let waiting = self.waiting.iter().map(|&number| self.events[number].pending);
            let goes_first: Vec<_> = waiting.filter(|event| is_queued(event) && event.id < input).collect();
            goes_first.into_iter().for_each(|event| self.require_tie(last, (event.id, false)));
        }
        self.end_with(last)
    }

    /// Finds the times at which nothing else happens before the prefix is over.
    fn then_nothing(mut self) -> Option<Self> {
        self.add(&AFTERWARDS, 0, None);
        let last = self.take(AFTERWARDS.id, Footprint::World);
        self.taken.pop();
        self.end_with(last)
    }

    fn end_with(mut self, last: usize) -> Option<Self> {
        self.waiting.clone().into_iter().for_each(|waiting| self.keep_order(last, waiting, 0));
        self.times = self.solve(vec![0; self.events.len()])?;
        Some(self)
    }

    fn number(&self, id: EventId) -> usize {
        self.numbers.get(&id).copied().unwrap_or(0)
    }

    fn require(&mut self, earlier: usize, later: usize, gap: i64) {
        self.constraints.push(Constraint { earlier, later, gap });
    }

    fn require_tie(&mut self, transition: usize, (event, is_tied): Tie) {
        match is_tied {
            true => self.require(self.number(event), transition, 0),
            false => self.require(transition, self.number(event), 1),
        }
    }

    fn keep_order(&mut self, earlier: usize, later: usize, gap: i64) {
        self.orderings.push(self.constraints.len());
        self.require(earlier, later, gap);
    }

    /// Adds an event that the transition of the one numbered `creator` has made pending.
    fn add(&mut self, pending: &'a Pending, creator: usize, doubt: Option<&'a Doubt>) {
        let (mut anchor, mut earliest) = (self.number(pending.anchor), nanos(pending.earliest));
        let mut latest = pending.latest.map_or(i64::MAX, nanos);
        if let Some(&Guess { anchor: id, after }) = doubt.map(|doubt| &doubt.guesses[0]) {
            (anchor, earliest, latest) = (self.number(id), after, after);
        }
        let number = self.events.len();
        self.events.push(Event { pending, anchor, creator, root: number, least: 0, bound: 0, duration: 0 });
        self.numbers.insert(pending.id, number);
        if self.note_doubt(doubt) && self.reading == Reading::Loose {
            let guesses = doubt.iter().flat_map(|doubt| &doubt.guesses);
            let times = guesses.flat_map(|guess| {
                let Event { least, bound, .. } = self.events[self.number(guess.anchor)];
                [least, bound].map(|time| time.saturating_add(guess.after))
            });
            let times: Vec<_> = times.collect();
            (anchor, earliest, latest) =
                (0, times.iter().fold(i64::MAX, |a, &b| a.min(b)), times.into_iter().fold(0, i64::max));
        }

        if self.reading == Reading::Rounded {
            let [early, late] = pending.leeway.map(nanos);
            (earliest, latest) = (earliest - early, latest.saturating_add(late));
        }

        self.require(anchor, number, earliest);
        self.require(creator, number, 0);
        let mut least = self.events[anchor].least.saturating_add(earliest);
        let mut bound = self.events[anchor].bound.saturating_add(latest);
        let mut cases = vec![Constraint { earlier: number, later: anchor, gap: -latest }];
        let could_be_late = self.events[creator].bound > self.events[anchor].least.saturating_add(latest)
            && (self.events[creator].root != self.events[anchor].root || self.events[creator].least > least);
        let late = (could_be_late && anchor != creator).then_some((creator, 0));
        let ahead = pending.ahead().filter_map(|id| Some((*self.numbers.get(&id)?, 1)));
        let ahead = ahead.filter(|&(other, _)| self.events[other].bound >= least);
        for (other, gap) in ahead.chain(late).collect::<Vec<_>>() {
            self.require(other, number, gap);
            cases.push(Constraint { earlier: number, later: other, gap: -gap });
            least = least.max(self.events[other].least.saturating_add(gap));
            bound = bound.max(self.events[other].bound.saturating_add(gap));
        }
        let is_fixed = earliest == latest && cases.len() == 1;
        let root = if is_fixed { self.events[anchor].root } else { number };
        self.events[number] = Event { pending, anchor, creator, root, least, bound, duration: 0 };
        if pending.latest.is_some() {
            self.waiting.insert(number);
            if cases.len() == 1 { self.constraints.extend(cases) } else { self.alternatives.push(cases) }
        }
    }

    /// Notes the doubt about the event that was added last, and says so, unless all its guesses move together.
    fn note_doubt(&mut self, doubt: Option<&'a Doubt>) -> bool {
        let root = |guess: &Guess| self.events[self.number(guess.anchor)].root;
        let doubt = doubt.filter(|doubt| {
            doubt.is_erratic || doubt.guesses.iter().any(|guess| root(guess) != root(&doubt.guesses[0]))
        });
        self.doubtful.extend(doubt.map(|doubt| (self.events.len() - 1, doubt)));
        doubt.is_some()
    }

    /// Has a pending event happen after those that it depends on, and returns its number.
    fn take(&mut self, input: EventId, footprint: Footprint) -> usize {
        let number = self.numbers[&input];
        let Pending { node, precedence, .. } = *self.events[number].pending;
        self.waiting.remove(&number);
        self.taken.push(number);
        let mut before: BTreeSet<_> = self.world.into_iter().collect();
        before.extend(node.and_then(|node| self.nodes.insert(node, number)));
        if footprint == Footprint::Readable {
            before.extend(self.observed);
            self.readable.push(number);
        } else if footprint >= Footprint::Observed {
            before.extend(self.observed.replace(number).into_iter().chain(self.readable.drain(..)));
        }
        if footprint == Footprint::World {
            before.extend(std::mem::take(&mut self.nodes).into_values().filter(|&latest| latest != number));
            self.world = Some(number);
        }
        before
            .into_iter()
            .for_each(|earlier| self.keep_order(earlier, number, self.events[earlier].duration));
        // A waiting event that would go first at the same instant must be strictly later, unless the two are independent.
        let outranks = |&waiting: &usize| {
            let other = self.events[waiting].pending;
            other.precedence < precedence
                && (footprint == Footprint::World || other.node.is_none_or(|other| Some(other) == node))
        };
        let outranking: Vec<_> = self.waiting.iter().copied().filter(outranks).collect();
        outranking.into_iter().for_each(|waiting| self.require(number, waiting, 1));
        number
    }

    /// A solution in which no event comes before its time in `times`.
    fn solve(&mut self, times: Vec<i64>) -> Option<Vec<i64>> {
        let times = self.earliest_times(times)?;
        let is_broken = |each: &Constraint| !each.holds(&times);
        let Some(cases) = self.alternatives.iter().find(|cases| cases.iter().all(is_broken)) else {
            return Some(times);
        };
        cases.clone().into_iter().find_map(|constraint| {
            self.constraints.push(constraint);
            let solution = self.solve(times.clone());
            self.constraints.pop();
            solution
        })
    }

    /// An event's root, and how long after that it comes.
    fn place(&self, number: usize) -> (usize, i64) {
        let Event { root, least, .. } = self.events[number];
        (root, least.saturating_sub(self.events[root].least))
    }

    /// What the constraints demand of the roots, unless one cannot hold at any times.
    fn among_roots<'c>(&self, all: impl Iterator<Item = &'c Constraint>) -> Option<Vec<Constraint>> {
        let mut constraints = Vec::new();
        for &Constraint { earlier, later, gap } in all {
            let ((earlier, from), (later, to)) = (self.place(earlier), self.place(later));
            let gap = gap.saturating_add(from.saturating_sub(to));
            if earlier != later {
                constraints.push(Constraint { earlier, later, gap });
            } else if gap > 0 {
                return None;
            }
        }
        Some(constraints)
    }

    /// As [`solve`](Self::solve), without regard to the alternatives.
    ///
    /// It solves only for the roots, since there are far fewer of those after a searched part.
    fn earliest_times(&self, times: Vec<i64>) -> Option<Vec<i64>> {
        let place = |number| self.place(number);
        let mut roots = vec![0; times.len()];
        for (time, (root, offset)) in times.iter().zip((0..).map(place)) {
            roots[root] = time.saturating_sub(offset).max(roots[root]);
        }
        let constraints = self.among_roots(self.constraints.iter())?;
        for _ in 0..=self.events.iter().enumerate().filter(|(number, event)| event.root == *number).count() {
            let mut is_settled = true;
            for &Constraint { earlier, later, gap } in &constraints {
                let least = roots[earlier].saturating_add(gap);
                if least > self.events[later].bound {
                    return None;
                }
                is_settled &= least <= roots[later];
                roots[later] = roots[later].max(least);
            }
            if is_settled {
                let places = (0..times.len()).map(place);
                return Some(places.map(|(root, offset)| roots[root].saturating_add(offset)).collect());
            }
        }
        None
    }

    /// At one instant a fault would go before a wait's deadline. So one that is to follow needs a nanosecond, which the
    /// margins of earlier events could use up.
    fn put_faults_after_deadlines(&mut self) {
        let mut deadline = None;
        for number in self.taken.clone() {
            let event = self.events[number].pending;
            let time = Guess { anchor: event.id, after: 0 };
            if event.precedence == Precedence::Deadline {
                deadline = Some(time);
            } else if let Some(deadline) = deadline.filter(|_| event.is_fault()) {
                self.impose(time, [deadline], 1);
            }
        }
    }

    /// Moves ordered events apart where that is possible, so that their order does not hang on a tie.
    fn add_margins(&mut self) {
        for index in std::mem::take(&mut self.orderings) {
            let Constraint { earlier, later, gap } = self.constraints[index];
            for margin in MARGINS {
                self.constraints[index].gap = gap + margin;
                if self.times[later] - self.times[earlier] >= gap + margin {
                    break;
                }
                if let Some(times) = self.solve(self.times.clone()) {
                    self.times = times;
                    break;
                }
                self.constraints[index].gap = gap;
            }
        }
    }

    /// The decisions that make the events happen at their times, and in their order.
    pub fn into_decisions(mut self, prefix: &Prefix) -> Vec<Decision> {
        for &(input, time) in &*prefix.seen_at {
            let (event, seen) = (Guess { anchor: input, after: 0 }, Guess { anchor: START.id, after: time });
            self.impose(event, [seen], 0);
            self.impose(seen, [event], 0);
        }
        self.put_faults_after_deadlines();
        self.add_margins();
        self.decisions()
    }

    fn decisions(&self) -> Vec<Decision> {
        let since_anchor = |number: usize| {
            Duration::from_nanos((self.times[number] - self.times[self.events[number].anchor]) as u64)
        };
        let mut decisions = Vec::new();
        for (number, event) in self.events.iter().enumerate() {
            match event.pending.timing {
                Timing::Latency { datagram, from, to, sent, is_copy } => {
                    // Any time beyond its own range is spent behind another datagram, which the link sees to.
                    let latency =
                        since_anchor(number).min(event.pending.latest.unwrap_or(Duration::MAX)) - sent;
                    let arrival = Arrival::After(latency);
                    let fate = if is_copy { Fate::Duplicate(arrival) } else { Fate::Arrive(arrival) };
                    decisions.push(Decision::Datagram { id: datagram, from, to, fate });
                }
                Timing::Fault(ref action) if self.taken.contains(&number) => {
                    let is_end =
                        |end: &Event| end.anchor == number && end.pending.timing == Timing::EndOfFault;
                    let action =
                        lasting(action.clone(), self.events.iter().position(is_end).map(since_anchor));
                    let when = Trigger::At(VirtualTime(self.times[number] as u64));
                    decisions.push(Decision::Step(Step { id: event.pending.id, when, action }));
                }
                Timing::Moment(node) => {
                    let (id, delay) =
                        (event.pending.id, since_anchor(number).saturating_sub(event.pending.earliest));
                    decisions.extend((!delay.is_zero()).then_some(Decision::Moment { node, id, delay }));
                }
                Timing::Fixed | Timing::Fault(_) | Timing::EndOfFault => {}
            }
        }
        decisions.extend(self.taken.iter().map(|&number| Decision::First(self.events[number].pending.id)));
        decisions
    }
}

/// The fault with this length, if it has been given one.
fn lasting(mut fault: Action, length: Option<Duration>) -> Action {
    if let Action::Restart { downtime: Some(duration), .. }
    | Action::Pause { duration, .. }
    | Action::Partition { duration, .. } = &mut fault
    {
        *duration = length.unwrap_or(*duration);
    }
    fault
}
