//! Keeps the dispatcher in step with the ledger, which says which sweeps are open and what they lack.
//!
//! The leader reads that when its term begins and once a second, and reads one sweep when a client changes it. A sweep that is open
//! in the ledger although the leader has nothing left of it is read again, so a result that went missing for any
//! reason only costs a rerun.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seedbed_format::{Run, RunOutcome, Verdict};

use super::effects::{Context, found};
use super::pending::Write;
use super::running_records::GRACE;
use super::state::Leader;
use super::submission::Submission;
use crate::dispatch::Backlog;
use crate::ledger::{Admitted, Command, LedgerView, QueryError, StoreError, SweepId, SweepState};
use crate::protocol::work::Job;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A new leader learns costs from this many evenly spaced verdicts of each of this many recent sweeps.
const RECALLED_VERDICTS: u64 = 256;
const RECALLED_SWEEPS: usize = 8;

impl Leader {
    /// Takes over the sweeps that an earlier leader left open.
    pub(super) fn resume_sweeps(&mut self, context: Context) -> Result<(), StoreError> {
        self.refresh(context)?;
        if !self.sweeps.is_empty() {
            self.dispatcher.hold_until(context.now + GRACE);
        }
        let expected = *self.stored_expected.insert(context.ledger.expected()?);
        self.dispatcher.expect(expected, context.now + GRACE);
        Ok(())
    }

    /// Closes the sweeps that have ended, and opens those that the leader has nothing of.
    pub(super) fn refresh(&mut self, context: Context) -> Result<(), StoreError> {
        self.refresh_at = context.now + REFRESH_INTERVAL;
        let open = found(context.ledger.open_sweeps())?.unwrap_or_default();
        let still_open: HashSet<_> = open.iter().collect();
        for (ended, _) in self.sweeps.extract_if(.., |id, _| !still_open.contains(id)) {
            self.dispatcher.close(ended, context.now);
        }
        self.machines.retain(|id, _| still_open.contains(id));
        self.refused_runs.retain(|id, _| still_open.contains(id));
        for id in open {
            let is_under_way =
                || self.dispatcher.has_work(id) || self.is_writing_to(id) || self.awaiting_room.contains(&id);
            if !self.sweeps.contains_key(&id) || !is_under_way() {
                found(self.open(id, context))?;
            }
        }
        let refused: Duration = self.refused_runs.values().flat_map(|runs| runs.values()).sum();
        self.work_left = self.dispatcher.work_left(context.now) + refused;
        self.mismatches.count(context)?;
        self.refresh_evictions(context)
    }

    /// Opens or closes one sweep. It reads no other, since a burst of submissions would then hold up every report.
    pub(super) fn refresh_sweep(&mut self, id: SweepId, context: Context) -> Result<(), StoreError> {
        if found(context.ledger.sweep(id))?.is_none_or(|sweep| sweep.state != SweepState::Open) {
            self.sweeps.remove(&id);
            self.machines.remove(&id);
            self.dispatcher.close(id, context.now);
        } else if !self.sweeps.contains_key(&id) {
            self.has_opened |= found(self.open(id, context))?.is_some();
        }
        Ok(())
    }

    /// Gives the dispatcher its tick, and asks the ledger to admit the runs that it will soon need.
    pub(super) fn tick(&mut self, now: Instant) {
        self.dispatcher.tick(now);
        self.record_expected(now);
        let stops = self.dispatcher.take_stops();
        if !stops.is_empty() {
            self.commit(Command::MakeWay(stops.iter().map(|&(_, job)| job).collect()), Write::Stops(stops));
        }
        let admissions = self.dispatcher.take_admissions(now);
        self.admit(admissions);
    }

    pub(super) fn admit(&mut self, admissions: Vec<(SweepId, Admitted)>) {
        for (id, wanted) in admissions {
            self.commit(Command::Admit(id, wanted), Write::Admission(id));
        }
    }

    pub(super) fn admission_saved(&mut self, id: SweepId, context: Context) -> Result<(), StoreError> {
        match found(context.ledger.sweep(id))?.filter(|sweep| sweep.state == SweepState::Open) {
            Some(sweep) => self.dispatcher.admitted(id, sweep.admitted, context.now),
            None => self.refresh_sweep(id, context)?,
        }
        Ok(())
    }

    fn open(&mut self, id: SweepId, context: Context) -> Result<(), QueryError> {
        let Context { ledger, now } = context;
        let (submission, pending) = (Submission::read(ledger, id)?, ledger.pending(id)?);
        let (sweep, plan) = (submission.sweep.clone(), submission.plan.clone());
        tracing::info!("dispatching sweep {id}: {} of {} runs to go", sweep.totals.pending(), plan.len());
        self.witness_opening(id, &sweep.witnesses);
        self.dispatcher
            .open(Backlog::of(sweep, plan, &pending, now).having_stopped(ledger.stopped_jobs(id)?), now);
        self.sweeps.insert(id, submission);
        self.refused_runs.remove(&id);
        for run in pending.audits {
            self.pursue_audit(Job::audit(id, run), context)?;
        }
        Ok(())
    }

    /// A sweep, if this coordinator's copy has it. One that has ended is read from the ledger, since a late report may
    /// contradict one of its verdicts.
    pub(super) fn submission(
        &self,
        id: SweepId,
        ledger: &LedgerView,
    ) -> Result<Option<Arc<Submission>>, StoreError> {
        self.sweeps
            .get(&id)
            .map_or_else(|| found(Submission::read(ledger, id)), |open| Ok(Some(open.clone())))
    }
}

/// Some finished runs of recent sweeps, from which a new leader learns what runs cost.
pub(crate) fn sample_costs(ledger: &LedgerView) -> Result<Vec<(Run, Verdict)>, QueryError> {
    let sweeps = ledger.sweeps()?;
    let mut samples = Vec::new();
    for sweep in &sweeps[sweeps.len().saturating_sub(RECALLED_SWEEPS)..] {
        let (plan, saved) = (ledger.plan(sweep.id)?, sweep.totals.saved());
        for cursor in (0..saved).step_by(saved.div_ceil(RECALLED_VERDICTS).max(1) as usize) {
            let verdicts = ledger.verdicts(sweep.id, cursor, 1)?.into_iter();
            let finished = verdicts.filter(|saved| saved.verdict.outcome != RunOutcome::Inconclusive);
            samples.extend(
                finished.filter_map(|saved| Some((plan.run(saved.run)?, saved.verdict.unpack().ok()?))),
            );
        }
    }
    Ok(samples)
}
