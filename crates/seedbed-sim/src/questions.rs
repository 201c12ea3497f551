//! What a condition asks for while it is tested. Its code may be the user's, so only this shows what it depends on.

use seedbed_format::VirtualTime;
use std::cell::Cell;

/// Whoever tests a condition clears what it wants to know first, and reads it afterwards.
#[derive(Default)]
pub(crate) struct Questions {
    /// The earliest time that it has been told is not [reached](crate::View::has_reached).
    pub next_time: Cell<Option<VirtualTime>>,
    /// Whether it has asked a [watch](crate::Watch).
    pub has_asked_watch: Cell<bool>,
    /// Whether it has found that a gate has [caught](crate::Gate::caught) enough, which stays true for good.
    pub has_found_catch: Cell<bool>,
}
