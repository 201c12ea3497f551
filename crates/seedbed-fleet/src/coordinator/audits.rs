//! Records what audits find, and passes a dispute between its two workers until they find the first event that
//! differs.

use bytes::Bytes;
use metrics::counter;
use seedbed_format::Verdict;
use seedbed_runner::{Dispute, DisputeRole};
use tokio::time::sleep;

use super::parties::Parties;
use super::validation::clip;
use super::writer::{NextAction, ResultWriter};
use crate::dispatch::{TICK, WorkerLocation};
use crate::ledger::{Audit, AuditFinding, Command, CommandResult, LedgerError, SweepState, is_repeatable};
use crate::protocol::work::Job;

const DIFFERENCE_BYTES_MAX: usize = 8 << 10;

impl ResultWriter<'_> {
    /// Saves what an audit found.
    pub(super) async fn record_finding(&self, finding: AuditFinding) -> NextAction {
        self.conclude(self.save_audit(finding).await)
    }

    /// Saves a mismatch as far as it has been located, and asks for the next step if there is one.
    pub(super) async fn record_dispute(&self, dispute: Box<Dispute>) -> NextAction {
        let saved = self.save_audit(mismatch(&dispute)).await;
        match self.next_in_dispute(&dispute).await {
            Some(assignee) if saved.is_ok() => NextAction::ContinueDispute(assignee, Some(dispute)),
            _ => self.conclude(saved),
        }
    }

    /// Compares an early audit's result with its run's verdict, once there is one.
    pub(super) async fn record_early_audit(&self, second: Verdict, file: Bytes) -> NextAction {
        let Job { sweep, run, .. } = self.job;
        let first = loop {
            let read = self
                .term
                .ledger
                .read_local(move |view| Ok((view.sweep(sweep)?.state, view.verdict(sweep, run)?)));
            match read.await {
                Ok((_, Some(first))) if is_repeatable(first.verdict.outcome) => break first,
                Ok((SweepState::Open, None)) | Err(LedgerError::NotLeader) => sleep(TICK).await,
                _ => return NextAction::Retire,
            }
        };
        if (first.verdict.outcome, first.verdict.log_hash) != (second.outcome, second.log_hash) {
            // The ledger keeps a second verdict that differs as a mismatch, and an ordinary audit locates it.
            return match self.save(second, file).await {
                Ok(_) => NextAction::ContinueDispute(self.worker.location, None),
                refused => self.conclude(refused),
            };
        }
        let author = WorkerLocation::named(&first.worker);
        if author.shares_machine_with(self.worker.location) {
            // The verdict came from the audit's own machine after all, so the audit proves too little.
            return NextAction::AuditAgain(author);
        }
        self.conclude(self.save_audit(AuditFinding::Match).await)
    }

    /// The worker that must take the next step in a dispute, or `None` if the dispute has ended.
    async fn next_in_dispute(&self, dispute: &Dispute) -> Option<WorkerLocation> {
        let turn = dispute.turn()?;
        let Job { sweep, run, .. } = self.job;
        let parties =
            self.term.ledger.read_local(move |view| Parties::read(view, sweep, run)).await.ok()??;
        match turn {
            DisputeRole::Author => Some(parties.author),
            DisputeRole::Auditor => parties.auditor,
        }
    }

    async fn save_audit(&self, finding: AuditFinding) -> CommandResult {
        let label = match finding {
            AuditFinding::Match => "match",
            AuditFinding::Mismatch { provisional: true, .. } => "disputed",
            AuditFinding::Mismatch { .. } => "mismatch",
            AuditFinding::Abandoned { .. } => "abandoned",
        };
        counter!("seedbed_audits_total", "finding" => label).increment(1);
        let audit = Audit { run: self.job.run, worker: self.worker.name.to_string(), finding };
        self.term.commits.commit(Command::Audit { sweep: self.job.sweep, audit }).await
    }
}

/// What is known of a dispute so far, as the ledger keeps it.
fn mismatch(dispute: &Dispute) -> AuditFinding {
    let mut difference = seedbed_report::difference(&dispute.divergence);
    clip(&mut difference, DIFFERENCE_BYTES_MAX);
    let log_hash = dispute.divergence.second.log.hash;
    AuditFinding::Mismatch { log_hash, difference, provisional: dispute.turn().is_some() }
}
