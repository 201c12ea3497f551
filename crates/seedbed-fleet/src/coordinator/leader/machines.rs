//! The machines that have worked for a sweep.

use std::collections::HashMap;

use super::effects::REASONS_MAX;
use crate::dispatch::WorkerLocation;
use crate::ledger::{LedgerView, QueryError, Witnesses};
use crate::protocol::work::Job;

/// A leader learns of the machines that left before its term from about this many evenly spaced verdicts.
const RECALLED_VERDICTS: u64 = 1024;

/// The machines that one sweep has had.
#[derive(Default)]
pub(super) struct Machines {
    pub(super) seen: Witnesses,
    has_recalled: bool,
    /// The runs whose audits have been queued again for another machine, and where each had matched.
    pub(super) requeued: HashMap<u64, WorkerLocation>,
    /// Those that have been queued again although the sweep seemed to have only one.
    pub(super) requeued_for_a_worker: HashMap<u64, WorkerLocation>,
}

impl Machines {
    /// Adds those that the ledger names in results, which is all that it has of a sweep from before data format 5.
    pub(super) fn recall(
        &mut self,
        ledger: &LedgerView,
        Job { sweep, run, .. }: Job,
    ) -> Result<(), QueryError> {
        let mut attempts = ledger.unfinished(sweep, run..run.saturating_add(1), REASONS_MAX)?;
        if !std::mem::replace(&mut self.has_recalled, true) {
            attempts.extend(ledger.unfinished(sweep, 0..u64::MAX, REASONS_MAX)?);
            let saved = ledger.sweep(sweep)?.totals.saved();
            for cursor in (0..saved).step_by(saved.div_ceil(RECALLED_VERDICTS).max(1) as usize) {
                for verdict in ledger.verdicts(sweep, cursor, 1)? {
                    let audit = ledger.audit(sweep, verdict.run)?.map(|audit| audit.worker);
                    audit.iter().chain([&verdict.worker]).for_each(|it| _ = self.seen.add(it));
                }
            }
        }
        attempts.iter().for_each(|attempt| _ = self.seen.add(&attempt.worker));
        Ok(())
    }
}
