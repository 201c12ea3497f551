//! How the nodes' boots have ended.

use std::time::Duration;

use seedbed_format::Exit;

/// How the process of a node that is not ours ends when it panics, and when it hangs or runs away.
pub(crate) const PANICKED: Exit = Exit::Status(101);

pub(crate) const KILLED: Exit = Exit::Signal(9);

/// What the scenario has said about exits.
#[derive(Default)]
pub(crate) struct Exits {
    pub are_allowed: bool,
    /// How long after its exit a node boots again, if it does.
    pub downtime: Option<Duration>,
}
