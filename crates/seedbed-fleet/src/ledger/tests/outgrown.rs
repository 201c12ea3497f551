//! A follower whose disk is smaller than the ledger comes back after deletions, and one that is merely low stays in.

use std::ops::Range;
use std::path::PathBuf;

use seedbed_format::Digest;

use super::cluster::{Cluster, soon};
use super::space::{mount_a_disk, poll_until, run_on_a_small_disk};
use super::{LOW_DISKS, noise, spec, submit};
use crate::ledger::*;

async fn submit_builds(cluster: &Cluster, ids: Range<u64>) {
    for id in ids {
        let build = noise(id, 1 << 20);
        let sweep = submit(SweepId(id), SweepSpec { build_file: Digest::of(&build), ..spec() }, 1);
        cluster.write(Command::upload(build).chain([sweep]).collect()).await;
    }
}

async fn delete(cluster: &Cluster, ids: Range<u64>) {
    cluster.write(ids.map(|id| Command::Delete(SweepId(id))).collect()).await;
}

/// A cluster, and its follower that has a disk of 100 MiB at the path.
async fn with_a_small_follower(log_kib: u64) -> (Cluster, u64, PathBuf) {
    let root = PathBuf::from(std::env::var_os("SMALL_DISK").expect("SMALL_DISK is set"));
    mount_a_disk(&root, "2g");
    let (cluster, small) = (Cluster::with_log_kib(3, log_kib).await, root.join("small"));
    let [_, follower, _] = cluster.roles().await;
    mount_a_disk(&small, "100m");
    cluster.stop(follower).await;
    cluster.start_on(follower, small.clone());
    cluster.until(follower, LedgerPhase::has_rejoined).await;
    (cluster, follower, small)
}

#[test]
fn a_follower_that_the_ledger_has_outgrown_comes_back_once_sweeps_are_deleted() {
    run_on_a_small_disk("ledger::tests::outgrown::outgrow_a_follower");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "`a_follower_that_the_ledger_has_outgrown_comes_back_once_sweeps_are_deleted` runs it, on small disks"]
async fn outgrow_a_follower() {
    let whole = LedgerSettings::default().log_kib;
    for (log_kib, restarts, kept) in [(whole, false, 0), (whole, true, 0), (4096, false, 4)] {
        let (cluster, follower, small) = with_a_small_follower(log_kib).await;
        submit_builds(&cluster, 100..210).await;
        cluster.save(0..1).await;
        if restarts {
            cluster.stop(follower).await;
            cluster.start_on(follower, small);
            let lacks_room = |phase: &LedgerPhase| phase.to_string().contains("no room to catch up");
            cluster.until(follower, lacks_room).await;
        }

        delete(&cluster, 100 + kept..210).await;

        cluster.assert_saved(follower, 1).await;
        for id in cluster.ids() {
            cluster.stop(id).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_low_follower_keeps_its_vote_and_takes_the_place_of_one_that_dies() {
    for free_bytes in [0, 1 << 20] {
        let cluster = Cluster::new(3).await;
        let [leader, low, other] = cluster.roles().await;
        LOW_DISKS.lock().unwrap().insert(cluster.data(low), free_bytes);
        let store = cluster.ledger(low).store();
        soon("its measure", poll_until(|| store.last_space().is_some_and(|it| it.free_bytes <= free_bytes)))
            .await;
        drop(store);
        for run in 0..6 {
            cluster.save(run..run + 1).await;
        }
        submit_builds(&cluster, 100..102).await;

        cluster.stop(if free_bytes == 0 { leader } else { other }).await;
        LOW_DISKS.lock().unwrap().remove(&cluster.data(low));

        cluster.write(Vec::new()).await;
        cluster.assert_saved(low, 6).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_needs_room_only_for_what_it_has_missed() {
    let cluster = Cluster::with_log_kib(3, 1 << 20).await;
    let [_, follower, _] = cluster.roles().await;
    submit_builds(&cluster, 100..160).await;
    // Neither the whole log nor the state would fit.
    for (missed, free_mib) in [(160..160, 3), (160..165, 30)] {
        cluster.assert_saved(follower, 0).await;
        cluster.stop(follower).await;
        submit_builds(&cluster, missed).await;
        cluster.write(Vec::new()).await;
        LOW_DISKS.lock().unwrap().insert(cluster.data(follower), free_mib << 20);

        cluster.start(follower);

        cluster.assert_saved(follower, 0).await;
    }
}
