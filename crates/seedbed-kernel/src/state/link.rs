//! What the scenario has sent to a node.

use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct Link {
    pub commands: VecDeque<Vec<u8>>,
    /// The tokens of the latest sync to start, and of the latest to finish. They finish in order.
    pub(crate) sync_started: u64,
    pub(crate) sync_finished: u64,
}
