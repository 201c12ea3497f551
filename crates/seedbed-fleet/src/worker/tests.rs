//! The worker's state machine, one event at a time.

mod driver;

use std::time::{Duration, Instant};

use seedbed_format::{Digest, Evidence, Seeds, Series, Trace};
use seedbed_runner::FailureAlarm;

use super::machine::{Worker, WorkerEffect};
use super::reports::{HELD_BYTES_MAX, LATE_AFTER, WINDOW_BYTES_MIN};
use crate::ledger::SweepId;
use crate::protocol::work::{Alarm, FromWorker, Job, JobReport, JobResult, Join, Lease};
use crate::wire::FRAME_BYTES_MAX;

const HERE: Digest = Digest([1; 32]);
const ON_ITS_WAY: Digest = Digest([2; 32]);
const MOMENT: Duration = Duration::from_millis(10);

fn job(run: u64) -> Job {
    Job::run(SweepId(1), run)
}

fn lease(run: u64, memory: u64) -> Lease {
    Lease {
        job: job(run),
        build: HERE,
        build_file: HERE,
        against: None,
        is_twins_last_try: false,
        run: Series::new("scenario", Seeds::only(run)).run(run),
        wall_limit: Some(Duration::from_secs(1)),
        memory,
        memory_limit: memory,
        audited: None,
        at_once: false,
        shards: 0,
        proves: false,
        known: Default::default(),
        ranges: Default::default(),
        may_wait: false,
        earlier_cpu: Duration::ZERO,
    }
}

fn verdict(trace_bytes: usize) -> JobResult {
    let (verdict, _) = Trace::new(HERE, lease(0, 0).run, Evidence::Inconclusive(vec![])).verdict();
    JobResult::verdict(verdict, vec![0; trace_bytes])
}

fn unfinished() -> JobResult {
    JobResult::unfinished("died", true)
}

struct Fixture {
    worker: Worker,
    now: Instant,
}

impl Fixture {
    /// A connected worker with 100 bytes of memory, which has been given these leases.
    fn new(slots: u32, leases: impl IntoIterator<Item = Lease>) -> Fixture {
        let now = Instant::now();
        let identity = Join {
            machine: "a".into(),
            process: 1,
            port: 0,
            slots,
            memory: 100,
            glibc: None,
            held: vec![],
            ages: Vec::new(),
            not_started: 0,
        };
        let mut worker = Worker::new(identity, now);
        worker.handle_connected(now);
        leases.into_iter().for_each(|lease| worker.handle_lease(lease));
        Fixture { worker, now }
    }

    /// Starts all that can start, and returns their runs.
    fn start(&mut self) -> Vec<u64> {
        std::iter::from_fn(|| self.worker.poll_start(self.now, |build| build == HERE))
            .map(|it| it.1.job.run)
            .collect()
    }

    /// Ends a slot's attempt, and returns the run that it goes straight on to.
    fn end(&mut self, slot: usize, result: JobResult) -> Option<u64> {
        self.worker.handle_ended(slot, result, self.now).map(|lease| lease.job.run)
    }

    /// The reports that are sent a moment later.
    fn reports(&mut self) -> Vec<JobReport> {
        self.now += MOMENT;
        let batches =
            std::iter::from_fn(|| self.worker.poll_effect(self.now)).filter_map(|effect| match effect {
                WorkerEffect::Send(FromWorker::Reports(reports)) => Some(reports),
                _ => None,
            });
        batches.flatten().collect()
    }

    /// Confirms the next reports after `delay`, and returns their number.
    fn confirm_after(&mut self, delay: Duration) -> usize {
        let reports = self.reports();
        self.now += delay;
        reports.iter().for_each(|report| self.worker.handle_confirmed(report.job, self.now));
        reports.len()
    }
}

#[test]
fn a_large_job_waits_for_memory_and_is_not_overtaken() {
    let mut it = Fixture::new(4, [lease(0, 60), lease(1, 60), lease(2, 10), lease(3, 500)]);
    assert_eq!(it.start(), [0]);
    assert_eq!((it.end(0, verdict(0)), it.start()), (Some(1), vec![2]));
    assert_eq!(it.end(0, verdict(0)), None);
    assert_eq!(it.end(1, verdict(0)), Some(3), "a job beyond the whole budget runs alone");
}

#[test]
fn a_job_without_its_build_holds_up_no_other_and_ends_if_the_build_cannot_be_had() {
    let mut it = Fixture::new(1, [Lease { build: ON_ITS_WAY, ..lease(0, 1) }, lease(1, 1), lease(2, 1)]);
    assert_eq!(it.start(), [1]);
    it.worker.handle_build_failed(ON_ITS_WAY, "gone", false);
    assert_eq!(Vec::from_iter(it.reports().iter().map(|report| report.job)), [job(0)]);
    assert_eq!(it.worker.held(), [job(0), job(1), job(2)]);
}

#[test]
fn work_pauses_while_reports_pile_up_and_none_is_dropped() {
    let mut it = Fixture::new(1, (0..3).map(|run| lease(run, 1)));
    it.start();
    assert_eq!(it.end(0, verdict(HELD_BYTES_MAX / 2)), Some(1));
    assert_eq!((it.end(0, verdict(HELD_BYTES_MAX / 2)), it.start()), (None, vec![]));
    assert_eq!((it.confirm_after(MOMENT), it.start()), (1, vec![2]));
    assert_eq!(it.confirm_after(MOMENT), 1);
}

#[test]
fn a_job_that_is_queued_running_or_done_is_not_taken_twice() {
    let mut it = Fixture::new(1, (0..3).map(|run| lease(run, 1)));
    it.start();
    it.end(0, verdict(0));
    (0..3).for_each(|run| it.worker.handle_lease(lease(run, 1)));
    assert_eq!(it.worker.held(), [job(0), job(1), job(2)]);
}

#[test]
fn a_cancelled_attempt_gives_no_report_even_if_its_job_is_leased_again() {
    let mut it = Fixture::new(1, [lease(0, 1), lease(1, 1)]);
    it.start();
    it.worker.handle_cancel(&[job(0), job(1)]);
    it.worker.handle_lease(lease(0, 1));
    assert!(it.start().is_empty(), "the slot is taken until the attempt ends");
    assert_eq!((it.end(0, unfinished()), it.reports().len()), (None, 0));
    assert_eq!(it.start(), [0]);
}

#[test]
fn a_result_that_beats_its_cancellation_is_the_jobs_one_report() {
    let mut it = Fixture::new(2, [lease(0, 1)]);
    it.start();
    it.worker.handle_cancel(&[job(0)]);
    it.worker.handle_lease(lease(0, 1));
    assert!(it.start().is_empty(), "the job has one attempt at a time");
    it.worker.handle_build_failed(HERE, "gone", false);
    it.end(0, verdict(0));
    assert!(matches!(it.reports()[..], [JobReport { result: JobResult::Verdict { .. }, .. }]));
    it.worker.handle_confirmed(job(0), it.now);
    assert_eq!(it.worker.held(), []);
}

#[test]
fn an_alarm_is_kept_through_a_cancellation_and_a_drain_until_it_is_confirmed() {
    for is_cancelled_first in [false, true] {
        let mut it = Fixture::new(1, [lease(0, 1)]);
        it.start();
        let alarm = Alarm { id: 7, ..Alarm::new(job(0), FailureAlarm { check: None, log_hash: HERE }) };
        if is_cancelled_first {
            it.worker.handle_cancel(&[job(0)]);
        }
        it.worker.handle_alarm(alarm.clone());
        it.worker.handle_cancel(&[job(0)]);
        it.end(0, unfinished());
        it.worker.drain();
        assert!(!it.worker.is_drained());

        it.worker.handle_connected(it.now);
        let mut effects = std::iter::from_fn(|| it.worker.poll_effect(it.now));
        assert!(
            effects
                .any(|effect| matches!(effect, WorkerEffect::Send(FromWorker::Alarm(sent)) if sent == alarm))
        );
        it.worker.handle_alarm_saved(7);
        assert!(it.worker.is_drained());
    }
}

#[test]
fn a_slot_goes_straight_on_only_to_the_first_job() {
    let mut it = Fixture::new(1, [lease(0, 1), Lease { build: ON_ITS_WAY, ..lease(1, 1) }, lease(2, 1)]);
    it.start();
    assert_eq!(it.end(0, verdict(0)), None);
}

#[test]
fn a_retry_that_overtakes_a_confirmation_starts_after_it() {
    let mut it = Fixture::new(1, [lease(0, 1)]);
    it.start();
    it.end(0, unfinished());
    it.worker.handle_lease(lease(0, 1));
    assert!(it.start().is_empty());
    it.confirm_after(MOMENT);
    assert_eq!(it.start(), [0]);
}

#[test]
fn reports_are_resent_only_as_fast_as_they_are_confirmed() {
    let mut it = Fixture::new(1, (0..200).map(|run| lease(run, 1)));
    it.start();
    while it.end(0, verdict(WINDOW_BYTES_MIN / 4)).is_some() {}
    assert_eq!([(); 3].map(|()| it.confirm_after(MOMENT)), [4, 8, 16]);
    assert_eq!([(); 3].map(|()| it.confirm_after(2 * LATE_AFTER)), [32, 16, 8]);
    it.confirm_after(MOMENT);

    it.worker.handle_connected(it.now);
    assert_eq!((it.reports().len(), it.reports().len()), (4, 0));
}

#[test]
fn a_draining_worker_waits_for_the_confirmation_of_an_early_audit() {
    let mut it = Fixture::new(1, [Lease { job: Job::audit(SweepId(1), 0), ..lease(0, 1) }]);
    it.start();
    it.worker.drain();
    it.end(0, verdict(0));
    let sent = it.reports();
    assert!(!it.worker.is_drained());
    it.worker.handle_confirmed(sent[0].job, it.now);
    assert!(it.worker.is_drained());
}

#[test]
fn a_report_that_no_frame_can_carry_uses_a_try() {
    let mut it = Fixture::new(1, [lease(0, 1)]);
    it.start();
    it.end(0, verdict(FRAME_BYTES_MAX));
    assert!(matches!(it.reports()[0].result, JobResult::Unfinished { uses_try: true, .. }));
}

#[test]
fn a_draining_worker_reports_what_is_running_and_starts_nothing() {
    let mut it = Fixture::new(1, [lease(0, 1), lease(1, 1)]);
    it.start();
    it.worker.drain();
    it.worker.handle_lease(lease(2, 1));
    assert_eq!((it.worker.held(), it.worker.is_drained()), (vec![job(0)], false));
    assert_eq!((it.end(0, verdict(0)), it.worker.is_drained()), (None, false));
    it.confirm_after(MOMENT);
    assert!(it.worker.is_drained());
}

#[test]
fn a_job_for_at_once_passes_the_queue_and_takes_a_spare_slot() {
    let mut it = Fixture::new(1, (0..4).map(|run| lease(run, 1)));
    assert_eq!(it.start(), [0]);
    (2..4).for_each(|run| it.worker.handle_lease(Lease { at_once: true, ..lease(run, 1) }));
    assert_eq!(it.start(), [2]);
    assert_eq!((it.end(1, verdict(0)), it.start()), (None, vec![3]));
    assert_eq!((it.end(1, verdict(0)), it.start()), (None, vec![]));
}

#[test]
fn a_job_that_was_overtaken_starts_as_soon_as_its_build_arrives() {
    let mut it = Fixture::new(1, [Lease { build: ON_ITS_WAY, ..lease(0, 1) }, lease(1, 1)]);
    assert_eq!(it.start(), [1]);
    assert_eq!(it.worker.poll_start(it.now, |_| true).map(|(_, lease)| lease.job), Some(job(0)));
}

/// One pass for each job would take minutes.
#[test]
fn the_queue_of_a_large_worker_is_cancelled_at_once() {
    let mut it = Fixture::new(256, (0..256 * 512).map(|run| lease(run, 0)));
    it.start();
    let began = Instant::now();
    it.worker.handle_cancel(&it.worker.held());
    assert!(it.worker.held().is_empty() && began.elapsed() < Duration::from_secs(30));
}

#[test]
fn an_alarm_fits_a_message_however_long_its_checks_name_is() {
    let mut it = Fixture::new(1, []);
    it.reports();
    let check = Some("x".repeat(FRAME_BYTES_MAX));
    it.worker.handle_alarm(Alarm::new(job(0), FailureAlarm { check, log_hash: HERE }));
    let Some(WorkerEffect::Send(message)) = it.worker.poll_effect(it.now) else { panic!("nothing is sent") };
    assert!(crate::wire::encoded_size(&message) < FRAME_BYTES_MAX);
}

#[test]
fn a_new_leader_is_told_how_long_each_attempt_has_run() {
    let mut it = Fixture::new(2, (0..4).map(|run| lease(run, 1)));
    it.start();
    it.now += Duration::from_secs(5);
    it.end(0, verdict(1));

    it.worker.handle_connected(it.now + Duration::from_secs(2));

    let Some(WorkerEffect::Send(FromWorker::Join(join))) = it.worker.poll_effect(it.now) else {
        panic!("no join")
    };
    assert_eq!(join.ages, [(job(2), Duration::from_secs(2)), (job(1), Duration::from_secs(7))]);
    assert_eq!(join.started(), [job(0), job(2), job(1)]);
}

const SHORT: Duration = Duration::from_secs(20);
const LONG: Duration = Duration::from_secs(95);

#[test]
fn a_job_waits_for_the_cores_that_are_kept_for_it_and_keeps_others_from_them() {
    let mut it = Fixture::new(4, [lease(0, 1), Lease { shards: 3, ..lease(1, 1) }, lease(2, 1), lease(3, 1)]);
    assert_eq!(it.start(), [0]);
    assert_eq!(it.end(0, verdict(1)), Some(1));
    assert_eq!((it.start(), it.worker.handle_wish(0, LONG, it.now)), (vec![], 3));

    it.worker.handle_keep(job(1), 0);
    assert_eq!(it.start(), [2, 3]);
}

#[test]
fn a_busy_worker_leaves_a_wish_for_cores_to_the_leader() {
    let mut it = Fixture::new(4, (0..4).map(|run| lease(run, 1)));
    it.start();
    let wishes = |it: &mut Fixture| {
        let effects = std::iter::from_fn(|| it.worker.poll_effect(it.now));
        effects.filter(|effect| matches!(effect, WorkerEffect::Send(FromWorker::Wish(..)))).count()
    };
    assert_eq!(
        [(1, SHORT), (0, LONG), (0, LONG)].map(|(slot, time)| it.worker.handle_wish(slot, time, it.now)),
        [0; 3]
    );
    assert_eq!(wishes(&mut it), 1);

    it.worker.handle_keep(job(0), 3);
    assert_eq!(it.worker.handle_wish(0, LONG, it.now), 3);
    it.worker.handle_connected(it.now);
    assert_eq!(wishes(&mut it), 1);
}

#[test]
fn an_attempt_borrows_idle_cores_but_not_those_that_wait_for_a_lease() {
    let mut it = Fixture::new(4, (0..4).map(|run| lease(run, 1)));
    it.start();
    (1..4).for_each(|slot| _ = it.end(slot, verdict(1)));
    assert_eq!(it.worker.handle_wish(0, SHORT, it.now + MOMENT), 0);
    assert_eq!(it.worker.handle_wish(0, SHORT, it.now + Duration::from_secs(1)), 3);

    it.worker.handle_lease(lease(4, 1));
    assert_eq!(it.start(), [4]);
}
