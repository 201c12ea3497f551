//! Helps an object say what it is ready for.

/// `events` if the condition holds, and otherwise none.
pub(crate) fn when(condition: bool, events: i32) -> i32 {
    if condition { events } else { 0 }
}
