//! The ledger's records as data format 1 stored them, by position. Nothing here may change.
//!
//! The enums that are used here but defined elsewhere may gain variants at their ends. To change one in any other
//! way, first copy it here.

use std::time::Duration;

use bytes::Bytes;
use seedbed_format::encoding::{Malformed, compact, tagged};
use seedbed_format::{Digest, Plan, RunOutcome};
use serde::Deserialize;

use super::storable::{Storable, TAGGED, record, unreadable};
use crate::ledger::command;
use crate::ledger::machine::schema::{self, tag};
use crate::ledger::record::{self, AuditFinding, Position, SweepId, SweepState};
use crate::ledger::store_error::StoreError;

/// Declares a struct as it was, and converts it to today's. Fields that were added since follow `with`.
macro_rules! frozen {
    ($module:ident::$name:ident { $($field:ident: $type:ty),* $(,)? } $(with $($added:ident),+)?) => {
        #[derive(Deserialize)]
        struct $name {
            $($field: $type),*
        }

        impl From<$name> for $module::$name {
            fn from(old: $name) -> Self {
                Self { $($field: old.$field.into(),)* $($($added: Default::default()),+)? }
            }
        }

        record!($module::$name, $name);
    };
}

frozen!(schema::Globals { position: Position, clock: Duration, submissions: u64 } with endings, retention, is_level, is_indexed, expected);
frozen!(schema::FileRow { bytes: u64, holders: u64 } with is_joined);
frozen!(schema::RunRow { cursor: Option<u64>, unfinished: u32, tries: u32, audit_pending: bool }
    with alarm, other_alarm, later_alarms, audit_unfinished, audit_tries, early_results);
frozen!(record::Audit { run: u64, worker: String, finding: AuditFinding });
frozen!(record::UnfinishedAttempt { run: u64, id: u64, worker: String, reason: String, uses_try: bool } with by_audit, cpu, of_twin, blames_sharing);
frozen!(record::SavedVerdict { run: u64, verdict: PackedVerdict, worker: String, unfinished_attempts: u32 } with unfinished_cpu);
frozen!(record::PackedVerdict { outcome: RunOutcome, log_hash: Option<Digest>, checksum: Digest, encoded: Bytes });
frozen!(record::Sweep {
    id: SweepId,
    number: u64,
    spec: SweepSpec,
    state: SweepState,
    totals: SweepTotals,
    ended_at: Option<Duration>,
} with ending, passes_contradicted, admitted, witnesses);
frozen!(record::SweepSpec {
    name: String,
    build: Digest,
    build_file: Digest,
    audits_per_thousand: u16,
    stop_after_failures: Option<u64>,
    wall_limit: Duration,
    memory_limit: u64,
    submitted_at: u64,
} with always_audited, known, provenance, submitter, tables, time_limit, storage_limit, against, regressions);
frozen!(record::SweepTotals {
    planned: u64,
    pass: u64,
    fail: u64,
    diverged: u64,
    inconclusive: u64,
    unfinished_attempts: u64,
    audits_pending: u64,
    audit_matches: u64,
    audit_mismatches: u64,
    audits_abandoned: u64,
    trace_bytes: u64,
} with verdict_bytes, not_started, audit_cpu);

record!(Plan, Plan);

/// The commands of one log entry.
pub(super) fn commands(bytes: &[u8]) -> Result<Vec<command::Command>, Malformed> {
    Ok(compact::decode::<Vec<Command>>(bytes)?.into_iter().map(Command::into).collect())
}

/// How long a row of a sweep is in format 1, whichever format it is stored in. Fields that were added since count for
/// nothing.
pub fn row_length(kind: u8, value: &[u8]) -> Result<usize, StoreError> {
    let encoded = match kind {
        tag::PLAN => compact::encode(&Plan::decode(value)?),
        tag::RUN => {
            let schema::RunRow { cursor, unfinished, tries, audit_pending, .. } = Storable::decode(value)?;
            compact::encode(&(cursor, unfinished, tries, audit_pending))
        }
        tag::UNFINISHED => {
            let attempt = record::UnfinishedAttempt::decode(value)?;
            compact::encode(&(attempt.run, attempt.id, attempt.worker, attempt.reason, attempt.uses_try))
        }
        tag::AUDIT => {
            let audit = record::Audit::decode(value)?;
            compact::encode(&(audit.run, audit.worker, audit.finding))
        }
        tag::VERDICT => {
            let saved = record::SavedVerdict::decode(value)?;
            let record::PackedVerdict { outcome, log_hash, checksum, encoded } = saved.verdict;
            let verdict = (outcome, log_hash, checksum, encoded);
            compact::encode(&(saved.run, verdict, saved.worker, saved.unfinished_attempts))
        }
        // These have only ever been stored in one way.
        tag::TRACE | tag::CHUNK => return Ok(value.len()),
        _ => return Ok(0),
    };
    Ok(encoded.len())
}

#[derive(Deserialize)]
enum Command {
    PutChunk { file: Digest, index: u32, bytes: Bytes },
    SealFile { file: Digest, bytes: u64 },
    Submit { sweep: SweepId, spec: SweepSpec, plan: Plan },
    Save { sweep: SweepId, run: u64, verdict: PackedVerdict, worker: String, trace: Option<Bytes> },
    Unfinished { sweep: SweepId, attempt: UnfinishedAttempt },
    Audit { sweep: SweepId, audit: Audit },
    Cancel(SweepId),
    Delete(SweepId),
    Tidy { elapsed: Duration, keep_for: Duration, keep_sweeps: usize },
}

impl From<Command> for command::Command {
    fn from(old: Command) -> Self {
        match old {
            Command::PutChunk { file, index, bytes } => Self::PutChunk { file, index, bytes },
            Command::SealFile { file, bytes } => Self::SealFile { file, bytes },
            Command::Submit { sweep, spec, plan } => Self::Submit { sweep, spec: spec.into(), plan },
            Command::Save { sweep, run, verdict, worker, trace } => {
                let save = Self::Save { sweep, run, verdict: verdict.into(), worker, trace };
                Self::WhileOpen(sweep, save.into())
            }
            Command::Unfinished { sweep, attempt } => Self::Unfinished { sweep, attempt: attempt.into() },
            Command::Audit { sweep, audit } => {
                Self::WhileOpen(sweep, Self::Audit { sweep, audit: audit.into() }.into())
            }
            Command::Cancel(sweep) => Self::Cancel(sweep),
            Command::Delete(sweep) => Self::DeleteKeepingBuild(sweep),
            Command::Tidy { elapsed, keep_for, keep_sweeps } => {
                Self::CollectGarbage { elapsed, keep_for, keep_sweeps }
            }
        }
    }
}
