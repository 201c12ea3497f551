//! Version 1 of the event log.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed_node::{Kind, VirtualTime};
use serde::{Deserialize, Serialize};

use crate::ids::{EventId, NodeId};

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    index: u64,
    time: VirtualTime,
    id: EventId,
    cause: Option<EventId>,
    node: Option<NodeId>,
    boot: u32,
    decided: bool,
    what: What,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Datagram {
    from: NodeId,
    to: Option<NodeId>,
    source: SocketAddr,
    destination: SocketAddr,
    label: Label,
    length: u32,
    sent: VirtualTime,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Loss {
    Dropped,
    Partitioned,
    Down,
    Unreachable,
}

#[derive(Serialize, Deserialize)]
pub(super) enum What {
    Send(Datagram, Vec<u8>),
    Deliver(Datagram),
    Drop(Datagram, Loss),
    Duplicate(Datagram),
    Delay(Datagram, Duration),
    Hold(Datagram),
    Timer(u64, Option<NodeId>),
    Synced,
    Command(String),
    Event(String),
    Publish(String, Vec<u8>),
    Boot(SocketAddr),
    Crash,
    Wipe,
    Pause,
    Resume,
    Partition { from: Vec<NodeId>, to: Vec<NodeId>, one_way: bool },
    Heal,
    WindowOpen(String),
    CheckHeld(String),
    CheckFailed(String),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Label {
    kind: Kind,
    part: u8,
    parts: u8,
    request: u32,
}

/// Sets [`routine`](crate::log::Entry::routine) in migrated entries. Version 1 marked a routine event by putting its
/// words in parentheses. The `Debug` of a tuple has parentheses too, but does not start with a word and a space.
pub(super) fn mark_routine_events(entries: &mut [crate::log::Entry]) {
    for entry in entries {
        let crate::log::What::Event(text) = &entry.what else { continue };
        let first_word = text.strip_prefix('(').and_then(|rest| Some(rest.split_once(' ')?.0));
        entry.routine =
            text.ends_with(')') && first_word.is_some_and(|word| word.chars().all(char::is_alphabetic));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_in_parentheses_are_routine_and_tuples_are_not() {
        let mut entries = ["(Encrypted with key 1)", "(1, 2)", "Stored (twice over)"].map(|text| {
            let what = What::Event(text.into());
            let (time, id) = (VirtualTime::ZERO, EventId(0));
            let old = Entry { index: 0, time, id, cause: None, node: None, boot: 1, decided: false, what };
            crate::v1::convert(&old).unwrap()
        });
        mark_routine_events(&mut entries);
        assert_eq!(entries.map(|entry| entry.routine), [true, false, false]);
    }
}
