//! Windows: "Windows" and "What cannot pass" in `docs/internals/checks.md`.

use seedbed_format::log::What;

use super::checks::Observer;
use super::conditions::{Fact, Start, Tracker, in_scope};
use super::log::Predicted;
use super::{Failure, Model, Outcome};
use crate::script::{Condition, Nanos, Node, Pattern, Rule, Scope, Span, Window, check_name};

pub const COULD_NOT_FAIL: &str = "it could not fail";
const NO_WITNESS: &str = "it had no witness";

/// A window that has not closed.
pub struct Guard {
    line: usize,
    window: Window,
    /// How long it stays open. `None` is until the run ends.
    length: Option<Nanos>,
    phase: Phase,
}

enum Phase {
    OpensAt(Nanos),
    OpensAfter(Tracker),
    /// The witness is `None` once it has held, or if none is needed.
    Open {
        since: Nanos,
        violation: Tracker,
        witness: Option<Tracker>,
    },
    /// It has failed, and may fail again with another signature until its end, if it has one.
    Failed(Option<Nanos>, Tracker),
}

impl Guard {
    /// When it closes, if that is known.
    pub fn end(&self) -> Option<Nanos> {
        match self.phase {
            Phase::OpensAt(start) => Some(start + self.length?),
            Phase::OpensAfter(_) => None,
            Phase::Failed(end, _) => end,
            Phase::Open { since, .. } => Some(since + self.length?),
        }
    }

    /// Whether it opens or closes at this time, and has an end.
    pub fn has_edge_at(&self, time: Nanos) -> bool {
        self.end()
            .is_some_and(|end| end == time || matches!(self.phase, Phase::OpensAt(start) if start == time))
    }

    pub fn alarm(&self) -> Option<Nanos> {
        match &self.phase {
            Phase::OpensAt(time) => Some(*time),
            Phase::Failed(end, violation) => end.iter().copied().chain(violation.alarm()).min(),
            Phase::OpensAfter(opener) => opener.alarm(),
            Phase::Open { violation, witness, .. } => {
                [self.end(), violation.alarm(), witness.as_ref().and_then(Tracker::alarm)]
                    .into_iter()
                    .flatten()
                    .min()
            }
        }
    }

    fn violation(&self) -> Condition {
        match &self.window.rule {
            Rule::Never(condition) => condition.clone(),
            Rule::AlwaysLow(state) => Condition::Published(state.clone()),
        }
    }

    /// Its condition, its opener and its witness.
    fn conditions(&self) -> Vec<Condition> {
        let opener = if let Span::After(opener, _) = &self.window.span { Some(opener.clone()) } else { None };
        [Some(self.violation()), opener, self.window.witness.clone()].into_iter().flatten().collect()
    }

    fn failure(&self, cause: Option<&'static str>) -> Failure {
        Failure { line: self.line, check: Some(check_name(self.window.name)), cause }
    }
}

impl Model<'_> {
    pub(super) fn add_window(&mut self, window: &Window) -> Outcome {
        let (phase, length) = match &window.span {
            Span::During(length) => (Phase::OpensAt(self.now), Some(*length)),
            Span::Over(from, to) => (Phase::OpensAt(self.now + from), Some(to - from)),
            Span::Onwards(from) => (Phase::OpensAt(self.now + from), None),
            Span::After(opener, length) => {
                (Phase::OpensAfter(Tracker::new(self, opener, Start::Line)), Some(*length))
            }
        };
        let mut guard = Box::new(Guard { line: self.line, window: window.clone(), length, phase });
        let says_nothing = guard.conditions().iter().any(|condition| self.says_nothing(condition));
        if length == Some(0) {
            return self.fail(guard.failure(Some("its window never opened")));
        }
        if says_nothing && !self.leaves_nodes_out() {
            return self.fail(guard.failure(Some(COULD_NOT_FAIL)));
        }
        // Shrinking has emptied a group. Such a witness is not needed, and any other such window is left out.
        guard.window.witness.take_if(|witness| self.says_nothing(witness));
        if !guard.conditions().iter().any(|condition| self.says_nothing(condition)) {
            if matches!(guard.phase, Phase::OpensAt(start) if start == self.now) {
                self.open(&mut guard, Start::Line)?;
            }
            self.review()?;
            if let Some(guard) = self.catch_up_with_opener(guard)? {
                self.add_observer(Observer::Window(guard))?;
            }
        }
        match window.span {
            Span::During(length) => self.run_for(length),
            _ => Ok(()),
        }
    }

    /// Lets a window whose opener has held already live through what has happened since. Returns it unless it has closed.
    fn catch_up_with_opener(&mut self, mut guard: Box<Guard>) -> Outcome<Option<Box<Guard>>> {
        let Phase::OpensAfter(opener) = &mut guard.phase else { return Ok(Some(guard)) };
        let Some((start, time)) = opener.find_opening(self, self.checks.facts.len()) else {
            return Ok(Some(guard));
        };
        if start < self.checks.used_up {
            return self.fail(self.incomplete(self.line));
        }
        self.checks.past = Some((start, time));
        let guard = self.open(&mut guard, Start::Opener(start)).and_then(|()| self.relive(guard));
        self.checks.past = None;
        guard
    }

    fn relive(&mut self, mut guard: Box<Guard>) -> Outcome<Option<Box<Guard>>> {
        let mut is_alarm = false;
        loop {
            let (position, _) = self.present();
            let Some(open) = self.update_window(guard, position, is_alarm)? else { return Ok(None) };
            guard = open;
            let next = self.checks.facts.get(position).map(|noted| noted.time);
            let alarm = guard.alarm().filter(|&alarm| next.map_or(alarm < self.now, |next| alarm <= next));
            is_alarm = alarm.is_some();
            self.checks.past = alarm.map(|alarm| (position, alarm)).or(next.map(|next| (position + 1, next)));
            if self.checks.past.is_none() {
                return Ok(Some(guard));
            }
        }
    }

    fn open(&mut self, guard: &mut Guard, start: Start) -> Outcome {
        self.log(Predicted::nowhere(What::WindowOpen(check_name(guard.window.name))))?;
        let track = |condition: &Condition| Tracker::new(self, condition, start);
        let (violation, witness) = (track(&guard.violation()), guard.window.witness.as_ref().map(track));
        let witness = witness.map(|witness| witness.witnessing(self));
        guard.phase = Phase::Open { since: self.present().1, violation, witness };
        Ok(())
    }

    /// Lets a window read the facts before `end`, and sounds its alarm if `alarm` is set. Returns it unless it has closed.
    pub(super) fn update_window(
        &mut self,
        mut guard: Box<Guard>,
        end: usize,
        alarm: bool,
    ) -> Outcome<Option<Box<Guard>>> {
        if guard.end() == Some(self.present().1) && matches!(guard.phase, Phase::Open { .. }) {
            return if alarm { self.close(&guard).map(|()| None) } else { Ok(Some(guard)) };
        }
        let opens_at = match &mut guard.phase {
            Phase::Failed(closes, _) if alarm && *closes == Some(self.present().1) => return Ok(None),
            Phase::Failed(_, violation) => {
                if alarm {
                    violation.sound_alarm(self.present().1);
                }
                violation.read_on(self, end);
                None
            }
            Phase::OpensAt(_) => alarm.then_some(end),
            Phase::OpensAfter(opener) => {
                if alarm {
                    opener.sound_alarm(self.present().1);
                }
                opener.follow(self, end).map(|_| end)
            }
            Phase::Open { violation, witness, .. } => {
                if alarm {
                    witness
                        .iter_mut()
                        .chain([violation])
                        .for_each(|tracker| tracker.sound_alarm(self.present().1));
                }
                None
            }
        };
        if let Some(position) = opens_at {
            self.open(&mut guard, Start::Opener(position))?;
        }
        if let Phase::Open { violation, witness, .. } = &mut guard.phase {
            witness.take_if(|witness| witness.follow(self, end).is_some());
            if violation.follow(self, end).is_some() {
                let violation = violation.clone();
                self.fail_and_go_on(guard.failure(None))?;
                guard.phase = Phase::Failed(guard.end(), violation);
            }
        }
        if matches!(guard.phase, Phase::Failed(..)) && guard.end() != Some(self.present().1) {
            for _ in 0..alternatives(&guard.violation()) {
                self.fail_and_go_on(guard.failure(None))?;
            }
        }
        Ok(Some(guard))
    }

    /// Closes the windows that have no end, and fails for one that never opened and for a forgotten watch.
    pub(super) fn close_remaining_windows(&mut self) -> Outcome {
        for index in 0..self.checks.observers.len() {
            match &self.checks.observers[index] {
                Observer::Watch(Some(name), _) if !self.leaves_nodes_out() => {
                    if let Some(&line) = self.checks.unused_watches.get(name) {
                        self.fail_and_go_on(self.incomplete(line))?;
                    }
                }
                Observer::Window(_) => {
                    if let Observer::Window(guard) =
                        std::mem::replace(&mut self.checks.observers[index], Observer::Nobody)
                    {
                        self.close(&guard)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn close(&mut self, guard: &Guard) -> Outcome {
        if matches!(guard.phase, Phase::Failed(..)) {
            return Ok(());
        }
        let Phase::Open { since, violation, witness } = &guard.phase else {
            return self.fail_and_go_on(guard.failure(None));
        };
        let forbidden = guard.violation();
        let each_lacks_value = violation.values_seen().any(|(only, seen)| {
            !seen && only.is_some_and(|node| matches!(self.latest_change(node), Some(Fact::Booted)))
        });

        let is_vacuous = self.is_vacuous(&forbidden) || each_lacks_value;
        let is_excused = |condition: &Condition| self.leaves_nodes_out() && self.is_vacuous(condition);
        let lacks_witness = witness.is_some() && !guard.window.witness.as_ref().is_some_and(is_excused);
        let held = Some(check_name(guard.window.name));

        let cause = if is_vacuous && self.leaves_nodes_out() {
            return self.log_held(held);
        } else if is_vacuous || self.present().1 == *since || self.is_too_early(&forbidden, *since) {
            COULD_NOT_FAIL
        } else if lacks_witness || violation.lacks_value() || self.watch_lacks_value(&forbidden) {
            NO_WITNESS
        } else {
            return self.log_held(held);
        };
        if self.checks.was_ended { Ok(()) } else { self.fail_and_go_on(guard.failure(Some(cause))) }
    }

    /// Whether a condition that has been followed from `since` has a `lasting` rule that cannot have fired yet.
    fn is_too_early(&self, condition: &Condition, since: Nanos) -> bool {
        match condition {
            Condition::Published(state) => {
                state.lasting.is_some_and(|length| length > 0 && self.present().1 - since <= length)
            }
            Condition::And(one, other) | Condition::Or(one, other) => {
                self.is_too_early(one, since) || self.is_too_early(other, since)
            }
            Condition::Each(_, inner) => self.is_too_early(inner, since),
            Condition::Watch(watch) => {
                let (watched, since) = &self.checks.watched[watch];
                self.is_too_early(watched, *since)
            }
            _ => false,
        }
    }

    /// Whether a condition has a watch for a value that no node in its scope has had.
    fn watch_lacks_value(&self, condition: &Condition) -> bool {
        match condition {
            Condition::And(one, other) => self.watch_lacks_value(one) || self.watch_lacks_value(other),
            Condition::Watch(watch) => self.checks.observers.iter().any(|observer| {
                matches!(observer, Observer::Watch(name, tracker) if *name == Some(*watch) && tracker.lacks_value())
            }),
            _ => false,
        }
    }

    /// Whether a condition is about no node or no datagram.
    pub(super) fn says_nothing(&self, condition: &Condition) -> bool {
        match condition {
            Condition::And(one, other) | Condition::Or(one, other) => {
                self.says_nothing(one) || self.says_nothing(other)
            }
            Condition::Each(nodes, inner) => {
                !nodes.iter().any(|node| self.node(*node).present && looks_at(inner, *node))
            }
            Condition::Caught(_, count) | Condition::Times(_, count @ 0) => *count == 0,
            Condition::HoldsFrom(_, senders) => senders.is_empty(),
            simple => scopes(simple).contains(&Some(Vec::new())),
        }
    }

    /// Whether a condition could not have been met by now.
    fn is_vacuous(&self, condition: &Condition) -> bool {
        let has_booted = |node: Node| self.latest_change(node).is_some();
        let none_booted =
            |scope: &Scope| !self.present_nodes().any(|node| in_scope(scope, node) && has_booted(node));
        match condition {
            Condition::And(one, other) | Condition::Or(one, other) => {
                self.is_vacuous(one) || self.is_vacuous(other)
            }
            Condition::Each(nodes, inner) => nodes
                .iter()
                .any(|node| self.node(*node).present && !(has_booted(*node) && looks_at(inner, *node))),
            Condition::Watch(watch) => self.is_vacuous(&self.checks.watched[watch].0),
            simple => scopes(simple).iter().any(none_booted),
        }
    }
}

/// The scopes that must each have a node for a simple condition to hold. The last is where its events happen.
fn scopes(condition: &Condition) -> Vec<Scope> {
    let end = |pattern: &Pattern, nodes: &[Node]| match pattern.between {
        None => (!nodes.is_empty()).then(|| nodes.to_vec()),
        Some(ends) => Some(
            <[Node; 2]>::from(ends)
                .into_iter()
                .filter(|end| nodes.is_empty() || nodes.contains(end))
                .collect(),
        ),
    };
    match condition {
        Condition::Event(_, scope) | Condition::Agreed(_, scope) => vec![scope.clone()],
        Condition::AllHigh(..) | Condition::Clock(..) => vec![None],
        Condition::Exited(node) => vec![Some(vec![*node])],
        Condition::Times(inner, _) => scopes(inner),
        Condition::Published(state) => vec![state.scope.clone()],
        Condition::Sent(pattern) => vec![end(pattern, &pattern.from)],
        Condition::Delivered(pattern) => vec![end(pattern, &pattern.from), end(pattern, &pattern.to)],
        _ => Vec::new(),
    }
}

/// Whether a simple condition can hold at this node.
fn looks_at(condition: &Condition, node: Node) -> bool {
    scopes(condition).last().is_some_and(|scope| in_scope(scope, node))
}

/// How many failures one event can give a window that forbids this. Each side of an `or` has a cause of its own.
fn alternatives(condition: &Condition) -> usize {
    match condition {
        Condition::Or(one, other) => alternatives(one) + alternatives(other),
        _ => 1,
    }
}
