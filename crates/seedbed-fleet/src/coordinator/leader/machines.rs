//! The machines that have worked for a sweep.

use std::collections::HashSet;

use super::effects::REASONS_MAX;
use crate::dispatch::WorkerLocation;
use crate::ledger::{LedgerView, QueryError};
use crate::protocol::work::Job;

/// A leader learns of the machines that left before its term from about this many evenly spaced verdicts.
const RECALLED_VERDICTS: u64 = 1024;

/// The machines that one sweep has had, apart from those that are connected.
#[derive(Default)]
pub(super) struct Machines {
    /// Two at most, since one of any two is not an audit's own.
    pub(super) seen: Vec<WorkerLocation>,
    has_recalled: bool,
    /// The runs whose audits have been queued again for another machine.
    pub(super) requeued: HashSet<u64>,
    /// Those that have been queued again although the sweep seemed to have only one.
    pub(super) requeued_for_a_worker: HashSet<u64>,
}

impl Machines {
    pub(super) fn add(&mut self, location: WorkerLocation) {
        if self.seen.len() < 2 && !self.seen.iter().any(|seen| seen.shares_machine_with(location)) {
            self.seen.push(location);
        }
    }

    /// Adds those that the ledger names.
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
                    audit.iter().chain([&verdict.worker]).for_each(|it| self.add(WorkerLocation::named(it)));
                }
            }
        }
        attempts.iter().for_each(|attempt| self.add(WorkerLocation::named(&attempt.worker)));
        Ok(())
    }
}
