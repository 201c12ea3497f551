use seedbed_fleet::client::ReadUntil;
use seedbed_fleet::ledger::{SweepId, SweepSpec, SweepState};
use seedbed_fleet::protocol::work::{AuditStage, JobResult, Lease};
use seedbed_format::{Digest, Evidence, RunOutcome, Trace};

use crate::fixture::{Cluster, Worker, diverged, failed, passed, story, unfinished};

#[test]
fn a_lost_workers_attempt_is_listed_and_uses_no_try() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        for _ in 0..4 {
            cluster.worker("doomed").await.lease().await;
        }
        while cluster.read(sweep, ReadUntil::CaughtUp).await.unfinished.len() < 4 {}
        cluster.worker("sound").await.pass(1).await;

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        assert_eq!((update.sweep.totals.pass, update.verdicts[0].unfinished_attempts), (1, 4));
        assert!(
            update.unfinished.iter().all(|attempt| attempt.reason.contains("was lost") && !attempt.uses_try)
        );
    });
}

#[test]
fn a_second_copy_that_passes_does_not_hide_a_divergence_that_is_being_located() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(2).await;
        let mut first = cluster.worker("first").await;
        // This teaches the leader that a run is short, so the next one soon straggles.
        first.pass(1).await;
        let lease = first.lease().await;
        first.raise_alarm(&lease);
        let mut second = cluster.worker("second").await;
        first.pass_during(second.pass(1)).await;
        first.report(&lease, diverged(&lease)).await;

        let totals = cluster.read(sweep, ReadUntil::Ended).await.sweep.totals;
        assert_eq!((totals.pass, totals.diverged), (1, 1));
    });
}

#[test]
fn a_run_that_dies_three_times_closes_as_inconclusive_with_its_reasons() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let mut worker = cluster.worker("a").await;
        // The repeated id is a resent report, and the worker's own fault is no try.
        for (id, uses_try) in [(1, true), (1, true), (2, false), (3, true), (4, true)] {
            let lease = worker.lease().await;
            worker.report(&lease, unfinished(id, uses_try)).await;
        }

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        assert_eq!(update.verdicts[0].verdict.outcome, RunOutcome::Inconclusive);
        let files = cluster.client().traces_of(sweep, &[&update.verdicts[0]]).await.unwrap();
        let reasons = (1..=4).map(|id| format!("reason {id}")).collect();
        assert_eq!(Trace::decode(&files[0]).unwrap().evidence, Evidence::Inconclusive(reasons));
    });
}

#[test]
fn a_late_worker_changes_nothing_saved_and_its_other_hash_is_a_mismatch() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(2).await;
        let mut prompt = cluster.worker("prompt").await;
        let lease = prompt.lease().await;
        prompt.report(&lease, passed(&lease, "first")).await;
        cluster.worker("late").await.report(&lease, passed(&lease, "second")).await;

        let update = cluster.read(sweep, ReadUntil::CaughtUp).await;
        let [only] = &update.verdicts[..] else { panic!("{:?}", update.verdicts) };
        assert_eq!(only.verdict.log_hash, Some(Digest::of(b"first")));
        assert_eq!(update.sweep.totals.audit_mismatches, 1);
    });
}

#[test]
fn a_verdict_needs_a_trace_of_its_own_run_that_agrees_with_it() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let mut worker = cluster.worker("a").await;
        let lease = worker.lease().await;
        let mut other_seed = lease.clone();
        other_seed.run.seed += 1;
        let other_build = Lease { build: Digest::of(b"other"), ..lease.clone() };
        let JobResult::Verdict { id, verdict, trace, twin_usage } = passed(&lease, "log") else {
            unreachable!()
        };
        let mut flipped = verdict.clone();
        flipped.outcome = RunOutcome::Fail;

        for forged in [
            passed(&other_seed, "log"),
            passed(&other_build, "log"),
            JobResult::Verdict { id, verdict: flipped, trace: trace.clone(), twin_usage },
            JobResult::Verdict { id, verdict, trace: trace.slice(1..), twin_usage },
            JobResult::matched(),
        ] {
            worker.report(&lease, forged).await;
        }
        let update = cluster.read(sweep, ReadUntil::CaughtUp).await;
        assert_eq!((update.verdicts.len(), update.unfinished.len()), (0, 5));
    });
}

#[test]
fn a_sweep_stays_open_for_its_audit_through_a_failover() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep =
            cluster.submit_with(1, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
        cluster.worker("author").await.pass(1).await;
        cluster.stop_leader().await;
        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.sweep.state, SweepState::Open);

        let mut auditor = cluster.worker("auditor").await;
        let lease = auditor.lease().await;
        auditor.report(&lease, JobResult::matched()).await;

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        let checksum = update.verdicts[0].verdict.checksum;
        assert!(matches!(lease.audited, Some(AuditStage::Trace(trace)) if Digest::of(&trace) == checksum));
        assert_eq!(update.sweep.totals.audit_matches, 1);
    });
}

#[test]
fn a_mismatch_goes_back_to_its_auditor_after_a_failover_and_stands_if_it_does_not_recur() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep = cluster.submit(2).await;
        let mut author = cluster.worker("author").await;
        let lease = author.lease().await;
        author.report(&lease, passed(&lease, "first")).await;
        let last = author.lease().await;
        let mut auditor = cluster.worker("auditor").await;
        auditor.report(&lease, passed(&lease, "second")).await;
        author.report(&last, passed(&last, "log")).await;
        cluster.stop_leader().await;

        let audit = loop {
            let lease = auditor.lease().await;
            if lease.job.is_audit() {
                break lease;
            }
        };
        assert_eq!(audit.job.run, lease.job.run);
        auditor.report(&audit, JobResult::matched()).await;

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        assert_eq!((update.sweep.totals.audit_matches, update.mismatches.len()), (0, 1));
    });
}

/// A sweep of one run, which is under way at its author while its early audit is at an auditor.
async fn run_and_early_audit(cluster: &Cluster) -> (SweepId, [(Worker, Lease); 2]) {
    let sweep = cluster.submit_with(1, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
    let mut author = cluster.worker("author").await;
    let run = author.lease().await;
    let mut auditor = cluster.worker("auditor").await;
    let audit = auditor.lease().await;
    assert!(audit.job.is_audit() && audit.audited.is_none());
    (sweep, [(author, run), (auditor, audit)])
}

#[test]
fn a_long_run_is_audited_as_it_goes_whichever_ends_first() {
    for audit_first in [false, true] {
        story(async {
            let cluster = Cluster::start(1);
            let (sweep, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
            let audited = auditor.report(&audit, passed(&audit, "log"));
            let saved = author.report(&run, passed(&run, "log"));
            if audit_first {
                tokio::join!(audited, saved);
            } else {
                saved.await;
                audited.await;
            }

            let update = cluster.read(sweep, ReadUntil::Ended).await;
            assert!(update.verdicts[0].worker.starts_with("author"));
            assert_eq!(update.sweep.totals.audit_matches, 1);
        });
    }
}

#[test]
fn an_early_audit_that_differs_is_a_mismatch_through_a_failover() {
    story(async {
        let mut cluster = Cluster::start(3);
        let (sweep, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
        tokio::join!(auditor.report(&audit, passed(&audit, "other")), async {
            cluster.stop_leader().await;
            author.report(&run, passed(&run, "log")).await;
        });

        let again = auditor.lease().await;
        assert!(matches!(again.audited, Some(AuditStage::Trace(_))));
        auditor.report(&again, JobResult::matched()).await;
        let update = cluster.read(sweep, ReadUntil::Ended).await;
        assert_eq!(update.verdicts[0].verdict.log_hash, Some(Digest::of(b"log")));
        assert_eq!((update.sweep.totals.audit_matches, update.mismatches.len()), (0, 1));
    });
}

#[test]
fn an_early_audit_does_not_count_on_the_machine_that_gave_the_verdict() {
    story(async {
        let cluster = Cluster::start(1);
        let (sweep, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
        cluster.worker("auditor").await.report(&run, passed(&run, "log")).await;
        auditor.report(&audit, passed(&audit, "log")).await;

        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.sweep.totals.audits_pending, 1);
        assert!(matches!(author.lease().await.audited, Some(AuditStage::Trace(_))));
    });
}

#[test]
fn an_early_audit_that_fails_alike_does_not_show_that_it_looked_behind_the_failure() {
    story(async {
        let cluster = Cluster::start(1);
        let (sweep, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
        auditor.report(&audit, failed(&audit)).await;
        author.report(&run, failed(&run)).await;

        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.sweep.totals.audits_pending, 1);
        assert!(matches!(auditor.lease().await.audited, Some(AuditStage::Trace(_))));
    });
}

#[test]
fn an_early_audit_stops_when_its_run_fails_or_diverges() {
    story(async {
        let cluster = Cluster::start(1);
        let (_, [(author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
        author.raise_alarm(&run);
        auditor.is_told_to_drop(&audit).await;
    });
}

#[test]
fn an_audit_that_cannot_be_finished_is_abandoned() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep =
            cluster.submit_with(1, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
        let mut worker = cluster.worker("a").await;
        worker.pass(1).await;
        for id in 0..3 {
            let lease = worker.lease().await;
            worker.report(&lease, unfinished(id, true)).await;
        }
        let totals = cluster.read(sweep, ReadUntil::Ended).await.sweep.totals;
        assert_eq!((totals.pass, totals.audits_abandoned, totals.audit_matches), (1, 1, 0));
    });
}

#[test]
fn a_result_from_before_a_failover_is_saved_after_it() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep = cluster.submit(1).await;
        let mut worker = cluster.worker("a").await;
        let lease = worker.lease().await;
        cluster.stop_leader().await;
        worker.report(&lease, passed(&lease, "log")).await;
        assert_eq!(cluster.read(sweep, ReadUntil::Ended).await.sweep.totals.pass, 1);
    });
}

#[test]
fn an_early_audit_is_confirmed_before_its_run_ends_and_outlives_its_worker_and_its_leader() {
    for (log, findings) in [("log", (1, 0)), ("other", (0, 1))] {
        story(async {
            let mut cluster = Cluster::start(3);
            let (sweep, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
            auditor.report(&audit, passed(&audit, log)).await;
            drop(auditor);
            cluster.stop_leader().await;
            author.report(&run, passed(&run, "log")).await;

            let totals = author.match_during(cluster.read(sweep, ReadUntil::Ended)).await.sweep.totals;
            assert_eq!((totals.audit_matches, totals.audit_mismatches), findings);
        });
    }
}

#[test]
fn a_match_does_not_make_up_for_an_attempt_in_which_sharing_showed() {
    for (reason, findings) in [
        ("it was killed", (1, 0)),
        (
            "it repeats with sharing on and with sharing off, but the two logs part between events 0 and 9",
            (0, 1),
        ),
    ] {
        story(async {
            let cluster = Cluster::start(1);
            let sweep =
                cluster.submit_with(1, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
            let mut worker = cluster.worker("a").await;
            worker.pass(1).await;
            let audit = worker.lease().await;
            worker.report(&audit, JobResult::unfinished(reason, true)).await;

            let totals = worker.match_during(cluster.read(sweep, ReadUntil::Ended)).await.sweep.totals;
            assert_eq!((totals.audit_matches, totals.audits_abandoned), findings);
        });
    }
}

#[test]
fn an_audit_moves_to_a_machine_that_joins_while_it_runs_on_its_own() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep =
            cluster.submit_with(1, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
        let mut author = cluster.worker("author").await;
        author.pass(1).await;
        let audit = author.lease().await;
        let mut other = cluster.worker("other").await;
        // The leader has taken that worker in once it gives it work.
        cluster.submit(1).await;
        other.pass(1).await;
        author.report(&audit, JobResult::matched()).await;
        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.sweep.totals.audits_pending, 1);

        let totals = other.match_during(cluster.read(sweep, ReadUntil::Ended)).await.sweep.totals;
        assert_eq!((totals.audit_matches, totals.audits_abandoned), (1, 0));
    });
}

#[test]
fn an_early_audit_with_the_same_log_and_another_file_is_made_again() {
    story(async {
        let cluster = Cluster::start(1);
        let (_, [(mut author, run), (mut auditor, audit)]) = run_and_early_audit(&cluster).await;
        let JobResult::Verdict { trace, .. } = passed(&audit, "log") else { unreachable!() };
        let trace = seedbed_format::Trace::decode(&trace).unwrap();
        let (attempts, release) = (trace.log().unwrap().clone(), String::new());
        let executed = Some(seedbed_format::log::Executed::Searched { attempts, release });
        let (verdict, file) = seedbed_format::Trace { executed, ..trace }.verdict();
        auditor.report(&audit, JobResult::verdict(verdict, file)).await;
        author.report(&run, passed(&run, "log")).await;

        assert!(matches!(auditor.lease().await.audited, Some(AuditStage::Trace(_))));
    });
}

#[test]
fn only_the_audit_of_a_tables_first_run_proves_its_shared_results() {
    story(async {
        let cluster = Cluster::start(1);
        cluster.submit_with(3, SweepSpec { audits_per_thousand: 1000, ..SweepSpec::default() }).await;
        let mut worker = cluster.worker("a").await;
        for _ in 0..6 {
            let lease = worker.lease().await;
            assert_eq!(lease.proves, lease.job.is_audit() && lease.job.run == 0);
            let result = if lease.job.is_audit() { JobResult::matched() } else { passed(&lease, "log") };
            worker.report(&lease, result).await;
        }
    });
}

#[test]
fn an_attempt_whose_worker_vanished_with_the_leader_is_listed() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep = cluster.submit(2).await;
        let mut doomed = cluster.worker("doomed").await;
        let lease = doomed.lease().await;
        // The verdict's confirmation brings the next lease, whose record a further write then follows.
        doomed.report(&lease, passed(&lease, "log")).await;
        let lost = doomed.lease().await;
        doomed.report(&lease, passed(&lease, "log")).await;
        cluster.stop_leader().await;
        drop(doomed);

        let update = cluster.worker("sound").await.pass_during(cluster.read(sweep, ReadUntil::Ended)).await;
        let listed = Vec::from_iter(update.unfinished.iter().map(|attempt| (attempt.run, attempt.uses_try)));
        assert_eq!(listed, [(lost.job.run, false)]);
    });
}

fn not_started() -> JobResult {
    JobResult::NotStarted { id: fastrand::u64(..), reason: "the build did not start".into() }
}

#[test]
fn a_build_that_starts_on_some_worker_uses_no_try_where_it_does_not() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(2).await;
        cluster.worker("sound").await.pass(1).await;
        let mut broken = cluster.worker("broken").await;
        for _ in 0..4 {
            let lease = broken.lease().await;
            broken.report(&lease, not_started()).await;
        }
        drop(broken);
        let update = cluster.worker("sound").await.pass_during(cluster.read(sweep, ReadUntil::Ended)).await;
        assert_eq!(update.sweep.totals.pass, 2);
    });
}

#[test]
fn a_build_that_starts_nowhere_closes_its_runs() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let fail = async |machine| {
            let mut worker = cluster.worker(machine).await;
            loop {
                let lease = worker.lease().await;
                worker.report(&lease, not_started()).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(fail("a"), fail("b")) } => unreachable!(),
            update = cluster.read(sweep, ReadUntil::Ended) => assert_eq!(update.sweep.totals.inconclusive, 1),
        }
    });
}

#[test]
fn a_refused_pass_that_is_sent_again_uses_one_try() {
    story(async {
        let cluster = Cluster::start(1);
        let mut worker = cluster.worker("flaky").await;
        let sweep = cluster.submit(1).await;
        let lease = worker.lease().await;
        worker.raise_alarm(&lease);
        let pass = passed(&lease, "log");
        worker.report(&lease, pass.clone()).await;
        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.unfinished.len(), 1);

        // So does a worker that has missed the confirmation.
        worker.report(&lease, pass).await;

        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.unfinished.len(), 1, "it is listed twice");
    });
}
