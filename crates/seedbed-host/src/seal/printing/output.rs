//! What sealed code prints. It goes to a pipe of its own, so it can never be taken for a result.

use std::cell::{Cell, RefCell};

use seedbed_format::{NodeId, VirtualTime};
use serde::{Deserialize, Serialize};

use super::log_text;
use super::stderr::{self, MID_LINE};
use crate::seal::current::{self, NODE};
use crate::seal::outside::outside;
use crate::seal::role::{ROLE, Role};
use crate::seal::state::seal_state;

/// What a node has printed in a shard. The world prints it when it comes to that turn.
#[derive(Serialize, Deserialize)]
pub(crate) struct Withheld {
    speaker: Option<(NodeId, u32)>,
    time: VirtualTime,
    bytes: Vec<u8>,
}

seal_state! {
    static PRINTED: Cell<usize> = Cell::new(0);
    pub(crate) static WITHHELD: RefCell<Vec<Withheld>> = RefCell::new(Vec::new());
}

/// How many bytes have been printed so far.
pub(super) fn printed() -> usize {
    PRINTED.get()
}

/// Prints `bytes`, starting each line with the virtual time and the node. They go to the event log instead if
/// that was asked for.
pub(crate) fn print(bytes: &[u8]) {
    PRINTED.set(PRINTED.get() + bytes.len());
    let (speaker, time) = (NODE.get(), current::time());
    outside(|| {
        if ROLE.get() == Role::Shard {
            WITHHELD.borrow_mut().push(Withheld { speaker, time, bytes: bytes.into() });
        } else if !speaker.is_some_and(|(node, _)| log_text::keep_printed(node, bytes)) {
            write(speaker, time, bytes);
        }
    });
}

impl Withheld {
    pub(crate) fn print(&self) {
        write(self.speaker, self.time, &self.bytes);
    }
}

fn write(speaker: Option<(NodeId, u32)>, time: VirtualTime, bytes: &[u8]) {
    let speaker = speaker.map_or("scenario".into(), |(node, boot)| format!("node {}#{boot}", node.0));
    let mut text = Vec::new();
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        if !MID_LINE.replace(!line.ends_with(b"\n")) {
            text.extend(format!("{time:>12} {speaker:<10} ").bytes());
        }
        text.extend(line);
    }
    stderr::write(&text);
}
