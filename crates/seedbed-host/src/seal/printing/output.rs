//! What sealed code prints. It goes to a pipe of its own, so it can never be taken for a result.

use std::cell::Cell;

use super::log_text;
use super::stderr::{self, MID_LINE};
use crate::seal::current::{NODE, NOW};
use crate::seal::outside::outside;
use crate::seal::state::seal_state;

seal_state! {
    static PRINTED: Cell<usize> = Cell::new(0);
}

/// How many bytes have been printed so far.
pub(super) fn printed() -> usize {
    PRINTED.get()
}

/// Prints `bytes`, starting each line with the virtual time and the node. They go to the event log instead if
/// that was asked for.
pub(crate) fn print(bytes: &[u8]) {
    PRINTED.set(PRINTED.get() + bytes.len());
    outside(|| {
        if NODE.get().is_some_and(|(node, _)| log_text::keep_printed(node, bytes)) {
            return;
        }
        let speaker = NODE.get().map_or("scenario".into(), |(node, boot)| format!("node {}#{boot}", node.0));
        let mut text = Vec::new();
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            if !MID_LINE.replace(!line.ends_with(b"\n")) {
                text.extend(format!("{:>12} {speaker:<10} ", NOW.get()).bytes());
            }
            text.extend(line);
        }
        stderr::write(&text);
    });
}
