//! An open sweep, as it was submitted.

use std::sync::Arc;

use seedbed_format::Plan;

use crate::ledger::{LedgerView, QueryError, Sweep, SweepId};

/// What never changes about a sweep.
pub(super) struct Submission {
    pub sweep: Sweep,
    pub plan: Arc<Plan>,
}

impl Submission {
    pub(super) fn read(ledger: &LedgerView, id: SweepId) -> Result<Arc<Submission>, QueryError> {
        Ok(Arc::new(Submission { sweep: ledger.sweep(id)?, plan: ledger.plan(id)?.into() }))
    }
}
