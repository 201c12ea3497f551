//! What one attempt has found is not forgotten by the next, nor by the next leader.

use std::time::Duration;

use metrics_exporter_prometheus::PrometheusBuilder;
use seedbed_format::protocol::{Usage, WRONG_SHARED_RESULT};
use seedbed_format::{Digest, Trace};
use seedbed_runner::{FailureAlarm, TRIES};

use super::missing_machine::{FAIL, OTHER, PASS, SWEEP, ended_like};
use super::{Fixture, LeaderEvent, SESSION};
use crate::dispatch::TICK;
use crate::protocol::work::{Alarm, Job, JobResult, ToWorker};

fn wrong_shared_result() -> JobResult {
    JobResult::unfinished(format!("{WRONG_SHARED_RESULT} `square` itself does not"), true)
}

fn alarm_of_the_failure(job: Job) -> Alarm {
    let verdict = Trace::decode(FAIL).unwrap().verdict().0;
    let check = verdict.failure().map(|it| it.check.clone());
    Alarm::new(job, FailureAlarm { check, log_hash: verdict.log_hash.unwrap() })
}

impl Fixture {
    /// Whether an audit is leased within ten seconds.
    fn leases_an_audit(&mut self) -> bool {
        for _ in 0..100 {
            self.tick_after(TICK);
            self.commit_all();
        }
        let is_audit =
            |message| matches!(message, ToWorker::Leases(it) if it.iter().any(|it| it.job.is_audit()));
        self.sent.drain(..).any(is_audit)
    }
}

#[test]
fn neither_a_pass_nor_a_failure_is_saved_after_a_wrong_shared_result() {
    for sample in [PASS, FAIL] {
        let mut it = Fixture::new(1);
        let lease = it.submit(SWEEP.0, "seeds = 1").remove(0);
        it.report(lease.job, wrong_shared_result());
        it.commit_all();
        it.fail_over();

        for _ in 1..TRIES {
            let (lease, _) = it.next_lease();
            it.report(lease.job, ended_like(sample, &lease));
            it.commit_all();
        }

        assert_eq!(it.sweep().totals.inconclusive, 1);
    }
}

#[test]
fn a_copys_wrong_shared_result_contradicts_a_verdict_that_came_first() {
    for (late, mismatches) in [(wrong_shared_result(), 1), (JobResult::unfinished("it hung", true), 0)] {
        let mut it = Fixture::new(1);
        let lease = it.submit(SWEEP.0, "seeds = 1").remove(0);
        it.report(lease.job, ended_like(FAIL, &lease));
        it.commit_all();

        it.report(lease.job, late);
        it.commit_all();

        assert_eq!(it.sweep().totals.audit_mismatches, mismatches);
    }
}

#[test]
fn no_match_makes_up_for_an_audits_wrong_shared_result() {
    for sample in [PASS, FAIL] {
        let mut it = Fixture::new(1);
        let run = it.submit_audited();
        it.sent.clear();
        it.report(run.job, ended_like(sample, &run));

        for result in [wrong_shared_result(), JobResult::matched()] {
            let (audit, _) = it.next_lease();
            it.report(audit.job, result);
            it.commit_all();
        }

        assert_eq!((it.sweep().totals.audit_matches, it.sweep().totals.audits_abandoned), (0, 1));
    }
}

#[test]
fn a_new_leader_audits_a_run_that_has_raised_an_alarm_only_after_its_verdict() {
    let mut it = Fixture::new(1);
    let run = it.submit_audited();
    it.handle(LeaderEvent::Alarm(SESSION, alarm_of_the_failure(run.job)));
    it.commit_all();
    it.fail_over();
    it.next_lease();
    it.join(OTHER, "b", 1);
    assert!(!it.leases_an_audit());

    it.report(run.job, ended_like(FAIL, &run));

    assert!(it.next_lease().0.audited.is_some());
}

#[test]
fn a_failing_verdict_withdraws_its_early_audit() {
    let (mut it, [run, audit]) = Fixture::with_early_audit();
    it.report(run.job, ended_like(FAIL, &run));
    assert!(it.sent.iter().any(|message| matches!(message, ToWorker::Cancel(jobs) if *jobs == [audit.job])));
    assert!(it.next_lease().0.audited.is_some());
}

#[test]
fn an_early_audit_that_has_failed_begins_again_only_once_there_is_a_verdict() {
    for (sample, mismatches) in [(FAIL, 0), (PASS, 1)] {
        let (mut it, [run, audit]) = Fixture::with_early_audit();
        it.handle(LeaderEvent::Alarm(OTHER, alarm_of_the_failure(audit.job)));
        it.report_as(OTHER, &audit, JobResult::Later(Usage::default()));
        assert!(!it.leases_an_audit());

        it.report(run.job, ended_like(sample, &run));

        assert!(it.next_lease().0.audited.is_some());
        assert_eq!(it.sweep().totals.audit_mismatches, mismatches);
    }
}

#[test]
fn a_mismatch_is_counted_once_though_its_sweep_has_ended() {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        let mut it = Fixture::new(1);
        let lease = it.submit(SWEEP.0, "seeds = 1").remove(0);
        it.report(lease.job, ended_like(PASS, &lease));
        for _ in 0..2 {
            it.commit_all();
            (0..2).for_each(|_| it.tick_after(Duration::from_secs(100)));
            it.handle(LeaderEvent::Alarm(SESSION, Alarm::of_pass(lease.job, Digest::default())));
        }
        it.commit_all();
        it.tick_after(Duration::from_secs(1));
    });
    let metrics = recorder.handle().render();
    assert!(metrics.contains("seedbed_audits_total{finding=\"mismatch\"} 1\n"), "{metrics}");
}
