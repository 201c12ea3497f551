//! When a condition holds: "Conditions" in `docs/internals/checks.md`, and "Waits, watches and windows" in `docs/internals/order.md`.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::log::Datagram;

use super::Model;
use super::gates::matches;
use crate::notes::Sight;
use crate::puppet::Event;
use crate::script::{Condition, Nanos, Node, Scope, State};

/// What conditions can read of an entry.
#[derive(Clone, Debug)]
pub enum Fact {
    Emitted(Event),
    /// A datagram and its receiver, which may not have been declared yet.
    Sent(Datagram, Node),
    Delivered(Datagram, Node),
    Published {
        name: usize,
        value: u8,
    },
    Crashed {
        is_exit: bool,
    },
    Booted,
    /// An event that no condition looks at.
    Other,
}

/// A fact, with where and when it happened.
#[derive(Clone, Debug)]
pub struct Noted {
    pub time: Nanos,
    pub node: Node,
    pub fact: Fact,
}

impl Noted {
    /// The value that it gives to a node's published name, if it concerns that. A crash withdraws the value.
    fn sets(&self, node: Node, name: usize) -> Option<Option<u8>> {
        match self.fact {
            Fact::Published { name: published, value } if (self.node, published) == (node, name) => {
                Some(Some(value))
            }
            Fact::Crashed { .. } if self.node == node => Some(None),
            _ => None,
        }
    }
}

impl Model<'_> {
    /// How many facts there are, and what time it is, for a condition that looks at the run.
    pub(super) fn present(&self) -> (usize, Nanos) {
        self.checks.past.unwrap_or((self.checks.facts.len(), self.now))
    }

    /// The node's latest boot or crash by then.
    pub(super) fn latest_change(&self, node: Node) -> Option<&Fact> {
        let facts = self.checks.facts[..self.present().0].iter().filter(|noted| noted.node == node);
        facts.map(|noted| &noted.fact).rfind(|fact| matches!(fact, Fact::Booted | Fact::Crashed { .. }))
    }

    /// Whether the state of the run is by itself enough for a condition.
    fn stands(&self, condition: &Condition) -> bool {
        let value = |node, name| self.published(node, name, self.present().0);
        match condition {
            Condition::Published(State { name, least, scope, lasting }) => {
                let is_high = |node| in_scope(scope, node) && value(node, *name) >= Some(*least);
                lasting.unwrap_or(0) == 0 && self.present_nodes().any(is_high)
            }
            Condition::Or(one, other) => self.stands(one) || self.stands(other),
            _ => false,
        }
    }

    /// A node's published value after this many facts.
    pub(super) fn published(&self, node: Node, name: usize, position: usize) -> Option<u8> {
        self.checks.facts[..position].iter().rev().find_map(|noted| noted.sets(node, name)).flatten()
    }
}

/// The moment at which a condition held.
#[derive(Clone, Debug)]
pub struct Met {
    /// How many facts had been read.
    pub position: usize,
    /// How many there were when it really came to hold. A value can have stood for longer, or have been published later.
    pub since: usize,
    /// It did not come to hold before this time.
    pub earliest: Nanos,
    /// When a watch was found to hold, if no event made it.
    found_at: Option<Nanos>,
    pub sight: Sight,
}

/// Where a condition begins to read.
#[derive(Clone, Copy)]
pub enum Start {
    /// At the end of the previous wait.
    Line,
    /// After this many facts, where a window was opened.
    Opener(usize),
}

impl Start {
    fn position(self, model: &Model) -> usize {
        match self {
            Self::Line => model.checks.used_up,
            Self::Opener(position) => position,
        }
    }
}

/// A condition that is being followed through the facts, from some position on.
#[derive(Clone)]
pub struct Tracker {
    /// How many facts it has read.
    pub position: usize,
    /// The condition holds once each of these has, or else as soon as one does if they are alternatives.
    parts: Vec<Part>,
    are_alternatives: bool,
    /// Whether it gives what its parts saw.
    has_output: bool,
    /// Whether a watch has looked at it before.
    has_entered: bool,
}

/// A condition that is not made of others.
#[derive(Clone)]
struct Part {
    condition: Condition,
    /// For a part of `each`, the one node that it looks at.
    only: Option<Node>,
    sight: Option<Sight>,
    /// How many more matching events it passes over, because it counts them.
    to_pass_over: u64,
    /// The nodes whose published value is high, and since when.
    high_since: BTreeMap<Node, Nanos>,
    /// For each of them, how many facts there were when it became high.
    high_from: BTreeMap<Node, usize>,
    /// Whether it has yet to look at the present: on entry, and after each fact that it reads.
    must_look: bool,
    /// Set with `sight`. See [`Met::since`].
    since: usize,
    /// For each node, the position from which its publications count.
    counts_from: Vec<usize>,
    /// Whether any node in scope has had the value at all.
    had_value: bool,
    /// Whether it is a watch that had held before the window opened which it is to witness.
    is_too_old: bool,
    /// When it began to be followed.
    entered: Nanos,
}

pub fn in_scope(scope: &Scope, node: Node) -> bool {
    scope.as_ref().is_none_or(|nodes| nodes.contains(&node))
}

/// The first position from which something stands without a break until `end`, or else `end`.
fn unbroken_since(end: usize, stands: impl Fn(usize) -> bool) -> usize {
    (0..=end).rev().take_while(|&position| stands(position)).last().unwrap_or(end)
}

impl Tracker {
    pub fn new(model: &Model, condition: &Condition, start: Start) -> Self {
        let part = |condition: &Condition, only| Part::new(model, condition, only, start);
        let position = start.position(model);
        let parts = match condition {
            Condition::And(one, other) | Condition::Or(one, other) => {
                vec![part(one, None), part(other, None)]
            }
            Condition::Each(nodes, inner) => nodes
                .iter()
                .filter(|node| model.node(**node).present)
                .map(|node| part(inner, Some(*node)))
                .collect(),
            simple => vec![part(simple, None)],
        };
        Self {
            position,
            parts,
            are_alternatives: matches!(condition, Condition::Or(..)),
            has_output: !matches!(condition, Condition::Each(..)),
            has_entered: false,
        }
    }

    /// Reads facts until the condition holds, or `end` of them have been read.
    pub fn follow(&mut self, model: &Model, end: usize) -> Option<Met> {
        loop {
            self.parts.iter_mut().for_each(|part| part.check_state(model, self.position));
            if let ([one, other], true) = (&self.parts[..], self.are_alternatives) {
                let first = one.sight.clone().map(Box::new).map(Sight::First);
                if let Some(sight) = first.or(other.sight.clone().map(Box::new).map(Sight::Second)) {
                    let met = self.met(model, sight);
                    let stands = |position| self.parts.iter().any(|part| part.stands(model, position));
                    return Some(Met { since: unbroken_since(met.since, stands), ..met });
                }
            }
            let sights: Option<Vec<_>> = self.parts.iter().map(|part| part.sight.clone()).collect();
            if let Some(sights) = sights {
                let both = |one, other| Sight::Both(Box::new(one), Box::new(other));
                let sight = sights.into_iter().reduce(both).filter(|_| self.has_output);
                return Some(self.met(model, sight.unwrap_or(Sight::Nothing)));
            }
            if self.position >= end {
                return None;
            }
            self.parts.iter_mut().for_each(|part| part.read(model, self.position));
            self.position += 1;
        }
    }

    /// Reads `end` facts although the condition has held, since the `lasting` rule of another alternative can still fire.
    pub fn read_on(&mut self, model: &Model, end: usize) {
        while self.position < end {
            self.parts.iter_mut().for_each(|part| part.read(model, self.position));
            self.position += 1;
        }
    }

    /// The least of what the parts that have held give if they are alternatives, and otherwise the greatest.
    fn combine<T: Ord>(&self, of: impl Fn(&Part) -> T) -> Option<T> {
        let all = self.parts.iter().filter(|part| part.sight.is_some()).map(of);
        if self.are_alternatives { all.min() } else { all.max() }
    }

    fn met(&self, model: &Model, sight: Sight) -> Met {
        let earliest = self.combine(|part| match part.condition {
            Condition::Watch(watch) => model.watch_result(watch).expect("it has been met").earliest,
            Condition::Caught(..) | Condition::HoldsFrom(..) => 0,
            Condition::Clock(from, _) => model.checks.wait_ended.max(from),
            _ => model.checks.wait_ended,
        });
        Met {
            position: self.position,
            since: self.combine(|part| part.since).unwrap_or(self.position),
            earliest: earliest.unwrap_or(model.checks.wait_ended),
            found_at: None,
            sight,
        }
    }

    /// As [`follow`](Self::follow), for a watch or a wait.
    pub fn watch(&mut self, model: &Model, end: usize) -> Option<Met> {
        let (position, has_entered) = (self.position, std::mem::replace(&mut self.has_entered, true));
        let met = self.follow(model, end)?;
        Some(if met.position > position {
            Met { earliest: model.checks.facts[met.position - 1].time, ..met }
        } else {
            Met {
                earliest: if has_entered { model.now } else { met.earliest },
                found_at: Some(model.now),
                ..met
            }
        })
    }

    /// Makes it the witness of a window that opens now.
    pub fn witnessing(mut self, model: &Model) -> Self {
        for part in &mut self.parts {
            let is_old = |met: &Met| met.position <= self.position && met.found_at < Some(model.present().1);
            part.is_too_old = matches!(part.condition, Condition::Watch(watch) if model.watch_result(watch).is_some_and(is_old));
        }
        self
    }

    /// As [`follow`](Self::follow), for the opener of a window. It gives the position and the time at which the window
    /// opens. Only a watch or a gate tells of a moment before the end of the previous wait.
    pub fn find_opening(&mut self, model: &Model, end: usize) -> Option<(usize, Nanos)> {
        let used_up = model.checks.used_up;
        let position_of = |part: &Part| match part.condition {
            Condition::Watch(watch) => {
                let met = model.watch_result(watch).expect("it has been met");
                match model.checks.watched[&watch].0 {
                    _ if met.position < used_up => met.position,
                    Condition::Caught(..) | Condition::HoldsFrom(..) => met.since,
                    _ => met.since.max(used_up),
                }
            }
            Condition::Caught(..) | Condition::HoldsFrom(..) => part.since,
            _ => part.since.max(used_up),
        };
        let look = |tracker: &mut Self, end| {
            let met = tracker.follow(model, end)?;
            let of_parts = tracker.combine(position_of).unwrap_or(used_up);
            Some((if of_parts < used_up { of_parts } else { met.since.max(used_up) }, met.earliest))
        };
        let mut opening = look(self, end)?;
        while self.position < opening.0 {
            for part in &mut self.parts {
                part.sight = None;
                part.read(model, self.position);
            }
            self.position += 1;
            opening = look(self, self.position).map_or(opening, |other| opening.min(other));
        }
        let latest = model.checks.facts[..opening.0].last();
        Some((opening.0, latest.map_or(0, |noted| noted.time).max(opening.1)))
    }

    /// When a `lasting` rule next fires, if nothing happens first.
    pub fn alarm(&self) -> Option<Nanos> {
        self.parts.iter().filter_map(|part| Some(part.deadline()?.0)).min()
    }

    /// Fires the `lasting` rules that are due.
    pub fn sound_alarm(&mut self, now: Nanos) {
        for part in &mut self.parts {
            if let Some((_, node)) = part.deadline().filter(|(deadline, _)| *deadline <= now) {
                (part.sight, part.since) = (Some(Sight::Node(node)), self.position);
                if matches!(part.condition, Condition::Clock(..)) {
                    part.sight = Some(Sight::Nothing);
                }
            }
        }
    }

    /// Whether it tests a value that no node in scope has had.
    pub fn lacks_value(&self) -> bool {
        let group_had_it = self.values_seen().any(|(only, seen)| only.is_some() && seen);
        !group_had_it && self.values_seen().any(|(_, seen)| !seen)
    }

    /// For each part that tests published values, the node that it is narrowed to and whether it has seen one.
    pub fn values_seen(&self) -> impl Iterator<Item = (Option<Node>, bool)> {
        let tests_values = |part: &&Part| matches!(part.condition, Condition::Published(_));
        self.parts.iter().filter(tests_values).map(|part| (part.only, part.had_value))
    }
}

impl Part {
    fn new(model: &Model, condition: &Condition, only: Option<Node>, start: Start) -> Self {
        if let Condition::Times(inner, count) = condition {
            return Self { to_pass_over: count.saturating_sub(1), ..Self::new(model, inner, only, start) };
        }
        let mut part = Self {
            to_pass_over: 0,
            condition: condition.clone(),
            only,
            sight: None,
            high_since: BTreeMap::new(),
            high_from: BTreeMap::new(),
            must_look: true,
            since: 0,
            counts_from: Vec::new(),
            had_value: false,
            is_too_old: false,
            entered: model.present().1,
        };
        let Condition::Published(state) = condition else { return part };
        let facts = &model.checks.facts;
        for node in 0..model.nodes.len() as Node {
            let turn = model.node(node).latest_turn;
            let unread = start.position(model).max(turn);
            let publishes = |noted: &Noted| noted.sets(node, state.name).flatten().is_some();
            let (counts_from, value) = match start {
                Start::Opener(opener) => (opener, model.published(node, state.name, opener)),
                // The unread publications of a node's latest turn take the place of its present value.
                _ if facts[unread..].iter().any(publishes) => (unread, None),
                _ => (facts.len(), model.published(node, state.name, facts.len())),
            };
            part.counts_from.push(counts_from);
            part.set_value(model, state, node, value, counts_from);
        }
        part
    }

    /// Checks what does not depend on the latest fact, once `position` facts have been read.
    fn check_state(&mut self, model: &Model, position: usize) {
        let must_look = std::mem::take(&mut self.must_look);
        let sight = match &self.condition {
            Condition::Published(state) if state.lasting.unwrap_or(0) == 0 => {
                self.high_since.keys().next().map(|node| Sight::Node(*node))
            }
            Condition::Exited(node) => {
                let node = model.node(*node);
                (node.has_exited && node.latest_turn <= position).then_some(Sight::Nothing)
            }
            Condition::Caught(..) | Condition::HoldsFrom(..) => {
                self.is_met_by_gate(model, position).then_some(Sight::Nothing)
            }
            Condition::Clock(from, to) => (*from..*to).contains(&model.now).then_some(Sight::Nothing),
            // These two read the present, even while the others are still reading earlier facts.
            Condition::AllHigh(name, least) if must_look => {
                let is_high = |node| model.published(node, *name, model.checks.facts.len()) >= Some(*least);
                model.present_nodes().all(is_high).then_some(Sight::Nothing)
            }
            Condition::Agreed(name, scope) if must_look => {
                let counts = |node: &Node| {
                    in_scope(scope, *node) && (model.node(*node).is_up() || model.node(*node).boots == 0)
                };
                let value = |node| model.published(node, *name, model.checks.facts.len());
                let mut values = BTreeSet::from_iter(model.present_nodes().filter(counts).map(value));
                values.pop_first().flatten().filter(|_| values.is_empty()).map(Sight::Value)
            }
            Condition::Watch(watch) if !self.is_too_old || model.stands(&model.checks.watched[watch].0) => {
                model.watch_result(*watch).filter(|met| met.position <= position).map(|met| met.sight.clone())
            }
            _ => None,
        };
        if self.sight.is_none() && sight.is_some() {
            self.sight = sight;
            self.since = match &self.condition {
                Condition::Published(_) => {
                    let since = *self.high_from.values().min().expect("a value is high");
                    unbroken_since(since, |position| self.stands(model, position))
                }
                Condition::Watch(watch) => model.watch_result(*watch).expect("it has been met").since,
                Condition::Caught(..) | Condition::HoldsFrom(..) => {
                    unbroken_since(position, |position| self.is_met_by_gate(model, position))
                }
                _ => position,
            };
        }
    }

    fn is_met_by_gate(&self, model: &Model, position: usize) -> bool {
        match &self.condition {
            Condition::Caught(gate, count) => {
                model.gates[gate].caught.iter().filter(|sent| **sent <= position).count() as u64 >= *count
            }
            Condition::HoldsFrom(gate, senders) => {
                let held = model.gates[gate].held.iter().map(|flight| &model.network.flights[*flight]);
                let held: Vec<_> = held.filter(|flight| flight.facts_at_send <= position).collect();
                senders.iter().all(|sender| held.iter().any(|flight| flight.datagram.from.0 == *sender))
            }
            _ => false,
        }
    }

    /// Whether some node's value after this many facts is enough for it.
    fn stands(&self, model: &Model, position: usize) -> bool {
        let Condition::Published(state) = &self.condition else { return false };
        let counts =
            |node: &Node| in_scope(&state.scope, *node) && self.only.is_none_or(|only| only == *node);
        let is_high = |node| model.published(node, state.name, position) >= Some(state.least);
        state.lasting.unwrap_or(0) == 0 && model.present_nodes().filter(counts).any(is_high)
    }

    fn read(&mut self, model: &Model, position: usize) {
        let noted @ &Noted { time, node, ref fact } = &model.checks.facts[position];
        if self.sight.is_some() || self.only.is_some_and(|only| only != node) {
            return;
        }
        (self.since, self.must_look) = (position + 1, true);
        let counts = self.counts_from.get(node as usize).is_none_or(|first| position >= *first);
        match (&self.condition.clone(), fact) {
            (Condition::Event(value, scope), Fact::Emitted(event))
                if *event == Event::Value(*value) && in_scope(scope, node) =>
            {
                self.sight = Some(Sight::Event(event.clone(), node, time));
            }
            (Condition::Sent(pattern), Fact::Sent(datagram, receiver))
            | (Condition::Delivered(pattern), Fact::Delivered(datagram, receiver))
                if matches(pattern, datagram, *receiver) =>
            {
                self.sight = Some(Sight::Datagram(*datagram));
            }
            (Condition::Exited(of), Fact::Crashed { is_exit: true }) if *of == node => {
                self.sight = Some(Sight::Nothing)
            }
            (Condition::Published(state), _) if counts => {
                if let Some(value) = noted.sets(node, state.name) {
                    self.set_value(model, state, node, value, position + 1);
                }
            }
            _ => {}
        }
        if self.to_pass_over > 0 && self.sight.take().is_some() {
            self.to_pass_over -= 1;
        }
    }

    /// Notes the value that a node has after `position` facts.
    fn set_value(&mut self, model: &Model, state: &State, node: Node, value: Option<u8>, position: usize) {
        if !in_scope(&state.scope, node) || self.only.is_some_and(|only| only != node) {
            return;
        }
        self.had_value |= value.is_some();
        if value.is_some_and(|value| value >= state.least) {
            self.high_since.entry(node).or_insert(model.present().1);
            let is_high =
                |position: &usize| model.published(node, state.name, *position) >= Some(state.least);
            self.high_from
                .entry(node)
                .or_insert_with(|| (0..=position).rev().take_while(is_high).last().unwrap());
        } else {
            self.high_from.remove(&node);
            self.high_since.remove(&node);
        }
    }

    /// When its `lasting` rule fires if nothing happens first, and at which node.
    fn deadline(&self) -> Option<(Nanos, Node)> {
        if let Condition::Clock(from, _) = self.condition {
            return (self.sight.is_none() && self.entered < from).then_some((from, 0));
        }
        let Condition::Published(State { lasting: Some(length), .. }) = self.condition else { return None };
        self.high_since
            .iter()
            .map(|(node, since)| (since + length, *node))
            .min()
            .filter(|_| self.sight.is_none())
    }
}
