//! Backing a cluster up, and restoring it as another.

use std::fs;

use seedbed_fleet::client::ReadUntil;
use seedbed_fleet::config::{self, ConfigError, CoordinatorConfig, Holder};
use seedbed_fleet::ledger::{self, SweepState};
use seedbed_fleet::wire::{Endpoint, Service};
use seedbed_format::Digest;

use crate::fixture::{BUILD, Cluster, layout, plan, story};

#[test]
fn a_backup_taken_under_load_from_three_coordinators_restores_onto_five() {
    const RUNS: u64 = 100_000;
    story(async {
        let directory = tempfile::tempdir().unwrap();
        let backup = directory.path().join("backup");
        let old = Cluster::start(3);
        let mut worker = old.worker("old").await;
        let finished = old.submit(5).await;
        worker.pass_during(old.read(finished, ReadUntil::Ended)).await;
        let open = old.submit(RUNS).await;
        worker.pass(50).await;
        let before = old.read(open, ReadUntil::CaughtUp).await.verdicts;

        worker.pass_during(ledger::back_up(&old.submitter(), &backup)).await.unwrap();
        let new = Cluster::restore(&backup, 5);

        let mut client = new.client();
        let restored = new.read(open, ReadUntil::CaughtUp).await;
        assert!(before.len() >= 50 && restored.verdicts.starts_with(&before));
        for saved in &restored.verdicts {
            let traces = client.traces(open, vec![saved.run]).await.unwrap();
            assert_eq!(Digest::of(&traces[0]), saved.verdict.checksum);
        }
        assert_eq!(client.build(&restored.sweep.spec).await.unwrap(), BUILD);
        let [mut was, is] =
            [old.read(finished, ReadUntil::CaughtUp).await, new.read(finished, ReadUntil::CaughtUp).await];
        assert!(was.sweep.spec.submitter.take().is_some(), "only the old cluster has that key");
        assert_eq!((was.sweep, was.verdicts), (is.sweep, is.verdicts));

        // A later sweep is run while the restored one waits.
        let mut worker = new.worker("new").await;
        let later = new.submit(5).await;
        worker.pass_during(new.read(later, ReadUntil::Ended)).await;
        let paused = client.open(open).await.unwrap().0;
        assert_eq!((paused.state, paused.totals), (SweepState::Paused, restored.sweep.totals));

        client.resume(open).await.unwrap();
        while client.open(open).await.unwrap().0.totals == paused.totals {
            worker.pass(1).await;
        }
    });
}

#[test]
fn no_process_of_the_old_cluster_can_reach_the_restored_one() {
    story(async {
        let directory = tempfile::tempdir().unwrap();
        let backup = directory.path().join("backup");
        let old = Cluster::start(3);
        old.submit(1).await;
        ledger::back_up(&old.submitter(), &backup).await.unwrap();
        let new = Cluster::restore(&backup, 3);
        assert_eq!(new.client().sweeps().await.unwrap().len(), 1);

        let mut moved = fs::read_to_string(old.files.client()).unwrap();
        for id in 1..=3 {
            let [from, to] =
                [&old, &new].map(|cluster| cluster.submitter().address_of(id).unwrap().to_owned());
            moved = moved.replace(&from, &to);
        }
        fs::write(old.files.client(), moved).unwrap();

        assert!(new.submitter().connect(1, Service::Status).await.is_ok());
        assert!(old.submitter().connect(1, Service::Status).await.is_err());
    });
}

#[test]
fn a_damaged_backup_is_refused_and_leaves_nothing_behind() {
    story(async {
        let directory = tempfile::tempdir().unwrap();
        let backup = directory.path().join("backup");
        let cluster = Cluster::start(1);
        cluster.submit(1).await;
        ledger::back_up(&cluster.submitter(), &backup).await.unwrap();
        let again = ledger::back_up(&cluster.submitter(), &backup).await.unwrap_err();
        assert!(again.to_string().contains("exists already"), "{again}");

        let sound = fs::read(&backup).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        let cases =
            [(&flipped[..], "damaged"), (&sound[..sound.len() - 1], "cut short"), (b"", "not a file from")];
        for (contents, cause) in cases {
            fs::write(&backup, contents).unwrap();
            let refusal =
                ledger::restore(&backup, &directory.path().join("new"), &layout(1), &Default::default())
                    .unwrap_err();
            assert!(refusal.is::<ConfigError>(), "it is bad input");
            assert!(format!("{refusal:#}").contains(cause), "{refusal:#}");
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    });
}

#[test]
fn a_restored_cluster_keeps_the_sweeps_that_the_old_one_would_have_kept() {
    story(async {
        let directory = tempfile::tempdir().unwrap();
        let backup = directory.path().join("backup");
        let old = Cluster::configure(1);
        let file = fs::read_to_string(old.files.coordinator(1)).unwrap();
        let file = file.replace("keep_days = 30", "keep_days = 90\nmax_ended_sweeps = 2000");
        fs::write(old.files.coordinator(1), file).unwrap();
        let old = old.run(1);
        old.submit(1).await;
        ledger::back_up(&old.submitter(), &backup).await.unwrap();

        let new = Cluster::restore(&backup, 3);

        for id in 1..=3 {
            let settings = CoordinatorConfig::load(&new.files.coordinator(id)).unwrap().0.ledger;
            assert_eq!((settings.max_ended_sweeps.map(usize::from), settings.keep_days), (Some(2000), 90));
        }

        // The old cluster's authority cannot issue keys for the new one.
        fs::copy(old.files.authority(), new.files.authority()).unwrap();
        let refusal = config::issue(&new.files, Holder::Worker, &directory.path().join("key")).unwrap_err();
        assert!(refusal.to_string().contains("another cluster"), "{refusal}");
    });
}

#[test]
fn a_restore_goes_through_a_link_and_leaves_nothing_if_it_is_stopped() {
    let backup = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/released-2.backup");
    let directory = tempfile::tempdir().unwrap();
    let [target, link, new] = ["target", "link", "new"].map(|name| directory.path().join(name));
    fs::create_dir(&target).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();

    for path in [&link, &new] {
        assert!(ledger::restore(&backup, path, &layout(3), &true.into()).is_err());
    }
    assert_eq!([directory.path(), &target].map(|it| fs::read_dir(it).unwrap().count()), [2, 0]);

    ledger::restore(&backup, &link, &layout(3), &Default::default()).unwrap();
    assert!(target.join("coordinator-3/ledger").exists() && target.join("client.toml").exists());
}

#[test]
fn a_backup_with_a_coordinators_file_goes_through_whichever_coordinator_it_reaches() {
    story(async {
        let (directory, cluster) = (tempfile::tempdir().unwrap(), Cluster::start(3));
        cluster.submit(1).await;
        // One of these two follows.
        for reached in 0..2 {
            let mut file = seedbed_fleet::config::CoordinatorConfig::load(&cluster.files.coordinator(3))
                .unwrap()
                .0
                .cluster;
            file.coordinators = vec![file.coordinators[reached].clone(); 3];
            let endpoint = seedbed_fleet::wire::Endpoint::new(&file).unwrap();
            ledger::back_up(&endpoint, &directory.path().join(reached.to_string())).await.unwrap();
        }
    });
}

#[test]
fn a_backup_goes_through_a_follower_if_the_link_to_the_leader_stalls() {
    use tokio::io::AsyncReadExt;

    story(async {
        let (directory, cluster) = (tempfile::tempdir().unwrap(), Cluster::start(3));
        let build = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(100_000));
        cluster.client().submit(ledger::SweepId(1), Default::default(), plan(1), &build).await.unwrap();
        let (leader, mut file) = (
            cluster.leader().await,
            CoordinatorConfig::load(&cluster.files.coordinator(1)).unwrap().0.cluster,
        );
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(
            &mut file.coordinators[leader as usize - 1],
            proxy.local_addr().unwrap().to_string(),
        );
        tokio::spawn(async move {
            while let Ok((mut caller, _)) = proxy.accept().await {
                let mut called = tokio::net::TcpStream::connect(&target).await.unwrap();
                // It carries the handshake and the offer. Hanging up then saves the test the wait for a stall.
                tokio::spawn(async move {
                    let ((mut from_caller, mut to_caller), (from_called, mut to_called)) =
                        (caller.split(), called.split());
                    let mut from_called = from_called.take(10_000);
                    tokio::select! {
                        _ = tokio::io::copy(&mut from_caller, &mut to_called) => {}
                        _ = tokio::io::copy(&mut from_called, &mut to_caller) => {}
                    }
                });
            }
        });

        let bytes = ledger::back_up(&Endpoint::new(&file).unwrap(), &directory.path().join("backup")).await;

        assert!(bytes.unwrap() > 100_000);
    });
}
