//! What the leader keeps of a sweep in order to lease its runs and check their results.

use std::sync::Arc;

use seedbed_format::Plan;

use crate::ledger::Sweep;

/// What never changes about a sweep.
pub(super) struct Submission {
    pub(super) sweep: Sweep,
    pub(super) plan: Arc<Plan>,
}
