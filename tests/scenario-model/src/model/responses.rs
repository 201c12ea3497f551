//! `after_each`: the section "Responses" of `docs/internals/checks.md`.

use super::checks::Observer;
use super::conditions::Fact;
use super::{Failure, Model, Outcome};
use crate::puppet::Event;
use crate::script::{AfterEach, Nanos, Node, Response, check_name};

pub struct Responses {
    line: usize,
    rule: AfterEach,
    /// How many facts it has read.
    position: usize,
    /// Oldest first.
    owed: Vec<Owed>,
}

struct Owed {
    node: Node,
    /// The first instant at which the response is too late.
    alarm: Nanos,
    /// Whether the run must last until it has come or is too late.
    prolongs_run: bool,
}

impl Responses {
    pub fn alarm(&self) -> Option<Nanos> {
        self.owed.first().map(|owed| owed.alarm)
    }

    pub fn prolong_run(&mut self) {
        self.owed.iter_mut().for_each(|owed| owed.prolongs_run = true);
    }

    pub fn needs_run_until(&self) -> Option<Nanos> {
        self.owed.iter().filter(|owed| owed.prolongs_run).map(|owed| owed.alarm).max()
    }
}

impl Model<'_> {
    pub(super) fn add_after_each(&mut self, rule: AfterEach) -> Outcome {
        let responses = Responses { line: self.line, rule, position: self.checks.used_up, owed: Vec::new() };
        self.add_observer(Observer::Responses(responses))
    }

    pub(super) fn update_responses(
        &mut self,
        mut responses: Responses,
        end: usize,
        alarm: bool,
    ) -> Outcome<Responses> {
        for index in std::mem::replace(&mut responses.position, end)..end {
            let noted = self.checks.facts[index].clone();
            while responses.alarm().is_some_and(|alarm| alarm <= noted.time) {
                self.miss_response(&mut responses)?;
            }
            let Responses { rule, owed, .. } = &mut responses;
            let is_emitted = |value| matches!(noted.fact, Fact::Emitted(Event::Value(real)) if real == value);
            let is_high = |name| self.published(noted.node, name, index + 1) > Some(0);
            let has_responded = match rule.response {
                Response::Emits(value) => is_emitted(value),
                Response::IsHigh(name) => is_high(name),
                Response::Exits => matches!(noted.fact, Fact::Crashed { is_exit: true }),
            };
            if has_responded {
                owed.retain(|owed| owed.node != noted.node);
            }
            // An event is no response to itself, but a value that stands is one at once.
            if is_emitted(rule.trigger) && !matches!(rule.response, Response::IsHigh(name) if is_high(name)) {
                let (alarm, prolongs_run) = (noted.time + rule.within + 1, !self.checks.has_returned);
                owed.push(Owed { node: noted.node, alarm, prolongs_run });
            }
        }
        if alarm {
            self.miss_response(&mut responses)?;
        }
        while responses.alarm().is_some_and(|alarm| alarm < self.now) {
            self.miss_response(&mut responses)?;
        }
        Ok(responses)
    }

    fn miss_response(&mut self, responses: &mut Responses) -> Outcome {
        responses.owed.remove(0);
        let check = Some(check_name(responses.rule.name));
        self.fail_and_go_on(Failure { line: responses.line, check, cause: Some("the deadline passed") })
    }
}
