//! Backing a cluster up, and restoring it as another.

use std::fs;

use seedbed_fleet::client::ReadUntil;
use seedbed_fleet::ledger::{self, SweepState};
use seedbed_fleet::wire::Service;
use seedbed_format::Digest;

use crate::fixture::{BUILD, Cluster, layout, story};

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
        let [was, is] =
            [old.read(finished, ReadUntil::CaughtUp).await, new.read(finished, ReadUntil::CaughtUp).await];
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
            let refusal = ledger::restore(&backup, &directory.path().join("new"), &layout(1)).unwrap_err();
            assert!(format!("{refusal:#}").contains(cause), "{refusal:#}");
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    });
}
