//! Finding the open sweeps, and those that ended first, without reading them all.
//!
//! A ledger keeps every sweep of a month, and both questions are asked at each submission. Every sweep therefore has one
//! small row in one of two lists. A ledger from an earlier data format gets them at its first collection of garbage.

use super::rows::Key;
use super::{QueryError, StateMachine, schema};
use crate::ledger::Sweep;

impl StateMachine<'_> {
    /// Lists the sweeps that earlier formats stored, unless that has been done.
    pub(super) fn build_index(&mut self) -> Result<(), QueryError> {
        if !std::mem::replace(&mut self.globals.is_indexed, true) {
            self.view().sweeps()?.iter().for_each(|sweep| self.index(sweep));
        }
        Ok(())
    }

    /// Lists a sweep that is new, or has just ended.
    pub(super) fn index(&mut self, sweep: &Sweep) {
        if self.globals.is_indexed {
            self.changes.remove(&schema::unended().at(sweep.number).bytes);
            self.changes.put(place_of(sweep), &sweep.id.0);
        }
    }

    pub(super) fn remove_from_index(&mut self, sweep: &Sweep) {
        if self.globals.is_indexed {
            self.changes.remove(&place_of(sweep).bytes);
        }
    }
}

fn place_of(sweep: &Sweep) -> Key<u64> {
    match sweep.ended_at {
        None => schema::unended().at(sweep.number),
        Some(time) => schema::endings().at(time.as_nanos() as u64).at(sweep.ending).at(sweep.number),
    }
}
