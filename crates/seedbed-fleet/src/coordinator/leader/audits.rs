//! Records what audits find, and passes a dispute between its two workers until they find the first event that
//! differs.

use metrics::counter;
use seedbed_format::{RunOutcome, Verdict};
use seedbed_runner::{Dispute, DisputeRole, Tries};

use super::effects::{Context, REASONS_MAX, found};
use super::pending::{OpenReport, Write};
use super::state::Leader;
use crate::dispatch::WorkerLocation;
use crate::ledger::{
    Audit, AuditFinding, Command, CommandResult, EarlyResult, LedgerView, QueryError, Refusal, StoreError,
    SweepId, UnfinishedAttempt, is_repeatable,
};
use crate::protocol::work::{Job, clip};

const DIFFERENCE_BYTES_MAX: usize = 8 << 10;

/// The workers that have given a log for one run.
struct Parties {
    /// The worker that gave the verdict.
    author: WorkerLocation,
    /// The first worker whose log differed from the author's.
    auditor: Option<WorkerLocation>,
}

impl Parties {
    fn read(ledger: &LedgerView, sweep: SweepId, run: u64) -> Result<Parties, QueryError> {
        let saved = ledger.verdict(sweep, run)?.ok_or(Refusal::NoVerdict(run))?;
        let mismatch = ledger.audit(sweep, run)?.filter(Audit::is_mismatch);
        Ok(Parties {
            author: WorkerLocation::named(&saved.worker),
            auditor: mismatch.map(|audit| WorkerLocation::named(&audit.worker)),
        })
    }
}

impl Leader {
    /// Does what a run's audit needs next, unless the run has no verdict yet.
    pub(super) fn pursue_audit(
        &mut self,
        job: Job,
        Context { ledger, now }: Context,
    ) -> Result<(), QueryError> {
        let Job { sweep, run, .. } = job;
        let Some(saved) = ledger.verdict(sweep, run)? else { return Ok(()) };
        let author = WorkerLocation::named(&saved.worker);
        match ledger.audit(sweep, run)? {
            Some(audit) if audit.is_provisional() => {
                self.dispatcher.continue_dispute(job, WorkerLocation::named(&audit.worker), None, now)
            }
            None if is_repeatable(saved.verdict.outcome) => {
                let early = ledger.early_results(sweep, run)?;
                // A new leader reads its sweeps before any worker has joined it.
                let knows_the_fleet =
                    self.sessions.locations().next().is_some() && !self.dispatcher.expects_machines(now);
                let has_one_machine = !early.is_empty()
                    && knows_the_fleet
                    && !self.has_had_another_machine(job, author, ledger)?;
                let has_one_worker = || self.sessions.locations().all(|worker| worker == author);
                let is_far_enough = |auditor: WorkerLocation| {
                    !auditor.shares_machine_with(author)
                        || has_one_machine && (auditor != author || has_one_worker())
                };
                // One that was nearer to the verdict's worker than a late one would be proves too little. So does one with
                // another file, which has the digest of all that was executed, and any for a failure, whose file may lack that.
                let proves = |early: &&EarlyResult| {
                    saved.verdict.outcome != RunOutcome::Fail
                        && early.agrees_with(&saved.verdict)
                        && is_far_enough(WorkerLocation::named(&early.worker))
                };
                if let Some(early) = early.iter().find(proves) {
                    let finding = finding_of_match(ledger, job)?;
                    self.commit(audit_command(job, &early.worker, finding), Write::EarlyMatch(job));
                    return Ok(());
                }
                self.dispatcher.audit(sweep, run, author);
                if let Ok(verdict) = saved.verdict.unpack() {
                    self.dispatcher.learn_audits_memory(job, verdict.memory);
                }
                for early in early.into_iter().filter(|early| early.checksum.is_some()) {
                    self.dispatcher.audit_again(
                        WorkerLocation::named(&early.worker).worker,
                        job,
                        author,
                        now,
                    );
                }
            }
            _ => self.dispatcher.drop_job(job, now),
        }
        Ok(())
    }

    /// Gives up an audit whose tries are used up.
    pub(super) fn abandon_audit(&mut self, report: OpenReport, context: Context) -> Result<(), StoreError> {
        let saved = found(context.ledger.verdict(report.job.sweep, report.job.run))?.flatten();
        let last = found(deaths(context.ledger, report.job))?.and_then(Iterator::last);
        match last.filter(|_| saved.is_some_and(|saved| is_repeatable(saved.verdict.outcome))) {
            Some(last) => self.save_finding(report, AuditFinding::Abandoned { reason: last.reason }),
            // This was an early audit. Its run may never need one, and if it does, saving its verdict queues another.
            None => self.confirm_and_drop_job(report, context.now),
        }
        Ok(())
    }

    pub(super) fn save_finding(&mut self, report: OpenReport, finding: AuditFinding) {
        self.commit(
            report.costing(audit_command(report.job, &report.worker.name, finding)),
            Write::Finding(report),
        );
    }

    /// Saves a mismatch as far as it has been located.
    pub(super) fn save_dispute(&mut self, report: OpenReport, dispute: Box<Dispute>) {
        let mut difference = seedbed_report::difference(&dispute.divergence);
        clip(&mut difference, DIFFERENCE_BYTES_MAX);
        let log_hash = dispute.divergence.second.log.hash;
        let finding = AuditFinding::Mismatch { log_hash, difference, provisional: dispute.turn().is_some() };
        self.commit(audit_command(report.job, &report.worker.name, finding), Write::Dispute(report, dispute));
    }

    /// Asks for the next step in a dispute, if there is one.
    pub(super) fn dispute_saved(
        &mut self,
        report: OpenReport,
        dispute: Box<Dispute>,
        answer: CommandResult,
        Context { ledger, now }: Context,
    ) -> Result<(), StoreError> {
        let parties = found(Parties::read(ledger, report.job.sweep, report.job.run))?;
        let assignee = dispute.turn().zip(parties).and_then(|(turn, parties)| match turn {
            DisputeRole::Author => Some(parties.author),
            DisputeRole::Auditor => parties.auditor,
        });
        match assignee {
            Some(assignee) if answer.is_ok() => {
                self.dispatcher.continue_dispute(report.job, assignee, Some(dispute), now);
                self.confirm(report);
            }
            _ => self.conclude(report, answer, now),
        }
        Ok(())
    }

    /// Stores an early audit's result. The ledger compares it with the run's verdict, whichever comes first.
    pub(super) fn save_early_result(&mut self, report: OpenReport, verdict: &Verdict) {
        let Job { sweep, run, .. } = report.job;
        let result = EarlyResult {
            outcome: verdict.outcome,
            log_hash: verdict.log_hash,
            checksum: Some(verdict.checksum),
            continued: verdict.continued,
            worker: report.worker.name.to_string(),
        };
        self.commit(report.costing(Command::EarlyAudit { sweep, run, result }), Write::EarlyResult(report));
    }

    /// An early audit has seen its run fail. The ledger has its alarm, and the audit begins again once there is a verdict.
    pub(super) fn await_verdict(&mut self, report: OpenReport, context: Context) -> Result<(), StoreError> {
        let job = report.job;
        self.dispatcher.note_failing(job);
        self.confirm_and_drop_job(report, context.now);
        found(self.pursue_audit(job, context)).map(drop)
    }

    pub(super) fn early_result_saved(
        &mut self,
        report: OpenReport,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        if answer.is_err() {
            self.conclude(report, answer, context.now);
        } else {
            found(self.pursue_audit(report.job, context))?;
            self.confirm(report);
        }
        Ok(())
    }
}

/// What an attempt that matched amounts to. It does not make up for one that saw a difference, as a faster one may have
/// in a repeat without sharing.
pub(super) fn finding_of_match(ledger: &LedgerView, job: Job) -> Result<AuditFinding, QueryError> {
    let tries = Tries::new(deaths(ledger, job)?.map(|attempt| attempt.reason).collect(), None);
    let objection = ledger.verdict(job.sweep, job.run)?.and_then(|it| tries.admit(it.verdict.outcome).err());
    Ok(objection.map_or(AuditFinding::Match, |reason| AuditFinding::Abandoned { reason }))
}

/// The attempts at an audit that hung or died.
fn deaths(
    ledger: &LedgerView,
    Job { sweep, run, .. }: Job,
) -> Result<impl Iterator<Item = UnfinishedAttempt> + use<>, QueryError> {
    let attempts = ledger.unfinished(sweep, run..run.saturating_add(1), REASONS_MAX)?;
    Ok(attempts.into_iter().filter(|attempt| attempt.by_audit && attempt.uses_try))
}

fn audit_command(job: Job, worker: &str, finding: AuditFinding) -> Command {
    let label = match finding {
        AuditFinding::Match => "match",
        // The mismatch itself is counted once the ledger has it.
        AuditFinding::Mismatch { .. } => "disputed",
        AuditFinding::Abandoned { .. } => "abandoned",
    };
    counter!("seedbed_audits_total", "finding" => label).increment(1);
    Command::Audit { sweep: job.sweep, audit: Audit { run: job.run, worker: worker.into(), finding } }
}
