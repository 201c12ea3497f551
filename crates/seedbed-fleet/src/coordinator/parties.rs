//! The two workers whose logs of one run are compared.

use crate::dispatch::WorkerLocation;
use crate::ledger::{Audit, LedgerView, QueryError, SweepId};

/// The workers that have given a log for one run.
pub(super) struct Parties {
    /// The worker that gave the verdict.
    pub(super) author: WorkerLocation,
    /// The first worker whose log differed from that of the verdict's author.
    pub(super) auditor: Option<WorkerLocation>,
}

impl Parties {
    /// `None` if the run has no verdict.
    pub(super) fn read(view: &LedgerView, sweep: SweepId, run: u64) -> Result<Option<Parties>, QueryError> {
        let mismatch = view.audit(sweep, run)?.filter(Audit::is_mismatch);
        let auditor = mismatch.map(|audit| WorkerLocation::named(&audit.worker));
        Ok(view
            .verdict(sweep, run)?
            .map(|saved| Parties { author: WorkerLocation::named(&saved.worker), auditor }))
    }
}
