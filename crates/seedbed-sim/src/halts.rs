//! Which nodes are to halt for the scenario's present wait.

use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
pub(crate) use seedbed_machine::halts::Halts;

/// The halts that the scenario's present wait asks of every node, and those of the nodes of which it asks more.
#[derive(Default)]
pub(crate) struct Awaited {
    pub of_all: Halts,
    pub of_one: FxHashMap<NodeId, Halts>,
}

impl Awaited {
    #[inline]
    pub fn halts(&self, node: NodeId) -> Halts {
        self.of_one.get(&node).copied().unwrap_or(self.of_all)
    }
}
