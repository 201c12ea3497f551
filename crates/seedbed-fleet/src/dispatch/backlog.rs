//! One sweep's jobs that still need a result, and the order in which to hand them out.
//!
//! Retries and audits come first, since each already trails one attempt. Runs that need further cores come next, and then those of unknown cost,
//! because any of them may be the longest and starting one is the only way to find out. The rest go
//! longest first. A table may ask to go before all those, and a sweep with a time limit follows its `rotation` instead.
//! The runs that were handed back take their turns among all these: see `later`.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use seedbed_format::Plan;
use seedbed_format::protocol::Limits;
use seedbed_runner::{Dispute, Estimate, Queue, TRIES};

use super::costs::{Class, Cost, Costs, TIMED_RUN_MIN};
use super::line::{Team, Turn};
use super::location::{WorkerKey, WorkerLocation};
use super::placement::AUDIT_WAIT_MAX;
use super::quantum::Place;
use super::rotation::{FleetSize, Rotation};
use crate::ledger::{Admitted, Pending, Sweep, SweepId, SweepSpec};
use crate::protocol::work::Job;

/// Sorting a million runs at once would hold up a failover, so the rest are sorted a few at a time: for one sweep at
/// each tick, and for any that has run out. A run counts once more for each KiB of its parameters.
const SORTED_AT_FIRST: usize = 1 << 16;
const SORTED_AT_A_TIME: usize = 1 << 13;
/// How far to look past urgent jobs that would be better done elsewhere.
const URGENT_LOOKAHEAD: usize = 32;
/// The same for those that need further cores. Most workers may suit none of them.
const WIDE_LOOKAHEAD: usize = 4;

/// The runs of one class that have never been leased.
struct ClassQueue {
    class: Class,
    cost: Cost,
    runs: VecDeque<u32>,
    taken: u64,
}

/// An audit that has been lost this often, over longer than it may wait, goes to its author's machine. That one has shown
/// that it can outlast the run.
const AUDIT_LOSSES_MAX: usize = 10;

/// A job that has been leased, or is due for a retry or an audit.
#[derive(Default)]
pub(super) struct JobProgress {
    pub(super) class: Class,
    /// Who holds a lease on it now.
    pub(super) holders: Vec<WorkerKey>,
    /// The holders that have seen it fail or diverge.
    pub(super) alarmed: Vec<WorkerKey>,
    /// Whether a copy's pass was discarded because of those alarms. No further copy is started, as it would pass
    /// too.
    pub(super) pass_discarded: bool,
    /// Whether it waits for one more lease, since its holders are [not counted on](super::slowness).
    pub(super) is_written_off: bool,
    /// Who failed to finish it.
    pub(super) failed_on: Vec<WorkerLocation>,
    /// Who was lost while it had started the job.
    pub(super) lost_on: Vec<WorkerLocation>,
    /// When the first of those was lost, and the last.
    lost_between: Option<(Instant, Instant)>,
    /// For how long it had been running on each worker, when that one's last session ended.
    pub(super) ages: Vec<(WorkerKey, Duration)>,
    /// How many of the failed attempts died while another copy went on. It is 0 again once no copy is left.
    pub(super) dead_copies: u32,
    /// For an audit, who gave the verdict, or is expected to.
    pub(super) author: Option<WorkerLocation>,
    /// For an audit, the bytes that its run held. The estimate may come from another build.
    pub(super) memory: Option<u64>,
    /// For an audit, the sweep's [`Backlog::time_short_of_workers`] when it was queued.
    pub(super) queued_at: Duration,
    /// For an audit that has found a mismatch, the worker that should take the next step in locating it.
    pub(super) assignee: Option<WorkerLocation>,
    /// How far the search for the first differing event has come.
    pub(super) dispute: Option<Box<Dispute>>,
    /// For a run that was handed back, the time that it had taken.
    pub(super) postponed_after: Option<Duration>,
    /// What the queue expected of it, once it has left that.
    pub(super) estimate: Option<Estimate>,
}

impl JobProgress {
    /// Whether nothing in its past makes one worker suit it better than another.
    pub(super) fn is_plain(&self) -> bool {
        self.holders.len() <= 1
            && self.failed_on.is_empty()
            && self.lost_on.is_empty()
            && self.author.or(self.assignee).is_none()
    }

    pub(super) fn note_loss(&mut self, location: WorkerLocation, now: Instant) {
        self.lost_on.push(location);
        self.lost_between.get_or_insert((now, now)).1 = now;
    }

    /// Whether it has been lost so often, and for so long, that an audit does better on its author's machine.
    pub(super) fn is_lost_too_often(&self) -> bool {
        let is_overdue = self.lost_between.is_some_and(|(first, last)| last - first >= AUDIT_WAIT_MAX);
        is_overdue && self.lost_on.len() >= AUDIT_LOSSES_MAX
    }

    /// Whether this machine has been lost with the job so often that it may never finish it. Machines that come and go
    /// may each have a new name, so after many losses in all that holds for every machine but an audit's author's.
    pub(super) fn keeps_being_lost_on(&self, location: WorkerLocation) -> bool {
        let is_elsewhere = self.author.is_some_and(|author| !author.shares_machine_with(location));
        (is_elsewhere && self.is_lost_too_often())
            || self.lost_on.iter().filter(|lost| lost.shares_machine_with(location)).count() >= TRIES as usize
    }
}

/// What is left of one sweep.
pub struct Backlog {
    pub(super) sweep: SweepId,
    pub(super) plan: Arc<Plan>,
    pub(super) spec: SweepSpec,
    /// It takes the place of the queues, if the sweep has a time limit.
    pub(super) rotation: Option<Rotation>,
    is_audited: Box<dyn Fn(u64) -> bool + Send>,
    /// By run: whether it has no verdict, and no entry in `progress`.
    untouched: Vec<bool>,
    untouched_count: u64,
    /// Runs from here on are in no queue yet.
    pub(super) unsorted_from: usize,
    /// The next to hand out is last.
    queues: Vec<ClassQueue>,
    /// May name jobs that have since been leased, parked or settled.
    urgent: VecDeque<Job>,
    /// The same for the jobs that need further cores. They may wait for long, and must not hold up the others.
    wide: VecDeque<Job>,
    /// How many jobs that need further cores may go without, since the workers that have those would end the sweep late.
    pub(super) surplus: usize,
    /// The runs that were handed back. It too may name some that have since been leased or settled.
    pub(super) later: Queue<()>,
    /// Whether those must go before any new run, as of the last tick.
    pub(super) is_queue_overdue: bool,
    progress: HashMap<Job, JobProgress>,
    /// The early audits whose results wait for their runs' verdicts. These are never leased.
    pub(super) parked: HashSet<Job>,
    /// The runs that are known to fail or diverge, though no holder may have said so. They get no early audit.
    pub(super) failing: HashSet<u64>,
    /// The jobs of which an attempt has been stopped to make way for another sweep. No second one ever is.
    pub(super) stopped: BTreeSet<Job>,
    /// The share of the fleet that its leases take up; see [`super::holder::HeldLease::weight`].
    pub(super) weight: Duration,
    /// How many leases it has, and how many of those have started.
    pub(super) leases: usize,
    pub(super) running: usize,
    /// Since when it has had nothing running.
    pub(super) idle_since: Option<Instant>,
    pub(super) team: Team,
    /// When it last started an attempt, or was opened.
    pub(super) turn: Turn,
    pub(super) place: Place,
    /// The expected time of the untouched runs, as of the last reordering. One of unknown cost counts as a second.
    pub(super) untouched_time: Duration,
    /// When the sweep was opened. It is cleared once the sweep gets a slot, or other runs are stopped to make
    /// room.
    pub(super) waiting_since: Option<Instant>,
    /// For how long in all a machine has been expected back, or a worker benched. Audits and large runs time their waits by
    /// this clock, so that running, or queueing for a sound machine, uses up none of their patience.
    pub(super) time_short_of_workers: Duration,
    /// Whether the sweep's build has started on some worker.
    pub(super) has_started: bool,
    /// Until then a worker is expected back on which it may have.
    pub(super) may_have_started_until: Option<Instant>,
    /// The workers on which it did not start.
    pub(super) not_started_on: HashSet<WorkerKey>,
}

impl Backlog {
    /// The `pending` runs of a sweep. Its audits are added one by one, with their authors.
    pub fn of(sweep: Sweep, plan: Arc<Plan>, pending: &Pending, now: Instant) -> Backlog {
        let Sweep { id, spec, totals, admitted, .. } = sweep.clone();
        let mut backlog = Backlog::new(id, spec, plan, pending, move |run| sweep.audits(run));
        let Backlog { spec, untouched, .. } = &backlog;
        backlog.rotation =
            spec.time_limit.map(|limit| Rotation::new(spec.tables.clone(), limit, admitted, untouched, now));
        backlog.has_started = totals.saved() > totals.inconclusive;
        backlog
    }

    /// Adds the jobs that the ledger lists as having made way.
    pub fn having_stopped(self, stopped: BTreeSet<Job>) -> Backlog {
        Backlog { stopped, ..self }
    }

    pub(super) fn new(
        sweep: SweepId,
        spec: SweepSpec,
        plan: Arc<Plan>,
        pending: &Pending,
        is_audited: impl Fn(u64) -> bool + Send + 'static,
    ) -> Backlog {
        let mut untouched = vec![false; plan.len() as usize];
        pending.runs.iter().for_each(|runs| untouched[runs.start as usize..runs.end as usize].fill(true));
        let mut backlog = Backlog {
            sweep,
            unsorted_from: if spec.time_limit.is_some() { plan.len() as usize } else { 0 },
            plan,
            rotation: None,
            is_audited: Box::new(is_audited),
            untouched,
            untouched_count: pending.runs.iter().map(|runs| runs.end - runs.start).sum(),
            queues: Vec::new(),
            urgent: VecDeque::new(),
            wide: VecDeque::new(),
            surplus: 0,
            later: Queue::default(),
            is_queue_overdue: false,
            progress: HashMap::new(),
            parked: HashSet::new(),
            failing: HashSet::new(),
            stopped: BTreeSet::new(),
            weight: Duration::ZERO,
            leases: 0,
            running: 0,
            idle_since: None,
            team: spec.submitter,
            spec,
            turn: 0,
            place: Place::default(),
            untouched_time: Duration::MAX,
            waiting_since: None,
            time_short_of_workers: Duration::ZERO,
            has_started: false,
            may_have_started_until: None,
            not_started_on: HashSet::new(),
        };
        // A new leader opens every sweep before it saves anything, and one with much left has time to get its order right.
        let can_wait = (SORTED_AT_FIRST as u64..backlog.plan.len()).contains(&backlog.untouched_count);
        backlog.sort_more(if can_wait { SORTED_AT_A_TIME } else { SORTED_AT_FIRST });
        backlog
    }

    /// How long an attempt at `run` may take, unless its scenario says otherwise.
    pub(super) fn wall_limit(&self, run: u64) -> Duration {
        self.spec.limits_of(run).0.unwrap_or(Limits::default().cpu)
    }

    /// Whether every untouched run is in a queue.
    pub(super) fn is_sorted(&self) -> bool {
        self.unsorted_from == self.untouched.len()
    }

    /// Puts a few more runs into their queues, which then need [reordering](Self::reorder).
    pub(super) fn sort_some(&mut self) {
        self.sort_more(SORTED_AT_A_TIME);
    }

    /// Puts the next `count` untouched runs into their classes' queues.
    fn sort_more(&mut self, mut count: usize) {
        let mut places: HashMap<Class, usize> =
            self.queues.iter().map(|queue| queue.class).zip(0..).collect();
        while count > 0 && self.unsorted_from < self.untouched.len() {
            let run = self.unsorted_from;
            self.unsorted_from += 1;
            if !self.untouched[run] {
                continue;
            }
            let planned = self.plan.run(run as u64).expect("the plan has every pending run");
            let bytes: usize = planned.parameters.iter().map(|(name, value)| name.len() + value.len()).sum();
            count = count.saturating_sub(1 + (bytes >> 10));
            let class = Class::of(&planned).within(self.sweep, &self.spec, run as u64);
            let place = *places.entry(class).or_insert_with(|| {
                // A worker may ask before the next reordering, so this must be safe to lease by.
                let cost = Costs::default().estimate(class);
                self.queues.push(ClassQueue { class, cost, runs: VecDeque::new(), taken: 0 });
                self.queues.len() - 1
            });
            self.queues[place].runs.push_back(run as u32);
        }
    }

    pub(super) fn class(&self, run: u64) -> Option<Class> {
        match self.progress.get(&Job::run(self.sweep, run)) {
            Some(progress) => Some(progress.class),
            None => self.plan.run(run).map(|planned| Class::of(&planned).within(self.sweep, &self.spec, run)),
        }
    }

    /// What the ledger should be given for its time limit, if anything.
    pub(super) fn take_admission(&mut self, costs: &Costs, fleet: FleetSize) -> Option<(SweepId, Admitted)> {
        let time_of = |run| {
            let planned = self.plan.run(run).expect("the plan has every table's runs");
            fleet.time_for(costs.estimate(Class::of(&planned).within(self.sweep, &self.spec, run)))
        };
        Some((self.sweep, self.rotation.as_mut()?.take_admission(time_of)?))
    }

    /// About how many untouched runs may yet be leased.
    pub(super) fn runs_to_come(&self) -> u64 {
        if self.rotation.as_ref().is_none_or(Rotation::has_more) { self.untouched_count } else { 0 }
    }

    /// Jobs that lack a result, leased or not.
    pub(super) fn open_jobs(&self) -> u64 {
        self.runs_to_come() + self.progress.len() as u64
    }

    /// Whether some job is neither settled nor parked.
    pub(super) fn has_work(&self) -> bool {
        self.runs_to_come() > 0 || self.progress.keys().any(|job| !self.parked.contains(job))
    }

    /// About how many jobs wait for a lease.
    pub(super) fn waiting_jobs(&self) -> usize {
        self.runs_to_come() as usize + self.urgent.len() + self.wide.len() + self.later.len()
    }

    pub(super) fn progress(&self, job: Job) -> Option<&JobProgress> {
        self.progress.get(&job)
    }

    /// Every lease on its jobs.
    pub(super) fn leased(&self) -> impl Iterator<Item = (WorkerKey, Job)> {
        self.progress
            .iter()
            .flat_map(|(&job, progress)| progress.holders.iter().map(move |&worker| (worker, job)))
    }

    /// The job's progress, which is created if the job is an untouched run. It is `None` if the job needs no
    /// result.
    pub(super) fn touch(&mut self, job: Job) -> Option<&mut JobProgress> {
        if !job.is_audit() && self.untouched.get_mut(job.run as usize).is_some_and(std::mem::take) {
            self.untouched_count -= 1;
            self.rotation.iter_mut().for_each(|rotation| rotation.note_start(job.run, &self.untouched));
            self.begin(job);
        }
        self.progress.get_mut(&job)
    }

    /// Records that a job needs a result.
    pub(super) fn begin(&mut self, job: Job) -> Option<&mut JobProgress> {
        let class = self.class(job.run).map(|class| if job.is_audit() { class.alone() } else { class })?;
        let queued_at = self.time_short_of_workers;
        Some(self.progress.entry(job).or_insert_with(|| JobProgress {
            class,
            queued_at,
            ..JobProgress::default()
        }))
    }

    /// Whether `run` lacks a verdict, has shown no sign of failing, and will need an audit that has not begun.
    pub(super) fn may_audit_early(&self, run: u64) -> bool {
        let job = Job::run(self.sweep, run);
        let audit = Job::audit(self.sweep, run);
        let is_untouched = || self.untouched.get(run as usize) == Some(&true);
        (self.is_audited)(run)
            && self.progress(audit).is_none()
            && !self.failing.contains(&run)
            && (self.progress(job).is_some() || is_untouched())
    }

    /// Queues a run's audit, preferably for another machine than `author`'s. An early audit that has begun
    /// continues.
    pub(super) fn audit(&mut self, run: u64, author: WorkerLocation, costs: &Costs) {
        let job = Job::audit(self.sweep, run);
        let has_begun = self.progress(job).is_some();
        if let Some(progress) = self.begin(job) {
            progress.author = Some(author);
            if !has_begun {
                self.make_urgent(job, costs);
            }
        }
    }

    /// Stops waiting for a first slot, and returns how many jobs could take one now.
    pub(super) fn end_wait(&mut self) -> u64 {
        self.waiting_since = None;
        self.rotation.as_ref().map_or(self.open_jobs(), Rotation::available)
    }

    /// Marks a job as having its result.
    pub(super) fn settle(&mut self, job: Job) -> Option<JobProgress> {
        self.touch(job)?;
        self.rotation.iter_mut().for_each(Rotation::note_end);
        self.progress.remove(&job)
    }

    /// Puts a job ahead of the untouched runs, if it is needed.
    pub(super) fn make_urgent(&mut self, job: Job, costs: &Costs) {
        match self.touch(job).map(|progress| costs.estimate(progress.class).shards) {
            Some(0) => self.urgent.push_back(job),
            Some(_) => self.wide.push_back(job),
            None => {}
        }
    }

    /// The cost of the first job that waits for further cores, and how many do.
    pub(super) fn waiting_for_cores(&self, costs: &Costs) -> Option<(Cost, usize)> {
        let begun = self.wide.iter().filter_map(|&job| self.awaiting_a_lease(job));
        let untouched = self.queues.iter().map(|queue| (queue.cost, queue.runs.len()));
        let all = begun.map(|progress| (costs.estimate(progress.class), 1)).chain(untouched);
        all.filter(|(cost, _)| cost.shards > 0).reduce(|(first, count), (_, more)| (first, count + more))
    }

    /// The expected time of the jobs that wait, unless some run's cost is unknown.
    pub(super) fn known_time_left(&self, costs: &Costs) -> Option<Duration> {
        let begun =
            self.wide.iter().filter_map(|&job| costs.estimate(self.awaiting_a_lease(job)?.class).time);
        let is_known = self.queues.iter().all(|queue| queue.cost.time.is_some());
        is_known.then(|| begun.fold(self.untouched_time, Duration::saturating_add))
    }

    /// Queues a run that was handed back after this `time`, if it is needed.
    pub(super) fn postpone(&mut self, job: Job, time: Duration) {
        let Some(progress) = self.touch(job) else { return };
        progress.postponed_after = Some(time);
        self.later.count_new_run(time);
        self.later.push(job.run, (), time);
        self.rotation.iter_mut().for_each(Rotation::note_end);
    }

    /// Whether a run may be handed back. That only pays while there are others to go before it.
    pub(super) fn has_room_in_queue(&self) -> bool {
        self.runs_to_come() > 0 && !self.is_queue_overdue
    }

    /// Whether the runs that were handed back go before the untouched ones.
    fn is_queues_turn(&self) -> bool {
        !self.has_room_in_queue() || self.later.is_due()
    }

    /// Takes the next of those, if it is their turn and it `suits` the worker in question.
    fn take_postponed(&mut self, suits: impl Fn(&JobProgress) -> bool) -> Option<Job> {
        while self.is_queues_turn() {
            let job = Job::run(self.sweep, self.later.first()?);
            let is_suitable = self.awaiting_a_lease(job).map(&suits);
            if is_suitable == Some(false) {
                break;
            }
            let (.., estimate) = self.later.pop()?;
            self.progress.entry(job).and_modify(|progress| progress.estimate = Some(estimate));
            if is_suitable.is_some() {
                return Some(job);
            }
        }
        None
    }

    /// Refreshes the estimates and the order, and returns the expected time of the waiting runs of known cost.
    pub(super) fn reorder(&mut self, costs: &Costs) -> Duration {
        let untouched =
            if self.rotation.is_some() { self.time_rotation(costs) } else { self.sort_classes(costs) };
        self.untouched_time = self.untouched_time.saturating_add(self.later.work());
        untouched + self.later.work()
    }

    fn sort_classes(&mut self, costs: &Costs) -> Duration {
        self.queues.retain(|queue| !queue.runs.is_empty());
        self.queues.iter_mut().for_each(|queue| queue.cost = costs.estimate(queue.class));
        self.queues.sort_by_key(|queue| {
            (
                queue.class.is_first,
                queue.cost.shards > 0,
                queue.cost.time.unwrap_or(Duration::MAX),
                queue.class.size,
            )
        });
        // The runs that are not sorted yet are taken to be like the others.
        let sorted: usize = self.queues.iter().map(|queue| queue.runs.len()).sum();
        let scale = (self.untouched_count as f64 / sorted.max(1) as f64).max(1.0);
        let total = |if_unknown| {
            let times = self
                .queues
                .iter()
                .map(|queue| queue.cost.time.unwrap_or(if_unknown) * queue.runs.len() as u32);
            times.sum::<Duration>().mul_f64(scale)
        };
        self.untouched_time = total(Duration::from_secs(1));
        total(Duration::ZERO)
    }

    /// Like [`reorder`](Self::reorder), for a sweep whose order is fixed. It goes by a few evenly spaced runs.
    fn time_rotation(&mut self, costs: &Costs) -> Duration {
        const SAMPLES: u64 = 8;
        let classes = (0..SAMPLES).filter_map(|index| self.class(self.plan.len() * index / SAMPLES));
        let times = Vec::from_iter(classes.map(|class| costs.estimate(class).time));
        let scale = self.runs_to_come() as f64 / SAMPLES as f64;
        let total =
            |if_unknown| times.iter().map(|time| time.unwrap_or(if_unknown)).sum::<Duration>().mul_f64(scale);
        self.untouched_time = total(Duration::from_secs(1));
        total(Duration::ZERO)
    }

    /// The rotation's next run, if its cost `fits` the worker in question. No other may pass it.
    fn next_in_rotation(&self, costs: &Costs, fits: impl Fn(Cost) -> bool) -> Option<Job> {
        let run = self.rotation.as_ref()?.next_run()?;
        fits(costs.estimate(self.class(run)?)).then_some(Job::run(self.sweep, run))
    }

    /// Takes the next job that `suits` the worker in question. If that `wants_short` runs, it gets those that would go last.
    pub(super) fn take_next(
        &mut self,
        costs: &Costs,
        wants_short: bool,
        suits: impl Fn(&JobProgress, Cost) -> bool,
    ) -> Option<Job> {
        let is_suitable = |progress: &JobProgress| suits(progress, costs.estimate(progress.class));
        let urgent = self
            .take_urgent(|it| &mut it.wide, WIDE_LOOKAHEAD, is_suitable)
            .or_else(|| self.take_urgent(|it| &mut it.urgent, URGENT_LOOKAHEAD, is_suitable));
        urgent.or_else(|| {
            let fits = |cost| suits(&JobProgress::default(), cost);
            if let job @ Some(_) = self.take_postponed(is_suitable) {
                return job;
            }
            let job = self.next_in_rotation(costs, fits).or_else(|| self.take_untouched(wants_short, fits));
            if !self.is_sorted() && self.queues.iter().all(|queue| queue.runs.is_empty()) {
                self.sort_some();
                self.reorder(costs);
            }
            job
        })
    }

    /// Whether [`take_next`](Self::take_next) would find a job.
    pub(super) fn has_next(&self, costs: &Costs, suits: impl Fn(&JobProgress, Cost) -> bool) -> bool {
        let urgent = self
            .urgent
            .iter()
            .take(URGENT_LOOKAHEAD)
            .chain(self.wide.iter().take(WIDE_LOOKAHEAD))
            .filter_map(|&job| self.awaiting_a_lease(job));
        let mut queues =
            self.queues.iter().filter(|queue| self.untouched_count > 0 && !queue.runs.is_empty());
        let postponed = self.later.first().filter(|_| self.is_queues_turn());
        let postponed = postponed.and_then(|run| self.awaiting_a_lease(Job::run(self.sweep, run)));
        urgent.chain(postponed).any(|progress| suits(progress, costs.estimate(progress.class)))
            || queues.any(|queue| suits(&JobProgress::default(), queue.cost))
            || self.next_in_rotation(costs, |cost| suits(&JobProgress::default(), cost)).is_some()
    }

    /// The class of each retry and audit that no worker holds.
    pub(super) fn classes_awaiting_leases(&self) -> impl Iterator<Item = Class> {
        let waiting = self.urgent.iter().chain(&self.wide).filter_map(|&job| self.awaiting_a_lease(job));
        waiting.filter(|progress| progress.holders.is_empty()).map(|progress| progress.class)
    }

    fn awaiting_a_lease(&self, job: Job) -> Option<&JobProgress> {
        let needs_one = |it: &&JobProgress| it.holders.is_empty() || it.is_written_off && !it.pass_discarded;
        self.progress.get(&job).filter(needs_one).filter(|_| !self.parked.contains(&job))
    }

    /// Takes the first job that `suits` the worker in question, from one of the urgent queues.
    fn take_urgent(
        &mut self,
        queue: fn(&mut Self) -> &mut VecDeque<Job>,
        lookahead: usize,
        suits: impl Fn(&JobProgress) -> bool,
    ) -> Option<Job> {
        let mut index = 0;
        while let Some(&job) = queue(self).get(index).filter(|_| index < lookahead) {
            match self.awaiting_a_lease(job) {
                Some(progress) if suits(progress) => return queue(self).remove(index),
                Some(_) => index += 1,
                None => drop(queue(self).remove(index)),
            }
        }
        None
    }

    /// Takes the first untouched run whose cost `fits` the worker in question.
    fn take_untouched(&mut self, wants_short: bool, fits: impl Fn(Cost) -> bool) -> Option<Job> {
        loop {
            let mut candidates =
                self.queues.iter_mut().rev().filter(|queue| !queue.runs.is_empty() && fits(queue.cost));
            let first = candidates.next()?;
            let queue = if wants_short {
                // One that is too short to be timed would not show how slow the worker is.
                let is_timed =
                    |queue: &&mut ClassQueue| queue.cost.time.is_none_or(|time| time > TIMED_RUN_MIN);
                let is_first = first.class.is_first;
                candidates.filter(|queue| queue.class.is_first == is_first).rfind(is_timed).unwrap_or(first)
            } else if first.cost.time.is_some() {
                first
            } else {
                // Unknown families take turns, so that a small one of long runs is not left until last.
                let is_first = first.class.is_first;
                let unknown = candidates
                    .take_while(|queue| queue.cost.time.is_none() && queue.class.is_first == is_first);
                least_explored(std::iter::once(first).chain(unknown).collect())
            };
            let run = queue.runs.pop_front().expect("empty queues were filtered out");
            if self.untouched[run as usize] {
                queue.taken += 1;
                return Some(Job::run(self.sweep, run.into()));
            }
        }
    }
}

/// The largest class of the family from which the fewest runs have been taken.
fn least_explored(queues: Vec<&mut ClassQueue>) -> &mut ClassQueue {
    let mut taken = HashMap::<u64, u64>::new();
    for queue in &queues {
        *taken.entry(queue.class.family).or_default() += queue.taken;
    }
    let rank = |queue: &&mut ClassQueue| (taken[&queue.class.family], Reverse(queue.class.size));
    queues.into_iter().min_by_key(rank).expect("there is at least one queue")
}
