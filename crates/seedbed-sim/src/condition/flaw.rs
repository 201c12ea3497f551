//! Why a condition could never hold, or never fail.

use crate::view::View;

/// Why a check could not fail, with an explanation for the user. If several apply, the one that is listed first here is reported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum Flaw {
    /// Its scope or group has no node, or its count is zero. That fails a wait or a window at its line.
    Empty(String),
    /// The nodes that it looks at have had no chance to meet it. That fails a window that closes.
    Idle(String),
    /// Too little time has passed for it to hold. That fails a window that closes.
    TooEarly(String),
}

impl Flaw {
    /// The cause of a failure for any flaw.
    pub(crate) const CAUSE: &str = "it could not fail";

    /// Whether shrinking may have brought it about by leaving nodes out, so that it is not the scenario's mistake.
    pub(crate) fn is_excused(&self, view: View<'_>) -> bool {
        !matches!(self, Self::TooEarly(_)) && view.leaves_nodes_out()
    }

    pub(crate) fn into_message(self) -> String {
        let (Self::Empty(message) | Self::Idle(message) | Self::TooEarly(message)) = self;
        message
    }
}
