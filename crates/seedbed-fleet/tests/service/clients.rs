use seedbed_fleet::builds::{Glibc, Pack};
use seedbed_fleet::client::{ClientError, Follower, ReadUntil};
use seedbed_fleet::config;
use seedbed_fleet::ledger::{Refusal, SweepId, SweepSpec, SweepState};
use seedbed_fleet::protocol::sweeps::Rejection;

use crate::fixture::{BUILD, Cluster, passed, plan, story};

fn refusal<T: std::fmt::Debug>(result: Result<T, ClientError>) -> Refusal {
    match result {
        Err(ClientError::Rejected(Rejection::Refused(refusal))) => refusal,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_retried_submission_is_one_sweep() {
    story(async {
        let (cluster, id) = (Cluster::start(1), SweepId(7));
        for _ in 0..2 {
            cluster.client().submit(id, SweepSpec::default(), plan(3), BUILD).await.unwrap();
        }
        assert_eq!(cluster.client().sweeps().await.unwrap().len(), 1);
        let other_plan = cluster.client().submit(id, SweepSpec::default(), plan(4), BUILD).await;
        assert_eq!(refusal(other_plan), Refusal::IdTaken(id));
    });
}

#[test]
fn a_build_of_many_messages_comes_back_whole() {
    story(async {
        let cluster = Cluster::start(1);
        let mut build = vec![0; 9 << 20];
        fastrand::Rng::with_seed(1).fill(&mut build);
        let mut client = cluster.client();
        client.submit(SweepId(1), SweepSpec::default(), plan(1), &build).await.unwrap();
        let (sweep, _) = client.open(SweepId(1)).await.unwrap();
        assert!(client.build(&sweep.spec).await.unwrap() == build);
    });
}

#[test]
fn a_follower_sees_each_verdict_once_through_a_failover() {
    story(async {
        let mut cluster = Cluster::start(3);
        let sweep = cluster.submit(60).await;
        let (mut client, mut follower) = (cluster.client(), Follower::new(sweep, ReadUntil::Ended));
        let mut worker = cluster.worker("a").await;
        worker.pass(20).await;
        let mut seen = follower.next(&mut client).await.unwrap().unwrap().verdicts;
        assert_eq!(seen.len(), 20, "what a worker was told is saved, a reader sees");

        cluster.stop_leader().await;
        let follow = async {
            while let Some(update) = follower.next(&mut client).await.unwrap() {
                seen.extend(update.verdicts);
            }
        };
        worker.pass_during(follow).await;

        assert_eq!(seen, cluster.read(sweep, ReadUntil::Ended).await.verdicts);
        seen.sort_by_key(|saved| saved.run);
        assert!(seen.iter().map(|saved| saved.run).eq(0..60));
    });
}

#[test]
fn cancelling_stops_the_workers_and_keeps_the_verdicts() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(10).await;
        let mut worker = cluster.worker("a").await;
        worker.pass(2).await;
        let lease = worker.lease().await;
        cluster.client().cancel(sweep).await.unwrap();
        worker.is_told_to_drop(&lease).await;
        worker.report(&lease, passed(&lease, "log")).await;

        let update = cluster.read(sweep, ReadUntil::Ended).await;
        assert_eq!(
            (update.sweep.state, update.verdicts.len(), update.sweep.totals.pending()),
            (SweepState::Cancelled, 2, 8)
        );
    });
}

#[test]
fn a_deleted_sweep_is_revived_by_nothing() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let (mut worker, mut client) = (cluster.worker("a").await, cluster.client());
        let lease = worker.lease().await;
        client.delete(sweep).await.unwrap();
        worker.report(&lease, passed(&lease, "log")).await;

        assert_eq!(
            refusal(client.submit(sweep, SweepSpec::default(), plan(1), BUILD).await),
            Refusal::Deleted(sweep)
        );
        assert_eq!(refusal(client.open(sweep).await), Refusal::Deleted(sweep));
        assert!(client.sweeps().await.unwrap().is_empty());
    });
}

#[test]
fn the_space_that_a_coordinator_reports_includes_what_was_just_written() {
    story(async {
        let cluster = Cluster::start(1);
        let build: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 20).collect();
        cluster.client().submit(SweepId(7), SweepSpec::default(), plan(1), &build).await.unwrap();

        let (_, status) = seedbed_fleet::client::status(&cluster.submitter()).await.remove(0);
        let bytes = status.unwrap().ledger.disk_bytes;
        assert!((1 << 20..32 << 20).contains(&bytes), "{bytes}");
    });
}

#[test]
fn a_coordinator_says_that_it_leads_only_once_it_serves() {
    story(async {
        let mut cluster = Cluster::start(3);
        // The new leader takes a while to read so large a sweep.
        cluster.submit(1_000_000).await;
        cluster.stop_leader().await;
        loop {
            let statuses = seedbed_fleet::client::status(&cluster.submitter()).await.into_iter();
            let mut statuses = statuses.filter_map(|(_, status)| status.ok());
            if let Some(leader) = statuses.find(|status| status.ledger.to_string().contains("leading")) {
                return assert!(leader.load.is_some());
            }
        }
    });
}

#[test]
fn a_build_that_needs_a_newer_glibc_than_any_workers_is_refused_with_the_remedy() {
    story(async {
        let cluster = Cluster::start(1);
        let build = std::fs::read("/bin/sh").unwrap();
        let submit =
            async || cluster.client().submit(SweepId(1), SweepSpec::default(), plan(1), &build).await;
        // A worker that has been given a run has joined.
        cluster.submit(2).await;
        let mut old = cluster.worker_with("old", Some(Glibc { major: 2, minor: 1 })).await;
        old.lease().await;

        let refusal = submit().await.unwrap_err().to_string();
        assert!(refusal.contains("which have glibc 2.1; compile it on"), "{refusal}");

        let mut new = cluster.worker_with("new", Some(Glibc::of_this_machine().unwrap())).await;
        new.lease().await;
        submit().await.unwrap();
    });
}

#[test]
fn a_worker_whose_key_is_revoked_loses_its_leases() {
    story(async {
        let cluster = Cluster::start(1);
        let sweep = cluster.submit(1).await;
        let mut worker = cluster.worker("leaked").await;
        worker.lease().await;

        config::revoke(&cluster.files, cluster.files.worker().to_str().unwrap()).unwrap();

        let lost = loop {
            if let Some(attempt) = cluster.read(sweep, ReadUntil::CaughtUp).await.unfinished.pop() {
                break attempt;
            }
        };
        assert!(lost.reason.contains("revoked") && !lost.uses_try, "{lost:?}");
    });
}

#[test]
fn a_worker_is_told_of_each_key_that_is_revoked_and_of_those_from_before_it_joined() {
    story(async {
        let (cluster, directory) = (Cluster::start(1), tempfile::tempdir().unwrap());
        let (mut worker, file) = (cluster.worker("early").await, directory.path().join("leaked.toml"));
        config::issue(&cluster.files, config::Holder::Worker, &file).unwrap();

        let key = config::revoke(&cluster.files, file.to_str().unwrap()).unwrap();

        worker.is_told_to_refuse(key).await;
        cluster.worker("late").await.is_told_to_refuse(key).await;
    });
}

#[test]
fn a_suite_that_no_message_could_hold_is_refused_at_once() {
    story(async {
        let name = "x".repeat(seedbed_fleet::wire::FRAME_BYTES_MAX);
        let spec = SweepSpec { name, ..SweepSpec::default() };
        let submitted = Cluster::configure(1).client().submit(SweepId(1), spec, plan(1), BUILD).await;
        assert!(matches!(refusal(submitted), Refusal::TooLarge { .. }));
    });
}

#[test]
fn more_sweeps_than_a_message_holds_are_all_listed() {
    story(async {
        let cluster = Cluster::start(1);
        let (mut client, spec) =
            (cluster.client(), SweepSpec { name: "x".repeat(7 << 20), ..SweepSpec::default() });
        for id in (0..10).map(SweepId) {
            client.submit(id, spec.clone(), plan(1), BUILD).await.unwrap();
        }
        assert!(client.sweeps().await.unwrap().iter().map(|sweep| sweep.id.0).eq(0..10));
    });
}

#[test]
fn a_refused_sweep_uploads_nothing_and_a_deleted_ones_build_is_said_to_be_gone() {
    story(async {
        let cluster = Cluster::start(1);
        let (mut client, id) = (cluster.client(), cluster.submit(1).await);
        let spec = client.open(id).await.unwrap().0.spec;
        let other = Pack::new(b"another executable").unwrap().bytes();

        let submitted = client.submit(id, SweepSpec::default(), plan(1), b"another executable").await;

        assert_eq!(refusal(submitted), Refusal::IdTaken(id));
        let build_file = seedbed_format::Digest::of(&other);
        let never_stored = client.build(&SweepSpec { build_file, ..spec }).await;
        assert_eq!(refusal(never_stored), Refusal::NoSuchFile(build_file));
    });
}

#[test]
fn a_follower_waits_for_a_paused_sweep_and_says_so() {
    story(async {
        let backup = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/released-2.backup");
        let cluster = Cluster::restore(&backup, 1);
        let (mut client, (say, said)) = (cluster.client(), std::sync::mpsc::channel());
        let paused = client.sweeps().await.unwrap().pop().unwrap().id;
        client.never_give_up(move |delay| say.send(delay).unwrap());
        let mut follower = Follower::new(paused, ReadUntil::Ended);

        for _ in 0..2 {
            assert_eq!(follower.next(&mut client).await.unwrap().unwrap().sweep.state, SweepState::Paused);
        }

        assert_eq!(said.try_iter().filter(|delay| delay.contains("seedbed resume")).count(), 1);
    });
}

#[test]
fn the_runs_that_a_submitter_names_are_audited_with_each_series_first() {
    story(async {
        let cluster = Cluster::start(1);
        for (audits_per_thousand, expected) in [(1, &[0, 1, 7][..]), (0, &[])] {
            let spec = SweepSpec { audits_per_thousand, always_audited: vec![1, 7], ..SweepSpec::default() };
            let id = cluster.submit_with(10, spec).await;
            assert_eq!(cluster.client().open(id).await.unwrap().0.spec.always_audited, expected);
        }
    });
}
