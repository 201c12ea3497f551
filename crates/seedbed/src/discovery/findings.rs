//! What the stock checks hand back: a violation, counts, and the moments at which to look again.

use super::checks::Check;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

/// A stock check that does not hold.
#[derive(Debug)]
pub(super) struct Violation {
    pub check: Check,
    /// The way in which it failed, the same for every instance. Shrinking preserves it.
    pub cause: &'static str,
    pub message: String,
    pub nodes: Vec<NodeId>,
}

/// A check's wish to look at a node again.
pub(super) struct Wake {
    pub at: VirtualTime,
    pub check: Check,
    pub node: NodeId,
}

/// Collects the results of all the checks.
#[derive(Default)]
pub(super) struct Findings {
    pub violation: Option<Violation>,
    pub wakes: Vec<Wake>,
    /// How often each check had something to judge, indexed by `Check as usize`.
    pub exercised: [u64; Check::ALL.len()],
}

impl Findings {
    #[inline]
    pub fn exercise(&mut self, check: Check) {
        self.exercised[check as usize] += 1;
    }

    pub fn wake(&mut self, check: Check, node: NodeId, at: VirtualTime) {
        self.wakes.push(Wake { at, check, node });
    }

    /// Records a violation, unless there is one already.
    #[cold]
    pub fn fail(
        &mut self,
        check: Check,
        cause: &'static str,
        nodes: impl IntoIterator<Item = NodeId>,
        message: String,
    ) {
        let nodes = nodes.into_iter().collect();
        self.violation.get_or_insert(Violation { check, cause, message, nodes });
    }
}
