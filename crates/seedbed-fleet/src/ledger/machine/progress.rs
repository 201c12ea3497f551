//! Finding what is left of a sweep without reading a row for each run.
//!
//! A new leader saves nothing until it knows that, so each run has two bits in the row of its block, which are set whenever
//! the run's own row is. A sweep that was submitted before data format 4 has no such rows, and has every run's row read.

use std::ops::Range;

use super::rows::{Changes, Rows};
use super::schema::{self, RunRow};
use crate::ledger::record::{Pending, SweepId};
use crate::ledger::store_error::StoreError;

/// The largest sweep then has 10,000 blocks, and a block's row is still smaller than a verdict.
const BLOCK_RUNS: u64 = 1024;
const RUNS_PER_BYTE: u64 = 4;
const UNTOUCHED: &[u8] = &[0; (BLOCK_RUNS / RUNS_PER_BYTE) as usize];

/// The run has a verdict.
const SAVED: u8 = 0b01;
/// That verdict awaits its audit.
const AUDIT_PENDING: u8 = 0b10;

/// The row of its first block shows that a sweep has them. The others are left out while they are untouched.
pub(super) fn begin(changes: &mut Changes, id: SweepId) {
    changes.put(schema::progress(id).at(0), &UNTOUCHED.into());
}

/// The only way to store a run's row.
pub(super) fn put_run(changes: &mut Changes, id: SweepId, run: u64, row: &RunRow) -> Result<(), StoreError> {
    changes.put(schema::runs(id).at(run), row);
    let key = schema::progress(id).at(run / BLOCK_RUNS);
    let mut block: Vec<u8> = match changes.rows().row(&key)? {
        Some(block) => block.into(),
        None if has_blocks(changes.rows(), id)? => UNTOUCHED.into(),
        None => return Ok(()),
    };
    let (byte, shift) = place_of(run);
    block[byte] = block[byte] & !((SAVED | AUDIT_PENDING) << shift) | bits_of(row) << shift;
    changes.put(key, &block.into());
    Ok(())
}

/// What is left of a sweep of `planned` runs.
pub(super) fn pending(rows: &dyn Rows, id: SweepId, planned: u64) -> Result<Pending, StoreError> {
    let (mut pending, mut start) = (Pending::default(), 0);
    let mut take = |run, bits| {
        if bits & SAVED != 0 {
            pending.runs.extend(unless_empty(start..run));
            start = run + 1;
        }
        if bits & AUDIT_PENDING != 0 {
            pending.audits.push(run);
        }
    };
    if has_blocks(rows, id)? {
        for row in rows.rows_from(schema::progress(id), 0) {
            let (number, block) = row?;
            for run in number * BLOCK_RUNS..(number + 1) * BLOCK_RUNS {
                let (byte, shift) = place_of(run);
                take(run, block[byte] >> shift & (SAVED | AUDIT_PENDING));
            }
        }
    } else {
        for row in rows.rows_from(schema::runs(id), 0) {
            let (run, row) = row?;
            take(run, bits_of(&row));
        }
    }
    pending.runs.extend(unless_empty(start..planned));
    Ok(pending)
}

fn has_blocks(rows: &dyn Rows, id: SweepId) -> Result<bool, StoreError> {
    Ok(rows.row(&schema::progress(id).at(0))?.is_some())
}

fn bits_of(row: &RunRow) -> u8 {
    match row.cursor {
        Some(_) if row.audit_pending => SAVED | AUDIT_PENDING,
        Some(_) => SAVED,
        None => 0,
    }
}

/// Which byte of its block has a run's bits, and how far up.
fn place_of(run: u64) -> (usize, u64) {
    ((run % BLOCK_RUNS / RUNS_PER_BYTE) as usize, run % RUNS_PER_BYTE * 2)
}

fn unless_empty(runs: Range<u64>) -> Option<Range<u64>> {
    (!runs.is_empty()).then_some(runs)
}
