//! A failure or a mismatch that some worker has seen is never lost.

use seedbed_fleet::client::{Follower, ReadUntil};
use seedbed_fleet::ledger::{SweepSpec, SweepState};
use seedbed_fleet::protocol::work::{JobResult, VERDICT_BYTES_MAX, cut_to_fit};
use seedbed_format::{RunOutcome, Verdict};

use crate::fixture::{Cluster, failed, passed, story, unfinished};

#[test]
fn a_failure_that_was_not_confirmed_cannot_pass_on_another_worker_under_another_leader() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep = cluster.submit(1).await;
        let mut finder = cluster.worker("finder").await;
        let lease = finder.lease().await;
        finder.raise_alarm(&lease);
        finder.report(&lease, unfinished(1, true)).await;
        drop(finder);
        cluster.stop_leader().await;

        let update = cluster.worker("other").await.pass_during(cluster.read(sweep, ReadUntil::Ended)).await;

        assert_eq!(update.verdicts[0].verdict.outcome, RunOutcome::Inconclusive);
        let naming = update.unfinished.iter().filter(|attempt| attempt.reason.contains("`the-real-bug`"));
        assert_eq!(naming.count(), 2, "{:?}", update.unfinished);
    });
}

#[test]
fn a_failure_whose_worker_was_lost_cannot_pass_and_can_still_be_confirmed() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let mut finder = cluster.worker("finder").await;
        let lease = finder.lease().await;
        finder.raise_alarm(&lease);
        finder.report(&lease, unfinished(1, false)).await;
        drop(finder);

        let mut other = cluster.worker("other").await;
        other.pass(1).await;
        let lease = other.lease().await;
        other.report(&lease, failed(&lease)).await;

        assert_eq!(cluster.read(sweep, ReadUntil::Ended).await.sweep.totals.fail, 1);
    });
}

#[test]
fn a_follower_hears_of_a_check_that_failed_just_before_the_sweep_was_cancelled() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let mut finder = cluster.worker("finder").await;
        let lease = finder.lease().await;
        let (mut client, mut follower) = (cluster.client(), Follower::new(sweep, ReadUntil::Ended));
        let mut failing = follower.next(&mut client).await.unwrap().unwrap().failing;

        finder.raise_alarm(&lease);
        finder.report(&lease, unfinished(1, false)).await;
        client.cancel(sweep).await.unwrap();
        while let Some(update) = follower.next(&mut client).await.unwrap() {
            failing = update.failing;
        }

        assert_eq!(failing, [(0, "the-real-bug".into())]);
    });
}

#[test]
fn what_contradicts_a_pass_counts_after_its_sweep_has_ended() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(2).await;
        let mut worker = cluster.worker("a").await;
        let mut leases = Vec::new();
        for _ in 0..2 {
            let lease = worker.lease().await;
            worker.report(&lease, passed(&lease, "log")).await;
            leases.push(lease);
        }
        // Submitting makes the leader read the sweeps again, so it has closed the first once it leases the second.
        cluster.submit(1).await;
        worker.lease().await;

        worker.raise_alarm(&leases[0]);
        worker.report(&leases[1], passed(&leases[1], "another log")).await;

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        let totals = update.sweep.totals;
        assert_eq!((update.sweep.state, totals.pass), (SweepState::Finished, 2));
        assert_eq!((totals.audit_mismatches, totals.audits_pending, update.mismatches.len()), (2, 0, 2));
    });
}

#[test]
fn a_small_sweep_is_audited_however_small_the_share() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep =
            cluster.submit_with(1, SweepSpec { audits_per_thousand: 1, ..SweepSpec::default() }).await;
        cluster.worker("a").await.pass(1).await;
        assert_eq!(cluster.read(sweep, ReadUntil::CaughtUp).await.sweep.totals.audits_pending, 1);
    });
}

#[test]
fn names_are_cut_from_a_verdict_unless_they_decide_whether_a_pass_is_green() {
    story(async {
        let cluster = Cluster::start(1);
        cluster.submit(1).await;
        let lease = cluster.worker("a").await.lease().await;
        let cut = |result| -> Verdict {
            let JobResult::Verdict { mut verdict, .. } = result else { unreachable!() };
            verdict.coverage.reached =
                (0..60_000).map(|n| (format!("request {n} was repeated"), 1)).collect();
            verdict.coverage.exercised =
                (0..20_000).map(|n| (format!("request {n} is answered"), 0)).collect();
            cut_to_fit(&mut verdict);
            assert!(verdict.encode().len() <= VERDICT_BYTES_MAX);
            assert!(verdict.coverage.reached.keys().any(|name| name.starts_with("names cut")));
            *verdict
        };
        assert_eq!(cut(failed(&lease)).outcome, RunOutcome::Fail);
        assert_eq!(cut(passed(&lease, "log")).coverage.exercised.len(), 20_000);

        let JobResult::Verdict { mut verdict, .. } = passed(&lease, "log") else { unreachable!() };
        verdict.coverage.exercised = (0..60_000).map(|n| (format!("request {n} is answered"), 1)).collect();
        cut_to_fit(&mut verdict);
        assert!(verdict.encode().len() <= VERDICT_BYTES_MAX);
    });
}

#[test]
fn a_failure_loses_its_sometimes_last_and_is_then_never_green() {
    story(async {
        let cluster = Cluster::start(1);
        cluster.submit(1).await;
        let lease = cluster.worker("a").await.lease().await;
        for (checks, held, unmet) in [(50_000, 3, "z is unmet"), (3, 50_000, "every `sometimes` fits")] {
            let JobResult::Verdict { mut verdict, .. } = failed(&lease) else { unreachable!() };
            let coverage = &mut verdict.coverage;
            coverage.exercised = (0..checks).map(|n| (format!("request {n} is answered"), 1)).collect();
            coverage.sometimes = (0..held).map(|n| (format!("request {n} is repeated"), true)).collect();
            coverage.sometimes.insert("z is unmet".into(), false);
            cut_to_fit(&mut verdict);
            assert!(verdict.encode().len() <= VERDICT_BYTES_MAX);
            let left = Vec::from_iter(verdict.coverage.sometimes.iter().filter(|(_, held)| !**held));
            assert!(matches!(left[..], [(name, _)] if name.starts_with(unmet)), "{left:?}");
        }
    });
}
