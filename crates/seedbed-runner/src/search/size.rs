//! Estimates of the bytes that a search keeps. They count items, so they are the same on every machine.

use seedbed_format::EventId;
use seedbed_format::schedule::Decision;
use seedbed_format::search::{Choice, Hidden, Pending, Transition};

/// An entry of a hash table, with the room that the table keeps free and needs while it grows.
pub(super) const ENTRY: usize = 64;

pub(super) fn of_event(event: &Pending) -> usize {
    size_of::<Pending>() + event.other_anchors.len() * size_of::<EventId>()
}

pub(super) fn of_transition(transition: &Transition) -> usize {
    let of_choice =
        |choice: &Choice| size_of::<Choice>() + choice.options.len() * size_of::<Option<Decision>>();
    size_of::<Transition>()
        + transition.choices.iter().map(of_choice).sum::<usize>()
        + transition.created.iter().map(of_event).sum::<usize>()
        + transition.cancelled.len() * size_of::<EventId>()
        + transition.hidden.len() * size_of::<Hidden>()
}
