//! `after_each`: the section "Responses" of `docs/testing.md`.

use super::checks::Observer;
use super::conditions::Fact;
use super::{Failure, Model, Outcome};
use crate::puppet::Event;
use crate::script::{AfterEach, Nanos, Node, check_name};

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
    /// The last instant at which the response is in time.
    deadline: Nanos,
    alarm: Nanos,
    /// Whether its trigger came before the scenario returned.
    prolongs_run: bool,
}

impl Responses {
    pub fn alarm(&self) -> Option<Nanos> {
        self.owed.first().map(|owed| owed.alarm)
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
        let Responses { line, rule, position, owed } = &mut responses;
        for index in std::mem::replace(position, end)..end {
            let noted = self.checks.facts[index].clone();
            let Fact::Emitted(Event::Value(value)) = noted.fact else { continue };
            if value == rule.response {
                owed.retain(|owed| owed.node != noted.node || owed.deadline < noted.time);
            }
            if value == rule.trigger {
                let deadline = noted.time + rule.within;
                let (alarm, prolongs_run) = (self.now.max(deadline + 1), !self.checks.has_returned);
                owed.push(Owed { node: noted.node, deadline, alarm, prolongs_run });
            }
        }
        if alarm {
            owed.remove(0);
            let check = Some(check_name(rule.name));
            self.fail_and_go_on(Failure { line: *line, check, cause: Some("the deadline passed") })?;
        }
        Ok(responses)
    }
}
