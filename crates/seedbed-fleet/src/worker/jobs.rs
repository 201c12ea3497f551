//! Every job that a worker holds, from its lease until its report is confirmed. No I/O.
//!
//! Jobs start in the order leased, as slots and memory allow. Only a job whose build is not here yet can be
//! overtaken; if small jobs could pass a large one, it might never find room. Reports are never discarded
//! to save memory. Instead nothing starts while too many await confirmation.

use std::collections::{BTreeMap, HashSet, VecDeque};

use seedbed_format::Digest;
use seedbed_runner::FailureAlarm;

use super::Capacity;
use crate::protocol::work::{Job, JobReport, JobResult, Lease};
use crate::wire::encoded_size;

/// Nothing starts while the unconfirmed reports take more than this.
const REPORT_BYTES_MAX: usize = 64 << 20;

/// Roughly what a report takes besides its trace.
const REPORT_OVERHEAD: usize = 4 << 10;

/// A slot's number, counted from 0.
pub(super) type SlotId = usize;

pub(super) struct HeldJobs {
    memory: u64,
    queued: VecDeque<Lease>,
    /// The jobs that are queued or running. Thousands of short runs may be, too many to search for each lease.
    under_way: HashSet<Job>,
    slots: Vec<Option<Running>>,
    reports: BTreeMap<Job, JobReport>,
    report_bytes: usize,
    /// Each is kept until its job is cancelled or its report is confirmed.
    alarms: BTreeMap<Job, FailureAlarm>,
}

struct Running {
    /// `None` once cancelled. The slot and its memory stay taken until the attempt has really ended.
    job: Option<Job>,
    memory: u64,
}

impl HeldJobs {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            memory: capacity.memory,
            queued: VecDeque::new(),
            under_way: HashSet::new(),
            slots: (0..capacity.slots).map(|_| None).collect(),
            reports: BTreeMap::new(),
            report_bytes: 0,
            alarms: BTreeMap::new(),
        }
    }

    /// Queues a lease, unless its job is held already.
    pub fn accept(&mut self, lease: Lease) {
        // A retry may overtake the confirmation of the attempt before it. It then waits in the queue.
        let is_done = |report: &JobReport| !matches!(report.result, JobResult::Unfinished { .. });
        if !self.reports.get(&lease.job).is_some_and(is_done) && self.under_way.insert(lease.job) {
            self.queued.push_back(lease);
        }
    }

    /// Drops a job that has no report yet. Returns the slot to interrupt, if it is running.
    pub fn cancel(&mut self, job: Job) -> Option<SlotId> {
        self.under_way.take(&job)?;
        self.alarms.remove(&job);
        self.queued.retain(|lease| lease.job != job);
        let mut slots = self.slots.iter_mut();
        slots.position(|slot| {
            slot.as_mut().is_some_and(|running| running.job.take_if(|its| *its == job).is_some())
        })
    }

    /// The next job to start, and its slot. `is_here` says whether a build is on this machine.
    pub fn start_next(&mut self, is_here: impl Fn(Digest) -> bool) -> Option<(SlotId, Lease)> {
        let slot = self.slots.iter().position(Option::is_none)?;
        let can_start = |lease: &Lease| is_here(lease.build) && !self.reports.contains_key(&lease.job);
        let next = self.queued.iter().position(can_start)?;
        Some((slot, self.start(slot, next)?))
    }

    /// Whether a slot that has just got a verdict from `build` can go straight on to the job that is next anyway.
    pub fn can_go_on(&self, slot: SlotId, build: Digest) -> bool {
        let is_wanted = |running: &Running| running.job.is_some_and(|job| !job.is_audit());
        let follows = |next: &Lease| next.build == build && !self.reports.contains_key(&next.job);
        self.slots[slot].as_ref().is_some_and(is_wanted) && self.queued.front().is_some_and(follows)
    }

    /// Starts the job at `next` in the queue in a free slot, if there is room.
    pub fn start(&mut self, slot: SlotId, next: usize) -> Option<Lease> {
        let Lease { job, memory, .. } = self.queued[next];
        let in_use: u64 = self.slots.iter().flatten().map(|running| running.memory).sum();
        // An estimate beyond the whole budget may be wrong, so such a job runs alone rather than never.
        let fits = in_use == 0 || in_use.saturating_add(memory) <= self.memory;
        if !fits || self.report_bytes > REPORT_BYTES_MAX {
            return None;
        }
        self.slots[slot] = Some(Running { job: Some(job), memory });
        self.queued.remove(next)
    }

    /// Notes that a job has failed or diverged, if it is still running.
    pub fn alarm(&mut self, job: Job, alarm: FailureAlarm) {
        if self.under_way.contains(&job) {
            self.alarms.insert(job, alarm);
        }
    }

    /// The alarms that a new leader may not know of.
    pub fn alarms(&self) -> impl Iterator<Item = (Job, FailureAlarm)> {
        self.alarms.iter().map(|(&job, alarm)| (job, alarm.clone()))
    }

    /// Frees a slot, and returns the report to send unless the job was cancelled.
    pub fn finish(&mut self, slot: SlotId, result: JobResult) -> Option<JobReport> {
        let job = self.slots[slot].take()?.job?;
        Some(self.keep(JobReport { job, result }))
    }

    /// Ends every queued job that needs `build`, and returns the reports to send.
    pub fn give_up_on(&mut self, build: Digest, result: impl Fn() -> JobResult) -> Vec<JobReport> {
        let ends = |lease: &Lease| lease.build == build && !self.reports.contains_key(&lease.job);
        let (ended, others) = self.queued.drain(..).partition(ends);
        self.queued = others;
        ended.iter().map(|lease| self.keep(JobReport { job: lease.job, result: result() })).collect()
    }

    fn keep(&mut self, report: JobReport) -> JobReport {
        self.under_way.remove(&report.job);
        self.report_bytes += size_of_report(&report);
        self.reports.insert(report.job, report.clone());
        report
    }

    /// Forgets a report that the leader no longer needs.
    pub fn confirm(&mut self, job: Job) {
        self.alarms.remove(&job);
        if let Some(report) = self.reports.remove(&job) {
            self.report_bytes -= size_of_report(&report);
        }
    }

    /// The jobs awaiting confirmation, then those running, then those queued.
    pub fn held(&self) -> Vec<Job> {
        let running = self.slots.iter().flatten().filter_map(|running| running.job);
        self.reports.keys().copied().chain(running).chain(self.queued().map(|lease| lease.job)).collect()
    }

    pub fn queued(&self) -> impl Iterator<Item = &Lease> {
        self.queued.iter()
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = &JobReport> {
        self.reports.values()
    }
}

/// About how many bytes a report takes, in memory or in a message.
pub(super) fn size_of_report(report: &JobReport) -> usize {
    match &report.result {
        JobResult::Verdict { trace, .. } => REPORT_OVERHEAD + trace.len(),
        JobResult::Disputed(dispute) => encoded_size(dispute),
        JobResult::Audited(_) | JobResult::Unfinished { .. } => REPORT_OVERHEAD,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use seedbed_format::{Evidence, Seeds, Series, Trace};

    use super::*;
    use crate::ledger::SweepId;

    const HERE: Digest = Digest([1; 32]);
    const ON_ITS_WAY: Digest = Digest([2; 32]);

    fn job(run: u64) -> Job {
        Job::run(SweepId(1), run)
    }

    fn lease(run: u64, memory: u64) -> Lease {
        Lease {
            job: job(run),
            build: HERE,
            build_file: HERE,
            run: Series::new("scenario", Seeds::only(run)).run(run),
            wall_limit: Duration::from_secs(1),
            memory,
            memory_limit: memory,
            audited: None,
        }
    }

    fn verdict(trace_bytes: usize) -> JobResult {
        let (verdict, _) =
            Trace { build: HERE, run: lease(0, 0).run, evidence: Evidence::Inconclusive(vec![]) }.verdict();
        JobResult::Verdict { verdict: verdict.into(), trace: vec![0; trace_bytes].into() }
    }

    fn unfinished() -> JobResult {
        JobResult::Unfinished { id: 0, reason: "died".into(), uses_try: true }
    }

    /// A worker with 100 bytes of memory, which has been given these leases.
    fn worker(slots: u32, leases: impl IntoIterator<Item = Lease>) -> HeldJobs {
        let mut jobs = HeldJobs::new(Capacity { slots, memory: 100 });
        leases.into_iter().for_each(|lease| jobs.accept(lease));
        jobs
    }

    /// Starts all that can start, and returns their runs.
    fn start(jobs: &mut HeldJobs) -> Vec<u64> {
        std::iter::from_fn(|| jobs.start_next(|build| build == HERE))
            .map(|(_, lease)| lease.job.run)
            .collect()
    }

    #[test]
    fn a_large_job_waits_for_memory_and_is_not_overtaken() {
        let mut jobs = worker(4, [lease(0, 60), lease(1, 60), lease(2, 10), lease(3, 500)]);
        assert_eq!(start(&mut jobs), [0]);
        jobs.finish(0, verdict(0));
        assert_eq!(start(&mut jobs), [1, 2]);
        jobs.finish(0, verdict(0));
        jobs.finish(1, verdict(0));
        assert_eq!(start(&mut jobs), [3], "a job beyond the whole budget runs alone");
    }

    #[test]
    fn a_job_without_its_build_holds_up_no_other_and_ends_if_the_build_cannot_be_had() {
        let mut jobs = worker(1, [Lease { build: ON_ITS_WAY, ..lease(0, 1) }, lease(1, 1), lease(2, 1)]);
        assert_eq!(start(&mut jobs), [1]);
        let reports = jobs.give_up_on(ON_ITS_WAY, unfinished);
        assert_eq!(Vec::from_iter(reports.iter().map(|report| report.job)), [job(0)]);
        assert_eq!(jobs.held(), [job(0), job(1), job(2)]);
    }

    #[test]
    fn work_pauses_while_reports_pile_up_and_none_is_dropped() {
        let mut jobs = worker(1, (0..3).map(|run| lease(run, 1)));
        for run in 0..2 {
            assert_eq!(start(&mut jobs), [run]);
            jobs.finish(0, verdict(REPORT_BYTES_MAX / 2));
        }
        assert!(start(&mut jobs).is_empty());
        assert_eq!(jobs.unconfirmed().count(), 2);
        jobs.confirm(job(0));
        assert_eq!(start(&mut jobs), [2]);
    }

    #[test]
    fn a_job_that_is_queued_running_or_done_is_not_taken_twice() {
        let mut jobs = worker(1, (0..3).map(|run| lease(run, 1)));
        start(&mut jobs);
        jobs.finish(0, verdict(0));
        start(&mut jobs);
        (0..3).for_each(|run| jobs.accept(lease(run, 1)));
        assert_eq!(jobs.held(), [job(0), job(1), job(2)]);
    }

    #[test]
    fn a_cancelled_attempt_gives_no_report_even_if_its_job_is_leased_again() {
        let mut jobs = worker(1, [lease(0, 1), lease(1, 1)]);
        start(&mut jobs);
        assert_eq!((jobs.cancel(job(0)), jobs.cancel(job(1))), (Some(0), None));
        jobs.accept(lease(0, 1));
        assert!(start(&mut jobs).is_empty(), "the slot is taken until the attempt ends");
        assert!(jobs.finish(0, unfinished()).is_none());
        assert_eq!(start(&mut jobs), [0]);
    }

    #[test]
    fn a_slot_goes_straight_on_only_to_the_first_job_and_only_if_it_was_not_interrupted() {
        let mut jobs = worker(1, [lease(0, 1), Lease { build: ON_ITS_WAY, ..lease(1, 1) }, lease(2, 1)]);
        start(&mut jobs);
        assert!(!jobs.can_go_on(0, HERE));
        jobs.cancel(job(1));
        assert!(jobs.can_go_on(0, HERE));
        jobs.cancel(job(0));
        assert!(!jobs.can_go_on(0, HERE));
    }

    #[test]
    fn a_retry_that_overtakes_a_confirmation_starts_after_it() {
        let mut jobs = worker(1, [lease(0, 1)]);
        start(&mut jobs);
        jobs.finish(0, unfinished());
        jobs.accept(lease(0, 1));
        assert!(start(&mut jobs).is_empty());
        jobs.confirm(job(0));
        assert_eq!(start(&mut jobs), [0]);
    }
}
