//! A fleet in virtual time: workers that obey a real dispatcher, and runs whose costs are known.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use seedbed_format::{Coverage, Digest, Plan, Run, RunOutcome, Suite, Verdict};
use seedbed_runner::TRIES;

use crate::dispatch::line::Team;
use crate::dispatch::rotation::Rotation;
use crate::dispatch::{Backlog, Dispatcher, Grant, TICK, WorkerKey, WorkerLocation};
use crate::ledger::{Admitted, Pending, SweepId, SweepSpec};
use crate::protocol::work::{Job, Join};

/// Each way, between the leader and a worker.
const LATENCY: Duration = Duration::from_millis(10);
const SLOW_BUILD_TIME: Duration = Duration::from_secs(10);
pub const GIB: u64 = 1 << 30;

pub fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub fn plan(suite: &str) -> Plan {
    Suite::parse("suite", suite).unwrap().plan().clone()
}

/// The true cost of a run, which the dispatcher has to learn: it grows faster than `nodes`, and varies by
/// a fifth either way with the seed.
pub fn time_of(run: &Run) -> Duration {
    let typical = match run.scenario.as_str() {
        "storm" => 20.0,
        "long" => return secs(70.0 + 170.0 * fastrand::Rng::with_seed(run.seed).f64()),
        "tiny" => 0.002,
        "storm72" => 60.0,
        "dense" => 110.0,
        "stock" => (run.parameters["nodes"].parse::<f64>().unwrap() / 70.0).powf(1.25) * 2.2,
        "stand-in" => run.parameters["nodes"].parse::<f64>().unwrap() / 10.0,
        _ => (run.parameters["nodes"].parse::<f64>().unwrap() / 100.0).powf(1.3),
    };
    secs(typical * (0.8 + 0.4 * fastrand::Rng::with_seed(run.seed).f64()))
}

/// How long after its start a run asks for further cores.
const WISH_AFTER: Duration = Duration::from_secs(2);

/// The time for which a run asks for them. One large stock run in seven does so in vain.
fn wish_of(run: &Run) -> Option<Duration> {
    let time = time_of(run);
    match run.scenario.as_str() {
        "dense" => Some(time * 2),
        "stock" if time > secs(10.0) && run.seed.is_multiple_of(7) => Some(secs(80.0)),
        _ => None,
    }
}

fn memory_of(run: &Run) -> u64 {
    if run.scenario == "storm" { GIB } else { GIB / 16 }
}

#[derive(Clone, Copy)]
pub struct Kind {
    pub slots: u32,
    pub memory: u64,
    /// How many times longer its runs take.
    pub slowness: f64,
    /// Whether it fails every attempt at once, and blames the run.
    pub broken: bool,
}

pub const PLAIN: Kind = Kind { slots: 1, memory: 4 * GIB, slowness: 1.0, broken: false };

struct Worker {
    join: Join,
    kind: Kind,
    running: BTreeMap<Job, Attempt>,
    queued: VecDeque<Grant>,
    /// When each sweep's build arrives.
    builds: BTreeMap<SweepId, Duration>,
    updated_at: Duration,
    /// Counts its updates, each of which replaces the wake-up that the last one set.
    turn: u64,
}

/// In time on a core of its own.
struct Attempt {
    done: Duration,
    needed: Duration,
    since: Duration,
    /// The further cores that are kept for it, and whether it can use them.
    shards: u16,
    gains: bool,
}

impl Attempt {
    /// As the reference node's storm had it, on a busy machine.
    fn speed(&self) -> f64 {
        match self.shards {
            1.. if !self.gains => 1.0,
            0 => 1.0,
            1 => 1.4,
            _ => 2.3,
        }
    }
}

impl Worker {
    /// How many attempts there are for each core, which they share equally.
    fn sharing(&self) -> f64 {
        (self.cores() as f64 / f64::from(self.kind.slots)).max(1.0)
    }

    fn cores(&self) -> usize {
        self.running.values().map(|attempt| 1 + usize::from(attempt.shards)).sum()
    }

    /// The next job to start, by the real worker's rules.
    fn take_next(&mut self, time: Duration) -> Option<Grant> {
        let (running, slots) = (self.running.len(), self.kind.slots as usize);
        let is_ready = |grant: &Grant| self.builds[&grant.job.sweep] <= time;
        let at_once = self.queued.iter().position(|grant| grant.at_once && is_ready(grant));
        if let Some(next) = at_once.filter(|_| running < 2 * slots) {
            return self.queued.remove(next);
        }
        let fits = |&next: &usize| self.cores() + usize::from(self.queued[next].shards) < slots;
        let next = self.queued.iter().position(is_ready).filter(fits)?;
        self.queued.range_mut(..next).for_each(|overtaken| overtaken.at_once = true);
        self.queued.remove(next)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Tick,
    Order { worker: WorkerKey, cancel: Vec<Job>, lease: Vec<Grant> },
    Wake { worker: WorkerKey, turn: Option<u64> },
    Report { worker: WorkerKey, job: Job },
    Wish { worker: WorkerKey, job: Job, time: Duration },
    Keep { worker: WorkerKey, job: Job, shards: u16 },
}

/// One attempt, as it started.
pub struct Start {
    pub job: Job,
    pub worker: WorkerKey,
    pub machine: String,
    pub time: Duration,
    /// Including this attempt.
    pub memory_in_use: u64,
}

pub struct Model {
    pub dispatcher: Dispatcher,
    epoch: Instant,
    pub time: Duration,
    events: BinaryHeap<Reverse<(Duration, u64, Event)>>,
    events_made: u64,
    workers: BTreeMap<WorkerKey, Worker>,
    plans: BTreeMap<SweepId, Arc<Plan>>,
    teams: BTreeMap<SweepId, Team>,
    /// What the ledger would say is pending.
    needed: BTreeSet<Job>,
    /// That of the sweeps that are opened from now on.
    pub spec: SweepSpec,
    pub is_audited: fn(u64) -> bool,
    /// What the ledger would have of the sweeps with time limits.
    admitted: BTreeMap<SweepId, Admitted>,
    /// The jobs that have made way, in order.
    pub stopped: Vec<Job>,
    /// Whether the leader is behind in reading reports.
    pub is_behind: bool,
    /// The sweeps whose builds take [`SLOW_BUILD_TIME`] for any run, and whether each then gives it up.
    pub slow_builds: BTreeMap<SweepId, bool>,
    /// Audits that were leased before their runs had verdicts, and who has finished each.
    early: BTreeMap<Job, Option<String>>,
    pub starts: Vec<Start>,
    pub authors: BTreeMap<Job, String>,
    pub tries: BTreeMap<Job, u32>,
    pub lease_messages: usize,
    /// How long each worker takes to get each sweep's build.
    pub download_time: Duration,
    /// The work of attempts that were cancelled.
    pub wasted: Duration,
    /// The further cores and the wall time of each job's last attempt that ended.
    pub ends: BTreeMap<Job, (u16, Duration)>,
}

impl Model {
    /// `count` plain workers, each on its own machine.
    pub fn with_workers(count: usize) -> Model {
        let mut model = Model {
            dispatcher: Dispatcher::default(),
            epoch: Instant::now(),
            time: Duration::ZERO,
            events: BinaryHeap::new(),
            events_made: 0,
            workers: BTreeMap::new(),
            plans: BTreeMap::new(),
            teams: BTreeMap::new(),
            needed: BTreeSet::new(),
            spec: SweepSpec::default(),
            is_audited: |_| false,
            admitted: BTreeMap::new(),
            stopped: Vec::new(),
            is_behind: false,
            slow_builds: BTreeMap::new(),
            early: BTreeMap::new(),
            starts: Vec::new(),
            authors: BTreeMap::new(),
            tries: BTreeMap::new(),
            lease_messages: 0,
            download_time: Duration::ZERO,
            wasted: Duration::ZERO,
            ends: BTreeMap::new(),
        };
        model.after(TICK, Event::Tick);
        for machine in 0..count {
            model.add(&format!("m{machine}"), PLAIN);
        }
        model
    }

    pub fn now(&self) -> Instant {
        self.epoch + self.time
    }

    pub fn add(&mut self, machine: &str, kind: Kind) -> WorkerKey {
        self.events_made += 1;
        let (process, Kind { slots, memory, .. }) = (self.events_made as u32, kind);
        let join = Join {
            machine: machine.into(),
            process,
            port: 0,
            slots,
            memory,
            glibc: None,
            held: Vec::new(),
            ages: Vec::new(),
            not_started: 0,
        };
        self.dispatcher.join(&join, self.now());
        let key = WorkerLocation::named(&join.name()).worker;
        let (running, queued, builds) = Default::default();
        self.workers
            .insert(key, Worker { join, kind, running, queued, builds, updated_at: self.time, turn: 0 });
        key
    }

    pub fn workers(&self) -> Vec<WorkerKey> {
        self.workers.keys().copied().collect()
    }

    pub fn lose(&mut self, worker: WorkerKey) {
        self.workers.remove(&worker);
        self.dispatcher.leave(worker, self.now());
    }

    /// Has a worker give back its queue, and take nothing more.
    pub fn drain(&mut self, key: WorkerKey) {
        let (now, worker) = (self.now(), self.workers.get_mut(&key).unwrap());
        worker.queued.clear();
        self.dispatcher.drain(key, &Vec::from_iter(worker.running.keys().copied()), now);
        self.events
            .retain(|Reverse((_, _, event))| !matches!(event, Event::Order { worker, .. } if *worker == key));
    }

    /// Has a worker give a job back for a fault of its own, such as a full disk.
    pub fn refuse(&mut self, worker: WorkerKey, job: Job) {
        self.after(LATENCY, Event::Order { worker, cancel: vec![job], lease: Vec::new() });
        self.dispatcher.unfinished(worker, job, false, self.now());
        self.dispatcher.requeue(job);
    }

    /// Ends a worker's session, and has it join again with what it holds.
    pub fn reconnect(&mut self, key: WorkerKey) {
        self.events
            .retain(|Reverse((_, _, event))| !matches!(event, Event::Order { worker, .. } if *worker == key));
        let (worker, now) = (&self.workers[&key], self.now());
        let is_its = |job: &Job| self.holds_early_result(key, *job);
        let results: Vec<Job> = self.early.keys().copied().filter(is_its).collect();
        let queued = worker.queued.iter().map(|grant| &grant.job);
        let held = results.iter().chain(worker.running.keys()).chain(queued).copied().collect();
        let age = |it: &Attempt| it.done + (self.time - worker.updated_at).div_f64(worker.sharing());
        let ages = worker.running.iter().map(|(&job, attempt)| (job, age(attempt))).collect();
        self.dispatcher.leave(key, now);
        self.dispatcher.join(&Join { held, ages, ..worker.join.clone() }, now);
        for (&job, _) in worker.running.iter().filter(|(_, attempt)| attempt.shards > 0) {
            wish_of(&self.run_of(job)).into_iter().for_each(|time| self.dispatcher.wish(key, job, time, now));
        }
        results.into_iter().for_each(|job| self.dispatcher.finished_early_audit(key, job, now));
    }

    fn holds_early_result(&self, key: WorkerKey, job: Job) -> bool {
        matches!(self.early.get(&job), Some(Some(auditor)) if WorkerLocation::named(auditor).worker == key)
    }

    pub fn submit(&mut self, plan: Plan) -> SweepId {
        self.submit_as(SweepId(self.plans.len() as u64), None, plan)
    }

    pub fn submit_as(&mut self, sweep: SweepId, team: Team, plan: Plan) -> SweepId {
        self.teams.insert(sweep, team);
        self.needed.extend((0..plan.len()).map(|run| Job::run(sweep, run)));
        self.plans.insert(sweep, Arc::new(plan));
        self.open(sweep);
        sweep
    }

    fn open(&mut self, sweep: SweepId) {
        let (audits, runs): (Vec<&Job>, _) =
            self.needed.iter().filter(|job| job.sweep == sweep).partition(|job| job.is_audit());
        let pending =
            Pending { runs: runs.iter().map(|job| job.run..job.run + 1).collect(), ..Pending::default() };
        let mut backlog =
            Backlog::new(sweep, self.spec.clone(), self.plans[&sweep].clone(), &pending, self.is_audited);
        backlog.team = self.teams[&sweep];
        backlog.rotation = self.spec.time_limit.map(|limit| {
            let untouched =
                (0..self.plans[&sweep].len()).map(|run| self.needed.contains(&Job::run(sweep, run)));
            let admitted = self.admitted.get(&sweep).copied().unwrap_or_default();
            Rotation::new(self.spec.tables.clone(), limit, admitted, &Vec::from_iter(untouched), self.now())
        });
        self.dispatcher.open(backlog.having_stopped(self.stopped.iter().copied().collect()), self.now());
        for job in audits {
            self.dispatcher.audit(
                sweep,
                job.run,
                WorkerLocation::named(&self.authors[&Job::run(job.sweep, job.run)]),
            );
        }
    }

    /// Replaces the dispatcher with one that knows only what is pending and what workers hold.
    pub fn fail_over(&mut self) {
        self.dispatcher = Dispatcher::default();
        // Only its worker and the old leader had an early result.
        for auditor in self.early.values_mut() {
            auditor.take_if(|name| !self.workers.contains_key(&WorkerLocation::named(name).worker));
        }
        self.plans.clone().into_keys().for_each(|sweep| self.open(sweep));
        self.workers().into_iter().for_each(|worker| self.reconnect(worker));
        self.dispatcher.hold_until(self.now() + secs(0.5));
    }

    pub fn run_of(&self, job: Job) -> Run {
        self.plans[&job.sweep].run(job.run).unwrap()
    }

    pub fn verdict_of(&self, job: Job) -> Verdict {
        let (run, (shards, wall)) = (self.run_of(job), self.ends.get(&job).copied().unwrap_or_default());
        Verdict {
            outcome: RunOutcome::Pass,
            log_hash: None,
            checksum: Digest::default(),
            nodes: 0,
            datagrams: 0,
            cpu: self.time_of(job),
            wall,
            shards,
            shrink_cpu: Duration::ZERO,
            counted_memory: 0,
            continued: None,
            twin: None,
            memory: memory_of(&run),
            attempts: 1,
            failures: Vec::new(),
            extent: Default::default(),
            coverage: Coverage::default(),
        }
    }

    fn time_of(&self, job: Job) -> Duration {
        if self.slow_builds.contains_key(&job.sweep) { SLOW_BUILD_TIME } else { time_of(&self.run_of(job)) }
    }

    /// How many of a sweep's runs lack a verdict.
    pub fn runs_left(&self, sweep: SweepId) -> usize {
        let jobs = self.needed.range(Job::run(sweep, 0)..).take_while(|job| job.sweep == sweep);
        jobs.filter(|job| !job.is_audit()).count()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.time < end {
            self.step();
        }
    }

    /// Runs until a sweep has all its results, and returns how long that took.
    pub fn finish(&mut self, sweep: SweepId) -> Duration {
        let start = self.time;
        let first = Job::run(sweep, 0);
        while self.needed.range(first..).next().is_some_and(|job| job.sweep == sweep) {
            assert!(self.time - start < secs(20_000.0), "the sweep is stuck");
            self.step();
        }
        self.time - start
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.events_made += 1;
        self.events.push(Reverse((self.time + delay, self.events_made, event)));
    }

    fn step(&mut self) {
        let Reverse((time, _, event)) = self.events.pop().expect("there is always a tick");
        self.time = time;
        match event {
            Event::Tick => {
                if self.is_behind {
                    self.dispatcher.note_lag(self.now());
                }
                self.dispatcher.tick(self.now());
                let stops = self.dispatcher.take_stops();
                self.stopped.extend(stops.iter().map(|&(_, job)| job));
                self.dispatcher.stop(stops, self.now());
                for (sweep, wanted) in self.dispatcher.take_admissions(self.now()) {
                    let stored = self.admitted.entry(sweep).or_default();
                    *stored = Admitted { runs: wanted.runs.max(stored.runs), ..wanted };
                    self.dispatcher.admitted(sweep, *stored, self.epoch + self.time);
                }
                self.after(TICK, Event::Tick);
            }
            Event::Order { worker, cancel, lease } => self.obey(worker, &cancel, &lease),
            Event::Wake { worker, turn } => {
                if self.workers.get(&worker).is_some_and(|state| turn.is_none_or(|turn| turn == state.turn)) {
                    self.obey(worker, &[], &[]);
                }
            }
            Event::Report { worker, job } => self.report(worker, job),
            Event::Wish { worker, job, time } => {
                self.dispatcher.wish(worker, job, time, self.now());
                self.dispatcher.top_up(worker, self.now());
            }
            Event::Keep { worker, job, shards } => {
                self.obey(worker, &[], &[]);
                let attempt = self.workers.get_mut(&worker).and_then(|it| it.running.get_mut(&job));
                attempt.into_iter().for_each(|attempt| attempt.shards = shards);
                self.obey(worker, &[], &[]);
            }
        }
        for (worker, order) in self.dispatcher.take_orders() {
            for &Grant { job, .. } in order.lease.iter().filter(|grant| grant.job.is_audit()) {
                if self.needed.contains(&Job::run(job.sweep, job.run)) {
                    self.early.entry(job).or_default();
                }
            }
            for &(job, shards) in &order.keep {
                self.after(LATENCY, Event::Keep { worker, job, shards });
            }
            self.lease_messages += usize::from(!order.lease.is_empty());
            self.after(LATENCY, Event::Order { worker, cancel: order.cancel, lease: order.lease });
        }
    }

    /// Brings a worker up to the present, gives it orders, and starts what it can.
    fn obey(&mut self, key: WorkerKey, cancel: &[Job], lease: &[Grant]) {
        let Some(mut worker) = self.workers.remove(&key) else { return };
        let progress = (self.time - worker.updated_at).div_f64(worker.sharing());
        worker.updated_at = self.time;
        worker.running.retain(|&job, attempt| {
            attempt.done += progress.mul_f64(attempt.speed());
            let Attempt { done, needed, since, shards, .. } = attempt;
            let has_ended = *done + Duration::from_micros(1) >= *needed;
            if has_ended {
                self.ends.insert(job, (*shards, self.time - *since));
                self.after(LATENCY, Event::Report { worker: key, job });
            } else if cancel.contains(&job) {
                self.wasted += *done;
            }
            !has_ended && !cancel.contains(&job)
        });
        worker.queued.retain(|grant| !cancel.contains(&grant.job));
        for &grant in lease {
            if let Some(queued) =
                worker.queued.iter_mut().find(|queued| grant.at_once && queued.job == grant.job)
            {
                queued.at_once = true;
            } else if !self.holds_early_result(key, grant.job) && !worker.running.contains_key(&grant.job) {
                worker.queued.push_back(grant);
            }
            worker.builds.entry(grant.job.sweep).or_insert_with(|| {
                self.after(self.download_time, Event::Wake { worker: key, turn: None });
                self.time + self.download_time
            });
        }
        while let Some(Grant { job, shards, .. }) = worker.take_next(self.time) {
            let time = self.time_of(job);
            let needed = if worker.kind.broken { LATENCY } else { time.mul_f64(worker.kind.slowness) };
            let run = self.run_of(job);
            let (since, gains) = (self.time, run.scenario == "dense");
            worker.running.insert(job, Attempt { done: Duration::ZERO, needed, since, shards, gains });
            if let Some(time) = wish_of(&run) {
                self.after(WISH_AFTER, Event::Wish { worker: key, job, time });
            }
            let memory_in_use = worker.running.keys().map(|&job| memory_of(&self.run_of(job))).sum();
            let machine = worker.join.machine.clone();
            self.starts.push(Start { job, worker: key, machine, time: self.time, memory_in_use });
        }
        worker.turn += 1;
        if let Some(left) = worker.running.values().map(|it| (it.needed - it.done).div_f64(it.speed())).min()
        {
            self.after(left.mul_f64(worker.sharing()), Event::Wake { worker: key, turn: Some(worker.turn) });
        }
        self.workers.insert(key, worker);
    }

    fn report(&mut self, key: WorkerKey, job: Job) {
        let (Some(worker), now) = (self.workers.get(&key), self.now()) else { return };
        if worker.kind.broken || self.slow_builds.get(&job.sweep) == Some(&true) {
            self.dispatcher.unfinished(key, job, true, now);
            let tries = self.tries.entry(job).or_default();
            *tries += 1;
            // As the leader does, it abandons an audit that has died on every try.
            if job.is_audit() && *tries >= TRIES && self.needed.remove(&job) {
                self.early.remove(&job);
                self.dispatcher.drop_job(job, now);
            }
            self.dispatcher.requeue(job);
        } else if let Some(auditor) = self.early.get_mut(&job) {
            *auditor = Some(worker.join.name());
            self.dispatcher.finished_early_audit(key, job, now);
        } else {
            let verdict = self.verdict_of(job);
            self.dispatcher.finished(
                key,
                job,
                (!job.is_audit()).then_some((&verdict, Default::default())),
                now,
            );
            if self.needed.remove(&job) {
                self.authors.insert(job, worker.join.name());
                if (self.is_audited)(job.run) && !job.is_audit() {
                    self.needed.insert(Job::audit(job.sweep, job.run));
                    self.dispatcher.audit(job.sweep, job.run, WorkerLocation::named(&worker.join.name()));
                }
            }
        }
        self.compare(Job::audit(job.sweep, job.run));
        self.dispatcher.top_up(key, now);
    }

    /// Settles an early audit, if both it and its run have ended.
    fn compare(&mut self, audit: Job) {
        let (Some(Some(auditor)), Some(author)) =
            (self.early.get(&audit), self.authors.get(&Job::run(audit.sweep, audit.run)))
        else {
            return;
        };
        let [auditor, author] = [auditor, author].map(|name| WorkerLocation::named(name));
        if auditor.shares_machine_with(author) {
            self.dispatcher.audit_again(auditor.worker, audit, author, self.now());
        } else {
            self.needed.remove(&audit);
            self.dispatcher.drop_job(audit, self.now());
        }
        self.early.remove(&audit);
    }
}
