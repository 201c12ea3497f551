//! Audits that have no other machine. They wait over a minute for one that has gone, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use seedbed_format::{Trace, Verdict};
use seedbed_runner::FailureAlarm;

use super::{Context, Fixture, Leader, LeaderEvent, SESSION, SessionId};
use crate::dispatch::{TICK, WorkerLocation};
use crate::ledger::{SweepId, SweepSpec, SweepState, UnfinishedAttempt};
use crate::protocol::work::{Alarm, AuditStage, JobReport, JobResult, Join, Lease, ToWorker};

pub(super) const SWEEP: SweepId = SweepId(1);
/// The session of the machine that goes.
pub(super) const OTHER: SessionId = SessionId(2);
pub(super) const PASS: &[u8] = include_bytes!("../../../../../seedbed-format/tests/samples/pass.seedbed");
pub(super) const FAIL: &[u8] = include_bytes!("../../../../../seedbed-format/tests/samples/fail.seedbed");

pub(super) fn ended_like(sample: &[u8], lease: &Lease) -> JobResult {
    ended_holding(0, sample, lease)
}

fn ended_holding(memory: u64, sample: &[u8], lease: &Lease) -> JobResult {
    let (verdict, file) =
        Trace::new(lease.build, lease.run.clone(), Trace::decode(sample).unwrap().evidence).verdict();
    JobResult::verdict(Verdict { memory, ..verdict }, file)
}

impl Fixture {
    /// A run at one machine, and its early audit at the other.
    pub(super) fn with_early_audit() -> (Fixture, [Lease; 2]) {
        let mut it = Fixture::new(1);
        let run = it
            .submit_with(
                SWEEP.0,
                "seeds = 1",
                SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() },
            )
            .remove(0);
        it.sent.clear();
        it.join(OTHER, "b", 1);
        let (audit, _) = it.next_lease();
        assert!(audit.job.is_audit() && audit.audited.is_none());
        (it, [run, audit])
    }

    /// A run and its early audit, both at the only worker.
    fn with_one_worker() -> (Fixture, [Lease; 2]) {
        let mut it = Fixture::new(2);
        let spec = SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() };
        let run = it.submit_with(SWEEP.0, "seeds = 1", spec).remove(0);
        it.sent.clear();
        let (audit, waited) = it.next_lease();
        assert!(audit.job.is_audit() && waited <= 1);
        (it, [run, audit])
    }

    /// Replaces the leader, and has the first machine join the new one.
    pub(super) fn fail_over(&mut self) {
        let context = Context { ledger: &self.ledger.view(), now: self.now };
        self.leader = Leader::new(fastrand::Rng::with_seed(2), context).unwrap();
        self.writes.clear();
        self.sent.clear();
        self.join(SESSION, "a", 1);
    }

    fn audit_matches(&mut self) -> u64 {
        self.commit_all();
        self.ledger.view().sweep(SWEEP).unwrap().totals.audit_matches
    }

    /// The next lease, and how many whole seconds it took to come.
    pub(super) fn next_lease(&mut self) -> (Lease, u64) {
        let began = self.now;
        while self.now - began < Duration::from_secs(100) {
            self.commit_all();
            for message in std::mem::take(&mut self.sent) {
                if let ToWorker::Leases(mut leases) = message {
                    return (leases.remove(0), (self.now - began).as_secs());
                }
            }
            self.now += TICK;
            self.handle(LeaderEvent::Tick);
        }
        panic!("no lease came")
    }

    pub(super) fn report_as(&mut self, session: SessionId, lease: &Lease, result: JobResult) {
        self.handle(LeaderEvent::Reports(
            session,
            vec![JobReport { job: lease.job, result }.into()],
            Arc::new(()),
        ));
    }

    /// Lets every audit match at the first machine, and checks that the sweep ends with it abandoned after the whole wait.
    /// Returns the attempts that are listed.
    pub(super) fn match_until_abandoned(&mut self) -> Vec<UnfinishedAttempt> {
        let began = self.now;
        while self.ledger.view().sweep(SWEEP).unwrap().state == SweepState::Open {
            let (audit, _) = self.next_lease();
            assert!(audit.audited.is_some());
            self.report(audit.job, JobResult::matched());
            self.commit_all();
        }
        let totals = self.ledger.view().sweep(SWEEP).unwrap().totals;
        assert_eq!((totals.audit_matches, totals.audits_abandoned, (self.now - began).as_secs()), (0, 1, 65));
        self.ledger.view().unfinished(SWEEP, 0..1, usize::MAX).unwrap()
    }
}

#[test]
fn a_match_on_the_runs_own_machine_does_not_count_if_the_sweep_has_had_another() {
    for has_failover in [false, true] {
        let (mut it, [run, _]) = Fixture::with_early_audit();
        it.handle(LeaderEvent::Lost(OTHER, "it died".into()));
        it.report(run.job, ended_like(PASS, &run));
        it.commit_all();
        if has_failover {
            it.fail_over();
        }

        assert!(
            it.match_until_abandoned().iter().any(|it| it.reason.contains("only on its run's own machine"))
        );
    }
}

#[test]
fn an_audit_that_died_elsewhere_is_listed_and_no_match_beside_its_author_makes_up_for_it() {
    let (mut it, [run, audit]) = Fixture::with_early_audit();
    it.report(run.job, ended_like(PASS, &run));
    it.commit_all();
    it.report_as(OTHER, &audit, JobResult::unfinished("it hung", true));
    it.commit_all();
    it.handle(LeaderEvent::Lost(OTHER, "it died".into()));

    let listed = it.match_until_abandoned();
    assert!(listed[0].by_audit && listed[0].reason == "it hung");
}

#[test]
fn an_audit_is_repeated_by_a_worker_that_held_its_early_result_when_it_gave_the_verdict() {
    for is_saved_late in [false, true] {
        let (mut it, [_, audit]) = Fixture::with_early_audit();
        it.report_as(OTHER, &audit, ended_like(FAIL, &audit));
        let mut unsaved = if is_saved_late { std::mem::take(&mut it.writes) } else { Default::default() };
        it.stays = OTHER;
        it.handle(LeaderEvent::Lost(SESSION, "it died".into()));
        let (run, waited) = it.next_lease();
        assert_eq!((run.job.is_audit(), waited), (false, 0));
        // The alarm withdraws the early audit, so the verdict queues a new one before the two are compared.
        let log_hash = Trace::decode(FAIL).unwrap().log().unwrap().hash;
        let seen = FailureAlarm { check: Some("the-real-bug".into()), log_hash };
        it.handle(LeaderEvent::Alarm(OTHER, Alarm::new(run.job, seen)));
        it.report_as(OTHER, &run, ended_like(FAIL, &run));
        it.commit_all();
        if is_saved_late {
            // A worker ignores a lease on a job whose result it still holds.
            it.sent.clear();
            it.writes.append(&mut unsaved);
        }

        let (audit, waited) = it.next_lease();
        assert!(matches!(audit.audited, Some(AuditStage::Trace(_))) && waited <= 65);
    }
}

#[test]
fn the_only_machine_audits_a_long_run_beside_it_which_counts_unless_another_has_been_there() {
    for has_visitor in [false, true] {
        let (mut it, [run, audit]) = Fixture::with_one_worker();
        it.report(audit.job, ended_like(PASS, &audit));
        if has_visitor {
            it.join(OTHER, "b", 1);
            it.handle(LeaderEvent::Lost(OTHER, "it died".into()));
        }
        it.report(run.job, ended_like(PASS, &run));
        it.commit_all();

        assert_eq!(it.ledger.view().sweep(SWEEP).unwrap().totals.audit_matches, u64::from(!has_visitor));
        if has_visitor {
            it.match_until_abandoned();
        }
    }
}

#[test]
fn an_earlier_builds_memory_keeps_no_audit_from_the_only_other_machine() {
    let mut it = Fixture::new(1);
    let earlier = it.submit(2, "seeds = 1").remove(0);
    it.report(earlier.job, ended_holding(600 << 20, PASS, &earlier));
    it.commit_all();
    let small = Join {
        machine: "b".into(),
        process: 1,
        port: 0,
        slots: 1,
        memory: 512 << 20,
        glibc: None,
        held: vec![],
        ages: Vec::new(),
        not_started: 0,
    };
    let auditor = WorkerLocation::named(&small.name()).worker;
    it.handle(LeaderEvent::Joined(OTHER, small));

    let spec = SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() };
    let run = it.submit_with(SWEEP.0, "seeds = 1", spec).remove(0);
    it.sent.clear();
    it.report(run.job, ended_holding(8 << 20, PASS, &run));

    let (audit, _) = it.next_lease();
    assert_eq!(it.leader.dispatcher.running(auditor), [audit.job]);
}

#[test]
fn a_match_on_the_runs_own_worker_is_repeated_by_one_that_has_joined_since() {
    for (is_early, machine) in [(true, "a"), (false, "a"), (true, "b"), (false, "b")] {
        let (mut it, [run, audit]) = Fixture::with_one_worker();
        it.report(run.job, ended_like(PASS, &run));
        it.commit_all();
        it.join(OTHER, machine, 1);
        it.report(audit.job, if is_early { ended_like(PASS, &audit) } else { JobResult::matched() });
        assert_eq!(it.audit_matches(), 0, "{is_early} {machine}");

        let (audit, _) = it.next_lease();
        let other = it.leader.sessions.get_mut(OTHER).unwrap().worker.location.worker;
        assert_eq!(it.leader.dispatcher.running(other), [audit.job]);
        it.report_as(OTHER, &audit, JobResult::matched());
        assert_eq!(it.audit_matches(), 1);
    }
}

#[test]
fn a_new_leader_counts_no_match_beside_its_author_until_the_other_workers_could_have_joined() {
    for (is_early, has_another) in [(true, true), (false, true), (true, false), (false, false)] {
        let (mut it, [run, audit]) = Fixture::with_one_worker();
        if is_early {
            it.report(audit.job, ended_like(PASS, &audit));
        }
        if has_another {
            it.join(OTHER, "b", 1);
        }
        it.report(run.job, ended_like(PASS, &run));
        std::mem::take(&mut it.writes).into_iter().for_each(|(_, command)| _ = it.ledger.execute(command));
        it.fail_over();
        if !is_early {
            it.report(audit.job, JobResult::matched());
        }
        assert_eq!(it.audit_matches(), 0, "{is_early} {has_another}");

        if has_another {
            it.join(OTHER, "b", 1);
        }
        let (audit, waited) = it.next_lease();
        assert_eq!(waited, if has_another { 0 } else { 5 });
        it.report_as(if has_another { OTHER } else { SESSION }, &audit, JobResult::matched());
        assert_eq!(it.audit_matches(), 1);
    }
}

#[test]
fn a_worker_that_keeps_joining_with_an_audit_that_it_cannot_start_does_not_keep_it_from_counting() {
    for (not_started, matches) in [(1, 1), (0, 0)] {
        let (mut it, [run, audit]) = Fixture::with_one_worker();
        it.report(run.job, ended_like(PASS, &run));
        it.commit_all();
        it.join(OTHER, "a", 1);
        it.report(audit.job, JobResult::matched());
        assert_eq!(it.audit_matches(), 0);
        // The other worker is late with it, so the author gets a second copy.
        let (author, began) = (it.leader.sessions.get_mut(SESSION).unwrap().worker.location.worker, it.now);
        while !it.leader.dispatcher.holds(author, audit.job) {
            assert!(it.now - began < Duration::from_secs(3600), "no copy came");
            it.now += TICK;
            it.handle(LeaderEvent::Tick);
        }

        let (machine, process, held) = ("a".into(), OTHER.0 as u32, vec![audit.job]);
        let join = Join {
            machine,
            process,
            port: 0,
            slots: 1,
            memory: u64::MAX,
            glibc: None,
            held,
            ages: Vec::new(),
            not_started,
        };
        it.handle(LeaderEvent::Joined(SessionId(3), join));
        it.report(audit.job, JobResult::matched());

        assert_eq!(it.audit_matches(), matches);
    }
}

#[test]
fn an_audit_ends_beside_another_machine_that_keeps_joining_with_it_and_delivers_nothing() {
    let (mut it, [run, audit]) = Fixture::with_early_audit();
    it.report(run.job, ended_like(PASS, &run));
    it.commit_all();
    let (author, began) = (it.leader.sessions.get_mut(SESSION).unwrap().worker.location.worker, it.now);

    for session in 3.. {
        let join = Join {
            machine: "b".into(),
            process: OTHER.0 as u32,
            port: 0,
            slots: 1,
            memory: u64::MAX,
            glibc: None,
            held: vec![audit.job],
            ages: Vec::new(),
            not_started: 0,
        };
        it.handle(LeaderEvent::Joined(SessionId(session), join));
        if it.leader.dispatcher.holds(author, audit.job) {
            it.report(audit.job, JobResult::matched());
        }
        it.commit_all();
        if it.ledger.view().sweep(SWEEP).unwrap().state != SweepState::Open {
            break;
        }
        assert!(it.now - began < Duration::from_secs(150), "the audit is still pending");
        for _ in 0..5 {
            it.now += TICK;
            it.handle(LeaderEvent::Tick);
        }
    }

    let totals = it.ledger.view().sweep(SWEEP).unwrap().totals;
    assert_eq!((totals.audit_matches, totals.audits_abandoned), (0, 1));
}
