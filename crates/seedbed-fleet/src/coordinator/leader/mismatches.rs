//! Counts the mismatches that the ledger stores during this term, for the alert.
//!
//! The ledger finds most of them by itself, as it compares a verdict with whatever else it hears of the run. So the leader looks at
//! the totals of the sweeps about which workers have lately spoken, whether those are open or not.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

use metrics::counter;

use super::effects::{Context, found};
use crate::ledger::{LedgerView, StoreError, SweepId};

/// Whatever a worker's word sets off has been written within this time, unless the ledger is stuck.
const WATCHED_FOR: Duration = Duration::from_secs(60);

/// For each sweep, the mismatches that it had when it was last looked at, and when a worker last spoke of it.
#[derive(Default)]
pub(super) struct Mismatches {
    watched: BTreeMap<SweepId, (u64, Instant)>,
}

impl Mismatches {
    /// Call it before a worker's word about a sweep is written.
    pub(super) fn watch(
        &mut self,
        sweep: SweepId,
        Context { ledger, now }: Context,
    ) -> Result<(), StoreError> {
        match self.watched.entry(sweep) {
            Entry::Occupied(mut entry) => entry.get_mut().1 = now,
            Entry::Vacant(entry) => _ = entry.insert((total(ledger, sweep)?, now)),
        }
        Ok(())
    }

    /// Counts the new ones.
    pub(super) fn count(&mut self, Context { ledger, now }: Context) -> Result<(), StoreError> {
        for (&sweep, (counted, _)) in &mut self.watched {
            let total = total(ledger, sweep)?.max(*counted);
            counter!("seedbed_audits_total", "finding" => "mismatch").increment(total - *counted);
            *counted = total;
        }
        self.watched.retain(|_, &mut (_, heard_at)| now - heard_at < WATCHED_FOR);
        Ok(())
    }
}

fn total(ledger: &LedgerView, sweep: SweepId) -> Result<u64, StoreError> {
    Ok(found(ledger.sweep(sweep))?.map_or(0, |sweep| sweep.totals.audit_mismatches))
}
