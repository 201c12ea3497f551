//! The text that only a reader of the event log needs: published values, and what nodes print.
//!
//! An attempt that does not return its log makes none. One that does makes it [`outside`] the node, so both have one hash.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use seedbed_format::NodeId;
use seedbed_format::log::Filter;

use crate::seal::outside::outside;
use crate::seal::state::seal_state;

seal_state! {
    static WANTS_VALUES: Cell<bool> = Cell::new(false);
    /// What each node has printed that is not in the log yet, if the log is to have it.
    static PRINTED: RefCell<Option<BTreeMap<NodeId, Vec<u8>>>> = RefCell::new(None);
}

/// Starts making the text that `filter` needs.
pub(crate) fn start(filter: &Filter) {
    WANTS_VALUES.set(true);
    PRINTED.replace(filter.output.then(BTreeMap::new));
}

/// The text of a published value, on the simulator's heap. It is empty unless the attempt returns its log.
pub(crate) fn of_value(value: &dyn Display) -> String {
    let mut text = String::new();
    if WANTS_VALUES.get() {
        _ = outside(|| write!(text, "{value}"));
    }
    text
}

/// Keeps what a node has printed, if the log is to have it, and says whether it did. Call it within [`outside`].
pub(super) fn keep_printed(node: NodeId, bytes: &[u8]) -> bool {
    PRINTED.borrow_mut().as_mut().map(|printed| printed.entry(node).or_default().extend(bytes)).is_some()
}

/// Takes what was kept for a node.
pub(crate) fn take_printed(node: NodeId) -> Vec<u8> {
    PRINTED.borrow_mut().as_mut().and_then(|printed| printed.remove(&node)).unwrap_or_default()
}
