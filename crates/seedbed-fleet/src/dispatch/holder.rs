//! One worker as the leader sees it: its size, its leases and its record.
//!
//! A worker starts leases in order, so the leader takes as many of them to be running as its cores hold, and times
//! each from the moment that it joined those. Only the leader's own monotonic clock is involved.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::backlog::JobProgress;
use super::bench::Bench;
use super::costs::{Class, Cost, Costs, TIMED_RUN_MIN};
use super::location::WorkerLocation;
use crate::ledger::SweepId;
use crate::protocol::work::{Job, Join};

/// The most work queued behind each slot: enough to keep it busy through a failover.
pub(super) const QUEUE_TIME_MAX: Duration = Duration::from_secs(2);
const LEASES_PER_SLOT_MAX: usize = 512;
/// About how many leases a whole fleet may have queued. A new leader must take in each of them, and no leader could save
/// more verdicts in [`QUEUE_TIME_MAX`].
pub(super) const FLEET_QUEUE_MAX: usize = 100_000;
/// A slot starts its build again whenever the sweep changes, which costs as much as several short runs. So a queue takes this
/// much of one sweep's work for each slot, before it takes another's.
const STREAK_TIME: Duration = Duration::from_millis(200);
/// A run of unknown cost counts as a straggler after this long.
const STRAGGLER_TIME_UNKNOWN: Duration = Duration::from_secs(20);
/// How late a run must be to count as a straggler. It allows for downloading the build.
const STRAGGLER_MARGIN: Duration = Duration::from_secs(2);
const STRAGGLER_GROWTH: u32 = 16;
const GROWTH_FOR_A_DEAD_COPY: u32 = 4;
/// A run that has taken this long is expected to take much longer.
const LONG_AFTER: Duration = Duration::from_secs(1);
/// A worker's pace is measured over this long a time with a queue.
const PACE_TIME: Duration = Duration::from_secs(1);
/// Estimates are of processor time, so a sound worker may be this many times slower.
const PACE_TOLERANCE: f64 = 2.0;
/// The weight of the latest run in a worker's slowness.
const SLOWNESS_GAIN: f64 = 0.3;
const SLOWNESS_MAX: f64 = 100.0;
/// A worker should finish something this often, or nobody can tell whether it is slow.
const PROOF_INTERVAL: Duration = Duration::from_secs(10);
/// While slots are idle, a third copy waits only as long as the second did, and each further one this many times longer.
const IDLE_GROWTH: u32 = 4;

/// A lease.
#[derive(Clone, Copy)]
pub(super) struct HeldLease {
    pub(super) job: Job,
    pub(super) class: Class,
    /// As estimated when it was granted.
    pub(super) cost: Cost,
    /// When it was granted, or, once it is running, when it started.
    pub(super) since: Instant,
    /// How long it had run by then, as its worker said when it joined.
    pub(super) head_start: Duration,
}

impl HeldLease {
    /// How much of a slot's near future it takes. A long run fills one slot, and so do many short ones
    /// together, which makes sweeps of either kind comparable.
    pub(super) fn weight(&self) -> Duration {
        self.cost.time.map_or(QUEUE_TIME_MAX, |time| time.min(QUEUE_TIME_MAX)) * self.cost.cores() as u32
    }

    /// How long a running lease has run, also under earlier leaders.
    pub(super) fn age(&self, now: Instant) -> Duration {
        (now - self.since).saturating_add(self.head_start)
    }

    /// Whether a running lease may keep its slot for a long time yet.
    pub(super) fn is_long(&self, now: Instant) -> bool {
        now - self.since > LONG_AFTER || self.cost.time.is_some_and(|time| time > QUEUE_TIME_MAX)
    }

    /// Whether, by the latest estimate, one more copy might finish first. That is so if it is late, or if its
    /// worker's `handicap`, which is how many times slower it is than an idle one, will make it late enough. Each
    /// further copy waits much longer, since by then the run itself is the likelier cause. It waits less if it `is_urged`:
    /// this is the latest copy, and a slot is idle.
    pub(super) fn straggles(
        &self,
        progress: &JobProgress,
        handicap: f64,
        is_urged: bool,
        costs: &Costs,
        now: Instant,
    ) -> bool {
        let (time, elapsed) = (costs.estimate(self.class).time, now - self.since);
        let would_be_overtaken =
            |time: Duration| time.mul_f64(handicap) > elapsed + time + time / 2 + STRAGGLER_MARGIN;
        let time_limit = time.map_or(STRAGGLER_TIME_UNKNOWN, overdue_after);
        let copies = progress.holders.len() as u32 - 1;
        let growth = match is_urged {
            true => IDLE_GROWTH.saturating_pow(copies.saturating_sub(1)),
            false => STRAGGLER_GROWTH.saturating_pow(copies),
        };
        let growth = growth.saturating_mul(GROWTH_FOR_A_DEAD_COPY.saturating_pow(progress.dead_copies));
        (growth == 1 && time.is_some_and(would_be_overtaken)) || elapsed > time_limit.saturating_mul(growth)
    }

    /// The time that a running lease still needs. One that is late is expected to be as late again.
    fn remaining(&self, now: Instant) -> Duration {
        self.cost.time.map_or(QUEUE_TIME_MAX, |time| time.abs_diff(now - self.since).min(QUEUE_TIME_MAX))
            * self.cost.cores() as u32
    }
}

/// How long a run that is expected to take `time` may take without being late.
fn overdue_after(time: Duration) -> Duration {
    time + time / 4 + STRAGGLER_MARGIN
}

/// A lease that has ended.
pub(super) struct Removed {
    pub(super) held: HeldLease,
    /// How much of a core's time it has had, if it was running.
    pub(super) used: Option<Duration>,
    /// The queued jobs that have started on its cores.
    pub(super) successors: Vec<Job>,
}

pub(super) struct LeaseHolder {
    pub(super) location: WorkerLocation,
    pub(super) slots: usize,
    pub(super) memory: u64,
    pub(super) running: Vec<HeldLease>,
    /// The cores of those.
    cores_in_use: usize,
    pub(super) queued: VecDeque<HeldLease>,
    /// How many times their estimates its recent runs took.
    pub(super) slowness: f64,
    /// Whether that is far more than on other workers.
    pub(super) is_slow: bool,
    /// When it last finished a job.
    finished_at: Option<Instant>,
    /// How many of its running leases were stragglers when it was last inspected.
    pub(super) stragglers: usize,
    /// When it last went from having a spare slot in use to having none.
    shared_until: Option<Instant>,
    queued_weight: Duration,
    /// The part of the usual queue that it gets through in the usual time. It is less than 1 on a starved machine.
    pub(super) pace: f64,
    /// Since when it has had a queue, and the expected time of the runs that it has finished since.
    pacing: Option<(Instant, Duration)>,
    /// How many leases each sweep has in the queue, if it has any.
    queued_by_sweep: BTreeMap<SweepId, usize>,
    /// The sweep whose short runs it has queued last, and the weight of those in a row.
    streak: Option<(SweepId, Duration)>,
    /// Whether its latest report was of an unfinished attempt.
    failed_last_job: bool,
    /// For runs that died here, and that others finished.
    bench: Bench,
    /// For its own faults, such as a build that it cannot store or start. Other sweeps' builds may do well here.
    sweep_benches: BTreeMap<SweepId, Bench>,
    /// A sweep whose next run does not fit in its memory yet. It takes no other's runs meanwhile.
    pub(super) reserved_for: Option<SweepId>,
    /// Whether it is finishing what it has, and takes nothing new.
    pub(super) is_draining: bool,
}

impl LeaseHolder {
    pub(super) fn new(join: &Join) -> LeaseHolder {
        LeaseHolder {
            location: WorkerLocation::named(&join.name()),
            slots: join.slots as usize,
            memory: join.memory,
            running: Vec::new(),
            cores_in_use: 0,
            queued: VecDeque::new(),
            slowness: 1.0,
            is_slow: false,
            finished_at: None,
            stragglers: 0,
            shared_until: None,
            queued_weight: Duration::ZERO,
            pace: 1.0,
            pacing: None,
            queued_by_sweep: BTreeMap::new(),
            streak: None,
            failed_last_job: false,
            bench: Bench::default(),
            sweep_benches: BTreeMap::new(),
            reserved_for: None,
            is_draining: false,
        }
    }

    /// Returns whether the lease starts at once.
    pub(super) fn add(&mut self, held: HeldLease) -> bool {
        let starts = self.would_start(held.cost);
        if starts {
            self.start(held);
        } else {
            self.queued_weight += held.weight();
            *self.queued_by_sweep.entry(held.job.sweep).or_default() += 1;
            self.queued.push_back(held);
            let earlier = self.streak.filter(|&(sweep, _)| sweep == held.job.sweep);
            let weight = earlier.map_or(Duration::ZERO, |(_, weight)| weight) + held.weight();
            let goes_on = held.weight() < STREAK_TIME / 2
                && weight < (STREAK_TIME * self.slots as u32).mul_f64(self.pace);
            self.streak = goes_on.then_some((held.job.sweep, weight));
        }
        starts
    }

    fn start(&mut self, held: HeldLease) {
        self.cores_in_use += held.cost.cores();
        self.running.push(held);
    }

    fn free_cores(&self) -> usize {
        self.slots.saturating_sub(self.cores_in_use)
    }

    /// The cores that a new lease could have at once. Those that a queued one is gathering are not free for it.
    pub(super) fn open_cores(&self) -> usize {
        if self.queued.is_empty() { self.free_cores() } else { 0 }
    }

    /// Whether a lease of this cost would not have to queue.
    pub(super) fn would_start(&self, cost: Cost) -> bool {
        cost.cores().min(self.slots).max(1) <= self.open_cores()
    }

    /// Starts the queued leases for which there are cores, and returns their jobs.
    fn advance(&mut self, now: Instant) -> Vec<Job> {
        let mut started = Vec::new();
        while self.queued.front().is_some_and(|next| next.cost.cores() <= self.free_cores()) {
            let next = self.dequeue(0).expect("the queue has a first lease");
            self.start(HeldLease { since: now, ..next });
            started.push(next.job);
        }
        started
    }

    /// Replaces a running lease with one of the same job, and returns the jobs that start as a result.
    pub(super) fn revise(&mut self, new: HeldLease, now: Instant) -> Vec<Job> {
        let held = self.running.iter_mut().find(|held| held.job == new.job).expect("the job runs here");
        self.cores_in_use = self.cores_in_use - held.cost.cores() + new.cost.cores();
        *held = new;
        self.advance(now)
    }

    /// Its lease on a job, running or queued.
    pub(super) fn lease_on(&self, job: Job) -> Option<&HeldLease> {
        self.running.iter().chain(&self.queued).find(|held| held.job == job)
    }

    pub(super) fn remove(&mut self, job: Job, now: Instant) -> Option<Removed> {
        let Some(index) = self.running.iter().position(|held| held.job == job) else {
            // Queues are taken back from their ends, and may be long.
            let last = self.queued.back().filter(|held| held.job == job).map(|_| self.queued.len() - 1);
            let held = self.dequeue(last.or_else(|| self.queued.iter().position(|held| held.job == job))?)?;
            return Some(Removed { held, used: None, successors: self.advance(now) });
        };
        let used = self.time_used(self.running[index], now);
        if self.spare_slots_in_use() > 0 {
            self.shared_until = Some(now);
        }
        self.cores_in_use -= self.running[index].cost.cores();
        let successors = self.advance(now);
        Some(Removed { held: self.running.swap_remove(index), used: Some(used), successors })
    }

    /// Notes how long its attempts had run when it joined.
    pub(super) fn note_ages(&mut self, ages: &[(Job, Duration)], now: Instant) {
        let ages = BTreeMap::from_iter(ages.iter().copied());
        for held in self.running.iter_mut().chain(&mut self.queued) {
            held.head_start =
                ages.get(&held.job).map_or(Duration::ZERO, |age| age.saturating_sub(now - held.since));
        }
    }

    /// Moves a queued lease to a spare slot.
    pub(super) fn start_in_spare_slot(&mut self, job: Job, now: Instant) {
        let index = self.queued.iter().rposition(|held| held.job == job);
        let held = index.and_then(|index| self.dequeue(index)).expect("the job is queued here");
        self.start(HeldLease { since: now, ..held });
    }

    /// The sweep from which it should queue more, whichever is next in line.
    pub(super) fn unfinished_streak(&self) -> Option<SweepId> {
        let last = self.queued.back()?.job.sweep;
        self.streak.map(|(sweep, _)| sweep).filter(|&sweep| sweep == last)
    }

    /// A sweep's first lease in the queue.
    pub(super) fn first_queued(&self, sweep: SweepId) -> Option<&HeldLease> {
        self.queued_by_sweep.get(&sweep)?;
        self.queued.iter().find(|held| held.job.sweep == sweep)
    }

    pub(super) fn spare_slots_in_use(&self) -> usize {
        self.cores_in_use.saturating_sub(self.slots)
    }

    /// A running lease as it would be had it shared no core. Sharing is taken to have halved its speed throughout.
    pub(super) fn allowing_for_sharing(&self, held: HeldLease, now: Instant) -> HeldLease {
        let until = if self.spare_slots_in_use() > 0 { Some(now) } else { self.shared_until };
        HeldLease {
            since: held.since
                + until.map_or(Duration::ZERO, |until| until.saturating_duration_since(held.since) / 2),
            ..held
        }
    }

    /// How much of a core's time a running lease has had.
    fn time_used(&self, held: HeldLease, now: Instant) -> Duration {
        now - self.allowing_for_sharing(held, now).since
    }

    /// Whether every ordinary slot is taken, and some spare one is not.
    pub(super) fn has_spare_slot(&self, now: Instant) -> bool {
        let is_sound = self.takes_leases(now) && !self.bench.is_on_trial();
        is_sound && self.open_cores() == 0 && self.cores_in_use < 2 * self.slots
    }

    /// The memory that its running leases are expected to leave.
    pub(super) fn free_memory(&self) -> u64 {
        self.running.iter().map(|held| held.cost.memory).fold(self.memory, u64::saturating_sub)
    }

    /// How many attempts of this cost its free slots and memory would hold.
    pub(super) fn free_slots_for(&self, cost: Cost) -> usize {
        let slots = self.open_cores();
        if slots == 0 || !self.may_try(cost) {
            return 0;
        }
        // One that seems too large runs alone.
        ((self.free_memory() / cost.memory.max(1)) as usize).clamp(self.running.is_empty().into(), slots)
    }

    /// Compares the time that a running job has taken with its estimate.
    pub(super) fn learn_slowness(&mut self, job: Job, costs: &Costs, now: Instant) {
        if let Some(held) = self.running.iter().find(|held| held.job == job && held.cost.shards == 0)
            && let Some(time) = costs.estimate(held.class).time.filter(|&time| time > TIMED_RUN_MIN)
        {
            // Downloading its build makes no worker slow.
            let used = self.time_used(*held, now);
            let taken = used.saturating_sub(STRAGGLER_MARGIN).max(used.min(time));
            let slowness = taken.div_duration_f64(time).clamp(0.1, SLOWNESS_MAX);
            self.slowness += (slowness - self.slowness) * SLOWNESS_GAIN;
        }
        self.finished_at = Some(now);
    }

    /// Learns from the attempts that have become overdue since it last finished a job, among those whose jobs `count`.
    pub(super) fn learn_from_overdue(&mut self, count: impl Fn(Job) -> bool, costs: &Costs, now: Instant) {
        for index in 0..self.running.len() {
            let held = self.running[index];
            if now - held.since > STRAGGLER_MARGIN
                && let Some(time) = costs.estimate(held.class).time
                && let due = self.allowing_for_sharing(held, now).since + overdue_after(time)
                && due < now
                && self.finished_at < Some(due)
                && count(held.job)
            {
                self.learn_from_unfinished(held, time, now);
            }
        }
    }

    /// Learns from its attempt at a job that has taken another worker this `time`.
    pub(super) fn learn_from_overtaken(&mut self, job: Job, time: Duration, now: Instant) {
        if let Some(&held) = self.running.iter().find(|held| held.job == job) {
            self.learn_from_unfinished(held, time, now);
        }
    }

    /// An attempt that should take `time` and has not finished shows only the least that its slowness can be.
    fn learn_from_unfinished(&mut self, held: HeldLease, time: Duration, now: Instant) {
        let taken = self.time_used(held, now).saturating_sub(STRAGGLER_MARGIN);
        self.slowness = taken.div_duration_f64(time.max(TIMED_RUN_MIN)).clamp(self.slowness, SLOWNESS_MAX);
    }

    /// Whether its next run should be a short one, since its last free slot is the only chance to learn soon whether it is slow.
    pub(super) fn wants_a_short_run(&self, now: Instant) -> bool {
        let is_long = |held: &HeldLease| held.cost.time.is_none_or(|time| time > PROOF_INTERVAL);
        self.slots > 1
            && self.running.len() + 1 == self.slots
            && self.finished_at.is_none_or(|time| now - time > PROOF_INTERVAL)
            && self.running.iter().all(is_long)
    }

    /// How many times over it is four times slower than it should be, by its long runs or its short ones.
    pub(super) fn lag(&self) -> u32 {
        self.slowness.max(self.pace.recip()).log(4.0) as u32
    }

    /// Counts a running job that has finished towards its pace. Unlike its slowness, that covers short runs too.
    pub(super) fn learn_pace(&mut self, job: Job, now: Instant) {
        let held = self.running.iter().find(|held| held.job == job);
        let Some(time) = held.and_then(|held| held.cost.time).filter(|_| !self.queued.is_empty()) else {
            self.pacing = None;
            return;
        };
        let (since, done) = self.pacing.map_or((now, Duration::ZERO), |(since, done)| (since, done + time));
        self.pacing = Some((since, done));
        if now - since >= PACE_TIME {
            // A slot that one run has had all along says nothing.
            let slots = self
                .running
                .iter()
                .filter(|held| held.since > since || held.job == job)
                .count()
                .min(self.slots);
            self.pace = (PACE_TOLERANCE * done.div_duration_f64(now - since) / slots as f64).min(1.0);
            self.pacing = Some((now, Duration::ZERO));
        }
    }

    /// The most work that it should have queued.
    pub(super) fn queue_room(&self) -> Duration {
        (QUEUE_TIME_MAX * self.slots as u32).mul_f64(self.pace)
    }

    /// Whether it has turned out far too slow for its queue.
    pub(super) fn is_overloaded(&self) -> bool {
        self.pace < 1.0 && self.queued.len() > self.slots && self.queued_weight > self.queue_room() * 2
    }

    fn dequeue(&mut self, index: usize) -> Option<HeldLease> {
        let held = self.queued.remove(index)?;
        self.queued_weight -= held.weight();
        let count = self.queued_by_sweep.get_mut(&held.job.sweep).expect("each queued lease is counted");
        *count -= 1;
        if *count == 0 {
            self.queued_by_sweep.remove(&held.job.sweep);
        }
        Some(held)
    }

    pub(super) fn jobs(&self) -> impl Iterator<Item = Job> {
        self.running.iter().chain(&self.queued).map(|held| held.job)
    }

    /// The sweeps of its leases, whose builds it has. Some may come twice.
    pub(super) fn sweeps(&self) -> impl Iterator<Item = SweepId> {
        self.running.iter().map(|held| held.job.sweep).chain(self.queued_by_sweep.keys().copied())
    }

    /// Whether a lease would start at once. A worker back from the bench gets one at a time.
    pub(super) fn has_free_slot(&self, now: Instant) -> bool {
        self.takes_leases(now)
            && self.open_cores() > 0
            && (self.running.is_empty() || !self.bench.is_on_trial())
    }

    /// Whether its slots would run dry within `horizon`, and it may queue more in a fleet of `fleet_slots`.
    pub(super) fn runs_dry_within(&self, horizon: Duration, fleet_slots: usize, now: Instant) -> bool {
        let leases_per_slot = FLEET_QUEUE_MAX.div_ceil(fleet_slots.max(1)).min(LEASES_PER_SLOT_MAX);
        let work = self.queued_weight + self.running.iter().map(|held| held.remaining(now)).sum::<Duration>();
        !self.failed_last_job
            && !self.is_draining
            && self.queued.len() < self.slots * leases_per_slot
            && (work < (horizon * self.slots as u32).mul_f64(self.pace)
                // With no queue, its pace would never be measured again.
                || self.queued.is_empty() && work < horizon * self.slots as u32)
    }

    /// Whether it may ever try an attempt of this cost. A mere estimate may be wrong.
    pub(super) fn may_try(&self, cost: Cost) -> bool {
        cost.memory_min <= self.memory
    }

    /// Whether the cores of an attempt of this cost fit beside those of its other long runs. One that needs more than it has runs alone.
    pub(super) fn has_cores_for(&self, cost: Cost) -> bool {
        let cores = |cost: Cost| if cost.shards > 0 { cost.cores() } else { 0 };
        let reserved = || self.running.iter().chain(&self.queued).map(|held| cores(held.cost)).sum::<usize>();
        cost.shards == 0 || reserved() + cores(cost).min(self.slots) <= self.slots
    }

    /// The cost with as many of its further cores as can be kept here.
    pub(super) fn narrowed(&self, cost: Cost) -> Cost {
        let most = if self.has_cores_for(cost) { self.slots.saturating_sub(1) } else { 0 };
        Cost { shards: usize::from(cost.shards).min(most) as u16, ..cost }
    }

    /// Whether an attempt of this cost fits in memory beside the largest of those that it might run with.
    pub(super) fn has_room_for(&self, cost: Cost) -> bool {
        let neighbours = self.running.iter().chain(self.queued.iter().rev().take(self.slots));
        let sizes = neighbours.map(|held| held.cost.memory);
        // Memory is seldom short, and then no sorting is needed to tell.
        let largest = sizes.clone().fold(cost.memory, u64::max);
        if largest.saturating_mul(self.slots as u64) <= self.memory {
            return true;
        }
        let mut sizes: Vec<u64> = sizes.collect();
        sizes.sort_unstable();
        let beside = sizes.into_iter().rev().take(self.slots - 1).fold(0, u64::saturating_add);
        beside == 0 || beside.saturating_add(cost.memory) <= self.memory
    }

    /// How well it suits a job with this history, as a value to compare with other workers'.
    pub(super) fn fitness(&self, progress: &JobProgress, cost: Cost) -> Fitness {
        let (here, author, failed_on) = (self.location, progress.author, &progress.failed_on);
        [
            !progress.keeps_being_lost_on(here),
            progress.assignee.is_none_or(|assignee| assignee.machine == here.machine),
            self.memory >= progress.memory.unwrap_or(cost.memory),
            // An audit that dies elsewhere is tried there again. Beside its author it would match, and prove nothing.
            author.is_none_or(|author| author.machine != here.machine),
            author.is_none_or(|author| author.worker != here.worker),
            failed_on.iter().all(|location| location.worker != here.worker),
            // Broken workers fail quickly and so are often free. Left alone they would take every try.
            failed_on.is_empty() || !self.failed_last_job,
            failed_on.iter().all(|location| location.machine != here.machine),
            self.slots > cost.shards.into(),
            progress.assignee.is_none_or(|assignee| assignee == here),
        ]
    }

    pub(super) fn takes_leases(&self, now: Instant) -> bool {
        !self.is_draining && !self.bench.holds(now)
    }

    /// Whether it would take one of this sweep's jobs once it had a free slot.
    pub(super) fn serves(&self, sweep: SweepId, now: Instant) -> bool {
        self.takes_leases(now) && self.sweep_benches.get(&sweep).is_none_or(|bench| !bench.holds(now))
    }

    /// Whether it serves this sweep, or is benched and may well do so afterwards.
    pub(super) fn may_yet_serve(&self, sweep: SweepId, now: Instant) -> bool {
        let mut benches = self.sweep_benches.get(&sweep).into_iter().chain([&self.bench]);
        !self.is_draining && !benches.any(|bench| bench.holds(now) && bench.is_hopeless())
    }

    /// Whether it may be given one more of this sweep's jobs now.
    pub(super) fn welcomes(&self, sweep: SweepId, now: Instant) -> bool {
        let is_on_trial = self.sweep_benches.get(&sweep).is_some_and(Bench::is_on_trial);
        self.serves(sweep, now)
            && self.reserved_for.is_none_or(|reserved| reserved == sweep)
            && !(is_on_trial && self.jobs().any(|job| job.sweep == sweep))
    }

    /// The sweeps from which it is benched for faults of its own.
    pub(super) fn benched_from(&self, now: Instant) -> impl Iterator<Item = SweepId> {
        self.sweep_benches.iter().filter(move |(_, bench)| bench.holds(now)).map(|(&sweep, _)| sweep)
    }

    /// Whether it is benched, even if only from one sweep.
    pub(super) fn is_benched(&self, now: Instant) -> bool {
        self.sweep_benches.values().chain([&self.bench]).any(|bench| bench.holds(now))
    }

    pub(super) fn note_finished(&mut self, sweep: SweepId) {
        self.failed_last_job = false;
        self.bench = Bench::default();
        self.forget(sweep);
    }

    /// Drops its record with a sweep.
    pub(super) fn forget(&mut self, sweep: SweepId) {
        self.sweep_benches.remove(&sweep);
    }

    /// Records an unfinished attempt. The worker gets a strike at once if `was_its_fault` is set, or if it has just
    /// been benched and another worker could do its work. Otherwise it gets one only when another worker finishes the
    /// same job.
    pub(super) fn note_unfinished(
        &mut self,
        sweep: SweepId,
        was_its_fault: bool,
        is_alone: bool,
        now: Instant,
    ) {
        self.failed_last_job = true;
        if was_its_fault {
            self.sweep_benches.entry(sweep).or_default().strike(now);
        } else if self.bench.is_on_trial() && !is_alone {
            self.strike(now);
        }
    }

    /// Records that another worker has finished a job which died here, unless this one has finished something since.
    pub(super) fn strike(&mut self, now: Instant) {
        if self.failed_last_job {
            self.bench.strike(now);
        }
    }
}

/// The ways in which a worker suits a job, most important first, so that two of these compare in order.
pub(super) type Fitness = [bool; 10];
pub(super) const FITNESS_BEST: Fitness = [true; 10];
