//! Compares predicted entries with the real log, one at a time.

use std::fmt;

use seedbed_format::log::{Entry, What};
use seedbed_format::{EventId, NodeId};

use super::conditions::{Fact, Noted};
use super::{Disagreement, Failure, Model, Outcome, Stop};
use crate::script::{Node, clock};

/// An entry that the model predicts for the present time.
pub struct Predicted {
    node: Option<Node>,
    what: What,
    decided: bool,
    /// The model cannot compute ids. It knows one only if an earlier entry had it.
    id: Option<EventId>,
    cause: Option<EventId>,
    fact: Fact,
}

impl Predicted {
    /// An entry at a node.
    pub fn at(node: Node, what: What) -> Self {
        Self { node: Some(node), ..Self::nowhere(what) }
    }

    /// An entry at no node.
    pub fn nowhere(what: What) -> Self {
        Self { node: None, what, decided: false, id: None, cause: None, fact: Fact::Other }
    }

    pub fn with_id(self, id: impl Into<Option<EventId>>) -> Self {
        Self { id: id.into(), ..self }
    }

    pub fn caused_by(self, cause: EventId) -> Self {
        Self { cause: Some(cause), ..self }
    }

    /// What conditions read in it.
    pub fn meaning(self, fact: Fact) -> Self {
        Self { fact, ..self }
    }

    /// Whether it is the schedule's doing.
    pub fn decided(self, decided: bool) -> Self {
        Self { decided, ..self }
    }
}

/// Whether an entry has a `Happening`. Those that checks make have none, nor do those that only record a choice.
fn is_shown_to_monitors(what: &What) -> bool {
    !matches!(
        what,
        What::WindowOpen(_)
            | What::CheckHeld(_)
            | What::CheckFailed(_)
            | What::Kept { .. }
            | What::Order(_)
            | What::CommandLost
            | What::Killed(_)
            | What::Signal(_)
            | What::Exit(_)
            | What::Choice(_)
    )
}

impl fmt::Display for Predicted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, what, decided, id, cause, .. } = self;
        write!(f, "{what:?} at node {node:?}, with decided {decided}, id {id:?} and cause {cause:?}")
    }
}

impl<'a> Model<'a> {
    /// The real entries that have yet to be predicted.
    pub(super) fn upcoming(&self) -> &'a [Entry] {
        &self.record.log[self.position..]
    }

    /// The next real entry.
    pub(super) fn peek(&self) -> Option<&'a Entry> {
        self.upcoming().first()
    }

    /// Checks that the next real entry is this one, and returns its id.
    pub(super) fn log(&mut self, predicted: Predicted) -> Outcome<EventId> {
        let boot = predicted.node.and_then(|node| self.nodes.get(node as usize)).map_or(0, |node| node.boots);
        let as_predicted = |real: &&Entry| {
            clock(real.time) == self.now
                && real.node == predicted.node.map(NodeId)
                && real.boot == boot
                && real.what == predicted.what
                && real.decided == predicted.decided
                && predicted.id.is_none_or(|id| real.id == id)
                && predicted.cause.is_none_or(|cause| real.cause == Some(cause))
        };
        let Some(real) = self.peek().filter(as_predicted) else {
            return self.disagree(format!("expected at {} ns, in boot {boot}: {predicted}", self.now));
        };
        self.position += 1;
        if is_shown_to_monitors(&real.what) {
            let node = predicted.node.unwrap_or(Node::MAX);
            self.checks.facts.push(Noted { time: self.now, node, fact: predicted.fact });
        }
        Ok(real.id)
    }

    /// Logs that a check held.
    pub(super) fn log_held(&mut self, check: Option<String>) -> Outcome {
        let name = check.unwrap_or_else(|| self.real_check_name());
        self.log(Predicted::nowhere(What::CheckHeld(name))).map(drop)
    }

    /// Logs that a check failed, which ends the run.
    pub(super) fn fail<T>(&mut self, failure: Failure) -> Outcome<T> {
        self.log_failure(failure)?;
        Err(Stop::Failed)
    }

    /// Logs that a window or a monitor failed, which ends the run unless it is to go on.
    pub(super) fn fail_and_go_on(&mut self, failure: Failure) -> Outcome {
        if self.record.goes_on { self.log_failure(failure) } else { self.fail(failure) }
    }

    /// A check that fails again is logged again only if its signature is new. The model cannot compute signatures, so
    /// it leaves that to the real log.
    fn log_failure(&mut self, failure: Failure) -> Outcome {
        let what = What::CheckFailed(failure.check.clone().unwrap_or_else(|| self.real_check_name()));
        let is_repeat = failure.check.is_some() && self.failures.iter().any(|one| one.check == failure.check);
        if !is_repeat || self.peek().is_some_and(|real| real.what == what && clock(real.time) == self.now) {
            self.log(Predicted::nowhere(what))?;
            self.failures.push(failure);
        }
        Ok(())
    }

    fn real_check_name(&self) -> String {
        match self.peek().map(|entry| &entry.what) {
            Some(What::CheckHeld(name) | What::CheckFailed(name)) => name.clone(),
            _ => "a wait".into(),
        }
    }

    pub(super) fn disagree<T>(&self, reason: impl Into<String>) -> Outcome<T> {
        Err(Stop::Disagreed(Disagreement { position: self.position, reason: reason.into() }))
    }

    /// Disagrees unless the simulator has kept to a rule.
    pub(super) fn require(&self, kept: bool, rule: &str) -> Outcome {
        if kept { Ok(()) } else { self.disagree(rule) }
    }
}
