//! What coordinators compare to find that their [copies](super::copies) differ.

use std::collections::BTreeSet;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use super::command::Refusal;
use super::machine::view::{LedgerView, QueryError};
use super::record::{Position, SweepId};
use super::store::StateStore;
use super::store_error::StoreError;
use crate::wire::CoordinatorId;

/// The sweeps of one state, and how many verdicts each has.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    pub position: Position,
    sweeps: Vec<(SweepId, u64)>,
}

impl Inventory {
    pub fn of(state: &StateStore) -> Result<Inventory, StoreError> {
        let state = state.view();
        let view = LedgerView::new(state.rows());
        let sweeps = match view.sweeps() {
            Ok(sweeps) => sweeps.iter().map(|sweep| (sweep.id, sweep.totals.saved())).collect(),
            Err(QueryError::Store(error)) => return Err(error),
            Err(QueryError::Refused(refusal)) => unreachable!("a list is never refused: {refusal}"),
        };
        Ok(Inventory { position: view.position()?, sweeps })
    }

    /// Whether `state`, which has applied at least as much, has each of these sweeps with as many verdicts, or has deleted it.
    pub fn is_within(&self, state: &StateStore) -> Result<bool, StoreError> {
        let state = state.view();
        let view = LedgerView::new(state.rows());
        for &(id, verdicts) in &self.sweeps {
            match view.sweep(id) {
                Ok(sweep) if sweep.totals.saved() >= verdicts => {}
                Err(QueryError::Refused(Refusal::Deleted(_))) => {}
                Err(QueryError::Store(error)) => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

/// How far one process has come with its comparisons.
#[derive(Default)]
pub struct Comparisons {
    /// The peers from which it has nothing to take.
    pub done: Mutex<BTreeSet<CoordinatorId>>,
    /// Set once it has asked all the others, and has taken what it could.
    pub tried: SetOnce<()>,
}
