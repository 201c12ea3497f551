//! The small kit's checks, and what they find.

use seedbed_format::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Check {
    LookupEndsOnce,
    LiveNodeFound,
    NodeRejoins,
    DeadNodeDropped,
    AnswerTrue,
    Settles,
}

impl Check {
    pub fn name(self) -> &'static str {
        match self {
            Check::LookupEndsOnce => "lookup-ends-once",
            Check::LiveNodeFound => "live-node-found",
            Check::NodeRejoins => "node-rejoins",
            Check::DeadNodeDropped => "dead-node-dropped",
            Check::AnswerTrue => "answer-true",
            Check::Settles => "settles",
        }
    }
}

/// A check that does not hold.
#[derive(Debug)]
pub(super) struct Flaw {
    pub check: Check,
    /// It is part of the id of the failure's group, so rewording one is a breaking change.
    pub cause: &'static str,
    pub message: String,
    pub nodes: Vec<NodeId>,
}

/// What the checks have made of one event.
#[derive(Default)]
pub(super) struct Judgement {
    /// The checks that had something to judge.
    pub exercised: Vec<Check>,
    pub flaws: Vec<Flaw>,
}

impl Judgement {
    pub fn exercise(&mut self, check: Check) {
        if !self.exercised.contains(&check) {
            self.exercised.push(check);
        }
    }

    /// Notes a flaw, unless there is one with that cause. One answer can lack hundreds of members.
    pub fn fail(
        &mut self,
        check: Check,
        cause: &'static str,
        nodes: &[NodeId],
        message: impl FnOnce() -> String,
    ) {
        if self.flaws.iter().all(|flaw| flaw.cause != cause) {
            self.flaws.push(Flaw { check, cause, message: message(), nodes: nodes.into() });
        }
    }
}
