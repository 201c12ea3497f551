//! Sweeps whose runs have twins: what those cost, their tries, and the notes that go before them.

use std::time::Duration;

use seedbed_format::log::Executed;
use seedbed_format::protocol::Usage;
use seedbed_format::{Against, Digest, RunOutcome, Trace, Twin, Verdict};
use seedbed_runner::{COMPARISON_BYTES, TRIES};

use super::missing_machine::{FAIL, OTHER, PASS, SWEEP, ended_like};
use super::{Fixture, LeaderEvent, SESSION};
use crate::ledger::{OldBuild, SweepSpec, SweepState};
use crate::protocol::work::{Alarm, JobResult, Lease};

const MIB: u64 = 1 << 20;

fn with_twins() -> SweepSpec {
    let against = Against { build: Digest::of(b"old"), accepted: Vec::new() };
    let old = OldBuild { against, build_file: Digest::of(b"build") };
    SweepSpec { against: Some(old.into()), memory_limit: 100 * MIB, ..SweepSpec::default() }
}

/// A pass that took a second and 10 MiB. Its twin took nine and 30 MiB, and was not compared.
fn passed(lease: &Lease) -> JobResult {
    let JobResult::Verdict { verdict, trace, .. } = ended_like(PASS, lease) else { unreachable!() };
    let usage = |seconds, mib| Usage {
        cpu: Duration::from_secs(seconds),
        peak_memory: mib * MIB,
        ..Usage::default()
    };
    let twin = lease.against.map(|_| Twin::NotCompared("it hung".into()));
    let of_twin = twin.as_ref().map_or(Usage::default(), |_| usage(9, 30));
    let verdict = Verdict { cpu: Duration::from_secs(1), memory: 10 * MIB, twin, ..*verdict };
    JobResult::verdict(verdict, trace).having_used(usage(1, 10), of_twin)
}

#[test]
fn a_twins_time_and_memory_count_for_its_run_and_for_no_run_or_audit_without_one() {
    let mut it = Fixture::new(1);
    let first = it.submit_with(SWEEP.0, "seeds = 101", with_twins()).remove(0);
    assert_eq!(first.memory, 200 * MIB + COMPARISON_BYTES);

    it.sent.clear();
    it.report(first.job, passed(&first));
    assert_eq!(it.next_lease().0.memory, 60 * MIB + COMPARISON_BYTES);
    it.tick_after(Duration::from_secs(1));
    it.tick_after(Duration::from_secs(1));
    assert!((990..=1010).contains(&it.leader.load(it.now).work_left_s), "{:?}", it.leader.load(it.now));

    it.cancel(SWEEP);
    assert_eq!(it.submit(2, "seeds = 1").remove(0).memory, 10 * MIB);
    it.cancel(crate::ledger::SweepId(2));
    let audited =
        it.submit_with(3, "seeds = 1", SweepSpec { audits_per_thousand: 1000, ..with_twins() }).remove(0);
    it.sent.clear();
    it.report(audited.job, passed(&audited));
    let (audit, _) = it.next_lease();
    assert_eq!((audit.job.is_audit(), audit.against, audit.memory), (true, None, 10 * MIB));
}

#[test]
fn a_twin_has_tries_of_its_own_which_outlast_their_leader() {
    let mut it = Fixture::new(1);
    let mut lease = it.submit_with(SWEEP.0, "seeds = 1", with_twins()).remove(0);
    for of_twin in [false, true].repeat(TRIES as usize - 1) {
        assert!(!lease.is_twins_last_try);
        let result = if of_twin {
            JobResult::unfinished_twin("it was killed")
        } else {
            JobResult::unfinished("it hung", true)
        };
        it.report(lease.job, result);
        it.commit_all();
        it.fail_over();
        lease = it.next_lease().0;
    }
    assert!(lease.is_twins_last_try);

    it.report(lease.job, passed(&lease));
    it.commit_all();

    assert_eq!((it.sweep().state, it.sweep().totals.pass), (SweepState::Finished, 1));
}

#[test]
fn an_unfinished_twin_goes_to_another_machine_and_one_that_finishes_nowhere_benches_nobody() {
    let mut it = Fixture::new(1);
    let lease = it.submit_with(SWEEP.0, "seeds = 1", with_twins()).remove(0);
    it.join(OTHER, "b", 1);
    it.sent.clear();
    it.report(lease.job, JobResult::unfinished_twin("it was killed"));
    it.next_lease();
    let roll = it.leader.roll(it.now);
    assert_eq!(Vec::from_iter(roll.workers.iter().map(|worker| worker.running.len())), [0, 1]);
    it.cancel(SWEEP);

    for id in 2..10 {
        let lease = it.submit_with(id, "seeds = 1", with_twins()).remove(0);
        it.report(lease.job, JobResult::unfinished_twin("it was killed"));
        it.commit_all();
        it.report_as(OTHER, &lease, passed(&lease));
        it.commit_all();
        assert_eq!(it.leader.load(it.now).workers_benched, 0);
    }
}

#[test]
fn the_note_before_a_twin_is_compared_with_the_verdict_even_if_no_report_follows() {
    for (sample, is_first, differs) in (0..8).map(|n| ([PASS, FAIL][n / 4], n & 2 != 0, n & 1 != 0)) {
        let mut it = Fixture::new(1);
        let lease = it.submit_with(SWEEP.0, "seeds = 1", with_twins()).remove(0);
        it.join(OTHER, "b", 1);
        let mut trace = Trace::new(lease.build, lease.run.clone(), Trace::decode(sample).unwrap().evidence);
        let log = trace.log().unwrap().clone();
        trace.executed = (sample == FAIL).then_some(Executed::Continued { digest: Digest::of(b"all"), log });
        let (verdict, file) = trace.verdict();
        let mut copy = verdict.clone();
        if differs {
            *(if copy.outcome == RunOutcome::Pass { &mut copy.log_hash } else { &mut copy.continued }) =
                Some(Digest::of(b"other"));
        }

        for is_note in [is_first, !is_first] {
            match is_note {
                true => it.handle(LeaderEvent::Alarm(OTHER, Alarm::of_verdict(lease.job, &copy).unwrap())),
                false => it.report(lease.job, JobResult::verdict(verdict.clone(), file.clone())),
            }
            it.commit_all();
        }

        assert_eq!((it.sweep().totals.saved(), it.sweep().totals.audit_mismatches), (1, differs.into()));
    }
}

#[test]
fn no_report_waits_for_a_note() {
    let mut it = Fixture::new(2);
    let leases = it.submit_with(SWEEP.0, "seeds = 2", with_twins());
    it.commit_all();
    it.handle(LeaderEvent::Alarm(SESSION, Alarm::of_pass(leases[0].job, Digest::default())));
    let _still_on_its_way = it.writes.pop_front();

    it.report(leases[1].job, passed(&leases[1]));
    it.commit_all();

    assert_eq!(it.sweep().totals.pass, 1);
}
