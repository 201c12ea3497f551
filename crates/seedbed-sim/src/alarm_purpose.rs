//! Whose alarm one is, and what for.

use seedbed_format::VirtualTime;

/// Alarms sound in the order of these fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Alarm {
    pub time: VirtualTime,
    pub monitor: usize,
    pub token: u64,
}

/// What an alarm is for, which decides whether it prolongs the run.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// It opens or closes a window, and always prolongs the run.
    WindowEdge,
    /// It may repeat for ever. It prolongs the run if it is pending when the scenario returns, or at a window's edge.
    Tick,
    /// It ends the time for a response to an event. It also prolongs the run if it is pending when that would end.
    Response,
    /// It only makes a condition or a window check again, and never prolongs the run.
    Wake,
}
