//! A failover, a pause or a lost connection changes no answer.

use std::time::Duration;

use seedbed_format::log::Executed;
use seedbed_format::{Digest, Suite, Trace};
use seedbed_runner::FailureAlarm;

use super::missing_machine::{FAIL, OTHER, PASS, SWEEP, ended_like};
use super::{Fixture, LeaderEvent, SESSION, SessionId};
use crate::dispatch::TICK;
use crate::ledger::{Command, Sweep, SweepSpec};
use crate::protocol::work::{Alarm, JobResult, Join, Lease, ToWorker};

impl Fixture {
    pub(super) fn sweep(&self) -> Sweep {
        self.ledger.view().sweep(SWEEP).unwrap()
    }

    pub(super) fn submit_audited(&mut self) -> Lease {
        self.submit_with(
            SWEEP.0,
            "seeds = 1",
            SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() },
        )
        .remove(0)
    }

    pub(super) fn tick_after(&mut self, time: Duration) {
        self.now += time;
        self.handle(LeaderEvent::Tick);
    }
}

#[test]
fn a_leader_that_takes_over_no_sweep_waits_for_the_last_ones_workers() {
    for (machine, has_left_for, expected) in [("a", 0, 5), ("b", 0, 65), ("b", 30, 65), ("b", 70, 5)] {
        let mut it = Fixture::new(1);
        it.commit_all();
        it.join(OTHER, machine, 1);
        it.commit_all();
        if has_left_for > 0 {
            it.handle(LeaderEvent::Lost(OTHER, "it died".into()));
            it.tick_after(Duration::from_secs(has_left_for));
            it.commit_all();
        }
        it.fail_over();
        it.commit_all();
        it.fail_over();
        let run = it.submit_audited();
        it.sent.clear();
        it.report(run.job, ended_like(PASS, &run));

        assert_eq!(it.next_lease().1, expected, "{machine} {has_left_for}");
    }
}

#[test]
fn no_audit_waits_for_an_evicted_machine() {
    for (is_lost_first, is_open, has_failover) in (0..8).map(|n| (n & 1 != 0, n & 2 != 0, n & 4 != 0)) {
        let mut it = Fixture::new(1);
        let open = is_open.then(|| it.submit_audited());
        it.join(OTHER, "b", 1);
        if is_lost_first {
            it.handle(LeaderEvent::Lost(OTHER, "it hung".into()));
        }
        it.commit_all();
        it.ledger.execute(Command::SetEvicted("b".into(), true)).unwrap();
        it.handle(LeaderEvent::EvictionsChanged);
        it.tick_after(TICK);
        it.commit_all();
        if has_failover {
            it.fail_over();
        }
        let (run, began) = (open.unwrap_or_else(|| it.submit_audited()), it.now);
        it.sent.clear();
        it.report(run.job, ended_like(PASS, &run));

        while it.sweep().totals.audit_matches + it.sweep().totals.audits_abandoned == 0 {
            let (audit, _) = it.next_lease();
            it.report(audit.job, JobResult::matched());
            it.commit_all();
        }

        assert!(it.now - began < Duration::from_secs(10), "{is_lost_first} {is_open} {has_failover}");
        assert_eq!(it.sweep().totals.audits_abandoned, u64::from(is_open));
    }
}

#[test]
fn a_new_leader_knows_of_a_machine_that_was_only_connected() {
    for joins_first in [false, true] {
        let mut it = Fixture::new(1);
        let join_busy = |it: &mut Fixture| {
            it.join(OTHER, "b", 1);
            it.handle(LeaderEvent::Draining(OTHER, Vec::new()));
        };
        if joins_first {
            join_busy(&mut it);
        }
        let run = it.submit_audited();
        if !joins_first {
            join_busy(&mut it);
        }
        it.report(run.job, ended_like(PASS, &run));
        it.commit_all();
        it.fail_over();

        it.match_until_abandoned();
    }
}

#[test]
fn time_in_which_the_leader_is_paused_or_stores_nothing_does_not_count_against_a_limit() {
    for ticks in [1, 600] {
        let mut it = Fixture::new(1);
        let tables = Suite::parse("suite", "[[runs]]\nscenario = 's'\nseeds = 100").unwrap().tables().clone();
        let time_limit = Some(Duration::from_secs(10));
        it.submit_with(SWEEP.0, "seeds = 100", SweepSpec { time_limit, tables, ..SweepSpec::default() });
        it.commit_all();
        (0..ticks).for_each(|_| it.tick_after(Duration::from_secs(60) / ticks));

        let woke_at = it.now;
        while !it.sweep().is_out_of_time() {
            it.commit_all();
            it.tick_after(TICK);
        }
        assert!((7..=10).contains(&(it.now - woke_at).as_secs()), "{ticks}: {:?}", it.now - woke_at);
    }
}

#[test]
fn an_early_audits_pass_is_compared_even_if_its_report_never_comes() {
    for (is_first, differs) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut it, [run, audit]) = Fixture::with_early_audit();
        let log_hash =
            if differs { Digest::default() } else { Trace::decode(PASS).unwrap().log().unwrap().hash };
        let notice = Alarm::of_pass(audit.job, log_hash);
        for is_notice in [is_first, !is_first] {
            match is_notice {
                true => it.handle(LeaderEvent::Alarm(OTHER, notice.clone())),
                false => it.report(run.job, ended_like(PASS, &run)),
            }
            it.commit_all();
        }

        let totals = it.sweep().totals;
        assert_eq!((totals.pass, totals.audit_matches, totals.audit_mismatches), (1, 0, differs.into()));
        assert!(differs || !it.sent.iter().any(|message| matches!(message, ToWorker::Cancel(_))));
    }
}

#[test]
fn a_second_copy_that_differs_only_behind_the_first_failure_is_a_mismatch() {
    for (second, mismatches) in [(b"one", 0), (b"two", 1)] {
        let mut it = Fixture::new(1);
        let lease = it.submit(SWEEP.0, "seeds = 1").remove(0);
        for all in [b"one", second] {
            let mut trace = Trace::new(lease.build, lease.run.clone(), Trace::decode(FAIL).unwrap().evidence);
            trace.executed =
                Some(Executed::Continued { digest: Digest::of(all), log: trace.log().unwrap().clone() });
            let (verdict, file) = trace.verdict();
            it.report(lease.job, JobResult::verdict(verdict, file));
            it.commit_all();
        }
        assert_eq!(it.sweep().totals.audit_mismatches, mismatches);
    }
}

#[test]
fn a_lease_that_a_worker_ignored_for_its_unconfirmed_report_comes_again() {
    const AGAIN: SessionId = SessionId(3);
    let mut it = Fixture::new(1);
    let run = it.submit(SWEEP.0, "seeds = 1").remove(0);
    let seen = FailureAlarm { check: Some("c".into()), log_hash: Digest::default() };
    it.handle(LeaderEvent::Alarm(SESSION, Alarm::new(run.job, seen)));
    it.commit_all();
    let refused = ended_like(PASS, &run);
    it.report(run.job, refused.clone());
    it.stays = AGAIN;
    let join = Join {
        machine: "a".into(),
        process: 1,
        port: 0,
        slots: 1,
        memory: u64::MAX,
        glibc: None,
        held: vec![run.job],
        ages: Vec::new(),
        not_started: 0,
    };
    it.handle(LeaderEvent::Joined(AGAIN, join));
    let of_the_first_copy = std::mem::take(&mut it.writes);
    it.report_as(AGAIN, &run, refused);
    let mut of_the_second_copy = std::mem::replace(&mut it.writes, of_the_first_copy);
    it.sent.clear();
    let _ignored = it.next_lease();

    it.writes.append(&mut of_the_second_copy);
    assert_eq!(it.next_lease().0.job, run.job);
}

#[test]
fn a_match_that_beat_its_cancellation_does_not_use_up_the_wait_for_another_machine() {
    let (mut it, [run, audit]) = Fixture::with_early_audit();
    it.report(run.job, ended_like(PASS, &run));
    for _ in 0..2 {
        it.commit_all();
        it.report(audit.job, JobResult::matched());
    }
    it.report_as(OTHER, &audit, JobResult::matched());
    it.commit_all();
    assert_eq!(it.sweep().totals.audit_matches, 1);
}

#[test]
fn a_pass_between_an_alarm_and_its_failure_is_a_mismatch() {
    for passer in [SESSION, OTHER] {
        let mut it = Fixture::new(1);
        let run = it.submit(SWEEP.0, "seeds = 1").remove(0);
        it.join(OTHER, "b", 1);
        let seen = FailureAlarm {
            check: Some("c".into()),
            log_hash: Trace::decode(FAIL).unwrap().log().unwrap().hash,
        };
        it.handle(LeaderEvent::Alarm(SESSION, Alarm::new(run.job, seen)));
        for (session, sample) in [(passer, PASS), (SESSION, FAIL)] {
            it.commit_all();
            it.report_as(session, &run, ended_like(sample, &run));
        }
        it.commit_all();
        assert_eq!((it.sweep().totals.fail, it.sweep().totals.audit_mismatches), (1, 1), "{passer:?}");
    }
}

#[test]
fn a_failure_is_named_by_an_inconclusive_verdict_or_beside_it() {
    for after_tries in 0..=3 {
        let mut it = Fixture::new(1);
        let run = it.submit(SWEEP.0, "seeds = 1").remove(0);
        for step in 0..=3 {
            let seen = FailureAlarm { check: Some("c".into()), log_hash: Digest::default() };
            match step == after_tries {
                true => it.handle(LeaderEvent::Alarm(SESSION, Alarm::new(run.job, seen))),
                false => {
                    let (lease, _) = it.next_lease();
                    it.report(lease.job, JobResult::unfinished("it hung", true))
                }
            }
            it.commit_all();
        }
        let totals = it.sweep().totals;
        assert_eq!((totals.inconclusive, totals.audit_mismatches), (1, (after_tries == 3).into()));
    }
}

#[test]
fn a_resumed_sweep_waits_for_the_machines_that_it_has_had() {
    let (mut it, [run, _]) = Fixture::with_early_audit();
    it.report(run.job, ended_like(PASS, &run));
    it.commit_all();
    it.ledger.execute(Command::Pause(SWEEP)).unwrap();
    it.fail_over();
    it.tick_after(Duration::from_secs(100));
    it.ledger.execute(Command::Resume(SWEEP)).unwrap();
    it.handle(LeaderEvent::SweepChanged(SWEEP));

    it.match_until_abandoned();
}

#[test]
fn a_build_that_starts_nowhere_is_blamed_once_no_worker_is_expected_back() {
    let mut it = Fixture::new(1);
    it.submit(SWEEP.0, "seeds = 1");
    it.commit_all();
    it.fail_over();
    let began = it.now;
    while it.sweep().totals.inconclusive == 0 {
        assert!(it.now - began < Duration::from_secs(100), "the sweep does not end");
        let (lease, _) = it.next_lease();
        it.report(lease.job, JobResult::NotStarted { id: fastrand::u64(..), reason: "no library".into() });
        it.commit_all();
    }
    assert!(it.now - began > Duration::from_secs(60));
}
