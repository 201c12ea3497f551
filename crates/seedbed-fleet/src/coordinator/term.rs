//! What a leader keeps in memory for one term, and how that is kept in step with the ledger.
//!
//! The ledger says which sweeps are open and what they lack. The term reads that when it begins, whenever a
//! client changes it, and once a second. A sweep that is open in the ledger although the dispatcher has
//! nothing left of it is read again, so a result that went missing for any reason only costs a rerun.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use metrics::gauge;
use seedbed_format::RunOutcome;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::commits::Commits;
use super::packs::Packs;
use super::parties::Parties;
use super::sessions::Sessions;
use super::submission::Submission;
use crate::builds::Sources;
use crate::dispatch::{Backlog, Dispatcher, FleetLoad, TICK};
use crate::ledger::{Ledger, LedgerError, Position, Sweep, SweepId, SweepState, SweepTotals};
use crate::protocol::work::Job;
use crate::wire::SILENCE_MAX;

/// Workers and clients hear from a coordinator at least this often.
pub(super) const BEAT_INTERVAL: Duration = Duration::from_secs(SILENCE_MAX.as_secs() / 4);

/// How long a new leader lets workers say what they hold before it leases anything of an open sweep.
const GRACE: Duration = Duration::from_millis(500);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Results waiting for the ledger may take this many bytes, encoded, and about ten times as much memory.
/// Beyond it, workers are no longer read.
pub(super) const UNSAVED_BYTES_MAX: usize = 8 << 20;
/// A new leader learns costs from this many evenly spaced verdicts of each of this many recent sweeps.
const RECALLED_VERDICTS: u64 = 256;
const RECALLED_SWEEPS: usize = 8;

pub(super) struct Term {
    pub(super) number: u64,
    pub(super) ledger: Ledger,
    pub(super) packs: Packs,
    pub(super) commits: Commits,
    pub(super) unsaved_bytes: Arc<Semaphore>,
    /// Notified when a sweep may have opened or ended.
    pub(super) sweeps_changed: Notify,
    state: Mutex<LeaderState>,
    ended: CancellationToken,
}

/// The part of a leader's state that changes together, under one lock.
pub(super) struct LeaderState {
    pub(super) dispatcher: Dispatcher,
    pub(super) sweeps: HashMap<SweepId, Arc<Submission>>,
    pub(super) sessions: Sessions,
    pub(super) sources: Sources,
}

/// For each open sweep in which the dispatcher has no jobs left: its totals, and when they last changed.
type Drained = HashMap<SweepId, (SweepTotals, Instant)>;

impl Term {
    /// Reads the open sweeps, and returns the term with the future that does its background work. Dropping that
    /// future ends the term.
    pub(super) async fn begin(
        number: u64,
        ledger: Ledger,
        packs: Packs,
        coordinators: usize,
    ) -> (Arc<Term>, impl Future<Output = ()>) {
        let (commits, committing) = Commits::new(ledger.clone());
        let state = LeaderState {
            dispatcher: Dispatcher::default(),
            sweeps: HashMap::new(),
            sessions: Sessions::default(),
            sources: Sources::new(coordinators),
        };
        let term = Arc::new(Term {
            number,
            ledger,
            packs,
            commits,
            unsaved_bytes: Arc::new(Semaphore::new(UNSAVED_BYTES_MAX)),
            sweeps_changed: Notify::new(),
            state: Mutex::new(state),
            ended: CancellationToken::new(),
        });
        while let Err(error) = term.refresh(&mut Drained::new()).await {
            tracing::info!("cannot read the open sweeps yet: {error}");
            sleep(TICK).await;
        }
        term.with_state(|state, now| {
            if !state.sweeps.is_empty() {
                state.dispatcher.hold_until(now + GRACE);
            }
        });
        let handle = term.clone();
        let end_on_drop = term.ended.clone().drop_guard();
        let background = async move {
            let _end_on_drop = end_on_drop;
            tokio::join!(committing, term.keep_ticking(), term.keep_refreshing(), term.recall_costs());
        };
        (handle, background)
    }

    /// Runs `work`, unless the term ends first.
    pub(super) async fn during<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.ended.run_until_cancelled(work).await
    }

    /// Runs `work` in the background, until the term ends.
    pub(super) fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(work));
    }

    /// Changes the leader's state, then sends workers whatever orders resulted.
    pub(super) fn with_state<T>(&self, change: impl FnOnce(&mut LeaderState, Instant) -> T) -> T {
        let state = &mut *self.state.lock().expect("a panic ends the process");
        let result = change(state, Instant::now());
        for (worker, order) in state.dispatcher.take_orders() {
            state.sessions.order(worker, order, &state.sweeps);
        }
        result
    }

    pub(super) fn load(&self) -> FleetLoad {
        self.with_state(|state, now| state.dispatcher.load(now))
    }

    async fn keep_ticking(&self) {
        loop {
            sleep(TICK).await;
            self.with_state(|state, now| state.dispatcher.tick(now));
        }
    }

    async fn keep_refreshing(&self) {
        let mut drained = Drained::new();
        loop {
            publish(self.load());
            let _or_the_interval_passed = timeout(REFRESH_INTERVAL, self.sweeps_changed.notified()).await;
            if let Err(error) = self.refresh(&mut drained).await {
                tracing::debug!("cannot read the open sweeps: {error}");
            }
        }
    }

    async fn refresh(&self, drained: &mut Drained) -> Result<(), LedgerError> {
        let (mut sweeps, _) = self.ledger.read(Position::default(), |view| view.sweeps()).await?;
        sweeps.retain(|sweep| sweep.state == SweepState::Open);
        let is_open = |id: &SweepId| sweeps.iter().any(|sweep| sweep.id == *id);
        drained.retain(|id, _| is_open(id));
        self.with_state(|state, now| {
            state.sweeps.extract_if(|id, _| !is_open(id)).for_each(|(id, _)| state.dispatcher.close(id, now));
        });
        for sweep in sweeps {
            let earlier = drained.remove(&sweep.id).filter(|(totals, _)| *totals == sweep.totals);
            match self.with_state(|state, _| state.dispatcher.open_jobs(sweep.id)) {
                Some(1..) => {}
                Some(0) if earlier.is_none_or(|(_, since)| since.elapsed() < REFRESH_INTERVAL) => {
                    drained.insert(sweep.id, earlier.unwrap_or((sweep.totals, Instant::now())));
                }
                Some(0) | None => self.open(sweep).await?,
            }
        }
        Ok(())
    }

    async fn open(&self, sweep: Sweep) -> Result<(), LedgerError> {
        let (id, as_submitted) = (sweep.id, sweep.clone());
        let read = self.ledger.read(Position::default(), move |view| {
            let (plan, pending) = (Arc::new(view.plan(id)?), view.pending(id)?);
            let mut audits = Vec::new();
            for &run in &pending.audits {
                audits.extend(Parties::read(view, id, run)?.map(|parties| (run, parties)));
            }
            Ok((Backlog::new(id, plan.clone(), &pending, move |run| as_submitted.audits(run)), plan, audits))
        });
        let ((backlog, plan, audits), _) = read.await?;
        tracing::info!("dispatching sweep {id}: {} of {} runs to go", sweep.totals.pending(), plan.len());
        self.with_state(|state, now| {
            state.sweeps.insert(id, Arc::new(Submission { sweep, plan }));
            state.dispatcher.open(backlog, now);
            for (run, Parties { author, auditor }) in audits {
                match auditor {
                    Some(auditor) => {
                        state.dispatcher.continue_dispute(Job::audit(id, run), auditor, None, now)
                    }
                    None => state.dispatcher.audit(id, run, author),
                }
            }
            state.dispatcher.tick(now);
        });
        Ok(())
    }

    /// Learns what runs cost from recent sweeps. Estimates only order the work, so a failure to read them is
    /// ignored.
    async fn recall_costs(&self) {
        let read = self.ledger.read(Position::default(), |view| {
            let sweeps = view.sweeps()?;
            let mut samples = Vec::new();
            for sweep in &sweeps[sweeps.len().saturating_sub(RECALLED_SWEEPS)..] {
                let (plan, saved) = (view.plan(sweep.id)?, sweep.totals.saved());
                for cursor in (0..saved).step_by(saved.div_ceil(RECALLED_VERDICTS).max(1) as usize) {
                    let verdicts = view.verdicts(sweep.id, cursor, 1)?.into_iter();
                    let finished = verdicts.filter(|saved| saved.verdict.outcome != RunOutcome::Inconclusive);
                    samples.extend(
                        finished
                            .filter_map(|saved| Some((plan.run(saved.run)?, saved.verdict.unpack().ok()?))),
                    );
                }
            }
            Ok(samples)
        });
        if let Ok((samples, _)) = read.await {
            self.with_state(|state, _| {
                samples.iter().for_each(|(run, verdict)| state.dispatcher.recall(run, verdict))
            });
        }
    }
}

/// Sets the gauges that describe the dispatcher.
pub(super) fn publish(load: FleetLoad) {
    gauge!("seedbed_workers").set(load.workers as f64);
    gauge!("seedbed_workers_benched").set(load.workers_benched as f64);
    gauge!("seedbed_slots").set(load.slots as f64);
    gauge!("seedbed_slots_busy").set(load.slots_busy as f64);
    gauge!("seedbed_sweeps_open").set(load.sweeps as f64);
    gauge!("seedbed_jobs_open").set(load.jobs as f64);
    gauge!("seedbed_second_copies").set(load.second_copies as f64);
}
